package io.wharf.executor.local.runtime;

import io.wharf.data.DateTimes;
import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.executor.local.column.Bounds;
import io.wharf.sql.function.ScalarFunction;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Time buckets and casts of timestamps, without boxing. Each method returns null for anything else, and for values that are
 * remote or near a change of the UTC offset, which the boxed form handles.
 */
public final class TimeArithmetic {
    /** About 3,000 years from 1970. */
    private static final long MAX_MICROS = 100_000_000_000_000_000L;

    /** More than a truncation to the day and a conversion between time zones move a value. */
    private static final Duration TRANSITION_MARGIN = Duration.ofDays(2);

    private static final Map<String, Long> UNIT_MICROS = Map.of(
            "second",
            DateTimes.MICROS_PER_SECOND,
            "minute",
            DateTimes.MICROS_PER_MINUTE,
            "hour",
            DateTimes.MICROS_PER_HOUR,
            "day",
            DateTimes.MICROS_PER_DAY);

    private TimeArithmetic() {}

    public static boolean isTemporal(SqlType type) {
        return type.kind() == TypeKind.DATE || type.kind() == TypeKind.TIMESTAMP || isZoned(type);
    }

    static @Nullable ColumnVector tryCall(ScalarFunction function, ColumnVector[] operands, ZoneId timeZone) {
        if (operands.length < 2 || operands[0].size() > 1) {
            return null;
        }
        ColumnVector timestamps = operands[1];
        if (function.name().equals("date_trunc")
                && operands.length == 2
                && operands[0].getValue(0) instanceof String unit) {
            Long unitMicros = UNIT_MICROS.get(unit.toLowerCase(Locale.ROOT));
            Long offset = findCommonOffset(timestamps, isZoned(timestamps.getType()) ? timeZone : ZoneOffset.UTC);
            return unitMicros == null || offset == null
                    ? null
                    : binValues(timestamps, function.resultType(), unitMicros, -offset);
        }
        if (function.name().equals("date_bin")
                && operands[0].getValue(0) instanceof Interval stride
                && stride.months() == 0
                && stride.days() == 0
                && stride.microseconds() > 0
                && stride.microseconds() < MAX_MICROS
                && operands[2].size() == 1
                && operands[2].getValue(0) instanceof Long origin
                && origin > -MAX_MICROS
                && origin < MAX_MICROS
                && findCommonOffset(timestamps, ZoneOffset.UTC) != null) {
            return binValues(timestamps, function.resultType(), stride.microseconds(), origin);
        }
        return null;
    }

    static @Nullable ColumnVector tryCast(ColumnVector timestamps, SqlType type, ZoneId timeZone) {
        Long offset = findCommonOffset(
                timestamps, isZoned(timestamps.getType()) == isZoned(type) ? ZoneOffset.UTC : timeZone);
        if (offset == null || type.precision() != SqlType.UNSPECIFIED) {
            return null;
        }
        long shift = isZoned(type) ? -offset : offset;
        boolean isDate = type.kind() == TypeKind.DATE;
        long[] values = ((LongVector) timestamps).getValues();
        long[] results = new long[timestamps.size()];
        for (int index = 0; index < results.length; index++) {
            long shifted = values[index] + shift;
            results[index] = isDate ? Math.floorDiv(shifted, DateTimes.MICROS_PER_DAY) : shifted;
        }
        return Arithmetic.createVector(type, results, timestamps.getNulls());
    }

    private static boolean isZoned(SqlType type) {
        return type.kind() == TypeKind.TIMESTAMPTZ;
    }

    /** Consecutive values are usually in one bucket, which saves the division. */
    private static ColumnVector binValues(ColumnVector timestamps, SqlType type, long strideMicros, long origin) {
        long[] values = ((LongVector) timestamps).getValues();
        long[] results = new long[timestamps.size()];
        long start = origin;
        for (int index = 0; index < results.length; index++) {
            long value = values[index];
            if (value < start || value - start >= strideMicros) {
                start = value - Math.floorMod(value - origin, strideMicros);
            }
            results[index] = start;
        }
        return Arithmetic.createVector(type, results, timestamps.getNulls());
    }

    /** Returns the UTC offset, in microseconds, that holds around all values, or null unless they are several timestamps that have one. */
    private static @Nullable Long findCommonOffset(ColumnVector timestamps, ZoneId timeZone) {
        if (timestamps.size() == 1
                || (timestamps.getType().kind() != TypeKind.TIMESTAMP && !isZoned(timestamps.getType()))) {
            return null;
        }
        Bounds bounds = Bounds.computeBounds((LongVector) timestamps, 0, timestamps.size());
        if (bounds.minimum() > bounds.maximum() || bounds.minimum() < -MAX_MICROS || bounds.maximum() > MAX_MICROS) {
            return null;
        }
        Instant start = Instant.EPOCH.plus(bounds.minimum(), ChronoUnit.MICROS).minus(TRANSITION_MARGIN);
        Instant end = Instant.EPOCH.plus(bounds.maximum(), ChronoUnit.MICROS).plus(TRANSITION_MARGIN);
        ZoneOffsetTransition transition = timeZone.getRules().nextTransition(start);
        return transition != null && transition.getInstant().isBefore(end)
                ? null
                : DateTimes.getOffsetSeconds(bounds.minimum(), timeZone) * DateTimes.MICROS_PER_SECOND;
    }
}
