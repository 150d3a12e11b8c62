package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Clients that commit pairs of rows with new ids, and record what each commit was told. */
final class InsertLoad implements AutoCloseable {
    private static final Set<String> NOT_APPLIED_STATES = Set.of("40001", "53000", "57P03");
    private static final int CLIENTS_PER_NODE = 2;
    private static final Duration PAUSE_BETWEEN_COMMITS = Duration.ofMillis(5);

    private final TestCluster cluster;
    private final String tableName;
    private final AtomicLong lastId = new AtomicLong();
    /** The node that acknowledged each id. */
    private final Map<Long, String> acknowledgedIds = new ConcurrentHashMap<>();

    private final Set<Long> unknownIds = ConcurrentHashMap.newKeySet();
    private final Set<String> unexpectedErrors = ConcurrentHashMap.newKeySet();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<?>> clients = new ArrayList<>();
    private volatile boolean stopped;

    InsertLoad(TestCluster cluster, String tableName, String... nodeIds) throws SQLException {
        this.cluster = cluster;
        this.tableName = tableName;
        cluster.executeSql(nodeIds[0], "CREATE TABLE " + tableName + " (id bigint, half int, PRIMARY KEY (id, half))");
        for (String nodeId : nodeIds) {
            IntStream.range(0, CLIENTS_PER_NODE).forEach(_ -> clients.add(threads.submit(() -> runClient(nodeId))));
        }
    }

    /** Waits until {@code nodeId} has acknowledged 20 commits that were sent after this call. */
    void awaitCommits(String nodeId, Duration timeout) {
        long previousId = lastId.get();
        await("commits on " + nodeId)
                .atMost(timeout)
                .until(() -> acknowledgedIds.entrySet().stream()
                                .filter(entry -> entry.getKey() > previousId
                                        && entry.getValue().equals(nodeId))
                                .count()
                        >= 20);
    }

    /** Stops the clients, and checks on each node that exactly the acknowledged commits, give or take unknown ones, exist. */
    void verifyHistory(String... nodeIds) throws Exception {
        close();
        for (Future<?> client : clients) {
            client.get();
        }
        assertThat(unexpectedErrors).isEmpty();
        for (String nodeId : nodeIds) {
            Set<Long> storedIds = new HashSet<>();
            try (Connection connection = cluster.openConnection(nodeId);
                    Statement statement = connection.createStatement();
                    ResultSet rows = statement.executeQuery("SELECT id, count(*) FROM " + tableName + " GROUP BY id")) {
                while (rows.next()) {
                    assertThat(rows.getLong(2))
                            .as("rows of commit %d", rows.getLong(1))
                            .isEqualTo(2);
                    storedIds.add(rows.getLong(1));
                }
            }
            assertThat(acknowledgedIds.keySet().stream().filter(id -> !storedIds.contains(id)))
                    .as("lost commits on %s", nodeId)
                    .isEmpty();
            assertThat(storedIds.stream().filter(id -> !acknowledgedIds.containsKey(id) && !unknownIds.contains(id)))
                    .as("refused commits that were applied")
                    .isEmpty();
        }
    }

    /** Returns how many commits were refused or have an unknown outcome. Call it after the clients have stopped. */
    long countFailedCommits() {
        return lastId.get() - acknowledgedIds.size();
    }

    @Override
    public void close() {
        stopped = true;
        threads.close();
    }

    private void runClient(String nodeId) {
        while (!stopped) {
            try (Connection connection = cluster.openConnection(nodeId)) {
                while (!stopped && !connection.isClosed()) {
                    commitPair(connection, nodeId);
                    LockSupport.parkNanos(PAUSE_BETWEEN_COMMITS.toNanos());
                }
            } catch (SQLException nodeIsDown) {
                LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
            }
        }
    }

    private void commitPair(Connection connection, String nodeId) {
        long id = lastId.incrementAndGet();
        try {
            TestCluster.executeSql(connection, "INSERT INTO %s VALUES (%d, 0), (%d, 1)".formatted(tableName, id, id));
            acknowledgedIds.put(id, nodeId);
        } catch (SQLException error) {
            String sqlState = error.getSQLState();
            if (sqlState.equals("40003") || sqlState.startsWith("08")) {
                unknownIds.add(id);
            } else if (!NOT_APPLIED_STATES.contains(sqlState)) {
                unexpectedErrors.add(sqlState + " " + error.getMessage());
            }
        }
    }
}
