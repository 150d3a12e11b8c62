package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.wharf.catalog.ClusterStore;
import io.wharf.catalog.JsonObjects;
import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.inprocess.FaultyStore.Operation;
import io.wharf.commit.DatabaseHistory;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.log.Checkpoints;
import io.wharf.commit.log.HistoryReader;
import io.wharf.commit.log.IcebergRegistry;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.LogRoot;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.proto.RevokedUploads;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SchemaChange;
import io.wharf.maintenance.backup.BackupManifest;
import io.wharf.maintenance.backup.BackupRestorer;
import io.wharf.maintenance.backup.BackupWriter;
import io.wharf.maintenance.backup.BucketLocation;
import io.wharf.maintenance.collection.GarbageCollector;
import io.wharf.maintenance.collection.StorageVerifier;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.write.Changes;
import io.wharf.table.write.Workspace;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The collector with zero retention, against readers, uploads, compaction and its own failures. */
class GarbageCollectionTest extends InProcessCluster {
    private InProcessNode owner;
    private InProcessNode etl;
    private InProcessNode maintenance;
    private CounterTable atOwner;
    private CounterTable atEtl;
    private CounterTable atMaintenance;
    private GarbageCollector collector;

    @BeforeEach
    void startNodes() {
        owner = startNode("ingest-0");
        etl = startNode("etl-0");
        maintenance = startNode("maintenance-0");
        atOwner = owner.createCounters(DATABASE);
        atOwner.putRange(0, 10, 0);
        atEtl = etl.openCounters(DATABASE);
        atMaintenance = maintenance.openCounters(DATABASE);
        atMaintenance.compactTable();
        collector = new GarbageCollector(maintenance.service, Duration.ZERO);
    }

    @Test
    void keepsAPinnedSnapshotsFilesButNotLaterOnesAcrossAFailover() {
        Set<String> pinnedKeys = listReferencedKeys();
        try (PinnedSnapshot snapshot = atEtl.database.acquireSnapshot(0, true)) {
            rewriteTable(1);
            evictNode(owner, maintenance);
            waitUntil(() -> maintenance.ownsDatabase(atOwner));
            rewriteTable(2);
            rewriteTable(3);
            collectUntilOnlyRemain(pinnedKeys);
            assertThat(atEtl.readCounters(snapshot))
                    .hasSize(10)
                    .allSatisfy((id, value) -> assertThat(value).isZero());
        }
        collectUntilOnlyRemain(Set.of());
    }

    @Test
    void keepsTheFilesOfCurrentAndRetiredIcebergSnapshotsWithoutAPin() {
        IcebergRegistry registry = new IcebergRegistry(openLog(atOwner));
        Set<String> retiredKeys = listReferencedKeys();
        rewriteTable(1);
        Set<String> expectedKeys = new HashSet<>(listReferencedKeys());
        IcebergRegistry.Publication publication;
        try (PinnedSnapshot snapshot = atEtl.database.acquireSnapshot(0, true)) {
            String inventoryKey = snapshot.getState().getUploadScope().createDataKey("inventory");
            List<IcebergRegistry.FileEntry> files = expectedKeys.stream()
                    .map(key -> new IcebergRegistry.FileEntry(new IcebergRegistry.ObjectEntry(key, 1, 1), null, ""))
                    .toList();
            new JsonObjects(store)
                    .writeValue(
                            inventoryKey,
                            new IcebergRegistry.Inventory(
                                    Map.of("source", files), "", List.of(), Maps.toMap(retiredKeys, _ -> 0L)));
            publication = new IcebergRegistry.Publication(true, inventoryKey, null, 0, null);
            registry.setEnabled(1, true);
            registry.replacePublication(1, registry.readPublications().get(1L), publication);
            expectedKeys.add(inventoryKey);
            expectedKeys.addAll(retiredKeys);
        }
        rewriteTable(2);
        rewriteTable(3);
        collectUntilOnlyRemain(expectedKeys);
        registry.replacePublication(1, publication, null);
        collectUntilOnlyRemain(Set.of());
    }

    @Test
    void verifierReportsADamagedIcebergInventory() {
        ManifestLog log = openLog(atOwner);
        String inventoryKey = log.getDataPrefix() + "damaged.inventory";
        new JsonObjects(store).writeValue(inventoryKey, List.of());
        IcebergRegistry registry = new IcebergRegistry(log);
        registry.setEnabled(1, true);
        registry.replacePublication(
                1,
                registry.readPublications().get(1L),
                new IcebergRegistry.Publication(true, inventoryKey, null, 0, null));
        assertThat(new StorageVerifier(store, createTableStorage(store))
                        .verifyCluster()
                        .problems())
                .singleElement()
                .asString()
                .contains(inventoryKey);
    }

