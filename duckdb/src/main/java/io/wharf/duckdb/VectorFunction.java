package io.wharf.duckdb;

import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import org.jspecify.annotations.Nullable;

/** A scalar function that DuckDB calls, possibly on several threads at once. */
@FunctionalInterface
public interface VectorFunction {
    /**
     * Returns one value for each row of {@code arguments}, rows with NULLs included. It may stop after any row, and is then
     * called again with the remaining rows.
     *
     * @param context the value of {@link DuckDbConnection#setFunctionContext} of the connection that runs the query
     */
    ColumnVector apply(RowBatch arguments, @Nullable Object context);
}
