package io.wharf.sql.function;

import static io.wharf.data.DateTimes.MICROS_PER_DAY;
import static io.wharf.data.DateTimes.MICROS_PER_HOUR;
import static io.wharf.data.DateTimes.MICROS_PER_MINUTE;
import static io.wharf.data.DateTimes.MICROS_PER_SECOND;

import com.google.common.base.Ascii;
import io.wharf.common.WharfException;
import io.wharf.data.DateTimes;
import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.IsoFields;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A field of {@code extract} and {@code date_trunc}. */
enum DateTimeField {
    MICROSECONDS("us usec usecs usecond useconds", 0, 1),
    MILLISECONDS("ms msec msecs msecond mseconds", 3, 1000),
    SECOND("seconds s sec secs", 6, MICROS_PER_SECOND),
    MINUTE("minutes m min mins", 0, MICROS_PER_MINUTE),
    HOUR("hours h hr hrs", 0, MICROS_PER_HOUR),
    DAY("days d"),
    WEEK("weeks w"),
    MONTH("months mon mons"),
    QUARTER("qtr"),
    YEAR("years y yr yrs"),
    DECADE("decades dec decs"),
    CENTURY("centuries c cent"),
    MILLENNIUM("millennia mil mils"),
    DOW(""),
    ISODOW(""),
    DOY(""),
    ISOYEAR(""),
    EPOCH("", 6, 0),
    JULIAN("j jd"),
    TIMEZONE(""),
    TIMEZONE_HOUR(""),
    TIMEZONE_MINUTE("");

    private static final Map<String, DateTimeField> FIELDS_BY_NAME = new HashMap<>();

    static {
        for (DateTimeField field : values()) {
            Stream.of((field.getName() + " " + field.aliases).split(" "))
                    .forEach(name -> FIELDS_BY_NAME.put(normalizeName(name), field));
        }
    }

    private final String aliases;
    private final int scale;
    /** Zero unless this is a field of the time of day. */
    private final long unitMicros;

    DateTimeField(String aliases) {
        this(aliases, 0, 0);
    }

    DateTimeField(String aliases, int scale, long unitMicros) {
        this.aliases = aliases;
        this.scale = scale;
        this.unitMicros = unitMicros;
    }

    static Optional<DateTimeField> findField(@Nullable String name) {
        return Optional.ofNullable(name).map(text -> FIELDS_BY_NAME.get(normalizeName(text)));
    }

    /** PostgreSQL compares only the first 10 characters of {@code name}. */
    private static String normalizeName(String name) {
        return Ascii.truncate(Ascii.toLowerCase(name), 10, "");
    }

    static DateTimeField parseField(String name, SqlType type) {
        return findField(name).orElseThrow(() -> createUnrecognizedError(name, type.kind()));
    }

    /** Converts a proleptic year to PostgreSQL's, which has no year 0. */
    static long skipYearZero(long year) {
        return year > 0 ? year : year - 1;
    }

    String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns the scale of this field's value in a value of type {@code kind}. */
    int getScale(TypeKind kind) {
        return kind == TypeKind.DATE ? 0 : scale;
    }

    boolean isTimeOfDay() {
        return unitMicros > 0;
    }

    /** Returns this field of a date, time or timestamp. A date is passed as its timestamp. */
    BigDecimal extractFromTimestamp(long timestamp, TypeKind kind, ZoneId timeZone) {
        long local = DateTimes.convertUtcToLocal(Intervals.checkFinite(timestamp), timeZone);
        if (this == EPOCH) {
            return BigDecimal.valueOf(timestamp, scale).setScale(getScale(kind), RoundingMode.UNNECESSARY);
        }
        if (kind == (isTimeOfDay() ? TypeKind.DATE : TypeKind.TIME)
                || (compareTo(TIMEZONE) >= 0 && kind != TypeKind.TIMESTAMPTZ)) {
            throw createUnsupported(kind);
        }
        if (isTimeOfDay()) {
            return extractFromTime(kind == TypeKind.TIME ? local : Intervals.getTimeOfDay(local));
        }
        LocalDate date = Intervals.getDate(local);
        return BigDecimal.valueOf(
                switch (this) {
                    case DAY -> date.getDayOfMonth();
                    case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
                    case MONTH -> date.getMonthValue();
                    case QUARTER -> date.get(IsoFields.QUARTER_OF_YEAR);
                    case YEAR -> skipYearZero(date.getYear());
                    case DECADE -> Math.floorDiv(date.getYear(), 10);
                    case CENTURY, MILLENNIUM ->
                        skipYearZero(Math.ceilDiv(date.getYear(), countMonths() / Intervals.MONTHS_PER_YEAR));
                    case DOW -> date.getDayOfWeek().getValue() % 7;
                    case ISODOW -> date.getDayOfWeek().getValue();
                    case DOY -> date.getDayOfYear();
                    case ISOYEAR -> skipYearZero(date.get(IsoFields.WEEK_BASED_YEAR));
                    case JULIAN -> throw createUnsupported(kind);
                    case TIMEZONE_HOUR -> (local - timestamp) / MICROS_PER_HOUR;
                    case TIMEZONE_MINUTE -> (local - timestamp) % MICROS_PER_HOUR / MICROS_PER_MINUTE;
                    default -> (local - timestamp) / MICROS_PER_SECOND;
                });
    }

