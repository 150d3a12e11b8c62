package io.wharf.cluster.process;

import static io.wharf.cluster.harness.TestCluster.executeSql;
import static io.wharf.cluster.harness.TestCluster.queryLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.Collections;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;

/** pgjdbc and pgbench against a real node. */
class ClientProtocolTest {
    private static final String NODE = "ingest-0";
    private static final int MAX_CONNECTIONS = 2010;

    private static TestCluster cluster;
    private Connection connection;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.startConfigured(directory, "[compute]\nmax_connections = " + MAX_CONNECTIONS, "ingest");
    }

    @AfterAll
    static void killCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void openConnection() throws SQLException {
        connection = cluster.openConnection(NODE);
    }

    @AfterEach
    void closeConnection() throws SQLException {
        connection.close();
    }

    /** pgjdbc sends the string whole in simple mode, and otherwise as a pipeline with one Sync. */
    @ParameterizedTest
    @ValueSource(strings = {"simple", "extended"})
    void sendsResultsOfQueryStringAfterItsCommit(String queryMode) throws Exception {
        String table = "withheld_" + queryMode;
        connection.unwrap(BaseConnection.class).getQueryExecutor().setPreferQueryMode(PreferQueryMode.of(queryMode));
        try (Statement job = connection.createStatement();
                Connection other = cluster.openConnection(NODE);
                Statement ingest = other.createStatement();
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            job.execute("CREATE TABLE :t (id int PRIMARY KEY, n int); INSERT INTO :t VALUES (1, 0), (2, 0)"
                    .replace(":t", table));
            Future<Boolean> execution = executor.submit(() -> job.execute(
                    "BEGIN; UPDATE :t SET n = n + 1 WHERE n < 9 RETURNING n; SELECT sum(n) FROM :t; SELECT pg_sleep(2); COMMIT"
                            .replace(":t", table)));
            while (!execution.isDone()
                    && !ingest.executeQuery(
                                    "SELECT 1 FROM pg_stat_activity WHERE state = 'active' AND ltrim(query) LIKE 'SELECT pg_sleep%'")
                            .next()) {
                Thread.sleep(10);
            }
            ingest.execute("UPDATE %s SET n = 5 * id".formatted(table));
            assertThat(execution.get()).isFalse();
            for (int expectedValue : List.of(6, 16)) {
                assertThat(job.getMoreResults()).isTrue();
                ResultSet rows = job.getResultSet();
                assertThat(rows.next()).isTrue();
                assertThat(rows.getInt(1)).isEqualTo(expectedValue);
                assertThat(rows.next()).isFalse();
            }
        }
    }

    @Test
    void driverPreparesAgainAfterAColumnIsAdded() throws SQLException {
        TestCluster.executeSql(connection, "CREATE TABLE widened AS SELECT 1 AS a");
        try (PreparedStatement statement = connection.prepareStatement("SELECT * FROM widened")) {
            for (int run = 0; run < 10; run++) {
                statement.executeQuery().close();
            }
            cluster.executeSql(NODE, "ALTER TABLE widened ADD b int DEFAULT 2");

            try (ResultSet rows = statement.executeQuery()) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getInt("b")).isEqualTo(2);
            }
        }
    }

    @Test
    void refusesWrongCredentialsAndUnknownDatabase() {
        assertSqlState("28P01", () -> openWithProperty("password", "wrong"));
        assertSqlState("28P01", () -> openWithProperty("user", "nobody"));
        assertSqlState("3D000", () -> cluster.openConnection(NODE, "missing"));
    }

    /** The driver changes from text to binary formats at the sixth execution. */
    @Test
    void roundTripsParametersInTextAndBinary() throws SQLException {
        executeSql(
                connection,
                "CREATE TABLE typed (id int PRIMARY KEY, flag boolean, large bigint, ratio float8, cost numeric(12,3), note text, day date, clock time, moment timestamptz, token uuid)");
        List<Object> values = List.of(
                true,
                Long.MIN_VALUE,
                -0.1,
                new BigDecimal("-12345.670"),
                "naïve ✓",
                LocalDate.of(1969, 12, 31),
                LocalTime.of(23, 59, 58, 123_456_000),
                OffsetDateTime.parse("2024-02-29T10:15:30.000001Z"),
                new UUID(-1, 42));
        try (PreparedStatement insert =
                        connection.prepareStatement("INSERT INTO typed VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)");
                PreparedStatement select = connection.prepareStatement("SELECT * FROM typed WHERE id = ANY (?)")) {
            for (int id = 0; id < 8; id++) {
                insert.setInt(1, id);
                for (int index = 0; index < values.size(); index++) {
                    insert.setObject(index + 2, values.get(index));
                }
                assertThat(insert.executeUpdate()).isEqualTo(1);
                select.setObject(1, new int[] {id, -1});
                try (ResultSet rows = select.executeQuery()) {
                    assertThat(rows.next()).isTrue();
                    for (int index = 0; index < values.size(); index++) {
                        assertThat(rows.getObject(index + 2, values.get(index).getClass()))
                                .isEqualTo(values.get(index));
                    }
                }
            }
        }
    }

    @Test
    void batchIsAtomic() throws SQLException {
        executeSql(connection, "CREATE TABLE batched (id int PRIMARY KEY)");
        assertSqlState("23505", () -> insertBatch(1, 2, 2, 3));
        assertThat(queryLong(connection, "SELECT count(*) FROM batched")).isZero();

        assertThat(insertBatch(IntStream.range(0, 1000).toArray()))
                .hasSize(1000)
                .containsOnly(1);
        assertThat(cluster.queryLong(NODE, "SELECT count(*) FROM batched")).isEqualTo(1000);
    }

    @Test
    void portalStreamsWhileOtherStatementsRun() throws SQLException {
        connection.setAutoCommit(false);
        try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(700);
            ResultSet rows = statement.executeQuery("SELECT n FROM generate_series(1, 10000) AS n ORDER BY n");
            for (int expected = 1; expected <= 10_000; expected++) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getInt(1)).isEqualTo(expected);
                if (expected % 2500 == 0) {
                    assertThat(queryLong(connection, "SELECT 1")).isEqualTo(1);
                }
            }
            assertThat(rows.next()).isFalse();
        }
    }

    @Test
    void cancelEndsOnlyTheRunningStatement() throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setQueryTimeout(1);
            assertSqlState(
                    "57014",
                    () -> statement.execute(
                            "SELECT sum(a # b) FROM generate_series(1, 1000000) AS a, generate_series(1, 1000000) AS b"));
        }
        assertThat(queryLong(connection, "SELECT 1")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "csv", "binary"})
    void copyOutputLoadsBackUnchanged(String format) throws Exception {
        executeSql(
                connection,
                "CREATE TABLE source_%s AS SELECT n, CASE n %% 3 WHEN 0 THEN E'a\\t\"b\",\\n\\\\' WHEN 1 THEN '' END AS note FROM generate_series(1, 50000) AS n"
                        .formatted(format));
        executeSql(connection, "CREATE TABLE target_%s (n int, note text)".formatted(format));
        ByteArrayOutputStream data = new ByteArrayOutputStream();
        assertThat(getCopyManager().copyOut("COPY source_%1$s TO STDOUT (FORMAT %1$s)".formatted(format), data))
                .isEqualTo(50_000);
        assertThat(getCopyManager()
                        .copyIn(
                                "COPY target_%1$s FROM STDIN (FORMAT %1$s)".formatted(format),
                                new ByteArrayInputStream(data.toByteArray())))
                .isEqualTo(50_000);
        assertThat(queryLong(
                        connection,
                        "SELECT count(*) FROM (SELECT * FROM source_%1$s EXCEPT SELECT * FROM target_%1$s) AS difference"
                                .formatted(format)))
                .isZero();
    }

    @Test
    void failedCopyNamesTheLineAndLoadsNothing() throws SQLException {
        executeSql(connection, "CREATE TABLE rejected (id int)");
        assertThatThrownBy(() -> getCopyManager()
                        .copyIn(
                                "COPY rejected FROM STDIN",
                                new StringReader("1\n".repeat(100_000) + "x\n" + "2\n".repeat(100_000))))
                .hasMessageContaining("COPY rejected, line 100001, column id: \"x\"");
        assertThat(queryLong(connection, "SELECT count(*) FROM rejected")).isZero();
    }

    @Test
    void servesTwoThousandConnectionsAndRefusesTheExcess() throws Exception {
        executeSql(
                connection,
                "CREATE TABLE squares (id int PRIMARY KEY, square int); INSERT INTO squares SELECT n, n * n FROM generate_series(0, 2999) AS n");
        List<Connection> connections = new CopyOnWriteArrayList<>();
        try (ExecutorService connectThreads = Executors.newFixedThreadPool(8);
                ExecutorService queryThreads = Executors.newVirtualThreadPerTaskExecutor()) {
            Callable<Boolean> connect = () -> connections.add(cluster.openConnection(NODE));
            for (Future<Boolean> result : connectThreads.invokeAll(Collections.nCopies(MAX_CONNECTIONS - 1, connect))) {
                result.get();
            }
            assertSqlState("53300", () -> cluster.openConnection(NODE));

            List<Future<Long>> squares = IntStream.range(0, connections.size())
                    .mapToObj(id -> queryThreads.submit(
                            () -> queryLong(connections.get(id), "SELECT square FROM squares WHERE id = " + id)))
                    .toList();
            for (int id = 0; id < squares.size(); id++) {
                assertThat(squares.get(id).get()).isEqualTo((long) id * id);
            }
        } finally {
            for (Connection openConnection : connections) {
                openConnection.close();
            }
        }
        await().ignoreExceptions().until(() -> cluster.queryLong(NODE, "SELECT 1") == 1);
    }

    @Test
    void reportsEachStatementOfBatchWithVaryingParameterTypes() throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(
                    "CREATE TABLE digits (id bigint PRIMARY KEY, value bigint CHECK (value > 0), position serial)");
        }
        try (PreparedStatement upsert = connection.prepareStatement("INSERT INTO digits VALUES (?, ?) ON CONFLICT (id)"
                + " DO UPDATE SET value = 10 * digits.value + excluded.value WHERE excluded.value <> 4")) {
            for (int digit = 1; digit <= 7; digit++) {
                upsert.setObject(1, digit % 2, digit % 3 == 0 ? Types.BIGINT : Types.SMALLINT);
                upsert.setInt(2, digit);
                upsert.addBatch();
            }
            assertThat(upsert.executeBatch()).containsExactly(1, 1, 1, 0, 1, 1, 1);
            // The second statement fails in its execution, and the third already in its Bind message.
            for (String value : List.of("1", "-1", "x")) {
                upsert.setObject(2, value, Types.OTHER);
                upsert.addBatch();
            }
            assertSqlState("23514", upsert::executeBatch);
        }
        assertThat(cluster.queryLong(NODE, "SELECT value FROM digits WHERE id = 1 AND position = 1"))
                .isEqualTo(1357);
        assertThat(cluster.queryLong(NODE, "SELECT value FROM digits WHERE id = 0 AND position = 2"))
                .isEqualTo(26);
    }

    private int[] insertBatch(int... ids) throws SQLException {
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO batched VALUES (?)")) {
            for (int id : ids) {
                insert.setInt(1, id);
                insert.addBatch();
            }
            return insert.executeBatch();
        }
    }

    private CopyManager getCopyManager() throws SQLException {
        return connection.unwrap(PGConnection.class).getCopyAPI();
    }

    private static Connection openWithProperty(String name, String value) throws SQLException {
        Properties properties = new Properties();
        properties.setProperty(name, value);
        return cluster.openConnection(NODE, "wharf", properties);
    }

    private static void assertSqlState(String expectedState, ThrowingCallable action) {
        assertThatThrownBy(action)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState())
                                .as(error.getMessage())
                                .isEqualTo(expectedState));
    }
}
