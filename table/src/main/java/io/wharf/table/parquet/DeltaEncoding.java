package io.wharf.table.parquet;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.table.encoding.BitPacking;
import io.wharf.table.encoding.ByteReader;
import io.wharf.table.encoding.ByteWriter;
import java.nio.ByteBuffer;

/** Parquet's DELTA_BINARY_PACKED encoding, for values whose differences cannot overflow. */
final class DeltaEncoding {
    private static final int MINIBLOCK_SIZE = 256;
    private static final int MINIBLOCKS_PER_BLOCK = 4;
    private static final int BLOCK_SIZE = MINIBLOCK_SIZE * MINIBLOCKS_PER_BLOCK;
    private static final int MAX_RANGE_WIDTH = 56;

    private DeltaEncoding() {}

    /** Returns whether values of {@code typeWidth} bits between the bounds can be encoded. */
    static boolean canEncode(long minimum, long maximum, int typeWidth) {
        return BitPacking.computeWidth(maximum - minimum) <= Math.min(MAX_RANGE_WIDTH, typeWidth - 2);
    }

    /** Returns the mean width of the first miniblock of each block. */
    static double estimateWidth(long[] values, int count) {
        long widthSum = 0;
        int sampleCount = 0;
        for (int start = 1; start < count; start += BLOCK_SIZE) {
            long minimum = Long.MAX_VALUE;
            long maximum = Long.MIN_VALUE;
            for (int index = start; index < Math.min(count, start + MINIBLOCK_SIZE); index++) {
                minimum = Math.min(minimum, values[index] - values[index - 1]);
                maximum = Math.max(maximum, values[index] - values[index - 1]);
            }
            widthSum += BitPacking.computeWidth(maximum - minimum);
            sampleCount++;
        }
        return (double) widthSum / Math.max(1, sampleCount);
    }

    static void encodeValues(long[] values, int start, int end, ByteWriter writer) {
        writer.writeVarint(BLOCK_SIZE);
        writer.writeVarint(MINIBLOCKS_PER_BLOCK);
        writer.writeVarint(end - start);
        writer.writeSignedVarint(start < end ? values[start] : 0);
        long[] deltas = new long[BLOCK_SIZE];
        for (int blockStart = start + 1; blockStart < end; blockStart += BLOCK_SIZE) {
            encodeBlock(values, blockStart, Math.min(BLOCK_SIZE, end - blockStart), deltas, writer);
        }
    }

    /** Decodes the first {@code maxCount} values into {@code output}, skips the others, and returns the number of the former. */
    @CanIgnoreReturnValue
    static int decodeValues(ByteReader reader, int maxCount, long[] output) {
        int blockSize = (int) reader.readVarint();
        int miniblockCount = (int) reader.readVarint();
        int miniblockSize = blockSize / miniblockCount;
        int count = (int) reader.readVarint();
        output[0] = reader.readSignedVarint();
        ByteBuffer input = reader.getBuffer();
        for (int start = 1; start < count; ) {
            long minimumDelta = reader.readSignedVarint();
            int widthOffset = reader.skipBytes(miniblockCount);
            for (int miniblock = 0; miniblock < miniblockCount && start < count; miniblock++) {
                int width = input.get(widthOffset + miniblock);
                int offset = reader.skipBytes(BitPacking.computeByteCount(miniblockSize, width));
                if (start < maxCount) {
                    decodeMiniblock(
                            input, offset, width, minimumDelta, output, start, Math.min(miniblockSize, count - start));
                }
                start += miniblockSize;
            }
        }
        return Math.min(count, maxCount);
    }

    /** Returns the values at the first {@code count} of {@code indexes}, which ascend and may repeat. It stores no other value. */
    static long[] selectValues(ByteReader reader, int[] indexes, int count) {
        int blockSize = (int) reader.readVarint();
        int miniblockCount = (int) reader.readVarint();
        int miniblockSize = blockSize / miniblockCount;
        var _ = reader.readVarint();
        long value = reader.readSignedVarint();
        ByteBuffer input = reader.getBuffer();
        long[] output = new long[count];
        int rank = 0;
        while (rank < count && indexes[rank] == 0) {
            output[rank++] = value;
        }
        for (int start = 0; rank < count; ) {
            long minimumDelta = reader.readSignedVarint();
            int widthOffset = reader.skipBytes(miniblockCount);
            for (int miniblock = 0; miniblock < miniblockCount && rank < count; miniblock++, start += miniblockSize) {
                int width = input.get(widthOffset + miniblock);
                int offset = reader.skipBytes(BitPacking.computeByteCount(miniblockSize, width));
                for (int summedCount = 0; summedCount < miniblockSize && rank < count; ) {
                    int end = Math.min(miniblockSize, indexes[rank] - start);
                    value += minimumDelta * (end - summedCount)
                            + BitPacking.sumValues(input, offset, width, summedCount, end);
                    summedCount = end;
                    while (rank < count && indexes[rank] == start + end) {
                        output[rank++] = value;
                    }
                }
            }
        }
        return output;
    }

    private static void encodeBlock(long[] values, int start, int count, long[] deltas, ByteWriter writer) {
        long minimum = Long.MAX_VALUE;
        for (int index = 0; index < count; index++) {
            deltas[index] = values[start + index] - values[start + index - 1];
            minimum = Math.min(minimum, deltas[index]);
        }
        writer.writeSignedVarint(minimum);
        int[] widths = new int[MINIBLOCKS_PER_BLOCK];
        for (int miniblock = 0; miniblock < MINIBLOCKS_PER_BLOCK; miniblock++) {
            widths[miniblock] = subtractMinimum(
                    deltas, miniblock * MINIBLOCK_SIZE, Math.min(count, (miniblock + 1) * MINIBLOCK_SIZE), minimum);
            writer.writeByte(widths[miniblock]);
        }
        for (int first = 0; first < count; first += MINIBLOCK_SIZE) {
            BitPacking.packValues(
                    deltas,
                    first,
                    Math.min(count, first + MINIBLOCK_SIZE),
                    widths[first / MINIBLOCK_SIZE],
                    MINIBLOCK_SIZE,
                    writer);
        }
    }

    /** Returns the width of the differences. */
    private static int subtractMinimum(long[] deltas, int start, int end, long minimum) {
        long bits = 0;
        for (int index = start; index < end; index++) {
            deltas[index] -= minimum;
            bits |= deltas[index];
        }
        return BitPacking.computeWidth(bits);
    }

    private static void decodeMiniblock(
            ByteBuffer input, int offset, int width, long minimumDelta, long[] output, int start, int count) {
        BitPacking.unpackValues(input, offset, width, output, start, count);
        long value = output[start - 1];
        for (int index = 0; index < count; index++) {
            value += minimumDelta + output[start + index];
            output[start + index] = value;
        }
    }
}
