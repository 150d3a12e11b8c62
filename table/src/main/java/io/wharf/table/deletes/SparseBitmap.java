package io.wharf.table.deletes;

import com.google.common.primitives.Ints;
import io.wharf.table.encoding.RowIdSet;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of positions, in copy-on-write pages of 64 words. It finds any word in constant time. A small set omits its empty
 * pages and a sparse page its zero words, while dense ones are plain arrays, which are several times faster. Compared by content.
 */
public final class SparseBitmap {
    static final int WORDS_PER_PAGE = 64;
    private static final int PAGES_PER_GROUP = 32;
    private static final int MIN_DENSE_WORD_COUNT = 16;
    private static final int MIN_DENSE_PAGE_COUNT = 24;

    /** The array header, and the reference to the array. */
    private static final int PAGE_OVERHEAD_BYTES = 24;

    private static final long[] EMPTY_PAGE = {0};
    private static final long[][] NO_PAGES = {};
    private static final long[] NO_STAMPS = {};
    private static final AtomicLong LAST_STAMP = new AtomicLong();

    public static final SparseBitmap EMPTY = new SparseBitmap(null, NO_PAGES, NO_STAMPS, 0, 0, 0);

    /** Receives the non-zero words of a set in ascending order. */
    public interface WordVisitor {
        void visitWord(int wordIndex, long word);
    }

    /** For each 32 pages: the number of earlier non-empty pages in the upper half, and a flag for each non-empty page in the lower. */
    private final long @Nullable [] groups;

    /**
     * By page index; or with {@link #groups}, {@link #EMPTY_PAGE} and then the non-empty pages. A page has all 64 words, or else a word of flags
     * for its non-zero words and then those.
     */
    private final long[][] pages;

    /**
     * Without {@link #groups}: for each 32 pages, a number that only sets with the same such pages share. A difference skips those, since
     * two versions of a mask mostly differ in a page or two.
     */
    private final long[] stamps;

    private final int size;
    private final int pageCount;
    private final long pageBytes;

    private SparseBitmap(
            long @Nullable [] groups, long[][] pages, long[] stamps, int size, int pageCount, long pageBytes) {
        this.stamps = stamps;
        this.groups = groups;
        this.pages = pages;
        this.size = size;
        this.pageCount = pageCount;
        this.pageBytes = pageBytes;
    }

    public static SparseBitmap createFromSet(RowIdSet positions) {
        Editor editor = EMPTY.createEditor();
        for (int slot = 0; slot < positions.getSlotCount(); slot++) {
            editor.setWordBits((int) positions.getWordIndex(slot), positions.getWord(slot));
        }
        return editor.build();
    }

    public RowIdSet toSet() {
        RowIdSet.Builder builder = new RowIdSet.Builder();
        visitWords(builder::addWord);
        return builder.build();
    }

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public long getHeapBytes() {
        return isEmpty() ? 0 : pageBytes + measureTables();
    }

    /** Returns the heap without the pages that {@code other} has too. */
    public long measureUnsharedBytes(SparseBitmap other) {
        long sizeBytes = pages == other.pages ? 0 : measureTables();
        for (int pageIndex = findNextPage(0); pageIndex >= 0; pageIndex = findNextPage(pageIndex + 1)) {
            sizeBytes += getPage(pageIndex) == other.getPage(pageIndex) ? 0 : measurePage(getPage(pageIndex));
        }
        return sizeBytes;
    }

    public boolean contains(int position) {
        return (getWord(position >>> 6) >>> position & 1) != 0;
    }

    /** Returns the flags of the 64 positions from {@code wordIndex * 64}, lowest bit first. */
    public long getWord(int wordIndex) {
        return readWord(getPage(wordIndex >>> 6), wordIndex);
    }

    public void visitWords(WordVisitor visitor) {
        visitDifference(EMPTY, visitor);
    }

