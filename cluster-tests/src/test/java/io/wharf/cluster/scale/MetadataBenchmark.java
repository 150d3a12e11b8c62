package io.wharf.cluster.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.collect.Maps;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.maintenance.collection.GarbageCollector;
import io.wharf.server.local.ClusterDirectory;
import io.wharf.server.node.StoreConnection;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.StateCheckpoint;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.SegmentTree;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares an empty local cluster with one that has many databases, or many files in one table. It runs only when it is
 * named, and needs about 25 GB of memory. See docs/operations/scaling.md.
 */
class MetadataBenchmark {
    private static final int DATABASE_COUNT = Integer.getInteger("wharf.benchmark.databases", 1000);
    private static final int FILE_COUNT = Integer.getInteger("wharf.benchmark.files", 1_000_000);
    private static final long INGESTED_ROW_COUNT = Long.getLong("wharf.benchmark.rows", 200_000_000);
    private static final String OWNER = "ingest-0";
    private static final String READER = "dashboards-0";
    private static final List<String> COMPUTE_NODES = List.of(OWNER, READER, "maintenance-0");

    /** Without a column cache, each lookup reads its row from the file. */
    private static final String CONFIGURATION = """
            [compute]
            column_cache_mb = 1

            [local]
            pin_cores = false
            group_defaults = { heap_mb = %d }
            groups = { storage.heap_mb = 1024, etl.nodes = 0, science.nodes = 0, dev.nodes = 0 }
            """.formatted(Integer.getInteger("wharf.benchmark.heapMb", 5120));

    /** The keys of the real file lie in the middle of the synthetic ones, and new rows follow them all. */
    private static final long FIRST_REAL_ID = FILE_COUNT / 2 * SyntheticFiles.ROWS_PER_FILE;

    private static final long FIRST_NEW_ID = (FILE_COUNT + 1) * SyntheticFiles.ROWS_PER_FILE;
    private static final int REAL_ROW_COUNT = 600_000;
    private static final String FIRST_REAL_TIME = "timestamptz '2030-01-01 00:00+00'";

    private static final int COMMITS_PER_SECOND = 200;
    private static final int CONNECTION_COUNT = 8;
    private static final int ROWS_PER_COMMIT = 50;
    private static final int HOT_ROWS_PER_COMMIT = 10;
    private static final int QUERIES_PER_SECOND = 50;
    private static final Duration PHASE_DURATION =
            Duration.ofSeconds(Integer.getInteger("wharf.benchmark.phaseSeconds", 15));
    private static final Duration WRITE_RETRY_INTERVAL = Duration.ofMillis(200);

    private interface Request {
        void sendRequest(Connection connection, int connectionIndex) throws SQLException;
    }

    private interface Task {
        void runTask() throws Exception;
    }

