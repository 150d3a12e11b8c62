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
    private static final int EXCEPTION_BITS = 16;

    /** The width is chosen from a sample. */
    private static final int MAX_SAMPLE_COUNT = 64;

    private final int[] distanceHistogram = new int[Long.SIZE + 2];
    private final int[] deltaHistogram = new int[Long.SIZE + 2];
    private long[] residuals = new long[0];
    private int[] exceptionIndexes = new int[0];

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
            exceptionIndexes = new int[count];
        }
        int rangeWidth = BitPacking.computeWidth(maximum - minimum);
        Arrays.fill(distanceHistogram, 0, rangeWidth + 2, 0);
        Arrays.fill(deltaHistogram, 0, rangeWidth + 2, 0);
        int sampleCount = 0;
        for (int index = start + 1; index < start + count; index += 1 + count / MAX_SAMPLE_COUNT) {
            long delta = values[index] - values[index - 1];
            distanceHistogram[BitPacking.computeWidth(values[index] - minimum)]++;
            // A negative delta is always an exception, and its magnitude is within the range.
            deltaHistogram[Math.min(rangeWidth + 1, BitPacking.computeWidth(delta))]++;
            sampleCount++;
        }
        Choice distances = chooseWidth(distanceHistogram, sampleCount, rangeWidth);
        Choice deltas = chooseWidth(deltaHistogram, sampleCount, rangeWidth);
        // Deltas take longer to decode.
        if (deltas.bitCount + sampleCount / 2 < distances.bitCount) {
            residuals[0] = 0;
            for (int index = 1; index < count; index++) {
                residuals[index] = values[start + index] - values[start + index - 1];
            }
            writeResiduals(DELTA_FLAG, deltas.width, values[start], count, writer);
        } else {
            for (int index = 0; index < count; index++) {
                residuals[index] = values[start + index] - minimum;
            }
            writeResiduals(0, distances.width, minimum, count, writer);
        }
    }

    /** The reader's buffer has an array, with {@link BitPacking#PADDING_BYTES} after the values. Of {@code count} values, it decodes those from {@code start} to before {@code end}. */
    static long[] readValues(ByteReader reader, int count, int start, int end) {
        int header = Byte.toUnsignedInt(reader.getBuffer().get());
        int width = header & ~DELTA_FLAG;
        boolean hasDeltas = (header & DELTA_FLAG) != 0;
        long base = reader.readSignedVarint();
        long[] values = new long[end - start];
        int offset = reader.skipBytes(BitPacking.computeByteCount(count, width));
        if (width > 0) {
            BitPacking.unpackRange(reader.getBuffer(), offset, width, start, values);
            base += hasDeltas ? BitPacking.sumValues(reader.getBuffer(), offset, width, 0, start) : 0;
        }
        int exceptionIndex = 0;
        for (long remainingCount = reader.readVarint(); remainingCount > 0; remainingCount--) {
            exceptionIndex += (int) reader.readVarint();
            long value = reader.readSignedVarint();
            if (exceptionIndex >= start && exceptionIndex < end) {
                values[exceptionIndex - start] = value;
            } else if (exceptionIndex < start && hasDeltas) {
                base += value
                        - BitPacking.sumValues(reader.getBuffer(), offset, width, exceptionIndex, exceptionIndex + 1);
            }
        }
        if (hasDeltas) {
            for (int index = 0; index < values.length; index++) {
                base += values[index];
                values[index] = base;
            }
        } else if (base != 0) {
            for (int index = 0; index < values.length; index++) {
                values[index] += base;
            }
        }
        return values;
    }

    private static Choice chooseWidth(int[] histogram, int count, int rangeWidth) {
        int bestWidth = Long.SIZE;
        long bestBitCount = (long) count * Long.SIZE;
        long exceptionBitCount = 0;
        for (int width = rangeWidth; width >= 0 && exceptionBitCount < bestBitCount; width--) {
            exceptionBitCount += (long) histogram[width + 1] * (width * 8 / 7 + EXCEPTION_BITS);
            long bitCount = (long) count * width + exceptionBitCount;
            if (width <= MAX_PACKED_WIDTH && bitCount < bestBitCount) {
                bestWidth = width;
                bestBitCount = bitCount;
            }
        }
        return new Choice(bestWidth, bestBitCount);
    }

    private void writeResiduals(int flag, int width, long base, int count, ByteWriter writer) {
        writer.writeByte(flag | width);
        writer.writeSignedVarint(base);
        if (width > 0) {
            BitPacking.packValues(residuals, 0, count, width, count, writer);
        }
        int exceptionCount = 0;
        for (int index = 0; width < Long.SIZE && index < count; index++) {
            if (residuals[index] >>> width != 0) {
                exceptionIndexes[exceptionCount++] = index;
            }
        }
        writer.writeVarint(exceptionCount);
        for (int exception = 0; exception < exceptionCount; exception++) {
            writer.writeVarint(exceptionIndexes[exception] - (exception == 0 ? 0 : exceptionIndexes[exception - 1]));
            writer.writeSignedVarint(residuals[exceptionIndexes[exception]]);
        }
    }
}
