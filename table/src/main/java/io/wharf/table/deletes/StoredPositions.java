package io.wharf.table.deletes;

import io.wharf.table.proto.StoredSetRecord;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A stored set of positions in one file. */
public final class StoredPositions extends StoredSet {
    private static final int POSITIONS_PER_BLOCK = SetPageEncoding.WORDS_PER_BLOCK * Long.SIZE;
    private static final int POSITIONS_PER_BITMAP_PAGE = SparseBitmap.WORDS_PER_PAGE * Long.SIZE;

    public StoredPositions(StoredSetCache cache, StoredSetRecord record) {
        super(cache, record);
    }

    /** Like {@link SparseBitmap#getWord}. A miss reads one page, or all of them if it continues a scan. */
    public long getWord(int wordIndex) {
        long[] @Nullable [] bitmapPages = openSet().bitmapPages;
        if (wordIndex >>> 6 >= bitmapPages.length) {
            return 0;
        }
        long[] page = bitmapPages[wordIndex >>> 6];
        return page != null ? SparseBitmap.readWord(page, wordIndex) : loadWord(wordIndex);
    }

    private long loadWord(int wordIndex) {
        DecodedSet decoded = openSet();
        if (wordIndex % SetPageEncoding.WORDS_PER_BLOCK == 0
                && (wordIndex == 0 || decoded.bitmapPages[(wordIndex >>> 6) - 1] != null)) {
            decoded.loadAllPages();
        }
        return ((SparseBitmap) decoded.loadPage(findPageOfWord(decoded, wordIndex))).getWord(wordIndex);
    }

    public void visitWords(SparseBitmap.WordVisitor visitor) {
        DecodedSet decoded = openSet();
        decoded.loadAllPages();
        for (int pageIndex = 0; pageIndex < decoded.pages.length; pageIndex++) {
            ((SparseBitmap) decoded.loadPage(pageIndex)).visitWords(visitor);
        }
    }

    @Override
    public long estimateDecodedBytes() {
        return Math.min(40L * size(), 9 * ((endValue - firstValue) / Long.SIZE + 2))
                + (long) Long.BYTES * getBitmapPageCount();
    }

    /** Returns those of {@code positions} that this set has, or null if that would need a read. */
    @Nullable
    SparseBitmap tryIntersect(SparseBitmap positions) {
        long[] @Nullable [] bitmapPages = openSet().bitmapPages;
        SparseBitmap.Editor common = SparseBitmap.EMPTY.createEditor();
        boolean[] lacksPage = {false};
        positions.visitWords((wordIndex, word) -> {
            if (wordIndex >>> 6 < bitmapPages.length) {
                long[] page = bitmapPages[wordIndex >>> 6];
                lacksPage[0] |= page == null;
                common.setWordBits(wordIndex, page == null ? 0 : word & SparseBitmap.readWord(page, wordIndex));
            }
        });
        return lacksPage[0] ? null : common.build();
    }

    @Override
    int getBitmapPageCount() {
        return (int) ((endValue - 1) / POSITIONS_PER_BITMAP_PAGE) + 1;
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
        // Readers reach the words without a lock or a final field.
        VarHandle.releaseFence();
        int endIndex = pageIndex + 1 == directory.getPageCount()
                ? decoded.bitmapPages.length
                : findFirstBitmapPage(directory, pageIndex + 1);
        for (int index = pageIndex == 0 ? 0 : findFirstBitmapPage(directory, pageIndex); index < endIndex; index++) {
            decoded.bitmapPages[index] = page.getPage(index);
        }
        decoded.pages[pageIndex] = page;
        return page.getHeapBytes();
    }

    /** Adds the page that {@link #getWord} needs to {@code loads}. */
    void requestWord(int wordIndex, PageLoads loads) {
        if (wordIndex >>> 6 < getBitmapPageCount()) {
            DecodedSet decoded = openSet();
            loads.addPage(decoded, findPageOfWord(decoded, wordIndex));
        }
    }

    // No block is divided between pages.

    private static int findFirstBitmapPage(PageDirectory directory, int pageIndex) {
        return (int) (directory.getFirstValue(pageIndex) & -POSITIONS_PER_BLOCK) / POSITIONS_PER_BITMAP_PAGE;
    }

    private static int findPageOfWord(DecodedSet decoded, int wordIndex) {
        return decoded.directory.findPageOfValue((long) wordIndex * Long.SIZE | (POSITIONS_PER_BLOCK - 1));
    }
}
