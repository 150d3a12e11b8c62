package io.wharf.data.vector;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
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
        return readAllBatches(Long.MAX_VALUE);
    }

    /** Like {@link #readAllBatches()}, but throws 53200 if several rows together exceed {@code maxSizeBytes}. */
    default List<RowBatch> readAllBatches(long maxSizeBytes) {
        try (RowStream stream = this) {
            List<RowBatch> batches = new ArrayList<>();
            long sizeBytes = 0;
            long rowCount = 0;
            for (RowBatch batch = stream.readBatch(); batch != null; batch = stream.readBatch()) {
                sizeBytes += batch.getSizeBytes();
                rowCount += batch.rowCount();
                if (sizeBytes > maxSizeBytes && rowCount > 1) {
                    throw new WharfException(
                            SqlState.OUT_OF_MEMORY,
                            "%d rows that are processed together exceed %d bytes".formatted(rowCount, maxSizeBytes));
                }
                batches.add(batch);
            }
            return batches;
        }
    }

    @Override
    default void close() {}
}
