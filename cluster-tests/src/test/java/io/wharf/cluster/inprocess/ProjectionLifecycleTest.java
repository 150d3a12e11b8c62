package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.wharf.catalog.ClusterStore;
import io.wharf.catalog.Role;
import io.wharf.catalog.ScramVerifier;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.maintenance.MaintenanceService;
import io.wharf.maintenance.backup.BackupRestorer;
import io.wharf.maintenance.backup.BackupWriter;
import io.wharf.maintenance.backup.BucketLocation;
import io.wharf.maintenance.collection.GarbageCollector;
import io.wharf.maintenance.collection.StorageVerifier;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.state.ProjectionAccess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Projections through garbage collection, backups, kills and changes of the owner, with the real maintenance service. */
class ProjectionLifecycleTest extends InProcessCluster {
    private static final String SUFFIX = ".projection";
    private static final String CREATE_SQL =
            "CREATE INDEX by_value ON counters USING projection (value) INCLUDE (id) WITH (measures = 'max(id)')";
    private static final int ROW_COUNT = 3000;

    private InProcessNode node;
    private InProcessEngine engine;
    private CounterTable counters;

    @Override
    TableStorage.Options createStorageOptions(Path storageDirectory) {
        return new TableStorage.Options(storageDirectory, 256L << 20, 2, 64L << 20, 20, 20, 100);
    }

