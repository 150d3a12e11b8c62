package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Valid queries that get an error, or the wrong one, from the general executor. */
class QueryKnownIssuesTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.start(directory, "ingest");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void subqueryReadsSettingThatOuterQueryChanges() throws SQLException {
        assertThat(queryValue(
                        "SELECT set_config('job.name', 'a', false) || (SELECT current_setting('job.name', true))"))
                .isEqualTo("aa");
    }

    @ParameterizedTest
    @ValueSource(strings = {"unnest(ARRAY[random()])", "max(random())", "first_value(random()) OVER ()"})
    void evaluatesVolatileArgumentOfLateralItemForEachRow(String call) throws SQLException {
        assertThat(queryValue("""
                SELECT CASE count(DISTINCT r) WHEN 1 THEN 'evaluated once' WHEN 20 THEN 'evaluated for each row' END
                FROM generate_series(1, 20) n, LATERAL (SELECT n, %s AS r FROM generate_series(1, 1)) item""".formatted(call))).isEqualTo("evaluated for each row");
    }

    @Test
    void evaluatesVolatileRowOperandOfFullJoinForEachPair() throws SQLException {
        assertThat(queryValue("""
                SELECT CASE WHEN count(a + b) IN (0, 1000) THEN 'evaluated once' ELSE 'evaluated for each pair' END
                FROM generate_series(1, 1000) a FULL JOIN generate_series(1, 1) b
                ON a / 2000 + 1 = b AND (random() < 0.5, 1) IN (SELECT true, 1)""")).isEqualTo("evaluated for each pair");
    }

    @Test
    void volatileOperandGuardsLaterOperandOverJoin() throws SQLException {
        assertThat(queryValue("""
                SELECT count(*) FROM (VALUES (1, 1), (2, 2)) a(id, x) JOIN (VALUES (1, 0), (2, 2)) b(id, y) ON a.id = b.id
                WHERE x - y > random() AND 10 / (x - y) > 0""")).isEqualTo("1");
    }

    @Test
    void comparesVolatileRowInDisjunctionOfLeftJoin() throws SQLException {
        assertThat(queryValue("""
                SELECT count(b) FROM generate_series(1, 3) a LEFT JOIN generate_series(1, 3) b
                ON a = b AND (b = 0 OR (a, random(0, 0)) NOT IN (SELECT 1, 0))""")).isEqualTo("2");
    }

    @Test
    void comparesVolatileRowWithUncorrelatedSubqueryInLeftJoin() throws SQLException {
        assertThat(queryValue("""
                SELECT count(b) FROM generate_series(1, 3) a LEFT JOIN generate_series(1, 3) b
                ON a = b AND (a, random(0, 0)) NOT IN (SELECT n, 0 FROM (VALUES (1), (NULL)) v(n) WHERE n > 0)""")).isEqualTo("2");
    }

    @Test
    void changesSettingAfterSort() throws SQLException {
        try (Connection connection = cluster.openConnection("ingest-0");
                Statement statement = connection.createStatement()) {
            statement.execute(
                    "SELECT set_config('job.step', n::text, false) FROM generate_series(1, 3) n ORDER BY n DESC");
            try (ResultSet rows = statement.executeQuery("SELECT current_setting('job.step')")) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getString(1)).isEqualTo("1");
            }
        }
    }

    @Test
    void literalOfAStandardFunctionBodyKeepsTheCreatorsTimeZone() throws SQLException {
        cluster.executeSql("ingest-0", """
            SET timezone = 'Asia/Kathmandu';
            CREATE FUNCTION get_cutoff() RETURNS timestamptz IMMUTABLE RETURN timestamptz '2020-01-01'""");
        assertThat(
                        queryValue(
                                "SELECT CASE get_cutoff() WHEN '2020-01-01 00:00+05:45' THEN 'creator zone' ELSE 'caller zone' END"))
                .isEqualTo("creator zone");
    }

    @Test
    void partitionGetsInsertsWhileAParallelRestoreAddsTheKeyOfItsTable() throws SQLException {
        cluster.executeSql(
                "ingest-0",
                "CREATE TABLE stays (id int) PARTITION BY LIST (id); CREATE TABLE all_stays PARTITION OF stays DEFAULT");
        try (Connection connection = cluster.openConnection("ingest-0")) {
            TestCluster.executeSql(connection, "BEGIN; TRUNCATE all_stays; INSERT INTO all_stays VALUES (1)");
            cluster.executeSql("ingest-0", "ALTER TABLE ONLY stays ADD PRIMARY KEY (id)");
            TestCluster.executeSql(connection, "COMMIT");
        }
        assertThat(queryValue("SELECT count(*) FROM stays")).isEqualTo("1");
    }

    @Test
    void partitionLoadsWhileAParallelRestoreAddsTheKeyOfItsTable() throws SQLException, IOException {
        cluster.executeSql(
                "ingest-0",
                "CREATE TABLE visits (id int) PARTITION BY LIST (id); CREATE TABLE all_visits PARTITION OF visits DEFAULT");
        try (Connection connection = cluster.openConnection("ingest-0")) {
            TestCluster.executeSql(connection, "BEGIN; TRUNCATE all_visits");
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY all_visits FROM STDIN", new StringReader("2\n3\n"));
            cluster.executeSql("ingest-0", "ALTER TABLE ONLY visits ADD PRIMARY KEY (id)");
            TestCluster.executeSql(connection, "COMMIT");
        }
        assertThat(queryValue("SELECT count(*) FROM visits")).isEqualTo("2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ADD PRIMARY KEY (id)",
                "ADD UNIQUE (id)",
                "ALTER note SET NOT NULL",
                "ADD CHECK (id > 1)",
                "ADD FOREIGN KEY (id) REFERENCES callers"
            })
    void copyObeysAConstraintThatIsAddedBeforeItsCommit(String action) throws SQLException, IOException {
        cluster.executeSql(
                "ingest-0",
                "DROP TABLE IF EXISTS calls; CREATE TABLE IF NOT EXISTS callers (id int PRIMARY KEY);"
                        + "CREATE TABLE calls (id int, note text) PARTITION BY LIST (id); CREATE TABLE all_calls PARTITION OF calls DEFAULT");
        try (Connection connection = cluster.openConnection("ingest-0")) {
            TestCluster.executeSql(connection, "BEGIN; TRUNCATE all_calls");
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY all_calls (id) FROM STDIN", new StringReader("1\n1\n"));
            cluster.executeSql("ingest-0", "ALTER TABLE calls " + action);
            assertThatThrownBy(() -> TestCluster.executeSql(connection, "COMMIT"))
                    .hasMessageContaining("violates");
        }
    }

    @Test
    void inequalityGuardsKeyOfExists() throws SQLException {
        assertThat(queryValue("""
                SELECT count(*) FROM (VALUES (1), (2147483647)) a(x) WHERE EXISTS (SELECT FROM generate_series(4, 5) y WHERE x < y AND x * 2 < y)""")).isEqualTo("1");
    }

    @Test
    @KnownIssue(isIntermittent = true, failurePattern = "statement timeout|allocate|memory")
    void existsWithTwoInequalitiesStopsAtFirstMatch() throws SQLException {
        assertThat(queryValue("""
                WITH t AS (SELECT i AS id, i % 2 AS k FROM generate_series(1, 1000000) i)
                SELECT count(*) FROM t a WHERE EXISTS (SELECT FROM t b WHERE b.k = a.k AND b.id <> a.id AND b.id % 3 <> a.id % 3)""", Duration.ofSeconds(10))).isEqualTo("1000000");
    }

    @Test
    void joinsOnNestedAlternativeKeys() throws SQLException {
        assertThat(queryValue("""
                SELECT count(*) FROM generate_series(1, 1000000) a JOIN generate_series(1, 1000000) b ON a = b + 2 - 1 OR a = b - 1""")).isEqualTo("1999998");
    }

    /** A comparison of each row with each item would take 200 billion steps. */
    @Test
    void searchesLongListAfterOrAboveOuterJoin() throws SQLException {
        String items = IntStream.rangeClosed(1, 100_000)
                .mapToObj(index -> "'key" + index + "'")
                .collect(Collectors.joining(", "));
        assertThat(queryValue("""
                SELECT count(*) FROM generate_series(0, 2000000) a LEFT JOIN generate_series(0, 1) b ON a = b
                WHERE b = 0 OR 'key' || a IN (%s)""".formatted(items))).isEqualTo("100001");
    }

    @Test
    void appliesSelectiveExistsBeforeLargeJoin() throws SQLException {
        assertThat(queryValue("""
                SELECT count(*) FROM generate_series(1, 1000000) a JOIN generate_series(1, 1000000) b ON a % 2 = b % 2
                WHERE EXISTS (SELECT FROM generate_series(1, 2) f WHERE f = a)""")).isEqualTo("1000000");
    }

    @Test
    void truncatesNumericOfMoreThan38DigitsWithDiv() throws SQLException {
        assertThat(queryValue("SELECT div(('1e' || n)::numeric + 0.5, 1) FROM generate_series(40, 40) n"))
                .isEqualTo("1" + "0".repeat(40));
    }

    @Test
    void refusesReplicationRoleToOrdinaryRole() throws SQLException {
        try (Connection connection = cluster.openConnection("ingest-0");
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE ROLE analyst");
            statement.execute("SET ROLE analyst");
            assertThatThrownBy(() -> statement.execute("SET session_replication_role = replica"))
                    .hasMessageContaining("permission denied");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE INDEX ON stops (id)",
                "UPDATE stops SET id = 3 WHERE id = 1",
                "DELETE FROM stops WHERE id = 1"
            })
    void truncationOfAPartitionDiscardsNoConcurrentCommit(String conflictSql) throws SQLException, IOException {
        cluster.executeSql("ingest-0", """
    DROP TABLE IF EXISTS stops; CREATE TABLE stops (id int) PARTITION BY LIST (id);
    CREATE TABLE all_stops PARTITION OF stops DEFAULT; INSERT INTO stops VALUES (1)""");
        try (Connection connection = cluster.openConnection("ingest-0")) {
            TestCluster.executeSql(connection, "BEGIN; TRUNCATE all_stops");
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY all_stops FROM STDIN", new StringReader("2\n"));
            cluster.executeSql("ingest-0", "INSERT INTO stops VALUES (99); " + conflictSql);
            assertThatThrownBy(() -> TestCluster.executeSql(connection, "COMMIT"))
                    .hasMessageContaining("could not serialize");
        }
        assertThat(queryValue("SELECT max(id) FROM stops")).isEqualTo("99");
    }

    @Test
    @KnownIssue(failurePattern = "cannot drop sequence")
    void sequenceThatAGranteesCopySharesOutlastsItsDefault() throws SQLException {
        cluster.executeSql("ingest-0", """
                CREATE ROLE copier; GRANT CREATE ON SCHEMA public TO copier;
                CREATE TABLE receipts (id serial); GRANT SELECT, INSERT ON receipts TO copier""");
        cluster.executeSql(
                "ingest-0", "SET ROLE copier; CREATE TABLE copied_receipts (LIKE receipts INCLUDING DEFAULTS)");
        cluster.executeSql("ingest-0", "ALTER TABLE receipts ALTER id SET DEFAULT nextval('receipts_id_seq')");
        assertThat(queryValue("INSERT INTO receipts DEFAULT VALUES RETURNING id"))
                .isEqualTo("1");
    }

    @Test
    void lookupInAFencedViewSkipsTheAggregatesOfOtherGroups() throws SQLException {
        cluster.executeSql("ingest-0", "CREATE ROLE price_reader");
        cluster.executeSql("ingest-0", """
                CREATE TABLE order_lines AS SELECT id, 10 AS amount, id - 1 AS quantity FROM generate_series(1, 2) id;
                CREATE VIEW unit_prices AS SELECT id, sum(amount / quantity) AS price FROM order_lines GROUP BY id;
                CREATE VIEW listed_prices AS SELECT * FROM unit_prices WHERE id < 10;
                GRANT SELECT ON listed_prices TO price_reader""");
        try (Connection connection = cluster.openConnection("ingest-0");
                Statement statement = connection.createStatement()) {
            statement.execute("SET ROLE price_reader");
            try (ResultSet rows = statement.executeQuery("SELECT price FROM listed_prices WHERE id = 2")) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getLong(1)).isEqualTo(10);
            }
        }
    }

    @Test
    @KnownIssue(failurePattern = "virtual value minus its expression")
    void newOverloadConflictsWithANewVirtualColumn() throws SQLException {
        cluster.executeSql("ingest-0", """
                CREATE FUNCTION add_toll(a bigint) RETURNS bigint IMMUTABLE RETURN a + 1;
                CREATE FUNCTION compute_fare(a int) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT add_toll(a)';
                CREATE TABLE trips AS SELECT 1 AS distance""");
        try (Connection connection = cluster.openConnection("ingest-0");
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; CREATE FUNCTION add_toll(a int) RETURNS int IMMUTABLE RETURN a + 5");
            cluster.executeSql(
                    "ingest-0",
                    "ALTER TABLE trips ADD fare bigint GENERATED ALWAYS AS (compute_fare(distance)) VIRTUAL");
            try {
                statement.execute("COMMIT");
            } catch (SQLException error) {
                assertThat(error.getSQLState()).isEqualTo("40001");
            }
        }
        assertThat(queryValue("SELECT fare - compute_fare(distance) FROM trips"))
                .as("virtual value minus its expression")
                .isEqualTo("0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            other_owner | enum_last(NULL::level)::text | CREATE ROLE reading_owner; ALTER TABLE readings OWNER TO reading_owner | ALTER TYPE level ADD VALUE 'top'
            """)
    @KnownIssue(failurePattern = "virtual value equals its expression")
    void virtualColumnFollowsDdlOnTheNamesOfItsBody(
            String schemaName, String bodySql, String firstDdl, String secondDdl) throws SQLException {
        try (Connection connection = cluster.openConnection("ingest-0");
                Statement statement = connection.createStatement()) {
            statement.execute("""
                    CREATE SCHEMA %1$s; SET search_path = %1$s; CREATE TYPE level AS ENUM ('low', 'high'); CREATE TABLE sensors (id int);
                    CREATE FUNCTION describe_label(label text) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT %2$s$$;
                    CREATE TABLE readings (label text, description text GENERATED ALWAYS AS (describe_label(label)) VIRTUAL);
                    INSERT INTO readings VALUES ('low')""".formatted(schemaName, bodySql));
            for (String ddl : (firstDdl + ";" + secondDdl).split(";", -1)) {
                statement.execute(ddl);
            }
            try (ResultSet rows = statement.executeQuery("SELECT description = describe_label(label) FROM readings")) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getBoolean(1))
                        .as("virtual value equals its expression")
                        .isTrue();
            }
        }
    }

    @Test
    void createTableAsFromAPastVersionKeepsTheNullOfAnOuterJoin() throws SQLException {
        cluster.executeSql("ingest-0", """
                CREATE DOMAIN zone_code AS int NOT NULL; CREATE TABLE zones (id int, code zone_code);
                CREATE TABLE depots (id int); INSERT INTO zones VALUES (1, 1); INSERT INTO depots VALUES (1), (2)""");
        cluster.executeSql("ingest-0", """
                CREATE TABLE depot_zones AS SELECT id, code
                FROM depots FOR SYSTEM_TIME AS OF '%s' LEFT JOIN zones USING (id)""".formatted(queryValue("SELECT clock_timestamp()::text")));
        assertThat(queryValue("SELECT id FROM depot_zones WHERE code IS NULL")).isEqualTo("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"WHERE id = 1", "ORDER BY id LIMIT 1", "JOIN (VALUES (1)) keys(id) USING (id)"})
    void subqueryColumnStaysInTheScopeOfItsCommonTable(String clause) throws SQLException {
        assertThat(queryValue("""
                SELECT share FROM (
                    WITH totals AS MATERIALIZED (SELECT n / 3 AS k, count(*) AS total FROM generate_series(1, 3) n GROUP BY 1)
                    SELECT id, (SELECT 100 / total FROM totals WHERE k = id / 3) AS share FROM generate_series(1, 3) id) shares
                """ + clause)).isEqualTo("50");
    }

    @Test
    void lookupInAViewOverUnionAllSkipsTheSubqueriesOfOtherRows() throws SQLException {
        cluster.executeSql("ingest-0", "CREATE ROLE sale_reader");
        cluster.executeSql("ingest-0", """
                CREATE TABLE sales (id int PRIMARY KEY, active bool, quantity int);
                INSERT INTO sales VALUES (1, true, 2), (2, true, 0), (3, false, 2);
                CREATE TABLE rebates (id int PRIMARY KEY, amount int); INSERT INTO rebates VALUES (1, 10), (2, 10), (3, 10);
                CREATE VIEW all_sales AS
                    SELECT id, active, (SELECT amount / quantity FROM rebates WHERE rebates.id = sales.id) AS rebate FROM sales
                    UNION ALL SELECT id + 100, active, 0 FROM sales;
                CREATE VIEW active_sales AS SELECT * FROM all_sales WHERE active;
                GRANT SELECT ON active_sales TO sale_reader""");
        assertThat(queryValueAsRole("sale_reader", "SELECT rebate FROM active_sales WHERE id = 1"))
                .isEqualTo("5");
    }

    @Test
    void joinOnASubqueryColumnOfANestedViewSkipsHiddenRows() throws SQLException {
        cluster.executeSql("ingest-0", "CREATE ROLE route_reader");
        cluster.executeSql("ingest-0", """
                CREATE TABLE hubs (id int PRIMARY KEY, region int); INSERT INTO hubs VALUES (1, 1), (2, 2);
                CREATE TABLE routes (id int PRIMARY KEY, active bool, hub_id int);
                INSERT INTO routes VALUES (1, true, 1), (2, false, 99);
                CREATE VIEW route_regions AS
                    SELECT id, active, (SELECT region FROM hubs WHERE hubs.id = hub_id OR hub_id = 99) AS route_region FROM routes;
                CREATE VIEW active_routes AS
                    SELECT hubs.id, route_region FROM hubs LEFT JOIN route_regions USING (id) WHERE active IS NOT FALSE;
                GRANT SELECT ON active_routes, hubs TO route_reader""");
        assertThat(queryValueAsRole(
                        "route_reader",
                        "SELECT region FROM active_routes r JOIN hubs ON hubs.id = route_region WHERE r.id = 1"))
                .isEqualTo("1");
    }

    @Test
    @KnownIssue(failurePattern = "division by zero")
    void lookupInAJoiningViewSkipsTheAggregatesOfOtherGroups() throws SQLException {
        cluster.executeSql("ingest-0", "CREATE ROLE cost_reader");
        cluster.executeSql("ingest-0", """
                CREATE TABLE parts AS SELECT id, 10 AS amount, id - 1 AS quantity FROM generate_series(1, 2) id;
                CREATE TABLE listed_parts AS SELECT id FROM parts;
                CREATE VIEW unit_costs AS SELECT id, sum(amount / quantity) AS cost FROM parts GROUP BY id;
                CREATE VIEW listed_costs AS SELECT * FROM unit_costs JOIN listed_parts USING (id);
                GRANT SELECT ON listed_costs TO cost_reader""");
        assertThat(queryValueAsRole("cost_reader", "SELECT cost FROM listed_costs WHERE id = 2"))
                .isEqualTo("10");
    }

    @Test
    @KnownIssue(failurePattern = "division by zero")
    void subqueryColumnOverACommonTableSkipsRemovedRows() throws SQLException {
        assertThat(queryValue("""
                SELECT share FROM (
                    WITH totals AS MATERIALIZED (SELECT n AS k, 10 AS total FROM generate_series(1, 2) n)
                    SELECT id, (SELECT total / (2 - id) FROM totals WHERE k = id) AS share FROM generate_series(1, 2) id) shares
                WHERE id + 0 = 1""")).isEqualTo("10");
    }

    @Test
    @KnownIssue(failurePattern = "division by zero")
    void lookupInACommonTableWithAComputedArraySkipsOtherRows() throws SQLException {
        cluster.executeSql("ingest-0", "CREATE ROLE rate_reader");
        cluster.executeSql("ingest-0", """
                CREATE TABLE team_orders (id int PRIMARY KEY, tenant int, team text, quantity int);
                INSERT INTO team_orders SELECT n, n / 11, 'UTF8', (n <> 7)::int FROM generate_series(1, 100000) n;
                CREATE VIEW team_rates AS WITH rates AS (
                    SELECT id, tenant,
                        CASE WHEN team = ANY (string_to_array(current_setting('server_encoding'), ',')) THEN 10 / quantity END AS rate
                    FROM team_orders)
                SELECT rates.* FROM rates LEFT JOIN rates other USING (id) WHERE rates.tenant = 0;
                GRANT SELECT ON team_rates TO rate_reader""");
        assertThat(queryValueAsRole("rate_reader", "SELECT rate FROM team_rates WHERE id = 3"))
                .isEqualTo("10");
    }

    /** The grouping key expands to 3^12 column references. */
    @Test
    @KnownIssue(failurePattern = "division by zero")
    void conditionOnAnOversizedGroupingKeySkipsOtherGroups() throws SQLException {
        String source = "(SELECT tenant, 6 / (2 - tenant) AS price FROM generate_series(1, 2) tenant) prices";
        for (int depth = 0; depth < 12; depth++) {
            source = "(SELECT CASE WHEN tenant BETWEEN 0 AND 99 THEN tenant END AS tenant, price FROM %s) nested"
                    .formatted(source);
        }
        assertThat(queryValue("""
                SELECT total FROM (SELECT tenant, sum(price) AS total FROM %s GROUP BY tenant) totals
                WHERE tenant = 1""".formatted(source))).isEqualTo("6");
    }

    private static String queryValueAsRole(String role, String sql) throws SQLException {
        try (Connection connection = cluster.openConnection("ingest-0");
                Statement statement = connection.createStatement()) {
            statement.execute("SET ROLE " + role);
            try (ResultSet rows = statement.executeQuery(sql)) {
                assertThat(rows.next()).isTrue();
                return rows.getString(1);
            }
        }
    }

    private static String queryValue(String sql) throws SQLException {
        return queryValue(sql, Duration.ofMinutes(2));
    }

    private static String queryValue(String sql, Duration timeout) throws SQLException {
        try (Connection connection = cluster.openConnection("ingest-0", "wharf", new Properties());
                Statement statement = connection.createStatement()) {
            statement.execute("SET enable_local_executor = off; SET statement_timeout = " + timeout.toMillis());
            try (ResultSet rows = statement.executeQuery(sql)) {
                assertThat(rows.next()).isTrue();
                return rows.getString(1);
            }
        }
    }
}
