package io.wharf.data.format;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.TypeKind;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Pattern;

/** Parses the text format of bytea and uuid. */
final class ByteText {
    private static final Pattern UUID_DIGITS = Pattern.compile("(?:\\p{XDigit}{4}-?){7}\\p{XDigit}{4}");
    private static final Pattern OCTAL_ESCAPE = Pattern.compile("[0-3][0-7][0-7]");

    private ByteText() {}

    static UUID parseUuid(String text) {
        String body = text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text;
        if (!UUID_DIGITS.matcher(body).matches()) {
            throw TextFormat.createSyntaxError(TypeKind.UUID, text);
        }
        String digits = body.replace("-", "");
        return new UUID(HexFormat.fromHexDigitsToLong(digits, 0, 16), HexFormat.fromHexDigitsToLong(digits, 16, 32));
    }

    static byte[] parseBytea(String text) {
        if (text.startsWith("\\x")) {
            try {
                return HexFormat.of().parseHex(text.substring(2).replaceAll("\\s", ""));
            } catch (IllegalArgumentException exception) {
                throw new WharfException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "invalid hexadecimal data: " + exception.getMessage(),
                        exception);
            }
        }
        OutputBuffer output = new OutputBuffer(text.length());
        int startIndex = 0;
        for (int escapeIndex = text.indexOf('\\'); escapeIndex >= 0; escapeIndex = text.indexOf('\\', startIndex)) {
            output.writeText(text.substring(startIndex, escapeIndex));
            if (text.startsWith("\\", escapeIndex + 1)) {
                output.writeByte('\\');
                startIndex = escapeIndex + 2;
            } else if (OCTAL_ESCAPE
                    .matcher(text)
                    .region(escapeIndex + 1, text.length())
                    .lookingAt()) {
                startIndex = escapeIndex + 4;
                output.writeByte(Integer.parseInt(text, escapeIndex + 1, startIndex, 8));
            } else {
                throw new WharfException(SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type bytea");
            }
        }
        output.writeText(text.substring(startIndex));
        return output.toByteArray();
    }
}
