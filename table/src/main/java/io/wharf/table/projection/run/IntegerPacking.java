package io.wharf.table.projection.run;

import io.wharf.table.encoding.BitPacking;
import io.wharf.table.encoding.ByteReader;
import io.wharf.table.encoding.ByteWriter;
import java.util.Arrays;

/**
 * Bit-packs integers as their distances from their minimum, or from their predecessor. The distances that exceed the chosen width follow
 * as exceptions, so that an outlier or the start of a series does not widen a whole page. One thread uses an instance.
 */
final class IntegerPacking {
    private static final int DELTA_FLAG = 0x80;
    private static final int MAX_PACKED_WIDTH = 57;

    /** The index of an exception, and the unused bits of its last byte. */
    private static final int EXCEPTION_BITS = 14;

    private final int[] distanceHistogram = new int[Long.SIZE + 1];
    private final int[] deltaHistogram = new int[Long.SIZE + 1];
    private long[] residuals = new long[0];

    private record Choice(int width, long bitCount) {}

    void writeValues(long[] values, int start, int count, ByteWriter writer) {
        long minimum = count == 0 ? 0 : values[start];
        long maximum = minimum;
        for (int index = start; index < start + count; index++) {
            minimum = Math.min(minimum, values[index]);
            maximum = Math.max(maximum, values[index]);
        }
        if (minimum == maximum) {
            writer.writeByte(0);
            writer.writeSignedVarint(minimum);
            writer.writeVarint(0);
            return;
        }
        if (residuals.length < count) {
            residuals = new long[count];
        }
        Arrays.fill(distanceHistogram, 0);
        Arrays.fill(deltaHistogram, 0);
        long previous = values[start];
        for (int index = 0; index < count; index++) {
            long value = values[start + index];
            residuals[index] = value - previous;
            distanceHistogram[BitPacking.computeWidth(value - minimum)]++;
            deltaHistogram[BitPacking.computeWidth(value - previous)]++;
            previous = value;
        }
        int rangeWidth = BitPacking.computeWidth(maximum - minimum);
        Choice distances = chooseWidth(distanceHistogram, count, rangeWidth);
        Choice deltas = chooseWidth(deltaHistogram, count, rangeWidth);
        if (deltas.bitCount < distances.bitCount) {
            writeResiduals(DELTA_FLAG, deltas.width, values[start], count, deltaHistogram, writer);
            return;
        }
        for (int index = 0; index < count; index++) {
            residuals[index] = values[start + index] - minimum;
        }
        writeResiduals(0, distances.width, minimum, count, distanceHistogram, writer);
    }

    /** The reader's buffer has an array, with {@link BitPacking#PADDING_BYTES} after the values. */
    static long[] readValues(ByteReader reader, int count) {
        int header = Byte.toUnsignedInt(reader.getBuffer().get());
        int width = header & ~DELTA_FLAG;
        long base = reader.readSignedVarint();
        long[] values = new long[count];
        if (width > 0) {
            int offset = reader.skipBytes(BitPacking.computeByteCount(count, width));
            BitPacking.unpackValues(reader.getBuffer(), offset, width, values, 0, count);
        }
        int exceptionIndex = 0;
        for (long remainingCount = reader.readVarint(); remainingCount > 0; remainingCount--) {
            exceptionIndex += (int) reader.readVarint();
            values[exceptionIndex] = reader.readSignedVarint();
        }
        if ((header & DELTA_FLAG) != 0) {
            for (int index = 0; index < count; index++) {
                base += values[index];
                values[index] = base;
            }
        } else if (base != 0) {
            for (int index = 0; index < count; index++) {
                values[index] += base;
            }
        }
        return values;
    }

    private static Choice chooseWidth(int[] histogram, int count, int rangeWidth) {
        int bestWidth = Long.SIZE;
        long bestBitCount = (long) count * Long.SIZE;
        long exceptionBitCount = 0;
        for (int width = Long.SIZE; width >= 0 && exceptionBitCount < bestBitCount; width--) {
            long bitCount = (long) count * width + exceptionBitCount;
            if (width <= MAX_PACKED_WIDTH && bitCount < bestBitCount) {
                bestWidth = width;
                bestBitCount = bitCount;
            }
            // A negative delta has all 64 bits, but its magnitude is within the range.
            exceptionBitCount += (long) histogram[width] * (Math.min(width, rangeWidth) * 8 / 7 + EXCEPTION_BITS);
        }
        return new Choice(bestWidth, bestBitCount);
    }

    private void writeResiduals(int flag, int width, long base, int count, int[] histogram, ByteWriter writer) {
        writer.writeByte(flag | width);
        writer.writeSignedVarint(base);
        if (width > 0) {
            BitPacking.packValues(residuals, 0, count, width, count, writer);
        }
        int exceptionCount = 0;
        for (int greaterWidth = width + 1; greaterWidth <= Long.SIZE; greaterWidth++) {
            exceptionCount += histogram[greaterWidth];
        }
        writer.writeVarint(exceptionCount);
        int previousIndex = 0;
        for (int index = 0; exceptionCount > 0; index++) {
            if (residuals[index] >>> width != 0) {
                writer.writeVarint(index - previousIndex);
                writer.writeSignedVarint(residuals[index]);
                previousIndex = index;
                exceptionCount--;
            }
        }
    }
}
