package io.wharf.data;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.List;

/** Ranges and time zone conversions of the date and time types. {@link TypeKind} defines their values. */
public final class DateTimes {
    public static final long MICROS_PER_SECOND = 1_000_000;
    public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
    public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
    public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;
    public static final long INFINITE_DATE = Integer.MAX_VALUE;
    public static final long INFINITE_TIMESTAMP = Long.MAX_VALUE;

    private static final long MIN_DATE = LocalDate.of(-4713, 11, 24).toEpochDay();
    private static final long MAX_DATE = LocalDate.of(5_874_897, 12, 31).toEpochDay();
    private static final long MAX_TIMESTAMP_DATE = LocalDate.of(294_246, 12, 31).toEpochDay();

    private DateTimes() {}

    public static boolean isInfiniteDate(long date) {
        return date == INFINITE_DATE || date == -INFINITE_DATE;
    }

    public static boolean isInfiniteTimestamp(long timestamp) {
        return timestamp == INFINITE_TIMESTAMP || timestamp == -INFINITE_TIMESTAMP;
    }

    /** Returns the finite {@code date}, or throws 22008 if it is out of range. */
    public static long checkDate(long date) {
        if (date < MIN_DATE || date > MAX_DATE) {
            throw new WharfException(SqlState.DATETIME_FIELD_OVERFLOW, "date out of range");
        }
        return date;
    }

    /** Returns the finite {@code timestamp}, or throws 22008 if it is out of range. */
    public static long checkTimestamp(long timestamp) {
        checkTimestampDate(Math.floorDiv(timestamp, MICROS_PER_DAY));
        return timestamp;
    }

    public static long convertDateToTimestamp(long date) {
        if (isInfiniteDate(date)) {
            return Long.signum(date) * INFINITE_TIMESTAMP;
        }
        checkTimestampDate(date);
        return date * MICROS_PER_DAY;
    }

    public static long convertTimestampToDate(long timestamp) {
        return isInfiniteTimestamp(timestamp)
                ? Long.signum(timestamp) * INFINITE_DATE
                : Math.floorDiv(timestamp, MICROS_PER_DAY);
    }

    /** Returns the UTC offset of {@code timeZone} at the finite {@code utcTimestamp}. */
    public static int getOffsetSeconds(long utcTimestamp, ZoneId timeZone) {
        if (timeZone instanceof ZoneOffset offset) {
            return offset.getTotalSeconds();
        }
        Instant instant = Instant.ofEpochSecond(Math.floorDiv(utcTimestamp, MICROS_PER_SECOND));
        return timeZone.getRules().getOffset(instant).getTotalSeconds();
    }

    public static long convertUtcToLocal(long utcTimestamp, ZoneId timeZone) {
        return isInfiniteTimestamp(utcTimestamp)
                ? utcTimestamp
                : utcTimestamp + getOffsetSeconds(utcTimestamp, timeZone) * MICROS_PER_SECOND;
    }

    /** A skipped local time takes the offset before the transition, and a repeated one the offset after it. */
    public static long convertLocalToUtc(long localTimestamp, ZoneId timeZone) {
        if (isInfiniteTimestamp(localTimestamp)) {
            return localTimestamp;
        }
        if (timeZone instanceof ZoneOffset offset) {
            return localTimestamp - offset.getTotalSeconds() * MICROS_PER_SECOND;
        }
        ZoneRules rules = timeZone.getRules();
        LocalDateTime dateTime =
                LocalDateTime.ofEpochSecond(Math.floorDiv(localTimestamp, MICROS_PER_SECOND), 0, ZoneOffset.UTC);
        List<ZoneOffset> offsets = rules.getValidOffsets(dateTime);
        ZoneOffset offset = offsets.isEmpty() ? rules.getTransition(dateTime).getOffsetBefore() : offsets.getLast();
        return localTimestamp - offset.getTotalSeconds() * MICROS_PER_SECOND;
    }

    private static void checkTimestampDate(long date) {
        if (date < MIN_DATE || date > MAX_TIMESTAMP_DATE) {
            throw new WharfException(SqlState.DATETIME_FIELD_OVERFLOW, "timestamp out of range");
        }
    }
}
