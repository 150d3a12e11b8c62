package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Ordinary queries that take seconds, but many minutes with a quadratic plan. */
@Tag("slow")
class QuadraticPlanTest extends EngineTestBase {
    @BeforeEach
    void setTimeout() {
        local.execute("SET statement_timeout = '90s'");
    }

    @Test
    void countsFilteredRowsOfLargeWindow() {
        assertThat(local.queryValue("""
                SELECT max(late_count) FROM (
                    SELECT count(*) FILTER (WHERE i % 4 = 0) OVER (ORDER BY i) AS late_count FROM generate_series(1, 2000000) i) s""")).isEqualTo("500000");
    }

    @Test
    void joinsTablesBeforeFallibleSubquery() {
        local.execute("""
                SET enable_local_executor = off;
                CREATE TABLE refunds AS SELECT i AS customer, i % 2 AS region, i AS amount FROM generate_series(1, 200000) i;
                CREATE TABLE customers AS SELECT i AS id, i AS address FROM generate_series(1, 200000) i;
                CREATE TABLE addresses AS SELECT i AS id FROM generate_series(1, 200000) i""");
        assertThat(local.queryValue("""
                WITH totals AS (SELECT customer, region, sum(amount) AS total FROM refunds GROUP BY 1, 2)
                SELECT count(*) FROM totals t, addresses a, customers c
                WHERE total > (SELECT avg(total) * 1.2 FROM totals WHERE region = t.region) AND a.id = c.address AND t.customer = c.id""")).isEqualTo("80000");
    }

    @Test
    void nestsCorrelatedSubqueries() {
        local.execute("""
                SET enable_local_executor = off;
                CREATE TABLE customers AS SELECT i AS id FROM generate_series(1, 200000) i;
                CREATE TABLE orders AS SELECT i % 200000 + 1 AS customer, 1 AS product FROM generate_series(1, 400000) i;
                CREATE TABLE recalls AS SELECT * FROM (VALUES (1, 7, 1), (2, 5, NULL)) v(batch, customer, product)""");
        String lastRecalls = "SELECT customer, product FROM recalls WHERE batch = (SELECT max(batch) FROM recalls)";
        for (String condition : List.of(
                "(customer, product) NOT IN (" + lastRecalls + ")",
                "NOT EXISTS (" + lastRecalls + " AND customer = o.customer)")) {
            assertThat(local.queryValue(
                            "SELECT count(*) FROM customers WHERE EXISTS (SELECT FROM orders o WHERE customer = id AND %s)"
                                    .formatted(condition)))
                    .isEqualTo("199999");
        }
    }

    @Test
    void joinsSubqueryOnComputedKeyBesideOuterCondition() {
        local.execute("""
                SET enable_local_executor = off;
                CREATE TABLE t AS SELECT i AS id, i % 50 AS quantity FROM generate_series(1, 500000) i""");
        for (String condition : List.of(
                "NOT EXISTS (SELECT FROM t b WHERE b.id + 1 = a.id AND a.quantity > 0)",
                "quantity = 0 OR NOT EXISTS (SELECT FROM t b WHERE b.id + 1 = a.id)")) {
            assertThat(local.queryValue("SELECT count(*) FROM t a WHERE " + condition))
                    .isEqualTo("10001");
        }
    }

    @Test
    void testsExistenceByFrequentKeyAndInequality() {
        local.execute("""
                SET enable_local_executor = off;
                CREATE TABLE t AS SELECT i AS id, i % 2 AS k FROM generate_series(1, 1000000) i""");
        String query = "SELECT count(*) FROM t a WHERE %s (SELECT FROM t b WHERE b.k = a.k AND b.id %s a.id)";
        assertThat(local.queryValue(query.formatted("EXISTS", "<>"))).isEqualTo("1000000");
        assertThat(local.queryValue(query.formatted("NOT EXISTS", ">"))).isEqualTo("2");
    }

    @Test
    void searchesLongListAfterOr() {
        String items = IntStream.rangeClosed(1, 10_000)
                .mapToObj(index -> "'key" + index + "'")
                .collect(Collectors.joining(", "));
        assertThat(local.queryValue("SELECT count(*) FROM generate_series(0, 10000000) i WHERE i = 0 OR 'key' || i IN ("
                        + items + ")"))
                .isEqualTo("10001");
    }

    @Test
    void appliesLongListBelowJoin() {
        local.execute("""
                SET enable_local_executor = off;
                CREATE TABLE shipments AS SELECT i AS id, i % 10 AS route FROM generate_series(1, 1000000) i""");
        String items = IntStream.rangeClosed(0, 100)
                .mapToObj(index -> Integer.toString(9 - 2 * index))
                .collect(Collectors.joining(", "));
        String join = "shipments a JOIN shipments b ON a.route = b.route";
        for (String source : List.of(
                join,
                "shipments b JOIN shipments a USING (route)",
                "(SELECT a.id, b.id AS other_id FROM " + join + ") a")) {
            assertThat(local.queryValue(
                            "SELECT count(*) FROM %s WHERE a.id = 0 OR a.id IN (%s)".formatted(source, items)))
                    .isEqualTo("500000");
        }
    }

    @Test
    void existsSkipsComputedColumnOfUnmatchedRow() {
        local.execute("""
                SET enable_local_executor = off;
                CREATE TABLE lines AS SELECT i AS id, CASE WHEN i = 5 THEN 3000000 ELSE i END AS quantity, 1000 AS price FROM generate_series(1, 5000) i;
                CREATE TABLE budgets AS SELECT i AS id, i * 900 AS amount FROM generate_series(1, 300) i WHERE i <> 5;
                CREATE VIEW totals AS SELECT id, quantity * price AS total FROM lines""");
        assertThat(local.queryValue("""
                SELECT count(*) FROM budgets b WHERE EXISTS (SELECT FROM totals t WHERE t.id = b.id AND t.total > b.amount)""")).isEqualTo("299");
    }

