package io.wharf.executor.local.cache;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An optional structure of a file. It is built in the background once the scattered reads that it replaces have cost more than that. Thread-safe. */
final class DeferredStructure<T> {
    /** Reading one scattered value costs about as much as copying this many. */
    private static final int ROWS_PER_READ = 16;

    private final Executor builders;
    private final AtomicLong remainingReadCount;
    private volatile @Nullable T structure;

    /** {@code builders} drops the build if the cache has no free capacity. */
    DeferredStructure(int rowCount, Executor builders) {
        this.builders = builders;
        this.remainingReadCount = new AtomicLong(rowCount / ROWS_PER_READ);
    }

    @Nullable
    T findStructure() {
        return structure;
    }

    void recordReads(int readCount, Supplier<@Nullable T> builder) {
        long previousCount = remainingReadCount.get() > 0 ? remainingReadCount.getAndAdd(-readCount) : 0;
        if (previousCount > 0 && previousCount <= readCount) {
            // After a failure, such as an eviction, queries continue without the structure.
            var _ = CompletableFuture.runAsync(() -> structure = builder.get(), builders);
        }
    }
}
