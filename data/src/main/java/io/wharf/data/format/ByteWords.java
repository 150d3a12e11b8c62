package io.wharf.data.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Tests 8 bytes of text at a time, which avoids a mispredicted branch at the end of each short field. */
public final class ByteWords {
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private ByteWords() {}

    /** The byte at {@code offset} is the lowest of the result. */
    public static long readWord(byte[] bytes, int offset) {
        return (long) LONG_VIEW.get(bytes, offset);
    }

    /** Returns a word whose lowest set bit is in the lowest byte of {@code word} that equals {@code value}, or 0. */
    public static long matchBytes(long word, int value) {
        long difference = word ^ repeatByte(value);
        return (difference - repeatByte(1)) & ~difference & repeatByte(0x80);
    }

    /** Returns whether the lowest {@code byteCount} bytes, at least 1, are ASCII other than NUL. */
    static boolean isAscii(long word, int byteCount) {
        return (((word - repeatByte(1)) | word) & repeatByte(0x80)) << (Long.SIZE - Byte.SIZE * byteCount) == 0;
    }

    /** Returns the decimal number in the lowest {@code byteCount} bytes, at least 1, or -1 unless all are digits. */
    static long parseDigits(long word, int byteCount) {
        long digits = (word ^ repeatByte('0')) << (Long.SIZE - Byte.SIZE * byteCount);
        if (((digits | (digits + repeatByte(6))) & repeatByte(0xF0)) != 0) {
            return -1;
        }
        long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF_00FF_00FF_00FFL;
        long quadruples = (pairs * 100 + (pairs >>> 16)) & 0x0000_FFFF_0000_FFFFL;
        return (quadruples * 10_000 + (quadruples >>> 32)) & 0xFFFF_FFFFL;
    }

    private static long repeatByte(int value) {
        return 0x0101010101010101L * value;
    }
}
