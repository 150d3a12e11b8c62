package io.wharf.executor.local.cache;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A structure that is built at most once, unless the build fails. A virtual thread leaves the build to a loader and
 * parks, since tens of milliseconds on its carrier would delay other sessions.
 */
final class LazyStructure<T> {
    private final Supplier<T> builder;
    private final Executor loaders;
    private final ReentrantLock lock = new ReentrantLock();
    private final AtomicReference<@Nullable CompletableFuture<T>> pendingBuild = new AtomicReference<>();
    private volatile @Nullable T structure;

    LazyStructure(Supplier<T> builder, Executor loaders) {
        this.builder = builder;
        this.loaders = loaders;
    }

    boolean isBuilt() {
        return structure != null;
    }

    /** Returns whether the structure is built, or its build is queued. */
    boolean isRequested() {
        return isBuilt() || pendingBuild.get() != null;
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
        return LoaderPools.awaitResult(requestBuild());
    }

    /** Queues the build for a loader, unless it is queued already. */
    @CanIgnoreReturnValue
    CompletableFuture<T> requestBuild() {
        CompletableFuture<T> build = new CompletableFuture<>();
        CompletableFuture<T> earlierBuild = pendingBuild.compareAndExchange(null, build);
        if (earlierBuild != null) {
            return earlierBuild;
        }
        return build.completeAsync(
                () -> {
                    try {
                        return buildOnce();
                    } finally {
                        pendingBuild.set(null);
                    }
                },
                loaders);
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
