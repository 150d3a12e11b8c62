package io.wharf.table.slot;

import io.wharf.table.encoding.BitPacking;
import io.wharf.table.encoding.ByteReader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A short sequence of integers, any of which is decoded without the others. Value {@code i} is {@code base + factor * (slope * i +
 * residual)}. The residuals are bit-packed, and the few that would widen the others are exceptions.
 */
final class PackedIntegers {
    /** A width of this value stands for 64. */
    static final int WIDTH_MASK = 0x3F;

    static final int LINEAR_FLAG = 0x40;
    static final int EXCEPTIONS_FLAG = 0x80;
    static final int MAX_UNALIGNED_WIDTH = 57;
    static final int SLOPE_FRACTION_BITS = 8;

    private final ByteBuffer content;
    private final int count;
    private final int width;
    private final long base;
    private final long factor;
    private final long slope;
    private final int residualsOffset;
    private final int exceptionIndexesOffset;
    private final @Nullable PackedIntegers exceptions;

    /** Moves {@code reader} past a sequence of {@code count} values. */
    PackedIntegers(ByteReader reader, int count) {
        this.count = count;
        content = reader.getBuffer();
        int header = content.get();
        width = (header & WIDTH_MASK) == WIDTH_MASK ? Long.SIZE : header & WIDTH_MASK;
        base = reader.readSignedVarint();
        factor = (header & LINEAR_FLAG) == 0 ? 1 : reader.readVarint();
        slope = (header & LINEAR_FLAG) == 0 ? 0 : reader.readSignedVarint();
        residualsOffset = reader.skipBytes(BitPacking.computeByteCount(count, width));
        int exceptionCount = (header & EXCEPTIONS_FLAG) == 0 ? 0 : (int) reader.readVarint();
        exceptionIndexesOffset =
                reader.skipBytes(BitPacking.computeByteCount(exceptionCount, BitPacking.computeWidth(count - 1)));
        exceptions = exceptionCount == 0 ? null : new PackedIntegers(reader, exceptionCount);
    }

    static long applySlope(long slope, int index) {
        return (slope * index) >> SLOPE_FRACTION_BITS;
    }

    long getValue(int index) {
        return base + factor * (applySlope(slope, index) + getResidual(index));
    }

    /** Returns the first index whose value is at least {@code value}, or the count, given that the values ascend. */
    int findFirstIndex(long value) {
        int low = 0;
        int high = count;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getValue(middle) < value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private long getResidual(int index) {
        if (exceptions != null) {
            int indexWidth = BitPacking.computeWidth(count - 1);
            for (int low = 0, high = exceptions.count; low < high; ) {
                int middle = (low + high) >>> 1;
                long exceptionIndex = unpackValue(exceptionIndexesOffset, middle, indexWidth);
                if (exceptionIndex == index) {
                    return exceptions.getValue(middle);
                } else if (exceptionIndex < index) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
        }
        return unpackValue(residualsOffset, index, width);
    }

    /** The content has no padding, so its last values are read by byte. */
    private long unpackValue(int offset, int index, int valueWidth) {
        long bitOffset = (long) index * valueWidth;
        int byteOffset = offset + (int) (bitOffset >>> 3);
        if (byteOffset + Long.BYTES <= content.limit()) {
            return BitPacking.unpackValue(content, offset, index, valueWidth);
        }
        long word = 0;
        for (int position = content.limit() - 1; position >= byteOffset; position--) {
            word = word << Byte.SIZE | Byte.toUnsignedLong(content.get(position));
        }
        return word >>> (bitOffset & 7) & ~(-1L << valueWidth);
    }
}
