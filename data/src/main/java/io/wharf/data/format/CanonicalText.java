package io.wharf.data.format;

import io.wharf.data.DateTimes;
import io.wharf.data.Numerics;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.DecimalSlots;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Parses the spellings that programs usually write, from bytes and without allocation. Any other spelling, valid or
 * not, is left to the general parsers.
 */
final class CanonicalText {
    /** The result for a spelling that is not canonical. */
    static final long UNRECOGNIZED = Long.MIN_VALUE;

    private static final int MAX_DIGIT_COUNT = 18;
    private static final int MAX_EXACT_DOUBLE_DIGITS = 15;
    private static final int UUID_LENGTH = 36;
    private static final int DATE_LENGTH = "2000-01-01".length();
    private static final int TIMESTAMP_LENGTH = "2000-01-01 00:00:00".length();
    private static final int DAYS_FROM_YEAR_ZERO_MARCH_TO_1970 = 719_468;

    private CanonicalText() {}

    /** Returns the slot value of a type whose vector kind is LONG, or {@link #UNRECOGNIZED}. */
    static long parseLong(byte[] bytes, int start, int end, SqlType type, ZoneId timeZone) {
        return switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT -> {
                long value = parseInteger(bytes, start, end);
                yield Numerics.isInRange(value, type.kind()) ? value : UNRECOGNIZED;
            }
            case NUMERIC -> parseUnscaled(bytes, start, end, type.precision(), type.scale());
            case BOOLEAN ->
                end - start != 1 ? UNRECOGNIZED : bytes[start] == 't' ? 1 : bytes[start] == 'f' ? 0 : UNRECOGNIZED;
            case DATE -> end - start == DATE_LENGTH ? parseDate(bytes, start) : UNRECOGNIZED;
            case TIMESTAMP, TIMESTAMPTZ ->
                type.precision() == SqlType.UNSPECIFIED
                        ? parseTimestamp(bytes, start, end, type.kind(), timeZone)
                        : UNRECOGNIZED;
            default -> UNRECOGNIZED;
        };
    }

    /** Returns NaN if the spelling is not canonical. Both operands of the division are exact, so it rounds correctly. */
    static double parseDouble(byte[] bytes, int start, int end) {
        int scale = countFractionDigits(bytes, start, end);
        long unscaled = scale > MAX_EXACT_DOUBLE_DIGITS
                ? UNRECOGNIZED
                : parseUnscaled(bytes, start, end, MAX_EXACT_DOUBLE_DIGITS, scale);
        if (unscaled == UNRECOGNIZED) {
            return Double.NaN;
        }
        return Math.copySign(
                (double) unscaled / (double) Numerics.getPowerOfTen(scale), bytes[start] == '-' ? -1.0 : 1.0);
    }

    /** Returns a numeric with the scale of its spelling, or {@link DecimalSlots#NO_SLOT} if that is not canonical. */
    static long parseDecimalSlot(byte[] bytes, int start, int end) {
        int scale = countFractionDigits(bytes, start, end);
        long unscaled = parseUnscaled(bytes, start, end, MAX_DIGIT_COUNT, scale);
        return unscaled == UNRECOGNIZED ? DecimalSlots.NO_SLOT : DecimalSlots.encodeSlot(unscaled, scale);
    }

    private static int countFractionDigits(byte[] bytes, int start, int end) {
        int pointIndex = start;
        while (pointIndex < end && bytes[pointIndex] != '.') {
            pointIndex++;
        }
        return Math.max(0, end - pointIndex - 1);
    }

    /** Returns the 16 bytes of a UUID in groups of 8, 4, 4, 4 and 12 digits, or null for any other spelling. */
    static byte @Nullable [] parseUuid(byte[] bytes, int start, int end) {
        if (end - start != UUID_LENGTH) {
            return null;
        }
        byte[] value = new byte[16];
        int index = start;
        for (int valueIndex = 0; valueIndex < value.length; valueIndex++) {
            boolean startsGroup = valueIndex >= 4 && valueIndex <= 10 && valueIndex % 2 == 0;
            if ((startsGroup && bytes[index++] != '-')
                    || !HexFormat.isHexDigit(bytes[index])
                    || !HexFormat.isHexDigit(bytes[index + 1])) {
                return null;
            }
            value[valueIndex] =
                    (byte) (HexFormat.fromHexDigit(bytes[index]) << 4 | HexFormat.fromHexDigit(bytes[index + 1]));
            index += 2;
        }
        return value;
    }

    private static long parseInteger(byte[] bytes, int start, int end) {
        long value = start < end && end - start <= Long.BYTES && start <= bytes.length - Long.BYTES
                ? ByteWords.parseDigits(ByteWords.readWord(bytes, start), end - start)
                : -1;
        return value >= 0 ? value : parseUnscaled(bytes, start, end, MAX_DIGIT_COUNT, 0);
    }

    private static long parseUnscaled(byte[] bytes, int start, int end, int precision, int scale) {
        int firstIndex = start < end && bytes[start] == '-' ? start + 1 : start;
        if (firstIndex == end || end - firstIndex > MAX_DIGIT_COUNT) {
            return UNRECOGNIZED;
        }
        long value = 0;
        int fractionDigitCount = 0;
        for (int index = firstIndex; index < end; index++) {
            int digit = bytes[index] - '0';
            if (digit >= 0 && digit <= 9) {
                value = value * 10 + digit;
            } else if (bytes[index] == '.' && fractionDigitCount == 0 && index < end - 1) {
                fractionDigitCount = end - index - 1;
            } else {
                return UNRECOGNIZED;
            }
        }
        int missingDigitCount = scale - fractionDigitCount;
        if (missingDigitCount < 0
                || missingDigitCount > precision
                || value >= Numerics.getPowerOfTen(precision - missingDigitCount)) {
            return UNRECOGNIZED;
        }
        return (firstIndex == start ? value : -value) * Numerics.getPowerOfTen(missingDigitCount);
    }

    private static long parseDate(byte[] bytes, int start) {
        int century = parseTwoDigits(bytes, start, 99);
        int yearOfCentury = parseTwoDigits(bytes, start + 2, 99);
        int month = parseTwoDigits(bytes, start + 5, 12);
        int day = parseTwoDigits(bytes, start + 8, 31);
        int year = century * 100 + yearOfCentury;
        if (century < 1
                || yearOfCentury < 0
                || month < 1
                || day < 1
                || bytes[start + 4] != '-'
                || bytes[start + 7] != '-'
                || (day > 28 && day > Month.of(month).length(Year.isLeap(year)))) {
            return UNRECOGNIZED;
        }
        // In years that start in March, the leap day comes last and month lengths follow a linear formula.
        int shiftedYear = month <= 2 ? year - 1 : year;
        int dayOfYear = (153 * (month <= 2 ? month + 9 : month - 3) + 2) / 5 + day - 1;
        return 365L * shiftedYear
                + shiftedYear / 4
                - shiftedYear / 100
                + shiftedYear / 400
                + dayOfYear
                - DAYS_FROM_YEAR_ZERO_MARCH_TO_1970;
    }

    private static long parseTimestamp(byte[] bytes, int start, int end, TypeKind kind, ZoneId timeZone) {
        if (end - start < TIMESTAMP_LENGTH) {
            return UNRECOGNIZED;
        }
        long date = parseDate(bytes, start);
        int hour = parseTwoDigits(bytes, start + 11, 23);
        int minute = parseTwoDigits(bytes, start + 14, 59);
        int second = parseTwoDigits(bytes, start + 17, 59);
        if (date == UNRECOGNIZED
                || (hour | minute | second) < 0
                || (bytes[start + 10] != ' ' && bytes[start + 10] != 'T')
                || bytes[start + 13] != ':'
                || bytes[start + 16] != ':') {
            return UNRECOGNIZED;
        }
        long timestamp =
                date * DateTimes.MICROS_PER_DAY + (hour * 3600L + minute * 60L + second) * DateTimes.MICROS_PER_SECOND;
        int index = start + TIMESTAMP_LENGTH;
        if (index < end && bytes[index] == '.') {
            index++;
            for (int exponent = 5;
                    exponent >= 0 && index < end && bytes[index] >= '0' && bytes[index] <= '9';
                    exponent--) {
                timestamp += (bytes[index++] - '0') * Numerics.getPowerOfTen(exponent);
            }
        }
        if (index == end) {
            return kind == TypeKind.TIMESTAMP ? timestamp : DateTimes.convertLocalToUtc(timestamp, timeZone);
        }
        long offsetMinutes = parseOffsetMinutes(bytes, index, end);
        if (offsetMinutes == UNRECOGNIZED) {
            return UNRECOGNIZED;
        }
        return kind == TypeKind.TIMESTAMP ? timestamp : timestamp - offsetMinutes * DateTimes.MICROS_PER_MINUTE;
    }

    private static long parseOffsetMinutes(byte[] bytes, int start, int end) {
        int length = end - start;
        if (length == 1 && bytes[start] == 'Z') {
            return 0;
        }
        if ((bytes[start] != '+' && bytes[start] != '-') || (length != 3 && (length != 6 || bytes[start + 3] != ':'))) {
            return UNRECOGNIZED;
        }
        int hours = parseTwoDigits(bytes, start + 1, 15);
        int minutes = length == 3 ? 0 : parseTwoDigits(bytes, start + 4, 59);
        return (hours | minutes) < 0 ? UNRECOGNIZED : (bytes[start] == '-' ? -1 : 1) * (hours * 60L + minutes);
    }

    /** Returns -1 if the bytes are not digits or exceed {@code maxValue}. */
    private static int parseTwoDigits(byte[] bytes, int index, int maxValue) {
        int tens = bytes[index] - '0';
        int units = bytes[index + 1] - '0';
        int value = tens * 10 + units;
        return (tens | units | (9 - units) | (maxValue - value)) < 0 ? -1 : value;
    }
}
