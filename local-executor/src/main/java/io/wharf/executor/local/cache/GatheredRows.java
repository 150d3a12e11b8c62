package io.wharf.executor.local.cache;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.DeletionMask;
import io.wharf.table.MemoryRows;
import java.util.Arrays;
import java.util.List;

/** Some live rows of cold files, as a segment of their own. */
final class GatheredRows implements MemoryRows, DeletionMask {
    private final long firstRowId;
    private final long[] addresses;
    private final List<ColumnDefinition> columns;
    private final RowBatch rows;

    /** Row {@code i} is at {@code positions[i]} in the file with {@code firstRowId}. */
    GatheredRows(long firstRowId, int[] positions, List<ColumnDefinition> columns, RowBatch rows) {
        this(firstRowId, new long[positions.length], columns, rows);
        Arrays.setAll(addresses, index -> firstRowId + positions[index]);
    }

    /** No address is below {@code firstRowId}. */
    GatheredRows(long firstRowId, long[] addresses, List<ColumnDefinition> columns, RowBatch rows) {
        this.firstRowId = firstRowId;
        this.addresses = addresses;
        this.columns = columns;
        this.rows = rows;
    }

    long getAddress(int position) {
        return addresses[position];
    }

    @Override
    public long getFirstRowId() {
        return firstRowId;
    }

    @Override
    public int getRowCount() {
        return addresses.length;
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
