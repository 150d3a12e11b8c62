package io.wharf.executor.local.column;

import io.wharf.table.encoding.CheckedBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A column in the buffers of a {@link BufferStore}. */
abstract sealed class PackedColumn extends StoredColumn permits PackedNumberColumn, PackedBytesColumn {
    private final @Nullable PackedLongs nullFlags;

    /** {@code nullFlags} has the content of {@link ColumnPacker#packNullFlags}. */
    PackedColumn(ColumnPacker packer, CheckedBuffer nullFlags) {
        super(packer.getType(), packer.getSize());
        this.nullFlags = packer.hasNulls() ? new PackedLongs(nullFlags) : null;
    }

    /** {@code buffers} are the result of {@link #storeInIndexOrder} on {@code original}. */
    PackedColumn(PackedColumn original, List<CheckedBuffer> buffers) {
        super(original.getType(), original.size());
        this.nullFlags = original.hasNulls() ? new PackedLongs(buffers.get(1)) : null;
    }

    /** Stores {@code fields}, and then any NULL flags, in the order of the index that has {@code bucket}. */
    final List<CheckedBuffer> storeInIndexOrder(PackedLongs fields, Positions bucket, BufferStore store) {
        return store.storeBuffers(Stream.concat(Stream.of(fields), Stream.ofNullable(nullFlags))
                .map(part -> part.packSelected(bucket.getIndexEntries()))
                .toList());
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

    /** Returns the NULL flags for reads at {@code positions[start]} up to {@code positions[end]}, or null if no value is NULL. */
    final @Nullable PackedLongs prepareNullFlags(int[] positions, int start, int end) {
        return nullFlags == null ? null : nullFlags.prepareIndexes(positions, start, end);
    }

    static boolean isFlagged(@Nullable PackedLongs flags, int position) {
        return flags != null && flags.getLong(position) != 0;
    }

    @Override
    public final boolean isNull(int position) {
        return isFlagged(nullFlags, position);
    }
}