    /** Visits the positions that {@code other} lacks, and skips the pages that both share. */
    public void visitDifference(SparseBitmap other, WordVisitor visitor) {
        if (groups == null && other.groups == null) {
            long[][] otherPages = other.pages;
            for (int groupIndex = 0; groupIndex < stamps.length; groupIndex++) {
                if (groupIndex < other.stamps.length && stamps[groupIndex] == other.stamps[groupIndex]) {
                    continue;
                }
                int endIndex = Math.min(pages.length, (groupIndex + 1) * PAGES_PER_GROUP);
                for (int pageIndex = groupIndex * PAGES_PER_GROUP; pageIndex < endIndex; pageIndex++) {
                    long[] otherPage = pageIndex < otherPages.length ? otherPages[pageIndex] : EMPTY_PAGE;
                    if (pages[pageIndex] != otherPage) {
                        visitPageDifference(pageIndex, pages[pageIndex], otherPage, visitor);
                    }
                }
            }
            return;
        }
        for (int pageIndex = findNextPage(0); pageIndex >= 0; pageIndex = findNextPage(pageIndex + 1)) {
            visitPageDifference(pageIndex, getPage(pageIndex), other.getPage(pageIndex), visitor);
        }
    }

    private static void visitPageDifference(int pageIndex, long[] page, long[] otherPage, WordVisitor visitor) {
        long flags = page == otherPage ? 0 : getWordFlags(page);
        if (flags != 0 && page.length == WORDS_PER_PAGE && otherPage.length == WORDS_PER_PAGE) {
            flags = 0;
            for (int offset = 0; offset < WORDS_PER_PAGE; offset++) {
                if (page[offset] != otherPage[offset]) {
                    flags |= 1L << offset;
                }
            }
        }
        for (; flags != 0; flags &= flags - 1) {
            int offset = Long.numberOfTrailingZeros(flags);
            long word = readWord(page, offset) & ~readWord(otherPage, offset);
            if (word != 0) {
                visitor.visitWord(pageIndex * WORDS_PER_PAGE + offset, word);
            }
        }
    }

    public SparseBitmap subtract(SparseBitmap other) {
        if (other.isEmpty() || other.pages == pages) {
            return other.isEmpty() ? this : EMPTY;
        }
        Editor editor = EMPTY.createEditor();
        visitDifference(other, editor::setWordBits);
        return editor.build();
    }

    /** It takes time in the size of the smaller set. */
    public SparseBitmap union(SparseBitmap other) {
        if (size < other.size) {
            return other.union(this);
        }
        Editor editor = createEditor();
        other.visitWords(editor::setWordBits);
        return editor.build();
    }

    /**
     * Returns the union of this set and {@code added}, given that {@code knownUnion} is the union of {@code known} and {@code added}.
     * Only the pages in which this set differs from {@code known} are visited.
     */
    public SparseBitmap unionIncrementally(SparseBitmap added, SparseBitmap known, SparseBitmap knownUnion) {
        Editor editor = knownUnion.createEditor();
        known.visitDifference(
                this, (wordIndex, word) -> editor.clearWordBits(wordIndex, word & ~added.getWord(wordIndex)));
        visitDifference(known, editor::setWordBits);
        return editor.build();
    }

    public Editor createEditor() {
        return new Editor(this);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SparseBitmap bitmap
                && size == bitmap.size
                && subtract(bitmap).isEmpty();
    }

    /** Sums of these hashes tell collections of sets apart, which a linear hash would not. */
    @Override
    public int hashCode() {
        long[] hash = {size};
        visitWords((wordIndex, word) -> hash[0] = HashCommon.murmurHash3(HashCommon.mix(hash[0] + wordIndex) ^ word));
        return Long.hashCode(hash[0]);
    }

    private long measureTables() {
        return 4L * PAGE_OVERHEAD_BYTES
                + (long) Long.BYTES * (groups == null ? pages.length - pageCount + stamps.length : groups.length);
    }

    private static long measurePage(long[] page) {
        return page == EMPTY_PAGE ? 0 : PAGE_OVERHEAD_BYTES + (long) Long.BYTES * page.length;
    }

    long[] getPage(int pageIndex) {
        if (groups == null) {
            return pageIndex < pages.length ? pages[pageIndex] : EMPTY_PAGE;
        }
        int groupIndex = pageIndex >>> 5;
        long group = groupIndex < groups.length ? groups[groupIndex] : 0;
        int flags = (int) group << ~pageIndex;
        return pages[((int) (group >>> 32) + Integer.bitCount(flags)) & (flags >> 31)];
    }