    @Test
    void backupContinuesFromANewerCheckpointAfterItsFilesAreCollected() throws IOException {
        trimLog(maintenance, atOwner, atOwner.putCounter(20, 1));
        FaultyStore source = startNode("dev-0").store;
        AtomicInteger attemptCount = new AtomicInteger();
        source.injectAlways(Operation.LIST, "/counters/", request -> {
            if (attemptCount.incrementAndGet() == 1) {
                rewriteTable(1);
                collectUntilOnlyRemain(Set.of());
            }
            return request.get();
        });
        BucketLocation location = new BucketLocation(new InMemoryObjectStore());

        BackupWriter first = new BackupWriter(source, createTableStorage(store), location);
        assertThat(first.writeBackup().listObjects())
                .extracting(BackupManifest.Copy::key)
                .containsAll(listReferencedKeys());
        assertThat(attemptCount).hasValueGreaterThan(1);
        BackupWriter second = new BackupWriter(source, createTableStorage(store), location);
        long otherBytes = second.writeBackup().listObjects().stream()
                .filter(object -> !object.key().contains("/data/"))
                .mapToLong(BackupManifest.Copy::sizeBytes)
                .sum();
        assertThat(second.getCopiedBytes()).isLessThanOrEqualTo(otherBytes);

        InMemoryObjectStore target = new InMemoryObjectStore();
        new BackupRestorer(location, null).restoreBackup(target);
        ClusterStore restored = ClusterStore.openExisting(target);
        StorageVerifier.Report report = new StorageVerifier(restored, createTableStorage(restored)).verifyCluster();
        assertThat(report.problems()).isEmpty();
        assertThat(report.objectCount())
                .isGreaterThanOrEqualTo(listReferencedKeys().size());
    }

    @Test
    void findsReplacedFilesWithoutListingOldOnes() {
        collector = new GarbageCollector(maintenance.service, Duration.ofMillis(500));
        Set<String> oldKeys = listReferencedKeys();
        atOwner.putRange(100, CounterTable.BULK_ROW_COUNT, 1);
        rewriteTable(1);
        collectUntilOnlyRemain(Set.of());
        assertThat(listDataKeys()).doesNotContainAnyElementsOf(oldKeys);
        Set<String> settledKeys = listDataKeys();
        rewriteTable(2);
        collectUntilOnlyRemain(Set.of());
        settledKeys.retainAll(listDataKeys());

        Set<String> listedKeys = new TreeSet<>();
        maintenance.store.injectOnce(Operation.LIST, "/data/", request -> {
            ObjectStore.ObjectPage page = (ObjectStore.ObjectPage) request.get();
            page.objects().forEach(object -> listedKeys.add(object.key()));
            return page;
        });
        rewriteTable(3);
        collectUntilOnlyRemain(Set.of());
        assertThat(listedKeys).isNotEmpty().doesNotContainAnyElementsOf(settledKeys);
    }

    @Test
    void reusesAndCollectsThePiecesOfALargeCheckpointRoot() {
        ManifestLog log = openLog(atOwner);
        Random random = new Random(1);
        Set<ObjectReference> previousChunks = Set.of();
        for (int schemaCount : new int[] {2000, 1, 1}) {
            List<SchemaChange> schemas = Stream.<SchemaChange>generate(
                            () -> new SchemaChange.CreateSchema(new BigInteger(800, random).toString()))
                    .limit(schemaCount)
                    .toList();
            try (PinnedSnapshot snapshot = atOwner.database.acquireSnapshot(0, true)) {
                atOwner.database.commitMaintenance(Workspace.begin(snapshot.getState())
                        .applySchemaChanges(schemas)
                        .toChanges());
            }
            long version = atOwner.putCounter(0, schemaCount);
            waitUntil(() -> log.readRoot().checkpointVersion() >= version);
            Set<ObjectReference> chunks = Set.copyOf(Checkpoints.listChunks(log, log.readRoot()));

            assertThat(chunks).hasSizeGreaterThan(10);
            assertThat(Sets.difference(previousChunks, chunks)).hasSizeLessThan(7);
            previousChunks = chunks;
        }

        waitUntilAsserted(() -> {
            collector.collectGarbage();
            assertThat(listKeys(log.getCheckpointPrefix()))
                    .hasSize(1 + Checkpoints.listChunks(log, log.readRoot()).size());
        });
        assertThat(readFromStorage(DATABASE)).containsEntry(0L, 1L);
    }

