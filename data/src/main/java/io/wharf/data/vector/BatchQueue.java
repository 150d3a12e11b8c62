package io.wharf.data.vector;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stream of batches that are already on the heap. It drops each batch when that is read. */
public final class BatchQueue implements RowStream {
    private final ArrayDeque<RowBatch> batches;
    private long bufferedBytes;

    public BatchQueue(List<RowBatch> initialBatches) {
        batches = new ArrayDeque<>(initialBatches.size());
        initialBatches.forEach(this::addBatch);
    }

    public void addBatch(RowBatch batch) {
        batches.add(batch);
        bufferedBytes += batch.getSizeBytes();
    }

    public int getBatchCount() {
        return batches.size();
    }

    @Override
    public @Nullable RowBatch readBatch() {
        RowBatch batch = batches.poll();
        bufferedBytes -= batch == null ? 0 : batch.getSizeBytes();
        return batch;
    }

    @Override
    public long getBufferedBytes() {
        return bufferedBytes;
    }

    @Override
    public void close() {
        batches.clear();
        bufferedBytes = 0;
    }
}
