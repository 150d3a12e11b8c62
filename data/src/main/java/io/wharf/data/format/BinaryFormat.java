package io.wharf.data.format;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.CatalogType;
import io.wharf.data.DateTimes;
import io.wharf.data.InternalChars;
import io.wharf.data.Interval;
import io.wharf.data.NetworkAddress;
import io.wharf.data.Numerics;
import io.wharf.data.RangeValue;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.TypeModifiers;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DecimalSlots;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.VectorBuilder;
import java.math.BigDecimal;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's binary format of non-null values. Parsing enforces the type's modifiers as an assignment does. */
public final class BinaryFormat {
    /** The format counts dates and timestamps from 2000-01-01. */
    private static final long EPOCH_DAYS = 10_957;

    private static final long EPOCH_MICROS = EPOCH_DAYS * DateTimes.MICROS_PER_DAY;
    private static final int JSONB_VERSION = 1;

    private BinaryFormat() {}

    public static Object parseValue(byte[] bytes, int offset, int length, SqlType type) {
        if (hasLongEncoding(type)) {
            return TypeModifiers.enforceModifiers(
                    LongVector.boxValue(type, parseLong(bytes, offset, length, type)), type, CastContext.ASSIGNMENT);
        }
        ByteBuffer input = ByteBuffer.wrap(bytes, offset, length);
        try {
            Object value = readValue(input, type);
            if (input.hasRemaining()) {
                throw createFormatError(type);
            }
            return TypeModifiers.enforceModifiers(value, type, CastContext.ASSIGNMENT);
        } catch (BufferUnderflowException exception) {
            throw createFormatError(type);
        }
    }

    /** Parses a value and appends it to {@code builder}. */
    public static void appendValue(byte[] bytes, int offset, int length, VectorBuilder builder) {
        SqlType type = builder.getType();
        if (hasLongEncoding(type) && type.precision() == SqlType.UNSPECIFIED) {
            builder.appendLong(parseLong(bytes, offset, length, type));
        } else if (type.kind() == TypeKind.TEXT || type.kind() == TypeKind.VARCHAR) {
            TextFormat.appendValue(bytes, offset, length, builder, ZoneOffset.UTC);
        } else if (type.kind() == TypeKind.JSONB && length > 0 && bytes[offset] == JSONB_VERSION) {
            TextFormat.appendValue(bytes, offset + 1, length - 1, builder, ZoneOffset.UTC);
        } else if (type.kind() == TypeKind.UUID && length == 2 * Long.BYTES) {
            builder.appendBytes(bytes, offset, length);
        } else if (type.kind() == TypeKind.DOUBLE && length == Double.BYTES) {
            builder.appendDouble(Double.longBitsToDouble(Long.reverseBytes(ByteWords.readWord(bytes, offset))));
        } else if (type.kind() != TypeKind.NUMERIC
                || !tryAppendSlot(BinaryNumeric.parseSlot(bytes, offset, length), builder)) {
            builder.appendValue(parseValue(bytes, offset, length, type));
        }
    }

    /** Returns false unless the numeric in {@code slot} fits the type of {@code builder} without rounding or boxing. */
    private static boolean tryAppendSlot(long slot, VectorBuilder builder) {
        SqlType type = builder.getType();
        if (slot == DecimalSlots.NO_SLOT) {
            return false;
        }
        if (type.equals(SqlType.NUMERIC)) {
            builder.appendDecimalSlot(slot);
            return true;
        }
        int missingDigitCount = type.scale() - DecimalSlots.getScale(slot);
        long unscaledValue = DecimalSlots.getUnscaledValue(slot);
        boolean fits = builder.getVectorKind() == VectorKind.LONG
                && missingDigitCount >= 0
                && missingDigitCount <= type.precision()
                && Math.abs(unscaledValue) < Numerics.getPowerOfTen(type.precision() - missingDigitCount);
        if (fits) {
            builder.appendLong(unscaledValue * Numerics.getPowerOfTen(missingDigitCount));
        }
        return fits;
    }

