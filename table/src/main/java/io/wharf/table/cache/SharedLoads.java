package io.wharf.table.cache;

import io.wharf.common.FutureResults;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Runs one load at a time for each key. Concurrent callers share its result or its failure. Thread-safe. */
final class SharedLoads<K, V> {
    private final Map<K, CompletableFuture<V>> runningLoads = new ConcurrentHashMap<>();

    boolean isRunning(K key) {
        return runningLoads.containsKey(key);
    }

    /** {@code loader} must not end when the caller's statement is cancelled. */
    V loadValue(K key, Supplier<V> loader) {
        CompletableFuture<V> load = new CompletableFuture<>();
        CompletableFuture<V> runningLoad = runningLoads.putIfAbsent(key, load);
        if (runningLoad != null) {
            return FutureResults.awaitResult(runningLoad);
        }
        return FutureResults.awaitResult(load.completeAsync(
                () -> {
                    try {
                        return loader.get();
                    } finally {
                        runningLoads.remove(key, load);
                    }
                },
                Runnable::run));
    }
}
