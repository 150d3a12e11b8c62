package io.wharf.executor.local.vector;

/**
 * Indexes, partitioned by a bucket number with a counting sort. Bucket {@code b} holds {@code indexes[getStart(b)]} up to
 * {@code indexes[getEnd(b)]}, in ascending order.
 */
public final class Buckets {
    private final int[] offsets;
    private final int[] indexes;

    /** Puts each index {@code i} into bucket {@code bucketIds[i]}, or into none if that is negative. */
    public Buckets(int[] bucketIds, int bucketCount) {
        offsets = new int[bucketCount + 1];
        for (int bucketId : bucketIds) {
            if (bucketId >= 0) {
                offsets[bucketId]++;
            }
        }
        for (int bucketId = 1; bucketId <= bucketCount; bucketId++) {
            offsets[bucketId] += offsets[bucketId - 1];
        }
        indexes = new int[offsets[bucketCount]];
        for (int index = bucketIds.length - 1; index >= 0; index--) {
            if (bucketIds[index] >= 0) {
                indexes[--offsets[bucketIds[index]]] = index;
            }
        }
    }

    public int getStart(int bucketId) {
        return offsets[bucketId];
    }

    public int getEnd(int bucketId) {
        return offsets[bucketId + 1];
    }

    /** Returns the backing array, which the caller does not modify. */
    public int[] getIndexes() {
        return indexes;
    }

    /** Returns the start of each bucket and the end of the last, which the caller does not modify. */
    public int[] getOffsets() {
        return offsets;
    }
}
