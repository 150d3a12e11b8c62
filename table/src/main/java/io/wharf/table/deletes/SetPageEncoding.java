package io.wharf.table.deletes;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.encoding.ByteReader;
import io.wharf.table.encoding.ByteWriter;
import io.wharf.table.encoding.RowIdSet;
import java.nio.ByteBuffer;

/**
 * The content of a page of a stored set: one block for each 65,536 consecutive values of which the set has any. Each block has the
 * shortest of three encodings. Values are relative to the page's first word, so the set can be shifted by whole words.
 */
final class SetPageEncoding {
    static final int WORDS_PER_BLOCK = 1024;

    private static final int GAPS = 0;
    private static final int RUNS = 1;
    private static final int WORDS = 2;
    private static final int KIND_BITS = 2;

    /** Receives words in ascending order. One word may arrive in several parts. */
    interface WordConsumer {
        void acceptWord(long wordIndex, long bits);
    }

    private SetPageEncoding() {}

    /** Appends the slots from {@code startSlot} to {@code endSlot - 1}, which are in one block, to a page that starts in {@code firstWordIndex}. */
    static void writeBlock(RowIdSet values, int startSlot, int endSlot, long firstWordIndex, ByteWriter output) {
        long startWordIndex = values.getWordIndex(startSlot);
        int wordCount = (int) (values.getWordIndex(endSlot - 1) - startWordIndex) + 1;
        int valueCount = 0;
        int runCount = 0;
        for (int slot = startSlot; slot < endSlot; slot++) {
            long word = values.getWord(slot);
            boolean continuesRun = slot > startSlot
                    && values.getWordIndex(slot - 1) + 1 == values.getWordIndex(slot)
                    && values.getWord(slot - 1) < 0;
            valueCount += Long.bitCount(word);
            runCount += Long.bitCount(word & ~(word << 1 | (continuesRun ? 1 : 0)));
        }
        // Most varints take one byte where these encodings compete with the words.
        int kind = Math.min(valueCount, 2 * runCount) >= wordCount * Long.BYTES * 7 / 8
                ? WORDS
                : valueCount <= 2 * runCount ? GAPS : RUNS;
        output.writeVarint(startWordIndex - firstWordIndex);
        output.writeVarint(
                (long) (kind == WORDS ? wordCount : kind == GAPS ? valueCount : runCount) << KIND_BITS | kind);
        if (kind == WORDS) {
            writeWords(values, startSlot, endSlot, output);
        } else {
            writeRuns(values, startSlot, endSlot, kind == RUNS, output);
        }
    }

    private static void writeWords(RowIdSet values, int startSlot, int endSlot, ByteWriter output) {
        int slot = startSlot;
        for (long wordIndex = values.getWordIndex(startSlot); slot < endSlot; wordIndex++) {
            output.reserveBytes(Long.BYTES)
                    .putLong(values.getWordIndex(slot) == wordIndex ? values.getWord(slot++) : 0);
        }
    }

    /** Writes the distance of each run from the end of the previous one. Without {@code hasLengths}, each value is a run. */
    private static void writeRuns(RowIdSet values, int startSlot, int endSlot, boolean hasLengths, ByteWriter output) {
        long runStart = -1;
        long runEnd = 0;
        for (int slot = startSlot; slot < endSlot; slot++) {
            long wordStart = (values.getWordIndex(slot) - values.getWordIndex(startSlot)) * Long.SIZE;
            for (long bits = values.getWord(slot); bits != 0; ) {
                int firstBit = Long.numberOfTrailingZeros(bits);
                int length = hasLengths ? Long.numberOfTrailingZeros(~(bits >>> firstBit)) : 1;
                bits &= ~(-1L >>> -length << firstBit);
                if (!hasLengths || runStart < 0 || wordStart + firstBit != runEnd) {
                    if (hasLengths && runStart >= 0) {
                        output.writeVarint(runEnd - runStart);
                    }
                    runStart = wordStart + firstBit;
                    output.writeVarint(runStart - runEnd);
                }
                runEnd = wordStart + firstBit + length;
            }
        }
        if (hasLengths) {
            output.writeVarint(runEnd - runStart);
        }
    }

    static void readPage(ByteBuffer content, long firstWordIndex, WordConsumer output) {
        ByteReader reader = new ByteReader(content);
        while (content.hasRemaining()) {
            long startWordIndex = firstWordIndex + reader.readVarint();
            long header = reader.readVarint();
            long itemCount = header >>> KIND_BITS;
            switch ((int) header & ((1 << KIND_BITS) - 1)) {
                case WORDS -> {
                    for (int offset = 0; offset < itemCount; offset++) {
                        output.acceptWord(startWordIndex + offset, content.getLong());
                    }
                }
                case GAPS -> readRuns(reader, itemCount, false, startWordIndex, output);
                case RUNS -> readRuns(reader, itemCount, true, startWordIndex, output);
                default ->
                    throw new WharfException(
                            SqlState.DATA_CORRUPTED, "a block of a stored set has the unknown header " + header);
            }
        }
    }

    private static void readRuns(
            ByteReader reader, long runCount, boolean hasLengths, long startWordIndex, WordConsumer output) {
        long value = startWordIndex * Long.SIZE;
        long wordIndex = startWordIndex;
        long word = 0;
        for (long runIndex = 0; runIndex < runCount; runIndex++) {
            value += reader.readVarint();
            for (long end = value + (hasLengths ? reader.readVarint() : 1); value < end; ) {
                if (value >>> 6 != wordIndex) {
                    output.acceptWord(wordIndex, word);
                    wordIndex = value >>> 6;
                    word = 0;
                }
                long length = Math.min(end - value, Long.SIZE - (value & 63));
                word |= -1L >>> -length << value;
                value += length;
            }
        }
        output.acceptWord(wordIndex, word);
    }
}