    BigDecimal extractFromInterval(Interval interval) {
        int years = interval.months() / Intervals.MONTHS_PER_YEAR;
        int months = interval.months() % Intervals.MONTHS_PER_YEAR;
        return switch (this) {
            case MICROSECONDS, MILLISECONDS, SECOND, MINUTE, HOUR -> extractFromTime(interval.microseconds());
            case DAY -> BigDecimal.valueOf(interval.days());
            case WEEK -> BigDecimal.valueOf(interval.days() / 7);
            case MONTH -> BigDecimal.valueOf(months);
            case QUARTER -> BigDecimal.valueOf(months / 3 + (interval.months() < 0 ? -1L : 1L));
            case YEAR, DECADE, CENTURY, MILLENNIUM -> BigDecimal.valueOf(interval.months() / countMonths());
            case EPOCH -> {
                // A year counts as 365.25 days, which is 1,461 quarter days.
                long quarterDays = 1461L * years + 4 * ((long) Intervals.DAYS_PER_MONTH * months + interval.days());
                yield BigDecimal.valueOf(quarterDays * (MICROS_PER_DAY / MICROS_PER_SECOND / 4))
                        .add(BigDecimal.valueOf(interval.microseconds(), scale));
            }
            default -> throw createUnsupported(TypeKind.INTERVAL);
        };
    }

    /** A field of the time of day keeps the UTC offset of {@code timestamp}; a larger one takes that of its result. */
    long truncateTimestamp(long timestamp, ZoneId timeZone) {
        if (compareTo(MILLENNIUM) > 0) {
            throw createTruncationError(TypeKind.TIMESTAMP);
        }
        if (DateTimes.isInfiniteTimestamp(timestamp)) {
            return timestamp;
        }
        long local = DateTimes.convertUtcToLocal(timestamp, timeZone);
        if (isTimeOfDay() || this == DAY) {
            return DateTimes.checkTimestamp(
                    this == DAY
                            ? DateTimes.convertLocalToUtc(local - Intervals.getTimeOfDay(local), timeZone)
                            : timestamp - Math.floorMod(local, unitMicros));
        }
        LocalDate date = Intervals.getDate(local);
        LocalDate start = date.with(DayOfWeek.MONDAY);
        if (this != WEEK) {
            // Centuries and millennia start in year 1, and decades in year 0.
            long month = (date.getYear() - (compareTo(CENTURY) >= 0 ? 1L : 0L)) * Intervals.MONTHS_PER_YEAR
                    + date.getMonthValue()
                    - 1;
            start = date.withDayOfMonth(1).minusMonths(Math.floorMod(month, countMonths()));
        }
        return DateTimes.checkTimestamp(
                DateTimes.convertLocalToUtc(DateTimes.convertDateToTimestamp(start.toEpochDay()), timeZone));
    }

    Interval truncateInterval(Interval interval) {
        if (this == WEEK || compareTo(MILLENNIUM) > 0) {
            throw createTruncationError(TypeKind.INTERVAL);
        }
        if (isTimeOfDay() || this == DAY) {
            return new Interval(
                    interval.months(),
                    interval.days(),
                    this == DAY ? 0 : interval.microseconds() / unitMicros * unitMicros);
        }
        return new Interval(interval.months() / countMonths() * countMonths(), 0, 0);
    }

    private BigDecimal extractFromTime(long microseconds) {
        return switch (this) {
            case HOUR -> BigDecimal.valueOf(microseconds / MICROS_PER_HOUR);
            case MINUTE -> BigDecimal.valueOf(microseconds % MICROS_PER_HOUR / MICROS_PER_MINUTE);
            default -> BigDecimal.valueOf(microseconds % MICROS_PER_MINUTE, scale);
        };
    }

    private int countMonths() {
        return switch (this) {
            case QUARTER -> 3;
            case YEAR -> 12;
            case DECADE -> 120;
            case CENTURY -> 1200;
            case MILLENNIUM -> 12_000;
            default -> 1;
        };
    }

    private WharfException createTruncationError(TypeKind kind) {
        return compareTo(DOW) >= 0 && compareTo(JULIAN) <= 0
                ? createUnrecognizedError(getName(), kind)
                : createUnsupported(kind);
    }

    private static WharfException createUnrecognizedError(String name, TypeKind kind) {
        return Results.createInvalidParameter("unit \"" + name + "\" not recognized for type " + kind.getDisplayName());
    }

    private WharfException createUnsupported(TypeKind kind) {
        return WharfException.createUnsupported("unit \"" + getName() + "\" for type " + kind.getDisplayName());
    }
}