    /** Writes the non-null value at {@code index}. */
    public static void writeValue(ColumnVector vector, int index, OutputBuffer output) {
        SqlType type = vector.getType();
        if (vector instanceof LongVector longs) {
            writeLong(longs.getLong(index), type, output);
        } else if (vector instanceof DoubleVector doubles) {
            if (type.kind() == TypeKind.REAL) {
                output.writeInt(Float.floatToIntBits((float) doubles.getDouble(index)));
            } else {
                output.writeLong(Double.doubleToLongBits(doubles.getDouble(index)));
            }
        } else if (CatalogType.isAliasResult(type)) {
            output.writeInt((int) CatalogType.extractOid((String) Objects.requireNonNull(vector.getValue(index))));
        } else if (type.kind() == TypeKind.INTERNAL_CHAR) {
            output.writeByte(InternalChars.getByte((String) Objects.requireNonNull(vector.getValue(index))));
        } else if (type.kind() == TypeKind.CHAR) {
            TextFormat.writeValue(vector, index, ZoneOffset.UTC, output);
        } else if (type.kind().isNetworkAddress()) {
            NetworkFormat.writeAddress(
                    NetworkAddress.decodeAddress((byte[]) Objects.requireNonNull(vector.getValue(index))),
                    type.kind(),
                    output);
        } else if (type.kind().isEncoded()) {
            RangeFormat.writeRange(
                    RangeValue.decodeRange((byte[]) Objects.requireNonNull(vector.getValue(index))), type, output);
        } else if (vector instanceof BytesVector strings) {
            if (type.kind() == TypeKind.JSONB) {
                output.writeByte(JSONB_VERSION);
            }
            output.writeBytes(strings.getBytes(), strings.getOffsets()[index], strings.getLength(index));
        } else {
            writeObject(Objects.requireNonNull(vector.getValue(index)), type, output);
        }
    }

    /** Writes the length of the value at {@code index}, or -1 for NULL, and then the value. */
    public static void writeField(ColumnVector vector, int index, OutputBuffer output) {
        int lengthOffset = output.size();
        output.writeInt(-1);
        if (!vector.isNull(index)) {
            writeValue(vector, index, output);
            output.setInt(lengthOffset, output.size() - lengthOffset - Integer.BYTES);
        }
    }

    static WharfException createFormatError(SqlType type) {
        return new WharfException(
                SqlState.INVALID_BINARY_REPRESENTATION, "incorrect binary data format for type " + type);
    }

    private static boolean hasLongEncoding(SqlType type) {
        return type.kind() != TypeKind.NUMERIC && type.getVectorKind() == VectorKind.LONG;
    }

    static long parseLong(byte[] bytes, int offset, int length, SqlType type) {
        if (length != type.kind().getStorageLength()) {
            throw createFormatError(type);
        }
        long value = bytes[offset];
        for (int index = 1; index < length; index++) {
            value = value << Byte.SIZE | (bytes[offset + index] & 0xFF);
        }
        return switch (type.kind()) {
            case BOOLEAN -> value != 0 ? 1 : 0;
            case OID -> Integer.toUnsignedLong((int) value);
            case DATE ->
                value == Integer.MAX_VALUE || value == Integer.MIN_VALUE
                        ? Long.signum(value) * DateTimes.INFINITE_DATE
                        : DateTimes.checkDate(value + EPOCH_DAYS);
            case TIMESTAMP, TIMESTAMPTZ ->
                value == Long.MAX_VALUE || value == Long.MIN_VALUE
                        ? Long.signum(value) * DateTimes.INFINITE_TIMESTAMP
                        : DateTimes.checkTimestamp(value + EPOCH_MICROS);
            case TIME -> {
                if (value < 0 || value > DateTimes.MICROS_PER_DAY) {
                    throw new WharfException(SqlState.DATETIME_FIELD_OVERFLOW, "time out of range");
                }
                yield value;
            }
            default -> value;
        };
    }

