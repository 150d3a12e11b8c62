package io.wharf.duckdb;

import static io.wharf.duckdb.NativeFunction.LIST_VECTOR_GET_CHILD;
import static io.wharf.duckdb.NativeFunction.LIST_VECTOR_GET_SIZE;
import static io.wharf.duckdb.NativeFunction.STRUCT_VECTOR_GET_CHILD;
import static io.wharf.duckdb.NativeFunction.V2_ARENA_ALLOCATE;
import static io.wharf.duckdb.NativeFunction.V2_VECTOR_GET_ARENA;
import static io.wharf.duckdb.NativeFunction.V2_VECTOR_SET_SIZE;
import static io.wharf.duckdb.NativeFunction.VECTOR_ENSURE_VALIDITY_WRITABLE;
import static io.wharf.duckdb.NativeFunction.VECTOR_GET_VALIDITY;
import static io.wharf.duckdb.NativeFunction.isError;
import static io.wharf.duckdb.NativeLibrary.MEMORY;
import static io.wharf.duckdb.VectorLayout.BIG_ENDIAN_LONG_IN_BYTES;
import static io.wharf.duckdb.VectorLayout.LONG_IN_BYTES;
import static io.wharf.duckdb.VectorLayout.MAX_INLINE_STRING_LENGTH;
import static io.wharf.duckdb.VectorLayout.WIDE_VALUE_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_FLOAT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Interval;
import io.wharf.data.Numerics;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DecimalSlots;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.ObjectVector;
import io.wharf.data.vector.VectorBuilder;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Copies ranges of Java vectors into flat DuckDB vectors. */
final class VectorWriter {
    /** Slightly less than the binary logarithm of 10. */
    private static final double BITS_PER_DIGIT = 3.32;

    private VectorWriter() {}

    /** Sets the first {@code count} values of {@code vector}, which has that capacity and the DuckDB type of {@code type}. */
    static void writeVector(long vector, SqlType type, ColumnVector source, int start, int count) {
        writeRange(vector, 0, type, source, start, count);
    }

    /** As {@link #writeVector}, but appends to the first {@code targetStart} values, which earlier calls have set. */
    static void writeRange(long vector, int targetStart, SqlType type, ColumnVector source, int start, int count) {
        if (!type.equals(source.getType())
                && !DuckDbTypes.formatType(type).equals(DuckDbTypes.formatType(source.getType()))) {
            throw new IllegalArgumentException("expected a vector of " + type + ", but got one of " + source.getType());
        }
        Objects.checkFromIndexSize(start, count, source.size());
        if (count == 0) {
            return;
        }
        long data = VectorLayout.getValueAddress(vector, type, targetStart);
        switch (source) {
            case LongVector longs -> writeLongs(data, longs, start, count);
            case DoubleVector doubles -> writeDoubles(data, doubles, start, count);
            case BytesVector uuids
            when uuids.getType().kind() == TypeKind.UUID -> writeUuids(data, uuids, start, count);
            case BytesVector strings -> writeStrings(vector, targetStart, strings, start, count);
            case ObjectVector objects -> writeObjects(vector, targetStart, objects, start, count);
        }
        writeNulls(vector, targetStart, source.getNulls(), start, count);
    }

    private static void writeNulls(long vector, int targetStart, boolean @Nullable [] nulls, int start, int count) {
        if (nulls == null) {
            return;
        }
        VECTOR_ENSURE_VALIDITY_WRITABLE.call(vector);
        long validity = VECTOR_GET_VALIDITY.call(vector);
        for (int wordStart = targetStart - targetStart % Long.SIZE;
                wordStart < targetStart + count;
                wordStart += Long.SIZE) {
            long wordAddress = validity + wordStart / Byte.SIZE;
            int firstBit = Math.max(0, targetStart - wordStart);
            long nullBits = firstBit == 0 ? 0 : ~MEMORY.get(JAVA_LONG_UNALIGNED, wordAddress);
            int bitCount = Math.min(Long.SIZE, targetStart + count - wordStart);
            for (int bit = firstBit; bit < bitCount; bit++) {
                nullBits |= (nulls[start + wordStart + bit - targetStart] ? 1L : 0L) << bit;
            }
            MEMORY.set(JAVA_LONG_UNALIGNED, wordAddress, ~nullBits);
        }
    }

