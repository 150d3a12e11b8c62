package io.wharf.data;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Orders and hashes boxed values as PostgreSQL does. Text compares as in collation "C". */
public final class Values {
    private static final int DAYS_PER_MONTH = 30;

    private Values() {}

    /** Compares two values of one type, or of two numeric types. NaN and NULL array elements sort last. */
    public static int compareValues(Object left, Object right) {
        return switch (left) {
            case Long number when right instanceof Long other -> Long.compare(number, other);
            case String text -> compareText(text, (String) right);
            case Number number -> compareNumbers(number, (Number) right);
            case Boolean flag -> flag.compareTo((Boolean) right);
            case Interval interval ->
                compareIntervals(normalizeInterval(interval), normalizeInterval((Interval) right));
            case UUID uuid -> compareUuids(uuid, (UUID) right);
            case byte[] bytes -> Arrays.compareUnsigned(bytes, (byte[]) right);
            case List<?> elements -> compareArrays(elements, (List<?>) right);
            default -> throw new IllegalArgumentException("value has unsupported " + left.getClass());
        };
    }

    /** Returns a key whose {@code equals} and {@code hashCode} agree with {@link #compareValues} within one type. */
    public static Object normalizeValue(Object value) {
        return switch (value) {
            case BigDecimal decimal -> decimal.stripTrailingZeros();
            case Double number -> number + 0.0;
            case Interval interval -> normalizeInterval(interval);
            case byte[] bytes -> ByteBuffer.wrap(bytes);
            case List<?> elements -> {
                List<@Nullable Object> keys = new ArrayList<>(elements.size());
                elements.forEach(element -> keys.add(element == null ? null : normalizeValue(element)));
                yield keys;
            }
            default -> value;
        };
    }

    /** Compares by code point, which is the order of the UTF-8 bytes. */
    public static int compareText(String left, String right) {
        int commonLength = Math.min(left.length(), right.length());
        for (int index = 0; index < commonLength; index++) {
            if (left.charAt(index) != right.charAt(index)) {
                return Integer.compare(left.codePointAt(index), right.codePointAt(index));
            }
        }
        return Integer.compare(left.length(), right.length());
    }

    /** Treats the two zeros as equal, and NaN as equal to itself and greater than any other value. */
    public static int compareDoubles(double left, double right) {
        return Double.compare(left + 0.0, right + 0.0);
    }

    private static int compareNumbers(Number left, Number right) {
        if (left instanceof Double || right instanceof Double) {
            return compareDoubles(left.doubleValue(), right.doubleValue());
        }
        return convertToDecimal(left).compareTo(convertToDecimal(right));
    }

    private static BigDecimal convertToDecimal(Number number) {
        return number instanceof BigDecimal decimal ? decimal : BigDecimal.valueOf(number.longValue());
    }

    private static int compareUuids(UUID left, UUID right) {
        int order = Long.compareUnsigned(left.getMostSignificantBits(), right.getMostSignificantBits());
        return order != 0
                ? order
                : Long.compareUnsigned(left.getLeastSignificantBits(), right.getLeastSignificantBits());
    }

    private static int compareArrays(List<?> left, List<?> right) {
        for (int index = 0; index < Math.min(left.size(), right.size()); index++) {
            Object leftElement = left.get(index);
            Object rightElement = right.get(index);
            int order = leftElement == null || rightElement == null
                    ? Boolean.compare(leftElement == null, rightElement == null)
                    : compareValues(leftElement, rightElement);
            if (order != 0) {
                return order;
            }
        }
        return Integer.compare(left.size(), right.size());
    }

    private record TimeSpan(long days, long microsOfDay) {}

    private static TimeSpan normalizeInterval(Interval interval) {
        long days = (long) interval.months() * DAYS_PER_MONTH
                + interval.days()
                + Math.floorDiv(interval.microseconds(), DateTimes.MICROS_PER_DAY);
        return new TimeSpan(days, Math.floorMod(interval.microseconds(), DateTimes.MICROS_PER_DAY));
    }

    private static int compareIntervals(TimeSpan left, TimeSpan right) {
        return left.days != right.days
                ? Long.compare(left.days, right.days)
                : Long.compare(left.microsOfDay, right.microsOfDay);
    }
}
