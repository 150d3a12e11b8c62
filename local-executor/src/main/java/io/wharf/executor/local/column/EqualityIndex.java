package io.wharf.executor.local.column;

import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.executor.vector.Vectors;

/**
 * Finds the positions at which a column may hold a given value. A LONG column with a narrow range has a bucket for each
 * value; any other column has hash buckets, so the caller checks the values.
 */
public final class EqualityIndex {
    public static final EqualityIndex EMPTY =
            new EqualityIndex(0, false, 0, new PositionBuckets(new int[0], 1, BufferStore.HEAP));

    /** Few values get many more buckets than they need, so that a rare value seldom shares one with a frequent value. */
    private static final long BUCKETS_PER_DISTINCT_VALUE = 64;

    private static final int CHUNK_ROW_COUNT = 4096;

    private final int rowCount;
    private final boolean direct;
    private final long minimum;
    private final PositionBuckets buckets;

    private EqualityIndex(int rowCount, boolean direct, long minimum, PositionBuckets buckets) {
        this.rowCount = rowCount;
        this.direct = direct;
        this.minimum = minimum;
        this.buckets = buckets;
    }

    /** {@code zoneMap} is empty unless the column is LONG. */
    public static EqualityIndex buildIndex(StoredColumn column, ZoneMap zoneMap, BufferStore store) {
        int rowCount = column.size();
        Bounds bounds = zoneMap.getRowCount() == 0 ? Bounds.EMPTY : zoneMap.getBounds(Zone.getRoot(rowCount));
        long span = bounds.maximum() - bounds.minimum();
        boolean direct = bounds.minimum() <= bounds.maximum() && span >= 0 && span < 2L * rowCount;
        int bucketCount = direct
                ? (int) span + 1
                : Integer.highestOneBit(
                        (int) Math.min(rowCount, BUCKETS_PER_DISTINCT_VALUE * column.getMaxDistinctCount()));
        int[] bucketIds = new int[rowCount];
        for (int start = 0; start < rowCount; start += CHUNK_ROW_COUNT) {
            ColumnVector chunk = column.readRange(start, Math.min(rowCount, start + CHUNK_ROW_COUNT));
            for (int index = 0; index < chunk.size(); index++) {
                if (chunk.isNull(index)) {
                    bucketIds[start + index] = -1;
                } else {
                    bucketIds[start + index] = direct
                            ? (int) (((LongVector) chunk).getLong(index) - bounds.minimum())
                            : Vectors.hashValue(chunk, index) & (bucketCount - 1);
                }
            }
        }
        return new EqualityIndex(
                rowCount, direct, bounds.minimum(), new PositionBuckets(bucketIds, bucketCount, store));
    }

    /** Returns how many leading rows of the segment the index covers. */
    public int getRowCount() {
        return rowCount;
    }

    public int getBucketCount() {
        return buckets.getBucketCount();
    }

    /** Returns whether each bucket holds only one value. */
    public boolean isExact() {
        return direct;
    }

    /** Returns a superset of the covered positions that hold value {@code keyIndex} of {@code keys}. */
    public Positions findPositions(KeySet keys, int keyIndex) {
        int bucketId = findBucketId(keys, keyIndex);
        return bucketId < 0 ? Positions.EMPTY : buckets.getBucket(bucketId);
    }

    public IndexOrderDeletions createDeletions(BufferStore store) {
        return new IndexOrderDeletions(buckets.invertEntries(rowCount, store));
    }

    public Positions getFirstBucket() {
        return buckets.getBucket(0);
    }

    /** Prefetches what {@link #findPositions} reads. */
    public void prefetchBucket(KeySet keys, int keyIndex, Prefetcher prefetcher) {
        buckets.prefetchBucket(Math.max(0, findBucketId(keys, keyIndex)), prefetcher);
    }

    /** Returns -1 if no bucket can hold the key. */
    private int findBucketId(KeySet keys, int keyIndex) {
        long bucketId = direct
                ? ((LongVector) keys.getValues()).getLong(keyIndex) - minimum
                : keys.getHash(keyIndex) & (buckets.getBucketCount() - 1);
        return bucketId < 0 || bucketId >= buckets.getBucketCount() ? -1 : (int) bucketId;
    }
}
