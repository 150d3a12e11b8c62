package io.wharf.executor.local.column;

import io.wharf.executor.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the positions at which a LONG column may be in a narrow range. It serves segments whose zone maps do not: those
 * that are unordered, and those in which updated rows carry old values among new ones. Buckets hold about equally many rows.
 */
public final class RangeIndex {
    /** With fewer overlapping leaves than this, the zone map prunes well enough. */
    private static final int MIN_OVERLAPPING_LEAF_COUNT = 8;

    private static final int ROWS_PER_BUCKET = 128;

    /** Bucket {@code b} holds the values from {@code boundaries[b]} up to {@code boundaries[b + 1]}. */
    private final long[] boundaries;

    private final PositionBuckets buckets;
    private final int rowCount;

    public RangeIndex(StoredColumn column, BufferStore store) {
        rowCount = column.size();
        long[] slots = new long[rowCount];
        column.gatherSlots(Vectors.createIndexes(rowCount), 0, rowCount, slots);
        LongStream samples = column.samplePositions(ROWS_PER_BUCKET).mapToLong(position -> slots[position]);
        boundaries = LongStream.concat(LongStream.of(Long.MIN_VALUE), samples)
                .sorted()
                .distinct()
                .toArray();
        int[] bucketIds = new int[column.size()];
        int bucketId = 0;
        for (int position = 0; position < bucketIds.length; position++) {
            long value = slots[position];
            if (value < boundaries[bucketId]
                    || (bucketId + 1 < boundaries.length && value >= boundaries[bucketId + 1])) {
                bucketId = findBucket(value);
            }
            bucketIds[position] = column.isNull(position) ? -1 : bucketId;
        }
        buckets = new PositionBuckets(bucketIds, boundaries.length, store);
    }

    public static boolean isUseful(ZoneMap zoneMap) {
        return zoneMap.getOverlappingLeafCount() >= MIN_OVERLAPPING_LEAF_COUNT;
    }

    /** Returns a superset of the positions whose value is in the range, in no order, or null if that exceeds {@code maxCount}. */
    public @Nullable IntArrayList findPositions(long minimum, long maximum, int maxCount) {
        return buckets.copyBuckets(findBucket(minimum), findBucket(maximum), maxCount);
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns the size of what is not in the {@link BufferStore}. */
    public long getHeapBytes() {
        return (long) Long.BYTES * boundaries.length;
    }

    private int findBucket(long value) {
        int index = Arrays.binarySearch(boundaries, value);
        return index < 0 ? -index - 2 : index;
    }
}
