package io.wharf.duckdb;

import static io.wharf.duckdb.NativeFunction.DATA_CHUNK_GET_SIZE;
import static io.wharf.duckdb.NativeFunction.DATA_CHUNK_GET_VECTOR;
import static io.wharf.duckdb.NativeFunction.DATA_CHUNK_SET_SIZE;
import static io.wharf.duckdb.NativeFunction.VECTOR_REFERENCE_VECTOR;

import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import java.util.List;

/** The chunk that a worker requests from a {@link DuckDbRelation}. It has only the columns that the query uses. */
public final class OutputChunk {
    private interface VectorFiller {
        void fillVector(long vector, int columnIndex);
    }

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
        fillVectors(
                rowCount,
                (vector, index) ->
                        VectorWriter.writeVector(vector, types.get(index), batch.getColumn(index), start, rowCount));
    }

    /** Shares the buffers of {@code sourceChunk}, which has all columns of the relation and may be destroyed afterwards. */
    void referenceChunk(long sourceChunk) {
        fillVectors(
                DATA_CHUNK_GET_SIZE.call(sourceChunk),
                (vector, index) ->
                        VECTOR_REFERENCE_VECTOR.call(vector, DATA_CHUNK_GET_VECTOR.call(sourceChunk, index)));
    }

    private void fillVectors(long rowCount, VectorFiller filler) {
        for (int outputIndex = 0; outputIndex < columnIndexes.length; outputIndex++) {
            long columnIndex = columnIndexes[outputIndex];
            // A query that needs only the row count may request a column that does not exist.
            if (columnIndex >= 0 && columnIndex < types.size()) {
                filler.fillVector(DATA_CHUNK_GET_VECTOR.call(handle, outputIndex), (int) columnIndex);
            }
        }
        DATA_CHUNK_SET_SIZE.call(handle, rowCount);
    }
}
