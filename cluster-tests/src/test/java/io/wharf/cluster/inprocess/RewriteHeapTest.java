package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.maintenance.MaintenanceService;
import io.wharf.table.MemoryRows;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

/** A compaction can run for long, while flushes replace the unflushed rows of its snapshot many times. */
class RewriteHeapTest extends InProcessCluster {
    private static final int FILE_ROW_COUNT = 90_000;

    @Test
    void compactionDoesNotRetainFlushedRows() {
        InProcessNode node = startNode("ingest-0");
        CounterTable table = node.createCounters(DATABASE);
        table.putRange(-900, 900, 1);
        WeakReference<Object> tailBuffer = createTailReference(table);
        for (long index = 0; index < 4; index++) {
            table.putRange(index * FILE_ROW_COUNT, FILE_ROW_COUNT, 1);
        }
        Gate upload = new Gate();
        node.store.injectOnce(FaultyStore.Operation.WRITE, ".parquet", request -> {
            upload.passGate();
            return request.get();
        });
        try (MaintenanceService _ = MaintenanceService.start(node.service)) {
            upload.awaitArrival();
            table.sealTail();
            waitUntilAsserted(() -> {
                System.gc();
                assertThat(tailBuffer.refersTo(null))
                        .as("the flushed rows are unreachable")
                        .isTrue();
            });
        } finally {
            upload.openGate();
        }
    }

    private static WeakReference<Object> createTailReference(CounterTable table) {
        try (PinnedSnapshot snapshot = table.acquireSnapshot()) {
            long tableId = snapshot.getState()
                    .getCatalog()
                    .getRelations()
                    .iterator()
                    .next()
                    .id();
            MemoryRows rows = (MemoryRows)
                    snapshot.getState().getTable(tableId).getTail().getFirst().data();
            return new WeakReference<>(rows.getBufferIdentity());
        }
    }
}
