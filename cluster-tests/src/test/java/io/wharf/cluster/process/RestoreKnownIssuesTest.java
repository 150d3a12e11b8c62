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

/** Sequences that make pg_restore fail. */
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
    @KnownIssue(failurePattern = "_id_seq\" does not exist")
    void cleanRestoreReplacesACopyOfASerialColumn(@TempDir Path directory) throws SQLException {
        try (Connection connection = createDatabase("copies")) {
            TestCluster.executeSql(
                    connection, "CREATE TABLE orders (id serial); CREATE TABLE returns (LIKE orders INCLUDING ALL)");
        }
        String file = directory.resolve("dump").toString();
        runClient("pg_dump", "--dbname=copies", "--format=custom", "--file=" + file);

        runClient("pg_restore", "--dbname=copies", "--clean", "--single-transaction", file);
    }

    private static Connection createDatabase(String name) throws SQLException {
        cluster.executeSql(NODE_ID, "CREATE DATABASE " + name);
        return cluster.openConnection(NODE_ID, name);
    }

    private static void runClient(String programName, String... arguments) {
        List<String> command = new ArrayList<>(List.of(Programs.getPostgresProgram(programName)));
        command.addAll(List.of(arguments));
        assertThat(Programs.runProgram(command, cluster.createClientEnvironment(NODE_ID), "")
                        .errors())
                .isEmpty();
    }
}
