package io.wharf.executor.local.column;

import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.ObjectVector;
import io.wharf.data.vector.VectorBuilder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A bit-packed LONG or DOUBLE column, or one of {@link PackedDecimals}. */
final class PackedNumberColumn extends PackedColumn {
    private final PackedLongs slots;
    private final VectorKind vectorKind;

    private PackedNumberColumn(ColumnVector vector, List<ByteBuffer> buffers) {
        super(vector, buffers.get(0));
        this.slots = new PackedLongs(buffers.get(1));
        this.vectorKind = vector.getType().getVectorKind();
    }

    /** Returns null if the values do not fit in longs. */
    static @Nullable StoredColumn tryEncode(ColumnVector vector, BufferStore store) {
        LongVector slots = switch (vector) {
            case LongVector longs -> longs;
            case DoubleVector doubles -> convertToBits(doubles);
            case ObjectVector objects -> PackedDecimals.tryEncode(objects);
            case BytesVector _ -> null;
        };
        return slots == null
                ? null
                : new PackedNumberColumn(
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
            } else if (vectorKind == VectorKind.OBJECT) {
                builder.appendValue(PackedDecimals.decodeSlot(values[index - start]));
            } else if (vectorKind == VectorKind.DOUBLE) {
                builder.appendDouble(Double.longBitsToDouble(values[index - start]));
            } else {
                builder.appendLong(values[index - start]);
            }
        }
    }

    @Override
    public void prefetchValues(int[] positions, int start, int end, Prefetcher prefetcher) {
        slots.prefetchLongs(positions, start, end, prefetcher);
    }

    @Override
    long matchSlots(int[] positions, int start, int end, long offset, long limit) {
        return slots.matchLongs(positions, start, end, offset, limit);
    }

    @Override
    public long matchRange(int start, int end, long minimum, long maximum) {
        return slots.matchRange(start, end, minimum, maximum) & ~getNullFlags(start);
    }

    @Override
    public void gatherSlots(int[] positions, int start, int end, long[] target) {
        slots.gatherLongs(positions, start, end, 0, target);
    }
}
