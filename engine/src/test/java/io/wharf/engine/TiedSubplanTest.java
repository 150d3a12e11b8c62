package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan and a summary choose different rows among ties, and add floats in different orders. Each query yields 100 for any one choice. */
class TiedSubplanTest extends EngineTestBase {
    private static final int RUN_COUNT = 4;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM customers c WHERE EXISTS (SELECT FROM best WHERE best.id = c.id)",
                """
        SELECT count(b.id) FROM customers c
        LEFT JOIN (SELECT id FROM customers WHERE id + 0 IN (TABLE best) GROUP BY id) b USING (id) WHERE c.id >= 70000""",
                """
        SELECT count(DISTINCT total) FROM customers c
        LEFT JOIN (SELECT bucket, sum(score) AS total FROM customers WHERE id >= 80000 GROUP BY bucket) b USING (bucket)
        WHERE c.id >= 70000""",
                """
        SELECT count(total) / 300 FROM customers c
        LEFT JOIN (SELECT bucket, sum(score) AS total FROM customers WHERE id >= 80000 GROUP BY bucket) b
        ON b.bucket = (c.id - 70000) / 300 WHERE c.id >= 70000"""
            })
    void keyLookupsAgreeWithWholeInput(String query) {
        local.execute("""
                CREATE TABLE customers (id int PRIMARY KEY, day int, rating int, bucket int, score float8);
                INSERT INTO customers SELECT i, i / 1000, i % 5, i % 100, sqrt(i) FROM generate_series(0, 99999) i;
                CREATE VIEW best AS SELECT id FROM customers WHERE day >= 70 ORDER BY rating DESC LIMIT 100""");
        for (int run = 0; run < 2 * RUN_COUNT; run++) {
            if (run == RUN_COUNT) {
                local.execute("UPDATE customers SET rating = 4 WHERE id BETWEEN 90000 AND 90059");
            }
            assertThat(local.queryValue(query)).as("run %d", run).isEqualTo("100");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                """
        SELECT count(*) FROM (TABLE part_8 UNION ALL TABLE part_9 UNION ALL TABLE part_10 UNION ALL TABLE part_11) p
        WHERE id IN (TABLE best)""",
                "SELECT count(DISTINCT b.id) FROM generate_series(1, 4) i, LATERAL (SELECT id FROM best WHERE id > i) b",
                """
        SELECT count(DISTINCT b.id) FROM unnest(ARRAY[104000, 104000, 104000, 104000]) i,
        LATERAL (SELECT id FROM customers WHERE id > i ORDER BY rating DESC LIMIT 100) b"""
            })
    void runsAgreeWhileSummaryIsBuilt(String query) {
        local.execute("""
                CREATE TABLE customers AS SELECT i AS id, i % 5 AS rating FROM generate_series(0, 149999) i;
                CREATE VIEW best AS SELECT id FROM customers WHERE id > 104000 ORDER BY rating DESC LIMIT 100""");
        for (int part = 8; part <= 11; part++) {
            local.execute("CREATE TABLE part_%1$d AS SELECT id FROM customers WHERE id / 12500 = %1$d".formatted(part));
        }
        for (int run = 0; run < RUN_COUNT; run++) {
            assertThat(local.queryValue(query)).as("run %d", run).isEqualTo("100");
        }
    }
}
