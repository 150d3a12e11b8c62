package io.wharf.table.run;

import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.data.DateTimes;
import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.ObjectVector;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Builds one index key at a time. The unsigned order of keys is the SQL order of their fields, with NULL last. */
public final class KeyWriter {
    private static final long DAYS_PER_MONTH = 30;

    private byte[] bytes = new byte[64];
    private int length;

    /** Returns whether values of {@code type} can be fields of a key. */
    public static boolean supportsType(SqlType type) {
        TypeKind kind = Objects.requireNonNullElse(type.elementType(), type).kind();
        return kind != TypeKind.JSON && kind != TypeKind.JSONB;
    }

    /** Returns the buffer, whose first {@link #getLength} bytes are the key. */
    public byte[] getBytes() {
        return bytes;
    }

    public int getLength() {
        return length;
    }

    public byte[] copyKey() {
        return Arrays.copyOf(bytes, length);
    }

    @CanIgnoreReturnValue
    public KeyWriter clearKey() {
        length = 0;
        return this;
    }

    /** Converts the key to its stored form: see {@link KeyFields#PREFIX_BYTES}. */
    public void shortenKey(boolean flag) {
        if (length >= KeyFields.PREFIX_BYTES) {
            byte[] digest = Hashing.sha256().hashBytes(bytes, 0, length).asBytes();
            length = KeyFields.PREFIX_BYTES;
            appendByte(flag ? 1 : 0);
            appendFields(digest);
        }
    }

    /** Appends fields that are already encoded. */
    @CanIgnoreReturnValue
    public KeyWriter appendFields(byte[] fields) {
        appendRaw(fields, 0, fields.length);
        return this;
    }

    @CanIgnoreReturnValue
    public KeyWriter appendNull() {
        appendByte(KeyFields.NULL_TAG);
        return this;
    }

    @CanIgnoreReturnValue
    public KeyWriter appendValue(ColumnVector column, int index) {
        if (column.isNull(index)) {
            return appendNull();
        }
        return switch (column) {
            case LongVector longs -> appendLong(longs.getLong(index));
            case DoubleVector doubles -> {
                long bits = Double.doubleToLongBits(doubles.getDouble(index) + 0.0);
                yield appendLong(bits < 0 ? bits ^ Long.MAX_VALUE : bits);
            }
            case BytesVector strings ->
                appendBytes(
                        column.getType(), strings.getBytes(), strings.getOffsets()[index], strings.getLength(index));
            case ObjectVector objects -> {
                KeyWriter nested = encodeObject(objects.getType(), Objects.requireNonNull(objects.getValue(index)));
                yield appendBytes(SqlType.BYTEA, nested.bytes, 0, nested.length);
            }
        };
    }

    @CanIgnoreReturnValue
    public KeyWriter appendLong(long value) {
        int byteCount = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value < 0 ? ~value : value), Byte.SIZE);
        bytes = ByteArrays.grow(bytes, length + 1 + Long.BYTES, length);
        bytes[length++] = (byte) (value < 0 ? KeyFields.ZERO_TAG - 1 - byteCount : KeyFields.ZERO_TAG + byteCount);
        for (int shift = (byteCount - 1) * Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
            bytes[length++] = (byte) (value >>> shift);
        }
        return this;
    }

    /** Appends a value of {@code type}, whose vectors hold bytes. */
    @CanIgnoreReturnValue
    public KeyWriter appendBytes(SqlType type, byte[] source, int offset, int byteCount) {
        if (type.kind() == TypeKind.UUID) {
            appendByte(KeyFields.UUID_TAG);
            appendRaw(source, offset, byteCount);
            return this;
        }
        bytes = ByteArrays.grow(bytes, Math.toIntExact(length + 2L * byteCount + 2), length);
        bytes[length++] = KeyFields.STRING_TAG;
        for (int index = offset; index < offset + byteCount; index++) {
            if ((source[index] & 0xFE) == 0) {
                bytes[length++] = KeyFields.ESCAPE;
                bytes[length++] = (byte) (source[index] + 1);
            } else {
                bytes[length++] = source[index];
            }
        }
        bytes[length++] = 0;
        return this;
    }

    private static KeyWriter encodeObject(SqlType type, Object value) {
        return switch (value) {
            case BigDecimal decimal -> encodeDecimal(decimal);
            case Interval interval ->
                encodeDecimal(BigDecimal.valueOf(interval.months() * DAYS_PER_MONTH + interval.days())
                        .multiply(BigDecimal.valueOf(DateTimes.MICROS_PER_DAY))
                        .add(BigDecimal.valueOf(interval.microseconds())));
            default -> {
                ColumnVector elements = ColumnVector.of(Objects.requireNonNull(type.elementType()), (List<?>) value);
                KeyWriter writer = new KeyWriter();
                for (int index = 0; index < elements.size(); index++) {
                    writer.appendValue(elements, index);
                }
                yield writer;
            }
        };
    }

    /** Encodes the sign, the exponent and the digits. The last two are inverted in a negative number. */
    private static KeyWriter encodeDecimal(BigDecimal decimal) {
        int sign = decimal.signum();
        KeyWriter writer = new KeyWriter().appendLong(sign);
        if (sign != 0) {
            BigDecimal normalized = decimal.abs().stripTrailingZeros();
            writer.appendLong(sign * ((long) normalized.precision() - normalized.scale()));
            int inversionMask = sign < 0 ? 0xFF : 0;
            normalized.unscaledValue().toString().chars().forEach(digit -> writer.appendByte(digit ^ inversionMask));
            writer.appendByte(inversionMask);
        }
        return writer;
    }

    private void appendByte(int value) {
        bytes = ByteArrays.grow(bytes, length + 1, length);
        bytes[length++] = (byte) value;
    }

    private void appendRaw(byte[] source, int offset, int byteCount) {
        bytes = ByteArrays.grow(bytes, length + byteCount, length);
        System.arraycopy(source, offset, bytes, length, byteCount);
        length += byteCount;
    }
}
