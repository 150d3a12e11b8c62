package io.wharf.executor.local.cache;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.VectorKind;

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

    /** Returns a typical size of the structure for {@code rowCount} rows. */
    long estimateSizeBytes(long rowCount) {
        return rowCount
                * (kind == Kind.VALUES && column.type().getVectorKind() != VectorKind.LONG
                        ? BYTES_PER_STRING
                        : BYTES_PER_NUMBER);
    }
}