    /** Only the lowest 6 bits of {@code offset} count. It does not branch on the flags, which are unpredictable. */
    static long readWord(long[] page, int offset) {
        if (page.length == WORDS_PER_PAGE) {
            return page[offset & (WORDS_PER_PAGE - 1)];
        }
        long flags = page[0] << ~offset;
        return page[Long.bitCount(flags)] & (flags >> 63);
    }

    /** Returns flags for at least the non-zero words. */
    private static long getWordFlags(long[] page) {
        return page.length == WORDS_PER_PAGE ? -1L : page[0];
    }

    /** Returns the first non-empty page from {@code pageIndex}, or -1. */
    private int findNextPage(int pageIndex) {
        if (groups == null) {
            int index = pageIndex;
            while (index < pages.length && pages[index] == EMPTY_PAGE) {
                index++;
            }
            return index < pages.length ? index : -1;
        }
        int ignoredFlags = ~(-1 << pageIndex);
        for (int groupIndex = pageIndex >>> 5; groupIndex < groups.length; groupIndex++, ignoredFlags = 0) {
            int flags = (int) groups[groupIndex] & ~ignoredFlags;
            if (flags != 0) {
                return groupIndex * PAGES_PER_GROUP + Integer.numberOfTrailingZeros(flags);
            }
        }
        return -1;
    }

    /** Derives one set from another. Not thread-safe. */
    public static final class Editor {

        private final SparseBitmap original;

        /** All 64 words of the first changed page. Most edits change no other, and so need no table. */
        private long @Nullable [] firstChangedPage;

        private int firstChangedIndex = -1;
        /** The same for each further changed page, by page index. */
        private long[] @Nullable [] changedPages = NO_PAGES;

        private final IntArrayList changedIndexes = new IntArrayList(0);

        private int size;

        private Editor(SparseBitmap original) {
            this.original = original;
            size = original.size;
        }

        public int size() {
            return size;
        }

        /** Returns the heap that {@link #build} would release. */
        public long getHeapBytes() {
            return (long) Long.BYTES * (changedIndexes.size() * WORDS_PER_PAGE + changedPages.length);
        }

        public long getWord(int wordIndex) {
            long[] page = findChangedPage(wordIndex >>> 6);
            return page == null ? original.getWord(wordIndex) : page[wordIndex % WORDS_PER_PAGE];
        }

        public void setWordBits(int wordIndex, long bits) {
            long addedBits = bits & ~getWord(wordIndex);
            if (addedBits != 0) {
                getWritablePage(wordIndex >>> 6)[wordIndex % WORDS_PER_PAGE] |= addedBits;
                size += Long.bitCount(addedBits);
            }
        }

        public void clearWordBits(int wordIndex, long bits) {
            long removedBits = bits & getWord(wordIndex);
            if (removedBits != 0) {
                getWritablePage(wordIndex >>> 6)[wordIndex % WORDS_PER_PAGE] &= ~removedBits;
                size -= Long.bitCount(removedBits);
            }
        }

        /** The result may have the editor's pages, so no edit may follow. */
        public SparseBitmap build() {
            if (changedIndexes.isEmpty() || size == 0) {
                return size == 0 ? EMPTY : original;
            }
            long[][] pages = copyPageTable();
            int pageCount = original.pageCount;
            long pageBytes = original.pageBytes;
            for (int index = 0; index < changedIndexes.size(); index++) {
                int pageIndex = changedIndexes.getInt(index);
                long[] page = compressPage(Objects.requireNonNull(findChangedPage(pageIndex)));
                pageCount += (page == EMPTY_PAGE ? 0 : 1) - (pages[pageIndex] == EMPTY_PAGE ? 0 : 1);
                pageBytes += measurePage(page) - measurePage(pages[pageIndex]);
                pages[pageIndex] = page;
            }
            if (pageCount >= MIN_DENSE_PAGE_COUNT || pageCount == pages.length) {
                return new SparseBitmap(null, pages, createStamps(pages.length), size, pageCount, pageBytes);
            }
            long[] groups = new long[Math.ceilDiv(pages.length, PAGES_PER_GROUP)];
            long[][] usedPages = new long[pageCount + 1][];
            usedPages[0] = EMPTY_PAGE;
            for (int pageIndex = 0, rank = 0; pageIndex < pages.length; pageIndex++) {
                if (pageIndex % PAGES_PER_GROUP == 0) {
                    groups[pageIndex / PAGES_PER_GROUP] = (long) rank << 32;
                }
                if (pages[pageIndex] != EMPTY_PAGE) {
                    groups[pageIndex / PAGES_PER_GROUP] |= 1L << (pageIndex % PAGES_PER_GROUP);
                    usedPages[++rank] = pages[pageIndex];
                }
            }
            return new SparseBitmap(groups, usedPages, NO_STAMPS, size, pageCount, pageBytes);
        }

