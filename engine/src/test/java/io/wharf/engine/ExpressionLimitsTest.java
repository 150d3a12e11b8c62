package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Short statements whose evaluation would take gigabytes of the node's heap, or hours. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class ExpressionLimitsTest extends EngineTestBase {
    /** A condition on {@code x} would have over 2^30 nodes if the definitions of all levels were inlined. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "CASE WHEN x IS NULL THEN 0 WHEN x < 0 THEN id ELSE x END",
                "coalesce(nullif(x, 77), id)",
                "CASE WHEN x BETWEEN 0 AND 99 THEN x END"
            })
    void boundsInliningOfNestedColumns(String definition) {
        local.execute("""
                CREATE TABLE readings (id int PRIMARY KEY, x int);
                INSERT INTO readings SELECT i, i FROM generate_series(0, 9) i""");
        String source = "readings";
        for (int depth = 0; depth < 30; depth++) {
            source = "(SELECT id, %s AS x FROM %s) nested".formatted(definition, source);
        }
        local.execute("CREATE VIEW cleaned AS SELECT * FROM " + source);
        for (String setting : List.of("on", "off")) {
            local.execute("SET enable_local_executor = " + setting);
            assertThat(local.queryValue("SELECT count(*) FROM cleaned WHERE x > 3"))
                    .isEqualTo("6");
            assertThat(local.queryValue("SELECT count(*) FROM cleaned WHERE x <> 0 AND 9 / id > 3"))
                    .isEqualTo("2");
            assertThat(local.query("""
                    UPDATE readings SET x = cleaned.id FROM cleaned WHERE cleaned.x = readings.id AND cleaned.x > 8
                    RETURNING readings.id""")).containsExactly("9");
            assertThat(local.query("""
                    INSERT INTO readings SELECT x, id FROM cleaned WHERE id = 5
                    ON CONFLICT (id) DO UPDATE SET x = excluded.x RETURNING id""")).containsExactly("5");
        }
    }

    /** The grouping key expands to 3^7 column references. */
    @Test
    void conditionOnNestedGroupingKeySkipsOtherGroups() {
        local.execute("""
                CREATE TABLE orders (tenant int, amount int, quantity int);
                INSERT INTO orders VALUES (1, 6, 2), (2, 6, 0);
                SET enable_local_executor = off""");
        String source = "(SELECT tenant, amount / quantity AS price FROM orders) prices";
        for (int depth = 0; depth < 7; depth++) {
            source = "(SELECT CASE WHEN tenant BETWEEN 0 AND 99 THEN tenant END AS tenant, price FROM %s) nested"
                    .formatted(source);
        }
        assertThat(local.query("""
                SELECT total FROM (SELECT tenant, sum(price) AS total FROM %s GROUP BY tenant) totals
                WHERE tenant = 1""".formatted(source))).containsExactly("3");
    }

    @ParameterizedTest
    @ValueSource(ints = {17, 40})
    void passesWideRowsToGeneralExecutor(int heapPercent) {
        int rowCount = 20_000;
        long bodyLength = Runtime.getRuntime().maxMemory() / 100 * heapPercent / rowCount;
        local.execute("CREATE TABLE terms AS SELECT i AS id, repeat(i::text, %d) AS body FROM generate_series(0, 9) i"
                .formatted(bodyLength));
        local.execute("CREATE TABLE orders AS SELECT i AS id, i %% 10 AS terms_id FROM generate_series(1, %d) i"
                .formatted(rowCount));
        String query = """
                SELECT count(*) FROM (SELECT body FROM orders o JOIN terms t ON t.id = terms_id WHERE o.id <= %d UNION ALL SELECT '') s
                HAVING max(length(body)) > 0""";
        for (int run = 0; run < 3; run++) {
            assertThat(local.queryValue(query.formatted(rowCount))).isEqualTo(Integer.toString(rowCount + 1));
        }
        assertThat(local.query("EXPLAIN " + query.formatted(10)).getFirst()).startsWith("Local executor");
        assertThat(local.query("EXPLAIN " + query.formatted(rowCount)).getFirst())
                .startsWith("General executor");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "string_to_array(repeat('x', 60000000), NULL)",
                "string_to_array(repeat(',', 60000000), ',')",
                "array_to_string(string_to_array(repeat('x,', 50000), ','), repeat('y', 100000))",
                "array_replace(string_to_array(repeat('x,', 50000), ','), 'x', repeat('y', 100000))::text",
                "format(repeat('%1$999999s', 5000), 'a')",
                "('[' || repeat('1e100000,', 100000) || '1]')::jsonb",
                "jsonb_pretty((repeat('[', 150) || repeat('1,', 1000000) || '1' || repeat(']', 150))::jsonb)",
                "string_to_array(repeat('x,', 5000), ',')::char(1000000)[]::text"
            })
    void refusesValueThatExceedsMemory(String expression) {
        assertThat(local.expectError("SELECT " + expression, "53200")).hasMessageContaining("values of an expression");
    }

    @Test
    void generatesTimestampSeriesUpToItsLimit() {
        assertThat(local.queryValue(
                        "SELECT count(*) FROM generate_series(timestamp '2020-01-01', '2039-01-01', '1 minute')"))
                .isEqualTo("9993601");
    }

    @Test
    void computesLargeValueInWorker() {
        assertThat(local.queryValue("SELECT length(repeat('x', 64 * 1024 * 1024))"))
                .isEqualTo("67108864");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "~ '(((a{255}){255}){255}){255}'",
                "SIMILAR TO '(((a{255}){255}){255}){255}'",
                "~ repeat('\\w', 49000)"
            })
    void refusesPatternThatExpandsTooFar(String condition) {
        local.expectError("SELECT 'a' " + condition, "2201B");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT repeat('a', 2000000) ~ (repeat('[ab]{255}', 200) || 'c')",
                "SELECT regexp_count(repeat('a', 2000000), 'a|a*b')",
                "SELECT repeat('a', 2000000 + id::int) ~ (repeat('[ab]{255}', 200) || 'c') FROM accounts",
                "DELETE FROM accounts WHERE id = 1 AND repeat('a', 2000000 + id::int) ~ (repeat('[ab]{255}', 200) || 'c')",
                "UPDATE accounts SET balance = regexp_count(repeat('a', 2000000 + id::int), 'a|a*b') WHERE id = 1"
            })
    void timeoutEndsSlowMatch(String statement) {
        for (String setting : List.of("on", "off")) {
            local.execute("SET enable_local_executor = " + setting + "; SET statement_timeout = 500");
            local.expectError(statement, "57014");
        }
    }
}
