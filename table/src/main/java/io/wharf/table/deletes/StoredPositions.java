package io.wharf.table.deletes;

import io.wharf.table.proto.StoredSetRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A stored set of positions in one file. */
public final class StoredPositions extends StoredSet {
    private static final int POSITIONS_PER_BLOCK = SetPageEncoding.WORDS_PER_BLOCK * Long.SIZE;

    public StoredPositions(StoredSetCache cache, StoredSetRecord record) {
        super(cache, record);
    }

    /** Like {@link SparseBitmap#getWord}. A miss reads one page, or all of them if it continues a scan. */
    public long getWord(int wordIndex) {
        int blockIndex = wordIndex / SetPageEncoding.WORDS_PER_BLOCK;
        if (blockIndex >= getBlockCount()) {
            return 0;
        }
        SparseBitmap page = openSet().blocks[blockIndex];
        return (page != null ? page : loadWordPage(wordIndex)).getWord(wordIndex);
    }

    private SparseBitmap loadWordPage(int wordIndex) {
        DecodedSet decoded = openSet();
        int blockIndex = wordIndex / SetPageEncoding.WORDS_PER_BLOCK;
        if (wordIndex % SetPageEncoding.WORDS_PER_BLOCK == 0
                && (blockIndex == 0 || decoded.blocks[blockIndex - 1] != null)) {
            decoded.loadAllPages();
        }
        return (SparseBitmap) decoded.loadPage(findPageOfBlock(decoded, blockIndex));
    }

    public void visitWords(SparseBitmap.WordVisitor visitor) {
        DecodedSet decoded = openSet();
        decoded.loadAllPages();
        for (int pageIndex = 0; pageIndex < decoded.pages.length; pageIndex++) {
            ((SparseBitmap) decoded.loadPage(pageIndex)).visitWords(visitor);
        }
    }

    /** Returns those of {@code positions} that this set has, or null if that would need a read. */
    @Nullable
    SparseBitmap tryIntersect(SparseBitmap positions) {
        @Nullable SparseBitmap[] blocks = openSet().blocks;
        SparseBitmap.Editor common = SparseBitmap.EMPTY.createEditor();
        boolean[] lacksPage = {false};
        positions.visitWords((wordIndex, word) -> {
            int blockIndex = wordIndex / SetPageEncoding.WORDS_PER_BLOCK;
            SparseBitmap page = blockIndex < blocks.length ? blocks[blockIndex] : SparseBitmap.EMPTY;
            if (page == null) {
                lacksPage[0] = true;
            } else {
                common.setWordBits(wordIndex, word & page.getWord(wordIndex));
            }
        });
        return lacksPage[0] ? null : common.build();
    }

    @Override
    public long estimateDecodedBytes() {
        return Math.min(40L * size(), 9 * ((endValue - firstValue) / Long.SIZE + 2));
    }

    @Override
    int getBlockCount() {
        return (int) ((endValue - 1) / POSITIONS_PER_BLOCK) + 1;
    }

    @Override
    long decodePage(DecodedSet decoded, int pageIndex, ByteBuffer content) {
        PageDirectory directory = decoded.directory;
        SparseBitmap.Editor editor = SparseBitmap.EMPTY.createEditor();
        SetPageEncoding.readPage(
                content,
                directory.getFirstValue(pageIndex) >>> 6,
                (wordIndex, bits) -> editor.setWordBits((int) wordIndex, bits));
        SparseBitmap page = editor.build();
        Arrays.fill(
                decoded.blocks,
                pageIndex == 0 ? 0 : (int) (directory.getFirstValue(pageIndex) / POSITIONS_PER_BLOCK),
                pageIndex + 1 == directory.getPageCount()
                        ? decoded.blocks.length
                        : (int) (directory.getFirstValue(pageIndex + 1) / POSITIONS_PER_BLOCK),
                page);
        decoded.pages[pageIndex] = page;
        return page.getHeapBytes();
    }

    /** Adds the page that {@link #getWord} needs to {@code loads}. */
    void requestWord(int wordIndex, PageLoads loads) {
        int blockIndex = wordIndex / SetPageEncoding.WORDS_PER_BLOCK;
        if (blockIndex < getBlockCount()) {
            DecodedSet decoded = openSet();
            loads.addPage(decoded, findPageOfBlock(decoded, blockIndex));
        }
    }

    /** No block is divided between pages. */
    private static int findPageOfBlock(DecodedSet decoded, int blockIndex) {
        return decoded.directory.findPageOfValue((blockIndex + 1L) * POSITIONS_PER_BLOCK - 1);
    }
}
