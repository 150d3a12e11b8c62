package io.wharf.duckdb;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs blocking native calls on platform threads, so that they never occupy the carrier of a virtual thread. There is at
 * most one thread for each concurrent caller; admission control above this module bounds the callers.
 */
final class NativeThreads implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(NativeThreads.class);
    private static final long SCHED_IDLE = 5;
    /** DuckDB's parser and planner recurse, and assume the stack of a native thread. */
    private static final long STACK_BYTES = 8L << 20;

    private final boolean idlePriority;
    private final ExecutorService pool;

    NativeThreads(boolean idlePriority) {
        this.idlePriority = idlePriority;
        Thread.Builder builder =
                Thread.ofPlatform().daemon().stackSize(STACK_BYTES).name(idlePriority ? "duckdb-idle-" : "duckdb-", 0);
        ThreadFactory factory = builder.factory();
        this.pool = Executors.newCachedThreadPool(task -> factory.newThread(() -> {
            if (idlePriority) {
                lowerThreadPriority();
            }
            task.run();
        }));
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

    /** Threads that this thread starts, such as DuckDB's workers, inherit the policy. */
    private static void lowerThreadPriority() {
        Linker linker = Linker.nativeLinker();
        try (Arena arena = Arena.ofConfined()) {
            MethodHandle setScheduler = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("sched_setscheduler"), NativeLibrary.describeIntegerFunction(3));
            if ((int) (long) setScheduler.invokeExact(
                            0L,
                            SCHED_IDLE,
                            arena.allocate(ValueLayout.JAVA_LONG).address())
                    != 0) {
                LOGGER.warn("sched_setscheduler(SCHED_IDLE) failed; heavy queries run at normal priority");
            }
        } catch (Throwable failure) {
            LOGGER.warn("SCHED_IDLE is unavailable; heavy queries run at normal priority: {}", failure.toString());
        }
    }
}
