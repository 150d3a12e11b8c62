package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.executor.local.summary.SummaryCache;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A role looks up the order 5 through views. The visible orders 7 and 9 make some of their columns fail, and the order 10 is hidden. */
class NestedViewLookupTest extends EngineTestBase {
    private final List<Plan> fences = new CopyOnWriteArrayList<>();
    private TestSession reader;

    @BeforeEach
    void createOrders() {
        String readerName = "reader_of_" + databaseName;
        local.execute("CREATE USER " + readerName);
        local.execute("""
                CREATE TABLE customers (id int PRIMARY KEY, name text);
                INSERT INTO customers SELECT i, 'n' || i FROM generate_series(1, 9) i;
                CREATE TABLE orders (id int PRIMARY KEY, active bool, amount int, quantity int, valid_to timestamp);
                INSERT INTO orders SELECT i, i <> 10, i * 2, CASE WHEN i IN (7, 10) THEN 0 ELSE 2 END,
                    CASE WHEN i > 8 THEN timestamp 'infinity' ELSE '2030-01-01' END FROM generate_series(1, 10) i""");
        reader = openSession(0, readerName);
        fences.clear();
        cluster.beforePrepare = plan -> Plans.forEachNode(plan, node -> {
            if (node instanceof Plan.Window window
                    && window.calls().getFirst().function().name().equals("count")) {
                fences.add(window);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "amount / quantity AS price, (SELECT count(*) + 1 FROM customers c WHERE c.id = orders.id)",
                "extract(year FROM valid_to)",
                "greatest(valid_to, '2031-01-01')::date",
                "lag(valid_to, 1, valid_to) OVER (ORDER BY id)::date",
                "EXISTS (SELECT FROM customers c WHERE c.id = orders.id + 1)",
                "(SELECT json_agg(name ORDER BY name) FROM customers c WHERE c.id = orders.id)"
            })
    void outputColumnCausesNoFence(String columns) {
        local.execute("CREATE VIEW inner_view AS SELECT id, active, %s FROM orders".formatted(columns));
        assertLookupSucceeds("SELECT * FROM inner_view WHERE active");
        assertLookupSucceeds("SELECT * FROM inner_view JOIN customers USING (id)");
        assertLookupSucceeds("SELECT * FROM customers LEFT JOIN (SELECT * FROM inner_view WHERE active) v USING (id)");
        assertThat(fences).isEmpty();
    }

    @Test
    void fenceComputesNoOutputColumn() {
        local.execute("""
                CREATE VIEW totals AS SELECT id, sum(amount) / sum(quantity) AS price, sum(amount * quantity) AS total
                FROM orders GROUP BY id""");
        assertLookupSucceeds("SELECT * FROM totals JOIN customers USING (id)");
        assertThat(fences).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "amount", "(SELECT amount / quantity FROM customers c WHERE c.id = orders.id)"})
    void subqueryOfUnionAllCausesNoFence(String otherPrice) {
        local.execute("""
                CREATE VIEW prices AS
                    SELECT id, active, (SELECT amount / quantity FROM customers c WHERE c.id = orders.id) AS price FROM orders
                    UNION ALL SELECT 100, active, %s FROM orders""".formatted(otherPrice));
        assertLookupSucceeds("SELECT * FROM prices WHERE active");
        assertLookupSucceeds("SELECT * FROM prices JOIN customers USING (id)");
        assertThat(reader.query("SELECT price FROM visible WHERE id = 5 AND price > 0"))
                .containsExactly("5");
        assertThat(fences).isEmpty();
    }

    @Test
    void unusedSubqueryOfUnionAllIsNotComputed() {
        for (String setting : List.of("on", "off")) {
            local.execute("SET enable_local_executor = " + setting);
            assertThat(local.queryValue("""
                    SELECT count(*) FROM (
                        SELECT id, (SELECT amount / quantity FROM customers c WHERE c.id = orders.id) FROM orders
                        UNION ALL SELECT id, 0 FROM orders) prices""")).isEqualTo("20");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, sum(amount / quantity) FROM orders GROUP BY id",
                "SELECT id, sum(amount / quantity) OVER (PARTITION BY id) FROM orders"
            })
    void filterOnGroupKeysCausesNoFence(String innerQuery) {
        local.execute("CREATE VIEW prices AS " + innerQuery);
        reader.execute("SET app.id = '10'");
        local.execute("SET app.id = '10'");
        assertLookupSucceeds("SELECT * FROM prices WHERE id < 10");
        assertLookupSucceeds("SELECT * FROM prices WHERE id <> current_setting('app.id')::int");
        assertThat(fences).isEmpty();
    }

    @Test
    void columnKeepsItsCommonTable() {
        assertLookupSucceeds("""
                SELECT * FROM (WITH names AS MATERIALIZED (TABLE customers)
                    SELECT id, active, amount / quantity, (SELECT count(*) + 1 FROM names n WHERE n.id = orders.id) AS n FROM orders) o
                WHERE active""");
    }

    @ParameterizedTest
    @ValueSource(strings = {"current_setting('app.id')::int", "length(current_setting('app.id')) + 4"})
    void computedKeyIsSearchedBelowAVolatileCondition(String key) {
        local.execute("CREATE SEQUENCE calls; SET app.id = '5'");
        assertThat(local.query("SELECT id FROM (SELECT * FROM orders WHERE nextval('calls') > 0) o WHERE id = " + key))
                .containsExactly("5");
        assertThat(local.queryValue("SELECT currval('calls')")).isEqualTo("1");
    }

    @Test
    void outerConditionGuardsTheConditionAfterAVolatileOne() {
        assertThat(
                        local.query(
                                "SELECT id FROM (SELECT * FROM orders WHERE random() < 2 AND amount / quantity > 0) o WHERE id + 0 = 5"))
                .containsExactly("5");
    }

    /** Without a record of the traced operations, the analysis follows 3^18 paths. */
    @Test
    void tracesNestedBranchesOfATimestampOnce() {
        String query = "SELECT id, valid_to FROM orders";
        for (int depth = 0; depth < 18; depth++) {
            query = """
                    SELECT id, CASE id WHEN 1 THEN valid_to WHEN 2 THEN valid_to ELSE valid_to END AS valid_to
                    FROM (%s) o""".formatted(query);
        }
        assertLookupSucceeds(
                "SELECT * FROM (SELECT id, max(valid_to::date) FROM (%s) o GROUP BY id) o JOIN customers USING (id)"
                        .formatted(query));
        assertThat(fences).isEmpty();
    }

    @Test
    void summaryAnswersTheSearchForOutliersAmongInfiniteDates() {
        local.execute("""
                INSERT INTO orders (id, valid_to) SELECT i, CASE WHEN i % 3 = 0 THEN timestamp 'infinity' ELSE '2020-01-01' END
                FROM generate_series(11, 300000) i;
                CREATE VIEW current_orders AS SELECT * FROM orders WHERE valid_to > now();
                GRANT SELECT ON current_orders TO PUBLIC""");
        String sql = "SELECT id FROM current_orders WHERE id = 9";
        SummaryCache summaries = cluster.getLocalExecutor(0).getSummaries();
        long initialCount = summaries.getStatistics().answerCount();
        await("a summary answers the search").atMost(Duration.ofMinutes(1)).until(() -> {
            assertThat(reader.query(sql)).containsExactly("9");
            return summaries.getStatistics().answerCount() > initialCount;
        });
        assertThat(fences).isEmpty();
        local.execute("UPDATE orders SET valid_to = '200000-01-01' WHERE id = 12");
        assertThat(reader.query(sql)).containsExactly("9");
        assertThat(fences).isNotEmpty();
    }

    private void assertLookupSucceeds(String viewQuery) {
        local.execute("DROP VIEW IF EXISTS visible; CREATE VIEW visible AS %s; GRANT SELECT ON visible TO PUBLIC"
                .formatted(viewQuery));
        String sql = "SELECT * FROM visible WHERE id = 5";
        for (String setting : List.of("on", "off")) {
            reader.execute("SET enable_local_executor = " + setting);
            assertThat(reader.query(sql)).as(viewQuery).hasSize(1).isEqualTo(local.query(sql));
            assertThat(reader.query("SELECT * FROM visible WHERE id = 10")).isEmpty();
        }
    }
}