    private final AtomicLong commitCount = new AtomicLong();
    private final Random random = new Random();
    private Path directory;
    private TestCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path temporaryDirectory) throws Exception {
        directory = temporaryDirectory;
        cluster = TestCluster.startFromFile(
                directory, Files.writeString(directory.resolve("benchmark.toml"), CONFIGURATION));
        cluster.executeSql(OWNER, SyntheticFiles.CREATE_TABLE_SQL);
    }

    @AfterEach
    void killCluster() throws IOException {
        cluster.close();
    }

    @Test
    void measureManyFiles() throws Exception {
        SyntheticRuns.CREATE_INDEXES_SQL.forEach(sql -> executeSql(OWNER, sql));
        executeSql(OWNER, """
                INSERT INTO shipments (id, booked_at, code, created_at, customer_id, carrier_id, status, price)
                SELECT id, id, 'WF' || lpad(id::text, 16, '0'), %3$s + (id - %1$d) * interval '1 second', id %% 1000, id %% 10, 'booked', 1
                FROM generate_series(%1$d, %2$d) AS id""".formatted(FIRST_REAL_ID, FIRST_REAL_ID + REAL_ROW_COUNT - 1, FIRST_REAL_TIME));
        executeSql(
                OWNER,
                "CREATE TABLE changes AS SELECT id FROM generate_series(%d, %d, 4) AS id"
                        .formatted(FIRST_REAL_ID, FIRST_REAL_ID + REAL_ROW_COUNT / 10));
        measureRequests("warm-up");
        measureRequests("small");
        Map<String, Long> emptyBytes = new HashMap<>();
        for (String nodeId : COMPUTE_NODES) {
            emptyBytes.put(nodeId, measureLiveHeap(nodeId));
        }
        SyntheticFiles.commitFiles(cluster, directory.resolve("loader"), 0, FILE_COUNT / 2);
        SyntheticFiles.commitFiles(cluster, directory.resolve("loader"), FILE_COUNT / 2 + 1, FILE_COUNT + 1);
        // The nodes first build the bounds of the queried columns, and maintenance lists the new objects.
        measureRequests("just loaded");
        measureRequests("large");
        for (String nodeId : COMPUTE_NODES) {
            long heapBytes = measureLiveHeap(nodeId);
            System.out.printf(
                    "live heap of %s: %d MB, %d bytes a file%n",
                    nodeId, heapBytes >> 20, (heapBytes - emptyBytes.get(nodeId)) / FILE_COUNT);
        }
        SyntheticFiles.joinCluster(cluster, directory.resolve("loader"), database -> {
            long startNanos = System.nanoTime();
            try (PinnedSnapshot snapshot = database.acquireSnapshot(0, true)) {
                System.out.printf(
                        "load of the state: %.1f s; accounted: %d bytes a file%n",
                        (System.nanoTime() - startNanos) / 1e9,
                        snapshot.getState().getMetadataBytes() / FILE_COUNT);
            }
        });
        measureColdStart();
    }

    private void executeSql(String nodeId, String sql) {
        assertThatCode(() -> cluster.executeSql(nodeId, sql)).doesNotThrowAnyException();
    }

    private void measureRequests(String label) throws Exception {
        measureCpu("idle, " + label, () -> LockSupport.parkNanos(PHASE_DURATION.toNanos()));
        Set<String> oldChunkKeys = listCheckpointObjects().keySet();
        measureCpu("commits, " + label, () -> measureCommits(label));
        Map<String, String> queries = new LinkedHashMap<>();
        queries.put("lookup", "SELECT count(status) FROM shipments WHERE id = %1$d");
        queries.put("range of a bigint", "SELECT count(*) FROM shipments WHERE booked_at BETWEEN %1$d AND %1$d");
        queries.put("B-tree", "SELECT count(*) FROM shipments WHERE code = '%2$s'");
        queries.put(
                "projection",
                "SELECT (count(*) >= 1000)::int FROM shipments WHERE created_at >= %3$s + %4$d * interval '0.5 second'");
        queries.put(
                "general executor",
                "SELECT ntile(1) OVER (ORDER BY code) FROM shipments WHERE booked_at = %1$d GROUP BY ROLLUP (code) LIMIT 1");
        for (Map.Entry<String, String> query : queries.entrySet()) {
            measureQueries(
                    query.getKey() + ", " + label,
                    id -> query.getValue()
                            .formatted(id, SyntheticFiles.formatCode(id), FIRST_REAL_TIME, id - FIRST_REAL_ID));
        }
        measureCpu(
                "sparse MERGE, " + label,
                () -> executeSql(
                        OWNER,
                        "MERGE INTO shipments USING changes ON shipments.id = changes.id WHEN MATCHED THEN UPDATE SET weight = 1"));
        Map<String, Long> newChunks = Maps.filterKeys(listCheckpointObjects(), key -> !oldChunkKeys.contains(key));
        System.out.printf(
                "checkpoints, %s: %d, with %d kB%n",
                label,
                newChunks.keySet().stream()
                        .filter(key -> key.endsWith(".manifest"))
                        .count(),
                newChunks.values().stream().mapToLong(size -> size).sum() >> 10);
    }

    /** Returns the size of each object of the checkpoints, by key. */
    private Map<String, Long> listCheckpointObjects() throws IOException {
        Map<String, Long> sizes = new HashMap<>();
        try (StoreConnection connection =
                new StoreConnection(new ClusterDirectory(cluster.getDirectory()).readConfiguration())) {
            connection.getStore().listAllObjects("databases/").stream()
                    .filter(object -> object.key().contains("/checkpoints/"))
                    .forEach(object -> sizes.put(object.key(), object.sizeBytes()));
        }
        return sizes;
    }

    /** Prints the CPU time of each compute node during {@code task}, which other load on the machine disturbs less than latency. */
    private void measureCpu(String label, Task task) throws Exception {
        Map<String, ProcessHandle> processes = new LinkedHashMap<>();
        for (String nodeId : COMPUTE_NODES) {
            processes.put(
                    nodeId,
                    ProcessHandle.of(cluster.readNodeStatus(nodeId).get("pid").asLong())
                            .orElseThrow());
        }
        Map<String, Long> cpuMillis = Maps.transformValues(
                processes,
                process -> process.info().totalCpuDuration().orElseThrow().toMillis());
        Map<String, Long> startMillis = Map.copyOf(cpuMillis);
        long startNanos = System.nanoTime();
        task.runTask();
        System.out.printf(
                "%s: %.1f s, CPU ms %s%n",
                label,
                (System.nanoTime() - startNanos) / 1e9,
                Maps.transformEntries(cpuMillis, (nodeId, millis) -> millis - startMillis.get(nodeId)));
    }

    /** No node has the state. Each time includes the start of a process. */
    private void measureColdStart() throws Exception {
        for (String nodeId : COMPUTE_NODES) {
            cluster.killNode(nodeId);
        }
        long startNanos = System.nanoTime();
        cluster.startNode(OWNER);
        try (Connection connection = cluster.openConnection(OWNER)) {
            while (!tryWrite(connection)) {
                LockSupport.parkNanos(WRITE_RETRY_INTERVAL.toNanos());
            }
        }
        System.out.printf("first write of a new owner: %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
        startNanos = System.nanoTime();
        cluster.startNode(READER);
        assertThat(cluster.queryLong(READER, "SELECT price FROM shipments WHERE id = " + FIRST_REAL_ID))
                .isEqualTo(1);
        System.out.printf("first lookup of a new node: %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
    }

    /** Each commit inserts 8,000 rows. Updates reach 2% as many of the newest rows, and 0.2% as many of all rows. */
    @Test
    void measureSustainedIngest() throws Exception {
        cluster.executeSql(OWNER, "CREATE TABLE events (id bigint PRIMARY KEY, revision int)");
        SyntheticFiles.joinCluster(cluster, directory.resolve("observer"), database -> {
            try (Connection connection = cluster.openConnection(OWNER)) {
                long updateCount = 0;

                for (long rowCount = 0; rowCount < INGESTED_ROW_COUNT; ) {
                    long firstId = rowCount;
                    rowCount += 8000;
                    TestCluster.executeSql(
                            connection,
                            "INSERT INTO events SELECT id, 0 FROM generate_series(%d, %d) AS id"
                                    .formatted(firstId, rowCount - 1));
                    List<String> ids = LongStream.concat(
                                    random.longs(160, Math.max(0, rowCount - 40_000), rowCount),
                                    random.longs(16, 0, rowCount))
                            .distinct()
                            .mapToObj(Long::toString)
                            .toList();
                    TestCluster.executeSql(
                            connection,
                            "UPDATE events SET revision = revision + 1 WHERE id IN (%s)"
                                    .formatted(String.join(",", ids)));
                    updateCount += ids.size();
                    if (rowCount % (INGESTED_ROW_COUNT / 10) < 8000) {
                        printSizes(database, rowCount);
                    }
                }
                assertThat(cluster.queryLong(READER, "SELECT sum(revision) FROM events"))
                        .isEqualTo(updateCount);
            } catch (SQLException exception) {
                throw new IllegalStateException(exception);
            }
        });
    }

    /** A checkpoint's chunks of unflushed rows do not depend on the table's size, and are left out. */
    private static void printSizes(Database database, long rowCount) {
        try (PinnedSnapshot snapshot = database.acquireSnapshot(0, true)) {
            DatabaseState state = snapshot.getState();
            SegmentTree tree = state.getTableState(state.getCatalog()
                            .findRelation("public", "events")
                            .orElseThrow()
                            .id())
                    .getTree();
            StateCheckpoint.Relation checkpoint =
                    Checkpoint.exportState(state, (_, _) -> {}).getRoot().getRelationsList().stream()
                            .filter(relation ->
                                    relation.getDefinition().getName().equals("events"))
                            .findFirst()
                            .orElseThrow();
            System.out.printf(
                    "%d rows in %d segments: %d bytes of metadata, of which %d can be folded; %d bytes of descriptors and %d of recent deletes in a full checkpoint%n",
                    rowCount,
                    tree.size(),
                    state.getMetadataBytes(),
                    tree.getFoldableBytes(),
                    IntStream.range(0, checkpoint.getChunksCount())
                            .filter(index -> !checkpoint.getChunkHashes(index).isEmpty())
                            .mapToLong(index -> checkpoint.getChunks(index).getSizeBytes())
                            .sum(),
                    checkpoint.getRecentDeleteChunksList().stream()
                            .mapToLong(ObjectReference::getSizeBytes)
                            .sum());
        }
    }

    /** The last line of a class histogram has the size of all reachable objects. */
    private long measureLiveHeap(String nodeId) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                        cluster.readNodeStatus(nodeId).get("pid").asText(),
                        "GC.class_histogram")
                .start();
        try (BufferedReader output = process.inputReader()) {
            List<String> lines = output.lines().toList();
            lines.stream().limit(18).forEach(System.out::println);
            return Long.parseLong(lines.getLast().substring(lines.getLast().lastIndexOf(' ') + 1));
        }
    }

    @Test
    void measureManyDatabases() throws Exception {
        measureEmptyCluster();
        measureIdleLoad("empty");
        List<String> names = IntStream.range(1, DATABASE_COUNT)
                .mapToObj(index -> "database" + index)
                .toList();
        try (Connection administration = cluster.openConnection(OWNER)) {
            for (String name : names) {
                TestCluster.executeSql(administration, "CREATE DATABASE " + name);
            }
        }
        runConcurrently(CONNECTION_COUNT, firstIndex -> () -> {
            for (int index = firstIndex; index < names.size(); index += CONNECTION_COUNT) {
                try (Connection connection = cluster.openConnection(READER, names.get(index))) {
                    TestCluster.executeSql(connection, "CREATE TABLE shipments (id bigint PRIMARY KEY)");
                    TestCluster.executeSql(connection, "INSERT INTO shipments VALUES (0)");
                }
            }
            return null;
        });
        measureCommits("databases");
        measureIdleLoad("databases, just written");
        LockSupport.parkNanos(
                GarbageCollector.DEFAULT_RETENTION.multipliedBy(3).dividedBy(2).toNanos());
        measureIdleLoad("databases, 3 minutes later");
        measureTakeover(Stream.concat(Stream.of("wharf"), names.stream()).toList());
        measureCommits("successor");
    }

    private void measureEmptyCluster() throws Exception {
        measureCommits("warm-up");
        measureCommits("warm-up");
        measureCommits("empty");
    }

    /** Each connection updates hot keys of its own, and inserts new ones. */
    private void measureCommits(String label) throws Exception {
        String sql = "INSERT INTO shipments (id, booked_at, code, price) VALUES "
                + String.join(", ", Collections.nCopies(ROWS_PER_COMMIT, "(?, ?, ?, 1)"))
                + " ON CONFLICT (id) DO UPDATE SET price = shipments.price + 1";
        String ownerId = cluster.getOwnerNode("wharf");
        measureLatency("commits, " + label, ownerId, COMMITS_PER_SECOND, (connection, connectionIndex) -> {
            long firstId = FIRST_NEW_ID + (CONNECTION_COUNT + commitCount.getAndIncrement()) * ROWS_PER_COMMIT;
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
                for (int row = 0; row < ROWS_PER_COMMIT; row++) {
                    long id = row
                            + (row < HOT_ROWS_PER_COMMIT
                                    ? FIRST_NEW_ID + (long) connectionIndex * ROWS_PER_COMMIT
                                    : firstId);
                    statement.setLong(3 * row + 1, id);
                    statement.setLong(3 * row + 2, id);
                    statement.setString(3 * row + 3, SyntheticFiles.formatCode(id));
                }
                statement.executeUpdate();
            }
        });
        assertThat(cluster.queryLong(READER, "SELECT sum(price) FROM shipments WHERE id >= " + FIRST_NEW_ID))
                .isEqualTo(commitCount.get() * ROWS_PER_COMMIT);
    }

    /** {@code formatSql} gives a query that returns 1 for an id of the real file. Each text is new, and so is planned. */
    private void measureQueries(String label, LongFunction<String> formatSql) throws Exception {
        Request query = (connection, _) -> assertThat(TestCluster.queryLong(
                        connection, formatSql.apply(FIRST_REAL_ID + random.nextInt(REAL_ROW_COUNT))))
                .isEqualTo(1);
        try (Connection connection = cluster.openConnection(READER)) {
            long startNanos = System.nanoTime();
            query.sendRequest(connection, 0);
            System.out.printf("query, %s: first %.0f ms%n", label, (System.nanoTime() - startNanos) / 1e6);
            for (int index = 0; index < QUERIES_PER_SECOND; index++) {
                query.sendRequest(connection, 0);
            }
        }
        measureCpu("query, " + label, () -> measureLatency("query, " + label, READER, QUERIES_PER_SECOND, query));
    }

    /** Sends requests at a fixed rate, and prints their latency from the scheduled time. */
    private void measureLatency(String label, String nodeId, int requestsPerSecond, Request request) throws Exception {
        Histogram nanos = new ConcurrentHistogram(3);
        AtomicLong sentCount = new AtomicLong();
        long requestCount = PHASE_DURATION.toSeconds() * requestsPerSecond;
        long startNanos = System.nanoTime() + Duration.ofSeconds(1).toNanos();
        runConcurrently(CONNECTION_COUNT, connectionIndex -> () -> {
            try (Connection connection = cluster.openConnection(nodeId)) {
                for (long index = sentCount.getAndIncrement();
                        index < requestCount;
                        index = sentCount.getAndIncrement()) {
                    long sendNanos = startNanos + index * 1_000_000_000 / requestsPerSecond;
                    LockSupport.parkNanos(sendNanos - System.nanoTime());
                    request.sendRequest(connection, connectionIndex);
                    nanos.recordValue(Math.max(0, System.nanoTime() - sendNanos));
                }
            }
            return null;
        });
        System.out.printf(
                "%s: p50 %.2f ms, p99 %.2f ms, max %.0f ms%n",
                label,
                nanos.getValueAtPercentile(50) / 1e6,
                nanos.getValueAtPercentile(99) / 1e6,
                nanos.getMaxValue() / 1e6);
    }

    private void measureIdleLoad(String label) throws IOException {
        double startCount = cluster.readMetric("storage-0", "wharf_storage_requests_total");
        LockSupport.parkNanos(PHASE_DURATION.toNanos());
        System.out.printf(
                "idle, %s: %.0f requests/s on a storage node, %.0f threads on the owner%n",
                label,
                (cluster.readMetric("storage-0", "wharf_storage_requests_total") - startCount)
                        / PHASE_DURATION.toSeconds(),
                cluster.readMetric(OWNER, "jvm_threads_live_threads"));
    }

    /** The successor is the worst possible: a process that has just started and follows no database. */
    private void measureTakeover(List<String> databaseNames) throws Exception {
        List<Connection> connections = new ArrayList<>();
        for (String name : databaseNames) {
            connections.add(cluster.openConnection(READER, name));
        }
        cluster.runWharf("cluster", "add-node", "ingest");
        // Long enough for all nodes to see the new one, and too short for it to take any database.
        LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());
        long startNanos = System.nanoTime();
        cluster.killNode(OWNER);
        runConcurrently(connections.size(), index -> () -> {
            try (Connection connection = connections.get(index)) {
                while (!tryWrite(connection)) {
                    LockSupport.parkNanos(WRITE_RETRY_INTERVAL.toNanos());
                }
            }
            return null;
        });
        System.out.printf(
                "takeover of %d databases: %.1f s, by %s%n",
                databaseNames.size(), (System.nanoTime() - startNanos) / 1e9, cluster.getOwnerNode("wharf"));
    }

    private static boolean tryWrite(Connection connection) throws SQLException {
        try {
            TestCluster.executeSql(connection, "INSERT INTO shipments (id) VALUES (-1)");
            return true;
        } catch (SQLException error) {
            if (!error.getSQLState().equals("57P03")) {
                throw error;
            }
            return false;
        }
    }

    private static void runConcurrently(int taskCount, IntFunction<Callable<Void>> createTask) throws Exception {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<Void> task : threads.invokeAll(
                    IntStream.range(0, taskCount).mapToObj(createTask).toList())) {
                task.get();
            }
        }
    }
}
