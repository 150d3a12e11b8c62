package io.wharf.table.encoding;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Parquet's bit packing: values of one width, least significant bit first. Widths are at most 57, or exactly 64. */
public final class BitPacking {
    /** {@link #unpackValue} may read this many bytes beyond the last value. */
    public static final int PADDING_BYTES = Long.BYTES;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private BitPacking() {}

    public static int computeWidth(long maximum) {
        return Long.SIZE - Long.numberOfLeadingZeros(maximum);
    }

    public static int computeByteCount(int valueCount, int width) {
        return (int) Math.ceilDiv((long) valueCount * width, Byte.SIZE);
    }

    /** Writes the low {@code width} bits of the values in {@code [start, end)}, and then zeros up to {@code slotCount} values. */
    public static void packValues(long[] values, int start, int end, int width, int slotCount, ByteWriter writer) {
        packDistances(values, 0, start, end, width, slotCount, writer);
    }

    /** Like {@link #packValues}, for each value minus {@code base}. */
    public static void packDistances(
            long[] values, long base, int start, int end, int width, int slotCount, ByteWriter writer) {
        int byteCount = computeByteCount(slotCount, width);
        ByteBuffer output = writer.reserveBytes(byteCount + PADDING_BYTES);
        int offset = output.position();
        int endOffset = offset + byteCount;
        long mask = computeMask(width);
        long word = 0;
        int bitCount = 0;
        for (int index = start; index < end; index++) {
            long value = (values[index] - base) & mask;
            word |= value << bitCount;
            bitCount += width;
            if (bitCount >= Long.SIZE) {
                output.putLong(offset, word);
                offset += Long.BYTES;
                bitCount -= Long.SIZE;
                word = value >>> 1 >>> (width - bitCount - 1);
            }
        }
        for (; offset < endOffset; offset += Long.BYTES) {
            output.putLong(offset, word);
            word = 0;
        }
        output.position(endOffset);
    }

    /** Returns value number {@code index} of those that begin at byte {@code offset}. */
    public static long unpackValue(ByteBuffer input, int offset, int index, int width) {
        long bitOffset = (long) index * width;
        return input.getLong(offset + (int) (bitOffset >>> 3)) >>> (bitOffset & 7) & computeMask(width);
    }

    /** Stores the first {@code count} of the values that begin at byte {@code offset} in {@code output}, from {@code start}. */
    public static void unpackValues(ByteBuffer input, int offset, int width, long[] output, int start, int count) {
        unpackBits(input.array(), (long) Byte.SIZE * (input.arrayOffset() + offset), width, output, start, count);
    }

    /** Fills {@code output} with the values from number {@code start} on, of those that begin at byte {@code offset}. */
    public static void unpackRange(ByteBuffer input, int offset, int width, int start, long[] output) {
        unpackBits(
                input.array(),
                (long) Byte.SIZE * (input.arrayOffset() + offset) + (long) start * width,
                width,
                output,
                0,
                output.length);
    }

    private static void unpackBits(byte[] bytes, long firstBitOffset, int width, long[] output, int start, int count) {
        long mask = computeMask(width);
        long bitOffset = firstBitOffset;
        for (int index = start; index < start + count; index++) {
            output[index] = (long) LONGS.get(bytes, (int) (bitOffset >>> 3)) >>> (bitOffset & 7) & mask;
            bitOffset += width;
        }
    }

    /** Returns the sum of the values from number {@code start} to before {@code end}, of those that begin at byte {@code offset}. */
    public static long sumValues(ByteBuffer input, int offset, int width, int start, int end) {
        byte[] bytes = input.array();
        long mask = computeMask(width);
        long bitOffset = (long) Byte.SIZE * (input.arrayOffset() + offset) + (long) start * width;
        int remainingCount = width == 0 ? 0 : end - start;
        long sum = 0;
        // One load yields at least 57 bits.
        for (; width <= 19 && remainingCount >= 3; remainingCount -= 3, bitOffset += 3L * width) {
            long word = (long) LONGS.get(bytes, (int) (bitOffset >>> 3)) >>> (bitOffset & 7);
            sum += (word & mask) + (word >>> width & mask) + (word >>> (2 * width) & mask);
        }
        for (; remainingCount > 0; remainingCount--, bitOffset += width) {
            sum += (long) LONGS.get(bytes, (int) (bitOffset >>> 3)) >>> (bitOffset & 7) & mask;
        }
        return sum;
    }

    /** Writes the values as a single bit-packed run of the RLE hybrid encoding, which allows random access. */
    public static void writeRun(long[] values, int start, int end, int width, ByteWriter writer) {
        int groupCount = Math.ceilDiv(end - start, Byte.SIZE);
        writer.writeVarint((long) groupCount << 1 | 1);
        packValues(values, start, end, width, groupCount * Byte.SIZE, writer);
    }

    /** Skips a run of {@link #writeRun}, and returns the offset of its first value. */
    public static int skipRun(ByteReader reader, int width) {
        return reader.skipBytes((int) (reader.readVarint() >>> 1) * width);
    }

    private static long computeMask(int width) {
        return width == Long.SIZE ? -1 : (1L << width) - 1;
    }
}
