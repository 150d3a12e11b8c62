package io.wharf.table;

import io.wharf.common.Cancellation;
import io.wharf.common.WharfException;
import io.wharf.table.cache.ReadStatistics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** A bounded pool of platform threads for encoding, transfers and key checks. A task never waits for another task. */
public final class WorkerPool implements Executor, AutoCloseable {
    private static final long IDLE_TIMEOUT_SECONDS = 30;

    private final ThreadPoolExecutor executor;

    WorkerPool(String threadName, int threadCount) {
        executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(threadName + "-", 0).daemon().factory());
        executor.allowCoreThreadTimeOut(true);
    }

    @Override
    public void execute(Runnable task) {
        executor.execute(task);
    }

    public <T> CompletableFuture<T> submitTask(Supplier<T> task) {
        return CompletableFuture.supplyAsync(ReadStatistics.propagateScope(task), executor);
    }

    /** Applies {@code function} to each input in parallel. A single input is handled by the calling thread. */
    public <T, R> List<R> mapInParallel(List<T> inputs, Function<T, R> function) {
        return mapInParallel(executor, inputs, function);
    }

    /** Like {@link #mapInParallel}, on {@code executor} and with the caller's cancellation. It concatenates the results. */
    public static <T, R> List<R> concatInParallel(Executor executor, List<T> inputs, Function<T, List<R>> function) {
        List<Supplier<List<R>>> tasks = inputs.stream()
                .map(input -> Cancellation.propagateCancellation(() -> function.apply(input)))
                .toList();
        return mapInParallel(executor, tasks, Supplier::get).stream()
                .flatMap(List::stream)
                .toList();
    }

    private static <T, R> List<R> mapInParallel(Executor executor, List<T> inputs, Function<T, R> function) {
        if (inputs.size() == 1) {
            return List.of(function.apply(inputs.getFirst()));
        }
        List<CompletableFuture<R>> futures = inputs.stream()
                .map(input -> CompletableFuture.supplyAsync(
                        ReadStatistics.propagateScope(() -> function.apply(input)), executor))
                .toList();
        try {
            return futures.stream().map(Cancellation::awaitCancellably).toList();
        } catch (WharfException failure) {
            // The tasks that have not started are skipped.
            futures.forEach(future -> future.completeExceptionally(failure));
            throw failure;
        }
    }

    /** Like {@link #mapInParallel}. The cancellation of the caller also ends the waits of the running tasks. */
    public <T, R> List<R> mapCancellably(List<T> inputs, Function<T, R> function) {
        return mapInParallel(
                inputs.stream()
                        .map(input -> Cancellation.propagateCancellation(() -> function.apply(input)))
                        .toList(),
                Supplier::get);
    }

    @Override
    public void close() {
        executor.shutdown();
    }
}
