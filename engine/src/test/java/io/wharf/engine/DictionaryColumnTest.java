package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Queries on columns that DuckDB reads from files as dictionary vectors. */
class DictionaryColumnTest extends EngineTestBase {
    @BeforeEach
    void createEvents() {
        local.execute(
                "CREATE TABLE events AS SELECT i AS id, i % 200 AS score, 'kind' || i % 2 AS kind FROM generate_series(0, 119999) i");
        local.execute("VACUUM events");
        local.execute("SET enable_local_executor = off");
    }

    @Test
    void comparesColumnWithCoalesceOfConstantColumn() {
        assertThat(local.queryValue("""
                SELECT count(*) FROM (SELECT score, 3 AS threshold FROM events WHERE id >= 43000) e
                WHERE score < 1 OR score > coalesce(threshold, 0)""")).isEqualTo("75845");
        assertThat(local.queryValue("""
                SELECT count(*) FROM (SELECT score, 30 AS threshold FROM events WHERE id >= 43000
                    UNION ALL SELECT score, NULL FROM events WHERE id >= 2000) e
                WHERE greatest(score, coalesce(threshold, 70)) = 70""")).isEqualTo("42275");
    }

    @Test
    void comparesColumnWithCoalesceWhoseColumnIsFoldedAway() {
        assertThat(local.queryValue("""
                SELECT count(*) FROM (SELECT *, 3 AS threshold FROM events WHERE id >= 43000) e
                WHERE score < 1 OR score > coalesce(CASE WHEN id = NULL THEN 5 END, threshold)""")).isEqualTo("75845");
    }

    @Test
    void coalesceGuardsComputedColumn() {
        assertThat(local.queryValue("""
                SELECT max(ratio) FROM (SELECT score <> 0 AS is_valid, 100 / score AS ratio FROM events) e WHERE coalesce(is_valid, false)""")).isEqualTo("100");
    }

    /** With one key, the result depends on the addresses of the worker's allocations, so this also checks the plan. */
    @Test
    void groupsByKeyThatIsConstantInSomeChunks() {
        String query = """
                SELECT string_agg(row_count || ':' || last_id, ' ' ORDER BY label) FROM (
                    SELECT CASE WHEN id % 10000 < 5000 THEN 'archived' ELSE kind END AS label, count(*) AS row_count, max(id) AS last_id
                    FROM events GROUP BY 1) labels""";
        assertThat(local.queryValue(query)).isEqualTo("60000:114999 30000:119998 30000:119999");
        assertThat(local.query("EXPLAIN (ANALYZE, VERBOSE) " + query))
                .anyMatch(line -> line.matches(".*Groups: [^;]*END, .*"));
    }
}
