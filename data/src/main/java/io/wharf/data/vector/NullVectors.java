package io.wharf.data.vector;

import io.wharf.data.SqlType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Vectors of NULLs that share their arrays, so that the omitted columns of wide rows cost no memory. */
public final class NullVectors {
    private static final int MAX_SHARED_SIZE = 65_536;
    private static final NullVectors SHARED = new NullVectors(MAX_SHARED_SIZE);

    private final boolean[] nulls;
    private final long[] longs;
    private final double[] doubles;
    private final int[] offsets;
    private final @Nullable Object[] objects;

    private NullVectors(int size) {
        nulls = new boolean[size];
        Arrays.fill(nulls, true);
        longs = new long[size];
        doubles = new double[size];
        offsets = new int[size + 1];
        objects = new Object[size];
    }

    public static ColumnVector createVector(SqlType type, int size) {
        if (size > MAX_SHARED_SIZE) {
            return createVector(type, 1).gather(new int[size], size);
        }
        return switch (type.getVectorKind()) {
            case LONG -> new LongVector(type, size, SHARED.nulls, SHARED.longs);
            case DOUBLE -> new DoubleVector(type, size, SHARED.nulls, SHARED.doubles);
            case BYTES -> new BytesVector(type, size, SHARED.nulls, SHARED.offsets, new byte[0]);
            case OBJECT -> new ObjectVector(type, size, SHARED.nulls, SHARED.objects);
        };
    }

    /** Returns {@link RowBatch#getSizeBytes} without the vectors of {@link #createVector} that share their arrays. */
    @SuppressWarnings("ReferenceEquality") // Only that instance is shared.
    public static long measureUnsharedBytes(RowBatch rows) {
        long sizeBytes = 0;
        for (ColumnVector column : rows.columns()) {
            sizeBytes += column.getNulls() == SHARED.nulls ? 0 : column.getSizeBytes();
        }
        return sizeBytes;
    }
}
