package io.wharf.data.format;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** Decodes client text, which must be valid UTF-8 without NUL characters. */
public final class Utf8 {
    private Utf8() {}

    /** Throws 22021 if the bytes are not valid text. */
    public static String decodeText(byte[] bytes, int offset, int length) {
        if (isAscii(bytes, offset, length)) {
            return new String(bytes, offset, length, StandardCharsets.ISO_8859_1);
        }
        try {
            String text = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes, offset, length))
                    .toString();
            if (text.indexOf('\0') >= 0) {
                throw new WharfException(
                        SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\": 0x00");
            }
            return text;
        } catch (CharacterCodingException exception) {
            throw new WharfException(
                    SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"", exception);
        }
    }

    /** Returns whether every byte is an ASCII character other than NUL. */
    static boolean isAscii(byte[] bytes, int offset, int length) {
        int signBits = 0;
        for (int index = offset; index < offset + length; index++) {
            signBits |= bytes[index] - 1;
        }
        return signBits >= 0;
    }
}
