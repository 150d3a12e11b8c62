package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.wharf.catalog.Role;
import io.wharf.catalog.ScramVerifier;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.maintenance.MaintenanceService;
import io.wharf.maintenance.collection.GarbageCollector;
import io.wharf.maintenance.collection.StorageVerifier;
import io.wharf.store.ObjectStore;
import io.wharf.table.index.IndexSize;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The parts of stored indexes are built, retained, collected, verified, backed up and erased like data files. */
class IndexLifecycleTest extends InProcessCluster {
    private static final long SECRET = 0x4B71377857327A5AL;

    private InProcessNode node;
    private InProcessEngine engine;
    private CounterTable counters;
    private GarbageCollector collector;

    @BeforeEach
    void createIndex() {
        catalog.putRole(new Role("admin", true, ScramVerifier.createFromPassword("secret")));
        node = startNode("ingest-0");
        counters = node.createCounters(DATABASE);
        counters.putCounter(1, SECRET);
        counters.putCounter(2, 2);
        counters.compactTable();
        engine = new InProcessEngine(node);
        executeString("CREATE INDEX by_value ON counters (value)");
        collector = new GarbageCollector(node.service, Duration.ZERO);
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void erasesDeletedKeysAfterVacuum() {
        assertThat(listPartKeys()).anyMatch(this::containsSecret);
        counters.putCounter(1, 1);

        executeString("VACUUM FULL counters");

        collectUntilAsserted(() -> assertThat(listPartKeys()).isNotEmpty().noneMatch(this::containsSecret));
        assertThat(verifyStorage().problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"REINDEX TABLE counters", "CREATE UNIQUE INDEX ON counters (value)"})
    void erasesKeysThatAreDeletedAndVacuumedDuringABuild(String sql) {
        AtomicBoolean hasVacuumed = new AtomicBoolean();
        try (InProcessEngine otherEngine = new InProcessEngine(startNode("ingest-1"))) {
            node.store.injectOnce(FaultyStore.Operation.WRITE, ".index", request -> {
                counters.putCounter(1, 1);
                otherEngine.executeString(DATABASE, "VACUUM FULL counters");
                hasVacuumed.set(true);
                return request.get();
            });
            executeString(sql);
        }

        assertThat(hasVacuumed).isTrue();
        collectUntilAsserted(() -> assertThat(listPartKeys()).isNotEmpty().noneMatch(this::containsSecret));
        assertThat(measureIndexes()).isNotEmpty().allMatch(size -> size.entryCount() == 2);
        assertThat(verifyStorage().problems()).isEmpty();
    }

    @Test
    void keepsPartsWhileACloneOrAPinNeedsThem() {
        List<String> sharedKeys = listPartKeys();
        executeString("CREATE TABLE copy CLONE counters");
        assertThat(listPartKeys()).isEqualTo(sharedKeys);
        executeString("REINDEX TABLE counters");
        executeString("DROP INDEX by_value");
        collectUntilAsserted(() -> assertThat(listPartKeys()).isEqualTo(sharedKeys));

        try (PinnedSnapshot _ = counters.database.acquireSnapshot(0, true)) {
            executeString("DROP TABLE copy");
            executeString("CREATE INDEX by_value ON counters (value)");
            executeString("DROP INDEX by_value");
            collectUntilAsserted(() -> assertThat(listPartKeys()).isEqualTo(sharedKeys));
        }
        collectUntilAsserted(() -> assertThat(listPartKeys()).isEmpty());
    }

    @Test
    void restoresPartsFromABackupAndReportsADamagedOne() throws IOException {
        ObjectStore restored = restoreFromBackup();

        String key = listPartKeys().getFirst();
        restored.putObject(key, restored.getObject(key).orElseThrow().content().substring(1));

        assertThat(new StorageVerifier(restored, createTableStorage(restored))
                        .verifyCluster()
                        .problems())
                .singleElement()
                .asString()
                .contains(key);
    }

    @Test
    void leavesAFailedBuildToMaintenance() {
        List<String> earlierKeys = listPartKeys();
        node.store.injectAlways(FaultyStore.Operation.WRITE, ".index", FaultyStore.LOSE_REQUEST);
        executeString("CREATE INDEX ON counters ((value / 2))");
        assertThat(listPartKeys()).isEqualTo(earlierKeys);
        node.store.clearFaults();

        try (MaintenanceService _ = MaintenanceService.start(node.service)) {
            waitUntilAsserted(() -> assertThat(measureIndexes()).hasSize(2).allMatch(size -> size.entryCount() == 2));
        }
    }

    private List<IndexSize> measureIndexes() {
        try (PinnedSnapshot pin = counters.database.acquireSnapshot(0, true)) {
            long tableId = pin.getState()
                    .getCatalog()
                    .findRelation("public", "counters")
                    .orElseThrow()
                    .id();
            return IndexSize.measureIndexes(pin.getState().getTable(tableId));
        }
    }

    private void executeString(String sql) {
        engine.executeString(DATABASE, sql);
    }

    private void collectUntilAsserted(Runnable assertion) {
        waitUntilAsserted(() -> {
            collector.collectGarbage();
            assertion.run();
        });
    }

    private List<String> listPartKeys() {
        return listKeys("").stream().filter(key -> key.endsWith(".index")).toList();
    }

    private boolean containsSecret(String key) {
        return Bytes.indexOf(store.getObject(key).orElseThrow().content().toByteArray(), Longs.toByteArray(SECRET))
                >= 0;
    }
}
