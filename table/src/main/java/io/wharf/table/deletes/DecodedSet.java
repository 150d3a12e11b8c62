package io.wharf.table.deletes;

import org.jspecify.annotations.Nullable;

/**
 * The loaded pages of one stored set. Pages are immutable and are only ever added, so readers need no lock, and can finish with an
 * instance that the cache has evicted.
 */
final class DecodedSet {
    final StoredSet set;
    final PageDirectory directory;
    final StoredSetCache.Slot slot;

    /** By page index. */
    final @Nullable Object[] pages;

    /** For a set of positions: the {@link SparseBitmap#getPage pages of the bitmaps}, each of 4,096 positions. */
    final long[] @Nullable [] bitmapPages;

    /** Guarded by the cache. */
    long heapBytes;

    DecodedSet(StoredSet set) {
        this.set = set;
        directory = set.decodeDirectory();
        pages = new Object[directory.getPageCount()];
        bitmapPages = new long[set.getBitmapPageCount()][];
        slot = new StoredSetCache.Slot();
    }

    /** Returns the page, after reading it if necessary. */
    Object loadPage(int pageIndex) {
        Object page = pages[pageIndex];
        while (page == null) {
            PageLoads loads = new PageLoads();
            loads.addPage(this, pageIndex);
            loads.loadPages();
            page = pages[pageIndex];
        }
        return page;
    }

    void loadAllPages() {
        PageLoads loads = new PageLoads();
        for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
            loads.addPage(this, pageIndex);
        }
        loads.loadPages();
    }
}
