package io.wharf.executor.local.cache;

import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.executor.local.vector.Buckets;
import io.wharf.executor.local.vector.Vectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the positions at which a column may hold a given value. A LONG column with a narrow range has a bucket for each
 * value; any other column has hash buckets, so the caller checks the values.
 */
final class EqualityIndex {
    static final EqualityIndex EMPTY = new EqualityIndex(0, false, 0, new Buckets(new int[0], 1));

    private final int rowCount;
    private final boolean direct;
    private final long minimum;
    private final Buckets buckets;

    private EqualityIndex(int rowCount, boolean direct, long minimum, Buckets buckets) {
        this.rowCount = rowCount;
        this.direct = direct;
        this.minimum = minimum;
        this.buckets = buckets;
    }

    /** {@code bounds} is null unless the column is LONG. */
    static EqualityIndex buildIndex(StoredColumn column, @Nullable Bounds bounds) {
        int rowCount = column.size();
        long minimum = bounds == null ? 0 : bounds.minimum();
        long span = bounds == null ? -1 : bounds.maximum() - minimum;
        boolean direct = span >= 0 && span < 2L * rowCount;
        int bucketCount = direct ? (int) span + 1 : Integer.highestOneBit(rowCount);
        int[] bucketIds = new int[rowCount];
        for (int position = 0; position < rowCount; position++) {
            if (column.isNull(position)) {
                bucketIds[position] = -1;
            } else {
                bucketIds[position] = direct
                        ? (int) (column.getLong(position) - minimum)
                        : column.hashValue(position) & (bucketCount - 1);
            }
        }
        return new EqualityIndex(rowCount, direct, minimum, new Buckets(bucketIds, bucketCount));
    }

    /** Returns how many leading rows of the segment the index covers. */
    int getRowCount() {
        return rowCount;
    }

    /** Returns a superset of the covered positions that hold value {@code keyIndex} of {@code keys}, which is not NULL. */
    Positions findPositions(ColumnVector keys, int keyIndex) {
        long bucketId = direct
                ? ((LongVector) keys).getLong(keyIndex) - minimum
                : Vectors.hashValue(keys, keyIndex) & (buckets.getBucketCount() - 1);
        if (bucketId < 0 || bucketId >= buckets.getBucketCount()) {
            return Positions.EMPTY;
        }
        return new Positions(buckets.getIndexes(), buckets.getStart((int) bucketId), buckets.getEnd((int) bucketId));
    }

    long getSizeBytes() {
        return buckets.getSizeBytes();
    }
}
