package io.wharf.data.format;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.DateTimes;
import io.wharf.data.TimeZones;
import io.wharf.data.TypeKind;
import io.wharf.data.ZoneReference;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneId;
import java.time.temporal.JulianFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses one date, time or timestamp in any of PostgreSQL's usual spellings, with the field order MDY. */
final class DateTimeParser {
    private static final int MAX_TEXT_LENGTH = 200;
    private static final Pattern TOKEN = Pattern.compile("[\\s,()\"]*+(?:"
            + "(?<date>(?:\\d+|[a-z]{3,})(?<separator>[-/.])(?:\\d+|[a-z]{3,})\\k<separator>\\d+)"
            + "|(?<ordinalYear>\\d{4})[-/.](?<ordinalDay>\\d{3})(?![\\d:])"
            + "|(?:julian|jd|j)\\s*(?<julianDay>\\d+)(?<dayFraction>\\.\\d*)?"
            + "|(?:t\\s*)?(?<hour>\\d+):(?<minute>\\d+)(?::(?<second>\\d+))?(?<fraction>\\.\\d*)?"
            + "|(?:t\\s*)?(?<number>\\d+)(?<numberFraction>\\.\\d*)?"
            + "|(?<offset>[+-]\\s*\\d[\\d:]*)"
            + "|(?<word>[a-z]+/[a-z0-9_/+-]+|(?!jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{3,}[+-]?\\d[\\d:]*[a-z]*"
            + "|[a-z]+(?:-[a-z]+)?)\\.?"
            + "|$)");
    private static final Set<String> WEEKDAY_ALIASES = Set.of("tues", "weds", "thur", "thurs");
    private static final Set<String> CLOCK_WORDS = Set.of("now", "today", "tomorrow", "yesterday");

    private final String text;
    private final TypeKind kind;
    private final ZoneId timeZone;
    /** The numeric date fields in input order. Their digit counts decide which is the year. */
    private final List<String> dateFields = new ArrayList<>();

    private int namedMonth;
    private boolean isCompactDate;
    private long timeMicros = -1;
    private @Nullable String meridiem;
    private @Nullable ZoneReference zone;
    private @Nullable String era;
    private @Nullable String weekday;
    private @Nullable LocalDate julianDate;

    private DateTimeParser(String text, TypeKind kind, ZoneId timeZone) {
        this.timeZone = timeZone;
        this.text = text;
        this.kind = kind;
    }

    /** Returns the value of type {@code kind}. {@code timeZone} applies to a timestamptz that names no zone. */
    static long parseValue(String text, TypeKind kind, ZoneId timeZone) {
        DateTimeParser parser = new DateTimeParser(text, kind, timeZone);
        try {
            return parser.parseText();
        } catch (NumberFormatException | DateTimeException exception) {
            throw parser.createOverflowError();
        }
    }

    private long parseText() {
        String normalized = text.trim().toLowerCase(Locale.ROOT);
        if (normalized.length() > MAX_TEXT_LENGTH) {
            throw createSyntaxError();
        }
        if (kind != TypeKind.TIME) {
            long infinity = kind == TypeKind.DATE ? DateTimes.INFINITE_DATE : DateTimes.INFINITE_TIMESTAMP;
            switch (normalized) {
                case "epoch" -> {
                    return 0;
                }
                case "infinity", "+infinity" -> {
                    return infinity;
                }
                case "-infinity" -> {
                    return -infinity;
                }
                default -> {}
            }
        }
        Matcher token = TOKEN.matcher(normalized);
        for (int index = 0; index < normalized.length(); index = token.end()) {
            if (!token.region(index, normalized.length()).lookingAt()) {
                throw createSyntaxError();
            }
            readToken(token);
        }
        return computeValue();
    }

    private long computeValue() {
        long time = computeTime();
        if (kind == TypeKind.TIME) {
            if (timeMicros < 0) {
                throw createSyntaxError();
            }
            if (hasDateFields()) {
                computeDate();
            } else if (zone != null
                    && zone.offsetHistory() == null
                    && !zone.zone().getRules().isFixedOffset()) {
                throw createSyntaxError().withHint("A time zone whose offset varies needs a date.");
            }
            return time;
        }
        long date = DateTimes.checkDate(computeDate());
        if (kind == TypeKind.DATE) {
            return date;
        }
        long timestamp = DateTimes.convertDateToTimestamp(date) + time;
        return kind == TypeKind.TIMESTAMP
                ? DateTimes.checkTimestamp(timestamp)
                : (zone == null ? new ZoneReference(timeZone) : zone).convertLocalToUtc(timestamp);
    }

