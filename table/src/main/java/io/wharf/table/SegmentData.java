package io.wharf.table;

/**
 * A run of row versions, ordered by row id. The row id ranges of a table's segments are disjoint, so {@code
 * getFirstRowId() + position} is a row address that is unique within a snapshot.
 */
public sealed interface SegmentData permits DataFile, MemoryRows {
    long getFirstRowId();

    /** Returns the number of positions, deleted rows included. */
    int getRowCount();
}
