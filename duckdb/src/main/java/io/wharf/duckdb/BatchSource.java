package io.wharf.duckdb;

import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies a stream of Java vectors to DuckDB, which it does not close. Thread-safe. */
public final class BatchSource implements ChunkSource {
    private record Slice(RowBatch batch, int start, int count) {}

    private final RowStream rows;
    private @Nullable RowBatch batch = new RowBatch(List.of(), 0);
    private int position;

    public BatchSource(RowStream rows) {
        this.rows = rows;
    }

    @Override
    public boolean fillChunk(OutputChunk chunk) {
        Slice slice = takeSlice();
        if (slice != null) {
            chunk.copyRows(slice.batch, slice.start, slice.count);
        }
        return slice != null;
    }

    private synchronized @Nullable Slice takeSlice() {
        while (batch != null && position == batch.rowCount()) {
            batch = rows.readBatch();
            position = 0;
        }
        if (batch == null) {
            return null;
        }
        Slice slice = new Slice(batch, position, Math.min(NativeFunction.CHUNK_CAPACITY, batch.rowCount() - position));
        position += slice.count();
        return slice;
    }
}
