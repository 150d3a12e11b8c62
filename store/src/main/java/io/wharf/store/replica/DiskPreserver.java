package io.wharf.store.replica;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Limits the calls of {@link RowStore#preserveDisk} to one for each recovery, which all shards of the node share and may retry.
 * After the first call of a process, a shard causes another only if it has been fully recovered since the previous one.
 */
final class DiskPreserver {
    private final RowStore rows;

    /** By the first slot of a shard, the preservation count before it was last found to be recovered. */
    private final Map<Integer, Long> recoveredCounts = new ConcurrentHashMap<>();

    private volatile long preservationCount;

    DiskPreserver(RowStore rows) {
        this.rows = rows;
    }

    synchronized void preserveDisk(int firstSlot) {
        long count = preservationCount;
        if (recoveredCounts.getOrDefault(firstSlot, 0L) == count) {
            rows.preserveDisk();
            preservationCount = count + 1;
        }
    }

    long getPreservationCount() {
        return preservationCount;
    }

    /** The caller must read {@code countBeforePoll} before it requests the statuses that show the recovery. */
    void markShardRecovered(int firstSlot, long countBeforePoll) {
        recoveredCounts.merge(firstSlot, countBeforePoll, Math::max);
    }
}
