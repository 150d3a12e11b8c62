package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Known issues of the binder and the optimizer. The tests of slow plans assert on operators and row counts, not on time. */
class PlannerKnownIssuesTest {
    private static final String NODE_ID = "ingest-0";
    private static final int ITEM_COUNT = 300;
    private static final Pattern ACTUAL_ROWS = Pattern.compile("actual rows=(\\d+)");

    private static TestCluster cluster;

    private Connection connection;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException, SQLException {
        cluster = TestCluster.start(directory, "ingest");
        cluster.executeSql(NODE_ID, "CREATE ROLE sale_reader");
        cluster.executeSql(NODE_ID, """
                CREATE TABLE items AS SELECT id, id %% 2 AS kind, id + 1 AS next_id FROM generate_series(1, %d) id;
                CREATE TABLE picked_items AS SELECT * FROM items WHERE id <= 2;
                CREATE TABLE other_items AS SELECT * FROM items WHERE id > 2""".formatted(ITEM_COUNT));
        cluster.executeSql(NODE_ID, """
                CREATE TABLE sales (id int PRIMARY KEY, active bool, quantity int);
                INSERT INTO sales VALUES (1, true, 2), (2, true, 0), (3, false, 2);
                CREATE TABLE rebates (id int PRIMARY KEY, amount int); INSERT INTO rebates VALUES (1, 10), (2, 10), (3, 10);
                CREATE VIEW all_sales AS
                    SELECT id, active, (SELECT amount / quantity FROM rebates WHERE rebates.id = sales.id) AS rebate FROM sales
                    UNION ALL SELECT id + 100, active, 0 FROM sales;
                CREATE VIEW rebate_totals AS SELECT id, sum(rebate) AS total FROM all_sales WHERE active GROUP BY id;
                GRANT SELECT ON rebate_totals TO sale_reader""");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void openConnection() throws SQLException {
        connection = cluster.openConnection(NODE_ID);
    }

    @AfterEach
    void closeConnection() throws SQLException {
        connection.close();
    }

    @Test
    void regclassLiteralOfADefaultPreventsTheDropOfItsTable() throws SQLException {
        executeSql(
                "CREATE TABLE trips (id int); CREATE TABLE trip_changes (oid bigint DEFAULT 'trips'::regclass::bigint)");
        assertThatThrownBy(() -> executeSql("DROP TABLE trips")).hasFieldOrPropertyWithValue("SQLState", "2BP01");
    }

    @Test
    void cascadeDropsAFunctionWhoseParameterDefaultNamesTheTable() throws SQLException {
        executeSql("""
                CREATE TABLE ports (id int);
                CREATE FUNCTION get_port_oid(table_oid bigint DEFAULT 'ports'::regclass::bigint) RETURNS bigint RETURN table_oid;
                DROP TABLE ports CASCADE""");
        assertThat(queryRows("SELECT proname FROM pg_proc WHERE proname = 'get_port_oid'"))
                .as("functions after CASCADE")
                .isEmpty();
    }

    @Test
    void regclassLiteralInParenthesesFollowsItsTable() throws SQLException {
        executeSql("""
                CREATE TABLE piers (id int); CREATE TABLE pier_changes (table_oid bigint DEFAULT ('piers')::regclass::bigint);
                ALTER TABLE piers RENAME TO former_piers""");
        assertThat(queryRows("INSERT INTO pier_changes DEFAULT VALUES RETURNING table_oid::oid::regclass::text"))
                .containsExactly("former_piers");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @KnownIssue(failurePattern = "relation \".*berths\" does not exist")
    void regclassLiteralFollowsAConcurrentRename(boolean renamesFirst) throws SQLException {
        executeSql("DROP TABLE IF EXISTS berths, former_berths, berth_changes; CREATE TABLE berths (id int)");
        String renameSql = "ALTER TABLE berths RENAME TO former_berths";
        String createSql = "CREATE TABLE berth_changes (table_oid bigint DEFAULT 'berths'::regclass::bigint)";
        executeSql("BEGIN;" + (renamesFirst ? renameSql : createSql));
        cluster.executeSql(NODE_ID, renamesFirst ? createSql : renameSql);
        try {
            executeSql("COMMIT");
        } catch (SQLException error) {
            assertThat(error.getSQLState()).isEqualTo("40001");
            return;
        }
        assertThat(queryRows("INSERT INTO berth_changes DEFAULT VALUES RETURNING table_oid::oid::regclass::text"))
                .containsExactly("former_berths");
    }

    @Test
    void regclassLiteralOfAParameterDefaultFollowsItsTable() throws SQLException {
        executeSql("""
                CREATE TABLE routes (id int);
                CREATE FUNCTION get_oid(table_oid bigint DEFAULT 'routes'::regclass::bigint) RETURNS bigint RETURN table_oid""");
        executeSql("ALTER TABLE routes RENAME TO former_routes; CREATE TABLE routes (id int)");
        assertThat(queryRows("SELECT get_oid()::oid::regclass::text"))
                .as("table of the literal")
                .containsExactly("former_routes");
    }

    @Test
    void regclassLiteralOfARestoredDefaultFollowsItsTable() throws SQLException {
        executeSql(
                "CREATE TABLE stops (id int); CREATE TABLE stop_changes (table_oid bigint DEFAULT 'stops'::regclass::bigint)");
        String pastTime = queryRows("SELECT clock_timestamp()::text").getFirst();
        executeSql("ALTER TABLE stops RENAME TO former_stops; CREATE TABLE stops (id int)");
        executeSql("RESTORE TABLE stop_changes TO TIMESTAMP AS OF '%s'".formatted(pastTime));
        assertThat(queryRows("INSERT INTO stop_changes DEFAULT VALUES RETURNING table_oid::oid::regclass::text"))
                .as("table of the literal")
                .containsExactly("former_stops");
    }

    @Test
    void regclassLiteralsOfAPastCloneFollowTheirTables() throws SQLException {
        executeSql("""
                CREATE SCHEMA archive; CREATE TABLE docks (id int);
                CREATE TABLE dock_changes (id serial, own_oid bigint DEFAULT 'dock_changes'::regclass::bigint,
                    dock_oid bigint DEFAULT 'docks'::regclass::bigint CHECK (dock_oid = 'docks'::regclass::bigint))""");
        String pastTime = queryRows("SELECT clock_timestamp()::text").getFirst();
        executeSql("""
                ALTER TABLE docks SET SCHEMA archive; CREATE TABLE docks (id int);
                ALTER TABLE dock_changes RENAME TO former_changes""");
        executeSql("CREATE TABLE cloned_changes CLONE dock_changes FOR SYSTEM_TIME AS OF '%s'".formatted(pastTime));
        executeSql("RESTORE TABLE dock_changes TO TIMESTAMP AS OF '%s'".formatted(pastTime));
        String insertSql =
                "INSERT INTO %s DEFAULT VALUES RETURNING own_oid::oid::regclass::text, dock_oid::oid::regclass::text";
        assertThat(queryRows(insertSql.formatted("cloned_changes"))).containsExactly("former_changes|archive.docks");
        assertThat(queryRows(insertSql.formatted("dock_changes"))).containsExactly("dock_changes|archive.docks");
    }

    @Test
    void renameKeepsTheCallersOfAFunctionWithARegclassDefault() throws SQLException {
        executeSql("CREATE ROLE lane_owner; GRANT CREATE ON SCHEMA public TO lane_owner");
        executeSql("""
                CREATE TABLE lanes AS SELECT 1 AS id; ALTER TABLE lanes OWNER TO lane_owner;
                CREATE FUNCTION describe_lanes(table_oid bigint DEFAULT 'lanes'::regclass::bigint) RETURNS text STABLE
                    RETURN table_oid::oid::regclass::text || (SELECT count(*) FROM lanes);
                CREATE VIEW lane_descriptions AS SELECT describe_lanes()""");
        assertThat(queryRows("TABLE lane_descriptions")).containsExactly("lanes1");
        executeSql(
                "SET ROLE lane_owner; ALTER TABLE lanes RENAME TO former_lanes; RESET ROLE; CREATE TABLE lanes (id int)");
        assertThat(queryRows("TABLE lane_descriptions")).containsExactly("former_lanes1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @KnownIssue(failurePattern = "division by zero")
    void lookupInAGroupingViewOverUnionAllSkipsTheSubqueriesOfOtherRows(boolean enablesLocalExecutor)
            throws SQLException {
        executeSql("SET ROLE sale_reader; SET enable_local_executor = " + enablesLocalExecutor);
        assertThat(queryRows("SELECT total FROM rebate_totals WHERE id = 1")).containsExactly("5");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @KnownIssue(failurePattern = "more than one row returned by a subquery")
    void countSkipsAnUnusedSubqueryColumnOfUnionAll(boolean enablesLocalExecutor) throws SQLException {
        executeSql("SET enable_local_executor = " + enablesLocalExecutor);
        assertThat(queryRows("""
                SELECT count(*) FROM (
                    SELECT id, (SELECT amount FROM rebates WHERE rebates.id >= sales.id) FROM sales
                    UNION ALL SELECT id + 100, 0 FROM sales) united""")).containsExactly("6");
    }

    /** The bound expression exceeds the limit of nodes only if each level repeats its operand. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "nullif(%s, false)",
                "(%s BETWEEN true AND true)",
                "CASE %s WHEN true THEN true WHEN false THEN false END"
            })
    @KnownIssue(failurePattern = "too many expression nodes")
    void bindsANestedOperandOnce(String template) throws SQLException {
        String expression = "active";
        for (int depth = 0; depth < 24; depth++) {
            expression = template.formatted(expression);
        }
        assertThat(queryRows("SELECT id FROM sales WHERE id = 1 AND " + expression))
                .containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "items a FULL JOIN items b ON a.id = b.id OR a.next_id = b.id",
                "items a, items b, items c WHERE (a.id = b.id OR a.next_id = b.id) AND b.id = c.id"
            })
    @KnownIssue(failurePattern = "operators that compare all pairs")
    void joinOnAlternativeKeysComparesOnlyMatchingPairs(String source) throws SQLException {
        assertThat(explainQuery("SELECT count(*) FROM " + source))
                .as("operators that compare all pairs")
                .noneMatch(operator -> operator.contains("Blockwise nl join") || operator.contains("Nested loop join"))
                .allMatch(operator -> parseRowCount(operator) < 10 * ITEM_COUNT);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "NOT EXISTS (SELECT FROM other_items WHERE id = a.id)",
                "EXISTS (SELECT FROM picked_items WHERE id = a.id AND kind = a.kind)",
                "EXISTS (SELECT FROM picked_items WHERE id + 1 = a.id)",
                "EXISTS (SELECT FROM picked WHERE id = a.id)"
            })
    @KnownIssue(failurePattern = "operators with the rows of the whole join")
    void appliesASelectiveSubqueryBeforeALargeJoin(String condition) throws SQLException {
        assertThat(explainQuery("""
                        WITH picked AS MATERIALIZED (TABLE picked_items)
                        SELECT count(*) FROM items a JOIN items b ON a.kind = b.kind WHERE\s""" + condition))
                .as("operators with the rows of the whole join")
                .allMatch(operator -> parseRowCount(operator) < 10 * ITEM_COUNT);
    }

    /** A list that the filter contains is parsed by the worker, and compared item by item after OR. */
    @ParameterizedTest
    @ValueSource(
            strings = {"SELECT id FROM items GROUP BY id", "SELECT a.id FROM items a JOIN items b USING (next_id)"})
    @KnownIssue(failurePattern = "filters with a printed list")
    void searchesALongListAfterOrAboveASubquery(String subquery) throws SQLException {
        String list = IntStream.rangeClosed(1, 2000)
                .mapToObj(index -> Integer.toString(3 * index))
                .collect(Collectors.joining(", "));
        assertThat(explainQuery(
                        "SELECT count(*) FROM (%s) source WHERE id = 0 OR id IN (%s)".formatted(subquery, list)))
                .filteredOn(operator -> operator.contains("IN (3, 6, 9"))
                .as("filters with a printed list")
                .isEmpty();
    }

    private List<String> explainQuery(String sql) throws SQLException {
        executeSql("SET enable_local_executor = off");
        List<String> operators = queryRows("EXPLAIN ANALYZE " + sql).stream()
                .filter(ACTUAL_ROWS.asPredicate())
                .toList();
        assertThat(operators).isNotEmpty();
        return operators;
    }

    private static long parseRowCount(String operator) {
        return Long.parseLong(ACTUAL_ROWS
                .matcher(operator)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1));
    }

    private void executeSql(String sql) throws SQLException {
        TestCluster.executeSql(connection, sql);
    }

    private List<String> queryRows(String sql) throws SQLException {
        return TestCluster.queryRows(connection, sql);
    }
}
