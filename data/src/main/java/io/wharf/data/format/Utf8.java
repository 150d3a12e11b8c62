package io.wharf.data.format;

import static com.google.common.base.Utf8.isWellFormed;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/** Decodes client text, which must be valid UTF-8 without NUL characters. */
public final class Utf8 {
    private static final long LOWEST_BITS = 0x0101010101010101L;
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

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

    static boolean isValidText(byte[] bytes, int offset, int length) {
        int end = offset + length;
        int signBits = 0;
        for (int index = skipAsciiWords(bytes, offset, end); index < end; index++) {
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
        // The sign bit of (value - 1) | value is clear only for ASCII other than NUL.
        for (; index <= end - Long.BYTES; index += Long.BYTES) {
            long word = (long) LONG_VIEW.get(bytes, index);
            if ((((word - LOWEST_BITS) | word) & (LOWEST_BITS << 7)) != 0) {
                break;
            }
        }
        return index;
    }
}
