package io.wharf.data.format;

import static com.google.common.base.Utf8.isWellFormed;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.nio.charset.StandardCharsets;

/** Decodes client text, which must be valid UTF-8 without NUL characters. */
public final class Utf8 {
    private Utf8() {}

    /** Throws 22021 if the bytes are not valid text. */
    public static String decodeText(byte[] bytes, int offset, int length) {
        if (!isValidText(bytes, offset, length)) {
            throw new WharfException(
                    SqlState.CHARACTER_NOT_IN_REPERTOIRE,
                    "invalid byte sequence for encoding \"UTF8\""
                            + (isWellFormed(bytes, offset, length) ? ": 0x00" : ""));
        }
        return new String(bytes, offset, length, StandardCharsets.UTF_8);
    }

    public static boolean isValidText(byte[] bytes, int offset, int length) {
        int end = offset + length;
        int index = skipAsciiWords(bytes, offset, end);
        if (index == end
                || (end - index < Long.BYTES
                        && index <= bytes.length - Long.BYTES
                        && ByteWords.isAscii(ByteWords.readWord(bytes, index), end - index))) {
            return true;
        }
        int signBits = 0;
        for (; index < end; index++) {
            if (bytes[index] == 0) {
                return false;
            }
            signBits |= bytes[index];
        }
        return signBits >= 0 || isWellFormed(bytes, offset, length);
    }

    /** Returns the offset of the first NUL in {@code [start, end)}, or {@code end}. */
    public static int findTerminator(byte[] bytes, int start, int end) {
        int index = skipAsciiWords(bytes, start, end);
        while (index < end && bytes[index] != 0) {
            index++;
        }
        return index;
    }

    private static int skipAsciiWords(byte[] bytes, int start, int end) {
        int index = start;
        while (index <= end - Long.BYTES && ByteWords.isAscii(ByteWords.readWord(bytes, index), Long.BYTES)) {
            index += Long.BYTES;
        }
        return index;
    }
}
