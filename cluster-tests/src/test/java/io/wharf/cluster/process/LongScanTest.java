package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.TestCluster;
import io.wharf.server.local.ClusterDirectory;
import io.wharf.server.node.StoreConnection;
import io.wharf.store.ObjectStore;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One transaction reads a cursor slowly while every row is replaced, files are compacted and collected without
 * retention, the owner is killed, and the reader's node is paused. The system properties {@code wharf.scanSeconds},
 * {@code wharf.scanRows} and {@code wharf.scanPauseSeconds} set its size.
 */
class LongScanTest {
    private static final Duration SCAN_DURATION = Duration.ofSeconds(Long.getLong("wharf.scanSeconds", 8));
    /** The default exceeds the eviction timeout plus the pin timeout of a crashed node. */
    private static final Duration PAUSE_DURATION = Duration.ofSeconds(Long.getLong("wharf.scanPauseSeconds", 16));

    private static final int ROW_COUNT = Integer.getInteger("wharf.scanRows", 120_000);
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final int FETCH_COUNT = 200;
    private static final int RANGE_COUNT = 2;
    /** The second table is first read at the end, when only the pin can have kept its files. */
    private static final List<String> TABLES = List.of("scanned", "unread");

    private final AtomicInteger updatePassCount = new AtomicInteger();
    private volatile boolean updatesStopped;

    @Test
    void returnsItsSnapshotAndThenReleasesItsFiles(@TempDir Path directory) throws Exception {
        String configuration =
                "[compute]\nretention_seconds = 0\ncache_mb = " + Math.max(1, ROW_COUNT / 500_000) + "\n";
        try (TestCluster cluster = TestCluster.startConfigured(directory, configuration, "ingest", "etl", "science");
                StoreConnection storage =
                        new StoreConnection(new ClusterDirectory(cluster.getDirectory()).readConfiguration());
                ExecutorService updater = Executors.newSingleThreadExecutor()) {
            ObjectStore store = storage.getStore();
            for (String table : TABLES) {
                cluster.executeSql(
                        "etl-0",
                        "CREATE TABLE %s (id bigint PRIMARY KEY, revision bigint, digest text)".formatted(table));
                cluster.executeSql(
                        "etl-0",
                        "INSERT INTO %s SELECT id, 0, md5(id::text) FROM generate_series(1, %d) id"
                                .formatted(table, ROW_COUNT));
            }
            Set<String> snapshotKeys = listDataKeys(store);
            try (Connection reader = cluster.openConnection("science-0");
                    Statement statement = reader.createStatement()) {
                reader.setAutoCommit(false);
                statement.setFetchSize(ROW_COUNT / FETCH_COUNT);
                ResultSet rows = statement.executeQuery("SELECT id, revision, digest FROM scanned");
                Future<?> updates = updater.submit(() -> updateTables(cluster));
                BitSet seenIds = new BitSet();
                readRows(rows, seenIds);
                cluster.killNode("ingest-0");
                awaitCollectionOfLaterFiles(store, snapshotKeys, updates);
                cluster.pauseNode("science-0");
                Thread.sleep(PAUSE_DURATION);
                cluster.resumeNode("science-0");
                readRows(rows, seenIds);
                assertThat(rows.next()).as("a surplus row").isFalse();
                assertThat(seenIds.nextClearBit(1)).as("the first missing id").isEqualTo(ROW_COUNT + 1);
                assertThat(countRows(reader, "unread", 0)).isEqualTo(ROW_COUNT);
                reader.commit();
                updatesStopped = true;
                updates.get();
            } finally {
                updatesStopped = true;
            }
            await("deletion of the snapshot's files")
                    .atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(listDataKeys(store)).doesNotContainAnyElementsOf(snapshotKeys));
            try (Connection reader = cluster.openConnection("science-0")) {
                for (String table : TABLES) {
                    assertThat(countRows(reader, table, updatePassCount.get()))
                            .as("updated rows of %s", table)
                            .isEqualTo(ROW_COUNT);
                }
            }
            cluster.runWharf("verify");
        }
    }

    /** Reads half of the table in half of the scan's duration. */
    private static void readRows(ResultSet rows, BitSet seenIds) throws SQLException, InterruptedException {
        for (int index = 0; index < ROW_COUNT / 2; index++) {
            if (index % (ROW_COUNT / FETCH_COUNT) == 0) {
                Thread.sleep(SCAN_DURATION.dividedBy(FETCH_COUNT));
            }
            assertThat(rows.next()).as("another row").isTrue();
            assertThat(rows.getLong(2)).as("revision").isZero();
            seenIds.set(rows.getInt(1));
        }
    }

    /** Waits until a file that is newer than the snapshot has been deleted, which shows that collection runs. */
    private static void awaitCollectionOfLaterFiles(ObjectStore store, Set<String> snapshotKeys, Future<?> updates) {
        Set<String> laterKeys = new HashSet<>();
        await("deletion of a file that the scan does not need").atMost(TIMEOUT).until(() -> {
            if (updates.isDone()) {
                updates.get();
            }
            Set<String> keys = listDataKeys(store);
            keys.removeAll(snapshotKeys);
            laterKeys.addAll(keys);
            return !keys.containsAll(laterKeys);
        });
    }

    /** Increments the revision of every row in each pass, and returns the pass count. */
    private int updateTables(TestCluster cluster) throws SQLException, InterruptedException {
        int rangeCount = Math.max(RANGE_COUNT, ROW_COUNT / 500_000);
        try (Connection writer = cluster.openConnection("etl-0")) {
            do {
                for (int index = 0; index < rangeCount * TABLES.size(); index++) {
                    long range = index / TABLES.size();
                    executeUntilAccepted(
                            writer,
                            "UPDATE %s SET revision = revision + 1 WHERE id > %d AND id <= %d"
                                    .formatted(
                                            TABLES.get(index % TABLES.size()),
                                            range * ROW_COUNT / rangeCount,
                                            (range + 1) * ROW_COUNT / rangeCount));
                    Thread.sleep(SCAN_DURATION.dividedBy(50L * rangeCount));
                }
                updatePassCount.incrementAndGet();
            } while (!updatesStopped);
        }
        return updatePassCount.get();
    }

    private static void executeUntilAccepted(Connection connection, String sql) {
        await().pollDelay(Duration.ZERO)
                .atMost(TIMEOUT)
                .ignoreExceptionsMatching(
                        exception -> exception instanceof SQLException failure && "57P03".equals(failure.getSQLState()))
                .untilAsserted(() -> TestCluster.executeSql(connection, sql));
    }

    private static long countRows(Connection connection, String table, int revision) throws SQLException {
        return TestCluster.queryLong(
                connection,
                "SELECT count(DISTINCT id) FROM %s WHERE revision = %d AND digest = md5(id::text)"
                        .formatted(table, revision));
    }

    private static Set<String> listDataKeys(ObjectStore store) {
        return store.listAllObjects("databases/").stream()
                .map(ObjectStore.ObjectSummary::key)
                .filter(key -> key.contains("/data/"))
                .collect(Collectors.toCollection(HashSet::new));
    }
}
