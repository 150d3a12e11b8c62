package io.wharf.executor.local.cache;

import io.wharf.executor.local.column.BufferStore;
import io.wharf.executor.local.column.IndexOrderView;
import io.wharf.executor.local.column.Positions;
import io.wharf.executor.local.column.StoredColumn;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A file's column in the order of another column's equality index, where the values of one key are adjacent. It is built in the
 * background once scattered reads have cost more than that. Thread-safe.
 */
final class IndexOrderCopy {
    /** Reading one scattered value costs about twice as much as copying this many. */
    private static final int ROWS_PER_READ = 4;

    private final StoredColumn original;
    private final BufferStore store;
    private final Executor builders;
    private final AtomicLong remainingReadCount;
    private final ObjIntConsumer<Positions> readListener = this::recordRead;
    private volatile @Nullable StoredColumn copy;

    /** {@code builders} drops the build if the cache has no free capacity. */
    IndexOrderCopy(StoredColumn original, BufferStore store, Executor builders) {
        this.original = original;
        this.store = store;
        this.builders = builders;
        this.remainingReadCount = new AtomicLong(original.size() / ROWS_PER_READ);
    }

    /** Returns the values by entry number. {@code bucket} is any bucket of the index. */
    StoredColumn getValues(Positions bucket) {
        StoredColumn built = copy;
        return built != null ? built : new IndexOrderView(original, bucket, readListener);
    }

    private void recordRead(Positions bucket, int valueCount) {
        long previousCount = remainingReadCount.getAndAdd(-valueCount);
        if (previousCount > 0 && previousCount <= valueCount) {
            // After a failure, such as an eviction, queries keep reading the original.
            var _ = CompletableFuture.runAsync(() -> copy = original.copyInIndexOrder(bucket, store), builders);
        }
    }
}