    private boolean hasDateFields() {
        return !dateFields.isEmpty() || namedMonth != 0 || julianDate != null;
    }

    /** Returns whether the date is a year and a three-digit day of the year. */
    private boolean isOrdinalDate() {
        return namedMonth == 0
                && dateFields.size() == 2
                && dateFields.getFirst().length() > 2
                && dateFields.getLast().length() == 3;
    }

    private boolean expectsTime() {
        return kind == TypeKind.TIME
                || julianDate != null
                || isOrdinalDate()
                || dateFields.size() + Integer.signum(namedMonth) >= 3;
    }

    private void readToken(Matcher token) {
        if (token.group("date") != null) {
            for (String field : token.group("date").split("[-/.]", -1)) {
                if (Character.isDigit(field.charAt(0))) {
                    dateFields.add(field);
                } else if (!readMonthName(field)) {
                    throw createSyntaxError();
                }
            }
        } else if (token.group("ordinalYear") != null) {
            if (expectsTime() && token.group().contains(".")) {
                readNumber(token.group("ordinalYear"), "." + token.group("ordinalDay"));
            } else {
                dateFields.addAll(List.of(token.group("ordinalYear"), token.group("ordinalDay")));
            }
        } else if (token.group("julianDay") != null) {
            julianDate = assignOnce(
                    julianDate,
                    LocalDate.EPOCH.with(JulianFields.JULIAN_DAY, Integer.parseInt(token.group("julianDay"))));
            if (token.group("dayFraction") != null) {
                readTime("0", "0", null, null);
                timeMicros += (long) (Double.parseDouble("0" + token.group("dayFraction")) * DateTimes.MICROS_PER_DAY);
            }
        } else if (token.group("fraction") != null && token.group("second") == null) {
            // Two fields and a fraction are minutes and seconds.
            readTime("0", token.group("hour"), token.group("minute"), token.group("fraction"));
        } else if (token.group("hour") != null) {
            readTime(token.group("hour"), token.group("minute"), token.group("second"), token.group("fraction"));
        } else if (token.group("number") != null) {
            readNumber(token.group("number"), token.group("numberFraction"));
        } else if (token.group("offset") != null) {
            zone = assignOnce(
                    zone,
                    new ZoneReference(
                            TimeZones.findIsoOffset(token.group("offset")).orElseThrow(this::createSyntaxError)));
        } else if (token.group("word") != null) {
            readWord(token.group("word"));
        }
    }

    private void readNumber(String digits, @Nullable String fraction) {
        int length = digits.length();
        boolean expectsTime = expectsTime();
        if (expectsTime && (length == 4 || length == 6)) {
            readTime(
                    digits.substring(0, 2), digits.substring(2, 4), length == 6 ? digits.substring(4) : null, fraction);
        } else if (expectsTime || fraction != null) {
            throw createSyntaxError();
        } else if (length >= 6 && dateFields.isEmpty() && namedMonth == 0) {
            isCompactDate = true;
            dateFields.addAll(List.of(
                    digits.substring(0, length - 4),
                    digits.substring(length - 4, length - 2),
                    digits.substring(length - 2)));
        } else {
            dateFields.add(digits);
        }
    }

    private void readTime(String hour, String minute, @Nullable String second, @Nullable String fraction) {
        if (timeMicros >= 0) {
            throw createSyntaxError();
        }
        int hours = Integer.parseInt(hour);
        int minutes = Integer.parseInt(minute);
        int seconds = parseOptionalField(second);
        long micros = fraction == null
                ? 0
                : (long) Math.rint(Double.parseDouble("0" + fraction) * DateTimes.MICROS_PER_SECOND);
        timeMicros = ((hours * 60L + minutes) * 60 + seconds) * DateTimes.MICROS_PER_SECOND + micros;
        if (hours > 24 || minutes > 59 || seconds > 60 || timeMicros > DateTimes.MICROS_PER_DAY) {
            throw createOverflowError();
        }
    }

