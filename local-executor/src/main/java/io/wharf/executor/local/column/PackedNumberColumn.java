package io.wharf.executor.local.column;

import io.wharf.data.VectorKind;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.encoding.CheckedBuffer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

/** A bit-packed LONG or DOUBLE column, or one of {@link DecimalSlots}. */
final class PackedNumberColumn extends PackedColumn {
    private final PackedLongs slots;
    private final VectorKind vectorKind;

    PackedNumberColumn(NumberPacker packer, List<CheckedBuffer> buffers) {
        super(packer, buffers.get(0));
        this.slots = new PackedLongs(buffers.get(1));
        this.vectorKind = packer.getType().getVectorKind();
    }

    private PackedNumberColumn(PackedNumberColumn original, List<CheckedBuffer> buffers) {
        super(original, buffers);
        this.slots = new PackedLongs(buffers.get(0));
        this.vectorKind = original.vectorKind;
    }

    @Override
    public void appendValues(VectorBuilder builder, int[] positions, int start, int end) {
        long[] values = new long[end - start];
        slots.gatherLongs(Arrays.copyOfRange(positions, start, end), 0, values.length, 0, values);
        PackedLongs nulls = prepareNullFlags(positions, start, end);
        for (int index = start; index < end; index++) {
            if (isFlagged(nulls, positions[index])) {
                builder.appendNull();
            } else if (vectorKind == VectorKind.OBJECT) {
                builder.appendDecimalSlot(values[index - start]);
            } else if (vectorKind == VectorKind.DOUBLE) {
                builder.appendDouble(Double.longBitsToDouble(values[index - start]));
            } else {
                builder.appendLong(values[index - start]);
            }
        }
    }

    @Override
    public StoredColumn copyInIndexOrder(Positions bucket, BufferStore store) {
        return new PackedNumberColumn(this, storeInIndexOrder(slots, bucket, store));
    }

    @Override
    public boolean hasNarrowValues() {
        return true;
    }

    @Override
    public void prefetchValue(int position, Prefetcher prefetcher) {
        slots.prefetchLong(position, prefetcher);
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
    public IntArrayList findInRange(int start, int end, long minimum, long maximum) {
        PackedLongs prepared = slots.prepareSlice(start, end, end - start);
        int firstPosition = start & -Long.SIZE;
        long[] words = new long[Math.ceilDiv(end - firstPosition, Long.SIZE)];
        for (int index = 0; start < end && index < words.length; index++) {
            int wordStart = firstPosition + index * Long.SIZE;
            int sliceStart = Math.max(start, wordStart);
            int sliceEnd = Math.min(end, wordStart + Long.SIZE);
            words[index] = (prepared.matchRange(sliceStart, sliceEnd, minimum, maximum) << sliceStart)
                    & (-1L >>> -sliceEnd)
                    & ~getNullFlags(wordStart);
        }
        return Positions.listSetBits(words, firstPosition);
    }

    @Override
    public void gatherSlots(int[] positions, int start, int end, long[] target) {
        slots.gatherLongs(positions, start, end, 0, target);
    }
}
