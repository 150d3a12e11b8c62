package io.wharf.sql.function;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The lexical syntax of a {@link JsonPath}, whose strings and numbers are those of JavaScript. */
public final class JsonPathTokens {
    private static final String DIGITS = "\\d++(?:_\\d++)*+";
    private static final String STRING = "\"(?:[^\"\\\\]++|\\\\.)*+\"";
    private static final Pattern NUMBER =
            Pattern.compile("0[xX][0-9a-fA-F][0-9a-fA-F_]*+|0[oO][0-7][0-7_]*+|0[bB][01][01_]*+"
                    + "|(?:(?:0|%1$s)(?:\\.(?:%1$s)?)?|\\.%1$s)(?:[eE][+-]?\\d{1,4})?".formatted(DIGITS));
    private static final Pattern NAME = Pattern.compile("[^?%$.\\[\\]{}()|&!=<>@#,*:+/\\\\\"\\s-]++");
    private static final Pattern TOKEN = Pattern.compile(
            "/\\*.*?\\*/|\\$?%s|%s|\\$?%s|[=!<>]=|<>|&&|\\|\\||\\*\\*|\\S".formatted(STRING, NUMBER, NAME),
            Pattern.DOTALL);
    private static final Pattern ESCAPE =
            Pattern.compile("\\\\(?:x(\\p{XDigit}{2})|u(\\p{XDigit}{4})|u\\{(\\p{XDigit}{1,6})}|(.))", Pattern.DOTALL);
    private static final String CONTROL_LETTERS = "bfnrtv";
    private static final String CONTROL_CHARACTERS = "\b\f\n\r\t\013";

    private JsonPathTokens() {}

    /** Returns at most {@code maxCount} tokens, without the comments. */
    static List<String> splitTokens(String text, int maxCount) {
        return TOKEN.matcher(text)
                .results()
                .map(MatchResult::group)
                .filter(token -> !token.startsWith("/*"))
                .limit(maxCount)
                .toList();
    }

    static boolean isNumber(String token) {
        return NUMBER.matcher(token).matches();
    }

    static boolean isName(String token) {
        return NAME.matcher(token).matches() && !isNumber(token);
    }

    static boolean isString(String token) {
        return token.length() > 1 && token.startsWith("\"");
    }

    static BigDecimal parseNumber(String token) {
        String text = token.replace("_", "").toLowerCase(Locale.ROOT);
        int radix = text.startsWith("0x") ? 16 : text.startsWith("0o") ? 8 : text.startsWith("0b") ? 2 : 10;
        return radix == 10 ? new BigDecimal(text) : new BigDecimal(new BigInteger(text.substring(2), radix));
    }

    static String parseString(String token) {
        String text = ESCAPE.matcher(token.substring(1, token.length() - 1))
                .replaceAll(escape -> Matcher.quoteReplacement(decodeEscape(escape)));
        if (text.codePoints().anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
            throw new WharfException(
                    SqlState.INVALID_TEXT_REPRESENTATION, "a string of jsonpath input has an unpaired surrogate");
        }
        return text;
    }

    private static String decodeEscape(MatchResult escape) {
        for (int group = 1; group <= 3; group++) {
            int codePoint = escape.group(group) == null ? -1 : Integer.parseInt(escape.group(group), 16);
            if (codePoint == 0) {
                throw new WharfException(
                        SqlState.UNTRANSLATABLE_CHARACTER, "a string of jsonpath input cannot contain U+0000");
            } else if (Character.isValidCodePoint(codePoint)) {
                return Character.toString(codePoint);
            }
        }
        String character = escape.group(4);
        if (character == null || "xu".contains(character)) {
            throw new WharfException(
                    SqlState.SYNTAX_ERROR, "invalid escape sequence " + escape.group() + " in jsonpath input");
        }
        int index = CONTROL_LETTERS.indexOf(character);
        return index < 0 ? character : CONTROL_CHARACTERS.substring(index, index + 1);
    }
}
