package io.wharf.table.state;

import io.wharf.table.DeletionMask;
import io.wharf.table.encoding.RowIdSet;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A deletion mask in copy-on-write pages, so that a change copies the page table and only the pages that it touches. */
public final class PagedMask implements DeletionMask {
    public static final PagedMask EMPTY = new PagedMask(new long[0][], 0, null);

    private static final int WORDS_PER_PAGE = 64;
    private static final long[] ZERO_PAGE = new long[WORDS_PER_PAGE];

    private final long[][] pages;
    private final int deletedCount;
    private final @Nullable SharedPages shared;
    private final long heapBytes;

    /** A mask stops sharing once it differs from {@code origin} in half of its size, or it would retain the replaced pages. */
    private PagedMask(long[][] pages, int deletedCount, @Nullable SharedPages origin) {
        this.pages = pages;
        this.deletedCount = deletedCount;
        long changedBytes = origin == null || pages == origin.pages ? 0 : measurePages(pages, origin.pages);
        this.shared = origin != null && changedBytes <= origin.heapBytes / 2 ? origin : null;
        this.heapBytes = shared != null ? changedBytes : measurePages(pages, new long[0][]);
    }

    private static long measurePages(long[][] pages, long[][] excludedPages) {
        long wordCount = pages.length;
        for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
            long[] page = pages[pageIndex];
            wordCount += page == ZERO_PAGE || page == getPage(excludedPages, pageIndex) ? 0 : WORDS_PER_PAGE;
        }
        return wordCount * Long.BYTES;
    }

    /** Returns the size without {@link #findSharedPages}. */
    long getHeapBytes() {
        return heapBytes;
    }

    @Nullable
    SharedPages findSharedPages() {
        return shared;
    }

    /** Returns a mask that shares its pages with the equal results of other calls. */
    static PagedMask createFromPositions(RowIdSet positions) {
        Editor editor = EMPTY.createEditor();
        for (int slot = 0; slot < positions.getSlotCount(); slot++) {
            editor.setBits((int) positions.getWordIndex(slot) * Long.SIZE, positions.getWord(slot));
        }
        PagedMask mask = editor.build();
        if (mask.deletedCount == 0) {
            return mask;
        }
        SharedPages shared = SharedPages.internPages(mask.pages, mask.heapBytes);
        return new PagedMask(shared.pages, mask.deletedCount, shared);
    }

    public RowIdSet toPositions() {
        RowIdSet.Builder builder = new RowIdSet.Builder();
        for (int wordIndex = 0; wordIndex < pages.length * WORDS_PER_PAGE; wordIndex++) {
            builder.addWord(wordIndex, getWord(wordIndex));
        }
        return builder.build();
    }

    @Override
    public int getDeletedCount() {
        return deletedCount;
    }

    @Override
    public boolean isDeleted(int position) {
        return (getWord(position >>> 6) >>> position & 1) != 0;
    }

    @Override
    public long getWord(int wordIndex) {
        return getPage(pages, wordIndex / WORDS_PER_PAGE)[wordIndex % WORDS_PER_PAGE];
    }

    /** Returns the flags of the 64 positions from {@code position}, lowest bit first. */
    long getBits(int position) {
        long bits = getWord(position >>> 6) >>> position;
        return position % Long.SIZE == 0 ? bits : bits | getWord((position >>> 6) + 1) << -position;
    }

    @Override
    public int[] subtractMask(DeletionMask other) {
        if (other == this) {
            return new int[0];
        }
        long[][] otherPages = ((PagedMask) other).pages;
        IntArrayList positions = new IntArrayList(Math.max(0, deletedCount - other.getDeletedCount()));
        for (int pageIndex = 0; pageIndex < pages.length; pageIndex++) {
            long[] page = pages[pageIndex];
            long[] otherPage = getPage(otherPages, pageIndex);
            for (int offset = 0; page != otherPage && offset < WORDS_PER_PAGE; offset++) {
                int firstPosition = (pageIndex * WORDS_PER_PAGE + offset) * Long.SIZE;
                for (long bits = page[offset] & ~otherPage[offset]; bits != 0; bits &= bits - 1) {
                    positions.add(firstPosition + Long.numberOfTrailingZeros(bits));
                }
            }
        }
        return positions.size() == positions.elements().length ? positions.elements() : positions.toIntArray();
    }

    /**
     * Returns the union of this mask and {@code added}, given that {@code knownUnion} is the union of {@code knownMask} and
     * {@code added}. Only the pages in which this mask differs from {@code knownMask} are computed.
     */
    PagedMask unionIncrementally(PagedMask added, PagedMask knownMask, PagedMask knownUnion) {
        long[][] unionPages = new long[Math.max(pages.length, knownUnion.pages.length)][];
        int unionCount = knownUnion.deletedCount;
        for (int pageIndex = 0; pageIndex < unionPages.length; pageIndex++) {
            long[] page = getPage(pages, pageIndex);
            long[] knownPage = getPage(knownUnion.pages, pageIndex);
            unionPages[pageIndex] = knownPage;
            if (page != getPage(knownMask.pages, pageIndex)) {
                unionPages[pageIndex] = unionPages(page, getPage(added.pages, pageIndex));
                unionCount += countBits(unionPages[pageIndex]) - countBits(knownPage);
            }
        }
        return new PagedMask(unionPages, unionCount, shared);
    }

    private static long[] unionPages(long[] page, long[] addedPage) {
        if (addedPage == ZERO_PAGE) {
            return page;
        }
        long[] union = new long[WORDS_PER_PAGE];
        for (int offset = 0; offset < WORDS_PER_PAGE; offset++) {
            union[offset] = page[offset] | addedPage[offset];
        }
        return union;
    }

    private static int countBits(long[] page) {
        int bitCount = 0;
        for (long word : page) {
            bitCount += Long.bitCount(word);
        }
        return bitCount;
    }

    public Editor createEditor() {
        return new Editor(this);
    }

    private static long[] getPage(long[][] pages, int pageIndex) {
        return pageIndex < pages.length ? pages[pageIndex] : ZERO_PAGE;
    }

    /** Derives one mask from another. It must not be used after {@link #build}. */
    public static final class Editor {
        private final PagedMask original;
        private long[][] pages;
        private int deletedCount;

        private Editor(PagedMask original) {
            this.original = original;
            pages = original.pages;
            deletedCount = original.deletedCount;
        }

        /** Marks {@code position}, and returns false if it was marked already. */
        public boolean setPosition(int position) {
            int previousCount = deletedCount;
            setWordBits(position >>> 6, 1L << position);
            return deletedCount != previousCount;
        }

        public boolean isMarked(int position) {
            int wordIndex = position / Long.SIZE;
            return (getPage(pages, wordIndex / WORDS_PER_PAGE)[wordIndex % WORDS_PER_PAGE] >>> position & 1) != 0;
        }

        public void clearPosition(int position) {
            long[] page = getWritablePage(position / Long.SIZE / WORDS_PER_PAGE);
            int offset = position / Long.SIZE % WORDS_PER_PAGE;
            deletedCount -= (int) (page[offset] >>> position & 1);
            page[offset] &= ~(1L << position);
        }

        /** Marks {@code position + b} for each set bit {@code b} of {@code bits}. */
        void setBits(int position, long bits) {
            setWordBits(position >>> 6, bits << position);
            if (position % Long.SIZE != 0) {
                setWordBits((position >>> 6) + 1, bits >>> -position);
            }
        }

        public PagedMask build() {
            return pages == original.pages ? original : new PagedMask(pages, deletedCount, original.shared);
        }

        private void setWordBits(int wordIndex, long bits) {
            if (bits != 0) {
                long[] page = getWritablePage(wordIndex / WORDS_PER_PAGE);
                deletedCount += Long.bitCount(bits & ~page[wordIndex % WORDS_PER_PAGE]);
                page[wordIndex % WORDS_PER_PAGE] |= bits;
            }
        }

        private long[] getWritablePage(int pageIndex) {
            int pageCount = pages.length;
            if (pageIndex >= pageCount) {
                pages = Arrays.copyOf(pages, HashCommon.nextPowerOfTwo(pageIndex + 1));
                Arrays.fill(pages, pageCount, pages.length, ZERO_PAGE);
            } else if (pages == original.pages) {
                pages = pages.clone();
            }
            if (pages[pageIndex] == getPage(original.pages, pageIndex)) {
                pages[pageIndex] = pages[pageIndex].clone();
            }
            return pages[pageIndex];
        }
    }

    /** Returns the mask of the {@code count} positions from {@code start}. */
    public PagedMask sliceMask(int start, int count) {
        Editor editor = EMPTY.createEditor();
        for (int offset = 0; offset < count; offset += Long.SIZE) {
            editor.setBits(offset, getBits(start + offset) & (-1L >>> Math.max(0, offset + Long.SIZE - count)));
        }
        return editor.build();
    }
}
