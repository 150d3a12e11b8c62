package io.wharf.executor.distributed;

import io.wharf.common.memory.MemoryPool;
import java.time.Duration;

/**
 * When and how a scan or a write is split.
 *
 * @param minRowCount the fewest rows, after pruning, of a scan that is split
 * @param maxResultBytes the heap size of all partial results of a query that starts alone; above it, the query runs on one node
 * @param pingTimeout how long a worker may leave a ping unanswered before its part runs elsewhere
 * @param minStragglerTimeout the least time that the slower half of the parts gets after the faster half has ended
 * @param writeSlotCount the tasks of one write that a node runs at a time
 */
public record ScanSettings(
        String nodeId,
        String groupName,
        long minRowCount,
        long maxResultBytes,
        Duration pingTimeout,
        Duration minStragglerTimeout,
        int writeSlotCount) {
    public static ScanSettings createDefault(String nodeId, String groupName, long minRowCount) {
        return new ScanSettings(
                nodeId,
                groupName,
                minRowCount,
                MemoryPool.HEAP.getHeapBytes() / 16,
                Duration.ofSeconds(3),
                Duration.ofSeconds(15),
                Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8));
    }
}
