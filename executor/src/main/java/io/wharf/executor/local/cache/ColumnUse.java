package io.wharf.executor.local.cache;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.VectorKind;
import io.wharf.executor.local.column.ColumnFunction;
import io.wharf.table.DataFile;
import org.jspecify.annotations.Nullable;

/** A structure of a column that a query needs. An equality index is on the results of {@code function} if that is present. */
public record ColumnUse(
        ColumnDefinition column, Kind kind, @Nullable ColumnFunction function) {
    public enum Kind {
        VALUES,
        EQUALITY,
        ORDER,
        RANGE
    }

    /** The CPU time of a load, for each byte of {@link #estimateSizeBytes}. */
    static final int LOAD_NANOS_PER_BYTE = 5;

    private static final int BYTES_PER_NUMBER = 3;
    private static final int BYTES_PER_STRING = 8;

    public ColumnUse(ColumnDefinition column, Kind kind) {
        this(column, kind, null);
    }

    /** Returns a typical size of the structure in {@code file}. */
    long estimateSizeBytes(DataFile file) {
        return (long) file.getRowCount()
                * (kind == Kind.VALUES && column.type().getVectorKind() != VectorKind.LONG
                        ? Math.max(BYTES_PER_STRING, file.estimateLargeValueBytes(column.id()))
                        : BYTES_PER_NUMBER);
    }
}
