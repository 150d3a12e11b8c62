package io.wharf.executor.local.cache;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.DeletionMask;
import io.wharf.table.MemoryRows;
import java.util.List;

/** Some live rows of a cold file, as a segment of their own. Row {@code i} is at {@code positions[i]} in the file. */
final class GatheredRows implements MemoryRows, DeletionMask {
    private final long firstRowId;
    private final int[] positions;
    private final List<ColumnDefinition> columns;
    private final RowBatch rows;

    GatheredRows(long firstRowId, int[] positions, List<ColumnDefinition> columns, RowBatch rows) {
        this.firstRowId = firstRowId;
        this.positions = positions;
        this.columns = columns;
        this.rows = rows;
    }

    int getFilePosition(int position) {
        return positions[position];
    }

    @Override
    public long getFirstRowId() {
        return firstRowId;
    }

    @Override
    public int getRowCount() {
        return positions.length;
    }

    @Override
    public Object getBufferIdentity() {
        return this;
    }

    @Override
    public boolean isSealed() {
        return true;
    }

    @Override
    public long getSizeBytes() {
        return rows.getSizeBytes();
    }

    @Override
    public ColumnVector getColumn(ColumnDefinition column) {
        return rows.getColumn(columns.indexOf(column));
    }

    @Override
    public int getDeletedCount() {
        return 0;
    }

    @Override
    public boolean isDeleted(int position) {
        return false;
    }

    @Override
    public long getWord(int wordIndex) {
        return 0;
    }

    @Override
    public int[] subtractMask(DeletionMask other) {
        return new int[0];
    }
}
