package io.wharf.data.vector;

import io.wharf.data.SqlType;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A vector of {@link io.wharf.data.VectorKind#OBJECT} values. */
public final class ObjectVector extends ColumnVector {
    /** The size of a value in {@link #getSizeBytes}, without the elements of an array. */
    public static final int ESTIMATED_VALUE_BYTES = 48;

    private static final int ESTIMATED_ELEMENT_BYTES = 24;
    private static final int MAX_SAMPLED_ARRAY_COUNT = 32;

    private final @Nullable Object[] values;
    private final long @Nullable [] decimalSlots;

    public ObjectVector(SqlType type, int size, boolean @Nullable [] nulls, @Nullable Object[] values) {
        this(type, size, nulls, values, null);
    }

    /** {@code values} is ignored if there are {@code decimalSlots}. */
    ObjectVector(
            SqlType type,
            int size,
            boolean @Nullable [] nulls,
            @Nullable Object[] values,
            long @Nullable [] decimalSlots) {
        super(type, size, nulls);
        this.decimalSlots = decimalSlots;
        this.values = values;
    }

    /** Returns the {@link DecimalSlots} of all values, or null if they are held as objects. */
    public long @Nullable [] findDecimalSlots() {
        return decimalSlots;
    }

    @Override
    public ObjectVector getPrefix(int prefixSize) {
        return new ObjectVector(getType(), prefixSize, getNulls(), values, decimalSlots);
    }

    @Override
    public long getSizeBytes() {
        long elementBytes = 0;
        int sampleCount = getType().elementType() == null ? 0 : Math.min(size(), MAX_SAMPLED_ARRAY_COUNT);
        for (long sample = 0; sample < sampleCount; sample++) {
            if (values[(int) (sample * size() / sampleCount)] instanceof List<?> array) {
                for (Object element : array) {
                    elementBytes += ESTIMATED_ELEMENT_BYTES + (element instanceof String text ? text.length() : 0);
                }
            }
        }
        return (ESTIMATED_VALUE_BYTES + elementBytes / Math.max(1, sampleCount)) * size();
    }

    @Override
    Object getNonNullValue(int index) {
        return decimalSlots == null
                ? Objects.requireNonNull(values[index])
                : DecimalSlots.decodeSlot(decimalSlots[index]);
    }
}
