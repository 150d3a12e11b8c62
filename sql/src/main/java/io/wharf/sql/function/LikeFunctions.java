package io.wharf.sql.function;

import com.google.common.base.Ascii;
import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;

/** LIKE, ILIKE, and the translation of their ESCAPE clause and of SIMILAR TO patterns. */
final class LikeFunctions {
    private static final int BACKSLASH = '\\';

    private static final int CHARACTERS_PER_STEP = 256;

    private LikeFunctions() {}

    static void defineAll(Registry registry) {
        defineLike(registry, "~~", "LIKE", false, true);
        defineLike(registry, "!~~", "NOT LIKE", false, false);
        defineLike(registry, "~~*", "ILIKE", true, true);
        defineLike(registry, "!~~*", "NOT ILIKE", true, false);
        registry.define(AsciiFunctions.PREFIX + "ilike(T, text) -> bool for T in text, bpchar")
                .withJava(LikeFunctions::matchIgnoringAsciiCase);
        registry.define(AsciiFunctions.PREFIX + "not_ilike(T, text) -> bool for T in text, bpchar")
                .withJava(call -> !matchIgnoringAsciiCase(call));
        registry.define("like_escape(text, text) -> text")
                .withJava(call -> convertEscape(call.getText(0), parseEscape(call.getText(1))));
        registry.define("similar_to_escape(text, text?) -> text")
                .withJava(call -> convertSimilarPattern(call.getText(0), parseEscape(call.getText(1, "\\"))));
    }

    /** A char(n) value is matched with its padding. DuckDB's LIKE has no escape character unless one is given. */
    private static void defineLike(
            Registry registry, String symbol, String keywords, boolean ignoresCase, boolean expectsMatch) {
        registry.define(symbol + "(T, text) -> bool for T in text, bpchar")
                .withFailureRule(FailureRule.LIKE_PATTERN)
                .withSqlRule(site -> {
                    int length = site.getType(0).precision();
                    String template = (length == SqlType.UNSPECIFIED ? "{0} " : "rpad({0}, " + length + ", ' ') ")
                            + keywords + " {1}";
                    String pattern = site.findText(1);
                    return pattern != null && pattern.indexOf(BACKSLASH) < 0
                            ? template
                            : Definition.guardTemplate(template, "contains({1}, '\\')");
                })
                .withJava(call -> {
                    String text = getPaddedText(call);
                    return expectsMatch
                            == (ignoresCase
                                    ? matchPattern(
                                            StringFunctions.convertToLowerCase(text),
                                            StringFunctions.convertToLowerCase(call.getText(1)))
                                    : matchPattern(text, call.getText(1)));
                });
    }

    private static String getPaddedText(Arguments call) {
        return call.getType(0).kind() == TypeKind.CHAR ? call.formatValue(0) : call.getText(0);
    }

    private static boolean matchIgnoringAsciiCase(Arguments call) {
        return matchPattern(Ascii.toLowerCase(getPaddedText(call)), Ascii.toLowerCase(call.getText(1)));
    }

    /** On a mismatch, only the last {@code %} has to absorb one more character, so the time is at most quadratic. */
    private static boolean matchPattern(String text, String pattern) {
        int textIndex = 0;
        int patternIndex = 0;
        int retryTextIndex = 0;
        int retryPatternIndex = -1;
        for (int readCount = 1; textIndex < text.length(); readCount++) {
            if (readCount % CHARACTERS_PER_STEP == 0) {
                CancellationPoints.reportStep();
            }
            char symbol = patternIndex < pattern.length() ? pattern.charAt(patternIndex++) : 0;
            if (symbol == '%') {
                retryPatternIndex = patternIndex;
                retryTextIndex = textIndex;
            } else if (symbol == '_') {
                textIndex = text.offsetByCodePoints(textIndex, 1);
            } else if (symbol == BACKSLASH && patternIndex == pattern.length()) {
                throw new WharfException(
                        SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
            } else if ((symbol == BACKSLASH ? pattern.charAt(patternIndex++) : symbol) == text.charAt(textIndex)) {
                textIndex++;
            } else if (retryPatternIndex < 0) {
                return false;
            } else {
                retryTextIndex = text.offsetByCodePoints(retryTextIndex, 1);
                textIndex = retryTextIndex;
                patternIndex = retryPatternIndex;
            }
        }
        while (patternIndex < pattern.length() && pattern.charAt(patternIndex) == '%') {
            patternIndex++;
        }
        return patternIndex == pattern.length();
    }

    /** Returns the code point of the escape character, or -1 if there is none. */
    static int parseEscape(String escape) {
        if (StringFunctions.countCodePoints(escape) > 1) {
            throw new WharfException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid escape string")
                    .withHint("Escape string must be empty or one character.");
        }
        return escape.isEmpty() ? -1 : escape.codePointAt(0);
    }

    private static String convertEscape(String pattern, int escape) {
        StringBuilder result = new StringBuilder();
        boolean isEscaped = false;
        for (int codePoint : pattern.codePoints().toArray()) {
            boolean isEscape = !isEscaped && codePoint == escape;
            if (isEscape) {
                result.append('\\');
            } else {
                result.append(codePoint == BACKSLASH && !isEscaped ? "\\" : "").appendCodePoint(codePoint);
            }
            isEscaped = isEscape;
        }
        return result.toString();
    }

    /** An escaped double quote separates the part that {@code substring} returns, which becomes the only capture. */
    static String convertSimilarPattern(String pattern, int escape) {
        StringBuilder regex = new StringBuilder("^(?:");
        boolean isEscaped = false;
        int bracketDepth = 0;
        int firstMemberIndex = 0;
        int separatorCount = 0;
        for (int codePoint : convertEscape(pattern, escape).codePoints().toArray()) {
            if (isEscaped) {
                if (codePoint != '"' || bracketDepth > 0) {
                    regex.append('\\').appendCodePoint(codePoint);
                } else if (++separatorCount > 2) {
                    throw new WharfException(
                            SqlState.INVALID_USE_OF_ESCAPE_CHARACTER,
                            "SQL regular expression may not contain more than two escape-double-quote separators");
                } else {
                    regex.append(separatorCount == 1 ? "){1,1}?(" : "){1,1}(?:");
                }
                isEscaped = false;
            } else if (codePoint == BACKSLASH) {
                isEscaped = true;
            } else if (bracketDepth > 0 || codePoint == '[') {
                // A closing bracket is literal as the first member of a class.
                if (bracketDepth == 0
                        || (codePoint == '^'
                                && regex.length() == firstMemberIndex
                                && regex.charAt(firstMemberIndex - 1) == '[')) {
                    firstMemberIndex = regex.length() + 1;
                }
                bracketDepth += codePoint == '[' ? 1 : codePoint == ']' && regex.length() > firstMemberIndex ? -1 : 0;
                regex.appendCodePoint(codePoint);
            } else {
                regex.append(
                        switch (codePoint) {
                            case '%' -> ".*";
                            case '_' -> ".";
                            case '(' -> "(?:";
                            case '.', '^', '$' -> "\\" + Character.toString(codePoint);
                            default -> Character.toString(codePoint);
                        });
            }
        }
        return regex.append(")$").toString();
    }
}
