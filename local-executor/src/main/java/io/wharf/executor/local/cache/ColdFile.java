package io.wharf.executor.local.cache;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.table.DataFileCache;
import java.util.BitSet;
import java.util.List;

/** A data file that lacks some structures of a query. Its reads load nothing into the column cache. Thread-safe. */
public record ColdFile(SegmentReader reader, DataFileCache files) {
    /** See {@link DataFileCache#retainPagesInRange}. */
    public void retainPagesInRange(ColumnDefinition column, long minimum, long maximum, BitSet positions) {
        files.retainPagesInRange(getStructures().getFile(), column, minimum, maximum, positions);
    }

    public boolean isPaged() {
        return getStructures().getFile().isPaged();
    }

    public boolean hasLargeValues(ColumnDefinition column) {
        return getStructures().getFile().estimateLargeValueBytes(column) > 0;
    }

    public long estimateValueBytes(ColumnDefinition column) {
        return new ColumnUse(column, ColumnUse.Kind.VALUES)
                        .estimateSizeBytes(getStructures().getFile())
                / reader.getRowCount();
    }

    /** Returns {@code column} at the ascending {@code positions}, from its pages unless it is cached. */
    public ColumnVector readValues(ColumnDefinition column, int[] positions) {
        return getStructures()
                .readRows(List.of(new ColumnUse(column, ColumnUse.Kind.VALUES)), positions)
                .getColumn(0);
    }

    FileStructures getStructures() {
        return (FileStructures) reader.getStructures();
    }
}
