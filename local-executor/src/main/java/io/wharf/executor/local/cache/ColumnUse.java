package io.wharf.executor.local.cache;

import io.wharf.common.cost.ReadCosts;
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

    /** An index that sorts strings or evaluates a function takes this many times as long as others. */
    private static final int COSTLY_INDEX_FACTOR = 16;

    private static final int BYTES_PER_NUMBER = 3;
    private static final int BYTES_PER_STRING = 8;

    public ColumnUse(ColumnDefinition column, Kind kind) {
        this(column, kind, null);
    }

    /** Returns the typical time of the structure's load. */
    long estimateLoadNanos(DataFile file) {
        return ReadCosts.estimateLoadNanos(estimateSizeBytes(file))
                * (kind == Kind.ORDER || function != null ? COSTLY_INDEX_FACTOR : 1);
    }

    /** Returns a typical size of the structure in {@code file}. */
    long estimateSizeBytes(DataFile file) {
        return (long) file.getRowCount()
                * (hasStrings()
                        ? Math.max(BYTES_PER_STRING, file.estimateLargeValueBytes(column.id()))
                        : BYTES_PER_NUMBER);
    }

    /** Returns a typical size of the structure for each row, unless the values are large. */
    int estimateRowBytes() {
        return hasStrings() ? BYTES_PER_STRING : BYTES_PER_NUMBER;
    }

    private boolean hasStrings() {
        return kind == Kind.VALUES && column.type().getVectorKind() != VectorKind.LONG;
    }
}
