package io.wharf.executor.local.cache;

import io.wharf.common.cost.ReadCosts;
import io.wharf.data.ColumnDefinition;
import io.wharf.table.DataFile;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Decides when the inherited columns of one partial file load. A load reads every page that has a base row, which can be far more than the file's own
 * rows. Until then, queries read the bases of only the rows that they select. Thread-safe.
 */
final class InheritedLoadPolicy {
    /** A load that decodes at most this many base rows for each row counts as an ordinary one. */
    private static final int MAX_ORDINARY_AMPLIFICATION = 4;

    private static final long ESTIMATE_EXPIRY_SECONDS = 10;

    private record Estimate(long baseRowCount, long clockSeconds) {}

    private final DataFile file;
    private final ColumnCache cache;
    private final Map<Integer, Estimate> estimatesByColumnId = new ConcurrentHashMap<>();

    InheritedLoadPolicy(DataFile file, ColumnCache cache) {
        this.file = file;
        this.cache = cache;
    }

    /** {@code readNanos} is the time that recent reads of single rows have taken, for all columns together. */
    boolean isLoadDue(ColumnDefinition column, long readNanos) {
        long clockSeconds = ColumnCache.getClockSeconds();
        Estimate estimate = estimatesByColumnId.get(column.id());
        if (estimate == null || clockSeconds - estimate.clockSeconds > ESTIMATE_EXPIRY_SECONDS) {
            estimate = new Estimate(
                    file.estimateBasePageRows(objectKey -> !cache.hasValues(objectKey, column)), clockSeconds);
            estimatesByColumnId.put(column.id(), estimate);
        }
        long excessRowCount = estimate.baseRowCount - (long) MAX_ORDINARY_AMPLIFICATION * file.getRowCount();
        return excessRowCount * ReadCosts.DECODED_VALUE_NANOS <= readNanos / estimatesByColumnId.size();
    }
}
