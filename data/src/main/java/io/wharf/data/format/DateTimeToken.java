package io.wharf.data.format;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.wharf.data.DateTimes;
import io.wharf.data.TypeKind;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A token of date, time or interval input, with PostgreSQL's token boundaries. {@code text} is in lower case. */
record DateTimeToken(Kind kind, String text) {
    enum Kind {
        /** Digits with a colon. */
        TIME,
        /** Digits or letters with separators: a date, a zone name, or a compact time with a negative offset. */
        COMPOUND,
        /** Digits with at most one decimal point. */
        NUMBER,
        /** A sign and digits: a UTC offset or a quantity of an interval. */
        SIGNED,
        WORD
    }

    private static final int MAX_TOKEN_COUNT = 25;
    private static final String IGNORED_CHARACTERS = "[\\s\\p{Punct}&&[^-+.]]*+";
    private static final Pattern TOKEN = Pattern.compile(IGNORED_CHARACTERS
            + "(?:(?<TIME>\\d++:[\\d:.]*+)"
            + "|(?<COMPOUND>\\d++(?:-\\d[\\d-]*+|/\\d[\\d/]*+|\\.\\d++\\.[\\d.]*+"
            + "|-[a-z\\d-]*+|/[a-z\\d/]*+|\\.(?!\\d)[a-z\\d.]*+))"
            + "|(?<NUMBER>\\d*+\\.\\d*+|\\d++)"
            + "|(?<SIGNED>[+-]\\s*+\\d[\\d:.-]*+)"
            + "|(?<WORD>(?:[+-]\\s*+)?[a-z]++)"
            + "|\\z)");
    private static final Pattern WORD_CONTINUATION = Pattern.compile("(?:(?<separator>[-/.])|[+\\d])[-+/.:\\w]*+");
    private static final Pattern TIME_FIELDS = Pattern.compile("(\\d+):(\\d*)(?::(\\d*))?(\\.\\d*)?");
    /** Besides the names of months and weekdays, the words that a digit or a plus sign does not continue. */
    private static final Pattern KEYWORD = Pattern.compile(
            "[dhjmsty]|ad|bc|am|pm|at|on|mm|jd|julian|dst|dow|doy|isodow|isoyear|allballs|epoch|infinity|now|today|tomorrow|yesterday");

    private static final Set<String> WEEKDAY_ALIASES = Set.of("tues", "weds", "thur", "thurs");

    /** Throws the syntax error of {@code type} if {@code input} has an invalid character or is too long. */
    static List<DateTimeToken> splitTokens(String input, TypeKind type) {
        String text = Ascii.toLowerCase(input);
        List<DateTimeToken> tokens = new ArrayList<>();
        int remainingLength = getMaxLength(type);
        Matcher matcher = TOKEN.matcher(text);
        for (int index = 0; matcher.region(index, text.length()).lookingAt(); ) {
            Kind kind = Arrays.stream(Kind.values())
                    .filter(candidate -> matcher.start(candidate.name()) >= 0)
                    .findFirst()
                    .orElse(null);
            if (kind == null) {
                return tokens;
            }
            DateTimeToken token =
                    new DateTimeToken(kind, CharMatcher.whitespace().removeFrom(matcher.group(kind.name())));
            index = matcher.end();
            if (Ascii.isLowerCase(token.text.charAt(0))) {
                Matcher continuation = WORD_CONTINUATION.matcher(text).region(index, text.length());
                if (continuation.lookingAt() && (continuation.group("separator") != null || !token.isKeyword())) {
                    token = new DateTimeToken(Kind.COMPOUND, token.text + continuation.group());
                    index = continuation.end();
                }
            }
            tokens.add(token);
            remainingLength -= token.text.length() + 1;
            if (remainingLength < 0 || tokens.size() > MAX_TOKEN_COUNT) {
                break;
            }
        }
        throw TextFormat.createSyntaxError(type, input);
    }

    /** Returns the number of the month named {@code word}, or 0. */
    static int findMonth(String word) {
        return Arrays.stream(Month.values())
                .filter(month -> matchesName(word, month) || (month == Month.SEPTEMBER && word.equals("sept")))
                .mapToInt(Month::getValue)
                .findFirst()
                .orElse(0);
    }

    /**
     * Returns the microseconds of {@code time}, a part of {@code input}. Two fields and a fraction are minutes and
     * seconds. Throws {@link DateTimeException} if the minute or second is out of range.
     */
    static long parseTime(String time, String input, TypeKind type) {
        Matcher fields = TIME_FIELDS.matcher(time);
        if (!fields.matches()) {
            throw TextFormat.createSyntaxError(type, input);
        }
        if (fields.group(3) == null) {
            return parseTime(fields.group(4) == null ? time + ":0" : "0:" + time, input, type);
        }
        long minutes = Long.parseLong("0" + fields.group(2));
        long seconds = Long.parseLong("0" + fields.group(3));
        if (minutes > 59 || seconds > 60) {
            throw new DateTimeException("minute or second out of range in " + time);
        }
        double fraction = fields.group(4) == null ? 0 : Double.parseDouble("0" + fields.group(4));
        return Math.addExact(
                Math.multiplyExact(Long.parseLong(fields.group(1)), DateTimes.MICROS_PER_HOUR),
                (minutes * 60 + seconds) * DateTimes.MICROS_PER_SECOND
                        + (long) Math.rint(fraction * DateTimes.MICROS_PER_SECOND));
    }

    boolean isWeekday() {
        return WEEKDAY_ALIASES.contains(text)
                || Arrays.stream(DayOfWeek.values()).anyMatch(day -> matchesName(text, day));
    }

    private boolean isKeyword() {
        return KEYWORD.matcher(text).matches() || findMonth(text) != 0 || isWeekday();
    }

    private static boolean matchesName(String word, Enum<?> constant) {
        return constant.name().equalsIgnoreCase(word)
                || (word.length() == 3 && constant.name().regionMatches(true, 0, word, 0, 3));
    }

    /** Returns PostgreSQL's limit for the total length of the tokens, with one terminator each. */
    private static int getMaxLength(TypeKind type) {
        return switch (type) {
            case DATE, TIME -> 129;
            case INTERVAL -> 256;
            default -> 153;
        };
    }
}
