package io.wharf.executor.local.summary;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serializes the large updates of one summary. Those that wait run on one thread in the order of their snapshots and windows,
 * so each starts from the version of the previous one and a backlog reads every changed row once. Thread-safe.
 */
final class UpdateQueue {
    private record Task(long snapshotVersion, long windowStart, Runnable action) {}

    private static final Comparator<Task> TASK_ORDER =
            Comparator.comparingLong(Task::snapshotVersion).thenComparingLong(Task::windowStart);

    private final Queue<Task> tasks = new PriorityQueue<>(1, TASK_ORDER);
    private final Executor executor;
    private boolean locked;

    UpdateQueue(Executor executor) {
        this.executor = executor;
    }

    /** Returns whether the caller may run an update on its own thread. It must then call {@link #releaseLock}. */
    synchronized boolean tryAcquireLock() {
        boolean acquired = !locked;
        locked = true;
        return acquired;
    }

    synchronized void releaseLock() {
        locked = !tasks.isEmpty();
        if (locked) {
            executor.execute(this::runTasks);
        }
    }

    /** Queues {@code update} for a snapshot and a window. It is skipped if the caller completes the result first. */
    <T> CompletableFuture<T> submitUpdate(long snapshotVersion, long windowStart, Supplier<T> update) {
        return CompletableFuture.supplyAsync(update, action -> addTask(new Task(snapshotVersion, windowStart, action)));
    }

    private synchronized void addTask(Task task) {
        tasks.add(task);
        if (tryAcquireLock()) {
            releaseLock();
        }
    }

    private void runTasks() {
        for (Task task = pollTask(); task != null; task = pollTask()) {
            task.action().run();
        }
    }

    private synchronized @Nullable Task pollTask() {
        locked = !tasks.isEmpty();
        return tasks.poll();
    }
}
