package io.wharf.executor.local.cache;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Ascending positions in a segment: {@code array[start]} up to {@code array[end]}. The array is never modified. */
public final class Positions {
    public static final Positions EMPTY = new Positions(new int[0], 0, 0);

    private final int[] array;
    private final int start;
    private final int end;

    public Positions(int[] array, int start, int end) {
        this.array = array;
        this.start = start;
        this.end = end;
    }

    public static Positions of(IntArrayList positions) {
        return new Positions(positions.elements(), 0, positions.size());
    }

    public int size() {
        return end - start;
    }

    public int getPosition(int index) {
        return array[start + index];
    }

    /** Returns the positions from {@code startPosition} up to {@code endPosition}. */
    public Positions selectRange(int startPosition, int endPosition) {
        if (start == end || (array[start] >= startPosition && array[end - 1] < endPosition)) {
            return this;
        }
        return new Positions(array, findFirstAtLeast(startPosition), findFirstAtLeast(endPosition));
    }

    public void appendTo(IntArrayList target) {
        target.addElements(target.size(), array, start, size());
    }

    private int findFirstAtLeast(int position) {
        int index = Arrays.binarySearch(array, start, end, position);
        return index < 0 ? -index - 1 : index;
    }
}
