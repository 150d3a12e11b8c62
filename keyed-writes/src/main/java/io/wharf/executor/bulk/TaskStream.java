package io.wharf.executor.bulk;

import io.wharf.common.Cancellation;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.cache.ReadStatistics;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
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
        /** Returns null after the last task. A worker computes the first step of a task, and each further one when the reader needs it. */
        @Nullable
        Supplier<Iterator<List<RowBatch>>> createNextTask();

        @Override
        default void close() {}
    }

    /** A thread pool, and how many tasks one stream may have running or unread. */
    record Workers(Executor executor, int maxPendingCount) {}

    private record Step(List<RowBatch> batches, Iterator<List<RowBatch>> remainingSteps) {}

    private static final Step EMPTY_STEP = new Step(List.of(), Collections.emptyIterator());

    private final TaskSource tasks;
    private final Workers workers;
    private final Cancellation cancellation;
    private final ArrayDeque<CompletableFuture<Step>> pendingResults = new ArrayDeque<>();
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
                Step step = pendingResults.removeFirst().join();
                batches.addAll(step.batches);
                if (step.remainingSteps.hasNext()) {
                    pendingResults.addFirst(submitStep(step::remainingSteps));
                }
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
                    result -> result.exceptionally(_ -> EMPTY_STEP).join());
            pendingResults.clear();
            tasks.close();
        }
    }

    private void submitTasks() {
        while (!exhausted && pendingResults.size() < workers.maxPendingCount) {
            Supplier<Iterator<List<RowBatch>>> task = tasks.createNextTask();
            exhausted = task == null;
            if (task != null) {
                pendingResults.addLast(submitStep(task));
            }
        }
    }

    private CompletableFuture<Step> submitStep(Supplier<Iterator<List<RowBatch>>> task) {
        return CompletableFuture.supplyAsync(
                () -> closed
                        ? EMPTY_STEP
                        : cancellation.runWithCancellableWaits(() -> {
                            Iterator<List<RowBatch>> steps = task.get();
                            return steps.hasNext() ? new Step(steps.next(), steps) : EMPTY_STEP;
                        }),
                ReadStatistics.wrapExecutor(workers.executor));
    }
}
