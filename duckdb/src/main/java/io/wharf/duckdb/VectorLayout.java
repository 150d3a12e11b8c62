package io.wharf.duckdb;

import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The memory layout that {@link VectorReader} and {@link VectorWriter} share with DuckDB, on little-endian machines. */
final class VectorLayout {
    /** The size of a string, interval, list entry, UUID or 128-bit integer. */
    static final long WIDE_VALUE_BYTES = 16;

    /** A string is its 32-bit length, then either up to 12 bytes padded with zeros, or a 4-byte prefix and a pointer. */
    static final int MAX_INLINE_STRING_LENGTH = 12;

    static final VarHandle LONG_IN_BYTES = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    static final VarHandle INT_IN_BYTES = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    static final VarHandle BIG_ENDIAN_LONG_IN_BYTES =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private VectorLayout() {}

    /** Returns the address of the value at {@code index} of {@code vector}, or 0 for a struct, whose children hold its values. */
    static long getValueAddress(long vector, SqlType type, int index) {
        long sizeBytes = switch (PhysicalType.of(type)) {
            case STRUCT -> 0;
            case FLOAT -> Float.BYTES;
            case DOUBLE -> Double.BYTES;
            default ->
                type.getVectorKind() == VectorKind.LONG ? PhysicalType.getIntegerSizeBytes(type) : WIDE_VALUE_BYTES;
        };
        return sizeBytes == 0 ? 0 : NativeFunction.VECTOR_GET_DATA.call(vector) + sizeBytes * index;
    }
}
