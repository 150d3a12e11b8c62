package io.wharf.data.format;

import com.google.common.base.CharMatcher;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.CatalogType;
import io.wharf.data.InternalChars;
import io.wharf.data.Interval;
import io.wharf.data.NetworkAddress;
import io.wharf.data.RangeValue;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.TypeModifiers;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DecimalSlots;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.VectorBuilder;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's text format of non-null values. Parsing enforces the type's modifiers as an assignment does. */
public final class TextFormat {
    /** PostgreSQL's input functions skip only these characters. Java's {@code trim} and {@code isWhitespace} accept more. */
    static final CharMatcher WHITE_SPACE = CharMatcher.is(' ').or(CharMatcher.inRange('\t', '\r'));

    private TextFormat() {}

    public static Object parseValue(String text, SqlType type, ZoneId timeZone) {
        Object value = null;
        if (type.getVectorKind() == VectorKind.LONG
                || type.kind() == TypeKind.NUMERIC
                || type.kind() == TypeKind.UUID
                || type.kind() == TypeKind.JSONB) {
            value = parseCanonicalSpelling(text.getBytes(StandardCharsets.UTF_8), type, timeZone);
        }
        return value != null ? value : parseAnySpelling(text, type, timeZone);
    }

    private static @Nullable Object parseCanonicalSpelling(byte[] bytes, SqlType type, ZoneId timeZone) {
        if (type.getVectorKind() == VectorKind.LONG) {
            long slotValue = CanonicalText.parseLong(bytes, 0, bytes.length, type, timeZone);
            return slotValue == CanonicalText.UNRECOGNIZED ? null : LongVector.boxValue(type, slotValue);
        }
        if (type.kind() == TypeKind.NUMERIC) {
            long slot = CanonicalText.parseDecimalSlot(bytes, 0, bytes.length);
            return slot == DecimalSlots.NO_SLOT
                    ? null
                    : TypeModifiers.enforceModifiers(DecimalSlots.decodeSlot(slot), type, CastContext.ASSIGNMENT);
        }
        if (type.kind() == TypeKind.UUID) {
            byte[] value = CanonicalText.parseUuid(bytes, 0, bytes.length);
            return value == null ? null : BinaryFormat.parseValue(value, 0, value.length, type);
        }
        byte[] json = new byte[CanonicalJson.computeMaxLength(bytes.length)];
        int jsonLength = CanonicalJson.normalizeJson(bytes, 0, bytes.length, json, 0);
        return jsonLength < 0 ? null : new String(json, 0, jsonLength, StandardCharsets.UTF_8);
    }

    /** Parses UTF-8 bytes and appends the value to {@code builder}. Usual spellings of common types do not allocate. */
    public static void appendValue(byte[] bytes, int offset, int length, VectorBuilder builder, ZoneId timeZone) {
        SqlType type = builder.getType();
        TypeKind kind = type.kind();
        if (kind == TypeKind.TEXT || kind == TypeKind.VARCHAR) {
            if ((type.precision() == SqlType.UNSPECIFIED || length <= type.precision())
                    && Utf8.isValidText(bytes, offset, length)) {
                builder.appendBytes(bytes, offset, length);
                return;
            }
        } else if (kind == TypeKind.UUID) {
            byte[] value = CanonicalText.parseUuid(bytes, offset, offset + length);
            if (value != null) {
                builder.appendBytes(value, 0, value.length);
                return;
            }
        } else if (kind == TypeKind.JSONB) {
            int jsonLength = Utf8.isValidText(bytes, offset, length)
                    ? CanonicalJson.normalizeJson(
                            bytes,
                            offset,
                            offset + length,
                            builder.reserveBytes(CanonicalJson.computeMaxLength(length), 1),
                            builder.getByteCount())
                    : -1;
            if (jsonLength >= 0) {
                builder.appendReservedBytes(jsonLength);
                return;
            }
        } else if (kind == TypeKind.DOUBLE) {
            double value = CanonicalText.parseDouble(bytes, offset, offset + length);
            if (!Double.isNaN(value)) {
                builder.appendDouble(value);
                return;
            }
        } else if (builder.getVectorKind() == VectorKind.LONG) {
            long value = CanonicalText.parseLong(bytes, offset, offset + length, type, timeZone);
            if (value != CanonicalText.UNRECOGNIZED) {
                builder.appendLong(value);
                return;
            }
        } else if (kind == TypeKind.NUMERIC) {
            long slot = CanonicalText.parseDecimalSlot(bytes, offset, offset + length);
            if (slot != DecimalSlots.NO_SLOT) {
                if (type.precision() == SqlType.UNSPECIFIED && type.scale() == SqlType.UNSPECIFIED) {
                    builder.appendDecimalSlot(slot);
                } else {
                    builder.appendValue(TypeModifiers.enforceModifiers(
                            DecimalSlots.decodeSlot(slot), type, CastContext.ASSIGNMENT));
                }
                return;
            }
        }
        builder.appendValue(parseAnySpelling(Utf8.decodeText(bytes, offset, length), type, timeZone));
    }

