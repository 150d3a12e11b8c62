package io.wharf.executor.local.column;

import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.data.SqlType;
import io.wharf.data.format.BinaryFormat;
import io.wharf.data.format.OutputBuffer;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.table.encoding.CheckedBuffer;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Builds a {@link PackedBytesColumn} without a dictionary. It accepts all BYTES and OBJECT values. */
final class BytesPacker extends ColumnPacker {
    private final LongPacker offsets = new LongPacker();
    private final List<byte[]> parts = new ArrayList<>();
    private long[] partOffsets = {0};
    private long byteCount;

    BytesPacker(SqlType type) {
        super(type);
        offsets.addLongs(partOffsets, null, 1);
    }

    /** Returns BYTES values unchanged, and others in PostgreSQL's binary format, with an empty string for NULL. */
    static BytesVector serializeValues(ColumnVector vector) {
        if (vector instanceof BytesVector strings) {
            return strings;
        }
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
    @CanIgnoreReturnValue
    public boolean addValues(ColumnVector values) {
        BytesVector strings = serializeValues(values);
        int[] sourceOffsets = strings.getOffsets();
        int count = strings.size();
        partOffsets = LongArrays.ensureCapacity(partOffsets, count);
        for (int index = 0; index < count; index++) {
            partOffsets[index] = byteCount + sourceOffsets[index + 1] - sourceOffsets[0];
        }
        offsets.addLongs(partOffsets, null, count);
        parts.add(Arrays.copyOfRange(strings.getBytes(), sourceOffsets[0], sourceOffsets[count]));
        byteCount += parts.getLast().length;
        addNullFlags(values);
        return true;
    }

    /** Returns the offsets and the bytes. */
    List<ByteBuffer> finishEntries() {
        return List.of(offsets.finishBuffer(), ByteBuffer.wrap(Bytes.concat(parts.toArray(byte[][]::new))));
    }

    @Override
    ColumnPacker.Result finishColumn(BufferStore store) {
        List<ByteBuffer> entries = finishEntries();
        List<CheckedBuffer> buffers = store.storeBuffers(List.of(packNullFlags(), entries.get(0), entries.get(1)));
        return new ColumnPacker.Result(new PackedBytesColumn(this, getSize(), buffers), ZoneMap.EMPTY);
    }
}
