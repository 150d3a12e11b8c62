package io.wharf.executor.local.column;

import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.executor.local.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Finds the positions at which a text column may start with a prefix. Buckets are ordered, and hold about equally many rows. */
public final class PrefixIndex {
    private static final int ROWS_PER_BUCKET = 32;
    private static final int CHUNK_ROW_COUNT = 4096;

    /** Bucket {@code b} holds the values from boundary {@code b - 1} up to boundary {@code b}. */
    private final StoredColumn boundaries;

    private final PositionBuckets buckets;
    private final int rowCount;

    public PrefixIndex(StoredColumn column, BufferStore store) {
        rowCount = column.size();
        BytesVector samples = sortSamples(column);
        int[] bucketIds = new int[rowCount];
        for (int start = 0; start < rowCount; start += CHUNK_ROW_COUNT) {
            ColumnVector chunk = column.readRange(start, Math.min(rowCount, start + CHUNK_ROW_COUNT));
            for (int index = 0; index < chunk.size(); index++) {
                int valueIndex = index;
                bucketIds[start + index] = chunk.isNull(index)
                        ? -1
                        : countLeading(
                                samples.size(),
                                sample -> Vectors.compareValues(samples, sample, chunk, valueIndex) <= 0);
            }
        }
        boundaries = StoredColumn.compressVector(samples, store);
        buckets = new PositionBuckets(bucketIds, samples.size() + 1, store);
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns, in no order, a superset of the positions whose value starts with {@code prefix}, or null if that exceeds {@code maxCount}. */
    public @Nullable IntArrayList findPositions(byte[] prefix, int maxCount) {
        return buckets.copyBuckets(
                countLeading(boundaries.size(), index -> compareBoundary(index, prefix) < 0),
                countLeading(boundaries.size(), index -> compareBoundary(index, prefix) <= 0),
                maxCount);
    }

    /** Compares the start of a value with {@code prefix}. The result is 0 if the value starts with it. */
    public static int compareToPrefix(BytesVector values, int index, byte[] prefix) {
        int start = values.getOffsets()[index];
        return Arrays.compareUnsigned(
                values.getBytes(),
                start,
                start + Math.min(prefix.length, values.getLength(index)),
                prefix,
                0,
                prefix.length);
    }

    private int compareBoundary(int index, byte[] prefix) {
        return compareToPrefix((BytesVector) boundaries.readRange(index, index + 1), 0, prefix);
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