    @Test
    void deletesReplacedCheckpointsBetweenFullListings() {
        collector = new GarbageCollector(maintenance.service, Duration.ofSeconds(2));
        collector.collectGarbage();
        ManifestLog log = openLog(atOwner);
        for (long value = 1; value <= 3; value++) {
            rewriteTable(value);
            long version = atMaintenance.putCounter(0, value);
            waitUntil(() -> {
                collector.collectGarbage();
                return log.readRoot().checkpointVersion() >= version;
            });
        }

        waitUntilAsserted(() -> {
            collector.collectGarbage();
            assertThat(listKeys(log.getCheckpointPrefix()))
                    .hasSize(1 + Checkpoints.listChunks(log, log.readRoot()).size());
        });
        assertThat(readFromStorage(DATABASE)).containsEntry(0L, 3L);
    }

    @Test
    void failsAReaderWhosePinHasLapsed() {
        try (PinnedSnapshot snapshot = atEtl.database.acquireSnapshot(0, true)) {
            expirePinsOfEtl();
            assertFailsWith(SqlState.SNAPSHOT_TOO_OLD, () -> atEtl.readCounters(snapshot));
        }
    }

    @Test
    void keepsTheFilesOfASlowUpload() {
        try (PinnedSnapshot snapshot = atEtl.acquireSnapshot()) {
            Set<String> keysBefore = listDataKeys();
            Workspace upload = CounterTable.stageRange(snapshot, 100, CounterTable.BULK_ROW_COUNT, 1);
            Changes.listObjects(upload.toChanges()).forEach(object -> keysBefore.add(object.getKey()));
            rewriteTable(1);
            rewriteTable(2);
            collectUntilOnlyRemain(keysBefore);
            atEtl.commitWorkspace(upload);
        }
        collectUntilOnlyRemain(Set.of());
        assertThat(readFromStorage(DATABASE)).hasSize(10 + CounterTable.BULK_ROW_COUNT);
    }

    @Test
    void refusesAnUploadWhoseLeaseWasRevokedAlsoAtTheNextOwner() {
        try (PinnedSnapshot snapshot = atEtl.acquireSnapshot()) {
            Workspace upload = CounterTable.stageRange(snapshot, 100, CounterTable.BULK_ROW_COUNT, 1);
            expirePinsOfEtl();
            etl.service.setOwnerGroup(DATABASE, "etl");
            assertFailsWith(SqlState.SNAPSHOT_TOO_OLD, () -> atEtl.commitWorkspace(upload));
        }
        assertThat(readFromStorage(DATABASE)).hasSize(10);
    }

    @Test
    void appliesADeleteThatWasStagedBeforeCompactionAndCollection() {
        Set<String> pinnedKeys = listReferencedKeys();
        try (PinnedSnapshot snapshot = atEtl.database.acquireSnapshot(0, true)) {
            Workspace delete = CounterTable.stageDelete(snapshot, 5);
            atOwner.putCounter(10, 0);
            trimLog(maintenance, atOwner, atMaintenance.compactTable());
            collectUntilOnlyRemain(pinnedKeys);
            atEtl.commitWorkspace(delete);
        }
        assertThat(readFromStorage(DATABASE)).hasSize(10).doesNotContainKey(5L);
    }

    @Test
    void abortsADeleteOfAReplacedRowAfterItsPinHasLapsed() {
        try (PinnedSnapshot snapshot = atEtl.database.acquireSnapshot(0, true)) {
            Workspace delete = CounterTable.stageDelete(snapshot, 5);
            expirePinsOfEtl();
            assertThatThrownBy(() -> atEtl.commitWorkspace(delete))
                    .isInstanceOfSatisfying(
                            WharfException.class,
                            e -> assertThat(e.getSqlState())
                                    .isIn(SqlState.SERIALIZATION_FAILURE, SqlState.SNAPSHOT_TOO_OLD));
        }
        assertThat(readFromStorage(DATABASE)).containsEntry(5L, 2L);
    }

