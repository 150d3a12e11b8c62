package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.io.Closer;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.pgwire.RawClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Each test makes sessions keep more than the node's heap, unless a budget counts it. */
class SessionHeapTest {
    private static final String NODE = "ingest-0";
    private static TestCluster cluster;
    private final List<Connection> connections = new ArrayList<>();
    private Connection connection;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.startFromFile(directory, Files.writeString(directory.resolve("test.toml"), """
                [local]
                pin_cores = false
                group_defaults = { nodes = 0, heap_mb = 384, java_options = ["-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"] }
                groups.ingest.nodes = 1
                """));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void createTable() throws SQLException {
        connection = openConnection();
        TestCluster.executeSql(connection, "DROP TABLE IF EXISTS items; CREATE TABLE items (id int, name text)");
    }

    @AfterEach
    void closeConnections() throws SQLException {
        for (Connection opened : connections) {
            opened.close();
        }
    }

    @Test
    void idleConnectionsReleaseBuffers() throws SQLException {
        for (int index = 0; index < 1500; index++) {
            try (PreparedStatement statement = openConnection().prepareStatement("SELECT ?")) {
                statement.setString(1, "x".repeat(130_000));
                assertThat(statement.execute()).isTrue();
            }
        }
    }

    @Test
    void idleConnectionsReleaseUnnamedPlans() throws SQLException {
        for (int index = 0; index < 1000; index++) {
            assertThat(TestCluster.queryLong(
                            openConnection(),
                            "SELECT count(*) FROM items WHERE id IN (%s%d)".formatted("1,".repeat(4900), index)))
                    .isZero();
        }
    }

    @Test
    void commitsTransactionsOfManyLiteralStatements() throws SQLException {
        for (Connection loader : List.of(connection, openConnection())) {
            loader.setAutoCommit(false);
            for (int index = 0; index < 40_000; index += 100) {
                TestCluster.executeSql(
                        loader,
                        IntStream.range(index, index + 100)
                                .mapToObj("INSERT INTO items VALUES (%d, 'a')"::formatted)
                                .collect(Collectors.joining(";")));
            }
        }
        for (Connection loader : connections) {
            loader.commit();
        }
        assertThat(cluster.queryLong(NODE, "SELECT count(*) FROM items")).isEqualTo(80_000);
    }

    @Test
    void boundsCachedPlansOfWideTable() throws SQLException {
        createWideTable();
        for (int index = 0; index < 4000; index++) {
            try (PreparedStatement statement =
                    connection.prepareStatement("UPDATE wide SET c1 = %d WHERE id = ?".formatted(index))) {
                assertThat(statement.getParameterMetaData().getParameterCount()).isOne();
            }
        }
    }

    @Test
    void commitsTransactionOfManyPlansOfWideTable() throws SQLException {
        createWideTable();
        TestCluster.executeSql(
                connection,
                "INSERT INTO wide (id) VALUES (-1);"
                        + IntStream.range(0, 1000)
                                .mapToObj("UPDATE wide SET c1 = %d WHERE id = -1;"::formatted)
                                .collect(Collectors.joining()));
        assertThat(cluster.queryLong(NODE, "SELECT c1 FROM wide")).isEqualTo(999);
    }

    @Test
    void bindsManyRowsForFewColumnsOfWideTable() throws SQLException {
        createWideTable();
        String rows = String.join(",", Collections.nCopies(20_000, "(1 + 1)"));
        try (PreparedStatement statement =
                connection.prepareStatement("INSERT INTO wide (id) VALUES %s RETURNING id".formatted(rows))) {
            assertThat(statement.getMetaData().getColumnCount()).isEqualTo(1);
        }
    }

    @Test
    void refusesExcessPreparedStatementsOfWideTable() throws SQLException {
        createWideTable();
        expectRefusal(() -> repeatInBlock(1000, "PREPARE p%d AS UPDATE wide w%<d SET c1 = %<d WHERE id = 1"));
    }

    @Test
    void refusesPreparedStatementsWhosePlansHaveGrown() throws SQLException {
        TestCluster.executeSql(connection, "DROP TABLE IF EXISTS wide; CREATE TABLE wide (id int PRIMARY KEY, c1 int)");
        repeatInBlock(1000, "PREPARE p%d AS UPDATE wide w%<d SET c1 = %<d WHERE id = 1");
        createWideTable();
        expectRefusal(() -> repeatInBlock(1000, "EXECUTE p%d"));
    }

