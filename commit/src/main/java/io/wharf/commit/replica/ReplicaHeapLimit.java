package io.wharf.commit.replica;

import io.wharf.commit.log.StateLimit;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.Collection;
import java.util.LongSummaryStatistics;
import java.util.function.Supplier;

/**
 * One replica's share of the limit of a node's unflushed rows and deletion masks. Above {@link #getMaxBytes}, the largest of
 * {@code replicas} stop growing, and somewhat above it, all do.
 *
 * @param followerMaxBytes the limit of {@link Priority#FOLLOWED}
 */
record ReplicaHeapLimit(
        String databaseId, Collection<Replica> replicas, long followerMaxBytes, Supplier<Priority> prioritySupplier)
        implements StateLimit {
    enum Priority {
        FOLLOWED,
        /** The writes of all nodes may depend on this replica, so its limit is higher by half. */
        REQUIRED,
        UNLIMITED
    }

    /** The replicas are summed only when one grows past a multiple of {@code followerMaxBytes / CHECK_COUNT}. */
    private static final int CHECK_COUNT = 1024;

    @Override
    public long getMaxBytes() {
        return computeMaxBytes(prioritySupplier.get());
    }

    private long computeMaxBytes(Priority priority) {
        return switch (priority) {
            case FOLLOWED -> followerMaxBytes;
            case REQUIRED -> followerMaxBytes / 2 * 3;
            case UNLIMITED -> Long.MAX_VALUE;
        };
    }

    @Override
    public void checkGrowth(long oldBytes, long newBytes) {
        long stepBytes = Math.ceilDiv(followerMaxBytes, CHECK_COUNT);
        if (newBytes / stepBytes <= oldBytes / stepBytes) {
            return;
        }
        Priority priority = prioritySupplier.get();
        if (priority == Priority.UNLIMITED) {
            return;
        }
        long maxBytes = computeMaxBytes(priority);
        long marginBytes = followerMaxBytes / (priority == Priority.FOLLOWED ? 4 : 8);
        LongSummaryStatistics otherBytes = replicas.stream()
                .filter(replica -> !replica.getDatabaseId().equals(databaseId))
                .mapToLong(replica -> replica.getHead().state().getResidentBytes())
                .summaryStatistics();
        long totalBytes = otherBytes.getSum() + newBytes;
        if (totalBytes > (2 * newBytes >= otherBytes.getMax() ? maxBytes : maxBytes + marginBytes)) {
            throw new WharfException(
                    SqlState.INSUFFICIENT_RESOURCES,
                    "the unflushed rows and deletion masks of the databases in use exceed this node's limit of %d bytes; retry later, or increase its heap"
                            .formatted(maxBytes));
        }
    }
}
