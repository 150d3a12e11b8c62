package io.wharf.sql.function;

import com.google.common.base.Strings;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.DateTimes;
import io.wharf.data.Interval;
import io.wharf.data.TimeZones;
import io.wharf.data.TypeKind;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.time.temporal.JulianFields;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** {@code to_char} of a timestamp or an interval. */
final class DateTimeFormatting {
    private static final int NAME_WIDTH = 9;
    static final List<String> ROMAN_MONTHS =
            List.of("I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII");

    private final Arguments call;

    private DateTimeFormatting(Arguments call) {
        this.call = call;
    }

    static @Nullable String formatValue(Arguments call) {
        if (call.getText(1).isEmpty()
                || (call.getValue(0) instanceof Long timestamp && DateTimes.isInfiniteTimestamp(timestamp))) {
            return null;
        }
        DateTimeFormatting formatting = new DateTimeFormatting(call);
        StringBuilder result = new StringBuilder();
        for (DateTimePattern element : DateTimePattern.parsePattern(call.getText(1))) {
            result.append(formatting.formatElement(element));
        }
        return result.toString();
    }

    private String formatElement(DateTimePattern element) {
        String keyword = element.keyword();
        return switch (keyword) {
            case "" -> element.text();
            case "FX" -> "";
            case "MONTH" -> formatName(element, getDate().getMonth().name(), NAME_WIDTH);
            case "MON" -> formatName(element, getDate().getMonth().name().substring(0, 3), 0);
            case "DAY" -> formatName(element, getDate().getDayOfWeek().name(), NAME_WIDTH);
            case "DY" -> formatName(element, getDate().getDayOfWeek().name().substring(0, 3), 0);
            case "RM" ->
                call.getValue(0) instanceof Interval interval && interval.months() == 0
                        ? ""
                        : formatName(element, getRomanMonth(), 4);
            case "AM", "PM" -> formatName(element, getField(DateTimeField.HOUR) % 24 < 12 ? "AM" : "PM", 0);
            case "A.M.", "P.M." -> formatName(element, getField(DateTimeField.HOUR) % 24 < 12 ? "A.M." : "P.M.", 0);
            case "AD", "BC" -> formatName(element, getDate().getYear() > 0 ? "AD" : "BC", 0);
            case "A.D.", "B.C." -> formatName(element, getDate().getYear() > 0 ? "A.D." : "B.C.", 0);
            case "TZ" -> formatName(element, getZoneAbbreviation(), 0);
            case "TZH" -> formatOffset().substring(0, 3);
            case "TZM" -> formatOffset().substring(4);
            case "OF" -> formatOffset().replaceAll(element.padded() ? ":00" : ":00|(?<=[+-])0", "");
            case "Y,YYY" ->
                "%d,%03d".formatted(getYear(DateTimeField.YEAR) / 1000, getYear(DateTimeField.YEAR) % 1000)
                        + NumberFormatting.formatOrdinalSuffix(getYear(DateTimeField.YEAR), element.ordinalSuffix());
            case "YYYY" -> formatNumber(element, getYear(DateTimeField.YEAR), 4);
            case "IYYY" -> formatNumber(element, getYear(DateTimeField.ISOYEAR), 4);
            case "YYY", "YY", "Y", "IYY", "IY", "I" ->
                formatNumber(
                        element,
                        getYear(keyword.startsWith("I") ? DateTimeField.ISOYEAR : DateTimeField.YEAR)
                                % Math.powExact(10, keyword.length()),
                        keyword.length());
            case "MS" -> formatFraction(element, 3);
            case "US" -> formatFraction(element, 6);
            case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> formatFraction(element, keyword.charAt(2) - '0');
            case "DDD", "IDDD" -> formatNumber(element, getNumber(keyword), 3);
            case "Q" -> getField(DateTimeField.MONTH) == 0 ? "" : formatNumber(element, getNumber(keyword), 1);
            case "D", "ID", "W", "J", "SSSS", "SSSSS" -> formatNumber(element, getNumber(keyword), 1);
            default -> formatNumber(element, getNumber(keyword), 2);
        };
    }

    /** The months of a negative interval count back from XII. */
    private String getRomanMonth() {
        int months = call.getValue(0) instanceof Interval interval
                ? interval.months()
                : getDate().getMonthValue();
        return ROMAN_MONTHS.get(Math.floorMod(months < 0 ? months : months - 1, Intervals.MONTHS_PER_YEAR));
    }

