package io.wharf.duckdb;

import static io.wharf.duckdb.NativeFunction.DATA_CHUNK_GET_VECTOR;
import static io.wharf.duckdb.NativeFunction.DATA_CHUNK_SET_SIZE;

import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import java.util.List;

/** The chunk that a worker requests from a {@link DuckDbRelation}. It has only the columns that the query uses. */
public final class OutputChunk {

    private final long handle;
    private final List<SqlType> types;
    private final long[] columnIndexes;

    /** @param columnIndexes for each vector of the chunk, its index in {@code types} */
    OutputChunk(long handle, List<SqlType> types, long[] columnIndexes) {
        this.handle = handle;
        this.types = types;
        this.columnIndexes = columnIndexes;
    }

    /** Copies {@code rowCount} rows of {@code batch}, from the index {@code start}. */
    void copyRows(RowBatch batch, int start, int rowCount) {

        for (int outputIndex = 0; outputIndex < columnIndexes.length; outputIndex++) {
            long columnIndex = columnIndexes[outputIndex];
            // A query that needs only the row count may request a column that does not exist.
            if (columnIndex >= 0 && columnIndex < types.size()) {
                VectorWriter.writeVector(
                        DATA_CHUNK_GET_VECTOR.call(handle, outputIndex),
                        types.get((int) columnIndex),
                        batch.getColumn((int) columnIndex),
                        start,
                        rowCount);
            }
        }
        DATA_CHUNK_SET_SIZE.call(handle, rowCount);
    }
}
