package io.wharf.table;

/** The deleted positions of one segment. Immutable; an unchanged mask keeps its identity from snapshot to snapshot. */
public interface DeletionMask {
    int getDeletedCount();

    boolean isDeleted(int position);

    /** Returns the flags of the 64 positions from {@code wordIndex * 64}, lowest bit first; 0 past the end. */
    long getWord(int wordIndex);

    /** Returns, ascending, the positions in this mask and not in {@code other}, in time proportional to the difference. */
    int[] subtractMask(DeletionMask other);
}
