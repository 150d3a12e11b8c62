package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.wharf.catalog.ClusterStore;
import io.wharf.catalog.Role;
import io.wharf.catalog.ScramVerifier;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.maintenance.MaintenanceService;
import io.wharf.maintenance.backup.BackupRestorer;
import io.wharf.maintenance.backup.BackupWriter;
import io.wharf.maintenance.backup.BucketLocation;
import io.wharf.maintenance.collection.GarbageCollector;
import io.wharf.maintenance.collection.StorageVerifier;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.table.partial.PartialRowList;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.MemoryChunk;
import io.wharf.table.write.Workspace;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bases of partial rows are retained, verified and backed up while a row inherits from them, and are released and erased afterwards. */
class PartialRowLifecycleTest extends InProcessCluster {
    private static final long SECRET = 0x4B71377857327A5AL;

    private InProcessNode node;
    private CounterTable counters;
    private GarbageCollector collector;
    private String baseKey;

    @BeforeEach
    void createBaseFile() {
        catalog.putRole(new Role("admin", true, ScramVerifier.createFromPassword("secret")));
        node = startNode("ingest-0");
        counters = node.createCounters(DATABASE);
        counters.putCounter(1, SECRET);
        counters.putRange(2, 2, 7);
        counters.compactTable();
        baseKey = Iterables.getOnlyElement(listFileKeys());
        collector = new GarbageCollector(node.service, Duration.ZERO);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsARetiredBaseUntilNoRowInheritsFromIt(boolean flushesRow) throws IOException {
        updateWithoutChange(2);
        if (flushesRow) {
            counters.sealTail();
        }
        String intermediateKey = rewriteSealedSegments();
        var _ = rewriteSealedSegments();
        collectUntilAsserted(() -> assertThat(listFileKeys()).doesNotContain(intermediateKey));
        assertThat(listFileKeys()).contains(baseKey);
        InProcessNode newNode = startNode("etl-0");
        assertThat(new CounterTable(
                                newNode.service.openDatabase(DATABASE),
                                newNode.service.getEnvironment().tableStorage())
                        .readCounters())
                .isEqualTo(Map.of(1L, SECRET, 2L, 7L, 3L, 7L));

        BucketLocation location = new BucketLocation(new InMemoryObjectStore());
        var _ = new BackupWriter(store, createTableStorage(store), location).writeBackup();
        InMemoryObjectStore target = new InMemoryObjectStore();
        new BackupRestorer(location, null).restoreBackup(target);
        ObjectStore restored = ClusterStore.openExisting(target);
        assertThat(new StorageVerifier(restored, createTableStorage(restored))
                        .verifyCluster()
                        .problems())
                .isEmpty();
        restored.putObject(
                baseKey, restored.getObject(baseKey).orElseThrow().content().substring(1));
        assertThat(new StorageVerifier(restored, createTableStorage(restored))
                        .verifyCluster()
                        .problems())
                .singleElement()
                .asString()
                .contains(baseKey);

        counters.putCounter(2, 8);
        counters.compactTable();
        collectUntilAsserted(() -> assertThat(listFileKeys()).doesNotContain(baseKey));
    }

    @Test
    void keepsABaseThatWasGarbageBeforeABulkUpdateCommitted() {
        counters.putRange(10, 20_000, 5);
        String intermediateKey;
        try (PinnedSnapshot pin = counters.acquireSnapshot()) {
            Workspace workspace = CounterTable.stagePartialUpdate(
                    Workspace.begin(pin.getState()),
                    LongStream.range(10, 20_010).toArray(),
                    null);
            try (PinnedSnapshot newer = counters.acquireSnapshot()) {
                counters.database.commitMaintenance(counters.prepareCompaction(newer, true));
            }
            intermediateKey = rewriteSealedSegments();
            var _ = rewriteSealedSegments();
            collectUntilAsserted(() -> assertThat(listFileKeys()).doesNotContain(intermediateKey));
            counters.commitWorkspace(workspace);
        }
        collectUntilAsserted(() -> assertThat(listFileKeys()).doesNotContain(baseKey));
        assertThat(verifyStorage().problems()).isEmpty();
    }

    /** The row is updated again during each rewrite, so no rewrite finds its live version. */
    @Test
    void erasesTheBaseOfARowThatIsUpdatedThroughoutVacuum() {
        assertThat(containsSecret(baseKey)).isTrue();
        updateWithoutChange(2);
        counters.putCounter(1, 1);
        InProcessNode vacuumNode = startNode("etl-0");
        vacuumNode.store.injectAlways(FaultyStore.Operation.WRITE, ".parquet", request -> {
            updateWithoutChange(2);
            return request.get();
        });
        try (InProcessEngine engine = new InProcessEngine(vacuumNode)) {
            engine.executeString(DATABASE, "VACUUM FULL counters");
        }
        collectUntilAsserted(() -> assertThat(listFileKeys()).noneMatch(this::containsSecret));
        assertThat(counters.readCounters()).isEqualTo(Map.of(1L, 1L, 2L, 7L, 3L, 7L));
        assertThat(verifyStorage().problems()).isEmpty();
    }

    @Test
    void aLongTransactionReleasesTheFlushedChunksOfItsBases() {
        int rowCount = 40;
        Workspace workspace = null;
        for (long id = 100; id < 100 + rowCount; id++) {
            counters.putCounter(id, -id);
            try (PinnedSnapshot pin = counters.acquireSnapshot()) {
                workspace = CounterTable.stagePartialUpdate(
                        workspace == null ? Workspace.begin(pin.getState()) : workspace.rebase(pin.getState()),
                        new long[] {id},
                        null);
            }
            counters.compactTable();
        }
        long tableId = Iterables.getOnlyElement(Objects.requireNonNull(workspace)
                        .getSnapshot()
                        .getCatalog()
                        .getRelations())
                .id();
        MemoryChunk staged = (MemoryChunk) workspace
                .getSnapshot()
                .getTable(tableId)
                .getSegments()
                .getLast()
                .data();
        assertThat(Objects.requireNonNullElseGet(staged.findPartialRows(), PartialRowList::new)
                        .listCommittedChunks())
                .hasSizeLessThan(rowCount / 2);
        counters.commitWorkspace(workspace);
        assertThat(counters.readCounters()).containsEntry(100L, -100L).containsEntry(139L, -139L);
    }

    @Test
    void erasesTheBaseOfABulkUpdateThatSpansVacuum() {
        counters.putRange(10, 20_000, 5);
        try (PinnedSnapshot pin = counters.acquireSnapshot();
                InProcessEngine engine = new InProcessEngine(node)) {
            Function<DatabaseState, Workspace> runUpdate = state -> CounterTable.stagePartialUpdate(
                    Workspace.begin(state), LongStream.range(2, 20_010).toArray(), null);
            Workspace workspace = runUpdate.apply(pin.getState());
            counters.putCounter(1, 1);
            engine.executeString(DATABASE, "VACUUM FULL counters");
            assertThatThrownBy(() -> counters.commitWorkspace(workspace))
                    .hasMessageContaining("concurrent VACUUM FULL");
            var _ = counters.database.commitTransaction(workspace, (_, newer) -> runUpdate.apply(newer));
        }
        try (PinnedSnapshot pin = counters.acquireSnapshot()) {
            assertThat(pin.getState().listObjects())
                    .as("the objects after VACUUM FULL")
                    .noneMatch(object -> object.getKey().equals(baseKey));
        }
    }

    @Test
    void materializesABacklogOfLargePartialFiles() {
        int fileRowCount = 530_000;
        counters.putRange(10, 2 * fileRowCount, 5);
        for (long firstId : List.of(10L, 10L + fileRowCount)) {
            try (PinnedSnapshot pin = counters.acquireSnapshot()) {
                counters.commitWorkspace(CounterTable.stagePartialUpdate(
                        Workspace.begin(pin.getState()),
                        LongStream.range(firstId, firstId + fileRowCount).toArray(),
                        null));
            }
        }
        counters.putCounter(11, 6);
        assertThat(hasPartialRows()).isTrue();

        try (MaintenanceService _ = MaintenanceService.start(node.service)) {
            waitUntilAsserted(() -> assertThat(hasPartialRows()).isFalse());
        }
        Map<Long, Long> values = counters.readCounters();
        assertThat(values.size()).isEqualTo(3 + 2 * fileRowCount);
        assertThat(Maps.filterValues(values, value -> value != 5))
                .isEqualTo(Map.of(1L, SECRET, 2L, 7L, 3L, 7L, 11L, 6L));
    }

    private boolean hasPartialRows() {
        try (PinnedSnapshot pin = counters.database.acquireSnapshot(0, true)) {
            return CounterTable.listSealedSegments(pin, true).stream()
                    .anyMatch(segment -> segment.data().isPartial());
        }
    }

    private void updateWithoutChange(long id) {
        try (PinnedSnapshot pin = counters.database.acquireSnapshot(0, true)) {
            counters.commitWorkspace(
                    CounterTable.stagePartialUpdate(Workspace.begin(pin.getState()), new long[] {id}, null));
        }
    }

    /** Returns the key of the new file of the inserted rows. */
    private String rewriteSealedSegments() {
        try (PinnedSnapshot pin = counters.database.acquireSnapshot(0, true)) {
            TransactionChanges changes = counters.prepareCompaction(pin);
            counters.database.commitMaintenance(changes);
            return changes.getRewrites(0).getOutputs(0).getFile().getObject().getKey();
        }
    }

    private void collectUntilAsserted(Runnable assertion) {
        waitUntilAsserted(() -> {
            collector.collectGarbage();
            assertion.run();
        });
    }

    private List<String> listFileKeys() {
        return listKeys("").stream().filter(key -> key.endsWith(".parquet")).toList();
    }

    private boolean containsSecret(String key) {
        return Bytes.indexOf(
                        store.getObject(key).orElseThrow().content().toByteArray(),
                        Longs.toByteArray(Long.reverseBytes(SECRET)))
                >= 0;
    }
}
