package io.wharf.cluster.process;

import static io.wharf.cluster.harness.TestCluster.executeSql;
import static io.wharf.cluster.harness.TestCluster.queryLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A disk returns wrong bytes for a cached file, whose size and modification time do not change. */
class SilentCacheDamageTest {
    private static final String NODE_ID = "ingest-0";
    private static final String SAMPLES = "SELECT random() AS value FROM generate_series(1, %d)";

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        // In a column cache of this size, each large structure has a file of its own, which damageFiles cannot miss.
        cluster = TestCluster.startConfigured(directory, "[compute]\ncolumn_cache_mb = 1024\n", "ingest");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void scanReturnsTheStoredValues() throws Exception {
        try (Connection connection = cluster.openConnection(NODE_ID)) {
            executeSql(connection, "SET enable_local_executor = off");
            executeSql(connection, "CREATE TABLE samples AS " + SAMPLES.formatted(100_000));
            String query = "SELECT sum((value * 1000000)::bigint) FROM %s WHERE value BETWEEN 0 AND 1";
            long expectedSum = queryLong(connection, query.formatted("samples"));
            damageFiles("objects");
            assertThat(queryLong(connection, query.formatted("samples"))).isEqualTo(expectedSum);
            damageFiles("objects");
            executeSql(connection, "CREATE TABLE copied_samples AS SELECT * FROM samples");
            assertThat(queryLong(connection, query.formatted("copied_samples"))).isEqualTo(expectedSum);
        }
    }

    @Test
    void resultSurvivesDamageDuringItsScan() throws Exception {
        try (Connection connection = cluster.openConnection(NODE_ID);
                Statement statement = connection.createStatement()) {
            executeSql(connection, "SET enable_local_executor = off");
            executeSql(connection, "CREATE TABLE long_samples AS " + SAMPLES.formatted(1_500_000));
            String query = "SELECT sum((value * 1000000)::bigint) FROM long_samples";
            long expectedSum = queryLong(connection, query);
            connection.setAutoCommit(false);
            statement.setFetchSize(10_000);
            try (ResultSet rows = statement.executeQuery("SELECT value FROM long_samples")) {
                damageFiles("objects");
                long sum = 0;
                while (rows.next()) {
                    sum += (long) Math.rint(rows.getDouble(1) * 1_000_000);
                }
                assertThat(sum).isEqualTo(expectedSum);
            }
            connection.rollback();
            assertThat(queryLong(connection, query)).isEqualTo(expectedSum);
        }
    }

    @Test
    void cachedColumnsReturnTheStoredValues() throws Exception {
        try (Connection connection = cluster.openConnection(NODE_ID)) {
            executeSql(
                    connection,
                    "CREATE TABLE events AS SELECT id, id % 1000 AS account, md5(id::text) AS label"
                            + " FROM generate_series(1, 500000) id");
            String query = "SELECT sum(id + ascii(label)) FROM events WHERE account = 7";
            long expectedSum = queryLong(connection, query);
            // Three columns and an index.
            Instant deadline = Instant.now().plus(Duration.ofMinutes(1));
            while (listFiles("columns").size() < 4) {
                assertThat(Instant.now()).as("the load of the columns").isBefore(deadline);
                assertThat(queryLong(connection, query)).isEqualTo(expectedSum);
            }
            assertThat(queryLong(connection, query)).isEqualTo(expectedSum);
            damageFiles("columns");
            assertThat(queryLong(connection, query + " AND id > 0")).isEqualTo(expectedSum);
        }
    }

    @Test
    void keyIndexFindsTheStoredKeys() throws Exception {
        try (Connection connection = cluster.openConnection(NODE_ID)) {
            executeSql(connection, "CREATE TABLE counters (id bigint PRIMARY KEY, total int)");
            executeSql(connection, "INSERT INTO counters SELECT 5 * id, 0 FROM generate_series(1, 200000) id");
            incrementCounters(connection, 100);
            damageFiles("objects");
            incrementCounters(connection, 100);
            damageFiles("objects");
            incrementCounters(connection, 1);
            assertThat(queryLong(connection, "SELECT count(*) FROM counters")).isEqualTo(200_000);
            assertThat(queryLong(connection, "SELECT sum(total) FROM counters")).isEqualTo(204_000);
        }
    }

    private static void incrementCounters(Connection connection, int step) throws SQLException {
        executeSql(
                connection,
                "INSERT INTO counters SELECT 5 * id, 1 FROM generate_series(1, 200000, " + step + ") id"
                        + " ON CONFLICT (id) DO UPDATE SET total = counters.total + 1");
    }

    /** Overwrites a tenth of each large file with zeros. */
    private static void damageFiles(String directoryName) throws IOException {
        int damagedCount = 0;
        for (Path path : listFiles(directoryName)) {
            try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
                FileTime modificationTime = Files.getLastModifiedTime(path);
                channel.write(ByteBuffer.allocate((int) channel.size() / 10), channel.size() / 2);
                Files.setLastModifiedTime(path, modificationTime);
                damagedCount++;
            } catch (NoSuchFileException _) {
                // The node has evicted the file.
            }
        }
        assertThat(damagedCount).isPositive();
    }

    private static List<Path> listFiles(String directoryName) throws IOException {
        Path directory = cluster.getDirectory().resolve(NODE_ID, "cache", directoryName);
        try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
            return files.filter(path -> path.toFile().length() > 100_000).toList();
        }
    }
}