    private static Object readValue(ByteBuffer input, SqlType type) {
        return switch (type.kind()) {
            case REAL -> (double) input.getFloat();
            case DOUBLE -> input.getDouble();
            case NUMERIC -> BinaryNumeric.readNumeric(input);
            case UUID -> new UUID(input.getLong(), input.getLong());
            case INTERVAL -> {
                long micros = input.getLong();
                int days = input.getInt();
                yield new Interval(input.getInt(), days, micros);
            }
            case INET, CIDR -> NetworkFormat.readAddress(input, type).encodeAddress();
            case INT4RANGE, INT8RANGE, DATERANGE, TSRANGE, TSTZRANGE ->
                RangeFormat.readRange(input, type).encodeRange();
            case BYTEA -> readBytes(input, input.remaining());
            case INTERNAL_CHAR -> InternalChars.createValue(input.hasRemaining() ? input.get() : 0);
            case ARRAY -> readArray(input, type);
            default -> {
                if (type.kind() == TypeKind.JSONB && input.get() != JSONB_VERSION) {
                    throw createFormatError(type);
                }
                byte[] bytes = readBytes(input, input.remaining());
                yield TextFormat.parseValue(Utf8.decodeText(bytes, 0, bytes.length), type, ZoneOffset.UTC);
            }
        };
    }

    private static List<@Nullable Object> readArray(ByteBuffer input, SqlType type) {
        SqlType elementType = Objects.requireNonNull(type.elementType());
        int dimensionCount = input.getInt();
        input.getInt(); // the has-nulls flag
        int elementOid = input.getInt();
        if (elementOid != elementType.getOid() && elementOid != elementType.getClientOid()) {
            throw new WharfException(
                    SqlState.DATATYPE_MISMATCH,
                    "binary data has array element type " + elementOid + " instead of expected "
                            + elementType.getOid());
        }
        List<@Nullable Object> elements = new ArrayList<>();
        if (dimensionCount == 0) {
            return elements;
        }
        int elementCount = input.getInt();
        if (dimensionCount != 1 || input.getInt() != 1) {
            throw WharfException.createUnsupported("an array with several dimensions or a lower bound other than 1");
        }
        for (int index = 0; index < elementCount; index++) {
            int length = input.getInt();
            elements.add(length == -1 ? null : parseValue(readBytes(input, length), 0, length, elementType));
        }
        return elements;
    }

    static byte[] readBytes(ByteBuffer input, int length) {
        if (length < 0 || length > input.remaining()) {
            throw new BufferUnderflowException();
        }
        byte[] bytes = new byte[length];
        input.get(bytes);
        return bytes;
    }

    static void writeLong(long value, SqlType type, OutputBuffer output) {
        switch (type.kind()) {
            case BOOLEAN -> output.writeByte((int) value);
            case SMALLINT -> output.writeShort((int) value);
            case INTEGER, OID -> output.writeInt((int) value);
            case NUMERIC -> BinaryNumeric.writeShortNumeric(value, type.scale(), output);
            case DATE ->
                output.writeInt(
                        !DateTimes.isInfiniteDate(value)
                                ? (int) (value - EPOCH_DAYS)
                                : value > 0 ? Integer.MAX_VALUE : Integer.MIN_VALUE);
            case TIMESTAMP, TIMESTAMPTZ ->
                output.writeLong(
                        !DateTimes.isInfiniteTimestamp(value)
                                ? value - EPOCH_MICROS
                                : value > 0 ? Long.MAX_VALUE : Long.MIN_VALUE);
            default -> output.writeLong(value);
        }
    }

    private static void writeObject(Object value, SqlType type, OutputBuffer output) {
        switch (value) {
            case BigDecimal decimal -> BinaryNumeric.writeNumeric(Numerics.enforceModifiers(decimal, type), output);
            case Interval interval -> {
                output.writeLong(interval.microseconds());
                output.writeInt(interval.days());
                output.writeInt(interval.months());
            }
            default ->
                writeArray(
                        ColumnVector.of(Objects.requireNonNull(type.elementType()), (List<?>) value),
                        CatalogType.findByType(type).isPresent(),
                        output);
        }
    }

    /** An {@code int2vector} or {@code oidvector} starts at subscript 0, and has a dimension even if it is empty. */
    private static void writeArray(ColumnVector elements, boolean isVector, OutputBuffer output) {
        boolean hasDimension = isVector || elements.size() > 0;
        output.writeInt(hasDimension ? 1 : 0);
        output.writeInt(elements.getNulls() == null ? 0 : 1);
        output.writeInt(elements.getType().getClientOid());
        if (hasDimension) {
            output.writeInt(elements.size());
            output.writeInt(isVector ? 0 : 1);
        }
        for (int index = 0; index < elements.size(); index++) {
            writeField(elements, index, output);
        }
    }
}