    @Test
    void outerJoinOnComputedAlternativesUsesKeyOfWhere() {
        local.execute("""
                SET enable_local_executor = off;
                CREATE TABLE legs AS SELECT i / 7 AS shipment, i % 7 AS leg FROM generate_series(0, 489999) i""");
        assertThat(local.queryValue("""
                SELECT count(*) FROM legs a LEFT JOIN legs b ON a.leg = b.leg + 1 OR a.leg = b.leg - 1 WHERE a.shipment = b.shipment""")).isEqualTo("840000");
    }

    @Test
    void joinsOnComputedAlternativeKeys() {
        local.execute("SET enable_local_executor = off");
        assertThat(local.queryValue("""
                SELECT count(*) FROM generate_series(1, 1000000) a JOIN generate_series(1, 1000000) b ON a = b + 1 OR a = b - 1""")).isEqualTo("1999998");
    }

    @Test
    void joinsOnAlternativeKeys() {
        local.execute("""
                SET enable_local_executor = off;
                CREATE TABLE t AS SELECT i AS id, nullif(i % 2, 0) * i AS a, i + 1 AS b FROM generate_series(1, 1000000) i""");
        assertThat(local.queryValue("SELECT count(*) FROM t p, t q WHERE p.a = q.a OR p.b = q.id"))
                .isEqualTo("1499999");
        assertThat(local.queryValue("SELECT count(*) FROM t p LEFT JOIN t q ON q.id IN (p.a, p.b)"))
                .isEqualTo("1500000");
        assertThat(local.queryValue("SELECT count(*) FROM t p WHERE EXISTS (SELECT FROM t WHERE id = p.a OR id = p.b)"))
                .isEqualTo("999999");
    }

    @Test
    void testsMembershipOfRowsWithNulls() {
        local.execute("""
                SET enable_local_executor = off;
                CREATE TABLE t AS SELECT i AS id, nullif(i % 2, 0) AS odd, nullif(i, 1) AS copy FROM generate_series(1, 600000) i""");
        assertThat(local.queryValue("SELECT count(*) FROM t WHERE id = 2 OR (id, odd) IN (SELECT id, odd FROM t)"))
                .isEqualTo("300001");
        assertThat(local.queryValue(
                        "SELECT count(*) FROM t WHERE (id, id) NOT IN (SELECT id, copy FROM t WHERE odd = 1)"))
                .isEqualTo("300000");
    }

    @Test
    void testsExistenceInViewWithScalarSubquery() {
        local.execute("""
                SET enable_local_executor = off;
                CREATE TABLE t AS SELECT i AS id, i % 2 + 1 AS account_id FROM generate_series(1, 200000) i;
                CREATE VIEW v AS SELECT id, CASE WHEN id <= 300 THEN (SELECT balance + 1 FROM accounts WHERE id = account_id) END AS balance FROM t""");
        assertThat(local.queryValue(
                        "SELECT count(*) FROM t WHERE EXISTS (SELECT FROM v WHERE id = t.id AND balance < t.id)"))
                .isEqualTo("149");
    }

    /** Without a MARK join, each pair of rows is compared with each row of the subquery. */
    @Test
    void searchesLargeSubqueryForVolatileOperandOfFullJoin() {
        local.execute("SET enable_local_executor = off");
        String query = """
                SELECT count(*) FROM generate_series(1, %1$d) a FULL JOIN generate_series(1, %1$d) b
                ON a = b AND a + random(0, 0) IN (SELECT generate_series(1, %1$d))""";
        assertThat(local.query("EXPLAIN ANALYZE " + query.formatted(3000)).stream()
                        .map(String::strip)
                        .filter(line -> line.contains("[Join Type:") || line.startsWith("Cross product")))
                .anyMatch(join -> join.contains("[Join Type: MARK"))
                .allMatch(join -> join.startsWith("Hash join") && join.contains("actual rows=3000 "));
        assertThat(local.queryValue(query.formatted(300_000))).isEqualTo("300000");
    }

    @Test
    void prefersRangeToAlternativeKeys() {
        local.execute("""
                SET enable_local_executor = off;
                CREATE TABLE t AS SELECT i AS id, i + 1 AS next_id, 0 AS a, i % 2 AS b FROM generate_series(1, 500000) i""");
        assertThat(local.queryValue(
                        "SELECT count(*) FROM t p JOIN t q ON q.a IN (p.a, p.b) WHERE q.id BETWEEN p.id AND p.next_id"))
                .isEqualTo("999999");
    }

    /** This is how SQLAlchemy reflects the options of identity columns. */
    @Test
    void findsSequencesOfManyTables() {
        String columns =
                IntStream.range(1, 20).mapToObj(index -> "c" + index + " text").collect(Collectors.joining(", "));
        local.execute(IntStream.range(0, 300)
                .mapToObj(index -> "CREATE TABLE t%d (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, %s)"
                        .formatted(index, columns))
                .collect(Collectors.joining(";")));
        for (String setting : List.of("on", "off")) {
            local.execute("SET enable_local_executor = " + setting);
            assertThat(local.queryValue("""
                    SELECT sum((SELECT seqstart FROM pg_sequence WHERE attidentity <> ''
                        AND seqrelid = pg_get_serial_sequence(attrelid::regclass::text, attname)::regclass::oid))
                    FROM pg_attribute""")).isEqualTo("300");
        }
    }
}
