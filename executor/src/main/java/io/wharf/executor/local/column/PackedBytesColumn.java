package io.wharf.executor.local.column;

import io.wharf.data.SqlType;
import io.wharf.data.format.BinaryFormat;
import io.wharf.data.format.OutputBuffer;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.ObjectVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.local.vector.EncodedBatch;
import io.wharf.executor.local.vector.Encoding;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.executor.local.vector.ValueIds;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A BYTES column, or an OBJECT column in PostgreSQL's binary format. Few distinct values are stored as a dictionary. */
final class PackedBytesColumn extends PackedColumn {
    private static final int MAX_DICTIONARY_SIZE = 1 << 16;
    private static final int DICTIONARY_CHUNK_SIZE = 1 << 13;

    private final boolean boxed;
    private final int entryCount;
    private final PackedLongs offsets;
    private final ByteBuffer bytes;

    /** The entry of each position, or null if each position has its own. */
    private final @Nullable PackedLongs codes;

    private PackedBytesColumn(
            ColumnVector vector, BytesVector entries, int @Nullable [] entryCodes, BufferStore store) {
        int byteCount = entries.getOffsets()[entries.size()];
        List<ByteBuffer> parts = new ArrayList<>(List.of(
                packNullFlags(vector),
                PackedLongs.packInts(entries.getOffsets(), entries.size() + 1, byteCount),
                ByteBuffer.wrap(Arrays.copyOf(entries.getBytes(), byteCount))));
        if (entryCodes != null) {
            parts.add(PackedLongs.packInts(entryCodes, entryCodes.length, entries.size() - 1));
        }
        List<ByteBuffer> buffers = store.storeBuffers(parts);
        super(vector, buffers.get(0));
        this.boxed = vector instanceof ObjectVector;
        this.entryCount = entries.size();
        this.offsets = new PackedLongs(buffers.get(1));
        this.bytes = buffers.get(2);
        this.codes = entryCodes == null ? null : new PackedLongs(buffers.get(3));
    }

    static StoredColumn encodeVector(ColumnVector vector, BufferStore store) {
        BytesVector values = vector instanceof BytesVector bytes ? bytes : serializeValues(vector);
        GroupTable dictionary = new GroupTable(List.of(values.getType()));
        int[] codes = new int[values.size()];
        for (int start = 0; start < codes.length; start += DICTIONARY_CHUNK_SIZE) {
            int count = Math.min(DICTIONARY_CHUNK_SIZE, codes.length - start);
            long[] ids = new long[count];
            ValueIds.gatherIds(values, Indexes.createRange(start, start + count), 0, count, 0, ids);
            Encoding encoding = Encoding.encodeIds(ids, count);
            int[] positions = new int[encoding.codeCount()];
            for (int code = 0; code < positions.length; code++) {
                positions[code] = start + encoding.firstIndexes()[code];
            }
            RowBatch entries = new RowBatch(List.of(values.gather(positions, positions.length)), positions.length);
            System.arraycopy(dictionary.addGroups(new EncodedBatch(entries, encoding.codes())), 0, codes, start, count);
            if (dictionary.getGroupCount() > Math.min(MAX_DICTIONARY_SIZE, codes.length / 2)) {
                return new PackedBytesColumn(vector, values, null, store);
            }
        }
        return new PackedBytesColumn(vector, (BytesVector) dictionary.getKeys().getColumn(0), codes, store);
    }

    private static BytesVector serializeValues(ColumnVector vector) {
        OutputBuffer output = new OutputBuffer(vector.size());
        int[] offsets = new int[vector.size() + 1];
        for (int index = 0; index < vector.size(); index++) {
            if (!vector.isNull(index)) {
                BinaryFormat.writeValue(vector, index, output);
            }
            offsets[index + 1] = output.size();
        }
        return new BytesVector(SqlType.BYTEA, vector.size(), null, offsets, output.getBytes());
    }

    @Override
    public void appendValues(VectorBuilder builder, int[] positions, int start, int end) {
        int[] entries = Arrays.copyOfRange(positions, start, end);
        long[] slots = new long[entries.length];
        if (codes != null) {
            codes.gatherLongs(entries, 0, entries.length, 0, slots);
            Arrays.setAll(entries, index -> (int) slots[index]);
        }
        offsets.gatherLongs(entries, 0, entries.length, 0, slots);
        for (int index = 0; index < entries.length; index++) {
            if (isNull(positions[start + index])) {
                builder.appendNull();
                continue;
            }
            int offset = (int) slots[index];
            int length = offsets.getInt(entries[index] + 1) - offset;
            if (boxed) {
                byte[] value = new byte[length];
                bytes.get(offset, value);
                BinaryFormat.appendValue(value, 0, length, builder);
            } else {
                builder.appendBytes(bytes, offset, length);
            }
        }
    }

    @Override
    public void prefetchValues(int[] positions, int start, int end, Prefetcher prefetcher) {
        (codes == null ? offsets : codes).prefetchLongs(positions, start, end, prefetcher);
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
