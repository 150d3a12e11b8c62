package io.wharf.executor.local.column;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.data.format.BinaryFormat;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.encoding.CheckedBuffer;
import io.wharf.table.parquet.ColumnConsumer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A BYTES column, or an OBJECT column in PostgreSQL's binary format. Few distinct values are stored as a dictionary. */
final class PackedBytesColumn extends PackedColumn {
    private static final int MAX_SMALL_DICTIONARY_BYTES = 16 << 10;

    private final boolean boxed;
    private final int entryCount;
    private final PackedLongs offsets;
    private final CheckedBuffer bytes;

    /** The entry of each position, or null if each position has its own. */
    private final @Nullable PackedLongs codes;

    /** {@code buffers} hold the NULL flags, the offsets and bytes of the entries, and any codes. */
    PackedBytesColumn(ColumnPacker packer, int entryCount, List<CheckedBuffer> buffers) {
        super(packer, buffers.get(0));
        this.boxed = packer.getType().getVectorKind() == VectorKind.OBJECT;
        this.entryCount = entryCount;
        this.offsets = new PackedLongs(buffers.get(1));
        this.bytes = buffers.get(2);
        this.codes = buffers.size() > 3 ? new PackedLongs(buffers.get(3)) : null;
    }

    private PackedBytesColumn(PackedBytesColumn original, List<CheckedBuffer> buffers) {
        super(original, buffers);
        this.boxed = original.boxed;
        this.entryCount = original.entryCount;
        this.offsets = original.offsets;
        this.bytes = original.bytes;
        this.codes = new PackedLongs(buffers.get(0));
    }

    @Override
    public void appendValues(VectorBuilder builder, int[] positions, int start, int end) {
        int[] entries = Arrays.copyOfRange(positions, start, end);
        long[] slots = new long[entries.length];
        if (codes != null) {
            codes.gatherLongs(entries, 0, entries.length, 0, slots);
            for (int index = 0; index < entries.length; index++) {
                entries[index] = (int) slots[index];
            }
        }
        offsets.gatherLongs(entries, 0, entries.length, 0, slots);
        for (int index = 0; index < entries.length; index++) {
            entries[index]++;
        }
        int[] endOffsets = offsets.gatherInts(entries, 0, entries.length);
        CheckedBuffer content = prepareBytes(slots, endOffsets);
        PackedLongs nulls = prepareNullFlags(positions, start, end);
        for (int index = 0; index < entries.length; index++) {
            if (isFlagged(nulls, positions[start + index])) {
                builder.appendNull();
                continue;
            }
            int offset = (int) slots[index];
            int length = endOffsets[index] - offset;
            if (boxed) {
                byte[] value = new byte[length];
                content.copyRange(offset, length, value, 0);
                BinaryFormat.appendValue(value, 0, length, builder);
            } else {
                appendBytes(builder, content, offset, length);
            }
        }
    }

    @Override
    boolean streamValues(ColumnConsumer consumer) {
        PackedLongs entryCodes = codes;
        if (entryCodes == null || boxed || hasNulls()) {
            return super.streamValues(consumer);
        }
        VectorBuilder builder = new VectorBuilder(getType(), entryCount);
        for (int entry = 0; entry < entryCount; entry++) {
            appendBytes(builder, bytes, offsets.getInt(entry), offsets.getInt(entry + 1) - offsets.getInt(entry));
        }
        BytesVector dictionary = (BytesVector) builder.build();
        return streamChunks((start, end) -> {
            long[] chunk = new long[end - start];
            entryCodes.gatherLongs(Indexes.createRange(start, end), 0, chunk.length, 0, chunk);
            return consumer.addCodes(dictionary, new LongVector(SqlType.INTEGER, chunk.length, null, chunk));
        });
    }

    private static void appendBytes(VectorBuilder builder, CheckedBuffer content, int offset, int length) {
        content.copyRange(offset, length, builder.reserveBytes(length, 1), builder.getByteCount());
        builder.appendReservedBytes(length);
    }

    private CheckedBuffer prepareBytes(long[] startOffsets, int[] endOffsets) {
        if (!bytes.isMapped() || endOffsets.length == 0) {
            return bytes;
        }
        int startOffset = (int) Longs.min(startOffsets);
        return bytes.prepareRange(startOffset, Ints.max(endOffsets) - startOffset, endOffsets.length);
    }

    @Override
    public @Nullable StoredColumn copyInIndexOrder(Positions bucket, BufferStore store) {
        return codes == null ? null : new PackedBytesColumn(this, storeInIndexOrder(codes, bucket, store));
    }

    @Override
    public boolean hasNarrowValues() {
        return codes != null && getDictionaryBytes() <= MAX_SMALL_DICTIONARY_BYTES;
    }

    @Override
    public long getDictionaryBytes() {
        return offsets.getLong(entryCount) + (long) Integer.BYTES * entryCount;
    }

    @Override
    public void prefetchValue(int position, Prefetcher prefetcher) {
        (codes == null ? offsets : codes).prefetchLong(position, prefetcher);
    }

    @Override
    public long gatherValueIds(int[] positions, int start, int end, long firstId, long[] ids) {
        if (codes == null) {
            return super.gatherValueIds(positions, start, end, firstId, ids);
        }
        codes.gatherLongs(positions, start, end, firstId, ids);
        return firstId + entryCount;
    }

    /** Values that differ as bytes can be equal, but never the reverse. */
    @Override
    int getMaxDistinctCount() {
        return entryCount;
    }
}
