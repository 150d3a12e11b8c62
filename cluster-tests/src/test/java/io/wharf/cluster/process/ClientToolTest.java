package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.flywaydb.core.Flyway;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real client programs and libraries. The scripts in {@code src/test/clients} hold their own assertions. */
class ClientToolTest {
    private static final String NODE = "etl-0";
    private static final Path SCRIPT_DIRECTORY = Path.of("src", "test", "clients");

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.start(directory, "ingest", "etl");
    }

    @AfterAll
    static void killCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"test_asyncpg.py", "test_migrations.py", "test_psycopg.py", "test_sqlalchemy_pandas.py"})
    void pythonScriptPasses(String scriptName) {
        runScript(Programs.getToolProgram("WHARF_PYTHON_BIN", "python"), scriptName);
    }

    @Test
    void flywayAppliesEachMigrationOnceFromTwoNodesAndCleans(@TempDir Path directory) throws Exception {
        cluster.runClient(NODE, "", "createdb", "--owner=admin", "migrated").getCheckedOutput();
        Files.writeString(directory.resolve("V1__create.sql"), """
                CREATE TYPE stage AS ENUM ('packed', 'sent');
                CREATE DOMAIN grams int CHECK (VALUE > 0);
                CREATE FUNCTION is_heavy(weight int) RETURNS boolean LANGUAGE sql AS 'SELECT weight > 1';
                CREATE TABLE parcels (id serial PRIMARY KEY, weight grams, stage stage);
                CREATE TABLE scans (parcel_id int REFERENCES parcels);
                """);
        Files.writeString(
                directory.resolve("V2__fill.sql"),
                "ALTER TABLE parcels ADD note text; INSERT INTO parcels (weight) VALUES (5);");
        Files.writeString(
                directory.resolve("R__views.sql"),
                "CREATE OR REPLACE VIEW heavy AS SELECT * FROM parcels WHERE is_heavy(weight);");

        CompletableFuture<Integer> otherCount = CompletableFuture.supplyAsync(
                () -> createFlyway("ingest-0", directory).migrate().migrationsExecuted, Thread::startVirtualThread);
        Flyway flyway = createFlyway(NODE, directory);
        assertThat(flyway.migrate().migrationsExecuted + otherCount.get()).isEqualTo(3);
        flyway.validate();
        try (Connection connection = cluster.openConnection(NODE, "migrated")) {
            assertThat(TestCluster.queryLong(connection, "SELECT count(*) FROM heavy"))
                    .isOne();
        }

        flyway.clean();
        assertThat(flyway.info().pending()).hasSize(3);
        cluster.runClient(NODE, "", "dropdb", "migrated").getCheckedOutput();
    }

    private static Flyway createFlyway(String nodeId, Path migrationDirectory) {
        Map<String, String> environment = cluster.createClientEnvironment(nodeId);
        return Flyway.configure()
                .dataSource(
                        "jdbc:postgresql://%s:%s/migrated"
                                .formatted(environment.get("PGHOST"), environment.get("PGPORT")),
                        environment.get("PGUSER"),
                        environment.get("PGPASSWORD"))
                .locations("filesystem:" + migrationDirectory)
                .cleanDisabled(false)
                .load();
    }

    @Test
    void nodePostgresScriptPasses() {
        runScript(Programs.getToolProgram("WHARF_NODE_BIN", "node"), "node-postgres.test.mjs");
    }

    @Test
    void pgbenchKeepsItsBalancesEqualInEveryQueryMode() {
        cluster.runClient(NODE, "", "pgbench", "--initialize", "--quiet").getCheckedOutput();
        for (String mode : List.of("simple", "extended", "prepared")) {
            assertThat(cluster.runClient(
                                    NODE, "", "pgbench", "-n", "-c2", "-t20", "--max-tries=1000", "--protocol=" + mode)
                            .getCheckedOutput())
                    .contains("actually processed: 40/40");
        }
        assertThat(cluster.runPsql(NODE, """
                SELECT count(*), sum(delta) = ALL (
                    SELECT sum(abalance) FROM pgbench_accounts UNION ALL SELECT sum(tbalance) FROM pgbench_tellers
                    UNION ALL SELECT sum(bbalance) FROM pgbench_branches)
                FROM pgbench_history
                """)).isEqualTo("120|t\n");
    }

    @Test
    void psqlShowsGrantsAndRunsItsOtherListings() {
        assertThat(cluster.runPsql(NODE, """
                CREATE ROLE analysts;
                CREATE USER maria;
                GRANT analysts TO maria;
                CREATE TABLE rates (id int PRIMARY KEY);
                GRANT SELECT, UPDATE ON rates TO analysts;
                REVOKE TEMPORARY ON DATABASE wharf FROM PUBLIC;
                \\dp rates
                \\drg
                \\l+
                \\dn+
                \\dt+
                \\d+ rates
                \\dx
                \\db
                \\ddp
                SET statement_timeout = '1min';
                \\dconfig
                SELECT 1.5 AS rate \\gdesc
                """))
                .contains(
                        "public|rates|table|admin=arwdD/admin\nanalysts=rw/admin|",
                        "maria|analysts|INHERIT, SET|",
                        "admin=CTc/admin\n=c/admin|",
                        "statement_timeout|1min",
                        "rate|numeric");
    }

    @Test
    void psqlDescribesForeignKeysAndPartitions() {
        assertThat(cluster.runPsql(NODE, """
    CREATE TABLE sites (id int PRIMARY KEY);
    CREATE TABLE visits (site_id int REFERENCES sites) PARTITION BY LIST (site_id);
    CREATE TABLE main_visits PARTITION OF visits FOR VALUES IN (1);
    \\pset tuples_only off
    \\d sites
    \\d+ visits
    \\d main_visits
    """))
                .contains(
                        "Referenced by:",
                        "Foreign-key constraints:",
                        "Partition key: LIST (site_id)",
                        "Partitions: main_visits",
                        "Partition of: visits FOR VALUES IN (1)");
    }

    @Test
    void psqlCopiesAFileOutAndIn(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("notes.csv");
        assertThat(cluster.runPsql(NODE, """
                CREATE TABLE notes AS VALUES (1, E'a,"b"\\nc'), (2, ''), (3, NULL);
                CREATE TABLE copied_notes (LIKE notes);
                \\copy (TABLE notes ORDER BY 1) TO '%1$s' CSV HEADER
                \\copy copied_notes FROM '%1$s' CSV HEADER
                SELECT count(*) FROM (TABLE notes INTERSECT TABLE copied_notes) AS equal_rows
                """.formatted(file))).endsWith("COPY 3\n3\n");
        assertThat(file).content().isEqualTo("column1,column2\n1,\"a,\"\"b\"\"\nc\"\n2,\"\"\n3,\n");
    }

    @Test
    void idleTransactionEndsAtItsTimeoutAndCommitsNothing() throws SQLException {
        try (Connection connection = cluster.openConnection(NODE)) {
            long processId = TestCluster.queryLong(connection, "SELECT pg_backend_pid()");
            TestCluster.executeSql(connection, "SET idle_in_transaction_session_timeout = 200");
            TestCluster.executeSql(connection, "BEGIN; CREATE TABLE abandoned (id int); SELECT pg_sleep(0.3)");
            awaitDisconnect(processId);
            assertThatThrownBy(() -> TestCluster.executeSql(connection, "COMMIT"))
                    .hasFieldOrPropertyWithValue("SQLState", "25P03");
        }
        assertThat(cluster.queryLong(NODE, "SELECT count(to_regclass('abandoned'))"))
                .isZero();
    }

    @Test
    void terminatedSessionIsDisconnected() throws SQLException {
        try (Connection connection = cluster.openConnection(NODE)) {
            long processId = TestCluster.queryLong(connection, "SELECT pg_backend_pid()");
            cluster.executeSql(NODE, "SELECT pg_terminate_backend(%d)".formatted(processId));
            awaitDisconnect(processId);
            assertThat(connection.isValid(10)).isFalse();
        }
    }

    private static void awaitDisconnect(long processId) {
        await().atMost(Duration.ofMinutes(1))
                .until(() ->
                        cluster.queryLong(NODE, "SELECT count(*) FROM pg_stat_activity WHERE pid = " + processId) == 0);
    }

    private static void runScript(String interpreter, String scriptName) {
        Programs.runProgram(
                        List.of(
                                interpreter,
                                SCRIPT_DIRECTORY.resolve(scriptName).toString()),
                        cluster.createClientEnvironment(NODE),
                        "")
                .getCheckedOutput();
    }
}
