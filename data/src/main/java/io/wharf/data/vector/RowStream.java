package io.wharf.data.vector;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sequence of batches that one thread at a time pulls. Closing it early stops its producer. */
public interface RowStream extends AutoCloseable {
    static RowStream of(List<RowBatch> batches) {
        Iterator<RowBatch> iterator = batches.iterator();
        return () -> iterator.hasNext() ? iterator.next() : null;
    }

    /** Returns the next batch, which may be empty, or null at the end. */
    @Nullable
    RowBatch readBatch();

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
