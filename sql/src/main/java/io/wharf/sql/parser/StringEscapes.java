package io.wharf.sql.parser;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decodes the content of an {@code E'...'} string. */
final class StringEscapes {
    private static final Pattern ESCAPE = Pattern.compile(
            "''|\\\\(?:(?<octal>[0-7]{1,3})|x(?<hex>\\p{XDigit}{1,2})|u(?<high>[dD][89abAB]\\p{XDigit}{2})\\\\u(?<low>[dD][c-fC-F]\\p{XDigit}{2})"
                    + "|(?<unicode>u\\p{XDigit}{4}|U\\p{XDigit}{8})|(?<other>.))",
            Pattern.DOTALL);
    private static final String CONTROL_LETTERS = "bfnrtv";
    private static final String CONTROL_CHARACTERS = "\b\f\n\r\t\013";

    private StringEscapes() {}

    static String decodeEscapes(String content) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream(content.length());
        Matcher matcher = ESCAPE.matcher(content);
        int copiedLength = 0;
        while (matcher.find()) {
            bytes.writeBytes(content.substring(copiedLength, matcher.start()).getBytes(StandardCharsets.UTF_8));
            copiedLength = matcher.end();
            if (matcher.group("octal") != null) {
                bytes.write(Integer.parseInt(matcher.group("octal"), 8));
            } else if (matcher.group("hex") != null) {
                bytes.write(Integer.parseInt(matcher.group("hex"), 16));
            } else {
                bytes.writeBytes(decodeCharacter(matcher).getBytes(StandardCharsets.UTF_8));
            }
        }
        bytes.writeBytes(content.substring(copiedLength).getBytes(StandardCharsets.UTF_8));
        String text;
        try {
            text = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes.toByteArray()))
                    .toString();
        } catch (CharacterCodingException exception) {
            throw new WharfException(
                    SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"", exception);
        }
        if (text.indexOf(0) >= 0) {
            throw new WharfException(
                    SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\": 0x00");
        }
        return text;
    }

    private static String decodeCharacter(Matcher matcher) {
        if (matcher.group("high") != null) {
            return Character.toString(Character.toCodePoint((char) Integer.parseInt(matcher.group("high"), 16), (char)
                    Integer.parseInt(matcher.group("low"), 16)));
        }
        if (matcher.group("unicode") != null) {
            int codePoint = Integer.parseUnsignedInt(matcher.group("unicode").substring(1), 16);
            if (codePoint == 0
                    || !Character.isValidCodePoint(codePoint)
                    || Character.getType(codePoint) == Character.SURROGATE) {
                throw new WharfException(
                        SqlState.SYNTAX_ERROR, "invalid Unicode escape value at or near \"" + matcher.group() + "\"");
            }
            return Character.toString(codePoint);
        }
        String other = matcher.group("other");
        if (other == null) {
            return "'";
        }
        if (other.equalsIgnoreCase("u")) {
            throw new WharfException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape");
        }
        int controlIndex = CONTROL_LETTERS.indexOf(other);
        return controlIndex < 0 ? other : CONTROL_CHARACTERS.substring(controlIndex, controlIndex + 1);
    }
}