    @Test
    void deletesNothingLiveAfterFailedOrPartialReads() {
        rewriteTable(1);
        maintenance.store.injectOnce(Operation.LIST, "/data/", FaultyStore.LOSE_RESPONSE);
        maintenance.store.injectOnce(
                Operation.LIST, "/checkpoints/", request -> new ObjectStore.ObjectPage(List.of(), false));
        maintenance.store.injectOnce(Operation.LIST, "/data/", request -> {
            ObjectStore.ObjectPage page = (ObjectStore.ObjectPage) request.get();
            return new ObjectStore.ObjectPage(page.objects().subList(0, 1), false);
        });
        maintenance.store.injectOnce(Operation.READ, "catalog/pins/", FaultyStore.LOSE_REQUEST);
        rewriteTable(2);
        collectUntilOnlyRemain(Set.of());
        assertThat(readFromStorage(DATABASE)).hasSize(10);
    }

    @Test
    void reclaimsFilesThatACrashedCollectorLeftAndSurvivesItsLateDelete() {
        rewriteTable(1);
        Gate delete = etl.store.pauseBefore(Operation.DELETE, "/data/");
        GarbageCollector stalledCollector = new GarbageCollector(etl.service, Duration.ZERO);
        AtomicBoolean finished = new AtomicBoolean();
        CompletableFuture<Boolean> stalledRounds = runInBackground(() -> {
            while (!finished.get()) {
                stalledCollector.collectGarbage();
                LockSupport.parkNanos(10_000_000);
            }
            return true;
        });
        delete.awaitArrival();
        finished.set(true);
        etl.service.setOwnerGroup(DATABASE, "maintenance");
        rewriteTable(2);
        collectUntilOnlyRemain(Set.of());

        delete.openGate();
        getResult(stalledRounds);
        assertThat(readFromStorage(DATABASE)).hasSize(10).containsEntry(0L, 2L);
    }

    @Test
    void discardsACompactionThatLostToAnotherDuringAFailover() {
        try (PinnedSnapshot snapshot = atEtl.database.acquireSnapshot(0, true)) {
            TransactionChanges slowCompaction = atEtl.prepareCompaction(snapshot);
            evictNode(owner, maintenance);
            waitUntil(() -> maintenance.ownsDatabase(atOwner));
            rewriteTable(1);
            assertFailsWith(SqlState.SERIALIZATION_FAILURE, () -> atEtl.database.commitMaintenance(slowCompaction));
        }
        collectUntilOnlyRemain(Set.of());
        assertThat(readFromStorage(DATABASE)).hasSize(10).containsEntry(0L, 1L);
    }

    @Test
    void levelsOffUnderConstantUpsertsAndCompaction() {
        IncrementLoad load = new IncrementLoad(this, owner, etl);
        for (int round = 0; round < 15; round++) {
            load.awaitProgress(10);
            atMaintenance.compactTable();
            collector.collectGarbage();
        }
        load.stopAndCheck(this);
        collectUntilOnlyRemain(Set.of());
        ManifestLog log = openLog(atOwner);
        waitUntilAsserted(() -> {
            collector.collectGarbage();
            assertThat(listKeys(log.getEntryPrefix()))
                    .as("only the first fence")
                    .containsExactly(log.getEntryKey(1));
            assertThat(listKeys(log.getCheckpointPrefix()))
                    .hasSize(1 + Checkpoints.listChunks(log, log.readRoot()).size());
        });
    }

    @Test
    void reclaimsADroppedDatabaseAfterItsLastReader() {
        ManifestLog log = openLog(atOwner);
        try (PinnedSnapshot snapshot = atEtl.database.acquireSnapshot(0, true)) {
            maintenance.service.dropDatabase(DATABASE);
            collector.collectGarbage();
            collector.collectGarbage();
            assertThat(atEtl.readCounters(snapshot)).hasSize(10);
        }
        waitUntil(() -> {
            collector.collectGarbage();
            return catalog.readTopology().databases().isEmpty();
        });
        assertThat(listKeys(log.getDatabasePrefix()))
                .as("two fences and the root")
                .hasSize(3);
    }

