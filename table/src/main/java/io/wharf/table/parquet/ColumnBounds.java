package io.wharf.table.parquet;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntBinaryOperator;

/** Computes the statistics of columns, for row groups and for whole files. */
public final class ColumnBounds {
    /** A longer string is not stored as a bound. */
    private static final int MAX_BOUND_BYTES = 128;

    private ColumnBounds() {}

    public static int countNulls(List<RowBatch> batches, int columnIndex) {
        int nullCount = 0;
        for (RowBatch batch : batches) {
            boolean[] nulls = batch.getColumn(columnIndex).getNulls();
            for (int index = 0; nulls != null && index < batch.rowCount(); index++) {
                nullCount += nulls[index] ? 1 : 0;
            }
        }
        return nullCount;
    }

    /** Returns the result of {@link #findBounds} with NULL for a string that is too long to be stored. */
    public static ColumnVector removeLongStrings(ColumnVector bounds) {
        return bounds instanceof BytesVector strings
                ? strings.gather(
                        new int[] {
                            strings.getLength(0) > MAX_BOUND_BYTES ? -1 : 0,
                            strings.getLength(1) > MAX_BOUND_BYTES ? -1 : 1
                        },
                        2)
                : bounds;
    }

    /** Returns the least and the greatest value, or two NULLs if there is none or the type has no bounds. */
    public static ColumnVector findBounds(ColumnVector vector) {
        int[] boundIndexes = {-1, -1};
        if (vector instanceof LongVector longs) {
            findLongBounds(longs, boundIndexes);
        } else if (vector instanceof BytesVector strings && hasBytewiseOrder(vector.getType())) {
            findStringBounds(strings, boundIndexes);
        } else if (vector instanceof DoubleVector doubles) {
            findBoundIndexes(
                    vector,
                    (left, right) -> Double.compare(doubles.getDouble(left), doubles.getDouble(right)),
                    boundIndexes);
        } else if (vector.getType().kind() == TypeKind.NUMERIC) {
            findBoundIndexes(vector, Decimals.createComparator(vector), boundIndexes);
        }
        return vector.gather(boundIndexes, 2);
    }

    private static boolean hasBytewiseOrder(SqlType type) {
        return type.kind() != TypeKind.JSON && type.kind() != TypeKind.JSONB;
    }

    private static void findLongBounds(LongVector vector, int[] boundIndexes) {
        long[] values = vector.getValues();
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = 0; index < vector.size(); index++) {
            if ((values[index] < minimum || boundIndexes[0] < 0) && !vector.isNull(index)) {
                minimum = values[index];
                boundIndexes[0] = index;
            }
            if ((values[index] > maximum || boundIndexes[1] < 0) && !vector.isNull(index)) {
                maximum = values[index];
                boundIndexes[1] = index;
            }
        }
    }

    private static void findStringBounds(BytesVector vector, int[] boundIndexes) {
        byte[] bytes = vector.getBytes();
        int[] offsets = vector.getOffsets();
        findBoundIndexes(
                vector,
                (left, right) -> Arrays.compareUnsigned(
                        bytes, offsets[left], offsets[left + 1], bytes, offsets[right], offsets[right + 1]),
                boundIndexes);
    }

    private static void findBoundIndexes(ColumnVector vector, IntBinaryOperator comparator, int[] boundIndexes) {
        for (int index = 0; index < vector.size(); index++) {
            if (vector.isNull(index)) {
                continue;
            }
            if (boundIndexes[0] < 0) {
                Arrays.fill(boundIndexes, index);
            } else if (comparator.applyAsInt(index, boundIndexes[1]) > 0) {
                boundIndexes[1] = index;
            } else if (comparator.applyAsInt(index, boundIndexes[0]) < 0) {
                boundIndexes[0] = index;
            }
        }
    }
}
