package io.wharf.table.projection.run;

import java.util.Arrays;

/** A few disjoint ranges of ordinals. Each range excludes its end. */
final class OrdinalSet {
    /** The ascending starts and ends of the ranges. */
    private int[] bounds;

    private int size;

    OrdinalSet(int[] bounds) {
        this.bounds = Arrays.copyOf(bounds, bounds.length + 6);
        size = bounds.length;
    }

    boolean isEmpty() {
        return size == 0;
    }

    boolean overlapsRange(int start, int end) {
        int index = countBoundsUpTo(start);
        return index % 2 == 1 || (index < size && bounds[index] < end);
    }

    boolean containsRange(int start, int end) {
        int index = countBoundsUpTo(start);
        return index % 2 == 1 && bounds[index] >= end;
    }

    void removeRange(int start, int end) {
        if (start >= end) {
            return;
        }
        int keptCount = countBoundsUpTo(start - 1);
        int tailIndex = countBoundsUpTo(end);
        int newTailIndex = keptCount + keptCount % 2 + tailIndex % 2;
        if (size + 2 > bounds.length) {
            bounds = Arrays.copyOf(bounds, 2 * size + 2);
        }
        System.arraycopy(bounds, tailIndex, bounds, newTailIndex, size - tailIndex);
        size += newTailIndex - tailIndex;
        if (keptCount % 2 == 1) {
            bounds[keptCount] = start;
        }
        if (tailIndex % 2 == 1) {
            bounds[newTailIndex - 1] = end;
        }
    }

    /** Returns the bounds of the intersection with a range that {@link #overlapsRange overlaps} this set. */
    int[] copyRange(int start, int end) {
        int[] copy = Arrays.copyOfRange(bounds, countBoundsUpTo(start) & ~1, (countBoundsUpTo(end - 1) + 1) & ~1);
        copy[0] = Math.max(copy[0], start);
        copy[copy.length - 1] = Math.min(copy[copy.length - 1], end);
        return copy;
    }

    private int countBoundsUpTo(int ordinal) {
        int index = Arrays.binarySearch(bounds, 0, size, ordinal);
        return index < 0 ? -index - 1 : index + 1;
    }
}