    private static void writeLongs(long data, LongVector source, int start, int count) {
        long[] values = source.getValues();
        switch (PhysicalType.getIntegerSizeBytes(source.getType())) {
            case Byte.BYTES -> {
                for (int index = 0; index < count; index++) {
                    MEMORY.set(JAVA_BYTE, data + index, (byte) values[start + index]);
                }
            }
            case Short.BYTES -> {
                for (int index = 0; index < count; index++) {
                    MEMORY.set(JAVA_SHORT_UNALIGNED, data + 2L * index, (short) values[start + index]);
                }
            }
            case Integer.BYTES -> {
                for (int index = 0; index < count; index++) {
                    MEMORY.set(JAVA_INT_UNALIGNED, data + 4L * index, (int) values[start + index]);
                }
            }
            default -> MemorySegment.copy(values, start, MEMORY, JAVA_LONG_UNALIGNED, data, count);
        }
    }

    private static void writeDoubles(long data, DoubleVector source, int start, int count) {
        double[] values = source.getValues();
        if (source.getType().kind() == TypeKind.REAL) {
            for (int index = 0; index < count; index++) {
                MEMORY.set(JAVA_FLOAT_UNALIGNED, data + 4L * index, (float) values[start + index]);
            }
        } else {
            MemorySegment.copy(values, start, MEMORY, JAVA_DOUBLE_UNALIGNED, data, count);
        }
    }

    private static void writeUuids(long data, BytesVector source, int start, int count) {
        byte[] bytes = source.getBytes();
        for (int index = 0; index < count; index++) {
            if (!source.isNull(start + index)) {
                int offset = source.getOffsets()[start + index];
                long high = (long) BIG_ENDIAN_LONG_IN_BYTES.get(bytes, offset) ^ Long.MIN_VALUE;
                writeWideValue(data, index, (long) BIG_ENDIAN_LONG_IN_BYTES.get(bytes, offset + 8), high);
            }
        }
    }

    private static void writeStrings(long vector, int targetStart, BytesVector source, int start, int count) {
        int[] offsets = source.getOffsets();
        byte[] bytes = source.getBytes();
        long data = VectorLayout.getValueAddress(vector, source.getType(), targetStart);
        long heapBase = hasLongString(offsets, start, count)
                ? copyToStringHeap(vector, bytes, offsets[start], offsets[start + count])
                : 0;
        for (int index = 0; index < count; index++) {
            int offset = offsets[start + index];
            int length = offsets[start + index + 1] - offset;
            long prefix = readPaddedWord(bytes, offset, Math.min(length, 4));
            long lastWord = length > MAX_INLINE_STRING_LENGTH
                    ? heapBase + offset
                    : readPaddedWord(bytes, offset + 4, length - 4);
            writeWideValue(data, index, length | prefix << 32, lastWord);
        }
    }

    private static boolean hasLongString(int[] offsets, int start, int count) {
        for (int index = start; index < start + count; index++) {
            if (offsets[index + 1] - offsets[index] > MAX_INLINE_STRING_LENGTH) {
                return true;
            }
        }
        return false;
    }

