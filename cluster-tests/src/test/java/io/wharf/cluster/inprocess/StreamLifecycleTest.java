package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.Role;
import io.wharf.catalog.ScramVerifier;
import io.wharf.commit.CommitService;
import io.wharf.commit.Database;
import io.wharf.commit.DatabaseHistory;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.PositionStates;
import io.wharf.commit.log.HistoryReader;
import io.wharf.commit.log.ManifestLog;
import io.wharf.common.SqlState;
import io.wharf.data.SchemaChange;
import io.wharf.data.ViewDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.maintenance.collection.GarbageCollector;
import io.wharf.maintenance.collection.StorageVerifier;
import io.wharf.store.ObjectStore;
import io.wharf.table.checkpoint.TablePosition;
import io.wharf.table.proto.ChangePosition;
import io.wharf.table.state.ChangePositions;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableState;
import io.wharf.table.write.Workspace;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The position of a stream through garbage collection, its retention, erasure and backups. */
class StreamLifecycleTest extends InProcessCluster {
    private static final int ROW_COUNT = 100;

    private InProcessNode node;
    private InProcessEngine engine;
    private CounterTable counters;
    private GarbageCollector collector;
    private List<String> originalFileKeys;

    @BeforeEach
    void createStream() {
        catalog.putRole(new Role("admin", true, ScramVerifier.createFromPassword("secret")));
        node = startNode("ingest-0");
        counters = node.createCounters(DATABASE);
        counters.putRange(0, ROW_COUNT, 1);
        counters.compactTable();
        originalFileKeys = listKeysWithSuffix(".parquet");
        engine = new InProcessEngine(node);
        engine.executeString(DATABASE, "CREATE STREAM s ON TABLE counters retention = '2 hours'");
        collector = new GarbageCollector(node.service, Duration.ZERO);
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void needsNoImageWhileItsTableIsUnchanged() {
        trimLog(node, counters, counters.compactTable());
        assertThat(listKeysWithSuffix(".image")).isEmpty();
        counters.putRange(0, ROW_COUNT, 2);
        assertOriginalRows(startNode("etl-0").service);
    }

    @Test
    void keepsErasedRowsOnlyUntilTheyAreConsumed() {
        counters.putRange(0, ROW_COUNT, 2);
        engine.executeString(DATABASE, "VACUUM FULL counters");
        trimLog(node, counters, counters.compactTable());
        collector.collectGarbage();
        assertThat(listKeysWithSuffix(".image")).isNotEmpty();
        assertOriginalRows(startNode("etl-0").service);

        engine.executeString(DATABASE, "ALTER STREAM s ADVANCE");
        collectOriginalFiles();
    }

    @Test
    void becomesStaleAfterItsRetention() {
        counters.putRange(0, ROW_COUNT, 2);
        trimLog(node, counters, counters.compactTable());
        // A clock step or a long stop alone does not end the retention.
        node.setWallClockOffset(Duration.ofHours(3));
        trimLog(node, counters, counters.putCounter(0, 3));
        assertThat(readPosition().getIsStale()).isFalse();

        node.advanceClock(Duration.ofHours(1));
        collectOriginalFiles();
        assertThat(readPosition().getIsStale()).isTrue();
        assertFailsWith(SqlState.SNAPSHOT_TOO_OLD, () -> engine.executeString(DATABASE, "ALTER STREAM s ADVANCE"));
        engine.executeString(DATABASE, "CREATE OR REPLACE STREAM s ON TABLE counters");
        assertThat(readPosition().getIsStale()).isFalse();
    }

    @Test
    void expiresWithinADayOfAnErasure() {
        engine.executeString(DATABASE, "CREATE OR REPLACE STREAM s ON TABLE counters");
        trimLog(node, counters, counters.putRange(0, ROW_COUNT, 2));
        long dayMicros = TimeUnit.DAYS.toMicros(1);
        DatabaseHistory history = counters.database.getHistory();
        assertThat(readPosition().getExpiryMicros()).isGreaterThan(history.readClockMicros() + 13 * dayMicros);
        engine.executeString(DATABASE, "VACUUM FULL counters");
        collectUntil(() -> readPosition().getExpiryMicros() <= history.readClockMicros() + dayMicros);
        assertOriginalRows(node.service);
    }

    @Test
    void keepsTheMoveOfAConsumerThatOvertakesTheCollector() {
        long version = counters.putRange(0, ROW_COUNT, 2);
        AtomicBoolean hasAdvanced = new AtomicBoolean();
        node.store.injectOnce(FaultyStore.Operation.WRITE, ".image", request -> {
            engine.executeString(DATABASE, "ALTER STREAM s ADVANCE");
            hasAdvanced.set(true);
            return request.get();
        });
        trimLog(node, counters, version);
        assertThat(hasAdvanced).isTrue();
        assertThat(readPosition().getVersion()).isGreaterThanOrEqualTo(version);
    }

    @Test
    void keepsTheRowsOfAReaderAfterThePositionHasMoved() {
        counters.putRange(0, ROW_COUNT, 2);
        counters.compactTable();
        try (PinnedSnapshot snapshot = counters.database.acquireSnapshot(0, true)) {
            PositionStates.PinnedTable table = acquireTable(counters.database, snapshot);
            engine.executeString(DATABASE, "ALTER STREAM s ADVANCE");
            for (int round = 0; round < 3; round++) {
                trimLog(node, counters, counters.putCounter(0, round));
            }
            assertThat(listKeysWithSuffix(".parquet")).containsAll(originalFileKeys);
            table.release().run();
        }
    }

    @Test
    void savesAnImageIfItIsCreatedAfterTheLogWasTrimmed() {
        engine.executeString(DATABASE, "DROP STREAM s");
        try (PinnedSnapshot snapshot = counters.database.acquireSnapshot(0, true)) {
            DatabaseState state = snapshot.getState();
            Workspace creation = Workspace.begin(state)
                    .applySchemaChanges(List.of(new SchemaChange.CreateRelation(
                            new ViewDefinition(99, "public", "s", List.of(), "", List.of()))))
                    .movePosition(
                            new ChangePositions.Key(99, CounterTable.TABLE_ID),
                            new TablePosition(state.getUploadScope(), state, CounterTable.TABLE_ID, 0));
            counters.putRange(0, ROW_COUNT, 2);
            long version = counters.compactTable();
            collectUntil(() -> openLog(counters).readRoot().floorVersion() >= version);
            counters.commitWorkspace(creation);
        }
        // The collector has marked the original files as garbage, and only the pin has kept them.
        for (int round = 0; round < 3; round++) {
            long version = counters.putCounter(0, round);
            collectUntil(() -> openLog(counters).readRoot().floorVersion() >= version);
        }
        assertOriginalRows(startNode("etl-0").service);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsItsChangesInABackup(boolean hasImage) throws IOException {
        counters.putRange(0, ROW_COUNT, 2);
        long version = counters.compactTable();
        if (hasImage) {
            trimLog(node, counters, version);
        }
        assertThat(readPosition().hasImage()).isEqualTo(hasImage);
        ObjectStore restored = restoreFromBackup();

        String databaseId = new Catalog(restored)
                .readTopology()
                .findDatabase(DATABASE)
                .orElseThrow()
                .id();
        DatabaseState state = StorageVerifier.replayWholeLog(
                        new ManifestLog(restored, databaseId), createTableStorage(restored))
                .state();
        assertOriginalRows(HistoryReader.readImage(
                state.getUploadScope(), state.getPositions().listImages().getFirst()));

        restored.deleteObject(originalFileKeys.getFirst());
        assertThat(new StorageVerifier(restored, createTableStorage(restored))
                        .verifyCluster()
                        .problems())
                .singleElement()
                .asString()
                .contains(originalFileKeys.getFirst());
    }

    private void assertOriginalRows(CommitService service) {
        Database database = service.openDatabase(DATABASE);
        try (PinnedSnapshot snapshot = database.acquireSnapshot(0, true)) {
            PositionStates.PinnedTable table = acquireTable(database, snapshot);
            assertOriginalRows(table.state());
            table.release().run();
        }
        assertThat(verifyStorage().problems()).isEmpty();
    }

    private static PositionStates.PinnedTable acquireTable(Database database, PinnedSnapshot snapshot) {
        return database.getPositionStates()
                .acquireTable(
                        snapshot.getState(),
                        Iterables.getOnlyElement(
                                snapshot.getState().getPositions().asMap().keySet()))
                .orElseThrow();
    }

    private static void assertOriginalRows(DatabaseState state) {
        TableState table = state.getTableState(CounterTable.TABLE_ID);
        RowBatch rows = Iterables.getOnlyElement(table.getTree().listSegments())
                .loadLiveRows(table.getDefinition().columns(), 0);
        assertThat(IntStream.range(0, rows.rowCount()).mapToObj(rows.getColumn(1)::getValue))
                .hasSize(ROW_COUNT)
                .containsOnly(1L);
    }

    private ChangePosition readPosition() {
        try (PinnedSnapshot snapshot = counters.database.acquireSnapshot(0, true)) {
            return Iterables.getOnlyElement(
                    snapshot.getState().getPositions().asMap().values());
        }
    }

    private void collectOriginalFiles() {
        collectUntil(() -> Collections.disjoint(listKeysWithSuffix(".parquet"), originalFileKeys)
                && listKeysWithSuffix(".image").isEmpty());
    }

    private void collectUntil(BooleanSupplier condition) {
        waitUntil(() -> {
            collector.collectGarbage();
            return condition.getAsBoolean();
        });
    }

    private List<String> listKeysWithSuffix(String suffix) {
        return listKeys("").stream().filter(key -> key.endsWith(suffix)).toList();
    }
}
