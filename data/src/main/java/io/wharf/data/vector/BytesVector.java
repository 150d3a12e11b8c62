package io.wharf.data.vector;

import io.wharf.data.SqlType;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A vector of byte strings. Value {@code i} is {@code bytes[offsets[i]]} up to {@code bytes[offsets[i + 1]]}. */
public final class BytesVector extends ColumnVector {
    private final int[] offsets;
    private final byte[] bytes;

    public BytesVector(SqlType type, int size, boolean @Nullable [] nulls, int[] offsets, byte[] bytes) {
        super(type, size, nulls);
        this.offsets = offsets;
        this.bytes = bytes;
    }

    /** Converts a boxed String, UUID or byte[] to its bytes. */
    public static byte[] unboxValue(Object value) {
        return switch (value) {
            case String text -> text.getBytes(StandardCharsets.UTF_8);
            case UUID uuid ->
                ByteBuffer.allocate(16)
                        .putLong(uuid.getMostSignificantBits())
                        .putLong(uuid.getLeastSignificantBits())
                        .array();
            default -> (byte[]) value;
        };
    }

    public int[] getOffsets() {
        return offsets;
    }

    public byte[] getBytes() {
        return bytes;
    }

    public int getLength(int index) {
        return offsets[index + 1] - offsets[index];
    }

    @Override
    public BytesVector getPrefix(int prefixSize) {
        return new BytesVector(getType(), prefixSize, getNulls(), offsets, bytes);
    }

    @Override
    public long getSizeBytes() {
        return (long) Integer.BYTES * size() + offsets[size()] - offsets[0];
    }

    @Override
    Object getNonNullValue(int index) {
        return switch (getType().kind()) {
            case BYTEA, INET, CIDR, INT4RANGE, INT8RANGE, DATERANGE, TSRANGE, TSTZRANGE ->
                Arrays.copyOfRange(bytes, offsets[index], offsets[index + 1]);
            case UUID -> {
                ByteBuffer buffer = ByteBuffer.wrap(bytes, offsets[index], 16);
                yield new UUID(buffer.getLong(), buffer.getLong());
            }
            default -> new String(bytes, offsets[index], getLength(index), StandardCharsets.UTF_8);
        };
    }
}
