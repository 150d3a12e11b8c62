package io.wharf.engine.admission;

import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import java.time.Duration;

/**
 * The bounds on one node's writes.
 *
 * @param maxBulkStatementCount how many bulk statements run at once
 * @param bulkQueueTimeout how long a further bulk statement waits before error 53000
 * @param maxBufferedBytes the heap for uncommitted small writes and RETURNING rows, over all sessions
 * @param maxQueuedBytes the heap for the computed rows of bulk statements that wait for a permit
 */
public record WriteLimits(
        int maxBulkStatementCount, Duration bulkQueueTimeout, long maxBufferedBytes, long maxQueuedBytes) {
    private static final long HEAP_BYTES_PER_BULK_STATEMENT = 1L << 30;

    public WriteLimits(int maxBulkStatementCount, Duration bulkQueueTimeout, long maxBufferedBytes) {
        this(maxBulkStatementCount, bulkQueueTimeout, maxBufferedBytes, MemoryUse.QUEUED_CHANGES.getLimitBytes());
    }

    public static WriteLimits createDefault() {
        long heapBytes = MemoryPool.HEAP.getHeapBytes();
        int bulkStatementCount = Math.clamp(heapBytes / HEAP_BYTES_PER_BULK_STATEMENT, 2, 16);
        return new WriteLimits(bulkStatementCount, Duration.ofSeconds(60), MemoryUse.SMALL_WRITES.getLimitBytes());
    }
}