    @BeforeEach
    void createTable() {
        catalog.putRole(new Role("admin", true, ScramVerifier.createFromPassword("secret")));
        node = startNode("ingest-0");
        counters = node.createCounters(DATABASE);
        for (int firstId = 0; firstId < ROW_COUNT; firstId += 100) {
            counters.putRange(firstId, 100, firstId);
        }
        engine = new InProcessEngine(node);
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void erasesTheRunsOfDeletedRowsAfterVacuum() {
        executeString(CREATE_SQL);
        counters.putCounter(1, 77);
        List<String> earlierKeys = listPartKeys();

        executeString("VACUUM FULL counters");

        assertThat(describeProjection(counters).pendingRowCount()).isZero();
        collectUntilAsserted(() -> assertThat(listPartKeys()).isNotEmpty().doesNotContainAnyElementsOf(earlierKeys));
        assertEqualToScan(counters);
        assertThat(verifyStorage().problems()).isEmpty();
    }

    @Test
    void keepsRunsWhileACloneOrAPinNeedsThem() {
        executeString(CREATE_SQL);
        long sizeBytes = describeProjection(counters).sizeBytes();
        collectUntilAsserted(() -> assertThat(measureParts()).isEqualTo(sizeBytes));
        List<String> sharedKeys = listPartKeys();

        executeString("CREATE TABLE copy CLONE counters");
        assertThat(listPartKeys()).isEqualTo(sharedKeys);
        executeString("REINDEX TABLE counters");
        executeString("DROP INDEX by_value");
        collectUntilAsserted(() -> assertThat(listPartKeys()).isEqualTo(sharedKeys));

        try (PinnedSnapshot _ = counters.database.acquireSnapshot(0, true)) {
            executeString("DROP TABLE copy");
            executeString(CREATE_SQL);
            executeString("DROP INDEX by_value");
            collectUntilAsserted(() -> assertThat(listPartKeys()).isEqualTo(sharedKeys));
        }
        collectUntilAsserted(() -> assertThat(listPartKeys()).isEmpty());
    }

    @Test
    void restoresRunsFromABackupAndReportsADamagedOne() throws IOException {
        executeString(CREATE_SQL);
        BucketLocation location = new BucketLocation(new InMemoryObjectStore());
        var _ = new BackupWriter(store, createTableStorage(store), location).writeBackup();
        InMemoryObjectStore target = new InMemoryObjectStore();
        new BackupRestorer(location, null).restoreBackup(target);
        ObjectStore restored = ClusterStore.openExisting(target);
        assertThat(new StorageVerifier(restored, createTableStorage(restored))
                        .verifyCluster()
                        .problems())
                .isEmpty();

        String key = listPartKeys().stream()
                .filter(candidate -> restored.getObject(candidate).isPresent())
                .findFirst()
                .orElseThrow();
        restored.putObject(key, restored.getObject(key).orElseThrow().content().substring(1));

        assertThat(new StorageVerifier(restored, createTableStorage(restored))
                        .verifyCluster()
                        .problems())
                .singleElement()
                .asString()
                .contains(key);
    }

    @Test
    void continuesAFailedBuildFromItsLastStep() {
        AtomicInteger uploadCount = new AtomicInteger();
        node.store.injectAlways(
                FaultyStore.Operation.WRITE,
                SUFFIX,
                request -> uploadCount.incrementAndGet() > 2
                        ? FaultyStore.LOSE_REQUEST.interceptRequest(request)
                        : request.get());
        executeString(CREATE_SQL);
        assertThat(describeProjection(counters).builtFraction()).isStrictlyBetween(0.0, 1.0);
        node.store.clearFaults();
        counters.putRange(50, 500, -1);
        counters.putCounter(ROW_COUNT - 1, -2);

        try (MaintenanceService _ = MaintenanceService.start(node.service)) {
            waitUntil(() -> describeProjection(counters).isComplete());
        }

        assertEqualToScan(counters);
    }

    @Test
    void refusesWritesWhileTooManyRowsArePending() {
        executeString(CREATE_SQL);
        node.stopNode();
        setMaxTailBytes(16 << 10);
        InProcessNode owner = startNode("ingest-0");
        CounterTable table = owner.openCounters(DATABASE);
        waitUntil(() -> owner.ownsDatabase(table));
        AtomicInteger nextId = new AtomicInteger();

        // A delete adds nothing to the tail.
        assertFailsWith(SqlState.INSUFFICIENT_RESOURCES, () -> {
            while (nextId.get() < ROW_COUNT) {
                deleteCounter(table, nextId.getAndIncrement());
            }
        });

        try (MaintenanceService _ = MaintenanceService.start(owner.service)) {
            waitUntilAsserted(() -> deleteCounter(table, nextId.get()));
        }
        assertEqualToScan(table);
    }

    @Test
    @Tag("slow")
    void rebuildsAfterAPendingRowWhoseExpressionExceedsTheMemory() {
        executeString("CREATE INDEX ON counters USING projection (value) INCLUDE (id)"
                + " WITH (measures = 'sum(length(repeat(''x'', value::int)))')");
        node.stopNode();
        setMaxTailBytes(16 << 10);
        InProcessNode owner = startNode("ingest-0");
        CounterTable table = owner.openCounters(DATABASE);
        waitUntil(() -> owner.ownsDatabase(table));
        table.putCounter(0, 60_000_000);
        deleteCounter(table, 0);
        try (PinnedSnapshot pin = table.acquireSnapshot()) {
            assertThat(CounterProjection.readCounters(pin.getState())).isEmpty();
        }

        try (MaintenanceService _ = MaintenanceService.start(owner.service)) {
            for (int id = 1; id < 60; id++) {
                int deletedId = id;
                waitUntilAsserted(() -> assertThatNoException().isThrownBy(() -> deleteCounter(table, deletedId)));
            }
            waitUntil(() -> describeProjection(table).isComplete());
        }
        assertEqualToScan(table);
    }

    @Test
    @Tag("slow")
    void equalsScansWhileOwnersAndMaintenanceNodesAreKilled() {
        executeString(CREATE_SQL);
        InProcessNode reader = startNode("dashboards-0");
        InProcessNode writer = startNode("etl-0");
        AtomicBoolean isRunning = new AtomicBoolean(true);
        AtomicInteger commitCount = new AtomicInteger();
        List<CompletableFuture<Boolean>> writers = IntStream.range(0, 3)
                .mapToObj(seed -> runInBackground(
                        () -> writeCounters(writer.openCounters(DATABASE), new Random(seed), isRunning, commitCount)))
                .toList();
        CounterTable readCounters = reader.openCounters(DATABASE);
        InProcessNode owner = node;
        for (int round = 1; round <= 3; round++) {
            InProcessNode maintainer = startNode("maintenance-" + round);
            try (MaintenanceService _ = MaintenanceService.start(maintainer.service)) {
                int minCommitCount = commitCount.get() + 150;
                waitUntil(() -> {
                    assertEqualToScan(readCounters);
                    return commitCount.get() > minCommitCount;
                });
                InProcessNode successor = startNode("ingest-" + round);
                owner.killNode();
                evictNode(owner, successor);
                owner = successor;
                waitUntil(() -> successor.ownsDatabase(counters));
                int resumedCommitCount = commitCount.get() + 50;
                waitUntil(() -> commitCount.get() > resumedCommitCount);
                maintainer.killNode();
                evictNode(maintainer, successor);
            }
        }
        isRunning.set(false);
        writers.forEach(InProcessCluster::getResult);

        InProcessNode newNode = startNode("maintenance-0");
        CounterTable reloaded = newNode.openCounters(DATABASE);
        try (MaintenanceService _ = MaintenanceService.start(newNode.service)) {
            waitUntil(() -> describeProjection(reloaded).runCount() <= 2
                    && describeProjection(reloaded).pendingRowCount() < 16 * 20);
        }
        assertEqualToScan(reloaded);
        assertEqualToScan(readCounters);
        assertThat(verifyStorage().problems()).isEmpty();
    }

    private static boolean writeCounters(
            CounterTable table, Random random, AtomicBoolean isRunning, AtomicInteger commitCount) {
        while (isRunning.get()) {
            try {
                table.putRange(
                        random.nextInt(ROW_COUNT),
                        1 + random.nextInt(random.nextInt(10) == 0 ? 300 : 20),
                        random.nextInt(50));
                commitCount.incrementAndGet();
            } catch (WharfException exception) {
                assertThat(exception.getSqlState())
                        .as(exception.getMessage())
                        .isIn(
                                SqlState.SERIALIZATION_FAILURE,
                                SqlState.CANNOT_CONNECT_NOW,
                                SqlState.STATEMENT_COMPLETION_UNKNOWN);
            }
        }
        return true;
    }

    private static void deleteCounter(CounterTable table, long id) {
        try (PinnedSnapshot pin = table.acquireSnapshot()) {
            table.commitWorkspace(CounterTable.stageDelete(pin, id));
        }
    }

    private static void assertEqualToScan(CounterTable table) {
        try (PinnedSnapshot pin = table.database.acquireSnapshot(0, true)) {
            assertThat(CounterProjection.readCounters(pin.getState())
                            .orElseThrow()
                            .equals(table.readCounters(pin)))
                    .as("the projection equals its table")
                    .isTrue();
        }
    }

    private static ProjectionAccess.Status describeProjection(CounterTable table) {
        try (PinnedSnapshot pin = table.database.acquireSnapshot(0, true)) {
            TableSnapshot snapshot = pin.getState().getTable(CounterTable.TABLE_ID);
            return ProjectionAccess.describeProjection(snapshot, getLayout(snapshot));
        }
    }

    private static ProjectionLayout getLayout(TableSnapshot table) {
        return ProjectionLayout.listLayouts(table.getDefinition()).getFirst();
    }

    private void executeString(String sql) {
        engine.executeString(DATABASE, sql);
    }

    private void collectUntilAsserted(Runnable assertion) {
        GarbageCollector collector = new GarbageCollector(node.service, Duration.ZERO);
        waitUntilAsserted(() -> {
            collector.collectGarbage();
            assertion.run();
        });
    }

    private List<String> listPartKeys() {
        return listKeys("").stream().filter(key -> key.endsWith(SUFFIX)).toList();
    }

    private long measureParts() {
        return listPartKeys().stream()
                .mapToLong(key -> store.getObject(key).orElseThrow().content().size())
                .sum();
    }
}