    @Test
    void verifierReportsMissingAndDamagedObjects() {
        atEtl.putRange(1_000_000, CounterTable.BULK_ROW_COUNT, 1);
        assertThat(verifyStorage().problems()).isEmpty();
        List<String> keys = List.copyOf(listReferencedKeys());
        store.deleteObject(keys.getFirst());
        ByteString content = store.getObject(keys.getLast()).orElseThrow().content();
        store.putObject(keys.getLast(), content.substring(1).concat(content.substring(0, 1)));
        assertThat(verifyStorage().problems())
                .hasSize(2)
                .anyMatch(problem -> problem.endsWith(keys.getFirst() + " is missing"))
                .anyMatch(problem -> problem.endsWith(keys.getLast() + " does not match its size and checksum"));

        String entryKey = openLog(atOwner).getEntryKey(2);
        store.deleteObject(entryKey);
        assertThat(verifyStorage().problems()).singleElement().asString().endsWith(entryKey + " is missing");
    }

    @Test
    void keepsFilesThatARestoreSharesAfterTheyWereMarkedDead() {
        Set<String> oldKeys = listReferencedKeys();
        try (PinnedSnapshot past = atEtl.database.acquireSnapshot(0, true)) {
            rewriteTable(1);
            collectUntilOnlyRemain(oldKeys);
            restoreTable(past);
        }
        trimLog(maintenance, atOwner, atEtl.putCounter(10, 0));
        collectUntilOnlyRemain(Set.of());

        assertThat(listDataKeys()).containsAll(oldKeys);
        assertThat(readFromStorage(DATABASE))
                .hasSize(11)
                .allSatisfy((id, value) -> assertThat(value).isZero());
        rewriteTable(2);
        collectUntilOnlyRemain(Set.of());
    }

    @Test
    void refusesARestoreWhoseFilesWereDeletedAlsoAtTheNextOwner() {
        try (PinnedSnapshot past = atEtl.database.acquireSnapshot(0, true)) {
            expirePinsOfEtl();
            etl.service.setOwnerGroup(DATABASE, "etl");
            waitUntil(() -> etl.ownsDatabase(atOwner));

            assertFailsWith(SqlState.SNAPSHOT_TOO_OLD, () -> restoreTable(past));
        }
        assertThat(readFromStorage(DATABASE)).containsEntry(5L, 2L);
    }

    @Test
    void keepsEveryVersionWithinTheHistoryRetention() {
        DatabaseHistory history = atEtl.database.getHistory();
        history.setRetention(Duration.ofHours(1));
        Set<String> oldKeys = listReferencedKeys();
        Map<Long, Long> valuesByVersion = new TreeMap<>();
        for (long value = 1; value <= 3; value++) {
            valuesByVersion.put(atMaintenance.putRange(0, 10, value), value);
            long version = atMaintenance.compactTable();
            valuesByVersion.put(version, value);
            waitUntil(() -> {
                collector.collectGarbage();
                return openLog(atOwner).readRoot().checkpointVersion() >= version;
            });
        }
        collector.collectGarbage();

        valuesByVersion.forEach((version, value) -> {
            try (PinnedSnapshot past = history.acquireSnapshot(version)) {
                assertThat(atEtl.readCounters(past).values()).hasSize(10).containsOnly(value);
            }
        });
        assertThat(listDataKeys()).containsAll(oldKeys);
        assertThat(verifyStorage().problems()).isEmpty();

        history.setRetention(null);
        collectUntilOnlyRemain(Set.of());
        assertFailsWith(
                SqlState.SNAPSHOT_TOO_OLD, () -> history.acquireSnapshot(Collections.min(valuesByVersion.keySet())));
    }

    @Test
    void restartedCollectorDeletesWhatWasDeadAtTheFloor() {
        Set<String> oldKeys = listReferencedKeys();
        rewriteTable(1);
        long revokedVersion = atMaintenance.database.revokeUploads(RevokedUploads.newBuilder()
                .setHorizonVersion(atMaintenance.putCounter(0, 1))
                .build());
        trimLogKeepingFiles(revokedVersion);
        atEtl.database.getHistory().setRetention(Duration.ofHours(1));
        Set<String> retainedKeys = listReferencedKeys();
        rewriteTable(2);

        collectUntilOnlyRemain(retainedKeys);

        assertThat(listDataKeys()).doesNotContainAnyElementsOf(oldKeys);
    }

    @Test
    void keepsChunksOfRetainedCheckpointsIfOnlyADuplicateOfTheFloorManifestExists() {
        assertRetainedChunksSurviveMissingFloorManifest(false);
    }

