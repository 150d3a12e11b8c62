package io.wharf.executor.local.cache;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.Cancellation;
import io.wharf.table.cache.ReadStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A structure that is built at most once, unless the build fails. A virtual thread leaves the build to a loader and
 * parks, since tens of milliseconds on its carrier would delay other sessions.
 */
final class LazyStructure<T> {
    /** {@code waiters} is guarded by the structure's monitor. */
    private record PendingBuild<T>(CompletableFuture<T> result, int sizeClass, List<Cancellation> waiters) {}

    private final Supplier<T> builder;
    private final LoaderPools loaders;
    private final ReentrantLock lock = new ReentrantLock();
    private volatile @Nullable PendingBuild<T> pendingBuild;
    private volatile @Nullable T structure;

    LazyStructure(Supplier<T> builder, LoaderPools loaders) {
        this.builder = builder;
        this.loaders = loaders;
    }

    boolean isBuilt() {
        return structure != null;
    }

    /** Returns whether the structure is built, or its build is queued. */
    boolean isRequested() {
        return isBuilt() || pendingBuild != null;
    }

    @CanIgnoreReturnValue
    T getStructure() {
        T built = structure;
        if (built != null) {
            return built;
        }
        if (!Thread.currentThread().isVirtual()) {
            return buildOnce();
        }
        return Cancellation.awaitCancellably(
                requestBuild(0, Objects.requireNonNullElseGet(Cancellation.findCurrent(), Cancellation::new)));
    }

    /** Queues the build for a query that waits for {@code awaitedBytes} in all, unless it is queued for as small a query. */
    synchronized CompletableFuture<T> requestBuild(long awaitedBytes, Cancellation waiter) {
        int sizeClass = LoaderPools.getSizeClass(awaitedBytes);
        PendingBuild<T> pending = pendingBuild;
        CompletableFuture<T> result = pending == null ? new CompletableFuture<>() : pending.result;
        List<Cancellation> waiters = pending == null ? new ArrayList<>(1) : pending.waiters;
        waiters.add(waiter);
        if (pending == null || sizeClass < pending.sizeClass) {
            var _ = result.completeAsync(
                    ReadStatistics.propagateScope(this::runPendingBuild),
                    build -> loaders.queueAwaitedBuild(sizeClass, () -> runOrDeferBuild(build)));
            pendingBuild = new PendingBuild<>(result, sizeClass, waiters);
        }
        return result;
    }

    /** A build whose statements are all cancelled still runs, or a statement with a short timeout might never succeed. */
    private void runOrDeferBuild(Runnable build) {
        if (tryAbandonBuild()) {
            loaders.queueAbandonedBuild(build);
        } else {
            build.run();
        }
    }

    /** Returns whether no statement waits for the pending build. The next request then queues it again. */
    private synchronized boolean tryAbandonBuild() {
        PendingBuild<T> pending = pendingBuild;
        if (pending == null || !pending.waiters.stream().allMatch(Cancellation::isCancelled)) {
            return false;
        }
        pendingBuild = new PendingBuild<>(pending.result, Integer.MAX_VALUE, new ArrayList<>(0));
        return true;
    }

    private T runPendingBuild() {
        try {
            return buildOnce();
        } finally {
            synchronized (this) {
                pendingBuild = null;
            }
        }
    }

    private T buildOnce() {
        lock.lock();
        try {
            T built = structure;
            if (built == null) {
                built = builder.get();
                structure = built;
            }
            return built;
        } finally {
            lock.unlock();
        }
    }
}
