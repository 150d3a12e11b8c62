package io.wharf.executor.local.projection;

import io.wharf.data.DateTimes;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.function.LongUnaryOperator;

/**
 * Carries the distances of {@link TimeStep#bindDistances} through a conversion between UTC and local time. Between two transitions of
 * a zone the conversion adds a constant, so each transition ends an interval.
 */
final class ZoneDistances {
    /** More than any offset from UTC. */
    private static final long OFFSET_MARGIN_MICROS = 2 * DateTimes.MICROS_PER_DAY;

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

    private static Instant convertToInstant(long time) {
        return Instant.ofEpochSecond(Math.floorDiv(time, DateTimes.MICROS_PER_SECOND));
    }

    private static long getMicros(ZoneOffsetTransition transition, int offsetSeconds) {
        return (transition.toEpochSecond() + offsetSeconds) * DateTimes.MICROS_PER_SECOND;
    }
}
