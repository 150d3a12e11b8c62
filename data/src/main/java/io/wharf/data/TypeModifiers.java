package io.wharf.data;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;

/** Enforces the length, precision and scale of a type on its values. */
public final class TypeModifiers {
    private static final int MAX_FRACTION_DIGITS = 6;
    private static final int MAX_NAME_BYTES = 63;
    /** PostgreSQL rounds timestamps half away from its own epoch, 2000-01-01. */
    private static final long ROUNDING_ORIGIN = 10_957 * DateTimes.MICROS_PER_DAY;

    private TypeModifiers() {}

    /** Returns {@code value} rounded or cut to {@code type}. Only an explicit cast cuts characters other than spaces. */
    public static Object enforceModifiers(Object value, SqlType type, CastContext context) {
        return switch (type.kind()) {
            case NUMERIC -> Numerics.enforceModifiers((BigDecimal) value, type);
            case VARCHAR -> enforceLength((String) value, type, context);
            case CHAR -> stripTrailingSpaces(enforceLength((String) value, type, context));
            case NAME -> truncateName((String) value);
            case INTERNAL_CHAR -> InternalChars.parseValue((String) value);
            case TIME -> roundMicros((Long) value, type.precision());
            case TIMESTAMP, TIMESTAMPTZ -> {
                long timestamp = (Long) value;
                yield DateTimes.isInfiniteTimestamp(timestamp)
                        ? timestamp
                        : ROUNDING_ORIGIN + roundMicros(timestamp - ROUNDING_ORIGIN, type.precision());
            }
            case INTERVAL -> {
                Interval interval = (Interval) value;
                yield new Interval(
                        interval.months(), interval.days(), roundMicros(interval.microseconds(), type.precision()));
            }
            default -> value;
        };
    }

    private static long roundMicros(long micros, int precision) {
        if (precision == SqlType.UNSPECIFIED || precision >= MAX_FRACTION_DIGITS) {
            return micros;
        }
        long unit = Math.powExact(10L, MAX_FRACTION_DIGITS - precision);
        return (micros + Long.signum(micros) * (unit / 2)) / unit * unit;
    }

    private static String enforceLength(String text, SqlType type, CastContext context) {
        int maxLength = type.precision();
        if (maxLength == SqlType.UNSPECIFIED
                || text.length() <= maxLength
                || text.codePointCount(0, text.length()) <= maxLength) {
            return text;
        }
        int endIndex = text.offsetByCodePoints(0, maxLength);
        if (context != CastContext.EXPLICIT && stripTrailingSpaces(text).length() > endIndex) {
            throw new WharfException(SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + type);
        }
        return text.substring(0, endIndex);
    }

    private static String stripTrailingSpaces(String text) {
        int endIndex = text.length();
        while (endIndex > 0 && text.charAt(endIndex - 1) == ' ') {
            endIndex--;
        }
        return text.substring(0, endIndex);
    }

    private static String truncateName(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        if (bytes.length <= MAX_NAME_BYTES) {
            return text;
        }
        int length = MAX_NAME_BYTES;
        while ((bytes[length] & 0xC0) == 0x80) {
            length--;
        }
        return new String(bytes, 0, length, StandardCharsets.UTF_8);
    }
}
