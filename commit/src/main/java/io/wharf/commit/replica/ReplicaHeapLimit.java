package io.wharf.commit.replica;

import io.wharf.commit.log.StateLimit;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.Collection;
import java.util.LongSummaryStatistics;
import java.util.function.BooleanSupplier;

/**
 * One replica's share of the limit of a node's unflushed rows and deletion masks. Above {@code maxBytes}, the largest of
 * {@code replicas} stop growing, and above five quarters of it, all do.
 */
record ReplicaHeapLimit(String databaseId, Collection<Replica> replicas, long maxBytes, BooleanSupplier isExempt)
        implements StateLimit {
    /** The replicas are summed only when one grows past a multiple of {@code maxBytes / CHECK_COUNT}. */
    private static final int CHECK_COUNT = 1024;

    @Override
    public boolean isEnforced() {
        return !isExempt.getAsBoolean();
    }

    @Override
    public void checkGrowth(long oldBytes, long newBytes) {
        long stepBytes = Math.ceilDiv(maxBytes, CHECK_COUNT);
        if (newBytes / stepBytes <= oldBytes / stepBytes || !isEnforced()) {
            return;
        }
        LongSummaryStatistics otherBytes = replicas.stream()
                .filter(replica -> !replica.getDatabaseId().equals(databaseId))
                .mapToLong(replica -> replica.getHead().state().getResidentBytes())
                .summaryStatistics();
        long totalBytes = otherBytes.getSum() + newBytes;
        if (totalBytes > (2 * newBytes >= otherBytes.getMax() ? maxBytes : maxBytes / 4 * 5)) {
            throw new WharfException(
                    SqlState.INSUFFICIENT_RESOURCES,
                    "the unflushed rows and deletion masks of the databases in use exceed this node's limit of %d bytes; retry later, or increase its heap"
                            .formatted(maxBytes));
        }
    }
}
