package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.maintenance.MaintenanceService;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A flush during which two nodes have exited does not pass to a third one. */
class SuspendedTaskTest extends InProcessCluster {
    @Test
    void suspendsOnlyThatFlushAndRetriesItLater() {
        InProcessNode owner = startNode("ingest-0");
        startNode("other-0");
        CounterTable suspended = owner.createCounters(DATABASE);
        CounterTable healthy = owner.createCounters("healthy");
        suspended.putRange(0, 900, 1);
        suspended.sealTail();
        for (String nodeId : List.of("maintenance-0", "etl-0")) {
            InProcessNode node = startNode(nodeId);
            Gate upload = node.store.pauseBefore(FaultyStore.Operation.WRITE, ".parquet");
            try (MaintenanceService _ = MaintenanceService.start(node.service)) {
                upload.awaitArrival();
                node.killNode();
                evictNode(node, owner);
            } finally {
                upload.openGate();
            }
        }
        healthy.putRange(0, 900, 1);
        healthy.sealTail();

        InProcessNode successor = startNode("maintenance-1");
        try (MaintenanceService _ = MaintenanceService.start(successor.service)) {
            waitUntil(() -> readTailBytes(healthy) == 0);
            waitUntilAsserted(() -> assertThat(catalog.listSuspendedTasks())
                    .singleElement()
                    .asString()
                    .contains("A flush of table", "maintenance-0, etl-0"));
            assertThat(readTailBytes(suspended)).isPositive();
            assertThat(suspended.readCounters()).hasSize(900);

            successor.advanceClock(Duration.ofMinutes(10));
            waitUntil(() -> readTailBytes(suspended) == 0);
            assertThat(catalog.listSuspendedTasks()).isEmpty();
        }
    }

    private static long readTailBytes(CounterTable table) {
        try (PinnedSnapshot snapshot = table.acquireSnapshot()) {
            return snapshot.getState().getTailBytes();
        }
    }
}
