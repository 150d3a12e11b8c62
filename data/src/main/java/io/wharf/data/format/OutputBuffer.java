package io.wharf.data.format;

import io.wharf.common.ArrayLengths;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growable byte array to which values are appended. Binary integers are big-endian. */
public final class OutputBuffer {
    private static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private byte[] bytes;
    private int size;

    public OutputBuffer(int initialCapacity) {
        bytes = new byte[initialCapacity];
    }

    /** Returns the backing array, which the next write may replace. */
    public byte[] getBytes() {
        return bytes;
    }

    public int size() {
        return size;
    }

    public void truncate(int newSize) {
        size = newSize;
    }

    public void writeByte(int value) {
        reserveBytes(1);
        bytes[size++] = (byte) value;
    }

    public void writeShort(int value) {
        reserveBytes(Short.BYTES);
        bytes[size++] = (byte) (value >> 8);
        bytes[size++] = (byte) value;
    }

    public void writeInt(int value) {
        reserveBytes(Integer.BYTES);
        INT_VIEW.set(bytes, size, value);
        size += Integer.BYTES;
    }

    public void writeLong(long value) {
        reserveBytes(Long.BYTES);
        LONG_VIEW.set(bytes, size, value);
        size += Long.BYTES;
    }

    /** Overwrites the four bytes at {@code offset}. */
    public void setInt(int offset, int value) {
        INT_VIEW.set(bytes, offset, value);
    }

    public void writeBytes(byte[] source) {
        writeBytes(source, 0, source.length);
    }

    public void writeBytes(byte[] source, int offset, int length) {
        reserveBytes(length);
        System.arraycopy(source, offset, bytes, size, length);
        size += length;
    }

    /** Writes {@code text} as UTF-8. */
    public void writeText(String text) {
        writeBytes(text.getBytes(StandardCharsets.UTF_8));
    }

    /** Writes the decimal digits of the non-negative {@code value}, padded with zeros to {@code minDigitCount}. */
    public void writeDigits(long value, int minDigitCount) {
        int digitCount = 1;
        for (long bound = 10; digitCount < 19 && value >= bound; bound *= 10) {
            digitCount++;
        }
        digitCount = Math.max(digitCount, minDigitCount);
        reserveBytes(digitCount);
        long remainder = value;
        for (int index = size + digitCount - 1; index >= size; index--) {
            bytes[index] = (byte) ('0' + remainder % 10);
            remainder /= 10;
        }
        size += digitCount;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    @Override
    public String toString() {
        return new String(bytes, 0, size, StandardCharsets.UTF_8);
    }

    private void reserveBytes(int count) {
        if (count > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, ArrayLengths.chooseLength((long) size + count, bytes.length * 2L));
        }
    }
}
