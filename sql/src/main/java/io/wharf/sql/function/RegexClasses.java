package io.wharf.sql.function;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Spells out PostgreSQL's character classes, which follow Unicode, for RE2, whose own are limited to ASCII. */
final class RegexClasses {
    private static final Map<String, String> MEMBERS_BY_NAME = Map.of(
            "alpha", "\\p{IsAlphabetic}",
            "alnum", "[\\p{IsAlphabetic}0-9]",
            "word", "[\\p{IsAlphabetic}0-9_]",
            "upper", "\\p{IsUppercase}",
            "lower", "\\p{IsLowercase}",
            "space", "\\p{IsWhite_Space}",
            "punct", "[\\p{P}\\p{S}&&\\P{IsAlphabetic}]",
            "graph", "[^\\p{IsWhite_Space}\\p{Cc}\\p{Cs}\\p{Cn}]",
            "print", "[\\p{Zs}[^\\p{IsWhite_Space}\\p{Cc}\\p{Cs}\\p{Cn}]]");

    /** RE2/J never finishes folding the case of these archaic Cyrillic letters. */
    static final String UNFOLDABLE_RANGE = "\\x{1C80}-\\x{1C88}";

    private static final Map<String, String> RANGES_BY_CLASS = new ConcurrentHashMap<>();

    private RegexClasses() {}

    /** Returns the class {@code name}, or its complement, as the contents of a bracket expression. */
    static String formatClass(String name, boolean negated, boolean ignoresCase) {
        // PostgreSQL then also matches the letters that have no case.
        boolean meansAlpha = ignoresCase && (name.equals("upper") || name.equals("lower"));
        String members = MEMBERS_BY_NAME.get(meansAlpha ? "alpha" : name);
        if (members == null) {
            return name.equals("cntrl") ? "\\p{Cc}" : "[:" + name + ":]";
        }
        String javaClass = negated ? "[^" + members + "]" : members;
        return RANGES_BY_CLASS.computeIfAbsent(
                ignoresCase ? "[" + javaClass + "&&[^" + UNFOLDABLE_RANGE + "]]" : javaClass,
                RegexClasses::formatRanges);
    }

    private static String formatRanges(String javaClass) {
        int[] codePoints = IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
                .filter(codePoint -> codePoint < Character.MIN_SURROGATE || codePoint > Character.MAX_SURROGATE)
                .toArray();
        String alphabet = new String(codePoints, 0, codePoints.length);
        return Pattern.compile(javaClass + "++")
                .matcher(alphabet)
                .results()
                .map(run -> "\\x{%x}-\\x{%x}"
                        .formatted(alphabet.codePointAt(run.start()), alphabet.codePointBefore(run.end())))
                .collect(Collectors.joining());
    }
}
