package io.wharf.sql.function;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.DateTimes;
import io.wharf.data.SqlType;
import io.wharf.data.TimeZones;
import io.wharf.data.TypeKind;
import io.wharf.data.TypeModifiers;
import io.wharf.data.ZoneReference;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.JulianFields;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/** Combines the fields that {@link DateTimeParsing} reads. As in PostgreSQL, a date or time field of 0 counts as absent. */
final class ParsedDateTime {
    enum Field {
        /** 1 for BC. */
        ERA,
        CENTURY,
        YEAR,
        MONTH,
        WEEK_OF_YEAR,
        WEEK_OF_MONTH,
        DAY,
        DAY_OF_YEAR,
        /** 1 for Sunday. */
        DAY_OF_WEEK,
        JULIAN_DAY,
        /** 1 for PM. */
        MERIDIEM,
        HOUR,
        MINUTE,
        SECOND,
        SECOND_OF_DAY,
        MILLISECOND,
        MICROSECOND,
        OFFSET_HOUR,
        OFFSET_MINUTE
    }

    private static final char NO_OFFSET = 0;

    private final String text;
    private final Map<Field, Integer> values = new EnumMap<>(Field.class);
    private ZoneReference zone;
    private char offsetSign = NO_OFFSET;
    private int yearDigitCount;
    private int precision = 6;
    private boolean usesTwelveHourClock;
    private boolean usesIsoWeeks;
    private boolean usesGregorianFields;

    ParsedDateTime(String text, ZoneId sessionZone) {
        this.text = text;
        this.zone = new ZoneReference(sessionZone);
    }

    void setField(Field field, int value) {
        Integer previousValue = values.put(field, value);
        if (previousValue != null && previousValue != 0 && previousValue != value) {
            throw createFormatError("conflicting values %d and %d for the %s field"
                    .formatted(previousValue, value, field.name().toLowerCase(Locale.ROOT)));
        }
    }

    void setYear(int year, int digitCount) {
        setField(Field.YEAR, year);
        yearDigitCount = digitCount;
    }

    /** Replaces the year by the one nearest to 2020 that ends in its digits. */
    void completeYear() {
        int year = getField(Field.YEAR, 0);
        values.put(Field.YEAR, year + (year < 70 ? 2000 : year < 100 ? 1900 : year < 520 ? 2000 : 1000));
    }

    /** As in PostgreSQL, it is {@code parsedValue} that must equal an earlier value of {@code field}. */
    void setField(Field field, int parsedValue, IntUnaryOperator normalization) {
        setField(field, parsedValue);
        values.put(field, normalization.applyAsInt(parsedValue));
    }

    void setOffsetMinute(int minute) {
        setField(Field.OFFSET_MINUTE, minute);
        if (offsetSign == NO_OFFSET) {
            offsetSign = '+';
        }
    }

    /** {@code zone} overrides an earlier offset. */
    void setZone(ZoneReference zone) {
        this.zone = zone;
        offsetSign = NO_OFFSET;
    }

    void setOffsetSign(char offsetSign) {
        this.offsetSign = offsetSign;
    }

    void setPrecision(int precision) {
        this.precision = precision;
    }

    void useTwelveHourClock() {
        usesTwelveHourClock = true;
    }

    /** Records the calendar that the pattern's {@code keyword} belongs to. */
    void selectCalendar(String keyword) {
        switch (keyword) {
            case "IYYY", "IYY", "IY", "I", "IW", "ID", "IDDD" -> usesIsoWeeks = true;
            case "Y,YYY", "YYYY", "YYY", "YY", "Y", "MM", "MONTH", "MON", "RM", "WW", "W", "DDD", "DD", "D" ->
                usesGregorianFields = true;
            default -> {}
        }
        if (usesIsoWeeks && usesGregorianFields) {
            throw createFormatError("field \"" + keyword + "\" mixes Gregorian and ISO week date conventions");
        }
    }

    long computeDate() {
        LocalDate date = resolveDateTime().toLocalDate();
        // The offset has no effect on a date, but must be in range.
        resolveZone();
        return DateTimes.checkDate(date.toEpochDay());
    }

    long computeTimestamp() {
        LocalDateTime dateTime = resolveDateTime();
        long localTimestamp = DateTimes.convertDateToTimestamp(
                        DateTimes.checkDate(dateTime.toLocalDate().toEpochDay()))
                + dateTime.toLocalTime().toNanoOfDay() / 1000;
        return (Long) TypeModifiers.enforceModifiers(
                resolveZone().convertLocalToUtc(localTimestamp),
                SqlType.of(TypeKind.TIMESTAMPTZ, precision),
                CastContext.EXPLICIT);
    }

