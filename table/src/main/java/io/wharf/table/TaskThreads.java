package io.wharf.table;

import io.wharf.common.Cancellation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Runs tasks on threads of their own. Unlike those of a {@link WorkerPool}, they may take seconds, and may wait for other tasks. */
public final class TaskThreads {
    private TaskThreads() {}

    /** Applies {@code function} to each input on up to {@code threadCount} threads. No task runs once it returns or throws. */
    public static <T, R> List<R> mapInParallel(
            String threadName, int threadCount, List<T> inputs, Function<T, R> function) {
        if (inputs.size() <= 1 || threadCount == 1) {
            return inputs.stream().map(function).toList();
        }
        try (ExecutorService threads = Executors.newFixedThreadPool(
                threadCount,
                Thread.ofPlatform().name(threadName + "-", 0).daemon().factory())) {
            List<CompletableFuture<R>> results = inputs.stream()
                    .map(input -> CompletableFuture.supplyAsync(
                            Cancellation.propagateCancellation(() -> function.apply(input)), threads))
                    .toList();
            try {
                return results.stream().map(Cancellation::awaitCancellably).toList();
            } finally {
                // After a failure, the tasks that have not started are skipped.
                results.forEach(result -> result.cancel(false));
            }
        }
    }
}
