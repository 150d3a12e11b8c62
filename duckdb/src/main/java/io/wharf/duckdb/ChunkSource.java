package io.wharf.duckdb;

import com.google.errorprone.annotations.CanIgnoreReturnValue;

/** Rows that go to DuckDB one chunk at a time. */
public interface ChunkSource extends AutoCloseable {
    /** Fills {@code chunk} with at least one row, or returns false and leaves it empty if there are no more. */
    @CanIgnoreReturnValue
    boolean fillChunk(OutputChunk chunk);

    @Override
    default void close() {}
}
