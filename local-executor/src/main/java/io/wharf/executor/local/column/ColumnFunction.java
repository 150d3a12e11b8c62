package io.wharf.executor.local.column;

import io.wharf.data.vector.ColumnVector;
import org.jspecify.annotations.Nullable;

/** An immutable function of one column's value. Equal functions share their indexes. */
public interface ColumnFunction {
    /** A segment indexes at most this many functions of a column, and is scanned for further ones. */
    int MAX_INDEXES_PER_COLUMN = 16;

    /** Returns the result for each of {@code values}, or null if the function fails for one of them. */
    @Nullable
    ColumnVector tryApply(ColumnVector values);
}
