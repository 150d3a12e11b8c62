package io.wharf.executor.local.cache;

import io.wharf.common.cost.BreakEven;
import io.wharf.common.cost.ReadCosts;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An optional structure of a file. It is built in the background once the scattered reads that it replaces have cost more than that. Thread-safe. */
final class DeferredStructure<T> {
    private final Executor builders;
    private final BreakEven reads = BreakEven.createCumulative();
    private final long buildNanos;
    private volatile @Nullable T structure;

    /** {@code builders} drops the build if the cache has no free capacity. */
    DeferredStructure(int rowCount, Executor builders) {
        this.builders = builders;
        this.buildNanos = ReadCosts.estimateCopyNanos(rowCount);
    }

    @Nullable
    T findStructure() {
        return structure;
    }

    void recordReads(int readCount, Supplier<@Nullable T> builder) {
        if (reads.reachesCost(readCount * ReadCosts.SCATTERED_READ_NANOS, buildNanos)) {
            // After a failure, such as an eviction, queries continue without the structure.
            var _ = CompletableFuture.runAsync(() -> structure = builder.get(), builders);
        }
    }
}
