package io.wharf.sql.function;

import com.google.common.base.CharMatcher;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Translates PostgreSQL's regular expressions to RE2's syntax, which both DuckDB and RE2/J read. RE2 matches in linear
 * time, so no pattern can occupy a worker; for the same reason it has no back references or lookaround.
 */
final class RegularExpressions {
    private record Key(String pattern, String flags) {}

    /**
     * @param withNextCharacter present if the shortest match is required: the pattern followed by any character, which
     *     gives {@code $} and word boundaries their context in a prefix of the text
     * @param compileAtom compiles each atom of {@code root} on first use
     * @param allowsMasking whether the pattern treats an underscore like a non-ASCII letter
     */
    record Compiled(
            Pattern whole,
            @Nullable Pattern withNextCharacter,
            RegexNode root,
            int programSize,
            Function<RegexNode.Atom, RegexAtom> compileAtom,
            boolean hasWordBoundary,
            boolean allowsMasking) {}

    private static final java.util.regex.Pattern EMBEDDED_FLAGS = java.util.regex.Pattern.compile("\\(\\?([a-z]+)\\)");
    private static final java.util.regex.Pattern MASK_SENSITIVE =
            java.util.regex.Pattern.compile("[_\\P{ASCII}]|\\[:|\\\\x|[ -^]-[`-~]");
    private static final java.util.regex.Pattern UNFOLDABLE = java.util.regex.Pattern.compile(
            "[" + RegexClasses.UNFOLDABLE_RANGE + "]|\\[[^]]{0,200}[\\x00-\\x{1C7F}]-[^\\x00-\\x{1C88}]");
    private static final int MAX_PATTERN_LENGTH = 100_000;
    private static final int MAX_PROGRAM_SIZE = 200_000;
    private static final int MAX_TRANSLATED_LENGTH = 4_000_000;
    /** The cache holds 256 small patterns, or a few of the largest. */
    private static final int MIN_CACHE_WEIGHT = 4096;

    private static final Cache<Key, Compiled> PATTERNS = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(256L * MIN_CACHE_WEIGHT)
            .<Key, Compiled>weigher((_, compiled) -> Math.max(
                    MIN_CACHE_WEIGHT,
                    compiled.programSize() + compiled.whole().pattern().length() / 16))
            .build();

    private RegularExpressions() {}

    static Compiled compilePattern(String pattern, String flags) {
        Key key = new Key(pattern, flags);
        Compiled compiled = PATTERNS.getIfPresent(key);
        if (compiled == null) {
            java.util.regex.Matcher embedded = EMBEDDED_FLAGS.matcher(pattern);
            compiled = embedded.lookingAt()
                    ? compileBody(pattern.substring(embedded.end()), flags + embedded.group(1))
                    : compileBody(pattern, flags);
            PATTERNS.put(key, compiled);
        }
        return compiled;
    }