    private long getNumber(String keyword) {
        return switch (keyword) {
            case "HH24" -> getField(DateTimeField.HOUR);
            case "HH", "HH12" -> getField(DateTimeField.HOUR) % 12 == 0 ? 12 : getField(DateTimeField.HOUR) % 12;
            case "MI" -> getField(DateTimeField.MINUTE);
            case "SS" -> getField(DateTimeField.SECOND);
            case "MM" -> getField(DateTimeField.MONTH);
            case "DD" -> getField(DateTimeField.DAY);
            case "DDD" ->
                call.getValue(0) instanceof Interval interval
                        ? Math.toIntExact((long) Intervals.DAYS_PER_MONTH * interval.months() + interval.days())
                        : getField(DateTimeField.DOY);
            case "IDDD" -> (getField(DateTimeField.WEEK) - 1) * 7 + getField(DateTimeField.ISODOW);
            case "D" -> getDate().getDayOfWeek().getValue() % 7 + 1;
            case "ID" -> getDate().getDayOfWeek().getValue();
            case "IW" -> getDate().get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
            case "WW" -> (getNumber("DDD") - 1) / 7 + 1;
            case "W" -> (getField(DateTimeField.DAY) - 1) / 7 + 1;
            case "Q" -> (getField(DateTimeField.MONTH) - 1) / 3 + 1;
            case "CC" -> getField(DateTimeField.CENTURY);
            case "J" -> getDate().getLong(JulianFields.JULIAN_DAY);
            default ->
                (getField(DateTimeField.HOUR) * 60 + getField(DateTimeField.MINUTE)) * 60
                        + getField(DateTimeField.SECOND);
        };
    }

    private long getField(DateTimeField field) {
        BigDecimal value = call.getValue(0) instanceof Interval interval
                ? field.extractFromInterval(interval)
                : field.extractFromTimestamp(call.getLong(0), TypeKind.TIMESTAMPTZ, call.getCalendarZone(0));
        return value.longValue();
    }

    private long getYear(DateTimeField field) {
        return call.getValue(0) instanceof Interval ? getField(field) : Math.abs(getField(field));
    }

    private void rejectInterval() {
        if (call.getValue(0) instanceof Interval) {
            throw new WharfException(
                    SqlState.INVALID_DATETIME_FORMAT, "invalid format specification for an interval value");
        }
    }

    private LocalDate getDate() {
        rejectInterval();
        return Intervals.getDate(call.getLocalTimestamp(0));
    }

    private String getZoneAbbreviation() {
        rejectInterval();
        if (call.getType(0).kind() != TypeKind.TIMESTAMPTZ) {
            return "";
        }
        return TimeZones.getAbbreviation(call.getTimeZone(), call.getLong(0));
    }

    private String formatOffset() {
        rejectInterval();
        long minutes = getField(DateTimeField.TIMEZONE) / 60;
        return "%s%02d:%02d".formatted(minutes < 0 ? "-" : "+", Math.abs(minutes) / 60, Math.abs(minutes) % 60);
    }

    private String formatFraction(DateTimePattern element, int digitCount) {
        long microseconds = getField(DateTimeField.MICROSECONDS) % DateTimes.MICROS_PER_SECOND;
        long fraction = microseconds / Math.powExact(10, 6 - digitCount);
        return padNumber(fraction, digitCount)
                + NumberFormatting.formatOrdinalSuffix(fraction, element.ordinalSuffix());
    }

    /** Gives the upper-case {@code name} the letter case in which the keyword was written. */
    private static String formatName(DateTimePattern element, String name, int width) {
        String text = name;
        if (!element.text().equals(element.keyword())) {
            int upperCaseLength = Character.isUpperCase(element.text().charAt(0)) ? 1 : 0;
            text = name.substring(0, upperCaseLength)
                    + name.substring(upperCaseLength).toLowerCase(Locale.ROOT);
        }
        return element.padded() ? Strings.padEnd(text, width, ' ') : text;
    }

    private static String formatNumber(DateTimePattern element, long value, int width) {
        boolean excludesSign = value < 0 && !element.keyword().matches("DDD?|WW");
        return padNumber(value, element.padded() ? width + (excludesSign ? 1 : 0) : 0)
                + NumberFormatting.formatOrdinalSuffix(value, element.ordinalSuffix());
    }

    /** {@code width} includes the minus sign. */
    private static String padNumber(long value, int width) {
        return value < 0 ? "-" + padNumber(-value, width - 1) : Strings.padStart(Long.toString(value), width, '0');
    }
}
