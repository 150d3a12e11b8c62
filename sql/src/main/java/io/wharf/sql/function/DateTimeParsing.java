package io.wharf.sql.function;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.DateTimes;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code to_date} and {@code to_timestamp}. As in PostgreSQL, separators need not match and input may end early. */
final class DateTimeParsing {
    private static final Pattern OFFSET = Pattern.compile("[Zz]|UTC|([+-]\\d{1,2})(?::?(\\d\\d))?");

    private final String text;
    private int index;
    private int year;
    private int month = 1;
    private int day = 1;
    private int dayOfYear;
    private int hour;
    private int minute;
    private int second;
    private int microsecond;
    private boolean isBeforeChrist;
    private boolean isTwelveHourClock;
    private boolean isAfternoon;
    private @Nullable ZoneOffset offset;

    private DateTimeParsing(String text, String pattern) {
        this.text = text;
        List<DateTimePattern> elements = DateTimePattern.parsePattern(pattern);
        for (int position = 0; position < elements.size() && index < text.length(); position++) {
            DateTimePattern element = elements.get(position);
            if (element.keyword().isEmpty()) {
                skipLiteral(
                        element.text(),
                        position + 1 < elements.size()
                                && isOffsetKeyword(elements.get(position + 1).keyword()));
            } else {
                skipSpaces();
                boolean isLastOfRun = position + 1 == elements.size()
                        || elements.get(position + 1).keyword().isEmpty();
                parseField(
                        element.keyword(),
                        element.padded() && element.ordinalSuffix().isEmpty() && !isLastOfRun);
                index += element.ordinalSuffix().length();
                skipSpaces();
            }
        }
    }

    static long parseDate(String text, String pattern) {
        return DateTimes.checkDate(
                new DateTimeParsing(text, pattern).createDate().toEpochDay());
    }

    static long parseTimestamp(String text, String pattern, ZoneId timeZone) {
        DateTimeParsing fields = new DateTimeParsing(text, pattern);
        long local = DateTimes.convertDateToTimestamp(
                        DateTimes.checkDate(fields.createDate().toEpochDay()))
                + fields.createTime();
        return DateTimes.convertLocalToUtc(local, Objects.requireNonNullElse(fields.offset, timeZone));
    }

    private LocalDate createDate() {
        int signedYear = year == 0 ? -1 : isBeforeChrist ? -year : year;
        LocalDate date = DateTimeFunctions.createDate(signedYear, Math.max(month, 1), Math.max(day, 1));
        return dayOfYear == 0 ? date : date.withDayOfYear(dayOfYear);
    }

    private long createTime() {
        if (isTwelveHourClock && (hour < 1 || hour > 12)) {
            throw new WharfException(
                    SqlState.INVALID_DATETIME_FORMAT, "hour \"" + hour + "\" is invalid for the 12-hour clock");
        }
        int hourOfDay = isTwelveHourClock ? hour % 12 + (isAfternoon ? 12 : 0) : hour;
        return LocalTime.of(hourOfDay, minute, second, Math.multiplyExact(microsecond, 1000))
                        .toNanoOfDay()
                / 1000;
    }

    private void parseField(String keyword, boolean hasFixedWidth) {
        int width = hasFixedWidth ? keyword.replaceAll("\\d", "").length() : 9;
        switch (keyword) {
            case "YYYY" -> year = parseNumber(keyword, width);
            case "YY" -> {
                int start = index;
                year = parseNumber(keyword, width);
                year += index - start >= 4 || year >= 1000
                        ? 0
                        : year < 70 ? 2000 : year < 100 ? 1900 : year < 520 ? 2000 : 1000;
            }
            case "MM" -> month = parseNumber(keyword, width);
            case "DD" -> day = parseNumber(keyword, width);
            case "DDD" -> dayOfYear = parseNumber(keyword, width);
            case "HH", "HH12", "HH24" -> {
                hour = parseNumber(keyword, width);
                isTwelveHourClock |= !keyword.equals("HH24");
            }
            case "MI" -> minute = parseNumber(keyword, width);
            case "SS" -> second = parseNumber(keyword, width);
            case "MS", "US", "FF3", "FF6" -> {
                int start = index;
                microsecond =
                        parseNumber(keyword, keyword.equals("MS") ? 3 : 6) * Math.powExact(10, 6 - (index - start));
            }
            case "MONTH", "MON" -> month = parseName(keyword, listNames(Month.values(), keyword.equals("MON"))) + 1;
            case "DAY", "DY" -> parseName(keyword, listNames(DayOfWeek.values(), keyword.equals("DY")));
            case "AM", "PM", "A.M.", "P.M." -> {
                isAfternoon = parseName(keyword, List.of("AM", "PM", "A.M.", "P.M.")) % 2 == 1;
                isTwelveHourClock = true;
            }
            case "AD", "BC" -> isBeforeChrist = parseName(keyword, List.of("AD", "BC")) == 1;
            case "TZH", "OF", "TZ" -> parseOffset(keyword);
            case "TZM" -> {}
            default -> throw WharfException.createUnsupported("the input pattern " + keyword);
        }
    }

    private static boolean isOffsetKeyword(String keyword) {
        return keyword.startsWith("TZ") || keyword.equals("OF");
    }

    private void skipSpaces() {
        while (index < text.length() && Character.isWhitespace(text.charAt(index))) {
            index++;
        }
    }

    /** A letter of the pattern skips any character, and a separator skips a separator. */
    private void skipLiteral(String literal, boolean precedesOffset) {
        for (int position = 0; position < literal.length() && index < text.length(); position++) {
            char actual = text.charAt(index);
            boolean isOffsetSign = precedesOffset && (actual == '+' || actual == '-');
            if (Character.isLetterOrDigit(literal.charAt(position))
                    || !(Character.isLetterOrDigit(actual) || isOffsetSign)) {
                index++;
            }
        }
    }

    private int parseNumber(String keyword, int maxWidth) {
        int start = index;
        while (index < Math.min(text.length(), start + maxWidth)
                && text.charAt(index) >= '0'
                && text.charAt(index) <= '9') {
            index++;
        }
        if (index == start) {
            throw createInvalidValue(keyword);
        }
        return Integer.parseInt(text, start, index, 10);
    }

    private static List<String> listNames(Enum<?>[] constants, boolean abbreviated) {
        return Stream.of(constants)
                .map(constant -> abbreviated ? constant.name().substring(0, 3) : constant.name())
                .toList();
    }

    private int parseName(String keyword, List<String> names) {
        for (int position = 0; position < names.size(); position++) {
            if (text.regionMatches(
                    true, index, names.get(position), 0, names.get(position).length())) {
                index += names.get(position).length();
                return position;
            }
        }
        throw createInvalidValue(keyword);
    }

    private void parseOffset(String keyword) {
        Matcher matcher = OFFSET.matcher(text).region(index, text.length());
        if (!matcher.lookingAt()) {
            throw createInvalidValue(keyword);
        }
        int minutes = matcher.group(1) == null
                ? 0
                : Math.abs(Integer.parseInt(matcher.group(1))) * 60
                        + Integer.parseInt(Objects.requireNonNullElse(matcher.group(2), "0"));
        offset = ZoneOffset.ofTotalSeconds(text.charAt(index) == '-' ? -60 * minutes : 60 * minutes);
        index = matcher.end();
    }

    private WharfException createInvalidValue(String keyword) {
        return new WharfException(
                SqlState.INVALID_DATETIME_FORMAT,
                "invalid value \"" + text.substring(index) + "\" for \"" + keyword + "\"");
    }
}
