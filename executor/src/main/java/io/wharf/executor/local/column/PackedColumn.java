package io.wharf.executor.local.column;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A column in the buffers of a {@link BufferStore}. */
abstract sealed class PackedColumn extends StoredColumn permits PackedNumberColumn, PackedBytesColumn {
    private final @Nullable PackedLongs nullFlags;

    /** {@code nullFlags} has the content of {@link ColumnPacker#packNullFlags}. */
    PackedColumn(ColumnPacker packer, ByteBuffer nullFlags) {
        super(packer.getType(), packer.getSize());
        this.nullFlags = packer.hasNulls() ? new PackedLongs(nullFlags) : null;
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
