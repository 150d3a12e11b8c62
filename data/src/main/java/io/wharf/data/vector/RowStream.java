package io.wharf.data.vector;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sequence of batches that one thread at a time pulls. Closing it early stops its producer. */
public interface RowStream extends AutoCloseable {
    static RowStream of(List<RowBatch> batches) {
        return new BatchQueue(batches);
    }

    /** Returns the next batch, which may be empty, or null at the end. */
    @Nullable
    RowBatch readBatch();

    /** Returns the size of the batches that are on the heap and have not been read, as far as it is known. */
    default long getBufferedBytes() {
        return 0;
    }

    /** Reads the remaining batches and closes the stream. */
    default List<RowBatch> readAllBatches() {
        try (RowStream stream = this) {
            List<RowBatch> batches = new ArrayList<>();
            for (RowBatch batch = stream.readBatch(); batch != null; batch = stream.readBatch()) {
                batches.add(batch);
            }
            return batches;
        }
    }

    @Override
    default void close() {}
}
