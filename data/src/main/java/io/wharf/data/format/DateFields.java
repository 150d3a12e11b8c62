package io.wharf.data.format;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.temporal.JulianFields;

/** Assigns the fields of a date in the order MDY. Each {@code add} method returns false if its field has no valid role. */
final class DateFields {
    private static final int ABSENT = -1;

    private int year = ABSENT;
    private int month = ABSENT;
    private int day = ABSENT;
    private int dayOfYear = 1;
    private int julianDay = ABSENT;
    private boolean hasTwoDigitYear;
    private boolean hasLeadingMonthNumber;

    boolean isEmpty() {
        return year == ABSENT && month == ABSENT;
    }

    /** A day is assigned only after a month. */
    boolean hasDay() {
        return day != ABSENT;
    }

    boolean isComplete() {
        return year != ABSENT && hasDay();
    }

    /** Returns whether only the order MDY has decided which number is the month and which the day. */
    boolean startsWithMonthNumber() {
        return hasLeadingMonthNumber && isComplete();
    }

    void swapDayAndMonth() {
        int firstNumber = month;
        month = day;
        day = firstNumber;
    }

    boolean addNumber(String digits, boolean followsMonthName) {
        int value = Integer.parseInt(digits);
        if (isComplete()) {
            return false;
        }
        if (digits.length() == 3 && year != ABSENT && month == ABSENT && value >= 1 && value <= 366) {
            dayOfYear = value;
            month = 1;
            day = 1;
        } else if (year == ABSENT && (hasDay() || (digits.length() > 2 && (isEmpty() || followsMonthName)))) {
            year = value;
            hasTwoDigitYear = digits.length() <= 2;
        } else if (month == ABSENT) {
            hasLeadingMonthNumber = year == ABSENT;
            month = value;
        } else {
            day = value;
        }
        return true;
    }

    /** If {@code mayFollowDay}, a number that has been assigned to the month becomes the day. */
    boolean addMonthName(int namedMonth, boolean mayFollowDay) {
        if (month != ABSENT) {
            if (!mayFollowDay || hasDay() || month < 1 || month > 31) {
                return false;
            }
            day = month;
        }
        month = namedMonth;
        hasLeadingMonthNumber = false;
        return true;
    }

    /** {@code digits} is a year of at least two digits, followed by MMDD. */
    boolean addCompactDate(String digits) {
        if (!isEmpty()) {
            return false;
        }
        int yearLength = digits.length() - 4;
        year = Integer.parseInt(digits, 0, yearLength, 10);
        month = Integer.parseInt(digits, yearLength, yearLength + 2, 10);
        day = Integer.parseInt(digits, yearLength + 2, digits.length(), 10);
        hasTwoDigitYear = yearLength == 2;
        return true;
    }

    boolean addJulianDay(String digits) {
        julianDay = Integer.parseInt(digits);
        if (!isEmpty()) {
            return false;
        }
        year = 1;
        month = 1;
        day = 1;
        return true;
    }

    /** Throws {@link DateTimeException} if an assigned field is outside its range in every date. */
    void checkRanges(boolean isBeforeCommonEra) {
        if ((year == 0 && (isBeforeCommonEra || !hasTwoDigitYear))
                || month == 0
                || month > 12
                || day == 0
                || day > 31) {
            throw new DateTimeException("year %d, month %d or day %d is out of range".formatted(year, month, day));
        }
    }

    /** Requires {@link #isComplete}. */
    long computeEpochDay(boolean isBeforeCommonEra) {
        if (julianDay != ABSENT) {
            return LocalDate.EPOCH.with(JulianFields.JULIAN_DAY, julianDay).toEpochDay();
        }
        int prolepticYear = isBeforeCommonEra ? 1 - year : hasTwoDigitYear ? year + (year < 70 ? 2000 : 1900) : year;
        return LocalDate.of(prolepticYear, month, day).toEpochDay() + dayOfYear - 1;
    }
}
