package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Partial rows whose inherited values exceed the heap are flushed, indexed, completed and read, and no node exits. */
class PartialRowHeapTest {
    private static final String NODE_ID = "ingest-0";
    private static final long SEED = 20_270_110;

    private TestCluster cluster;
    private Connection connection;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.startFromFile(directory, Files.writeString(directory.resolve("test.toml"), """
                [local]
                pin_cores = false
                group_defaults = { heap_mb = 768 }
                groups = { etl.nodes = 0, dashboards.nodes = 0, science.nodes = 0, dev.nodes = 0 }
                """));
        connection = cluster.openConnection(NODE_ID);
    }

    @AfterEach
    void checkNodes() throws Exception {
        try (TestCluster stopped = cluster) {
            connection.close();
            assertThat(stopped.readNodeStatus(NODE_ID).hasNonNull("pid")).isTrue();
            assertThat(stopped.readNodeStatus("maintenance-0").hasNonNull("pid"))
                    .isTrue();
        }
    }

    @Test
    void updatesOfTheFewLargeRowsPassThroughEachRewrite() throws Exception {
        int remainder = new Random(SEED).nextInt(20);
        String isLarge = "id % 20 = " + remainder;
        String document =
                "repeat(md5(id::text), CASE WHEN %s THEN 1500 + id * 7919 %% 3000 ELSE 1 END)".formatted(isLarge);
        createTable();
        for (int firstId = 0; firstId < 100_000; firstId += 10_000) {
            executeSql("INSERT INTO shipments (id, status, document) SELECT id, 0, %s FROM generate_series(%d, %d) id"
                    .formatted(document, firstId, firstId + 9_999));
        }
        executeSql("CREATE TABLE migrated CLONE shipments");
        executeSql("CREATE TABLE scanned CLONE shipments");

        executeSql("UPDATE shipments SET status = 1 WHERE " + isLarge);
        executeSql("CREATE INDEX ON shipments USING hash (document)");
        awaitFlush("shipments");
        executeSql("UPDATE shipments SET status = status + 1 WHERE " + isLarge);
        awaitFlush("shipments");
        assertThat(sumStatuses("shipments", document)).isEqualTo(10_000);

        executeSql(
                "BEGIN; ALTER TABLE migrated ADD grade int; UPDATE migrated SET status = 1, grade = 1 WHERE %s; COMMIT"
                        .formatted(isLarge));
        assertThat(readUnflushedBytes("migrated")).isZero();
        assertThat(sumStatuses("migrated", document)).isEqualTo(5_000);

        executeSql("UPDATE scanned SET status = 3 WHERE " + isLarge);
        assertThat(sumStatuses("scanned", document)).isEqualTo(15_000);
        executeSql("DELETE FROM scanned WHERE id = " + (remainder + 1) % 20);
        executeSql("VACUUM FULL scanned");
        assertThat(sumStatuses("scanned", document)).isEqualTo(15_000);
    }

    @Test
    void longDefaultsAndSparseColumnsDoNotGrowOnTheOwner() throws Exception {
        createTable();
        executeSql("INSERT INTO shipments (id, status) SELECT generate_series(1, 2500), 0");
        String terms = "x".repeat(70_000);
        executeSql("ALTER TABLE shipments ADD terms text DEFAULT '%s'".formatted(terms));
        executeSql("UPDATE shipments SET status = 1");
        assertThat(readUnflushedBytes("shipments")).isLessThan(16 << 20);
        assertThat(TestCluster.queryLong(connection, "SELECT sum(status * length(terms)) FROM shipments"))
                .isEqualTo(2500L * terms.length());

        executeSql("CREATE TABLE features (id int PRIMARY KEY, %s)".formatted(joinColumns("f%d float8", 0, 1590)));
        for (int firstId = 0; firstId < 50_000; firstId += 10_000) {
            executeSql("INSERT INTO features (id) SELECT generate_series(%d, %d)".formatted(firstId, firstId + 9_999));
        }
        for (int firstId = 0; firstId < 48_000; firstId += 6_000) {
            executeSql("UPDATE features SET f0 = 1 WHERE id BETWEEN %d AND %d".formatted(firstId, firstId + 5_999));
        }
        for (int group = 0; group < 15; group++) {
            executeSql("UPDATE features SET %s WHERE id = %d"
                    .formatted(joinColumns("f%d = 1", 106 * group, 106 * (group + 1)), 49_000 + group));
        }
        awaitFlush("features", 1 << 20);
        assertThat(TestCluster.queryLong(connection, "SELECT count(f0) + count(f1589) FROM features"))
                .isEqualTo(48_002);
    }

    private void createTable() throws SQLException {
        executeSql("CREATE TABLE shipments (id int PRIMARY KEY, status int, document text, %s)"
                .formatted(joinColumns("c%d int DEFAULT 0", 0, 40)));
    }

    private static String joinColumns(String format, int start, int end) {
        return IntStream.range(start, end).mapToObj(format::formatted).collect(Collectors.joining(", "));
    }

    /** Counts only the rows that have the expected document. */
    private long sumStatuses(String tableName, String document) throws SQLException {
        return TestCluster.queryLong(
                connection, "SELECT sum(status) FROM %s WHERE document = %s".formatted(tableName, document));
    }

    private void awaitFlush(String tableName) {
        awaitFlush(tableName, 1);
    }

    private void awaitFlush(String tableName, long limitBytes) {
        await().atMost(Duration.ofMinutes(3)).until(() -> readUnflushedBytes(tableName) < limitBytes);
    }

    private long readUnflushedBytes(String tableName) throws SQLException {
        return TestCluster.queryLong(
                connection,
                "SELECT unflushed_bytes FROM wharf_table_storage WHERE table_name = '%s'".formatted(tableName));
    }

    private void executeSql(String sql) throws SQLException {
        TestCluster.executeSql(connection, sql);
    }
}