    @Test
    @KnownIssue(failurePattern = "chunks of the retained checkpoint")
    void keepsChunksOfRetainedCheckpointsIfTheRootNeverNamedTheManifestAboveAMissingOne() {
        assertRetainedChunksSurviveMissingFloorManifest(true);
    }

    private void assertRetainedChunksSurviveMissingFloorManifest(boolean isNextManifestUnnamed) {
        ManifestLog log = openLog(atOwner);
        waitForCheckpoint(atMaintenance.compactTable());
        trimLogKeepingFiles(atMaintenance.putCounter(100, 1));
        LogRoot floorRoot = log.readRoot();
        LogHead floor = new HistoryReader(log, createTableStorage(store)).readVersion(floorRoot.floorVersion());
        var _ = Checkpoints.exportCheckpoint(log, floor, store::putObject);
        atEtl.database.getHistory().setRetention(Duration.ofHours(1));
        waitForCheckpoint(atMaintenance.putCounter(101, 1));
        if (isNextManifestUnnamed) {
            HistoryReader history = new HistoryReader(log, createTableStorage(store));
            LogHead next = history.readVersion(log.readRoot().checkpointVersion());
            waitForCheckpoint(atMaintenance.putCounter(103, 1));
            // The result is that of an owner that wrote all chunks anew, and stopped before it updated the root.
            store.deleteObjects(history.listCheckpointKeys(floor.getVersion() + 1, next.getVersion()));
            var _ = Checkpoints.exportCheckpoint(log, next, store::putObject);
        }
        List<String> retainedKeys = Checkpoints.listChunks(log, log.readRoot()).stream()
                .map(ObjectReference::getKey)
                .toList();
        assertThat(retainedKeys).anyMatch(key -> ManifestLog.findKeyVersion(key).orElseThrow() < floor.getVersion());
        rewriteTable(1);
        waitForCheckpoint(atMaintenance.putCounter(102, 1));
        store.deleteObject(floorRoot.checkpointKey());

        waitUntil(() -> {
            collector.collectGarbage();
            return new HistoryReader(log, createTableStorage(store))
                    .listCheckpointKeys(0, floor.getVersion() - 1)
                    .isEmpty();
        });

        assertThat(listKeys(log.getCheckpointPrefix()))
                .as("chunks of the retained checkpoint")
                .containsAll(retainedKeys);
    }

    private void waitForCheckpoint(long version) {
        waitUntil(() -> openLog(atOwner).readRoot().checkpointVersion() >= version);
    }

    private void trimLogKeepingFiles(long version) {
        waitForCheckpoint(version);
        openLog(atOwner).updateRoot(root -> root.raiseFloor(root.checkpointVersion(), Duration.ZERO));
    }

    private void restoreTable(PinnedSnapshot past) {
        try (PinnedSnapshot snapshot = atEtl.database.acquireSnapshot(0, true)) {
            atEtl.commitWorkspace(CounterTable.stageRestore(snapshot, past));
        }
    }

    private void rewriteTable(long value) {
        atMaintenance.readCounters();
        atMaintenance.putRange(0, 10, value);
        atMaintenance.compactTable();
    }

    /** Pauses the node until its pins have expired and everything that they held is deleted. */
    private void expirePinsOfEtl() {
        etl.store.injectAlways(Operation.WRITE, "catalog/pins/", FaultyStore.LOSE_REQUEST);
        rewriteTable(1);
        collector.collectGarbage();
        maintenance.advanceClock(GarbageCollector.PIN_TIMEOUT);
        // The other nodes' pins have not changed on the collector's clock either, which this commit corrects.
        rewriteTable(2);
        collectUntilOnlyRemain(Set.of());
        etl.store.clearFaults();
    }

    private void collectUntilOnlyRemain(Set<String> extraKeys) {
        Set<String> expectedKeys = listReferencedKeys();
        expectedKeys.addAll(extraKeys);
        waitUntilAsserted(() -> {
            collector.collectGarbage();
            assertThat(listDataKeys()).isEqualTo(expectedKeys);
        });
    }

    private Set<String> listDataKeys() {
        return new TreeSet<>(listKeys(openLog(atOwner).getDataPrefix()));
    }

    private Set<String> listReferencedKeys() {
        try (PinnedSnapshot snapshot = atMaintenance.database.acquireSnapshot(0, true)) {
            return snapshot.getState().listObjects().stream()
                    .map(ObjectReference::getKey)
                    .collect(Collectors.toCollection(TreeSet::new));
        }
    }
}
