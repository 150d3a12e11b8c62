package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A group of three nodes that split scans and writes, on four storage nodes. */
class ScaleOutTest {
    private static final String COORDINATOR = "science-0";
    private static final String WORKER = "science-1";
    private static final String OTHER_WORKER = "science-2";
    private static final String PARTS_METRIC = "wharf_scan_parts_total";
    private static final String RUNNING_PARTS_METRIC = "wharf_scan_running_parts";

    /** Enough for one full file on each node. */
    private static final long ROW_COUNT = 3_000_000;

    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    /** The local executor has no bit_or, so it passes this query on. */
    private static final String SUM_SQL = "SELECT sum(n) + count(DISTINCT n % 7) + bit_or(n % 7) - 7 FROM numbers";

    private static final long EXPECTED_SUM = ROW_COUNT * (ROW_COUNT + 1) / 2 + 7;
    private static final String ENDLESS_SQL =
            "SELECT count(DISTINCT (n * m) % 7) FROM numbers, generate_series(1, 1000000) AS m";

    @TempDir
    private static Path directory;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.startConfigured(
                directory,
                "[compute]\ndistributed_scan_rows = 100000\n",
                "storage",
                "storage",
                "storage",
                "storage",
                "ingest",
                "science",
                "science",
                "science");
        cluster.executeSql(
                "ingest-0",
                "CREATE TABLE numbers AS SELECT n::bigint, 'x' AS padding FROM generate_series(1, " + ROW_COUNT
                        + ") AS n");
    }

    @AfterAll
    static void killCluster() throws IOException {
        cluster.close();
    }

    /** Waits until a scan uses both workers, which an earlier test may have stopped. */
    @BeforeEach
    void awaitWorkers() {
        await().atMost(TIMEOUT).until(() -> {
            double workerCount = cluster.readMetric(WORKER, PARTS_METRIC);
            double otherCount = cluster.readMetric(OTHER_WORKER, PARTS_METRIC);
            assertThat(cluster.queryLong(COORDINATOR, SUM_SQL)).isEqualTo(EXPECTED_SUM);
            return cluster.readMetric(WORKER, PARTS_METRIC) > workerCount
                    && cluster.readMetric(OTHER_WORKER, PARTS_METRIC) > otherCount;
        });
    }

    @Test
    void scanReadsOneSnapshotAndStaysInItsGroup() throws Exception {
        try (Connection connection = cluster.openConnection(COORDINATOR)) {
            connection.setAutoCommit(false);
            connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            assertThat(TestCluster.queryLong(connection, SUM_SQL)).isEqualTo(EXPECTED_SUM);
            cluster.executeSql(WORKER, "UPDATE numbers SET padding = 'y' WHERE n % 1000 = 1");
            assertThat(TestCluster.queryLong(connection, SUM_SQL + " WHERE padding = 'x'"))
                    .isEqualTo(EXPECTED_SUM);
        }
        assertThat(cluster.queryLong(COORDINATOR, SUM_SQL)).isEqualTo(EXPECTED_SUM);
        assertThat(cluster.queryLong(COORDINATOR, "SELECT count(DISTINCT n) FROM numbers WHERE padding = 'y'"))
                .isEqualTo(ROW_COUNT / 1000);
        assertThat(cluster.readMetric("ingest-0", PARTS_METRIC)).isZero();
    }

    @Test
    void scanSeesUncommittedDeletes() throws Exception {
        try (Connection connection = cluster.openConnection(COORDINATOR)) {
            connection.setAutoCommit(false);
            TestCluster.executeSql(connection, "DELETE FROM numbers WHERE n % 100000 = 0");
            assertThat(TestCluster.queryLong(connection, SUM_SQL)).isEqualTo(EXPECTED_SUM - 46_500_000);
            connection.rollback();
        }
    }

    @Test
    void partOfKilledWorkerRunsElsewhere() throws Exception {
        // A stopped process cannot finish its part before it is killed.
        cluster.pauseNode(WORKER);
        double partCount = cluster.readMetric(OTHER_WORKER, PARTS_METRIC);
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<Long> sum = threads.submit(() -> cluster.queryLong(COORDINATOR, SUM_SQL));
            await().atMost(TIMEOUT).until(() -> cluster.readMetric(OTHER_WORKER, PARTS_METRIC) > partCount);
            cluster.killNode(WORKER);
            assertThat(sum.get()).isEqualTo(EXPECTED_SUM);
        } finally {
            cluster.startNode(WORKER);
        }
    }

    @Test
    void mergeOutlastsKilledWorkerAndStaysInItsGroup() throws Exception {
        cluster.executeSql(COORDINATOR, "CREATE TABLE totals (id bigint PRIMARY KEY, total bigint NOT NULL)");
        cluster.executeSql(COORDINATOR, "INSERT INTO totals SELECT n, 1 FROM generate_series(1, 600000) AS n");
        cluster.pauseNode(WORKER);
        double partCount = cluster.readMetric(OTHER_WORKER, PARTS_METRIC);
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> merge = threads.submit(() -> {
                cluster.executeSql(COORDINATOR, """
                    MERGE INTO totals USING (SELECT 2 * n AS id FROM generate_series(1, 400000) AS n) AS source
                    ON totals.id = source.id
                    WHEN MATCHED THEN UPDATE SET total = total + 10
                    WHEN NOT MATCHED THEN INSERT VALUES (source.id, 100)""");
                return null;
            });
            await().atMost(TIMEOUT).until(() -> cluster.readMetric(OTHER_WORKER, PARTS_METRIC) > partCount);
            cluster.killNode(WORKER);
            merge.get();
        } finally {
            cluster.startNode(WORKER);
        }
        assertThat(cluster.queryLong("ingest-0", "SELECT sum(total) FROM totals"))
                .isEqualTo(600_000 + 300_000 * 10 + 100_000 * 100);
        assertThat(cluster.readMetric("ingest-0", PARTS_METRIC)).isZero();
    }

    @Test
    void cancelStopsWorkers() throws Exception {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
                Connection connection = cluster.openConnection(COORDINATOR);
                Statement statement = connection.createStatement()) {
            Future<Boolean> result = threads.submit(() -> statement.execute(ENDLESS_SQL));
            await().atMost(TIMEOUT).until(() -> cluster.readMetric(WORKER, RUNNING_PARTS_METRIC) >= 1);
            statement.cancel();
            assertThatThrownBy(result::get)
                    .cause()
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getSQLState()).isEqualTo("57014"));
            await().atMost(TIMEOUT).until(() -> cluster.readMetric(WORKER, RUNNING_PARTS_METRIC) == 0);
        }
    }

    @Test
    void fourStorageNodesShareTheLoadAndSurviveOneFailure() throws Exception {
        for (int index = 0; index < 4; index++) {
            assertThat(cluster.readMetric("storage-" + index, "wharf_storage_requests_total"))
                    .isPositive();
        }
        cluster.killNode("storage-3");
        cluster.executeSql("ingest-0", "CREATE TABLE copies AS SELECT n FROM numbers WHERE n <= 500000");
        assertThat(cluster.queryLong(OTHER_WORKER, "SELECT count(*) FROM copies"))
                .isEqualTo(500_000);
        assertThat(cluster.getOwnerNode("wharf")).isEqualTo("ingest-0");
        cluster.startNode("storage-3");

        Path grown = Files.writeString(directory.resolve("grown.toml"), "[local.groups.storage]\nnodes = 5\n");
        assertThat(cluster.tryWharf("cluster", "start", "--config=" + grown).errors())
                .contains("exceeds the 4 storage nodes", "add-node storage");
    }

    @Test
    void readersStayFreshWhileTheirRelayIsPausedAndKilled() throws Exception {
        List<String> readerIds = List.of(COORDINATOR, WORKER, OTHER_WORKER);
        try (InsertLoad load = new InsertLoad(cluster, "relayed", readerIds.toArray(String[]::new))) {
            String relayId = awaitRelay(readerIds);
            List<String> subscriberIds =
                    readerIds.stream().filter(id -> !id.equals(relayId)).toList();
            try (Connection reader = cluster.openConnection(subscriberIds.getFirst())) {
                cluster.pauseNode(relayId);
                assertSeesCommit(reader, -1);
                cluster.resumeNode(relayId);
                assertThat(awaitRelay(readerIds)).isEqualTo(relayId);

                cluster.killNode(relayId);
                assertSeesCommit(reader, -2);
                load.awaitCommits(awaitRelay(subscriberIds), TIMEOUT);
            } finally {
                cluster.killNode(relayId);
                cluster.startNode(relayId);
            }
            cluster.executeSql("ingest-0", "DELETE FROM relayed WHERE id < 0");
            load.verifyHistory(readerIds.toArray(String[]::new));
        }
    }

    /** Waits until one of {@code readerIds} relays to the others and is the owner's only subscriber, and returns it. */
    private static String awaitRelay(List<String> readerIds) {
        return await().atMost(TIMEOUT)
                .until(
                        () -> {
                            for (String nodeId : readerIds) {
                                if (cluster.readMetric(nodeId, "wharf_relay_subscribers") == readerIds.size() - 1
                                        && cluster.readMetric("ingest-0", "wharf_owner_subscribers") == 1) {
                                    return nodeId;
                                }
                            }
                            return null;
                        },
                        Objects::nonNull);
    }

    /** Commits a row on the owner, and checks that no query that {@code reader} sends over 3 s later misses it. */
    private static void assertSeesCommit(Connection reader, long id) throws SQLException {
        cluster.executeSql("ingest-0", "INSERT INTO relayed VALUES (%d, 0), (%d, 1)".formatted(id, id));
        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(3).toNanos();
        while (true) {
            long sentAtNanos = System.nanoTime();
            if (TestCluster.queryLong(reader, "SELECT count(*) FROM relayed WHERE id = " + id) == 2) {
                return;
            }
            assertThat(sentAtNanos)
                    .as("send time of a query that missed commit %d", id)
                    .isLessThan(deadlineNanos);
        }
    }
}
