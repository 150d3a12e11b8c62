package io.wharf.table.encoding;

/**
 * The immutable ids of a segment's rows. The rank of an id is the number of smaller ids, and so its row's position. Only the size and the bounds
 * are certain to be in memory: the other methods may read storage.
 */
public interface RowIds {
    /** Selects parts by a range that has all of their ids. */
    interface RangeFilter {
        boolean acceptsRange(long firstId, long endId);
    }

    /** Receives consecutive ids, and the rank of the first. */
    interface PartVisitor {
        void visitPart(RowIdSet ids, int firstRank);
    }

    int size();

    long getFirstId();

    /** Returns the greatest id plus one. */
    long getEndId();

    long getHeapBytes();

    /** Returns the number of ids below {@code id}. */
    int getRank(long id);

    /** Returns the rank of {@code id}, or -1 if the set does not have it. */
    int findRank(long id);

    /** Returns the id that has {@code rank}. */
    long getId(int rank);

    /** Adds to {@code output} the ids that have the strictly ascending {@code selectedRanks}. */
    void selectIds(int[] selectedRanks, RowIdSet.Builder output);

    /** Visits, in order, at least the parts that {@code filter} accepts. */
    void visitParts(RangeFilter filter, PartVisitor visitor);

    /** Returns the set with {@code 64 * wordCount} added to each id. */
    RowIds shiftByWords(long wordCount);
}