    private static Compiled compileBody(String pattern, String flags) {
        if (pattern.length() > MAX_PATTERN_LENGTH) {
            throw new WharfException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "regular expression is longer than " + MAX_PATTERN_LENGTH + " characters");
        }
        RegexNode root = RegexParser.parsePattern(pattern);
        int programSize = root.estimateProgramSize();
        checkComplexity(programSize, MAX_PROGRAM_SIZE, "elements after expanding its repetitions");
        String prefix = translateFlags(flags);
        boolean isShortest = root.traits().prefersShortest();
        Map<RegexNode.Atom, RegexAtom> atoms = new ConcurrentHashMap<>();
        return new Compiled(
                compileTranslation(prefix, pattern, isShortest ? 0 : Pattern.LONGEST_MATCH),
                isShortest ? compileTranslation(prefix, "(?:" + pattern + ")(?s:.)", 0) : null,
                root,
                programSize,
                atom -> atoms.computeIfAbsent(
                        atom, key -> RegexAtom.compileAtom(key, text -> compileTranslation(prefix, text, 0))),
                pattern.contains("\\y") || pattern.contains("\\Y"),
                !MASK_SENSITIVE.matcher(pattern).find());
    }

    private static void checkComplexity(int size, int maxSize, String unit) {
        if (size > maxSize) {
            throw new WharfException(
                    SqlState.INVALID_REGULAR_EXPRESSION,
                    "regular expression is too complex: it has more than " + maxSize + " " + unit);
        }
    }

    private static Pattern compileTranslation(String flagPrefix, String pattern, int options) {
        String translated = flagPrefix + "(?:"
                + translatePattern(pattern, !flagPrefix.contains("s"), flagPrefix.contains("i")) + ")";
        try {
            return Pattern.compile(translated, options);
        } catch (PatternSyntaxException exception) {
            throw new WharfException(
                    SqlState.INVALID_REGULAR_EXPRESSION,
                    "invalid regular expression: " + exception.getDescription(),
                    exception);
        }
    }

    private static String translateFlags(String flags) {
        boolean ignoresCase = false;
        String newlineFlags = "s";
        for (int index = 0; index < flags.length(); index++) {
            char flag = flags.charAt(index);
            switch (flag) {
                case 'i', 'c' -> ignoresCase = flag == 'i';
                case 'n', 'm' -> newlineFlags = "m";
                case 's' -> newlineFlags = "s";
                case 'p' -> newlineFlags = "-m";
                case 'w' -> newlineFlags = "ms";
                case 'g', 't' -> {}
                case 'b', 'e', 'q', 'x' ->
                    throw WharfException.createUnsupported("regular expression option \"" + flag + "\"");
                default -> throw Results.createInvalidParameter("invalid regular expression option: \"" + flag + "\"");
            }
        }
        return "(?" + (ignoresCase ? "i" : "") + newlineFlags + ")";
    }

    private static String translatePattern(String pattern, boolean isLineBased, boolean ignoresCase) {
        if (ignoresCase && UNFOLDABLE.matcher(pattern).find()) {
            throw WharfException.createUnsupported(
                    "ignoring case in a regular expression that covers U+1C80 to U+1C88");
        }
        StringBuilder result = new StringBuilder();
        int bracketStart = -1;
        int index = 0;
        while (index < pattern.length()) {
            char symbol = pattern.charAt(index);
            int end = index + 1;
            if (pattern.startsWith("\\x", index)) {
                end++;
                while (end < pattern.length() && HexFormat.isHexDigit(pattern.charAt(end))) {
                    end++;
                }
                result.append(translateHexEscape(pattern.substring(index + 2, end), ignoresCase));
            } else if (symbol == '\\' && end < pattern.length()) {
                result.append(translateEscape(pattern.charAt(end++), bracketStart >= 0, ignoresCase));
            } else if (bracketStart >= 0 && pattern.startsWith("[:", index) && pattern.indexOf(":]", index + 2) > 0) {
                end = pattern.indexOf(":]", index + 2) + 2;
                result.append(RegexClasses.formatClass(pattern.substring(index + 2, end - 2), false, ignoresCase));
            } else if (bracketStart < 0 && symbol == '[') {
                boolean negated = pattern.startsWith("^", end);
                end += negated ? 1 : 0;
                bracketStart = end;
                result.append(!negated ? "[" : isLineBased ? "[^\\n-\\n" : "[^");
            } else {
                boolean isLiteralBracket = symbol == ']' && index == bracketStart;
                bracketStart = symbol == ']' && !isLiteralBracket ? -1 : bracketStart;
                result.append(isLiteralBracket ? "\\]" : symbol);
            }
            checkComplexity(result.length(), MAX_TRANSLATED_LENGTH, "characters after expanding its character classes");
            index = end;
        }
        return result.toString();
    }

    /** RE2 rejects empty {@code digits} and a value that is no code point. */
    private static String translateHexEscape(String digits, boolean ignoresCase) {
        if (ignoresCase && CharMatcher.is('0').trimLeadingFrom(digits).length() > 3) {
            throw WharfException.createUnsupported(
                    "ignoring case in a regular expression with the escape \\x" + digits);
        }
        return "\\x{" + digits + "}";
    }

    private static String translateEscape(char letter, boolean isInBrackets, boolean ignoresCase) {
        return switch (letter) {
            case 'w', 'W', 's', 'S' -> {
                String ranges = RegexClasses.formatClass(
                        Character.toLowerCase(letter) == 'w' ? "word" : "space",
                        Character.isUpperCase(letter),
                        ignoresCase);
                yield isInBrackets ? ranges : "[" + ranges + "]";
            }
            case 'y' -> "\\b";
            case 'Y' -> "\\B";
            case 'Z' -> "\\z";
            case 'b' -> "\\x08";
            case 'B' -> "\\\\";
            case 'm', 'M', 'u', 'U', 'c', 'e', '1', '2', '3', '4', '5', '6', '7', '8', '9' ->
                throw WharfException.createUnsupported("the escape \\" + letter + " in a regular expression");
            case 'p', 'P', 'Q', 'E', 'z', 'C' ->
                throw new WharfException(
                        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: invalid escape \\ sequence");
            default -> "\\" + letter;
        };
    }
}
