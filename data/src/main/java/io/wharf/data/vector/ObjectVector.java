package io.wharf.data.vector;

import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A vector of {@link io.wharf.data.VectorKind#OBJECT} values. */
public final class ObjectVector extends ColumnVector {
    /** The size of a value in {@link #getSizeBytes}, without the elements of an array. */
    public static final int ESTIMATED_VALUE_BYTES = 48;

    private static final int ESTIMATED_ELEMENT_BYTES = 24;

    private final @Nullable Object[] values;
    private final long @Nullable [] decimalSlots;

    /** Computed at the first use, or 0. */
    private volatile long sizeBytes;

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
        SqlType elementType = getType().elementType();
        if (elementType == null) {
            return (long) ESTIMATED_VALUE_BYTES * size();
        }
        if (sizeBytes == 0) {
            sizeBytes = (long) ESTIMATED_VALUE_BYTES * size() + measureElementBytes(elementType);
        }
        return sizeBytes;
    }

    private long measureElementBytes(SqlType elementType) {
        long elementBytes = 0;
        for (int index = 0; index < size(); index++) {
            if (values[index] instanceof List<?> array) {
                elementBytes += (long) ESTIMATED_ELEMENT_BYTES * array.size();
                if (elementType.getVectorKind() == VectorKind.BYTES) {
                    for (Object element : array) {
                        elementBytes += switch (element) {
                            case String text -> text.length();
                            case byte[] bytes -> bytes.length;
                            case null, default -> 0;
                        };
                    }
                }
            }
        }
        return elementBytes;
    }

    @Override
    Object getNonNullValue(int index) {
        return decimalSlots == null
                ? Objects.requireNonNull(values[index])
                : DecimalSlots.decodeSlot(decimalSlots[index]);
    }
}
