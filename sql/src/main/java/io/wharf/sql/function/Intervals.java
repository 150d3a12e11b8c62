package io.wharf.sql.function;

import static io.wharf.data.DateTimes.MICROS_PER_DAY;
import static io.wharf.data.DateTimes.MICROS_PER_SECOND;

import com.google.common.math.DoubleMath;
import io.wharf.common.WharfException;
import io.wharf.data.DateTimes;
import io.wharf.data.Interval;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.function.DoubleUnaryOperator;
import java.util.function.UnaryOperator;

/** Arithmetic of intervals, and of timestamps with intervals. An overflow is an {@link ArithmeticException}. */
final class Intervals {
    static final int DAYS_PER_MONTH = 30;
    static final int MONTHS_PER_YEAR = 12;

    private static final int SECONDS_PER_DAY = 86_400;

    private Intervals() {}

    static Interval createInterval(long months, long days, long microseconds) {
        Interval interval = new Interval(Math.toIntExact(months), Math.toIntExact(days), microseconds);
        if (interval.encodesInfinity()) {
            throw new ArithmeticException("interval overflow");
        }
        return interval;
    }

    static Interval addIntervals(Interval left, Interval right) {
        return createInterval(
                (long) left.months() + right.months(),
                (long) left.days() + right.days(),
                Math.addExact(left.microseconds(), right.microseconds()));
    }

    static Interval negateInterval(Interval interval) {
        return createInterval(
                -(long) interval.months(), -(long) interval.days(), Math.negateExact(interval.microseconds()));
    }

    /** Applies {@code scaling} to each field. A fraction of a month carries into days, and one of a day into time. */
    static Interval scaleInterval(Interval interval, DoubleUnaryOperator scaling) {
        double months = scaling.applyAsDouble(interval.months());
        double days = scaling.applyAsDouble(interval.days());
        double carriedDays = roundToMillionths(months % 1 * DAYS_PER_MONTH);
        double carriedSeconds = roundToMillionths((days % 1 + carriedDays % 1) * SECONDS_PER_DAY);
        double microseconds = scaling.applyAsDouble((double) interval.microseconds())
                + carriedSeconds % SECONDS_PER_DAY * MICROS_PER_SECOND;
        return createInterval(
                (long) months,
                Math.addExact((long) days, (long) carriedDays + (long) (carriedSeconds / SECONDS_PER_DAY)),
                roundToLong(microseconds));
    }

    static long roundToLong(double value) {
        return DoubleMath.roundToLong(value, RoundingMode.HALF_EVEN);
    }

    /** Converts whole days of the time field to days if {@code hours}, and 30 days to a month if {@code days}. */
    static Interval justifyInterval(Interval interval, boolean hours, boolean days) {
        long monthCount = interval.months();
        long dayCount = interval.days() + (hours ? interval.microseconds() / MICROS_PER_DAY : 0);
        long microseconds = hours ? interval.microseconds() % MICROS_PER_DAY : interval.microseconds();
        if (days) {
            monthCount += dayCount / DAYS_PER_MONTH;
            dayCount %= DAYS_PER_MONTH;
            int remainderSign = Long.signum(dayCount == 0 && hours ? microseconds : dayCount);
            if (Long.signum(monthCount) * remainderSign < 0) {
                monthCount += remainderSign;
                dayCount -= (long) remainderSign * DAYS_PER_MONTH;
            }
        }
        int timeSign = Long.signum(microseconds);
        if (hours && Long.signum(dayCount) * timeSign < 0) {
            dayCount += timeSign;
            microseconds -= timeSign * MICROS_PER_DAY;
        }
        return createInterval(monthCount, dayCount, microseconds);
    }

    /** Adds the months and then the days on the calendar of {@code timeZone}, and then the elapsed time. */
    static long addToTimestamp(long timestamp, Interval interval, ZoneId timeZone) {
        if (DateTimes.isInfiniteTimestamp(timestamp)) {
            return timestamp;
        }
        long result = timestamp;
        if (interval.months() != 0) {
            result = shiftDate(result, date -> date.plusMonths(interval.months()), timeZone);
        }
        if (interval.days() != 0) {
            result = shiftDate(result, date -> date.plusDays(interval.days()), timeZone);
        }
        return DateTimes.checkTimestamp(Math.addExact(result, interval.microseconds()));
    }

    /** Returns the difference of two local timestamps in years, months, days and time, as {@code age} does. */
    static Interval computeAge(long end, long start) {
        if (end < start) {
            return negateInterval(computeAge(start, end));
        }
        LocalDate endDate = getDate(end);
        LocalDate startDate = getDate(start);
        long microseconds = getTimeOfDay(end) - getTimeOfDay(start);
        long days = endDate.getDayOfMonth() - startDate.getDayOfMonth() - (microseconds < 0 ? 1L : 0L);
        long months = (long) MONTHS_PER_YEAR * (endDate.getYear() - startDate.getYear())
                + endDate.getMonthValue()
                - startDate.getMonthValue();
        return createInterval(
                days < 0 ? months - 1 : months,
                days < 0 ? days + startDate.lengthOfMonth() : days,
                Math.floorMod(microseconds, MICROS_PER_DAY));
    }

    static LocalDate getDate(long timestamp) {
        return LocalDate.ofEpochDay(Math.floorDiv(checkFinite(timestamp), MICROS_PER_DAY));
    }

    static long getTimeOfDay(long timestamp) {
        return Math.floorMod(timestamp, MICROS_PER_DAY);
    }

    static long checkFinite(long timestamp) {
        if (DateTimes.isInfiniteTimestamp(timestamp)) {
            throw WharfException.createUnsupported("this operation on an infinite date or timestamp");
        }
        return timestamp;
    }

    private static long shiftDate(long timestamp, UnaryOperator<LocalDate> shift, ZoneId timeZone) {
        long local = DateTimes.convertUtcToLocal(timestamp, timeZone);
        return DateTimes.convertLocalToUtc(
                DateTimes.convertDateToTimestamp(
                                DateTimes.checkDate(shift.apply(getDate(local)).toEpochDay()))
                        + getTimeOfDay(local),
                timeZone);
    }

    private static double roundToMillionths(double value) {
        return Math.rint(value * 1e6) / 1e6;
    }
}
