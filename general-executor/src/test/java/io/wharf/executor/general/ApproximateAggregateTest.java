package io.wharf.executor.general;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ApproximateAggregateTest {
    private static TestDatabase database;

    @BeforeAll
    static void createTable(@TempDir Path directory) {
        database = new TestDatabase(directory, settings -> settings);
        database.executeStatement("CREATE TABLE t (id int)");
        database.executeStatement("INSERT INTO t SELECT nullif(i, 0) FROM generate_series(0, 50000) i");
    }

    @AfterAll
    static void closeDatabase() {
        database.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id",
                "id * 9000000000",
                "(id % 9)::smallint",
                "id > 5",
                "id::real",
                "id * 0.01",
                "id::varchar(9)",
                "md5(id::text)::uuid",
                "date '2026-01-01' + id",
                "to_timestamp(id)",
                "repeat('x', id % 3)",
                "repeat('x', id % 3)::char(4)",
                "round(id % 5, id % 3)",
                "(ARRAY['NaN', '0', '-0', 'Infinity']::float8[])[id % 5]"
            })
    void estimatesDistinctCountWithinThreeStandardErrors(String argument) {
        assertThat(database.runQuery("SELECT approx_count_distinct(x)::float8 / count(DISTINCT x) BETWEEN 0.95 AND 1.05"
                        + " FROM (SELECT " + argument + " AS x FROM t) s"))
                .isEqualTo("t");
    }

    @Test
    void estimatesPercentileWithinRankError() {
        assertThat(Double.parseDouble(database.runQuery("SELECT approx_percentile(id - 30000, 0.25) FROM t")))
                .isBetween(-18_500.0, -16_500.0);
    }

    @Test
    void equalsDiscretePercentileOnFewValues() {
        String sql = """
                SELECT f, %s FROM unnest('{3,NaN,-Infinity,-2.5,NULL,-1,0,Infinity,7}'::float8[]) x,
                unnest('{0,0.125,0.3,0.5,0.8,1}'::float8[]) f GROUP BY f ORDER BY f""";
        assertThat(database.runQuery(sql.formatted("approx_percentile(x, f)")))
                .isEqualTo(database.runQuery(sql.formatted("percentile_disc(f) WITHIN GROUP (ORDER BY x)")));
        assertThat(database.runQuery("SELECT approx_percentile(i, 0.55) FROM generate_series(1, 100) i"))
                .isEqualTo("56");
    }

    @Test
    void skipsNullsInGroupsAndWindows() {
        assertThat(database.runQuery(
                        "SELECT approx_count_distinct(id), approx_percentile(id, 0.5) IS NULL FROM t WHERE id IS NULL"))
                .isEqualTo("0|t");
        assertThat(database.runQuery("""
                        SELECT string_agg(n::text, ',' ORDER BY id) FROM (
                        SELECT id, approx_count_distinct(nullif(id, 1) / 2) OVER (ORDER BY id) AS n FROM t WHERE id < 7) s""")).isEqualTo("0,1,1,2,2,3");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "approx_percentile(id, 1.5)|is not between 0 and 1",
                "approx_percentile(id, id)|must appear in the GROUP BY clause",
                "approx_percentile(id)|does not exist",
                "approx_count_distinct(ARRAY[id])|function approx_count_distinct(integer[]) does not exist",
                "wharf_sketch_approx_percentile(id)|does not exist"
            })
    void rejectsInvalidCall(String call, String expectedMessage) {
        assertThatThrownBy(() -> database.runQuery("SELECT " + call + " FROM t"))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void releasesSketchesAfterExceedingMemoryLimit() {
        String sql =
                "SELECT max(p) FROM (SELECT approx_percentile(i, 0.5) AS p FROM generate_series(1, %d) i GROUP BY i) s";
        assertThatThrownBy(() -> database.runQuery(sql.formatted(5_000_000)))
                .hasMessageContaining("the sketches of approximate aggregates exceed");
        assertThat(database.runQuery(sql.formatted(5000))).isEqualTo("5000");
    }
}
