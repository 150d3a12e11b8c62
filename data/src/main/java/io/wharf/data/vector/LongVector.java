package io.wharf.data.vector;

import io.wharf.data.SqlType;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** A vector of {@link io.wharf.data.VectorKind#LONG} values. */
public final class LongVector extends ColumnVector {
    private final long[] values;

    public LongVector(SqlType type, int size, boolean @Nullable [] nulls, long[] values) {
        super(type, size, nulls);
        this.values = values;
    }

    /** Converts a boxed value of {@code type} to its slot value. A numeric must be exact at the type's scale. */
    public static long unboxValue(SqlType type, Object value) {
        return switch (value) {
            case Boolean flag -> flag ? 1 : 0;
            case BigDecimal decimal -> decimal.scaleByPowerOfTen(type.scale()).longValueExact();
            default -> (Long) value;
        };
    }

    /** Converts a slot value of {@code type} to its boxed value. */
    public static Object boxValue(SqlType type, long value) {
        return switch (type.kind()) {
            case BOOLEAN -> value != 0;
            case NUMERIC -> BigDecimal.valueOf(value, type.scale());
            default -> value;
        };
    }

    public long[] getValues() {
        return values;
    }

    public long getLong(int index) {
        return values[index];
    }

    @Override
    public LongVector getPrefix(int prefixSize) {
        return new LongVector(getType(), prefixSize, getNulls(), values);
    }

    @Override
    public long getSizeBytes() {
        return (long) Long.BYTES * size();
    }

    @Override
    Object getNonNullValue(int index) {
        return boxValue(getType(), values[index]);
    }
}
