package io.wharf.executor.local.column;

import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.local.vector.BufferValueIds;
import io.wharf.executor.vector.Vectors;

/** A column whose values are already in the heap. */
final class VectorColumn extends StoredColumn {
    private final ColumnVector vector;
    private final BufferValueIds valueIds;

    VectorColumn(ColumnVector vector, BufferValueIds valueIds) {
        super(vector.getType(), vector.size());
        this.vector = vector;
        this.valueIds = valueIds;
    }

    @Override
    public void appendValues(VectorBuilder builder, int[] positions, int start, int end) {
        builder.appendSelected(vector, positions, start, end);
    }

    @Override
    public long gatherValueIds(int[] positions, int start, int end, long firstId, long[] ids) {
        return valueIds.gatherIds(vector, positions, start, end, firstId, ids);
    }

    @Override
    public boolean isNull(int position) {
        return vector.isNull(position);
    }

    @Override
    public boolean hasNulls() {
        return vector.getNulls() != null;
    }

    @Override
    long matchSlots(int[] positions, int start, int end, long offset, long limit) {
        long[] values = ((LongVector) vector).getValues();
        long flags = 0;
        for (int index = end - 1; index >= start; index--) {
            flags = flags << 1 | Vectors.flagAtMost(values[positions[index]] + offset, limit);
        }
        return flags;
    }

    @Override
    public long matchNulls(int[] positions, int start, int end) {
        boolean[] nulls = vector.getNulls();
        long flags = 0;
        for (int index = end - 1; nulls != null && index >= start; index--) {
            flags = flags << 1 | (nulls[positions[index]] ? 1 : 0);
        }
        return flags;
    }

    @Override
    public long matchRange(int start, int end, long minimum, long maximum) {
        long[] values = ((LongVector) vector).getValues();
        boolean[] nulls = vector.getNulls();
        long offset = Long.MIN_VALUE - minimum;
        long limit = maximum + offset;
        long flags = 0;
        for (int position = start; position < end; position++) {
            flags |= (long) Vectors.flagAtMost(values[position] + offset, limit) << position;
        }
        for (int position = start; nulls != null && position < end; position++) {
            flags &= ~((nulls[position] ? 1L : 0) << position);
        }
        return flags;
    }

    @Override
    public void gatherSlots(int[] positions, int start, int end, long[] slots) {
        long[] values = ((LongVector) vector).getValues();
        for (int index = start; index < end; index++) {
            slots[index] = values[positions[index]];
        }
    }
}
