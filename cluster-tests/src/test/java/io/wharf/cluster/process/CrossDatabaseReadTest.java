package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Sets;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.server.local.ClusterDirectory;
import io.wharf.server.node.StoreConnection;
import io.wharf.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Sessions of the group science on the database wharf read the database sales, which the group ingest owns. */
@Tag("slow")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CrossDatabaseReadTest {
    private static final String OWNER = "ingest-0";
    private static final String READER = "science-0";
    private static final String WORKER = "science-1";
    private static final String PARTS_METRIC = "wharf_scan_parts_total";
    private static final long ROW_COUNT = 2_200_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    @TempDir
    private static Path directory;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.startConfigured(
                directory,
                "[compute]\ndistributed_scan_rows = 100000\nretention_seconds = 0\n",
                "ingest",
                "science",
                "science");
        cluster.executeSql(OWNER, "CREATE DATABASE sales");
        cluster.executeSql(OWNER, "ALTER DATABASE wharf SET owner_group = science");
        cluster.executeSql(
                READER, "CREATE TABLE regions AS SELECT n AS id, 'region ' || n AS name FROM generate_series(0, 3) n");
        executeInSales("""
                CREATE TYPE size AS ENUM ('small', 'large');
                CREATE TABLE items AS SELECT 'large'::size UNION ALL SELECT 'small';
                CREATE TABLE orders (id bigint PRIMARY KEY, region_id int);
                INSERT INTO orders SELECT n, n %% 4 FROM generate_series(1, %d) n""".formatted(ROW_COUNT));
    }

    @AfterAll
    static void killCluster() throws IOException {
        cluster.close();
    }

    private static void executeInSales(String sql) throws SQLException {
        try (Connection connection = cluster.openConnection(OWNER, "sales")) {
            TestCluster.executeSql(connection, sql);
        }
    }

    @Test
    void servesPgjdbcAndPsql() throws Exception {
        try (Connection connection = cluster.openConnection(READER);
                PreparedStatement lookup = connection.prepareStatement(
                        "SELECT name FROM sales.public.orders o JOIN regions r ON r.id = o.region_id WHERE o.id = ?");
                PreparedStatement sizes =
                        connection.prepareStatement("SELECT size FROM sales.public.items ORDER BY 1")) {
            // The driver names the statement after five executions.
            for (long id = 1; id < 10; id++) {
                lookup.setLong(1, id);
                try (ResultSet rows = lookup.executeQuery()) {
                    assertThat(rows.next()).isTrue();
                    assertThat(rows.getString(1)).isEqualTo("region " + id % 4);
                }
            }
            connection.setAutoCommit(false);
            sizes.setFetchSize(1);
            try (ResultSet rows = sizes.executeQuery()) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getObject(1)).isEqualTo("small");
                assertThat(rows.getMetaData().getColumnTypeName(1)).isEqualTo("text");
                assertThat(rows.next()).isTrue();
            }
        }
        assertThat(cluster.runPsql(READER, "COPY sales.public.items TO STDOUT;\n"))
                .contains("large", "small");
    }

    @Test
    void comparesEnumWithUntypedParameter() throws Exception {
        try (Connection connection = cluster.openConnection(READER);
                PreparedStatement count =
                        connection.prepareStatement("SELECT count(*) FROM sales.public.items WHERE size > ?")) {
            assertThat(count.getParameterMetaData().getParameterCount()).isEqualTo(1);
            for (int index = 0; index < 8; index++) {
                count.setObject(1, "small", Types.OTHER);
                try (ResultSet rows = count.executeQuery()) {
                    assertThat(rows.next()).isTrue();
                    assertThat(rows.getLong(1)).isEqualTo(1);
                }
            }
        }
    }

    @Test
    void dividesScansAndWritesWithinItsOwnGroup() throws Exception {
        double ownerPartCount = cluster.readMetric(OWNER, PARTS_METRIC);
        await().atMost(TIMEOUT).until(() -> {
            double partCount = cluster.readMetric(WORKER, PARTS_METRIC);
            // The local executor has no bit_or.
            assertThat(
                            cluster.queryLong(
                                    READER,
                                    "SELECT count(*) + bit_or(r.id) FROM sales.public.orders o JOIN regions r ON r.id = region_id"))
                    .isEqualTo(ROW_COUNT + 3);
            return cluster.readMetric(WORKER, PARTS_METRIC) > partCount;
        });
        cluster.executeSql(READER, "CREATE TABLE copied (id bigint PRIMARY KEY, region_id int)");
        cluster.executeSql(READER, "INSERT INTO copied SELECT * FROM sales.public.orders WHERE id % 10 = 0");
        cluster.executeSql(READER, """
                MERGE INTO copied c USING sales.public.orders o ON c.id = o.id
                WHEN MATCHED THEN UPDATE SET region_id = -1 WHEN NOT MATCHED AND o.id % 10 = 1 THEN INSERT VALUES (o.id, 3)""");
        assertThat(cluster.queryLong(READER, "SELECT sum(region_id) FROM copied"))
                .isEqualTo(ROW_COUNT / 10 * 2);
        assertThat(cluster.readMetric(OWNER, PARTS_METRIC)).isEqualTo(ownerPartCount);
    }

    /** It runs first, so that no other test's files are compacted meanwhile. */
    @Test
    @Order(1)
    void keepsFilesOfAnOpenSnapshot() throws Exception {
        try (StoreConnection storage =
                        new StoreConnection(new ClusterDirectory(cluster.getDirectory()).readConfiguration());
                Connection connection = cluster.openConnection(WORKER)) {
            Set<String> pinnedKeys = createTable(storage, "pinned");
            connection.setAutoCommit(false);
            connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            // It fixes the snapshot, and reads no file of the table.
            assertThat(TestCluster.queryLong(connection, "SELECT count(*) FROM sales.public.items"))
                    .isEqualTo(2);
            // A pin also keeps the files that are written from its own version.
            executeInSales("UPDATE items SET size = size");
            Set<String> unpinnedKeys = createTable(storage, "unpinned");
            executeInSales("DROP TABLE pinned, unpinned");
            awaitCollection(storage, unpinnedKeys);

            assertThat(listDataKeys(storage)).containsAll(pinnedKeys);
            assertThat(TestCluster.queryLong(connection, "SELECT count(DISTINCT n) FROM sales.public.pinned"))
                    .isEqualTo(300_000);
            connection.commit();
            awaitCollection(storage, pinnedKeys);
        }
    }

    /** Returns the keys of the new table's files. */
    private static Set<String> createTable(StoreConnection storage, String tableName) throws SQLException {
        Set<String> oldKeys = listDataKeys(storage);
        executeInSales("CREATE TABLE %s AS SELECT generate_series(1, 300000) n".formatted(tableName));
        Set<String> keys = Sets.difference(listDataKeys(storage), oldKeys);
        assertThat(keys).isNotEmpty();
        return keys;
    }

    private static void awaitCollection(StoreConnection storage, Set<String> keys) throws SQLException {
        try (Connection connection = cluster.openConnection(OWNER, "sales")) {
            await("collection").atMost(TIMEOUT).until(() -> {
                // Enough commits make a checkpoint due, which the floor needs in order to rise.
                for (int index = 0; index < 100; index++) {
                    TestCluster.executeSql(connection, "UPDATE orders SET region_id = 1 WHERE id = 1");
                }
                return !listDataKeys(storage).containsAll(keys);
            });
        }
    }

    private static Set<String> listDataKeys(StoreConnection storage) {
        return storage.getStore().listAllObjects("databases/").stream()
                .map(ObjectStore.ObjectSummary::key)
                .filter(key -> key.contains("/data/"))
                .collect(Collectors.toSet());
    }

    @Test
    void continuesWithoutOwnerAndAfterDrop() throws Exception {
        cluster.executeSql(OWNER, "CREATE DATABASE archive");
        try (Connection connection = cluster.openConnection(OWNER, "archive")) {
            TestCluster.executeSql(connection, "CREATE TABLE notes AS SELECT 7 AS id");
        }
        try (Connection connection = cluster.openConnection(READER)) {
            cluster.pauseNode(OWNER);
            try {
                TestCluster.executeSql(connection, "CREATE TABLE notes AS TABLE archive.public.notes");
            } finally {
                cluster.resumeNode(OWNER);
            }
            TestCluster.executeSql(connection, "DROP DATABASE archive");
            assertThatThrownBy(() -> TestCluster.queryLong(connection, "TABLE archive.public.notes"))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getSQLState()).isEqualTo("3D000"));
            assertThat(TestCluster.queryLong(connection, "TABLE notes")).isEqualTo(7);
        }
    }
}
