package io.wharf.data;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.format.JsonText;
import io.wharf.data.format.NetworkFormat;
import io.wharf.data.format.TextFormat;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's casts between the supported types. */
public final class Casts {
    /** Each list is in order of widening: a cast forwards is implicit, and one backwards needs an assignment. */
    private static final List<List<TypeKind>> WIDENING_ORDERS = List.of(
            List.of(
                    TypeKind.SMALLINT,
                    TypeKind.INTEGER,
                    TypeKind.BIGINT,
                    TypeKind.NUMERIC,
                    TypeKind.REAL,
                    TypeKind.DOUBLE),
            List.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ),
            List.of(TypeKind.TIME, TypeKind.INTERVAL),
            List.of(TypeKind.INTEGER, TypeKind.OID),
            List.of(TypeKind.BIGINT, TypeKind.OID),
            List.of(TypeKind.INTERNAL_CHAR, TypeKind.TEXT));

    private static final Set<TypeKind> STRING_KINDS =
            EnumSet.of(TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.CHAR, TypeKind.NAME);

    private static final Set<TypeKind> INTEGER_KINDS = EnumSet.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);

    private Casts() {}

    /** Returns the least context that allows the cast, or empty if there is no such cast. Modifiers do not matter. */
    public static Optional<CastContext> findCastContext(SqlType from, SqlType to) {
        if (from.elementType() != null && to.elementType() != null) {
            return findCastContext(from.elementType(), to.elementType());
        }
        if (from.name() != null || to.name() != null) {
            return Optional.ofNullable(findEnumContext(from, to));
        }
        return Optional.ofNullable(findKindContext(from.kind(), to.kind()));
    }

    /** Casts {@code value}, which may be null, and enforces the modifiers of {@code to}. */
    public static @Nullable Object castValue(
            @Nullable Object value, SqlType from, SqlType to, CastContext context, ZoneId timeZone) {
        if (value == null) {
            return null;
        }
        if (to.elementType() == null) {
            Object converted = convertValue(value, from, to.kind(), timeZone);
            return converted == null ? null : TypeModifiers.enforceModifiers(converted, to, context);
        }
        if (from.elementType() == null) {
            SqlType textArray = SqlType.createArray(SqlType.TEXT);
            return castValue(
                    TextFormat.parseValue((String) value, textArray, timeZone), textArray, to, context, timeZone);
        }
        List<@Nullable Object> elements = new ArrayList<>();
        for (Object element : (List<?>) value) {
            elements.add(castValue(element, from.elementType(), to.elementType(), context, timeZone));
        }
        return elements;
    }

    private static @Nullable CastContext findEnumContext(SqlType from, SqlType to) {
        if (from.isSameType(to) || from.kind() == TypeKind.UNKNOWN) {
            return CastContext.IMPLICIT;
        } else if (!STRING_KINDS.contains(from.kind()) || !STRING_KINDS.contains(to.kind())) {
            return null;
        }
        return to.name() == null ? CastContext.ASSIGNMENT : from.name() == null ? CastContext.EXPLICIT : null;
    }

    private static @Nullable CastContext findKindContext(TypeKind from, TypeKind to) {
        if (from == to || from == TypeKind.UNKNOWN) {
            return CastContext.IMPLICIT;
        }
        for (List<TypeKind> order : WIDENING_ORDERS) {
            if (order.contains(from) && order.contains(to)) {
                return order.indexOf(from) < order.indexOf(to) ? CastContext.IMPLICIT : CastContext.ASSIGNMENT;
            }
        }
        if (STRING_KINDS.contains(to)) {
            boolean implicit = STRING_KINDS.contains(from) && (from != TypeKind.NAME || to == TypeKind.TEXT);
            return implicit ? CastContext.IMPLICIT : CastContext.ASSIGNMENT;
        }
        if (from.isNetworkAddress() && to.isNetworkAddress()) {
            return to == TypeKind.INET ? CastContext.IMPLICIT : CastContext.ASSIGNMENT;
        }
        if ((from == TypeKind.BYTEA && INTEGER_KINDS.contains(to))
                || (to == TypeKind.BYTEA && INTEGER_KINDS.contains(from))) {
            return CastContext.EXPLICIT;
        }
        return switch (from) {
            case TEXT, NAME -> CastContext.EXPLICIT;
            case VARCHAR, CHAR -> to == TypeKind.INTERNAL_CHAR ? CastContext.ASSIGNMENT : CastContext.EXPLICIT;
            case SMALLINT -> to == TypeKind.OID ? CastContext.IMPLICIT : null;
            case INTEGER -> to == TypeKind.BOOLEAN || to == TypeKind.INTERNAL_CHAR ? CastContext.EXPLICIT : null;
            case BOOLEAN, INTERNAL_CHAR -> to == TypeKind.INTEGER ? CastContext.EXPLICIT : null;
            case TIMESTAMP, TIMESTAMPTZ -> to == TypeKind.TIME ? CastContext.ASSIGNMENT : null;
            case JSON -> to == TypeKind.JSONB ? CastContext.ASSIGNMENT : null;
            case JSONB ->
                switch (to) {
                    case JSON -> CastContext.ASSIGNMENT;
                    case BOOLEAN, SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE -> CastContext.EXPLICIT;
                    default -> null;
                };
            default -> null;
        };
    }

    private static @Nullable Object convertValue(Object value, SqlType from, TypeKind to, ZoneId timeZone) {
        if (from.kind() == to) {
            return value;
        }
        if (from.kind().isNetworkAddress() && to != TypeKind.NAME) {
            NetworkAddress address = NetworkAddress.decodeAddress((byte[]) value);
            return to == TypeKind.INET
                    ? value
                    : to == TypeKind.CIDR
                            ? address.getNetwork().encodeAddress()
                            : NetworkFormat.formatAddress(address, true);
        }
        if (STRING_KINDS.contains(to)) {
            return (value instanceof String && from.kind() != TypeKind.INTERNAL_CHAR)
                            || (value instanceof Boolean && to != TypeKind.NAME)
                    ? value.toString()
                    : TextFormat.formatValue(value, from, timeZone);
        }
        return switch (from.kind()) {
            case BOOLEAN -> (Boolean) value ? 1L : 0L;
            case SMALLINT, INTEGER, BIGINT, OID -> convertInteger((Long) value, from.kind(), to);
            case REAL, DOUBLE -> convertFloat((Double) value, from.kind(), to);
            case NUMERIC -> convertNumeric((BigDecimal) value, to);
            case DATE -> convertLocalTimestamp(DateTimes.convertDateToTimestamp((Long) value), to, timeZone);
            case TIMESTAMP -> convertLocalTimestamp((Long) value, to, timeZone);
            case TIMESTAMPTZ ->
                convertLocalTimestamp(DateTimes.convertUtcToLocal((Long) value, timeZone), to, timeZone);
            case TIME -> new Interval(0, 0, (Long) value);
            case INTERVAL -> Math.floorMod(((Interval) value).microseconds(), DateTimes.MICROS_PER_DAY);
            case BYTEA -> decodeInteger((byte[]) value, to);
            case INTERNAL_CHAR -> (long) InternalChars.getByte((String) value);
            case JSONB -> convertJsonb((String) value, to);
            default -> TextFormat.parseValue((String) value, SqlType.of(to), timeZone);
        };
    }

    private static Object convertInteger(long value, TypeKind from, TypeKind to) {
        return switch (to) {
            case BOOLEAN -> value != 0;
            case BYTEA ->
                Arrays.copyOfRange(
                        ByteBuffer.allocate(Long.BYTES).putLong(value).array(),
                        Long.BYTES - from.getStorageLength(),
                        Long.BYTES);
            case INTERNAL_CHAR -> {
                if (value != (byte) value) {
                    throw new WharfException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "\"char\" out of range");
                }
                yield "\\%03o".formatted(value & 0xFF);
            }
            case REAL -> (double) (float) value;
            case DOUBLE -> (double) value;
            case NUMERIC -> BigDecimal.valueOf(value);
            case OID -> from == TypeKind.BIGINT ? Numerics.checkRange(value, to) : Integer.toUnsignedLong((int) value);
            default -> Numerics.checkRange(from == TypeKind.OID && to == TypeKind.INTEGER ? (int) value : value, to);
        };
    }

    /** Reads big-endian two's complement. Missing leading bytes are zero. */
    private static long decodeInteger(byte[] bytes, TypeKind to) {
        if (bytes.length > to.getStorageLength()) {
            throw new WharfException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, to.getDisplayName() + " out of range");
        }
        return (bytes.length == to.getStorageLength() ? new BigInteger(bytes) : new BigInteger(1, bytes)).longValue();
    }

    private static Object convertFloat(double value, TypeKind from, TypeKind to) {
        return switch (to) {
            case REAL -> Numerics.roundToReal(value);
            case DOUBLE -> value;
            case NUMERIC -> Numerics.convertFloat(value, from);
            default -> Numerics.roundToInteger(value, to);
        };
    }

    private static Object convertNumeric(BigDecimal value, TypeKind to) {
        return switch (to) {
            case NUMERIC -> value;
            case REAL, DOUBLE -> {
                double rounded = to == TypeKind.REAL ? value.floatValue() : value.doubleValue();
                boolean inRange = Double.isFinite(rounded) && (rounded != 0 || value.signum() == 0);
                // The text input reports the overflow or underflow.
                yield inRange
                        ? (Object) rounded
                        : TextFormat.parseValue(value.toString(), SqlType.of(to), ZoneOffset.UTC);
            }
            default -> Numerics.roundToInteger(value, to);
        };
    }

    private static @Nullable Long convertLocalTimestamp(long timestamp, TypeKind to, ZoneId timeZone) {
        if (to == TypeKind.DATE) {
            return DateTimes.convertTimestampToDate(timestamp);
        }
        if (DateTimes.isInfiniteTimestamp(timestamp)) {
            return to == TypeKind.TIME ? null : timestamp;
        }
        return to == TypeKind.TIME
                ? Math.floorMod(timestamp, DateTimes.MICROS_PER_DAY)
                : DateTimes.checkTimestamp(
                        to == TypeKind.TIMESTAMPTZ ? DateTimes.convertLocalToUtc(timestamp, timeZone) : timestamp);
    }

    private static @Nullable Object convertJsonb(String text, TypeKind to) {
        if (to == TypeKind.JSON) {
            return text;
        }
        String jsonType = JsonText.getTypeName(text);
        if (jsonType.equals("null")) {
            return null;
        }
        if (!jsonType.equals(to == TypeKind.BOOLEAN ? "boolean" : "number")) {
            throw new WharfException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "cannot cast jsonb " + jsonType + " to type " + to.getDisplayName());
        }
        return to == TypeKind.BOOLEAN ? text.equals("true") : convertNumeric(new BigDecimal(text), to);
    }
}
