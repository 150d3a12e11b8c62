package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.wharf.data.format.JsonText;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ExplainTest extends EngineTestBase {
    @BeforeEach
    void createTables() {
        local.execute("CREATE TABLE orders (id int PRIMARY KEY, region int, amount int)");
        local.execute("INSERT INTO orders SELECT n, n % 5, n % 100 FROM generate_series(1, 300000) n");
        local.execute("CREATE TABLE refunds AS SELECT id AS order_id FROM orders WHERE id % 30 = 0");
    }

    @Test
    void namesTheChosenExecutor() {
        assertThat(explain("SELECT amount FROM orders WHERE id = 7"))
                .startsWith("Local executor\n")
                .contains("Filter: (orders.id = '7')", "Scan on orders")
                .doesNotContain("General");
        assertThat(explain("SELECT region FROM orders"))
                .startsWith("General executor")
                .contains("orders.region");
        local.execute("SET enable_local_executor = off");
        assertThat(explain("SELECT amount FROM orders WHERE id = 7")).startsWith("General executor");
    }

    @Test
    void measuresLocalOperators() {
        assertThat(
                        explain(
                                "ANALYZE SELECT region, sum(amount) FROM orders WHERE id IN (1, 2, 6) GROUP BY 1 ORDER BY 2 LIMIT 1"))
                .startsWith("Local executor\n")
                .contains(
                        "Aggregate: orders.region, sum(orders.amount) (actual rows=2 time=",
                        "Limit: '1' (actual rows=1 time=",
                        "\nRows: 1\n");
    }

    @Test
    void measuresGeneralOperators() {
        local.execute("SET enable_local_executor = off");
        assertThat(explain("ANALYZE SELECT amount, count(*) FROM orders JOIN refunds ON id = order_id GROUP BY 1"))
                .containsPattern("Hash join .*orders.id = refunds.order_id.*actual rows=10000 ")
                .contains(
                        "Table scan on refunds [Projections: order_id] (actual rows=10000 ",
                        "Groups: orders.amount",
                        "\nRows: 10\n")
                .doesNotContainPattern("\\b[sc]\\d|/");
        assertThat(explain("ANALYZE SELECT id FROM orders LIMIT 3")).contains("\nRows: 3\n");
        assertThat(explain("ANALYZE SELECT id FROM orders ORDER BY amount")).contains("\nRows: 300000\n");
        assertThat(explain("ANALYZE SELECT id FROM orders UNION ALL TABLE refunds"))
                .contains("\nRows: 310000\n");
        assertThat(
                        explain(
                                "ANALYZE SELECT * FROM refunds WHERE EXISTS (SELECT FROM orders WHERE id = order_id AND amount <> order_id)"))
                .contains("\nRows: 9997\n");
        assertThat(explain("ANALYZE WITH c AS MATERIALIZED (TABLE refunds) SELECT * FROM c JOIN c d USING (order_id)"))
                .contains("\nRows: 10000\n");
    }

    @Test
    void appliesAnAnalyzedKeyJoinOnce() {
        assertThat(explain("ANALYZE UPDATE orders SET amount = amount + 1000 FROM refunds WHERE id = order_id"))
                .contains(
                        "Key join on orders (actual rows=10000 ",
                        "Parallel page scan on refunds (actual rows=10000 ",
                        "\nRows: 10000\n");
        assertThat(local.queryValue("SELECT max(amount) FROM orders")).isEqualTo("1090");
    }

    private String explain(String sql) {
        return String.join("\n", local.query("EXPLAIN " + sql));
    }

    @Test
    void namesAStoredIndexUntilTheColumnsAreCached() {
        remote.execute("INSERT INTO accounts SELECT n, -n FROM generate_series(3, 20000) n");
        remote.execute("CREATE INDEX by_balance ON accounts (balance)");
        String sql = "EXPLAIN SELECT id FROM accounts WHERE balance = -7";

        assertThat(local.query(sql)).endsWith("Stored indexes: by_balance");
        await().untilAsserted(() ->
                assertThat(local.query(sql)).startsWith("Local executor").doesNotContain("Stored indexes: by_balance"));
    }

    @Test
    void formatsThePlanAsJson() {
        JsonNode statement = JsonText.parseJson(local.queryValue(
                        "EXPLAIN (ANALYZE, FORMAT JSON) UPDATE accounts SET balance = 0 WHERE balance > 150"))
                .get(0);
        assertThat(statement.at("/Plan/Node Type").asText()).isEqualTo("UPDATE");
        assertThat(statement.at("/Plan/Actual Rows").asLong()).isEqualTo(1);
        assertThat(statement.at("/Plan/Plans").findValuesAsText("Relation Name"))
                .containsExactly("accounts");
        assertThat(statement.get("Execution Time").asDouble()).isPositive();
    }
}
