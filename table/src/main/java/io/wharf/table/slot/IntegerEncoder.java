package io.wharf.table.slot;

import com.google.common.math.LongMath;
import io.wharf.table.encoding.BitPacking;
import io.wharf.table.encoding.ByteWriter;
import java.util.Arrays;

/** Writes what {@link PackedIntegers} reads. All arithmetic wraps, as it does in the reader. One thread uses it. */
final class IntegerEncoder {
    /** Shorter sequences have no slope and no exceptions. */
    private static final int MIN_MODELED_COUNT = 16;

    private static final int SAMPLE_INTERVAL_COUNT = 8;

    /** The count of the exceptions, and the header of their values. */
    private static final int EXCEPTION_HEADER_BITS = 48;

    private final int[] countsByWidth = new int[Long.SIZE + 1];
    private final long[] sampleSlopes = new long[SAMPLE_INTERVAL_COUNT];
    private long[] residuals = {};
    private long[] exceptionIndexes = {};
    private long[] exceptionValues = {};

    /** Writes the first {@code count} of {@code values}. */
    void writeIntegers(long[] values, int count, ByteWriter output) {
        if (residuals.length < count) {
            residuals = new long[count];
            exceptionIndexes = new long[count];
            exceptionValues = new long[count];
        }
        if (count < MIN_MODELED_COUNT) {
            System.arraycopy(values, 0, residuals, 0, count);
            writeUnmodeled(residuals, count, output);
            return;
        }
        long origin = values[0];
        long factor = computeFactor(values, count);
        for (int index = 0; index < count; index++) {
            residuals[index] = values[index] - origin;
        }
        for (int index = 0; factor > 1 && index < count; index++) {
            residuals[index] /= factor;
        }
        long slope = chooseSlope(count);
        for (int index = 0; slope != 0 && index < count; index++) {
            residuals[index] -= PackedIntegers.applySlope(slope, index);
        }
        writeResiduals(count, origin, factor, slope, output);
    }

    /** Returns the greatest common divisor of the values' differences, such as that of timestamps in whole seconds. */
    private static long computeFactor(long[] values, int count) {
        long factor = 0;
        for (int index = 1; index < count && factor != 1; index++) {
            long difference = Math.abs(values[index] - values[0]);
            if (difference < 0) {
                return 1;
            } else if (factor == 0 || difference % factor != 0) {
                factor = LongMath.gcd(factor, difference);
            }
        }
        return Math.max(1, factor);
    }

    /** Returns the median slope of some intervals of the residuals, or 0 unless it predicts those better than a constant. */
    private long chooseSlope(int count) {
        int interval = (count - 1) / SAMPLE_INTERVAL_COUNT;
        for (int sample = 0; sample < SAMPLE_INTERVAL_COUNT; sample++) {
            sampleSlopes[sample] = residuals[(sample + 1) * interval] - residuals[sample * interval];
        }
        Arrays.sort(sampleSlopes);
        long lowRise = sampleSlopes[SAMPLE_INTERVAL_COUNT / 4];
        long highRise = sampleSlopes[SAMPLE_INTERVAL_COUNT * 3 / 4 - 1];
        if (lowRise <= 0 && highRise >= 0) {
            return 0;
        }
        long rise = residuals[count - 1] - residuals[0];
        long meanRise = rise / (count - 1) * interval;
        boolean hasRegularEnds = meanRise >= lowRise - interval && meanRise <= highRise + interval;
        return hasRegularEnds
                ? (rise << PackedIntegers.SLOPE_FRACTION_BITS) / (count - 1)
                : (sampleSlopes[SAMPLE_INTERVAL_COUNT / 2] << PackedIntegers.SLOPE_FRACTION_BITS) / interval;
    }

