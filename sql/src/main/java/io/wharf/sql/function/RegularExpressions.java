package io.wharf.sql.function;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.Map;

/**
 * Translates PostgreSQL's regular expressions to RE2's syntax, which both DuckDB and RE2/J read. RE2 matches in linear
 * time, so no pattern can occupy a worker; for the same reason it has no back references or lookaround.
 */
final class RegularExpressions {
    private record Key(String pattern, String flags) {}

    /** RE2's classes are limited to ASCII; PostgreSQL's are not. */
    private static final Map<String, String> UNICODE_CLASSES = Map.of(
            "[:alpha:]",
            "\\pL",
            "[:alnum:]",
            "\\pL0-9",
            "[:upper:]",
            "\\p{Lu}",
            "[:lower:]",
            "\\p{Ll}",
            "[:word:]",
            "\\pL0-9_");

    private static final java.util.regex.Pattern LAZY_QUANTIFIER =
            java.util.regex.Pattern.compile("(?<!\\\\)[*+?}]\\?");
    private static final java.util.regex.Pattern LOOKAROUND = java.util.regex.Pattern.compile("\\(\\?<?[=!]");
    private static final Cache<Key, Pattern> PATTERNS =
            CacheBuilder.newBuilder().maximumSize(256).build();

    private RegularExpressions() {}

    static Pattern compilePattern(String pattern, String flags) {
        Key key = new Key(pattern, flags);
        Pattern compiled = PATTERNS.getIfPresent(key);
        if (compiled == null) {
            try {
                // PostgreSQL prefers the longest match, not the first alternative, unless a quantifier is lazy.
                compiled = Pattern.compile(
                        translateFlags(flags) + translatePattern(pattern),
                        LAZY_QUANTIFIER.matcher(pattern).find() ? 0 : Pattern.LONGEST_MATCH);
            } catch (PatternSyntaxException exception) {
                throw new WharfException(
                        SqlState.INVALID_REGULAR_EXPRESSION,
                        "invalid regular expression: " + exception.getDescription(),
                        exception);
            }
            PATTERNS.put(key, compiled);
        }
        return compiled;
    }

    private static String translateFlags(String flags) {
        boolean ignoresCase = false;
        boolean isLineBased = false;
        for (int index = 0; index < flags.length(); index++) {
            char flag = flags.charAt(index);
            switch (flag) {
                case 'i', 'c' -> ignoresCase = flag == 'i';
                case 'n', 'm', 's' -> isLineBased = flag != 's';
                case 'g', 't' -> {}
                case 'b', 'e', 'p', 'q', 'w', 'x' ->
                    throw WharfException.createUnsupported("regular expression option \"" + flag + "\"");
                default -> throw Results.createInvalidParameter("invalid regular expression option: \"" + flag + "\"");
            }
        }
        return "(?" + (ignoresCase ? "i" : "") + (isLineBased ? "m)" : "s)");
    }

    private static String translatePattern(String pattern) {
        StringBuilder result = new StringBuilder();
        int bracketStart = -1;
        int index = 0;
        while (index < pattern.length()) {
            char symbol = pattern.charAt(index);
            int end = index + 1;
            if (symbol == '\\' && end < pattern.length()) {
                result.append(translateEscape(pattern.charAt(end++), bracketStart >= 0));
            } else if (bracketStart >= 0 && pattern.startsWith("[:", index) && pattern.indexOf(":]", index) > 0) {
                end = pattern.indexOf(":]", index) + 2;
                result.append(
                        UNICODE_CLASSES.getOrDefault(pattern.substring(index, end), pattern.substring(index, end)));
            } else {
                if (bracketStart < 0
                        && symbol == '('
                        && LOOKAROUND
                                .matcher(pattern)
                                .region(index, pattern.length())
                                .lookingAt()) {
                    throw WharfException.createUnsupported("lookahead or lookbehind in a regular expression");
                } else if (bracketStart < 0 && symbol == '[') {
                    bracketStart = pattern.startsWith("^", end) ? end + 1 : end;
                } else if (symbol == ']' && index > bracketStart) {
                    bracketStart = -1;
                }
                result.append(symbol);
            }
            index = end;
        }
        return result.toString();
    }

    private static String translateEscape(char letter, boolean isInBrackets) {
        return switch (letter) {
            case 'w' -> isInBrackets ? "\\pL0-9_" : "[\\pL0-9_]";
            case 'W' -> isInBrackets ? "\\W" : "[^\\pL0-9_]";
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
