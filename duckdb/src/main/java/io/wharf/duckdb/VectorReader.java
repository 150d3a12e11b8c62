package io.wharf.duckdb;

import static io.wharf.duckdb.NativeFunction.DATA_CHUNK_GET_SIZE;
import static io.wharf.duckdb.NativeFunction.DATA_CHUNK_GET_VECTOR;
import static io.wharf.duckdb.NativeFunction.LIST_VECTOR_GET_CHILD;
import static io.wharf.duckdb.NativeFunction.LIST_VECTOR_GET_SIZE;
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
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.ObjectVector;
import io.wharf.data.vector.RowBatch;
import java.lang.foreign.MemorySegment;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Copies flat DuckDB vectors to the Java heap. */
final class VectorReader {
    private VectorReader() {}

    static RowBatch readChunk(long chunk, List<SqlType> types) {
        int rowCount = (int) DATA_CHUNK_GET_SIZE.call(chunk);
        List<ColumnVector> columns = new ArrayList<>(types.size());
        for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
            columns.add(readVector(DATA_CHUNK_GET_VECTOR.call(chunk, columnIndex), types.get(columnIndex), rowCount));
        }
        return new RowBatch(columns, rowCount);
    }

    /** Returns whether the value at {@code index} is not NULL. {@code validity} is the address of a mask, or 0. */
    static boolean isValid(long validity, long index) {
        return validity == 0
                || (MEMORY.get(JAVA_LONG_UNALIGNED, validity + index / Long.SIZE * Long.BYTES) & (1L << index)) != 0;
    }

    static ColumnVector readVector(long vector, SqlType type, int count) {
        boolean[] nulls = readNulls(vector, count);
        return switch (type.getVectorKind()) {
            case LONG -> readLongs(VECTOR_GET_DATA.call(vector), type, count, nulls);
            case DOUBLE -> readDoubles(VECTOR_GET_DATA.call(vector), type, count, nulls);
            case BYTES ->
                type.kind() == TypeKind.UUID
                        ? readUuids(VECTOR_GET_DATA.call(vector), type, count, nulls)
                        : readStrings(VECTOR_GET_DATA.call(vector), type, count, nulls);
            case OBJECT -> readObjects(vector, type, count, nulls);
        };
    }

    private static boolean @Nullable [] readNulls(long vector, int count) {
        long validity = VECTOR_GET_VALIDITY.call(vector);
        boolean[] nulls = null;
        for (int start = 0; validity != 0 && start < count; start += Long.SIZE) {
            long nullBits = ~MEMORY.get(JAVA_LONG_UNALIGNED, validity + start / Byte.SIZE);
            for (; nullBits != 0; nullBits &= nullBits - 1) {
                int index = start + Long.numberOfTrailingZeros(nullBits);
                if (index < count) {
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

    private static ObjectVector readObjects(long vector, SqlType type, int count, boolean @Nullable [] nulls) {
        IntFunction<Object> reader = createObjectReader(vector, type, count);
        @Nullable Object[] values = new Object[count];
        for (int index = 0; index < count; index++) {
            if (nulls == null || !nulls[index]) {
                values[index] = reader.apply(index);
            }
        }
        return new ObjectVector(type, count, nulls, values);
    }

    private static IntFunction<Object> createObjectReader(long vector, SqlType type, int count) {
        PhysicalType physicalType = PhysicalType.of(type);
        if (physicalType == PhysicalType.STRUCT) {
            return createUnconstrainedNumericReader(vector, count);
        }
        long data = VECTOR_GET_DATA.call(vector);
        if (physicalType == PhysicalType.LIST) {
            int elementCount = Math.toIntExact(LIST_VECTOR_GET_SIZE.call(vector));
            ColumnVector elements =
                    readVector(LIST_VECTOR_GET_CHILD.call(vector), DuckDbTypes.getElementType(type), elementCount);
            return index -> readList(data + WIDE_VALUE_BYTES * index, elements);
        }
        if (physicalType == PhysicalType.INTERVAL) {
            return index -> readInterval(data + WIDE_VALUE_BYTES * index);
        }
        return index -> readDecimal(data + WIDE_VALUE_BYTES * index, type.scale());
    }

    private static IntFunction<Object> createUnconstrainedNumericReader(long vector, int count) {
        ColumnVector values = readVector(STRUCT_VECTOR_GET_CHILD.call(vector, 0), NumericFields.TYPES.get(0), count);
        BytesVector excesses = (BytesVector) readVector(STRUCT_VECTOR_GET_CHILD.call(vector, 1), SqlType.TEXT, count);
        LongVector scales = (LongVector) readVector(STRUCT_VECTOR_GET_CHILD.call(vector, 2), SqlType.SMALLINT, count);
        return index -> new NumericFields(
                        (BigDecimal) Objects.requireNonNull(
                                values.getValue(index), "a non-NULL numeric has a NULL value field"),
                        excesses.getLength(index) == 0 ? "" : String.valueOf(excesses.getValue(index)),
                        (int) scales.getLong(index))
                .joinFields();
    }

    private static List<@Nullable Object> readList(long entry, ColumnVector elements) {
        int start = (int) MEMORY.get(JAVA_LONG_UNALIGNED, entry);
        int length = (int) MEMORY.get(JAVA_LONG_UNALIGNED, entry + 8);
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