    /** Copies all the strings to one allocation of {@code vector}. Returns the pointer that corresponds to {@code bytes[0]}. */
    private static long copyToStringHeap(long vector, byte[] bytes, int startOffset, int endOffset) {
        int sizeBytes = endOffset - startOffset;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment output = arena.allocate(JAVA_LONG);
            if (isError(V2_VECTOR_GET_ARENA.call(vector, output.address()))
                    || isError(V2_ARENA_ALLOCATE.call(output.get(JAVA_LONG, 0), sizeBytes, output.address()))) {
                throw createAllocationError();
            }
            long address = output.get(JAVA_LONG, 0);
            MemorySegment.copy(bytes, startOffset, MEMORY, JAVA_BYTE, address, sizeBytes);
            return address - startOffset;
        }
    }

    private static WharfException createAllocationError() {
        return new WharfException(
                SqlState.OUT_OF_MEMORY,
                "the values of up to %d rows exceed the memory of the query worker"
                        .formatted(NativeFunction.CHUNK_CAPACITY));
    }

    /** Returns {@code length} bytes, at most 8, padded with zeros. */
    private static long readPaddedWord(byte[] bytes, int offset, int length) {
        if (length <= 0) {
            return 0;
        }
        if (offset + Long.BYTES <= bytes.length) {
            return (long) LONG_IN_BYTES.get(bytes, offset) & (-1L >>> (Long.SIZE - Byte.SIZE * length));
        }
        return (long)
                LONG_IN_BYTES.get(Arrays.copyOf(Arrays.copyOfRange(bytes, offset, offset + length), Long.BYTES), 0);
    }

    private static void writeObjects(long vector, int targetStart, ObjectVector source, int start, int count) {
        switch (PhysicalType.of(source.getType())) {
            case LIST -> writeLists(vector, targetStart, source, start, count);
            case STRUCT -> writeUnconstrainedNumerics(vector, targetStart, source, start, count);
            case INTERVAL ->
                writeIntervals(
                        VectorLayout.getValueAddress(vector, source.getType(), targetStart), source, start, count);
            default ->
                writeDecimals(
                        VectorLayout.getValueAddress(vector, source.getType(), targetStart),
                        source.getType(),
                        source,
                        start,
                        count);
        }
    }

    private static void writeLists(long vector, int targetStart, ObjectVector source, int start, int count) {
        int previousCount = targetStart == 0 ? 0 : Math.toIntExact(LIST_VECTOR_GET_SIZE.call(vector));
        VectorBuilder elements = new VectorBuilder(DuckDbTypes.getElementType(source.getType()), count);
        long data = VectorLayout.getValueAddress(vector, source.getType(), targetStart);
        for (int index = 0; index < count; index++) {
            int firstElementIndex = elements.size();
            if (source.getValue(start + index) instanceof List<?> list) {
                list.forEach(elements::appendValue);
            }
            writeWideValue(data, index, (long) previousCount + firstElementIndex, elements.size() - firstElementIndex);
        }
        long elementVector = LIST_VECTOR_GET_CHILD.call(vector);
        if (isError(V2_VECTOR_SET_SIZE.call(elementVector, (long) previousCount + elements.size()))) {
            throw createAllocationError();
        }
        writeRange(elementVector, previousCount, elements.getType(), elements.build(), 0, elements.size());
    }

    private static void writeUnconstrainedNumerics(
            long vector, int targetStart, ObjectVector source, int start, int count) {
        long valueVector = STRUCT_VECTOR_GET_CHILD.call(vector, 0);
        long valueData =
                VectorLayout.getValueAddress(valueVector, DuckDbTypes.UNCONSTRAINED_NUMERIC_VALUE, targetStart);
        VectorBuilder excesses = new VectorBuilder(NumericFields.TYPES.get(1), count);
        long[] scales = new long[count];
        for (int index = 0; index < count; index++) {
            String excess = "";
            if (source.getValue(start + index) instanceof BigDecimal numeric) {
                scales[index] = Math.max(0, numeric.scale());
                if (!tryWriteDecimal(valueData, index, numeric, DuckDbTypes.UNCONSTRAINED_NUMERIC_VALUE)) {
                    NumericFields fields = NumericFields.splitNumeric(numeric);
                    writeDecimal(valueData, index, fields.value(), DuckDbTypes.UNCONSTRAINED_NUMERIC_VALUE);
                    excess = fields.excess();
                }
            }
            excesses.appendValue(excess);
        }
        writeStrings(STRUCT_VECTOR_GET_CHILD.call(vector, 1), targetStart, (BytesVector) excesses.build(), 0, count);
        writeLongs(
                VectorLayout.getValueAddress(
                        STRUCT_VECTOR_GET_CHILD.call(vector, 2), NumericFields.TYPES.get(2), targetStart),
                new LongVector(NumericFields.TYPES.get(2), count, null, scales),
                0,
                count);
        for (int fieldIndex = 0; fieldIndex < NumericFields.TYPES.size(); fieldIndex++) {
            writeNulls(STRUCT_VECTOR_GET_CHILD.call(vector, fieldIndex), targetStart, source.getNulls(), start, count);
        }
    }

    private static void writeIntervals(long data, ObjectVector source, int start, int count) {
        for (int index = 0; index < count; index++) {
            if (source.getValue(start + index) instanceof Interval(int months, int days, long microseconds)) {
                writeWideValue(data, index, Integer.toUnsignedLong(months) | (long) days << 32, microseconds);
            }
        }
    }

    private static void writeDecimals(long data, SqlType decimalType, ObjectVector source, int start, int count) {
        long[] slots = source.findDecimalSlots();
        for (int index = 0; index < count; index++) {
            if (slots != null && DecimalSlots.getScale(slots[start + index]) == decimalType.scale()) {
                long unscaled = DecimalSlots.getUnscaledValue(slots[start + index]);
                writeWideValue(data, index, unscaled, unscaled >> (Long.SIZE - 1));
            } else if (source.getValue(start + index) instanceof BigDecimal value
                    && !tryWriteDecimal(data, index, value, decimalType)) {
                writeDecimal(data, index, value, decimalType);
            }
        }
    }

    private static void writeDecimal(long data, int index, BigDecimal value, SqlType decimalType) {
        BigInteger unscaled = rescaleExactly(value, decimalType).unscaledValue();
        writeWideValue(
                data,
                index,
                unscaled.longValue(),
                unscaled.shiftRight(Long.SIZE).longValue());
    }

    /** Rescales in 128-bit arithmetic. Returns false unless the bit lengths prove that {@code value} fits the type. */
    private static boolean tryWriteDecimal(long data, int index, BigDecimal value, SqlType decimalType) {
        long addedDigitCount = (long) decimalType.scale() - value.scale();
        BigInteger unscaled = value.unscaledValue();
        if (addedDigitCount < 0
                || addedDigitCount > SqlType.MAX_SHORT_NUMERIC_PRECISION
                || unscaled.bitLength() >= BITS_PER_DIGIT * (double) (decimalType.precision() - addedDigitCount)) {
            return false;
        }
        long factor = Numerics.getPowerOfTen((int) addedDigitCount);
        long low = unscaled.longValue();
        long high = unscaled.bitLength() < Long.SIZE
                ? low >> (Long.SIZE - 1)
                : unscaled.shiftRight(Long.SIZE).longValue();
        writeWideValue(data, index, low * factor, high * factor + Math.unsignedMultiplyHigh(low, factor));
        return true;
    }

    private static BigDecimal rescaleExactly(BigDecimal value, SqlType decimalType) {
        int integerDigitCount = decimalType.precision() - decimalType.scale();
        boolean hasExcessFraction = value.scale() > decimalType.scale()
                && value.stripTrailingZeros().scale() > decimalType.scale();
        if (hasExcessFraction || (value.signum() != 0 && value.precision() - value.scale() > integerDigitCount)) {
            throw new WharfException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric value " + value + " is out of range")
                    .withDetail("The limit is %d digits before and %d digits after the decimal point."
                            .formatted(integerDigitCount, decimalType.scale()));
        }
        return value.setScale(decimalType.scale(), RoundingMode.UNNECESSARY);
    }

    static void writeWideValue(long data, int index, long firstWord, long lastWord) {
        MEMORY.set(JAVA_LONG_UNALIGNED, data + WIDE_VALUE_BYTES * index, firstWord);
        MEMORY.set(JAVA_LONG_UNALIGNED, data + WIDE_VALUE_BYTES * index + 8, lastWord);
    }
}
