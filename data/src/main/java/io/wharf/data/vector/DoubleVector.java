package io.wharf.data.vector;

import io.wharf.data.SqlType;
import org.jspecify.annotations.Nullable;

/** A vector of {@link io.wharf.data.VectorKind#DOUBLE} values. */
public final class DoubleVector extends ColumnVector {
    private final double[] values;

    public DoubleVector(SqlType type, int size, boolean @Nullable [] nulls, double[] values) {
        super(type, size, nulls);
        this.values = values;
    }

    public double[] getValues() {
        return values;
    }

    public double getDouble(int index) {
        return values[index];
    }

    @Override
    public DoubleVector getPrefix(int prefixSize) {
        return new DoubleVector(getType(), prefixSize, getNulls(), values);
    }

    @Override
    public long getSizeBytes() {
        return (long) Double.BYTES * size();
    }

    @Override
    Object getNonNullValue(int index) {
        return values[index];
    }
}
