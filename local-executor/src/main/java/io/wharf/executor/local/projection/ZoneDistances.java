package io.wharf.executor.local.projection;

import io.wharf.data.DateTimes;
import io.wharf.data.Interval;
import io.wharf.sql.function.CalendarUnit;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Carries the distances of {@link TimeStep#bindDistances} through a conversion between UTC and local time. Between two transitions of
 * a zone the conversion adds a constant, so each transition ends an interval.
 */
final class ZoneDistances {
    /** More than any offset from UTC. */
    private static final long OFFSET_MARGIN_MICROS = 2 * DateTimes.MICROS_PER_DAY;

    private static final int MAX_INTERVAL_DAYS = 36_525;

    private ZoneDistances() {}

    /** Returns the distances for a time in UTC, given {@code localDistances} for its local time in {@code zone}. */
    static LongUnaryOperator convertToLocal(ZoneId zone, LongUnaryOperator localDistances) {
        return time -> {
            long distance = localDistances.applyAsLong(DateTimes.convertUtcToLocal(time, zone));
            ZoneOffsetTransition transition = zone.getRules().nextTransition(convertToInstant(time));
            return transition == null ? distance : Math.min(distance, getMicros(transition, 0) - time);
        };
    }

    /** The reverse. The offset of a local time changes at one end of the times that a transition skips or repeats. */
    static LongUnaryOperator convertToUtc(ZoneId zone, LongUnaryOperator utcDistances) {
        return time -> {
            long distance = utcDistances.applyAsLong(DateTimes.convertLocalToUtc(time, zone));
            ZoneOffsetTransition transition =
                    zone.getRules().nextTransition(convertToInstant(time - OFFSET_MARGIN_MICROS));
            for (; transition != null; transition = zone.getRules().nextTransition(transition.getInstant())) {
                // A skipped time has the offset before the transition, and a repeated one the offset after it.
                long change = getMicros(transition, transition.getOffsetAfter().getTotalSeconds());
                if (change > time) {
                    return Math.min(distance, change - time);
                }
            }
            return distance;
        };
    }

    /**
     * Returns the distances for a time, given {@code sumDistances} for its sum with {@code sign} times {@code interval}. Months and then
     * days move the local date. Returns null for an interval of over a century.
     */
    static @Nullable LongUnaryOperator addInterval(
            Interval interval, int sign, ZoneId zone, LongUnaryOperator sumDistances) {
        if (Math.abs(31.0 * interval.months())
                        + Math.abs((double) interval.days())
                        + Math.abs((double) interval.microseconds() / DateTimes.MICROS_PER_DAY)
                > MAX_INTERVAL_DAYS) {
            return null;
        }
        LongUnaryOperator distances = time -> sumDistances.applyAsLong(time + sign * interval.microseconds());
        if (interval.days() != 0) {
            LongUnaryOperator localDistances = convertToUtc(zone, distances);
            distances = convertToLocal(
                    zone, time -> localDistances.applyAsLong(time + sign * DateTimes.MICROS_PER_DAY * interval.days()));
        }
        if (interval.months() != 0) {
            LongUnaryOperator localDistances = convertToUtc(zone, distances);
            distances = convertToLocal(zone, time -> {
                long day = Math.floorDiv(time, DateTimes.MICROS_PER_DAY);
                long movedDay = LocalDate.ofEpochDay(day)
                        .plusMonths((long) sign * interval.months())
                        .toEpochDay();
                return Math.min(
                        CalendarUnit.DAY.measureRemainder(time),
                        localDistances.applyAsLong(time + (movedDay - day) * DateTimes.MICROS_PER_DAY));
            });
        }
        return distances;
    }

    private static Instant convertToInstant(long time) {
        return Instant.ofEpochSecond(Math.floorDiv(time, DateTimes.MICROS_PER_SECOND));
    }

    private static long getMicros(ZoneOffsetTransition transition, int offsetSeconds) {
        return (transition.toEpochSecond() + offsetSeconds) * DateTimes.MICROS_PER_SECOND;
    }
}
