package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.bench.harness.PostgresServer;
import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Subscriptions to a real PostgreSQL server. Each test has a database of its own on both sides. */
abstract class SubscriptionTestBase {
    static final String NODE_ID = "etl-0";
    static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();

    static TestCluster cluster;
    static PostgresServer postgres;

    final String databaseName = "subscribed_" + DATABASE_COUNT.incrementAndGet();
    Connection source;
    Connection target;
    int markerCount;

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        postgres = startPublisher(Programs.getPostgresProgram(""));
        cluster = TestCluster.start(directory, "ingest", "etl");
    }

    static PostgresServer startPublisher(String programDirectory) throws IOException {
        return PostgresServer.start(
                Path.of(programDirectory),
                Map.of("wal_level", "logical", "fsync", "off", "max_replication_slots", "99", "max_wal_senders", "60"));
    }

    @AfterAll
    static void stopServers() throws IOException {
        cluster.close();
        postgres.close();
    }

    @BeforeEach
    void createDatabases() throws SQLException {
        try (Connection connection = postgres.connect("postgres")) {
            TestCluster.executeSql(connection, "CREATE DATABASE " + databaseName);
        }
        cluster.executeSql("ingest-0", "CREATE DATABASE " + databaseName);
        source = postgres.connect(databaseName);
        target = cluster.openConnection(NODE_ID, databaseName);
    }

    @AfterEach
    void closeConnections() throws SQLException {
        source.close();
        target.close();
    }

    void createSubscription(String tables) throws SQLException {
        createSubscription(tables, "enabled");
    }

    void createSubscription(String tables, String options) throws SQLException {
        TestCluster.executeSql(source, "DROP PUBLICATION IF EXISTS changes; CREATE PUBLICATION changes FOR " + tables);
        TestCluster.executeSql(
                target,
                "CREATE SUBSCRIPTION %s CONNECTION '%s' PUBLICATION changes WITH (%s)"
                        .formatted(databaseName, formatConnection(), options));
    }

    /** Returns the content of an SQL literal. */
    String formatConnection() {
        return "host=127.0.0.1 port=%d dbname=%s user=%s password=''%s'' "
                .formatted(postgres.getPort(), databaseName, PostgresServer.USER, postgres.getPassword());
    }

    void alterSubscription(String action) throws SQLException {
        TestCluster.executeSql(target, "ALTER SUBSCRIPTION " + databaseName + " " + action);
    }

    void executeOnBoth(String sql) throws SQLException {
        TestCluster.executeSql(source, sql);
        TestCluster.executeSql(target, sql);
    }

    /** Waits until all earlier transactions are applied. */
    void awaitMarker() throws SQLException {
        executeOnSource("INSERT INTO markers VALUES (%d)".formatted(++markerCount));
        awaitSameRows("SELECT id FROM markers");
    }

    void executeOnSource(String sql) throws SQLException {
        TestCluster.executeSql(source, sql);
    }

    void awaitError(String text) {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(readRows(target, "SELECT last_error FROM pg_stat_subscription")
                                .getFirst())
                        .contains(text));
    }

    void awaitSameRows(String query) throws SQLException {
        List<String> expectedRows = readRows(source, query);
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(readRows(target, query))
                        .as("%s", readRows(target, "SELECT last_error FROM pg_stat_subscription"))
                        .isEqualTo(expectedRows));
    }

    /** Like {@link #awaitSameRows}, but fails at the first error of the subscription. */
    void awaitRowsWithoutError(String query) throws SQLException {
        List<String> expectedRows = readRows(source, query);
        await().atMost(TIMEOUT).until(() -> {
            assertThat(readRows(target, "SELECT last_error FROM pg_stat_subscription"))
                    .containsExactly("null");
            return readRows(target, query).equals(expectedRows);
        });
    }

    static List<String> readRows(Connection connection, String query) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(query)) {
            while (result.next()) {
                StringJoiner row = new StringJoiner("|");
                for (int number = 1; number <= result.getMetaData().getColumnCount(); number++) {
                    row.add(result.getString(number));
                }
                rows.add(row.toString());
            }
        }
        return rows.stream().sorted().toList();
    }
}
