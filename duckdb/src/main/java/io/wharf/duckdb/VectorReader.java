package io.wharf.duckdb;

import static io.wharf.duckdb.NativeFunction.DATA_CHUNK_GET_SIZE;
import static io.wharf.duckdb.NativeFunction.DATA_CHUNK_GET_VECTOR;
import static io.wharf.duckdb.NativeFunction.LIST_VECTOR_GET_CHILD;
import static io.wharf.duckdb.NativeFunction.STRUCT_VECTOR_GET_CHILD;
import static io.wharf.duckdb.NativeFunction.VECTOR_GET_DATA;
import static io.wharf.duckdb.NativeFunction.VECTOR_GET_VALIDITY;
import static io.wharf.duckdb.NativeLibrary.MEMORY;
import static io.wharf.duckdb.VectorLayout.BIG_ENDIAN_LONG_IN_BYTES;
import static io.wharf.duckdb.VectorLayout.INT_IN_BYTES;
import static io.wharf.duckdb.VectorLayout.LONG_IN_BYTES;
import static io.wharf.duckdb.VectorLayout.MAX_INLINE_STRING_LENGTH;
import static io.wharf.duckdb.VectorLayout.WIDE_VALUE_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_FLOAT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.ValueSizes;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.ObjectVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import java.lang.foreign.MemorySegment;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Copies flat DuckDB vectors to the Java heap. */
final class VectorReader {
    private static final long MAX_BATCH_BYTES = 1 << 20;

    /** Each value has a slot of 8 bytes, so a whole chunk of 1,600 columns would have 26 MB. One of up to 128 columns is not divided. */
    private static final int MAX_BATCH_VALUE_COUNT = 1 << 18;

    private VectorReader() {}