    @Test
    void commitsTransactionOfQueriesWithLargeParameters() throws SQLException {
        TestCluster.executeSql(connection, "BEGIN; INSERT INTO items VALUES (1, 'a')");
        try (PreparedStatement statement = connection.prepareStatement("SELECT length(?)")) {
            for (int index = 0; index < 500; index++) {
                statement.setString(1, "x".repeat(1_000_000));
                statement.execute();
            }
        }
        TestCluster.executeSql(connection, "COMMIT");
        assertThat(cluster.queryLong(NODE, "SELECT count(*) FROM items")).isEqualTo(1);
    }

    @Test
    void refusesExcessOfSlowCopyClients() throws SQLException {
        byte[] row = ("1\t" + "x".repeat(8000) + "\n").getBytes(StandardCharsets.UTF_8);
        List<CopyIn> copies = new ArrayList<>();
        for (int index = 0; index < 800; index++) {
            copies.add(openConnection().unwrap(PGConnection.class).getCopyAPI().copyIn("COPY items FROM STDIN"));
            for (int rowIndex = 0; rowIndex < 50; rowIndex++) {
                copies.getLast().writeToCopy(row, 0, row.length);
            }
            copies.getLast().flushCopy();
        }
        assertThat(copies.getFirst().endCopy()).isEqualTo(50);
        expectRefusal(copies.getLast()::endCopy);
    }

    /** A client sends the rest of its data after the error of its COPY. */
    @Test
    void idleConnectionsReleaseDiscardedCopyData() throws IOException, SQLException {
        Map<String, String> environment = cluster.createClientEnvironment(NODE);
        try (Closer clients = Closer.create()) {
            for (int index = 0; index < 2800; index++) {
                RawClient client = clients.register(new RawClient(Integer.parseInt(environment.get("PGPORT"))));
                assertThat(client.logIn("admin", "wharf", environment.get("PGPASSWORD"), ""))
                        .endsWith("Z I");
                client.addMessage('d', (Object) new byte[70_000])
                        .addMessage('c')
                        .sendPending();
            }
            assertThat(cluster.queryLong(NODE, "SELECT count(*) FROM items")).isZero();
        }
    }

    @Test
    void refusesExcessSavepoints() {
        expectRefusal(() -> repeatInBlock(10_000, "SAVEPOINT s; SET LOCAL a.b = 1;".repeat(50)));
    }

    @Test
    void refusedSavepointHidesEarlierOneOfItsName() {
        assertThatThrownBy(() -> repeatInBlock(10_000, "SAVEPOINT s; SET LOCAL a.b = 1;".repeat(50)))
                .hasFieldOrPropertyWithValue("SQLState", "53000");
        assertThatThrownBy(() -> repeatInBlock(1, "ROLLBACK TO s")).hasFieldOrPropertyWithValue("SQLState", "3B001");
        assertThatThrownBy(connection::commit).hasFieldOrPropertyWithValue("SQLState", "3B001");
    }

    @Test
    void refusesExcessSettings() {
        expectRefusal(() -> repeatInBlock(500, "SELECT length(set_config('a.b%d', repeat('x', 1000000), false))"));
    }

    @Test
    void refusesExcessCursors() {
        expectRefusal(() -> repeatInBlock(1000, "DECLARE c%d CURSOR FOR SELECT length('" + "x".repeat(500_000) + "')"));
    }

    private void createWideTable() throws SQLException {
        TestCluster.executeSql(
                connection,
                IntStream.range(1, 1000)
                        .mapToObj("c%d int"::formatted)
                        .collect(Collectors.joining(
                                ",", "DROP TABLE IF EXISTS wide; CREATE TABLE wide (id int PRIMARY KEY,", ")")));
    }

    private void repeatInBlock(int count, String template) throws SQLException {
        connection.setAutoCommit(false);
        for (int index = 0; index < count; index++) {
            TestCluster.executeSql(connection, template.formatted(index));
        }
    }

    private static void expectRefusal(ThrowingCallable action) {
        assertThat((Throwable) catchThrowableOfType(SQLException.class, action))
                .hasFieldOrPropertyWithValue("SQLState", "53000");
    }

    private Connection openConnection() throws SQLException {
        connections.add(cluster.openConnection(NODE));
        return connections.getLast();
    }
}
