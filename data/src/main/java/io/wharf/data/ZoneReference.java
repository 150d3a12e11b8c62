package io.wharf.data;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The zone that a timestamp's text or {@code AT TIME ZONE} names.
 *
 * @param offsetHistory if an abbreviation of {@code zone} was named, its offsets by their first epoch millisecond
 */
public record ZoneReference(ZoneId zone, @Nullable NavigableMap<Long, ZoneOffset> offsetHistory) {
    public ZoneReference(ZoneId zone) {
        this(zone, null);
    }

    /** An abbreviation has the offset of its last use up to {@code utcTimestamp}, or else that of its first use. */
    public ZoneId resolveZone(long utcTimestamp) {
        return offsetHistory == null
                ? zone
                : Objects.requireNonNullElse(
                                offsetHistory.floorEntry(Math.floorDiv(utcTimestamp, 1000)), offsetHistory.firstEntry())
                        .getValue();
    }

    /** Returns the zone for calendar arithmetic, in which an abbreviation whose offset has varied stands for its whole zone. */
    public ZoneId getCalendarZone() {
        return offsetHistory != null && Set.copyOf(offsetHistory.values()).size() == 1 ? resolveZone(0) : zone;
    }

    public long convertLocalToUtc(long localTimestamp) {
        if (DateTimes.isInfiniteTimestamp(localTimestamp)) {
            return localTimestamp;
        }
        long utcTimestamp = DateTimes.convertLocalToUtc(localTimestamp, zone);
        return DateTimes.checkTimestamp(
                offsetHistory == null
                        ? utcTimestamp
                        : DateTimes.convertLocalToUtc(localTimestamp, resolveZone(utcTimestamp)));
    }
}