    /** Reads the rows of {@code chunk} from the index {@code start}, up to the first with which they exceed {@link #MAX_BATCH_BYTES} or {@link #MAX_BATCH_VALUE_COUNT}. */
    static RowBatch readChunk(long chunk, List<SqlType> types, int start) {
        List<IntToLongFunction> sizeReaders = new ArrayList<>();
        for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
            IntToLongFunction sizeReader =
                    createSizeReader(DATA_CHUNK_GET_VECTOR.call(chunk, columnIndex), types.get(columnIndex));
            if (sizeReader != null) {
                sizeReaders.add(sizeReader);
            }
        }
        int maxRowCount = Math.min(
                (int) DATA_CHUNK_GET_SIZE.call(chunk) - start,
                Math.ceilDiv(MAX_BATCH_VALUE_COUNT, Math.max(1, types.size())));
        int rowCount = sizeReaders.isEmpty() ? maxRowCount : 0;
        for (long sizeBytes = 0; rowCount < maxRowCount && sizeBytes <= MAX_BATCH_BYTES; rowCount++) {
            for (IntToLongFunction sizeReader : sizeReaders) {
                sizeBytes += sizeReader.applyAsLong(start + rowCount);
            }
        }
        List<ColumnVector> columns = new ArrayList<>(types.size());
        for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
            columns.add(
                    readRange(DATA_CHUNK_GET_VECTOR.call(chunk, columnIndex), types.get(columnIndex), start, rowCount));
        }
        return new RowBatch(columns, rowCount);
    }

    /** Returns a function from an index to the approximate heap size of that value, or null if {@code type} has a fixed size. */
    private static @Nullable IntToLongFunction createSizeReader(long vector, SqlType type) {
        PhysicalType physicalType = PhysicalType.of(type);
        if (physicalType != PhysicalType.VARCHAR
                && physicalType != PhysicalType.BLOB
                && physicalType != PhysicalType.LIST) {
            return null;
        }
        long data = VECTOR_GET_DATA.call(vector);
        long validity = VECTOR_GET_VALIDITY.call(vector);
        if (physicalType != PhysicalType.LIST) {
            return index ->
                    isValid(validity, index) ? MEMORY.get(JAVA_INT_UNALIGNED, data + WIDE_VALUE_BYTES * index) : 0;
        }
        IntToLongFunction elementSizeReader =
                createSizeReader(LIST_VECTOR_GET_CHILD.call(vector), DuckDbTypes.getElementType(type));
        return index -> {
            int length = isValid(validity, index) ? readListLength(data, index) : 0;
            long sizeBytes = (long) ValueSizes.BOXED_VALUE_BYTES * length;
            for (int elementIndex = 0; elementSizeReader != null && elementIndex < length; elementIndex++) {
                sizeBytes += elementSizeReader.applyAsLong(readListOffset(data, index) + elementIndex);
            }
            return sizeBytes;
        };
    }

    /** Returns whether the value at {@code index} is not NULL. {@code validity} is the address of a mask, or 0. */
    static boolean isValid(long validity, long index) {
        return validity == 0
                || (MEMORY.get(JAVA_LONG_UNALIGNED, validity + index / Long.SIZE * Long.BYTES) & (1L << index)) != 0;
    }

    static ColumnVector readVector(long vector, SqlType type, int count) {
        return readRange(vector, type, 0, count);
    }

    private static ColumnVector readRange(long vector, SqlType type, int start, int count) {
        boolean[] nulls = readNulls(vector, start, count);
        long data = VectorLayout.getValueAddress(vector, type, start);
        return switch (type.getVectorKind()) {
            case LONG -> readLongs(data, type, count, nulls);
            case DOUBLE -> readDoubles(data, type, count, nulls);
            case BYTES ->
                type.kind() == TypeKind.UUID
                        ? readUuids(data, type, count, nulls)
                        : readStrings(data, type, count, nulls);
            case OBJECT -> readObjects(vector, type, start, count, nulls);
        };
    }

    private static boolean @Nullable [] readNulls(long vector, int start, int count) {
        long validity = VECTOR_GET_VALIDITY.call(vector);
        boolean[] nulls = null;
        for (int wordStart = start - start % Long.SIZE;
                validity != 0 && wordStart < start + count;
                wordStart += Long.SIZE) {
            long nullBits = ~MEMORY.get(JAVA_LONG_UNALIGNED, validity + wordStart / Byte.SIZE);
            for (; nullBits != 0; nullBits &= nullBits - 1) {
                int index = wordStart + Long.numberOfTrailingZeros(nullBits) - start;
                if (index >= 0 && index < count) {
                    if (nulls == null) {
                        nulls = new boolean[count];
                    }
                    nulls[index] = true;
                }
            }
        }
        return nulls;
    }

    private static LongVector readLongs(long data, SqlType type, int count, boolean @Nullable [] nulls) {
        long[] values = new long[count];
        switch (PhysicalType.getIntegerSizeBytes(type)) {
            case Byte.BYTES -> {
                for (int index = 0; index < count; index++) {
                    values[index] = MEMORY.get(JAVA_BYTE, data + index);
                }
            }
            case Short.BYTES -> {
                for (int index = 0; index < count; index++) {
                    values[index] = MEMORY.get(JAVA_SHORT_UNALIGNED, data + 2L * index);
                }
            }
            case Integer.BYTES -> {
                for (int index = 0; index < count; index++) {
                    values[index] = MEMORY.get(JAVA_INT_UNALIGNED, data + 4L * index);
                }
            }
            default -> MemorySegment.copy(MEMORY, JAVA_LONG_UNALIGNED, data, values, 0, count);
        }
        for (int index = 0; nulls != null && index < count; index++) {
            values[index] = nulls[index] ? 0 : values[index];
        }
        return new LongVector(type, count, nulls, values);
    }

    private static DoubleVector readDoubles(long data, SqlType type, int count, boolean @Nullable [] nulls) {
        double[] values = new double[count];
        if (type.kind() == TypeKind.REAL) {
            for (int index = 0; index < count; index++) {
                values[index] = MEMORY.get(JAVA_FLOAT_UNALIGNED, data + 4L * index);
            }
        } else {
            MemorySegment.copy(MEMORY, JAVA_DOUBLE_UNALIGNED, data, values, 0, count);
        }
        for (int index = 0; nulls != null && index < count; index++) {
            values[index] = nulls[index] ? 0 : values[index];
        }
        return new DoubleVector(type, count, nulls, values);
    }

    private static BytesVector readStrings(long data, SqlType type, int count, boolean @Nullable [] nulls) {
        int[] offsets = new int[count + 1];
        for (int index = 0; index < count; index++) {
            int length =
                    nulls != null && nulls[index] ? 0 : MEMORY.get(JAVA_INT_UNALIGNED, data + WIDE_VALUE_BYTES * index);
            offsets[index + 1] = Math.addExact(offsets[index], length);
        }
        // The padding lets an inline string be copied as 12 bytes whatever its length.
        byte[] bytes = new byte[offsets[count] + MAX_INLINE_STRING_LENGTH];
        for (int index = 0; index < count; index++) {
            long entry = data + WIDE_VALUE_BYTES * index;
            int offset = offsets[index];
            int length = offsets[index + 1] - offset;
            long lastWord = MEMORY.get(JAVA_LONG_UNALIGNED, entry + 8);
            if (length <= MAX_INLINE_STRING_LENGTH) {
                INT_IN_BYTES.set(bytes, offset, MEMORY.get(JAVA_INT_UNALIGNED, entry + 4));
                LONG_IN_BYTES.set(bytes, offset + 4, lastWord);
            } else {
                MemorySegment.copy(MEMORY, JAVA_BYTE, lastWord, bytes, offset, length);
            }
        }
        return new BytesVector(type, count, nulls, offsets, bytes);
    }

    /** DuckDB stores a UUID as a 128-bit integer with the highest bit inverted. */
    private static BytesVector readUuids(long data, SqlType type, int count, boolean @Nullable [] nulls) {
        int[] offsets = new int[count + 1];
        byte[] bytes = new byte[count * 2 * Long.BYTES];
        int offset = 0;
        for (int index = 0; index < count; index++) {
            if (nulls == null || !nulls[index]) {
                long entry = data + WIDE_VALUE_BYTES * index;
                BIG_ENDIAN_LONG_IN_BYTES.set(
                        bytes, offset, MEMORY.get(JAVA_LONG_UNALIGNED, entry + 8) ^ Long.MIN_VALUE);
                BIG_ENDIAN_LONG_IN_BYTES.set(bytes, offset + 8, MEMORY.get(JAVA_LONG_UNALIGNED, entry));
                offset += 2 * Long.BYTES;
            }
            offsets[index + 1] = offset;
        }
        return new BytesVector(type, count, nulls, offsets, bytes);
    }

    private static ObjectVector readObjects(
            long vector, SqlType type, int start, int count, boolean @Nullable [] nulls) {
        if (PhysicalType.of(type) == PhysicalType.DECIMAL) {
            return readWideDecimals(VectorLayout.getValueAddress(vector, type, start), type, count, nulls);
        }
        IntFunction<Object> reader = createObjectReader(vector, type, start, count, nulls);
        @Nullable Object[] values = new Object[count];
        for (int index = 0; index < count; index++) {
            if (nulls == null || !nulls[index]) {
                values[index] = reader.apply(index);
            }
        }
        return new ObjectVector(type, count, nulls, values);
    }

    /** Most values of a wide type, such as sums, are small enough to need no object. */
    private static ObjectVector readWideDecimals(long data, SqlType type, int count, boolean @Nullable [] nulls) {
        VectorBuilder builder = new VectorBuilder(type, count);
        for (int index = 0; index < count; index++) {
            long address = data + WIDE_VALUE_BYTES * index;
            long low = MEMORY.get(JAVA_LONG_UNALIGNED, address);
            if (nulls != null && nulls[index]) {
                builder.appendNull();
            } else if (MEMORY.get(JAVA_LONG_UNALIGNED, address + Long.BYTES) == low >> (Long.SIZE - 1)) {
                builder.appendDecimal(low, type.scale());
            } else {
                builder.appendValue(readDecimal(address, type.scale()));
            }
        }
        return (ObjectVector) builder.build();
    }

    private static IntFunction<Object> createObjectReader(
            long vector, SqlType type, int start, int count, boolean @Nullable [] nulls) {
        PhysicalType physicalType = PhysicalType.of(type);
        if (physicalType == PhysicalType.STRUCT) {
            return createUnconstrainedNumericReader(vector, start, count);
        }
        long data = VectorLayout.getValueAddress(vector, type, start);
        if (physicalType == PhysicalType.LIST) {
            return createListReader(
                    data, LIST_VECTOR_GET_CHILD.call(vector), DuckDbTypes.getElementType(type), count, nulls);
        }
        return index -> readInterval(data + WIDE_VALUE_BYTES * index);
    }

    private static IntFunction<Object> createUnconstrainedNumericReader(long vector, int start, int count) {
        ColumnVector values =
                readRange(STRUCT_VECTOR_GET_CHILD.call(vector, 0), NumericFields.TYPES.get(0), start, count);
        BytesVector excesses =
                (BytesVector) readRange(STRUCT_VECTOR_GET_CHILD.call(vector, 1), SqlType.TEXT, start, count);
        LongVector scales =
                (LongVector) readRange(STRUCT_VECTOR_GET_CHILD.call(vector, 2), SqlType.SMALLINT, start, count);
        return index -> new NumericFields(
                        (BigDecimal) Objects.requireNonNull(
                                values.getValue(index), "a non-NULL numeric has a NULL value field"),
                        excesses.getLength(index) == 0 ? "" : String.valueOf(excesses.getValue(index)),
                        (int) scales.getLong(index))
                .joinFields();
    }

    /** Reads the elements of all lists at once, unless they are scattered in the vector {@code child}. */
    private static IntFunction<Object> createListReader(
            long data, long child, SqlType elementType, int count, boolean @Nullable [] nulls) {
        int minOffset = Integer.MAX_VALUE;
        int maxEnd = 0;
        long elementCount = 0;
        for (int index = 0; index < count; index++) {
            if ((nulls == null || !nulls[index]) && readListLength(data, index) > 0) {
                minOffset = Math.min(minOffset, readListOffset(data, index));
                maxEnd = Math.max(maxEnd, Math.addExact(readListOffset(data, index), readListLength(data, index)));
                elementCount += readListLength(data, index);
            }
        }
        int start = Math.min(minOffset, maxEnd);
        ColumnVector elements =
                maxEnd - start <= elementCount ? readRange(child, elementType, start, maxEnd - start) : null;
        return index -> {
            int length = readListLength(data, index);
            int offset = length == 0 ? start : readListOffset(data, index);
            return elements == null
                    ? readList(readRange(child, elementType, offset, length), 0, length)
                    : readList(elements, offset - start, length);
        };
    }

    private static int readListOffset(long data, int index) {
        return Math.toIntExact(MEMORY.get(JAVA_LONG_UNALIGNED, data + WIDE_VALUE_BYTES * index));
    }

    private static int readListLength(long data, int index) {
        return Math.toIntExact(MEMORY.get(JAVA_LONG_UNALIGNED, data + WIDE_VALUE_BYTES * index + 8));
    }

    private static List<@Nullable Object> readList(ColumnVector elements, int start, int length) {
        List<@Nullable Object> list = new ArrayList<>(length);
        for (int index = 0; index < length; index++) {
            list.add(elements.getValue(start + index));
        }
        return list;
    }

    private static Interval readInterval(long entry) {
        return new Interval(
                MEMORY.get(JAVA_INT_UNALIGNED, entry),
                MEMORY.get(JAVA_INT_UNALIGNED, entry + 4),
                MEMORY.get(JAVA_LONG_UNALIGNED, entry + 8));
    }

    private static BigDecimal readDecimal(long entry, int scale) {
        long low = MEMORY.get(JAVA_LONG_UNALIGNED, entry);
        long high = MEMORY.get(JAVA_LONG_UNALIGNED, entry + 8);
        if (high == low >> 63) {
            return BigDecimal.valueOf(low, scale);
        }
        return new BigDecimal(
                new BigInteger(
                        ByteBuffer.allocate(16).putLong(high).putLong(low).array()),
                scale);
    }
}
