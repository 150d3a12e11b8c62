package io.wharf.table;

import io.wharf.data.ColumnDefinition;
import java.util.List;

/**
 * A run of row versions, ordered by row id. The row id ranges of a table's segments are disjoint, so {@code
 * getFirstRowId() + position} is a row address that is unique within a snapshot.
 */
public sealed interface SegmentData permits DataFile, MemoryRows {
    long getFirstRowId();

    /** Returns the number of positions, deleted rows included. */
    int getRowCount();

    /** Returns whether the rows store only some columns, and inherit the others from base rows in other segments. */
    default boolean isPartial() {
        return false;
    }

    /** Returns whether some row inherits {@code column}. Every read resolves such values, but a file then has no Parquet column for it. */
    default boolean inheritsColumn(ColumnDefinition column) {
        return false;
    }

    default boolean inheritsAnyColumn(List<ColumnDefinition> columns) {
        return isPartial() && columns.stream().anyMatch(this::inheritsColumn);
    }

    /** Returns the estimated mean size of the values of {@code column} if they are large and not bounded by the size of a chunk, and otherwise 0. */
    default int estimateLargeValueBytes(ColumnDefinition column) {
        return 0;
    }
}
