package io.wharf.executor.general;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares rewritten sums with the same sums behind an OFFSET, which hides their arguments from the rewrites. */
class NumericRewriteTest {
    private static TestDatabase database;

    @BeforeAll
    static void createTable(@TempDir Path directory) {
        database = new TestDatabase(directory, settings -> settings);
        database.executeStatement(
                "CREATE TABLE t (id bigint, price numeric(15,2), rate numeric(15,3), large numeric(17,2))");
        database.executeStatement("""
                INSERT INTO t SELECT i, CASE WHEN i % 10 > 1 THEN i * 0.37 - 500 END, i % 7 * 0.011, 1
                FROM generate_series(1, 30000) i""");
        database.executeStatement("INSERT INTO t VALUES (30002, 1, 1, -999999999999999.99)");
    }

    @AfterAll
    static void closeDatabase() {
        database.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "price * (1 - rate) * (1 + rate)",
                "price * id - rate * 2",
                "large * price",
                "CASE WHEN id % 5 = 0 THEN price ELSE 0 END",
                "CASE WHEN id % 2 = 0 THEN price WHEN id % 3 = 0 THEN rate END",
                "CASE WHEN id % 10 = 3 THEN price * (1 - rate) ELSE 1.5 END",
                "CASE WHEN id % 7 = 0 THEN 0.5 ELSE 10 / (id % 7) END",
                "coalesce(price, 0)",
                "coalesce(price, rate, 0) * 1.0 - coalesce(price, 7)"
            })
    void keepsValuesAndScales(String argument) {
        String sql = """
                SELECT id % 10, sum(x), avg(x), sum(x) FILTER (WHERE id > 30001), count(*)
                FROM (SELECT id, ARGUMENT AS x FROM SOURCE) s GROUP BY ROLLUP (1) ORDER BY 1""".replace("ARGUMENT", argument);
        String hiddenColumns = "(SELECT * FROM t UNION ALL SELECT * FROM t WHERE false) u OFFSET 0";
        assertThat(database.runQuery(sql.replace("SOURCE", "t")))
                .isEqualTo(database.runQuery(sql.replace("SOURCE", hiddenColumns)));
    }

    @Test
    void multipliesInTheNarrowTypeOnlyWhereTheValuesFit() {
        assertThat(database.profileQuery("SELECT id FROM t WHERE price * rate > id"))
                .contains("*")
                .doesNotContain("DECIMAL(19,2)");
        assertThat(database.profileQuery("SELECT id FROM t WHERE price * large > id"))
                .contains("DECIMAL(19,2)");
        assertThat(database.runQuery("SELECT min(large * large * -1) FROM t"))
                .isEqualTo("-999999999999999980000000000000.0001");
    }

    @Test
    void sumsConditionalsWithoutStructs() {
        String sql =
                "SELECT sum(CASE WHEN id = 2 THEN price ELSE 0 END), sum(CASE WHEN id = 1 THEN price ELSE 0 END) FROM t";
        assertThat(database.runQuery(sql)).isEqualTo("-499.26|0");
        assertThat(database.profileQuery(sql))
                .contains("Aggregates: sum(")
                .doesNotContain("struct")
                .doesNotContainPattern("Aggregates:(.* sum\\(){5}");
    }
}
