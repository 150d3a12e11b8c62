package io.wharf.executor.local.column;

import io.wharf.data.vector.Indexes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Ascending positions in a segment: a slice of an array or of an index, which is never modified. */
public final class Positions {
    private static final int[] NO_POSITIONS = {};

    /** For sparser positions, a comparison sort is cheaper than a pass over a bitmap. */
    private static final int MAX_ROWS_PER_POSITION_FOR_BITMAP = 1024;

    public static final Positions EMPTY = of(NO_POSITIONS);

    private final int[] array;

    /** If present, it holds the positions instead of {@code array}. */
    private final @Nullable PackedLongs packed;

    private final int start;
    private final int end;

    /** The number of buckets of the index, or 0 for a slice of an array. */
    private final int bucketCount;

    private Positions(int[] array, @Nullable PackedLongs packed, int bucketCount, int start, int end) {
        this.array = array;
        this.bucketCount = bucketCount;
        this.packed = packed;
        this.start = start;
        this.end = end;
    }

    Positions(PackedLongs packed, int bucketCount, int start, int end) {
        this(NO_POSITIONS, packed, bucketCount, start, end);
    }

    public static Positions of(int[] positions) {
        return new Positions(positions, null, 0, 0, positions.length);
    }

    public static Positions of(IntArrayList positions) {
        return new Positions(positions.elements(), null, 0, 0, positions.size());
    }

    /** Sorts {@code positions}, which are below {@code rowCount}, and removes their duplicates, in place. */
    public static Positions sortPositions(IntArrayList positions, int rowCount) {
        int[] array = positions.elements();
        if (positions.size() > rowCount / MAX_ROWS_PER_POSITION_FOR_BITMAP) {
            return sortByBitmap(array, positions.size(), rowCount);
        }
        IntArrays.unstableSort(array, 0, positions.size());
        int distinctCount = 0;
        for (int index = 0; index < positions.size(); index++) {
            if (distinctCount == 0 || array[index] != array[distinctCount - 1]) {
                array[distinctCount++] = array[index];
            }
        }
        return new Positions(array, null, 0, 0, distinctCount);
    }

    private static Positions sortByBitmap(int[] array, int count, int rowCount) {
        long[] words = new long[Math.ceilDiv(rowCount, Long.SIZE)];
        for (int index = 0; index < count; index++) {
            words[array[index] / Long.SIZE] |= 1L << array[index];
        }
        return of(listSetBits(words, 0));
    }

    /** Returns {@code firstPosition} plus the index of each set bit of {@code words}. */
    public static IntArrayList listSetBits(long[] words, int firstPosition) {
        int bitCount = 0;
        for (long word : words) {
            bitCount += Long.bitCount(word);
        }
        int[] positions = new int[bitCount];
        int nextIndex = 0;
        for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
            for (long word = words[wordIndex]; word != 0; word &= word - 1) {
                positions[nextIndex++] = firstPosition + wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
            }
        }
        return IntArrayList.wrap(positions);
    }

    /**
     * Moves {@code positions[start + b]}, for each set bit {@code b} of {@code flags}, to the indexes from {@code targetIndex},
     * which is at most {@code start}, and returns the next index. In a loop that also tests the values, each load would wait
     * for the address of the preceding store.
     */
    public static int moveFlagged(int[] positions, int start, long flags, int targetIndex) {
        if (start == targetIndex && flags == -1) {
            return start + Long.SIZE;
        }
        int nextIndex = targetIndex;
        for (long remaining = flags; remaining != 0; remaining &= remaining - 1) {
            positions[nextIndex++] = positions[start + Long.numberOfTrailingZeros(remaining)];
        }
        return nextIndex;
    }

    public int size() {
        return end - start;
    }

    /** Returns the positions from {@code startPosition} up to {@code endPosition}. The bounds 0 and {@link Integer#MAX_VALUE} cost no read. */
    public Positions selectRange(int startPosition, int endPosition) {
        if (start == end) {
            return this;
        }
        int firstEntry =
                startPosition == 0 || getEntry(start) >= startPosition ? start : findFirstAtLeast(start, startPosition);
        int endEntry = endPosition == Integer.MAX_VALUE || getEntry(end - 1) < endPosition
                ? end
                : findFirstAtLeast(firstEntry, endPosition);
        return selectSlice(firstEntry - start, endEntry - start);
    }

    /** Returns the positions from index {@code fromIndex} up to {@code toIndex} of this slice. */
    public Positions selectSlice(int fromIndex, int toIndex) {
        return toIndex - fromIndex == size()
                ? this
                : new Positions(array, packed, bucketCount, start + fromIndex, start + toIndex);
    }

    /** Returns the number of the first position's entry in its index. */
    public int getFirstEntry() {
        return start;
    }

    /** Returns the numbers of these positions' entries in their index. */
    public IntArrayList listEntries() {
        return IntArrayList.wrap(Indexes.createRange(start, end));
    }

    /** Returns the positions in the index's entries {@code entries[fromIndex]} up to {@code entries[toIndex]}. */
    public int[] resolveEntries(int[] entries, int fromIndex, int toIndex) {
        return getIndexEntries().gatherInts(entries, fromIndex, toIndex);
    }

    /** Together with the indexed values, it determines the order of the index's entries. */
    public int getBucketCount() {
        return bucketCount;
    }

    PackedLongs getIndexEntries() {
        return Objects.requireNonNull(packed);
    }

    public IntArrayList listPositions() {
        IntArrayList positions = new IntArrayList(size());
        appendTo(positions);
        return positions;
    }

    public void prefetchPositions(Prefetcher prefetcher) {
        if (packed != null && start < end) {
            packed.prefetchLong(start, prefetcher);
            packed.prefetchLong(end - 1, prefetcher);
        }
    }

    public void appendTo(IntArrayList target) {
        int targetIndex = target.size();
        target.size(target.size() + size());
        int[] elements = target.elements();
        if (packed == null) {
            System.arraycopy(array, start, elements, targetIndex, size());
        } else {
            packed.unpackInts(start, end, elements, targetIndex);
        }
    }

    /** Returns the position in entry {@code index} of the whole array or index. */
    public int getEntry(int index) {
        return packed == null ? array[index] : packed.getInt(index);
    }

    private int findFirstAtLeast(int firstEntry, int position) {
        int low = firstEntry;
        int high = end;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getEntry(middle) < position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
