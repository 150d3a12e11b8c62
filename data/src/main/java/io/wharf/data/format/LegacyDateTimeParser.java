package io.wharf.data.format;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.DateTimes;
import io.wharf.data.TimeZones;
import io.wharf.data.TypeKind;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The date and time grammar of the first releases, whose stored definitions may have spellings that PostgreSQL rejects. Never extend it. */
public final class LegacyDateTimeParser {
    private static final int MAX_TEXT_LENGTH = 200;
    private static final int MAX_OFFSET_HOURS = 15;
    private static final Pattern TOKEN = Pattern.compile("[\\s,]*+(?:"
            + "(?<date>(?:\\d+|[a-z]{3,})(?<separator>[-/.])(?:\\d+|[a-z]{3,})\\k<separator>\\d+)"
            + "|t?(?<hour>\\d+):(?<minute>\\d+)(?::(?<second>\\d+)(?<fraction>\\.\\d*)?)?"
            + "|t?(?<number>\\d+)(?<numberFraction>\\.\\d*)?"
            + "|(?<sign>[+-])\\s*(?:(?<offsetHour>\\d+):(?<offsetMinute>\\d+)(?::(?<offsetSecond>\\d+))?|(?<offset>\\d+))"
            + "|(?<word>[a-z]+/[a-z0-9_/+-]+|(?:utc|gmt)[+-][\\d:]+|[a-z]{3}\\d[a-z]{3}|[a-z]+)\\.?"
            + "|$)");
    private static final Set<String> CLOCK_WORDS = Set.of("now", "today", "tomorrow", "yesterday");

    private final String text;
    private final TypeKind kind;
    /** The numeric date fields in input order. Their digit counts decide which is the year. */
    private final List<String> dateFields = new ArrayList<>();

    private int namedMonth;
    private long timeMicros = -1;
    private @Nullable String meridiem;
    private @Nullable ZoneId zone;
    private boolean beforeCommonEra;

    private LegacyDateTimeParser(String text, TypeKind kind) {
        this.text = text;
        this.kind = kind;
    }

    /** Returns the value of type {@code kind}. {@code timeZone} applies to a timestamptz that names no zone. */
    public static long parseValue(String text, TypeKind kind, ZoneId timeZone) {
        LegacyDateTimeParser parser = new LegacyDateTimeParser(text, kind);
        try {
            return parser.parseText(timeZone);
        } catch (NumberFormatException | DateTimeException exception) {
            throw parser.createOverflowError();
        }
    }

    private long parseText(ZoneId timeZone) {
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
        return computeValue(timeZone);
    }

    private long computeValue(ZoneId timeZone) {
        long time = computeTime();
        if (kind == TypeKind.TIME) {
            if (timeMicros < 0) {
                throw createSyntaxError();
            }
            if (!dateFields.isEmpty()) {
                computeDate();
            }
            return time;
        }
        long date = DateTimes.checkDate(computeDate());
        if (kind == TypeKind.DATE) {
            return date;
        }
        long timestamp = DateTimes.convertDateToTimestamp(date) + time;
        return DateTimes.checkTimestamp(
                kind == TypeKind.TIMESTAMP
                        ? timestamp
                        : DateTimes.convertLocalToUtc(timestamp, zone == null ? timeZone : zone));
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
        } else if (token.group("hour") != null) {
            readTime(token.group("hour"), token.group("minute"), token.group("second"), token.group("fraction"));
        } else if (token.group("number") != null) {
            readNumber(token.group("number"), token.group("numberFraction"));
        } else if (token.group("sign") != null) {
            readOffset(token);
        } else if (token.group("word") != null) {
            readWord(token.group("word"));
        }
    }

    private void readNumber(String digits, @Nullable String fraction) {
        int length = digits.length();
        boolean expectsTime = kind == TypeKind.TIME || dateFields.size() + Integer.signum(namedMonth) >= 3;
        if (expectsTime && (length == 4 || length == 6)) {
            readTime(
                    digits.substring(0, 2), digits.substring(2, 4), length == 6 ? digits.substring(4) : null, fraction);
        } else if (expectsTime || fraction != null) {
            throw createSyntaxError();
        } else if (length >= 6 && dateFields.isEmpty() && namedMonth == 0) {
            String year =
                    length == 6 ? Integer.toString(parseYear(digits.substring(0, 2))) : digits.substring(0, length - 4);
            dateFields.addAll(List.of(year, digits.substring(length - 4, length - 2), digits.substring(length - 2)));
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

    private void readOffset(Matcher token) {
        String digits = token.group("offset");
        int hours = Integer.parseInt(digits == null ? token.group("offsetHour") : digits);
        int minutes = parseOptionalField(token.group("offsetMinute"));
        int seconds = parseOptionalField(token.group("offsetSecond"));
        if (digits != null && digits.length() > 2) {
            minutes = hours % 100;
            hours /= 100;
        }
        if (hours > MAX_OFFSET_HOURS || minutes > 59 || seconds > 59) {
            throw new WharfException(
                    SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                    "time zone displacement out of range: \"" + text + "\"");
        }
        int magnitude = (hours * 60 + minutes) * 60 + seconds;
        setZone(ZoneOffset.ofTotalSeconds(token.group("sign").equals("-") ? -magnitude : magnitude));
    }

    private void readWord(String word) {
        if (CLOCK_WORDS.contains(word)) {
            throw WharfException.createUnsupported("the date/time input \"" + word + "\"")
                    .withHint("Use now() or current_date.");
        }
        switch (word) {
            case "am", "pm" -> meridiem = word;
            case "bc" -> beforeCommonEra = true;
            case "allballs" -> readTime("0", "0", null, null);
            case "ad", "at", "on", "t" -> {}
            default -> {
                if (!readMonthName(word)
                        && Arrays.stream(DayOfWeek.values()).noneMatch(day -> matchesName(word, day))) {
                    setZone(
                            word.contains("/")
                                    ? TimeZones.parseZone(word)
                                    : findZone(word).orElseThrow(this::createSyntaxError));
                }
            }
        }
    }

    private boolean readMonthName(String word) {
        for (Month month : Month.values()) {
            if (namedMonth == 0 && (matchesName(word, month) || (month == Month.SEPTEMBER && word.equals("sept")))) {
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

    private void setZone(ZoneId newZone) {
        if (zone != null) {
            throw createSyntaxError();
        }
        zone = newZone;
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
        List<String> fields = new ArrayList<>(dateFields);
        if (fields.size() != (namedMonth == 0 ? 3 : 2)) {
            throw createSyntaxError();
        }
        int year = parseYear(fields.getFirst().length() > 2 ? fields.removeFirst() : fields.removeLast());
        if (year == 0) {
            throw createOverflowError();
        }
        int month = namedMonth == 0 ? Integer.parseInt(fields.getFirst()) : namedMonth;
        return LocalDate.of(beforeCommonEra ? 1 - year : year, month, Integer.parseInt(fields.getLast()))
                .toEpochDay();
    }

    private int parseYear(String digits) {
        int year = Integer.parseInt(digits);
        return digits.length() > 2 || beforeCommonEra ? year : year + (year < 70 ? 2000 : 1900);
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

    /** An abbreviation had its latest offset at every date, and took precedence over a zone of the same name. */
    private static Optional<ZoneId> findZone(String word) {
        return TimeZones.findReference(word, ZoneOffset.UTC)
                .map(reference -> reference.resolveZone(DateTimes.INFINITE_TIMESTAMP));
    }
}
