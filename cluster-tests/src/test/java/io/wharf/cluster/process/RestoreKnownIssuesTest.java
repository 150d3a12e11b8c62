package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sequences that make pg_restore fail, or that RESTORE TABLE leaves at a wrong value. */
class RestoreKnownIssuesTest {
    private static final String NODE_ID = "ingest-0";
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
    @KnownIssue(failurePattern = "cannot drop sequence returns_id_seq")
    void cleanRestoreReplacesACopyOfASerialColumn(@TempDir Path directory) throws SQLException {
        try (Connection connection = createDatabase("copies")) {
            TestCluster.executeSql(
                    connection, "CREATE TABLE orders (id serial); CREATE TABLE returns (LIKE orders INCLUDING ALL)");
        }
        String file = directory.resolve("dump").toString();
        runClient("pg_dump", "--dbname=copies", "--format=custom", "--file=" + file);

        runClient("pg_restore", "--dbname=copies", "--clean", "--single-transaction", file);
    }

    @ParameterizedTest
    @CsvSource({"'', 2147483647", "MAXVALUE 9999, 9999"})
    @KnownIssue(failurePattern = "integer out of range|reached its maximum value")
    void restoredMarkerDoesNotExhaustItsSequence(String options, int markerId) throws SQLException {
        try (Connection connection = createDatabase("marker_" + markerId)) {
            TestCluster.executeSql(connection, """
                    CREATE SEQUENCE ids %s; CREATE TABLE parcels (id int DEFAULT nextval('ids'));
                    INSERT INTO parcels VALUES (%d)""".formatted(options, markerId));
            TestCluster.executeSql(connection, "SELECT setval('ids', 10)");
            TestCluster.executeSql(connection, "RESTORE TABLE parcels TO VERSION AS OF " + readVersion(connection));

            assertThat(SubscriptionTestBase.readRows(connection, "INSERT INTO parcels DEFAULT VALUES RETURNING id"))
                    .containsExactly("11");
        }
    }

    @Test
    @KnownIssue(failurePattern = "repeated ids")
    void sequenceSkipsTheRestoredValuesOfANumericColumn() throws SQLException {
        try (Connection connection = createDatabase("numeric_ids")) {
            TestCluster.executeSql(
                    connection, "CREATE SEQUENCE ids; CREATE TABLE parcels (id numeric(10) DEFAULT nextval('ids'))");
            TestCluster.executeSql(connection, "INSERT INTO parcels DEFAULT VALUES");
            String version = readVersion(connection);
            TestCluster.executeSql(connection, "TRUNCATE parcels; SELECT setval('ids', 1, false)");
            TestCluster.executeSql(connection, "RESTORE TABLE parcels TO VERSION AS OF " + version);
            TestCluster.executeSql(connection, "INSERT INTO parcels DEFAULT VALUES");

            assertThat(SubscriptionTestBase.readRows(connection, "SELECT count(DISTINCT id) FROM parcels"))
                    .as("repeated ids")
                    .containsExactly("2");
        }
    }

    private static Connection createDatabase(String name) throws SQLException {
        cluster.executeSql(NODE_ID, "CREATE DATABASE " + name);
        return cluster.openConnection(NODE_ID, name);
    }

    private static String readVersion(Connection connection) throws SQLException {
        return SubscriptionTestBase.readRows(connection, "SELECT current_version FROM wharf_history")
                .getFirst();
    }

    private static void runClient(String programName, String... arguments) {
        List<String> command = new ArrayList<>(List.of(Programs.getPostgresProgram(programName)));
        command.addAll(List.of(arguments));
        assertThat(Programs.runProgram(command, cluster.createClientEnvironment(NODE_ID), "")
                        .errors())
                .isEmpty();
    }
}
