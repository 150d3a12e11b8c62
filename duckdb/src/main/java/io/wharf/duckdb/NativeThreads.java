package io.wharf.duckdb;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.IdleThreads;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;

/**
 * Runs blocking native calls on platform threads, so that they never occupy the carrier of a virtual thread. There is at
 * most one thread for each concurrent caller; admission control above this module bounds the callers.
 */
final class NativeThreads implements AutoCloseable {
    /** DuckDB's parser and planner recurse, and assume the stack of a native thread. */
    private static final long STACK_BYTES = 8L << 20;

    private final boolean idlePriority;
    private final ExecutorService pool;

    NativeThreads(boolean idlePriority) {
        this.idlePriority = idlePriority;
        Thread.Builder builder =
                Thread.ofPlatform().daemon().stackSize(STACK_BYTES).name(idlePriority ? "duckdb-idle-" : "duckdb-", 0);
        ThreadFactory factory = builder.factory();
        this.pool = Executors.newCachedThreadPool(idlePriority ? IdleThreads.wrapFactory(factory) : factory);
    }

    /** Returns the result of {@code task}. The wait ignores interrupts, because the task uses the caller's resources. */
    <T> T callBlocking(Supplier<T> task) {
        if (!idlePriority && !Thread.currentThread().isVirtual()) {
            return task.get();
        }
        try {
            return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(pool.submit(task::get)));
        } catch (ExecutionException exception) {
            throw NativeLibrary.convertFailure(Objects.requireNonNullElse(exception.getCause(), exception));
        }
    }

    void runBlocking(Runnable task) {
        callBlocking(() -> {
            task.run();
            return true;
        });
    }

    @Override
    public void close() {
        pool.shutdown();
    }
}
