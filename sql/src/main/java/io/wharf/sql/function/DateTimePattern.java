package io.wharf.sql.function;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * One element of a {@code to_char} or {@code to_timestamp} pattern.
 *
 * @param text the keyword as written, or the literal text
 * @param keyword the keyword in upper case; empty for literal text
 * @param padded false if the keyword has the prefix FM, or is a name with the prefix TM
 * @param ordinalSuffix TH, th or empty
 * @param quoted whether literal text was in double quotes
 */
record DateTimePattern(String text, String keyword, boolean padded, String ordinalSuffix, boolean quoted) {
    private static final String KEYWORDS =
            "A\\.[DM]\\.|B\\.C\\.|P\\.M\\.|AD|AM|BC|PM|CC|DAY|DDD|DD|DY|D|FF[1-6]|FX|HH24|HH12|HH|IDDD|ID|IW|IYYY|IYY|IY|I|J|MI|MM|MONTH|MON|MS"
                    + "|OF|Q|RM|SSSSS?|SS|TZH|TZM|TZ|US|WW|W|Y,YYY|YYYY|YYY|YY|Y";
    private static final Pattern ELEMENT = Pattern.compile(
            "(FM|fm|TM|tm)?+(?:(Day|Dy|Month|Mon|" + KEYWORDS + "|" + KEYWORDS.toLowerCase(Locale.ROOT)
                    + ")(?:(TH|th)|SP)?|\"((?:\\\\.|[^\"])*+)\"?|\\\\(\")|(.|\\z))",
            Pattern.DOTALL);
    private static final Cache<String, List<DateTimePattern>> PATTERNS =
            CacheBuilder.newBuilder().maximumSize(256).build();

    static List<DateTimePattern> parsePattern(String pattern) {
        return PATTERNS.asMap()
                .computeIfAbsent(
                        pattern,
                        _ -> ELEMENT.matcher(pattern)
                                .results()
                                .map(DateTimePattern::createElement)
                                .filter(element -> !element.text.isEmpty())
                                .toList());
    }

    private static DateTimePattern createElement(MatchResult match) {
        if (match.group(2) != null) {
            return new DateTimePattern(
                    match.group(2),
                    match.group(2).toUpperCase(Locale.ROOT),
                    match.group(1) == null
                            || (match.group(1).equalsIgnoreCase("TM")
                                    && !match.group(2).matches("(?i)month|day")),
                    Objects.requireNonNullElse(match.group(3), ""),
                    false);
        }
        String text = match.group(4) != null
                ? match.group(4).replaceAll("(?s)\\\\(.)", "$1")
                : Objects.requireNonNullElse(match.group(5), match.group(6));
        return new DateTimePattern(text, "", true, "", match.group(4) != null);
    }
}
