package io.wharf.table.projection.state;

import io.wharf.common.Cancellation;
import io.wharf.common.CancellationPoints;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.TaskThreads;
import io.wharf.table.projection.run.RunWriter;
import io.wharf.table.proto.ProjectionDelta;
import io.wharf.table.proto.ProjectionRunRecord;
import io.wharf.table.proto.ProjectionRuns;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Sorts table rows into the uploads of one delta, on all cores and in bounded memory. One thread uses it. */
final class DeltaWriter implements AutoCloseable {
    /** A task reads at least this part of a full file's rows. */
    private static final int TASKS_PER_FILE = 64;

    private final RunUploader uploader;
    private final List<RunWriter> writers;
    private final int threadCount;
    private final Semaphore taskPermits;
    private final Cancellation cancellation =
            Objects.requireNonNullElseGet(Cancellation.findCurrent(), Cancellation::new);
    private final List<CompletableFuture<?>> tasks = new ArrayList<>();
    private final AtomicLong addedRowCount = new AtomicLong();
    private final AtomicLong removedRowCount = new AtomicLong();
    private volatile boolean isClosed;

    DeltaWriter(RunUploader uploader) {
        this.uploader = uploader;
        writers = uploader.layouts().stream()
                .map(layout -> new RunWriter(uploader.scope(), layout.getShape(), _ -> {}))
                .toList();
        threadCount = uploader.scope().storage().getOptions().workerThreadCount();
        taskPermits = new Semaphore(threadCount);
    }

    /** Starts to sort {@code rows}, which have the uploader's columns. It blocks while all workers are busy. */
    void submitRows(InlineRows rows) {
        submitTask(() -> {
            for (int index = 0;
                    index < Math.max(rows.added().size(), rows.removed().size());
                    index++) {
                // An old and a new version of a row cancel soonest if they are sorted together.
                if (index < rows.removed().size()) {
                    addRows(rows.removed().get(index), false);
                }
                if (index < rows.added().size()) {
                    addRows(rows.added().get(index), true);
                }
            }
        });
    }

    /** Like {@link #submitRows}, for rows that the workers must read. */
    void submitChanges(List<ChangedRows> changes) {
        long minRowCount = uploader.scope().storage().getOptions().fileRowCount() / TASKS_PER_FILE;
        uploader.scope().storage().getRemovedRows().countUploadReads(ChangedRows.countRows(changes));
        long rowCount = 0;
        for (int start = 0, end = 1; end <= changes.size(); end++) {
            rowCount += changes.get(end - 1).rowCount();
            if (rowCount >= minRowCount || end == changes.size()) {
                List<ChangedRows> taskChanges = changes.subList(start, end);
                submitTask(() -> ChangedRows.forEachBatch(taskChanges, uploader.columns(), this::addRows));
                start = end;
                rowCount = 0;
            }
        }
    }

    /** Returns the delta, with at most one run for each layout. */
    ProjectionDelta finishRuns() {
        return finishDelta((writer, count) -> writer.finishRun(count).stream().toList());
    }

    /** Returns the delta as the spills of {@link RunWriter}, for {@link RunUploader#mergeSpills}. */
    ProjectionDelta finishSpills() {
        return finishDelta(RunWriter::finishSpills);
    }

    /** Abandons the unfinished tasks. */
    @Override
    public void close() {
        isClosed = true;
        writers.forEach(RunWriter::close);
    }

    private ProjectionDelta finishDelta(BiFunction<RunWriter, Integer, List<ProjectionRunRecord>> finisher) {
        tasks.forEach(Cancellation::awaitCancellably);
        int threadsPerLayout = Math.ceilDiv(threadCount, writers.size());
        return ProjectionDelta.newBuilder()
                .setUploadedAddedRowCount(addedRowCount.get())
                .setUploadedRemovedRowCount(removedRowCount.get())
                .addAllUploads(TaskThreads.mapInParallel(
                        "projection-writer",
                        threadCount,
                        IntStream.range(0, writers.size()).boxed().toList(),
                        index -> ProjectionRuns.newBuilder()
                                .setLayoutId(uploader.layouts().get(index).getId())
                                .addAllRuns(finisher.apply(writers.get(index), threadsPerLayout))
                                .build()))
                .build();
    }

    private void submitTask(Runnable task) {
        Cancellation.acquireCancellably(taskPermits, 1);
        tasks.removeIf(earlier -> earlier.state() == CompletableFuture.State.SUCCESS);
        tasks.stream().filter(CompletableFuture::isCompletedExceptionally).forEach(Cancellation::awaitCancellably);
        tasks.add(uploader.scope()
                .storage()
                .getProjectionWorkers()
                .submitTask(() -> CancellationPoints.runCancellable(
                        this::throwIfAbandoned,
                        () -> cancellation.runWithCancellableWaits(() -> {
                            task.run();
                            return task;
                        })))
                .whenComplete((_, _) -> taskPermits.release()));
    }

    private void throwIfAbandoned() {
        cancellation.throwIfCancelled();
        if (isClosed) {
            throw new IllegalStateException("the delta was abandoned");
        }
    }

    private void addRows(RowBatch rows, boolean isAdded) {
        throwIfAbandoned();
        for (int index = 0; index < writers.size(); index++) {
            writers.get(index)
                    .addRows(InlineRows.computeEntries(
                            uploader.layouts().get(index), uploader.columns(), rows, isAdded));
        }
        (isAdded ? addedRowCount : removedRowCount).addAndGet(rows.rowCount());
    }
}
