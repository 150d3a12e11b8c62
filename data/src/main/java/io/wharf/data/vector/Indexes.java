package io.wharf.data.vector;

/** Arrays of row indexes. */
public final class Indexes {
    private Indexes() {}

    /** Returns the indexes from {@code start} to {@code end - 1}. */
    public static int[] createRange(int start, int end) {
        int[] indexes = new int[end - start];
        for (int index = 0; index < indexes.length; index++) {
            indexes[index] = start + index;
        }
        return indexes;
    }
}