        private long[] createStamps(int tableLength) {
            long stamp = LAST_STAMP.incrementAndGet();
            long[] stamps = Arrays.copyOf(original.stamps, Math.ceilDiv(tableLength, PAGES_PER_GROUP));
            Arrays.fill(stamps, original.stamps.length, stamps.length, stamp);
            for (int index = 0; index < changedIndexes.size(); index++) {
                stamps[changedIndexes.getInt(index) / PAGES_PER_GROUP] = stamp;
            }
            return stamps;
        }

        /** Returns the original pages by page index, with room for the changed ones. */
        private long[][] copyPageTable() {
            long[] groups = original.groups;
            long[][] plainPages = groups == null ? original.pages : NO_PAGES;
            long[][] pages = Arrays.copyOf(
                    plainPages,
                    Ints.max(
                            HashCommon.nextPowerOfTwo(firstChangedIndex + 1),
                            changedPages.length,
                            groups == null ? plainPages.length : groups.length * PAGES_PER_GROUP));
            Arrays.fill(pages, plainPages.length, pages.length, EMPTY_PAGE);
            for (int index = groups == null ? -1 : original.findNextPage(0);
                    index >= 0;
                    index = original.findNextPage(index + 1)) {
                pages[index] = original.getPage(index);
            }
            return pages;
        }

        private static long[] compressPage(long[] words) {
            long flags = 0;
            for (int offset = 0; offset < WORDS_PER_PAGE; offset++) {
                flags |= (words[offset] | -words[offset]) >>> 63 << offset;
            }
            if (flags == 0 || Long.bitCount(flags) >= MIN_DENSE_WORD_COUNT) {
                return flags == 0 ? EMPTY_PAGE : words;
            }
            long[] page = new long[1 + Long.bitCount(flags)];
            page[0] = flags;
            for (int rank = 1; flags != 0; flags &= flags - 1) {
                page[rank++] = words[Long.numberOfTrailingZeros(flags)];
            }
            return page;
        }

        private long @Nullable [] findChangedPage(int pageIndex) {
            if (pageIndex == firstChangedIndex) {
                return firstChangedPage;
            }
            return pageIndex < changedPages.length ? changedPages[pageIndex] : null;
        }

        private long[] getWritablePage(int pageIndex) {
            long[] words = findChangedPage(pageIndex);
            if (words == null) {
                long[] page = original.getPage(pageIndex);
                words = page.length == WORDS_PER_PAGE ? page.clone() : new long[WORDS_PER_PAGE];
                for (long flags = page.length == WORDS_PER_PAGE ? 0 : page[0]; flags != 0; flags &= flags - 1) {
                    int offset = Long.numberOfTrailingZeros(flags);
                    words[offset] = readWord(page, offset);
                }
                if (firstChangedPage == null) {
                    firstChangedPage = words;
                    firstChangedIndex = pageIndex;
                } else {
                    if (pageIndex >= changedPages.length) {
                        changedPages = Arrays.copyOf(changedPages, HashCommon.nextPowerOfTwo(pageIndex + 1));
                    }
                    changedPages[pageIndex] = words;
                }
                changedIndexes.add(pageIndex);
            }

            return words;
        }
    }
}