    public static String formatValue(Object value, SqlType type, ZoneId timeZone) {
        return switch (value) {
            case String text when CatalogType.isAliasResult(type) -> CatalogType.extractName(text);
            case String text when type.kind() == TypeKind.INTERNAL_CHAR -> InternalChars.formatValue(text);
            case String text ->
                type.kind() == TypeKind.CHAR
                        ? text + " ".repeat(Math.max(0, type.precision() - text.codePointCount(0, text.length())))
                        : text;
            case Boolean flag -> flag ? "t" : "f";
            case Double number -> NumberText.formatFloat(number, type.kind());
            case BigDecimal decimal ->
                (type.scale() > decimal.scale() ? decimal.setScale(type.scale(), RoundingMode.UNNECESSARY) : decimal)
                        .toPlainString();
            case UUID uuid -> uuid.toString();
            case List<?> elements
            when CatalogType.findByType(type).isPresent() ->
                elements.stream().map(String::valueOf).collect(Collectors.joining(" "));
            case byte[] bytes
            when type.kind().isNetworkAddress() ->
                NetworkFormat.formatAddress(NetworkAddress.decodeAddress(bytes), type.kind() == TypeKind.CIDR);
            case byte[] bytes
            when type.kind().isEncoded() -> RangeFormat.formatRange(RangeValue.decodeRange(bytes), type, timeZone);
            case byte[] bytes -> "\\x" + HexFormat.of().formatHex(bytes);
            default -> {
                OutputBuffer output = new OutputBuffer(32);
                switch (value) {
                    case Interval interval -> IntervalText.writeInterval(interval, output);
                    case List<?> elements ->
                        ArrayText.writeArray(elements, Objects.requireNonNull(type.elementType()), timeZone, output);
                    default -> writeLong((Long) value, type, timeZone, output);
                }
                yield output.toString();
            }
        };
    }

    /** Writes the non-null value at {@code index} as UTF-8. */
    public static void writeValue(ColumnVector vector, int index, ZoneId timeZone, OutputBuffer output) {
        SqlType type = vector.getType();
        if (vector instanceof LongVector longs) {
            writeLong(longs.getLong(index), type, timeZone, output);
        } else if (vector instanceof BytesVector strings
                && type.kind() != TypeKind.CHAR
                && type.kind() != TypeKind.INTERNAL_CHAR
                && !CatalogType.isAliasResult(type)
                && type.kind() != TypeKind.UUID
                && type.kind() != TypeKind.BYTEA
                && !type.kind().isEncoded()) {
            output.writeBytes(strings.getBytes(), strings.getOffsets()[index], strings.getLength(index));
        } else {
            output.writeText(formatValue(Objects.requireNonNull(vector.getValue(index)), type, timeZone));
        }
    }

    static Object parseAnySpelling(String text, SqlType type, ZoneId timeZone) {
        TypeKind kind = type.kind();
        Object value = switch (kind) {
            case BOOLEAN -> NumberText.parseBoolean(text);
            case SMALLINT, INTEGER, BIGINT, OID -> NumberText.parseInteger(text, kind);
            case REAL, DOUBLE -> NumberText.parseFloat(text, kind);
            case NUMERIC -> NumberText.parseNumeric(text);
            case TEXT, VARCHAR, CHAR, NAME, INTERNAL_CHAR, UNKNOWN -> text;
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DateTimeParser.parseValue(text, kind, timeZone);
            case INTERVAL -> IntervalText.parseInterval(text);
            case UUID -> ByteText.parseUuid(text);
            case INET, CIDR -> NetworkFormat.parseAddress(text, kind).encodeAddress();
            case INT4RANGE, INT8RANGE, DATERANGE, TSRANGE, TSTZRANGE ->
                RangeFormat.parseRange(text, type, timeZone).encodeRange();
            case BYTEA -> ByteText.parseBytea(text);
            case JSON -> {
                JsonText.parseJson(text);
                yield text;
            }
            case JSONB -> JsonText.formatJsonb(JsonText.parseJson(text));
            case ARRAY -> ArrayText.parseArray(text, Objects.requireNonNull(type.elementType()), timeZone);
        };
        return TypeModifiers.enforceModifiers(value, type, CastContext.ASSIGNMENT);
    }

    static WharfException createSyntaxError(TypeKind kind, String text) {
        SqlState sqlState = switch (kind) {
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> SqlState.INVALID_DATETIME_FORMAT;
            default -> SqlState.INVALID_TEXT_REPRESENTATION;
        };
        String typeName = kind.getDisplayName().replace(" without time zone", "");
        return new WharfException(sqlState, "invalid input syntax for type " + typeName + ": \"" + text + "\"");
    }

    private static void writeLong(long value, SqlType type, ZoneId timeZone, OutputBuffer output) {
        switch (type.kind()) {
            case BOOLEAN -> output.writeByte(value != 0 ? 't' : 'f');
            case NUMERIC -> NumberText.writeShortNumeric(value, type.scale(), output);
            case DATE -> DateTimeWriter.writeDate(value, output);
            case TIME -> DateTimeWriter.writeTime(value, output);
            case TIMESTAMP -> DateTimeWriter.writeTimestamp(value, null, output);
            case TIMESTAMPTZ -> DateTimeWriter.writeTimestamp(value, timeZone, output);
            default -> NumberText.writeInteger(value, output);
        }
    }
}