    private void writeResiduals(int count, long origin, long factor, long slope, ByteWriter output) {
        long pivot = findMedian(residuals[count / 4], residuals[count / 2], residuals[count * 3 / 4]);
        long minimum = pivot;
        long maximum = pivot;
        for (int index = 0; index < count; index++) {
            minimum = Math.min(minimum, residuals[index]);
            maximum = Math.max(maximum, residuals[index]);
        }
        int fullWidth = BitPacking.computeWidth(maximum - minimum);
        int inlierWidth =
                mayHaveOutliers(count, pivot, fullWidth) ? chooseInlierWidth(count, pivot, fullWidth) : Long.SIZE;
        int exceptionCount = 0;
        if (inlierWidth < Long.SIZE) {
            minimum = pivot;
            maximum = pivot;
            for (int index = 0; index < count; index++) {
                if (measureDistance(residuals[index], pivot) > inlierWidth) {
                    exceptionIndexes[exceptionCount] = index;
                    exceptionValues[exceptionCount++] = residuals[index];
                    residuals[index] = pivot;
                }
                minimum = Math.min(minimum, residuals[index]);
                maximum = Math.max(maximum, residuals[index]);
            }
        }
        boolean isLinear = slope != 0 || factor != 1;
        int width = chooseWidth(minimum, maximum);
        output.writeByte(Math.min(width, PackedIntegers.WIDTH_MASK)
                | (isLinear ? PackedIntegers.LINEAR_FLAG : 0)
                | (exceptionCount > 0 ? PackedIntegers.EXCEPTIONS_FLAG : 0));
        output.writeSignedVarint(origin + factor * minimum);
        if (isLinear) {
            output.writeVarint(factor);
            output.writeSignedVarint(slope);
        }
        BitPacking.packDistances(residuals, minimum, 0, count, width, count, output);
        if (exceptionCount > 0) {
            output.writeVarint(exceptionCount);
            BitPacking.packValues(
                    exceptionIndexes, 0, exceptionCount, BitPacking.computeWidth(count - 1), exceptionCount, output);
            for (int index = 0; index < exceptionCount; index++) {
                exceptionValues[index] -= minimum;
            }
            writeUnmodeled(exceptionValues, exceptionCount, output);
        }
    }

    /** Exceptions save nothing if many residuals need nearly the full width, which a sample shows. */
    private boolean mayHaveOutliers(int count, long pivot, int fullWidth) {
        int wideCount = 0;
        for (int sample = 0; sample < MIN_MODELED_COUNT; sample++) {
            wideCount += measureDistance(residuals[sample * count / MIN_MODELED_COUNT], pivot) >= fullWidth - 1 ? 1 : 0;
        }
        return wideCount < MIN_MODELED_COUNT / 4;
    }

    /** Returns the greatest distance from the pivot that is not an exception, in bits, or 64 if exceptions save nothing. */
    private int chooseInlierWidth(int count, long pivot, int fullWidth) {
        Arrays.fill(countsByWidth, 0);
        for (int index = 0; index < count; index++) {
            countsByWidth[measureDistance(residuals[index], pivot)]++;
        }
        int exceptionBits = fullWidth + BitPacking.computeWidth(count - 1);
        long leastBits = (long) count * fullWidth;
        int bestWidth = Long.SIZE;
        int exceptionCount = 0;
        for (int width = Long.SIZE - 1; width >= 0; width--) {
            exceptionCount += countsByWidth[width + 1];
            long sizeBits = (long) count * width + (long) exceptionCount * exceptionBits + EXCEPTION_HEADER_BITS;
            if (sizeBits < leastBits) {
                leastBits = sizeBits;
                bestWidth = width;
            }
        }
        return bestWidth;
    }

    private static void writeUnmodeled(long[] values, int count, ByteWriter output) {
        long minimum = count == 0 ? 0 : values[0];
        long maximum = minimum;
        for (int index = 1; index < count; index++) {
            minimum = Math.min(minimum, values[index]);
            maximum = Math.max(maximum, values[index]);
        }
        int width = chooseWidth(minimum, maximum);
        output.writeByte(Math.min(width, PackedIntegers.WIDTH_MASK));
        output.writeSignedVarint(minimum);
        BitPacking.packDistances(values, minimum, 0, count, width, count, output);
    }

    private static int chooseWidth(long minimum, long maximum) {
        int width = BitPacking.computeWidth(maximum - minimum);
        return width > PackedIntegers.MAX_UNALIGNED_WIDTH ? Long.SIZE : width;
    }

    /** Returns the width of the zigzag form of the difference. */
    private static int measureDistance(long value, long pivot) {
        long difference = value - pivot;
        return BitPacking.computeWidth((difference << 1) ^ (difference >> 63));
    }

    private static long findMedian(long first, long second, long third) {
        return Math.max(Math.min(first, second), Math.min(Math.max(first, second), third));
    }
}
