package io.wharf.executor.local.column;

import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.executor.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Finds the positions at which a BYTES column may be in a range. Buckets are ordered, and hold about equally many rows. */
public final class OrderedIndex {
    private static final int ROWS_PER_BUCKET = 32;
    private static final int CHUNK_ROW_COUNT = 4096;

    /** Bucket {@code b} holds the values from boundary {@code b - 1} up to boundary {@code b}. A further bucket holds the NULLs. */
    private final StoredColumn boundaries;

    private final PositionBuckets buckets;
    private final int rowCount;

    public OrderedIndex(StoredColumn column, BufferStore store) {
        rowCount = column.size();
        BytesVector samples = sortSamples(column);
        int[] bucketIds = new int[rowCount];
        for (int start = 0; start < rowCount; start += CHUNK_ROW_COUNT) {
            ColumnVector chunk = column.readRange(start, Math.min(rowCount, start + CHUNK_ROW_COUNT));
            for (int index = 0; index < chunk.size(); index++) {
                int valueIndex = index;
                bucketIds[start + index] = chunk.isNull(index)
                        ? samples.size() + 1
                        : countLeading(
                                samples.size(),
                                sample -> Vectors.compareValues(samples, sample, chunk, valueIndex) <= 0);
            }
        }
        boundaries = StoredColumn.compressVector(samples, store);
        buckets = new PositionBuckets(bucketIds, samples.size() + 2, store);
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns, in no order, a superset of the positions whose value is in {@code range}, or null if that exceeds {@code maxCount}. */
    public @Nullable IntArrayList findPositions(ByteRange range, int maxCount) {
        IntArrayList positions = buckets.copyBuckets(findBucket(range.minimum()), findLastBucket(range), maxCount);
        if (positions == null || !range.includesNull()) {
            return positions;
        }
        int nullBucketId = boundaries.size() + 1;
        IntArrayList nullPositions = buckets.copyBuckets(nullBucketId, nullBucketId, maxCount - positions.size());
        if (nullPositions != null) {
            nullPositions.addAll(positions);
        }
        return nullPositions;
    }

    /** Returns, in no order, the positions of about the {@code count} lowest values in {@code range}, or the highest if {@code descending}. */
    public IntArrayList sampleFirstPositions(ByteRange range, int count, boolean descending) {
        return buckets.copyEnd(findBucket(range.minimum()), findLastBucket(range), count + ROWS_PER_BUCKET, descending);
    }

    private int findLastBucket(ByteRange range) {
        byte[] maximum = range.maximum();
        return maximum == null
                ? boundaries.size()
                : findBucket(Arrays.compareUnsigned(maximum, range.minimum()) < 0 ? range.minimum() : maximum);
    }

    private int findBucket(byte[] value) {
        return countLeading(
                boundaries.size(),
                index -> ByteRange.compareValue((BytesVector) boundaries.readRange(index, index + 1), 0, value) <= 0);
    }

    private static BytesVector sortSamples(StoredColumn column) {
        int[] positions = column.samplePositions(ROWS_PER_BUCKET)
                .filter(position -> !column.isNull(position))
                .toArray();
        ColumnVector samples = column.readValues(positions, positions.length);
        int[] order = Vectors.createIndexes(positions.length);
        IntArrays.quickSort(order, (left, right) -> Vectors.compareValues(samples, left, samples, right));
        return (BytesVector) samples.gather(order, order.length);
    }

    /** Returns for how many of the indexes below {@code count} {@code test} holds. It holds for none after one for which it does not. */
    private static int countLeading(int count, IntPredicate test) {
        int low = 0;
        int high = count;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (test.test(middle)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