    WharfException createOverflowError() {
        return new WharfException(
                SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
    }

    private ZoneReference resolveZone() {
        if (offsetSign == NO_OFFSET) {
            return zone;
        }
        String offset =
                String.valueOf(offsetSign) + getField(Field.OFFSET_HOUR, 0) + ":" + getField(Field.OFFSET_MINUTE, 0);
        return new ZoneReference(TimeZones.findIsoOffset(offset).orElseThrow(this::createOverflowError));
    }

    private LocalDateTime resolveDateTime() {
        try {
            return resolveTime().atDate(resolveDate());
        } catch (DateTimeException | ArithmeticException _) {
            throw createOverflowError();
        }
    }

    private LocalTime resolveTime() {
        int secondOfDay = getField(Field.SECOND_OF_DAY, 0);
        int hour = getField(Field.HOUR, secondOfDay / 3600);
        if (usesTwelveHourClock) {
            if (hour < 1 || hour > 12) {
                throw createFormatError("hour \"" + hour + "\" is invalid for the 12-hour clock");
            }
            hour = hour % 12 + 12 * getField(Field.MERIDIEM, 0);
        }
        return LocalTime.of(
                hour,
                getField(Field.MINUTE, secondOfDay / 60 % 60),
                getField(Field.SECOND, secondOfDay % 60),
                Math.toIntExact(getField(Field.MILLISECOND, 0) * 1_000_000L + getField(Field.MICROSECOND, 0) * 1000L));
    }

    /** Returns the proleptic year, in which 0 is 1 BC. */
    private int resolveYear() {
        int eraSign = hasField(Field.ERA) ? -1 : 1;
        long century = (long) eraSign * getField(Field.CENTURY, 0);
        int year = getField(Field.YEAR, 0);
        if (century == 0 || (year != 0 && yearDigitCount > 2)) {
            return eraSign * year < 0 ? eraSign * year + 1 : eraSign * year;
        }
        int yearOfCentury = year == 0 ? 1 : year % 100;
        if (century > 0) {
            return Math.toIntExact(yearOfCentury == 0 ? century * 100 : (century - 1) * 100 + yearOfCentury);
        }
        return Math.toIntExact(year % 100 == 0 ? century * 100 + 1 : (century + 1) * 100 - yearOfCentury + 1);
    }

    private LocalDate resolveDate() {
        int year = resolveYear();
        LocalDate base = hasField(Field.JULIAN_DAY)
                ? LocalDate.EPOCH.with(JulianFields.JULIAN_DAY, getField(Field.JULIAN_DAY, 0))
                : LocalDate.ofYearDay(year, 1);
        boolean isComplete = hasField(Field.JULIAN_DAY);
        int dayOfYear = getField(Field.DAY_OF_YEAR, 0);
        if (hasField(Field.WEEK_OF_YEAR)) {
            if (usesIsoWeeks) {
                base = getIsoDate(base.getYear(), getFirstDay(Field.WEEK_OF_YEAR))
                        .plusDays(Math.floorMod(getField(Field.DAY_OF_WEEK, 2) - 2, 7));
                isComplete = true;
            } else {
                dayOfYear = getFirstDay(Field.WEEK_OF_YEAR);
            }
        }
        int day = hasField(Field.WEEK_OF_MONTH)
                ? getFirstDay(Field.WEEK_OF_MONTH)
                : getField(Field.DAY, base.getDayOfMonth());
        int month = getField(Field.MONTH, base.getMonthValue());
        if (dayOfYear == 0 || (month > 1 && day > 1)) {
            // Without a year, PostgreSQL checks only that the day is at most 31.
            return hasField(Field.YEAR) || hasField(Field.CENTURY) || isComplete || day < 1 || day > 31
                    ? LocalDate.of(base.getYear(), month, day)
                    : LocalDate.of(base.getYear(), month, 1).plusDays(day - 1L);
        }
        if (base.getYear() == 0 && !hasField(Field.ERA)) {
            throw createFormatError("cannot calculate day of year without year information");
        }
        if (usesIsoWeeks) {
            return getIsoDate(base.getYear(), dayOfYear);
        }
        LocalDate date = base.withDayOfYear(dayOfYear);
        return LocalDate.of(
                base.getYear(), month > 1 ? month : date.getMonthValue(), day > 1 ? day : date.getDayOfMonth());
    }

    private int getFirstDay(Field weekField) {
        return Math.toIntExact(7L * getField(weekField, 1) - 6);
    }

    /** January 4 is always in the first ISO week. */
    private static LocalDate getIsoDate(int isoYear, int dayOfYear) {
        return LocalDate.ofYearDay(isoYear, 4).with(DayOfWeek.MONDAY).plusDays(dayOfYear - 1L);
    }

    private boolean hasField(Field field) {
        return getField(field, 0) != 0;
    }

    private int getField(Field field, int defaultValue) {
        int value = values.getOrDefault(field, 0);
        return value == 0 ? defaultValue : value;
    }

    private static WharfException createFormatError(String message) {
        return new WharfException(SqlState.INVALID_DATETIME_FORMAT, message);
    }
}
