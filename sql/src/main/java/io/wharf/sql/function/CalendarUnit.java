package io.wharf.sql.function;

import io.wharf.data.DateTimes;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalAdjusters;
import java.util.Optional;

/** The periods of local time within which a date and time function has one result, while the offset from UTC stays the same. */
public enum CalendarUnit {
    SECOND,
    MINUTE,
    HOUR,
    DAY,
    WEEK,
    MONTH,
    QUARTER,
    YEAR;

    /** Returns the unit for {@code date_trunc(name, ...)}, or empty if it is below a second or invalid. */
    public static Optional<CalendarUnit> findTruncationUnit(String name) {
        return DateTimeField.findField(name).map(field -> switch (field) {
            case SECOND -> SECOND;
            case MINUTE -> MINUTE;
            case HOUR -> HOUR;
            case DAY -> DAY;
            case WEEK -> WEEK;
            case MONTH -> MONTH;
            case QUARTER -> QUARTER;
            case YEAR, DECADE, CENTURY, MILLENNIUM -> YEAR;
            default -> null;
        });
    }

    /** The same for {@code extract(name FROM ...)}. */
    public static Optional<CalendarUnit> findFieldUnit(String name) {
        return DateTimeField.findField(name).flatMap(field -> switch (field) {
            case SECOND -> Optional.empty();
            case DOW, ISODOW, DOY -> Optional.of(DAY);
            case ISOYEAR -> Optional.of(WEEK);
            default -> findTruncationUnit(name);
        });
    }

    /** The same for {@code to_char(..., pattern)}. */
    public static Optional<CalendarUnit> findPatternUnit(String pattern) {
        CalendarUnit unit = YEAR;
        for (DateTimePattern element : DateTimePattern.parsePattern(pattern)) {
            CalendarUnit elementUnit = switch (element.keyword()) {
                case "", "FX", "CC", "Y,YYY", "YYYY", "YYY", "YY", "Y" -> YEAR;
                case "Q" -> QUARTER;
                case "MM", "MON", "MONTH", "RM" -> MONTH;
                case "DD", "DDD", "DAY", "DY", "D", "ID", "IDDD", "IW", "IYYY", "IYY", "IY", "I", "J", "W", "WW" -> DAY;
                case "HH", "HH12", "HH24", "AM", "PM", "A.M.", "P.M." -> HOUR;
                case "MI" -> MINUTE;
                case "SS", "SSSS", "SSSSS" -> SECOND;
                default -> null;
            };
            if (elementUnit == null) {
                return Optional.empty();
            }
            unit = elementUnit.compareTo(unit) < 0 ? elementUnit : unit;
        }
        return Optional.of(unit);
    }

    /** Returns the microseconds from the finite {@code localTimestamp} to the start of the next period. */
    public long measureRemainder(long localTimestamp) {
        long unitMicros = switch (this) {
            case SECOND -> DateTimes.MICROS_PER_SECOND;
            case MINUTE -> DateTimes.MICROS_PER_MINUTE;
            case HOUR -> DateTimes.MICROS_PER_HOUR;
            default -> DateTimes.MICROS_PER_DAY;
        };
        if (compareTo(DAY) <= 0) {
            return unitMicros - Math.floorMod(localTimestamp, unitMicros);
        }
        LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(localTimestamp, unitMicros));
        LocalDate next = switch (this) {
            case WEEK -> date.with(TemporalAdjusters.next(DayOfWeek.MONDAY));
            case MONTH -> date.with(TemporalAdjusters.firstDayOfNextMonth());
            case QUARTER -> date.with(IsoFields.DAY_OF_QUARTER, 1).plusMonths(3);
            default -> date.with(TemporalAdjusters.firstDayOfNextYear());
        };
        return next.toEpochDay() * unitMicros - localTimestamp;
    }
}
