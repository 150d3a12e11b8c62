package io.wharf.executor.local.cache;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.VectorKind;
import io.wharf.table.DataFile;

/** A structure of a column that a query needs. */
public record ColumnUse(ColumnDefinition column, Kind kind) {
    public enum Kind {
        VALUES,
        EQUALITY,
        PREFIX,
        RANGE
    }

    private static final int BYTES_PER_NUMBER = 3;
    private static final int BYTES_PER_STRING = 8;

    /** Returns a typical size of the structure in {@code file}. */
    long estimateSizeBytes(DataFile file) {
        return (long) file.getRowCount()
                * (kind == Kind.VALUES && column.type().getVectorKind() != VectorKind.LONG
                        ? Math.max(BYTES_PER_STRING, file.estimateLargeValueBytes(column.id()))
                        : BYTES_PER_NUMBER);
    }
}
