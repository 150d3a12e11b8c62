package io.wharf.data.vector;

import io.wharf.data.SqlType;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A vector of {@link io.wharf.data.VectorKind#OBJECT} values. */
public final class ObjectVector extends ColumnVector {
    private static final int ESTIMATED_VALUE_BYTES = 48;

    private final @Nullable Object[] values;

    public ObjectVector(SqlType type, int size, boolean @Nullable [] nulls, @Nullable Object[] values) {
        super(type, size, nulls);
        this.values = values;
    }

    @Override
    public long getSizeBytes() {
        return (long) ESTIMATED_VALUE_BYTES * size();
    }

    @Override
    Object getNonNullValue(int index) {
        return Objects.requireNonNull(values[index]);
    }
}
