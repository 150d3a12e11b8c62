package io.wharf.duckdb;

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
}
