package io.wharf.table.slot;

import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DecimalSlots;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.ObjectVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.encoding.ByteWriter;
import io.wharf.table.encoding.RowBatchEncoding;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/** Writes one column of consecutive row slots, which {@link RowSlotDecoder} reads. One thread uses it. */
final class ColumnEncoder {
    /** A longer value is only in its Parquet column, so that it is stored once, and its neighbors are read without it. */
    static final int MAX_VALUE_BYTES = 1024;

    /** A bitmap of the NULLs follows. */
    static final int NULLS_FLAG = 1;

    /** A bitmap of the values that only the Parquet column has follows. */
    static final int OMISSIONS_FLAG = 2;

    /** The whole column is NULL, and nothing follows. */
    static final int ALL_NULL_FLAG = 4;

    /** The values of an OBJECT vector are unscaled values and scales, instead of a row batch. */
    static final int DECIMALS_FLAG = 8;

    private final IntegerEncoder integers;
    private final StringEncoder strings;
    private final BitSet nulls = new BitSet();
    private final BitSet omissions = new BitSet();

    /** The indexes in the vector of the values that the slot stores. */
    private final int[] indexes;

    private final long[] values;
    private final int[] offsets;
    private byte[] bytes = {};

    ColumnEncoder(IntegerEncoder integers, int slotRowCount) {
        this.integers = integers;
        strings = new StringEncoder(integers);
        indexes = new int[slotRowCount];
        values = new long[slotRowCount];
        offsets = new int[slotRowCount + 1];
    }

    /** Returns whether the slots omit the value at {@code index}, which is not NULL. */
    static boolean isLargeValue(ColumnVector vector, int index) {
        return switch (vector) {
            case BytesVector byteStrings -> byteStrings.getLength(index) > MAX_VALUE_BYTES;
            case ObjectVector objects
            when objects.findDecimalSlots() == null ->
                objects.gather(new int[] {index}, 1).getSizeBytes() > 4 * MAX_VALUE_BYTES;
            default -> false;
        };
    }

    /** Writes the {@code rowCount} values of {@code vector} from {@code start}. */
    void writeColumn(ColumnVector vector, int start, int rowCount, ByteWriter output) {
        if (vector instanceof LongVector longs && longs.getNulls() == null) {
            output.writeByte(0);
            System.arraycopy(longs.getValues(), start, values, 0, rowCount);
            integers.writeIntegers(values, rowCount, output);
            return;
        }
        int count = selectValues(vector, start, rowCount);
        if (count == 0 && omissions.isEmpty()) {
            output.writeByte(ALL_NULL_FLAG);
            return;
        }
        long[] decimals = vector instanceof ObjectVector objects ? objects.findDecimalSlots() : null;
        output.writeByte((nulls.isEmpty() ? 0 : NULLS_FLAG)
                | (omissions.isEmpty() ? 0 : OMISSIONS_FLAG)
                | (decimals == null ? 0 : DECIMALS_FLAG));
        writeBitmap(nulls, rowCount, output);
        writeBitmap(omissions, rowCount, output);
        if (count == 0) {
            return;
        }
        switch (vector) {
            case LongVector longs -> {
                long[] source = longs.getValues();
                for (int rank = 0; rank < count; rank++) {
                    values[rank] = source[indexes[rank]];
                }
                integers.writeIntegers(values, count, output);
            }
            case DoubleVector doubles -> {
                for (int rank = 0; rank < count; rank++) {
                    values[rank] = Double.doubleToRawLongBits(doubles.getDouble(indexes[rank]));
                }
                integers.writeIntegers(values, count, output);
            }
            case BytesVector byteStrings -> writeStrings(byteStrings, count, output);
            case ObjectVector _ when decimals != null -> writeDecimals(decimals, count, output);
            case ObjectVector objects -> {
                ByteBuffer batch = RowBatchEncoding.encodeRows(
                                new RowBatch(List.of(objects.gather(indexes, count)), count))
                        .asReadOnlyByteBuffer();
                output.reserveBytes(batch.remaining()).put(batch);
            }
        }
    }

    /** Sets {@link #indexes}, {@link #nulls} and {@link #omissions}, and returns the number of stored values. */
    private int selectValues(ColumnVector vector, int start, int rowCount) {
        nulls.clear();
        omissions.clear();
        boolean[] nullFlags = vector.getNulls();
        boolean mayBeLarge = vector instanceof BytesVector byteStrings
                ? hasLargeValue(byteStrings.getOffsets(), start, start + rowCount)
                : vector instanceof ObjectVector objects && objects.findDecimalSlots() == null;
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            if (nullFlags != null && nullFlags[start + row]) {
                nulls.set(row);
            } else if (mayBeLarge && isLargeValue(vector, start + row)) {
                omissions.set(row);
            } else {
                indexes[count++] = start + row;
            }
        }
        return count;
    }

    private static boolean hasLargeValue(int[] offsets, int start, int end) {
        int maxLength = 0;
        for (int index = start; index < end; index++) {
            maxLength = Math.max(maxLength, offsets[index + 1] - offsets[index]);
        }
        return maxLength > MAX_VALUE_BYTES;
    }

    private static void writeBitmap(BitSet bits, int rowCount, ByteWriter output) {
        if (!bits.isEmpty()) {
            byte[] bitmap = ByteArrays.setLength(bits.toByteArray(), Math.ceilDiv(rowCount, Byte.SIZE));
            output.reserveBytes(bitmap.length).put(bitmap);
        }
    }

    private void writeStrings(BytesVector vector, int count, ByteWriter output) {
        int[] sourceOffsets = vector.getOffsets();
        if (indexes[count - 1] - indexes[0] == count - 1) {
            System.arraycopy(sourceOffsets, indexes[0], offsets, 0, count + 1);
            strings.writeStrings(vector.getBytes(), offsets, count, output);
            return;
        }
        offsets[0] = 0;
        for (int rank = 0; rank < count; rank++) {
            int length = vector.getLength(indexes[rank]);
            offsets[rank + 1] = offsets[rank] + length;
            bytes = ByteArrays.grow(bytes, offsets[rank + 1], offsets[rank]);
            System.arraycopy(vector.getBytes(), sourceOffsets[indexes[rank]], bytes, offsets[rank], length);
        }
        strings.writeStrings(bytes, offsets, count, output);
    }

    private void writeDecimals(long[] decimals, int count, ByteWriter output) {
        for (int rank = 0; rank < count; rank++) {
            values[rank] = DecimalSlots.getUnscaledValue(decimals[indexes[rank]]);
        }
        integers.writeIntegers(values, count, output);
        for (int rank = 0; rank < count; rank++) {
            values[rank] = DecimalSlots.getScale(decimals[indexes[rank]]);
        }
        integers.writeIntegers(values, count, output);
    }
}
