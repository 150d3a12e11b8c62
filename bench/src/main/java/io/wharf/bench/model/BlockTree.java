package io.wharf.bench.model;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Shipment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The blocks of one sequence and shape, each computed on first use. With them, the cost of checking a window is
 * logarithmic in its row count. Thread-safe.
 */
final class BlockTree {
    private static final int FAN_OUT_BITS = 2;
    private static final int FAN_OUT = 1 << FAN_OUT_BITS;

    /** The encoded blocks of one size, from {@code firstBlockIndex}. */
    private static final class Level {
        long[] words = {};
        int firstBlockIndex;
    }

    private final Dataset dataset;
    private final Shape shape;
    private final RowSequence sequence;
    private final int leafSize;
    private final int wordCount;
    private final List<Level> levels = new ArrayList<>(1);

    BlockTree(Dataset dataset, Shape shape, RowSequence sequence, int leafSize) {
        this.dataset = dataset;
        this.shape = shape;
        this.sequence = sequence;
        this.leafSize = leafSize;
        this.wordCount = Block.getWordCount(shape);
    }

    /** Requires that the range contains a whole leaf. */
    synchronized void visitRange(int startIndex, int endIndex, Selection.Visitor visitor) {
        int leafIndex = Math.ceilDiv(startIndex, leafSize);
        int leafEnd = endIndex / leafSize;
        sequence.visitRows(startIndex, leafIndex * leafSize, visitor);
        while (leafIndex < leafEnd) {
            int height = Integer.numberOfTrailingZeros(leafIndex | Integer.highestOneBit(leafEnd - leafIndex))
                    / FAN_OUT_BITS;
            visitSubtree(height, leafIndex >> (height * FAN_OUT_BITS), visitor);
            leafIndex += 1 << (height * FAN_OUT_BITS);
        }
        sequence.visitRows(leafEnd * leafSize, endIndex, visitor);
    }

    private void visitSubtree(int height, int blockIndex, Selection.Visitor visitor) {
        if (visitor.visitBlock(getBlock(height, blockIndex))) {
            return;
        }
        if (height == 0) {
            sequence.visitRows(blockIndex * leafSize, (blockIndex + 1) * leafSize, visitor);
            return;
        }
        for (int child = 0; child < FAN_OUT; child++) {
            visitSubtree(height - 1, blockIndex * FAN_OUT + child, visitor);
        }
    }

    private Block getBlock(int height, int blockIndex) {
        Level level = extendLevel(height, blockIndex);
        int offset = (blockIndex - level.firstBlockIndex) * wordCount;
        Block block = new Block();
        if (level.words[offset] != 0) {
            block.readWords(level.words, offset, wordCount);
            return block;
        }
        if (height == 0) {
            Shipment row = new Shipment(dataset);
            sequence.visitRows(
                    blockIndex * leafSize,
                    (blockIndex + 1) * leafSize,
                    position -> block.addRow(dataset, shape, row, position));
        } else {
            for (int child = 0; child < FAN_OUT; child++) {
                block.addBlock(getBlock(height - 1, blockIndex * FAN_OUT + child));
            }
        }
        block.writeWords(level.words, offset, wordCount);
        return block;
    }

    /** Returns a level with capacity for {@code blockIndex}. Growth frees the blocks whose rows the sequence has dropped. */
    private Level extendLevel(int height, int blockIndex) {
        while (levels.size() <= height) {
            levels.add(new Level());
        }
        Level level = levels.get(height);
        if ((blockIndex - level.firstBlockIndex) * wordCount >= level.words.length) {
            int firstBlockIndex = (sequence.getFirstIndex() / leafSize) >> (height * FAN_OUT_BITS);
            int blockCount = (blockIndex - firstBlockIndex) * 5 / 4 + 1;
            int offset = Math.min(level.words.length, (firstBlockIndex - level.firstBlockIndex) * wordCount);
            level.words = Arrays.copyOfRange(level.words, offset, offset + blockCount * wordCount);
            level.firstBlockIndex = firstBlockIndex;
        }
        return level;
    }
}
