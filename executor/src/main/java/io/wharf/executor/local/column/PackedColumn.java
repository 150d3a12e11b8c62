package io.wharf.executor.local.column;

import io.wharf.data.vector.ColumnVector;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A column in the buffers of a {@link BufferStore}. */
abstract sealed class PackedColumn extends StoredColumn permits PackedNumberColumn, PackedBytesColumn {
    private final @Nullable PackedLongs nullFlags;

    /** {@code nullFlags} has the content that {@link #packNullFlags} returned for {@code vector}. */
    PackedColumn(ColumnVector vector, ByteBuffer nullFlags) {
        super(vector.getType(), vector.size());
        this.nullFlags = vector.getNulls() == null ? null : new PackedLongs(nullFlags);
    }

    static ByteBuffer packNullFlags(ColumnVector vector) {
        int flagCount = vector.getNulls() == null ? 0 : vector.size();
        return PackedLongs.packValues(flagCount, 0, 1, (start, length, block) -> {
            for (int index = 0; index < length; index++) {
                block[index] = vector.isNull(start + index) ? 1 : 0;
            }
        });
    }

    @Override
    public final boolean hasNulls() {
        return nullFlags != null;
    }

    @Override
    public final long matchNulls(int[] positions, int start, int end) {
        return nullFlags == null ? 0 : nullFlags.matchOnes(positions, start, end);
    }

    /** Returns the NULL flags of the 64 positions from {@code start}, a multiple of 64. */
    final long getNullFlags(int start) {
        return nullFlags == null ? 0 : nullFlags.getFlags(start);
    }

    @Override
    public final boolean isNull(int position) {
        return nullFlags != null && nullFlags.getLong(position) != 0;
    }
}
