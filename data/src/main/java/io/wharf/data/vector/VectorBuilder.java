package io.wharf.data.vector;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.AllocationBudget;
import io.wharf.common.ArrayLengths;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.ValueSizes;
import io.wharf.data.VectorKind;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Appends values to a vector. {@link #build} shares the builder's arrays, and appending may continue afterwards: the
 * built vector keeps its size and values. The typed append methods require the matching {@link VectorKind}.
 */
public final class VectorBuilder {
    private static final long[] NO_LONGS = {};
    private static final double[] NO_DOUBLES = {};
    private static final int[] NO_OFFSETS = {0};
    private static final byte[] NO_BYTES = {};
    private static final Object[] NO_OBJECTS = {};

    /** These bound the unused capacity if the first values are longer than the rest. */
    private static final int MAX_GROWTH_FACTOR = 32;

    private static final int MAX_ESTIMATED_BYTES = 8 << 20;

    private final SqlType type;
    private final VectorKind vectorKind;
    private int size;
    private int capacity;
    private boolean @Nullable [] nulls;
    private long[] longs = NO_LONGS;
    private double[] doubles = NO_DOUBLES;
    private int[] offsets = NO_OFFSETS;
    private byte[] bytes = NO_BYTES;
    private @Nullable Object[] objects = NO_OBJECTS;

    /** Numerics are {@link DecimalSlots} in {@code longs} while all fit, so that the collector has no object to copy for each row. */
    private boolean hasDecimalSlots;

    public VectorBuilder(SqlType type, int expectedSize) {
        this.type = type;
        this.vectorKind = type.getVectorKind();
        this.hasDecimalSlots = vectorKind == VectorKind.OBJECT && type.kind() == TypeKind.NUMERIC;
        reserveValues(expectedSize);
    }

    public SqlType getType() {
        return type;
    }

    public VectorKind getVectorKind() {
        return vectorKind;
    }

    /** Returns the total length of the values of a BYTES vector. */
    public int getByteCount() {
        return offsets[size];
    }

    public int size() {
        return size;
    }

    public void appendNull() {
        reserveValues(1);
        if (nulls == null) {
            nulls = new boolean[capacity];
        }
        nulls[size] = true;
        if (vectorKind == VectorKind.BYTES) {
            offsets[size + 1] = offsets[size];
        }
        size++;
    }

    public void appendLong(long value) {
        reserveValues(1);
        longs[size++] = value;
    }

    public void appendDouble(double value) {
        reserveValues(1);
        doubles[size++] = value;
    }

    public void appendBytes(byte[] source, int offset, int length) {
        System.arraycopy(source, offset, reserveBytes(length, 1), offsets[size], length);
        appendReservedBytes(length);
    }

    public void appendBytes(ByteBuffer source, int offset, int length) {
        source.get(offset, reserveBytes(length, 1), offsets[size], length);
        appendReservedBytes(length);
    }

    /** Appends the value that the caller has written at {@link #getByteCount} in the array from {@link #reserveBytes}. */
    public void appendReservedBytes(int length) {
        reserveValues(1);
        offsets[size + 1] = offsets[size] + length;
        size++;
    }

    /** Appends a boxed value, which must already be valid for the builder's type. */
    public void appendValue(@Nullable Object value) {
        if (value == null) {
            appendNull();
            return;
        }
        switch (vectorKind) {
            case LONG -> appendLong(LongVector.unboxValue(type, value));
            case DOUBLE -> appendDouble((Double) value);
            case BYTES -> {
                byte[] valueBytes = BytesVector.unboxValue(value);
                appendBytes(valueBytes, 0, valueBytes.length);
            }
            case OBJECT -> appendObject(value);
        }
    }

    /** Appends one of {@link DecimalSlots} to a numeric OBJECT vector. */
    public void appendDecimalSlot(long slot) {
        if (hasDecimalSlots) {
            appendLong(slot);
        } else {
            appendObject(DecimalSlots.decodeSlot(slot));
        }
    }

    /** Appends the numeric with {@code unscaledValue} and {@code scale} to an OBJECT vector. */
    public void appendDecimal(long unscaledValue, int scale) {
        long slot = DecimalSlots.encodeSlot(unscaledValue, scale);
        if (slot == DecimalSlots.NO_SLOT) {
            appendObject(BigDecimal.valueOf(unscaledValue, scale));
        } else {
            appendDecimalSlot(slot);
        }
    }

    private void appendObject(Object value) {
        if (hasDecimalSlots) {
            long slot = DecimalSlots.encodeSlot((BigDecimal) value);
            if (slot != DecimalSlots.NO_SLOT) {
                appendLong(slot);
                return;
            }
            objects = new Object[capacity];
            for (int index = 0; index < size; index++) {
                objects[index] = DecimalSlots.decodeSlot(longs[index]);
            }
            hasDecimalSlots = false;
            longs = NO_LONGS;
        }
        AllocationBudget.chargeBytes(ValueSizes.estimateSizeBytes(value), 1);
        reserveValues(1);
        objects[size++] = value;
    }

    /** Returns the values of {@code source} if they can be copied to {@code longs}. */
    private long @Nullable [] findSlots(ColumnVector source) {
        if (source instanceof LongVector vector) {
            return vector.getValues();
        }
        return hasDecimalSlots && source instanceof ObjectVector vector ? vector.findDecimalSlots() : null;
    }

    /** Appends one value of {@code source}, which has the builder's type. */
    public void appendFrom(ColumnVector source, int index) {
        if (source.isNull(index)) {
            appendNull();
        } else if (source instanceof LongVector vector) {
            appendLong(vector.getLong(index));
        } else if (source instanceof BytesVector vector) {
            appendBytes(vector.getBytes(), vector.getOffsets()[index], vector.getLength(index));
        } else if (source instanceof DoubleVector vector) {
            appendDouble(vector.getDouble(index));
        } else {
            appendValue(source.getValue(index));
        }
    }

    /** Appends {@code count} values of {@code source}, which has the builder's type, from {@code startIndex}. */
    public void appendRange(ColumnVector source, int startIndex, int count) {
        reserveValues(count);
        boolean[] sourceNulls = source.getNulls();
        if (sourceNulls != null) {
            if (nulls == null) {
                nulls = new boolean[capacity];
            }
            System.arraycopy(sourceNulls, startIndex, nulls, size, count);
        }
        long[] slots = findSlots(source);
        if (slots == null && source instanceof ObjectVector) {
            for (int index = 0; index < count; index++) {
                appendValue(source.getValue(startIndex + index));
            }
            return;
        }
        switch (source) {
            case LongVector _, ObjectVector _ ->
                System.arraycopy(Objects.requireNonNull(slots), startIndex, longs, size, count);
            case DoubleVector vector -> System.arraycopy(vector.getValues(), startIndex, doubles, size, count);
            case BytesVector vector -> copyByteRange(vector, startIndex, count);
        }
        size += count;
    }

    /** Appends the values of {@code source} at the entries {@code [start, end)} of {@code indexes}. A negative index yields NULL. */
    public void appendSelected(ColumnVector source, int[] indexes, int start, int end) {
        reserveValues(end - start);
        int signBits = 0;
        for (int entry = start; entry < end; entry++) {
            signBits |= indexes[entry];
        }
        boolean mayHaveNulls = signBits < 0 || source.getNulls() != null;
        long[] slots = findSlots(source);
        if (!mayHaveNulls && slots != null) {
            copySelectedLongs(slots, indexes, start, end);
        } else if (slots != null) {
            copyNullableLongs(slots, source.getNulls(), indexes, start, end);
        } else if (!mayHaveNulls && source instanceof BytesVector vector) {
            copySelectedBytes(vector, indexes, start, end);
        } else {
            for (int entry = start; entry < end; entry++) {
                if (indexes[entry] < 0) {
                    appendNull();
                } else {
                    appendFrom(source, indexes[entry]);
                }
            }
        }
    }

    public ColumnVector build() {
        return switch (vectorKind) {
            case LONG -> new LongVector(type, size, nulls, longs);
            case DOUBLE -> new DoubleVector(type, size, nulls, doubles);
            case BYTES -> new BytesVector(type, size, nulls, offsets, bytes);
            case OBJECT -> new ObjectVector(type, size, nulls, objects, hasDecimalSlots ? longs : null);
        };
    }

    private void copySelectedLongs(long[] source, int[] indexes, int start, int end) {
        long[] target = longs;
        int shift = size - start;
        for (int entry = start; entry < end; entry++) {
            target[shift + entry] = source[indexes[entry]];
        }
        size += end - start;
    }

    private void copyNullableLongs(long[] source, boolean @Nullable [] sourceNulls, int[] indexes, int start, int end) {
        int shift = size - start;
        for (int entry = start; entry < end; entry++) {
            int index = indexes[entry];
            if (index >= 0 && (sourceNulls == null || !sourceNulls[index])) {
                longs[shift + entry] = source[index];
            } else {
                if (nulls == null) {
                    nulls = new boolean[capacity];
                }
                nulls[shift + entry] = true;
            }
        }
        size += end - start;
    }

    private void copySelectedBytes(BytesVector source, int[] indexes, int start, int end) {
        int[] sourceOffsets = source.getOffsets();
        long byteCount = 0;
        for (int entry = start; entry < end; entry++) {
            byteCount += sourceOffsets[indexes[entry] + 1] - sourceOffsets[indexes[entry]];
        }
        reserveBytes(byteCount, end - start);
        int offset = offsets[size];
        for (int entry = start; entry < end; entry++) {
            int length = source.getLength(indexes[entry]);
            System.arraycopy(source.getBytes(), sourceOffsets[indexes[entry]], bytes, offset, length);
            offset += length;
            offsets[++size] = offset;
        }
    }

    private void copyByteRange(BytesVector source, int startIndex, int count) {
        int[] sourceOffsets = source.getOffsets();
        int byteCount = sourceOffsets[startIndex + count] - sourceOffsets[startIndex];
        reserveBytes(byteCount, count);
        System.arraycopy(source.getBytes(), sourceOffsets[startIndex], bytes, offsets[size], byteCount);
        int shift = offsets[size] - sourceOffsets[startIndex];
        for (int index = 1; index <= count; index++) {
            offsets[size + index] = sourceOffsets[startIndex + index] + shift;
        }
    }

    private void reserveValues(int additionalCount) {
        if (size + additionalCount > capacity) {
            growValues(Math.max(size + additionalCount, capacity * 2));
        }
    }

    private void growValues(int newCapacity) {
        AllocationBudget.chargeBytes((long) Long.BYTES * (newCapacity - capacity), newCapacity);
        capacity = newCapacity;
        if (nulls != null) {
            nulls = Arrays.copyOf(nulls, capacity);
        }
        switch (hasDecimalSlots ? VectorKind.LONG : vectorKind) {
            case LONG -> longs = Arrays.copyOf(longs, capacity);
            case DOUBLE -> doubles = Arrays.copyOf(doubles, capacity);
            case BYTES -> offsets = Arrays.copyOf(offsets, capacity + 1);
            case OBJECT -> objects = Arrays.copyOf(objects, capacity);
        }
    }

    /** Ensures the capacity of a BYTES vector for all further values, which have {@code byteCount} bytes. */
    public void reserveBytes(int byteCount) {
        reserveBytes(byteCount, Math.max(1, capacity - size));
    }

    /** Ensures the capacity of a BYTES vector for {@code byteCount} more bytes in {@code valueCount} values, and returns its array. */
    @CanIgnoreReturnValue
    public byte[] reserveBytes(long byteCount, int valueCount) {
        if (byteCount > bytes.length - offsets[size]) {
            growBytes((long) offsets[size] + byteCount, size + valueCount);
        }
        return bytes;
    }

    /** Extrapolates from the first {@code valueCount} values to the capacity, so that few bytes are copied. */
    private void growBytes(long requiredLength, int valueCount) {
        long remainingLength = requiredLength * Math.max(0, capacity - valueCount) / valueCount;
        long estimatedLength = Math.min(
                requiredLength + remainingLength * 9 / 8,
                Math.min(MAX_GROWTH_FACTOR * requiredLength, MAX_ESTIMATED_BYTES));
        // Budgets count only the used bytes, so a large array grows by a quarter.
        long growthBytes = bytes.length < MAX_ESTIMATED_BYTES / 2 ? bytes.length : bytes.length / 4;
        long preferredLength = Math.max(bytes.length + growthBytes, estimatedLength);
        // The budget comes first, because a query that exceeds it can still run elsewhere.
        AllocationBudget.chargeBytes(Math.max(requiredLength, preferredLength) - bytes.length, capacity);
        bytes = Arrays.copyOf(bytes, ArrayLengths.chooseLength(requiredLength, preferredLength));
    }
}
