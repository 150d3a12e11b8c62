package io.wharf.data;

import java.nio.charset.StandardCharsets;

/**
 * The values of the one-byte type {@code "char"}, which are strings. The byte 0 is the empty string and an ASCII byte is its
 * character. A higher byte is a private-use character, so that strings have the order of the unsigned bytes. The first release also stored other characters.
 */
public final class InternalChars {
    private static final int HIGH_BYTE_BASE = 0x10FE00;

    private InternalChars() {}

    /** Returns the first UTF-8 byte of {@code text}, or the byte that an octal escape denotes. A value of the type is returned unchanged. */
    static String parseValue(String text) {
        return createValue(
                text.startsWith("\\") && text.matches("\\\\[0-7]{3}")
                        ? (byte) Integer.parseInt(text.substring(1), 8)
                        : getByte(text));
    }

    public static String createValue(byte code) {
        return code == 0 ? "" : Character.toString(code > 0 ? code : HIGH_BYTE_BASE + Byte.toUnsignedInt(code));
    }

    public static byte getByte(String value) {
        if (value.isEmpty()) {
            return 0;
        }
        int codePoint = value.codePointAt(0);
        return isHighByte(value)
                ? (byte) codePoint
                : Character.toString(codePoint).getBytes(StandardCharsets.UTF_8)[0];
    }

    public static String formatValue(String value) {
        return isHighByte(value) ? "\\%03o".formatted(getByte(value)) : value;
    }

    private static boolean isHighByte(String value) {
        return !value.isEmpty() && (value.codePointAt(0) & ~0x7F) == HIGH_BYTE_BASE + 0x80;
    }
}
