package io.wharf.bench.harness;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Runs JDBC work on platform threads. The kernel preempts those, whereas busy virtual threads of one group would delay
 * another group's requests inside the client.
 */
public final class Tasks {
    @FunctionalInterface
    public interface Action<T> {
        void run(T item) throws SQLException;
    }

    private Tasks() {}

    /** Starts a thread for each item. The future completes when all have ended, with a failure if there was one. */
    public static <T> CompletableFuture<Void> startConcurrently(List<T> items, Action<T> action) {
        return startConcurrently(items, action, Thread.ofPlatform().daemon());
    }

    static <T> CompletableFuture<Void> startConcurrently(
            List<T> items, Action<T> action, Thread.Builder threadBuilder) {
        return CompletableFuture.allOf(items.stream()
                .map(item -> CompletableFuture.runAsync(() -> runAction(action, item), threadBuilder::start))
                .toArray(CompletableFuture<?>[]::new));
    }

    public static <T> void runConcurrently(List<T> items, Action<T> action) {
        startConcurrently(items, action).join();
    }

    private static <T> void runAction(Action<T> action, T item) {
        try {
            action.run(item);
        } catch (SQLException exception) {
            throw new CompletionException(exception);
        }
    }
}
