package io.wharf.executor.local.column;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.VectorBuilder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** A bit-packed LONG or DOUBLE column. */
final class PackedNumberColumn extends PackedColumn {
    private final PackedLongs slots;
    private final boolean floatingPoint;

    private PackedNumberColumn(ColumnVector vector, List<ByteBuffer> buffers) {
        super(vector, buffers.get(0));
        this.slots = new PackedLongs(buffers.get(1));
        this.floatingPoint = vector instanceof DoubleVector;
    }

    static StoredColumn encodeVector(ColumnVector vector, BufferStore store) {
        LongVector slots = vector instanceof DoubleVector doubles ? convertToBits(doubles) : (LongVector) vector;
        return new PackedNumberColumn(
                vector, store.storeBuffers(List.of(packNullFlags(vector), PackedLongs.packVector(slots))));
    }

    private static LongVector convertToBits(DoubleVector vector) {
        long[] bits = new long[vector.size()];
        Arrays.setAll(bits, index -> Double.doubleToRawLongBits(vector.getDouble(index)));
        return new LongVector(SqlType.BIGINT, bits.length, vector.getNulls(), bits);
    }

    @Override
    public void appendValues(VectorBuilder builder, int[] positions, int start, int end) {
        long[] values = new long[end - start];
        slots.gatherLongs(Arrays.copyOfRange(positions, start, end), 0, values.length, 0, values);
        for (int index = start; index < end; index++) {
            if (isNull(positions[index])) {
                builder.appendNull();
            } else if (floatingPoint) {
                builder.appendDouble(Double.longBitsToDouble(values[index - start]));
            } else {
                builder.appendLong(values[index - start]);
            }
        }
    }

    @Override
    public void gatherSlots(int[] positions, int start, int end, long[] target) {
        slots.gatherLongs(positions, start, end, 0, target);
    }

    @Override
    int retainSlots(int[] positions, int count, long offset, long limit) {
        return slots.retainIndexes(positions, count, offset, limit);
    }
}
