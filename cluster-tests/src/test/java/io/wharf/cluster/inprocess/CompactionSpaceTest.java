package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.maintenance.MaintenanceService;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreFullException;
import io.wharf.table.DataFile;
import io.wharf.table.TableStorage;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compactions of a table whose files end at the writer's byte limit, with few enough rows to be merged. */
class CompactionSpaceTest extends InProcessCluster {
    private static final int FILE_COUNT = 5;
    /** These rows fill 8 MiB, the byte limit of a file while the write buffer is half full. */
    private static final int FILE_ROW_COUNT = 1 << 19;

    private InProcessNode node;
    private CounterTable table;

    @Override
    TableStorage.Options createStorageOptions(Path storageDirectory) {
        return new TableStorage.Options(storageDirectory, 256L << 20, 2, 8L << 20, 8192, 8192, 8 * FILE_ROW_COUNT);
    }

    @BeforeEach
    void loadTable() {
        node = startNode("ingest-0");
        table = node.createCounters(DATABASE);
        for (long index = 0; index < FILE_COUNT; index++) {
            table.putRange(index * FILE_ROW_COUNT, FILE_ROW_COUNT, 1);
        }
    }

    @Test
    void keepsByteLimitedFilesAfterARestart() throws InterruptedException {
        List<String> loadedKeys = listFileKeys();
        try (MaintenanceService _ = MaintenanceService.start(node.service)) {
            waitUntil(() -> Collections.disjoint(listFileKeys(), loadedKeys));
            assertFilesRemain(listFileKeys(), "the files before the restart");
        }
        List<String> compactedKeys = listFileKeys();
        assertThat(compactedKeys).hasSize(FILE_COUNT);

        try (MaintenanceService _ = MaintenanceService.start(node.service)) {
            assertFilesRemain(compactedKeys, "the files after the restart");
        }
    }

    @Test
    void acceptsABulkWriteAfterACompactionThatDidNotFit() {
        long capacityBytes = sumDataBytes() * (FILE_COUNT + 3) / FILE_COUNT;
        AtomicBoolean hasRefusedUpload = new AtomicBoolean();
        node.store.injectAlways(FaultyStore.Operation.WRITE, openLog(table).getDataPrefix(), request -> {
            synchronized (store) {
                if (sumDataBytes() >= capacityBytes) {
                    hasRefusedUpload.set(true);
                    throw new StoreFullException("injected");
                }
                return request.get();
            }
        });
        table.putRange(-FILE_ROW_COUNT, CounterTable.BULK_ROW_COUNT, 1);
        long committedBytes = sumDataBytes();

        try (MaintenanceService _ = MaintenanceService.start(node.service)) {
            waitUntil(hasRefusedUpload::get);
            // The collector would take over 2 minutes.
            waitUntilAsserted(() -> assertThat(sumDataBytes()).isEqualTo(committedBytes));
            // The next attempt fills storage again while it runs.
            waitUntilAsserted(() -> table.putRange(-2L * FILE_ROW_COUNT, CounterTable.BULK_ROW_COUNT, 1));
        }
        assertThat(verifyStorage().problems()).isEmpty();
    }

    private void assertFilesRemain(List<String> expectedKeys, String description) throws InterruptedException {
        for (int pollCount = 0; pollCount < 50; pollCount++) {
            Thread.sleep(100);
            assertThat(listFileKeys()).as(description).isEqualTo(expectedKeys);
        }
    }

    private List<String> listFileKeys() {
        try (PinnedSnapshot snapshot = table.acquireSnapshot()) {
            return CounterTable.listSealedSegments(snapshot, true).stream()
                    .map(segment -> ((DataFile) segment.data()).getObjectKey())
                    .toList();
        }
    }

    private long sumDataBytes() {
        return store.listAllObjects(openLog(table).getDataPrefix()).stream()
                .mapToLong(ObjectStore.ObjectSummary::sizeBytes)
                .sum();
    }
}
