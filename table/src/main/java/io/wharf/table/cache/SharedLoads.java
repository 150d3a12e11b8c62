package io.wharf.table.cache;

import io.wharf.common.FutureResults;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Runs one load at a time for each key. Concurrent callers share its result or its failure. Thread-safe. */
final class SharedLoads<K, V> {
    private record Load<T>(CompletableFuture<T> result, ReadWaiters waiters) {}

    private final Map<K, Load<V>> runningLoads = new ConcurrentHashMap<>();

    boolean isRunning(K key) {
        return runningLoads.containsKey(key);
    }

    /** {@code loader} must not end when the caller's statement is cancelled. Its range reads end once all callers have abandoned them. */
    V loadValue(K key, Supplier<V> loader) {
        BooleanSupplier waiter = ReadWaiters.getCurrentWaiter();
        Load<V> load = new Load<>(new CompletableFuture<>(), new ReadWaiters(waiter));
        for (Load<V> running = runningLoads.putIfAbsent(key, load);
                running != null;
                running = runningLoads.putIfAbsent(key, load)) {
            if (running.waiters.tryAddWaiter(waiter)) {
                return FutureResults.awaitResult(running.result);
            }
            var _ = running.result.handle((_, _) -> true).join();
        }
        return FutureResults.awaitResult(load.result.completeAsync(
                () -> {
                    try {
                        return ReadWaiters.runForWaiter(load.waiters::tryAbandonRead, loader);
                    } finally {
                        runningLoads.remove(key, load);
                    }
                },
                Runnable::run));
    }
}
