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

    static boolean isValidText(byte[] bytes, int offset, int length) {
        int signBits = 0;
        for (int index = offset; index < offset + length; index++) {
            if (bytes[index] == 0) {
                return false;
            }
            signBits |= bytes[index];
        }
        return signBits >= 0 || isWellFormed(bytes, offset, length);
    }
}
