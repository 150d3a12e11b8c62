package io.wharf.commit.replica;

import io.wharf.commit.log.StateLimit;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import java.util.Collection;
import java.util.LongSummaryStatistics;
import java.util.function.Supplier;

/**
 * One replica's share of the limit of a node's unflushed rows and metadata. Above {@link #getMaxBytes}, the largest of
 * {@code replicas} stop growing, and somewhat above it, all do.
 *
 * @param account has the size of {@code replicas} as of the last periodic update, and the limit of {@link Priority#FOLLOWED}
 */
record ReplicaHeapLimit(
        String databaseId, Collection<Replica> replicas, MemoryAccount account, Supplier<Priority> prioritySupplier)
        implements StateLimit {
    enum Priority {
        FOLLOWED,
        /** The writes of all nodes may depend on this replica, so its limit is higher by half. */
        REQUIRED,
        /** No other node can own or flush the database, so its unflushed rows are spilled instead of refused. */
        LAST_RESORT,
        /** The node is the owner, and limits the commits instead. */
        UNLIMITED
    }

    /** The replicas are summed only when one grows past a multiple of this fraction of the limit. */
    private static final int CHECK_COUNT = 1024;

    @Override
    public long getMaxBytes() {
        return computeMaxBytes(prioritySupplier.get());
    }

    private long computeMaxBytes(Priority priority) {
        return switch (priority) {
            case FOLLOWED -> account.getLimitBytes();
            case REQUIRED -> account.getLimitBytes() / 2 * 3;
            case LAST_RESORT -> account.getLimitBytes() / 8 * 13;
            case UNLIMITED -> Long.MAX_VALUE;
        };
    }

    @Override
    public boolean spillsRows(long sizeBytes) {
        return prioritySupplier.get() == Priority.LAST_RESORT
                && measureOthers().getSum() + sizeBytes > Math.min(account.getLimitBytes(), getPoolLimitBytes()) / 2;
    }

    private long getPoolLimitBytes() {
        return account.getUsedBytes() + account.getGrantableBytes();
    }

    private LongSummaryStatistics measureOthers() {
        return replicas.stream()
                .filter(replica -> !replica.getDatabaseId().equals(databaseId))
                .mapToLong(replica -> replica.getFollower().getResidentBytes())
                .summaryStatistics();
    }

    @Override
    public void checkGrowth(long oldBytes, long newBytes) {
        long stepBytes = Math.ceilDiv(account.getLimitBytes(), CHECK_COUNT);
        if (newBytes / stepBytes <= oldBytes / stepBytes) {
            return;
        }
        Priority priority = prioritySupplier.get();
        if (priority == Priority.UNLIMITED) {
            return;
        }
        // The writes of other nodes must not depend on this node's sessions, so only a follower yields to a full pool.
        long maxBytes = Math.min(
                computeMaxBytes(priority), priority == Priority.FOLLOWED ? getPoolLimitBytes() : Long.MAX_VALUE);
        long marginBytes = account.getLimitBytes() / (priority == Priority.FOLLOWED ? 4 : 8);
        LongSummaryStatistics otherBytes = measureOthers();
        long totalBytes = otherBytes.getSum() + newBytes;
        if (totalBytes > (2 * newBytes >= otherBytes.getMax() ? maxBytes : maxBytes + marginBytes)) {
            throw new WharfException(
                    SqlState.INSUFFICIENT_RESOURCES,
                    "the unflushed rows and metadata of the databases in use exceed this node's limit of %d bytes; retry later, or increase its heap"
                            .formatted(maxBytes));
        }
    }
}
