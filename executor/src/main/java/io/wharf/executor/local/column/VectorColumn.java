package io.wharf.executor.local.column;

import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.VectorBuilder;

/** A column whose values are already in the heap. */
final class VectorColumn extends StoredColumn {
    private final ColumnVector vector;

    VectorColumn(ColumnVector vector) {
        super(vector.getType(), vector.size());
        this.vector = vector;
    }

    @Override
    public void appendValues(VectorBuilder builder, int[] positions, int start, int end) {
        for (int index = start; index < end; index++) {
            builder.appendFrom(vector, positions[index]);
        }
    }

    @Override
    boolean isNull(int position) {
        return vector.isNull(position);
    }

    @Override
    long getLong(int position) {
        return ((LongVector) vector).getLong(position);
    }
}