    private void readWord(String word) {
        if (CLOCK_WORDS.contains(word)) {
            throw WharfException.createUnsupported("the date/time input \"" + word + "\"")
                    .withHint("Use now() or current_date.");
        }
        switch (word) {
            case "am", "pm" -> meridiem = assignOnce(meridiem, word);
            case "ad", "bc" -> era = assignOnce(era, word);
            case "allballs" -> readTime("0", "0", null, null);
            case "dst" -> throw WharfException.createUnsupported("the time zone modifier DST");
            case "at", "on" -> {}
            default -> {
                if (WEEKDAY_ALIASES.contains(word)
                        || Arrays.stream(DayOfWeek.values()).anyMatch(day -> matchesName(word, day))) {
                    weekday = assignOnce(weekday, word);
                } else if (!readMonthName(word)) {
                    zone = assignOnce(
                            zone,
                            word.contains("/")
                                    ? TimeZones.parseReference(word, timeZone)
                                    : TimeZones.findReference(word, timeZone).orElseThrow(this::createSyntaxError));
                }
            }
        }
    }

    private boolean readMonthName(String word) {
        for (Month month : Month.values()) {
            if (namedMonth == 0 && (matchesName(word, month) || (month == Month.SEPTEMBER && word.equals("sept")))) {
                if (dateFields.size() > 1 && dateFields.getFirst().length() <= 2) {
                    throw createSyntaxError();
                }
                namedMonth = month.getValue();
                return true;
            }
        }
        return false;
    }

    private static boolean matchesName(String word, Enum<?> constant) {
        return constant.name().equalsIgnoreCase(word)
                || constant.name().substring(0, 3).equalsIgnoreCase(word);
    }

    private <T> T assignOnce(@Nullable T currentValue, T newValue) {
        if (currentValue != null) {
            throw createSyntaxError();
        }
        return newValue;
    }

    private long computeTime() {
        long time = Math.max(timeMicros, 0);
        if (meridiem == null) {
            return time;
        }
        if (time / DateTimes.MICROS_PER_HOUR > 12) {
            throw createOverflowError();
        }
        long halfDay = DateTimes.MICROS_PER_DAY / 2;
        return time % halfDay + (meridiem.equals("pm") ? halfDay : 0);
    }

    private long computeDate() {
        if (julianDate != null && dateFields.isEmpty() && namedMonth == 0) {
            return julianDate.toEpochDay();
        }
        List<String> fields = new ArrayList<>(dateFields);
        if (julianDate != null || (fields.size() != (namedMonth == 0 ? 3 : 2) && !isOrdinalDate())) {
            throw createSyntaxError();
        }
        if (fields.size() == 3 && fields.get(1).length() == 3) {
            throw createSyntaxError();
        }
        int year =
                parseYear(isCompactDate || fields.getFirst().length() > 2 ? fields.removeFirst() : fields.removeLast());
        if (year == 0) {
            throw createOverflowError();
        }
        int prolepticYear = "bc".equals(era) ? 1 - year : year;
        if (isOrdinalDate()) {
            int dayOfYear = Integer.parseInt(fields.getFirst());
            if (dayOfYear < 1 || dayOfYear > 366) {
                throw createSyntaxError();
            }
            return LocalDate.ofYearDay(prolepticYear, 1).toEpochDay() + dayOfYear - 1;
        }
        int month = namedMonth == 0 ? Integer.parseInt(fields.getFirst()) : namedMonth;
        return LocalDate.of(prolepticYear, month, Integer.parseInt(fields.getLast()))
                .toEpochDay();
    }

    private int parseYear(String digits) {
        int year = Integer.parseInt(digits);
        return digits.length() > 2 || "bc".equals(era) ? year : year + (year < 70 ? 2000 : 1900);
    }

    private static int parseOptionalField(@Nullable String digits) {
        return digits == null ? 0 : Integer.parseInt(digits);
    }

    private WharfException createSyntaxError() {
        return TextFormat.createSyntaxError(kind, text);
    }

    private WharfException createOverflowError() {
        return new WharfException(
                SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
    }
}
