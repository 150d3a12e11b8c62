package io.wharf.table;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;

/** Rows in memory: a chunk of a table's tail, or uncommitted rows of a transaction. */
public non-sealed interface MemoryRows extends SegmentData {
    /**
     * Returns an object that identifies an append-only buffer. Of two instances with the same identity, one holds a
     * prefix of the other's rows. Caches hold it weakly.
     */
    Object getBufferIdentity();

    /** Returns whether no more rows will be appended, so that the chunk can be flushed. */
    boolean isSealed();

    /** Returns the approximate heap size of the rows once they are decoded. It is the same on every node. */
    long getSizeBytes();

    /** Returns false if {@code column} was added after these rows, all of which then have its missing value. */
    default boolean storesColumn(ColumnDefinition column) {
        return true;
    }

    /** Returns the values at all positions. Unless {@link #storesColumn}, it copies the missing value for each row. */
    ColumnVector getColumn(ColumnDefinition column);

    /** Returns whether {@link #getColumn} would read the bases of partial rows. {@link RowReader} reads only those of the chosen rows. */
    default boolean needsBaseRows(ColumnDefinition column) {
        return false;
    }
}
