package io.wharf.table.cache;

import io.wharf.table.encoding.ByteRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Converts between byte ranges of an object and the indexes of its aligned blocks. */
final class Blocks {
    static final int BLOCK_BYTES = ObjectTrailer.BLOCK_BYTES;

    private Blocks() {}

    static int countBlocks(long sizeBytes) {
        return Math.toIntExact(Math.ceilDiv(sizeBytes, BLOCK_BYTES));
    }

    static long countBytes(BitSet blocks) {
        return (long) blocks.cardinality() * BLOCK_BYTES;
    }

    static int getIndex(long offset) {
        return (int) (offset / BLOCK_BYTES);
    }

    /** Returns the bytes of the blocks from {@code startIndex} to before {@code endIndex}. An object's last block may be short. */
    static ByteRange getRange(int startIndex, int endIndex, long objectBytes) {
        return ByteRange.createRange(
                (long) startIndex * BLOCK_BYTES, Math.min(objectBytes, (long) endIndex * BLOCK_BYTES));
    }

    /** Returns the blocks that {@code ranges} overlap. */
    static BitSet selectBlocks(List<ByteRange> ranges) {
        BitSet blocks = new BitSet();
        for (ByteRange range : ranges) {
            if (range.length() > 0) {
                blocks.set(getIndex(range.offset()), countBlocks(range.getEndOffset()));
            }
        }
        return blocks;
    }

    /** Returns the runs of adjacent {@code blocks}, each of at most {@code maxBlockCount}. */
    static List<ByteRange> listRuns(BitSet blocks, int maxBlockCount, long objectBytes) {
        List<ByteRange> runs = new ArrayList<>();
        for (int start = blocks.nextSetBit(0); start >= 0; ) {
            int end = start + Math.min(maxBlockCount, blocks.nextClearBit(start) - start);
            runs.add(getRange(start, end, objectBytes));
            start = blocks.nextSetBit(end);
        }
        return runs;
    }

    /** Returns the block at {@code index} of {@code content}, which starts at a block boundary. */
    static ByteBuffer sliceBlock(ByteBuffer content, int index) {
        return content.slice(index * BLOCK_BYTES, Math.min(BLOCK_BYTES, content.limit() - index * BLOCK_BYTES));
    }

    /** Copies the bytes that two buffers have in common. Each offset is that of the buffer's index 0 in the object. */
    static void copyOverlap(ByteBuffer source, long sourceOffset, ByteBuffer target, long targetOffset) {
        long offset = Math.max(sourceOffset, targetOffset);
        long endOffset = Math.min(sourceOffset + source.limit(), targetOffset + target.limit());
        target.put((int) (offset - targetOffset), source, (int) (offset - sourceOffset), (int) (endOffset - offset));
    }
}
