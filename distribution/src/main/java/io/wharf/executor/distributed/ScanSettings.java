package io.wharf.executor.distributed;

import java.time.Duration;

/**
 * When and how a query or a write is distributed.
 *
 * @param minRowCount the fewest rows, after pruning, that a distributed statement reads
 * @param pingTimeout how long a worker may leave a ping unanswered before its tasks run elsewhere
 * @param minStragglerTimeout the least time that a task runs before an idle node starts a copy
 * @param slotCount the tasks of one statement that a node runs at a time
 */
public record ScanSettings(
        String nodeId,
        String groupName,
        long minRowCount,
        Duration pingTimeout,
        Duration minStragglerTimeout,
        int slotCount) {
    ScanSettings withSlotCount(int count) {
        return new ScanSettings(nodeId, groupName, minRowCount, pingTimeout, minStragglerTimeout, count);
    }

    public static ScanSettings createDefault(String nodeId, String groupName, long minRowCount) {
        return new ScanSettings(
                nodeId,
                groupName,
                minRowCount,
                Duration.ofSeconds(3),
                Duration.ofSeconds(3),
                Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8));
    }
}
