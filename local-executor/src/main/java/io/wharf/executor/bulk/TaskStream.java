package io.wharf.executor.bulk;

import io.wharf.common.Cancellation;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.cache.ReadStatistics;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The batches of a sequence of tasks, in order. Workers run a bounded number of the tasks ahead of the reader. */
final class TaskStream implements RowStream {
    /** Called by the reader's thread. */
    interface TaskSource extends AutoCloseable {
        /** Returns null after the last task. */
        @Nullable
        Supplier<List<RowBatch>> createNextTask();

        @Override
        default void close() {}
    }

    /** A thread pool, and how many tasks one stream may have running or unread. */
    record Workers(Executor executor, int maxPendingCount) {}

    private final TaskSource tasks;
    private final Workers workers;
    private final Cancellation cancellation;
    private final ArrayDeque<CompletableFuture<List<RowBatch>>> pendingResults = new ArrayDeque<>();
    private final ArrayDeque<RowBatch> batches = new ArrayDeque<>();
    private boolean exhausted;
    private volatile boolean closed;

    TaskStream(TaskSource tasks, Workers workers, Cancellation cancellation) {
        this.tasks = tasks;
        this.workers = workers;
        this.cancellation = cancellation;
    }

    @Override
    public @Nullable RowBatch readBatch() {
        while (batches.isEmpty()) {
            cancellation.throwIfCancelled();
            submitTasks();
            if (pendingResults.isEmpty()) {
                return null;
            }
            try {
                batches.addAll(pendingResults.removeFirst().join());
            } catch (CompletionException exception) {
                throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
            }
        }
        return batches.removeFirst();
    }

    /** Waits for the running tasks, since they read a snapshot that the caller is about to release. */
    @Override
    public void close() {
        if (!closed) {
            closed = true;
            pendingResults.forEach(
                    result -> result.exceptionally(_ -> List.of()).join());
            pendingResults.clear();
            tasks.close();
        }
    }

    private void submitTasks() {
        while (!exhausted && pendingResults.size() < workers.maxPendingCount) {
            Supplier<List<RowBatch>> task = tasks.createNextTask();
            exhausted = task == null;
            if (task != null) {
                pendingResults.addLast(CompletableFuture.supplyAsync(
                        () -> closed ? List.of() : cancellation.runWithCancellableWaits(task),
                        ReadStatistics.wrapExecutor(workers.executor)));
            }
        }
    }
}
