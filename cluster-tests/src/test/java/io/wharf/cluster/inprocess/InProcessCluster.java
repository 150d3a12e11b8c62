package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.ClusterStore;
import io.wharf.catalog.Lease;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.node.CommitOptions;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbSettings;
import io.wharf.maintenance.backup.BackupRestorer;
import io.wharf.maintenance.backup.BackupWriter;
import io.wharf.maintenance.backup.BucketLocation;
import io.wharf.maintenance.collection.GarbageCollector;
import io.wharf.maintenance.collection.StorageVerifier;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.table.TableStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.assertj.core.api.ThrowableAssert;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The base of tests that run several compute nodes in one process, over loopback and one in-memory store. */
@Timeout(120)
abstract class InProcessCluster {
    static final Duration TIMEOUT = Duration.ofSeconds(30);
    static final String DATABASE = "freight";

    /** No timeout fires by itself, so a test decides when ownership moves. */
    static final CommitOptions MANUAL_FAILOVER =
            createOptions(Duration.ofHours(1), Duration.ofHours(1), Duration.ofSeconds(20), TIMEOUT);

    static final CommitOptions AUTOMATIC_FAILOVER =
            createOptions(Duration.ofSeconds(1), Duration.ofMillis(500), Duration.ofMillis(500), TIMEOUT);

    final InMemoryObjectStore store = new InMemoryObjectStore();
    final Catalog catalog = new Catalog(store);
    final FaultyNetwork network = new FaultyNetwork();

    private final List<InProcessNode> nodes = new CopyOnWriteArrayList<>();
    private final List<TableStorage> tableStorages = new CopyOnWriteArrayList<>();
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private CommitOptions options = MANUAL_FAILOVER;
    private Path directory;
    private DuckDbInstance duckDb;

    static CommitOptions createOptions(
            Duration failureTimeout, Duration stabilityPeriod, Duration responseTimeout, Duration resolutionTimeout) {
        return new CommitOptions(
                Duration.ofMillis(50),
                failureTimeout,
                stabilityPeriod,
                responseTimeout,
                resolutionTimeout,
                Duration.ofSeconds(3),
                Duration.ofMillis(50),
                CommitOptions.DEFAULT.maxTailBytes());
    }

    /** Changes the options of the nodes that start later. */
    void setMaxTailBytes(long maxTailBytes) {
        setHeapLimits(maxTailBytes, options.maxResidentBytes());
    }

    void setHeapLimits(long maxTailBytes, long maxResidentBytes) {
        options = new CommitOptions(
                options.heartbeatInterval(),
                options.failureTimeout(),
                options.stabilityPeriod(),
                options.responseTimeout(),
                options.resolutionTimeout(),
                options.announcementTimeout(),
                options.checkpointInterval(),
                maxTailBytes,
                maxResidentBytes);
    }

    static void waitUntil(Callable<Boolean> condition) {
        await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(10))
                .until(condition);
    }

    static void waitUntilAsserted(ThrowingRunnable assertion) {
        await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(10))
                .ignoreExceptions()
                .untilAsserted(assertion);
    }

    static void assertFailsWith(SqlState expectedState, ThrowableAssert.ThrowingCallable action) {
        assertThatThrownBy(action)
                .isInstanceOfSatisfying(
                        WharfException.class,
                        e -> assertThat(e.getSqlState()).as(e.getMessage()).isEqualTo(expectedState));
    }

    /** Waits for {@code future}, and rethrows the exception of its task. */
    @CanIgnoreReturnValue
    static <T> T getResult(CompletableFuture<T> future) {
        try {
            return future.orTimeout(2 * TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    @BeforeEach
    void openDuckDb(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory;
        duckDb = DuckDbInstance.open(
                new DuckDbSettings(1, 512L << 20, directory.resolve("spill"), List.of(directory), false));
    }

    @AfterEach
    void stopCluster() {
        network.restoreLinks();
        nodes.forEach(node -> node.store.clearFaults());
        nodes.forEach(InProcessNode::stopNode);
        executor.shutdownNow();
        tableStorages.forEach(TableStorage::close);
        duckDb.close();
    }

    /** Sets the options of the nodes that start from now on. */
    void setOptions(CommitOptions newOptions) {
        options = newOptions;
    }

    @CanIgnoreReturnValue
    InProcessNode startNode(String nodeId) {
        InProcessNode node = new InProcessNode(nodeId, this, options);
        nodes.add(node);
        return node;
    }

    TableStorage.Options createStorageOptions(Path storageDirectory) {
        return TableStorage.Options.createDefault(storageDirectory, 256L << 20);
    }

    TableStorage createTableStorage(ObjectStore nodeStore) {
        TableStorage tableStorage = new TableStorage(
                nodeStore,
                duckDb,
                createStorageOptions(directory.resolve(UUID.randomUUID().toString())));
        tableStorages.add(tableStorage);
        return tableStorage;
    }

    <T> CompletableFuture<T> runInBackground(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, executor);
    }

    /** Stops everything that others can observe of {@code node}, as SIGSTOP does, until {@link #resumeNode}. */
    void pauseNode(InProcessNode node) {
        node.store.pauseEverything();
        network.isolateNode(node.nodeId);
    }

    void resumeNode(InProcessNode node) {
        node.store.clearFaults();
        network.restoreLinks();
    }

    /** Does what the failure detector of {@code watcher} would do, without waiting for its timeout. */
    void evictNode(InProcessNode node, InProcessNode watcher) {
        catalog.updateTopology(topology -> topology.evictNode(node.service.getNode(), watcher.service.getNode()));
    }

    Lease readLease(String databaseName) {
        return catalog.readTopology().findDatabase(databaseName).orElseThrow().lease();
    }

    ManifestLog openLog(CounterTable counters) {
        return new ManifestLog(store, counters.database.getId());
    }

    List<String> listKeys(String prefix) {
        return store.listAllObjects(prefix).stream()
                .map(ObjectStore.ObjectSummary::key)
                .toList();
    }

    /** Collects garbage with zero retention until the log is trimmed up to {@code version}. */
    void trimLog(InProcessNode node, CounterTable counters, long version) {
        GarbageCollector collector = new GarbageCollector(node.service, Duration.ZERO);
        waitUntil(() -> {
            collector.collectGarbage();
            return openLog(counters).readRoot().trimmedVersion() >= version;
        });
    }

    StorageVerifier.Report verifyStorage() {
        return new StorageVerifier(store, createTableStorage(store)).verifyCluster();
    }

    /** Writes a backup, restores it into a new store, and verifies that store. */
    ObjectStore restoreFromBackup() throws IOException {
        BucketLocation location = new BucketLocation(new InMemoryObjectStore());
        var _ = new BackupWriter(store, createTableStorage(store), location).writeBackup();
        InMemoryObjectStore target = new InMemoryObjectStore();
        new BackupRestorer(location, null).restoreBackup(target);
        ObjectStore restored = ClusterStore.openExisting(target);
        assertThat(new StorageVerifier(restored, createTableStorage(restored))
                        .verifyCluster()
                        .problems())
                .isEmpty();
        return restored;
    }

    /** Reads the counters on a new node, which has nothing but storage. */
    Map<Long, Long> readFromStorage(String databaseName) {
        assertThat(verifyStorage().problems()).isEmpty();
        InProcessNode reader = startNode("reader-" + nodes.size());
        try {
            return reader.openCounters(databaseName).readCounters();
        } finally {
            reader.stopNode();
        }
    }
}
