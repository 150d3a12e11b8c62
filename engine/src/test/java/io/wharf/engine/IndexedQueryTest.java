package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The table has more rows than the local executor reads for a query that no index serves. */
@Tag("slow")
class IndexedQueryTest extends EngineTestBase {
    private static final int RUNS_BEFORE_LOAD = 3;

    @Test
    void answersLocallyAndAgreesWithGeneralExecutor() {
        local.execute("""
                CREATE TABLE users (id uuid PRIMARY KEY, email text, tenant int, number int, attributes jsonb);
                INSERT INTO users
                SELECT md5(n::text)::uuid, 'User' || nullif(n, 5), n % 3, nullif(n, 7), '{}' FROM generate_series(1, 250000) n""");
        local.execute("""
                UPDATE users SET attributes = '{"code": "a"}', email = upper(email) WHERE number < 20""");
        String pairs = IntStream.range(0, 2000)
                .mapToObj(index -> "(%d, %d)".formatted(index % 2, 7 * index))
                .collect(Collectors.joining(", "));
        for (String clauses : List.of(
                "WHERE (tenant, number) IN (" + pairs + ") ORDER BY number",
                "WHERE lower(email) = 'user12'",
                "WHERE lower(email) IN ('user4711', 'absent')",
                "WHERE attributes ->> 'code' = 'a' ORDER BY number",
                "ORDER BY id LIMIT 30",
                "ORDER BY email DESC LIMIT 30",
                "WHERE id > md5('9')::uuid ORDER BY id LIMIT 30",
                "WHERE id > 'fffc0000-0000-0000-0000-000000000000' ORDER BY id LIMIT 100",
                "WHERE tenant = 1 AND id < md5('9')::uuid ORDER BY id DESC LIMIT 30",
                "WHERE (email, id) > ('User2', md5('2')::uuid) ORDER BY email, id LIMIT 30",
                "WHERE email BETWEEN 'USER1' AND 'User10001' ORDER BY number")) {
            assertAnswersLocally("SELECT id, email FROM users " + clauses);
        }
    }

    @Test
    void narrowsScansInsideViewsByFallibleBounds() {
        local.execute("""
                CREATE TABLE events AS
                SELECT n, 1 AS account, now() - n * interval '1 hour' AS created FROM generate_series(1, 250000) n;
                CREATE VIEW funded AS SELECT n, created FROM events JOIN accounts ON id = account AND balance <> 0""");
        assertAnswersLocally("SELECT n FROM funded WHERE created > now() - interval '1 day' ORDER BY n");
        assertAnswersLocally(
                "SELECT n FROM funded WHERE created::date = (SELECT max(created)::date - 2 FROM events WHERE n = 1) ORDER BY n");
    }

    @Test
    void drivesJoinsFromTheirSelectiveSide() {
        local.execute("""
                CREATE TABLE orders AS SELECT n AS id, n / 5 AS customer, jsonb_build_object('code', n) AS attributes
                FROM generate_series(1, 300000) n""");
        String groups = "(SELECT customer, string_agg('x', '') FROM orders GROUP BY 1) g";
        for (String sql : List.of(
                "SELECT id FROM orders o WHERE EXISTS (SELECT FROM orders p WHERE p.customer = o.customer AND p.id = 77)",
                "SELECT id FROM orders WHERE id = 77 AND customer IN (SELECT id FROM orders)",
                "SELECT id FROM orders WHERE attributes @> '{\"code\": 77.0}'",
                "SELECT id FROM orders WHERE attributes -> 'code' = '77'",
                "SELECT * FROM orders LEFT JOIN " + groups + " USING (customer) WHERE id = 77",
                "SELECT * FROM orders JOIN " + groups + " USING (customer) WHERE id = 77",
                "SELECT k FROM orders LEFT JOIN (SELECT id k FROM orders UNION ALL SELECT customer FROM orders) u ON k = customer WHERE id = 77",
                "SELECT * FROM (SELECT DISTINCT ON (1) nullif(id % 3, 0), id FROM orders WHERE id > 5 ORDER BY 1, id DESC) s",
                "SELECT id FROM (SELECT id, rank() OVER (PARTITION BY id % 3 ORDER BY customer) r FROM orders WHERE id > 7) s WHERE r = 1",
                "WITH b AS (SELECT 299990 AS low) SELECT id FROM orders, b WHERE id > low",
                "SELECT id FROM unnest(ARRAY[5, 900]) g LEFT JOIN orders ON id >= g AND id < g + 3")) {
            assertAnswersLocally(sql + " ORDER BY 1");
        }
    }

    private void assertAnswersLocally(String sql) {
        local.execute("SET enable_local_executor = off");
        List<String> expected = local.query(sql);
        local.execute("SET enable_local_executor = on");
        for (int run = 0; run <= RUNS_BEFORE_LOAD; run++) {
            assertThat(local.query(sql)).as(sql).isNotEmpty().isEqualTo(expected);
        }
        assertThat(local.query("EXPLAIN " + sql).getFirst()).as(sql).isEqualTo("Local executor");
    }
}
