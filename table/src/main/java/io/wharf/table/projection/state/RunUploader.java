package io.wharf.table.projection.state;

import io.wharf.common.Cancellation;
import io.wharf.common.CancellationPoints;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.run.RunMerger;
import io.wharf.table.projection.run.RunRecords;
import io.wharf.table.projection.run.RunWriter;
import io.wharf.table.proto.ProjectionDelta;
import io.wharf.table.proto.ProjectionRunRecord;
import io.wharf.table.proto.ProjectionRuns;
import io.wharf.table.write.UploadScope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Sorts table rows into stored runs of {@code layouts}, on all cores. It reads each row once.
 *
 * @param columns includes the input columns of each layout
 */
record RunUploader(UploadScope scope, List<ProjectionLayout> layouts, List<ColumnDefinition> columns) {
    /** Each run of a commit costs every query a read until maintenance has merged it. */
    private static final int MAX_COMMIT_RUN_COUNT = 3;

    /** A writer sorts the rows of about this many files in memory. */
    private static final long MAX_TASK_FILE_COUNT = 4;

    /** The rows from which one thread writes one run for each layout. */
    private record Task(List<ChangedRows> changes, InlineRows inline) {}

    /** Returns the uploads of a delta that has {@code changes} and {@code inline}. */
    ProjectionDelta uploadRows(List<ChangedRows> changes, InlineRows inline) {
        Cancellation cancellation = Objects.requireNonNullElseGet(Cancellation.findCurrent(), Cancellation::new);
        return sumUploads(scope.storage()
                .getProjectionWorkers()
                .mapInParallel(
                        divideRows(changes, inline),
                        task -> CancellationPoints.runCancellable(
                                cancellation::throwIfCancelled,
                                () -> cancellation.runWithCancellableWaits(() -> runTask(task)))));
    }

    /** Returns the delta with the uploaded and the shared runs of all {@code deltas}. */
    ProjectionDelta sumUploads(List<ProjectionDelta> deltas) {
        ProjectionDelta.Builder sum = ProjectionDelta.newBuilder();
        for (ProjectionLayout layout : layouts) {
            ProjectionRuns.Builder runs = sum.addUploadsBuilder().setLayoutId(layout.getId());
            deltas.forEach(delta -> runs.addAllRuns(ProjectionWrites.findRuns(delta.getUploadsList(), layout)));
        }
        for (ProjectionDelta delta : deltas) {
            sum.addAllShared(delta.getSharedList())
                    .setUploadedAddedRowCount(sum.getUploadedAddedRowCount() + delta.getUploadedAddedRowCount())
                    .setUploadedRemovedRowCount(sum.getUploadedRemovedRowCount() + delta.getUploadedRemovedRowCount());
        }
        return sum.build();
    }

    /** Returns an equal delta with few uploaded runs. {@code delta} is a result of this class. */
    ProjectionDelta mergeUploads(ProjectionDelta delta) {
        ProjectionDelta.Builder merged = delta.toBuilder();
        for (int index = 0; index < layouts.size(); index++) {
            List<ProjectionRunRecord> runs = delta.getUploads(index).getRunsList();
            if (runs.size() > MAX_COMMIT_RUN_COUNT) {
                merged.getUploadsBuilder(index).clearRuns().addAllRuns(mergeRuns(layouts.get(index), runs));
            }
        }
        return merged.build();
    }

    /** The corrections of a catch-up do not make it rewrite the run of the statement. */
    private List<ProjectionRunRecord> mergeRuns(ProjectionLayout layout, List<ProjectionRunRecord> runs) {
        List<ProjectionRunRecord> inputs = new ArrayList<>(runs);
        inputs.sort(Comparator.comparingLong(RunRecords::countEntries));
        List<ProjectionRunRecord> outputs = new ArrayList<>();
        if (2 * RunRecords.countEntries(inputs.getLast())
                > inputs.stream().mapToLong(RunRecords::countEntries).sum()) {
            outputs.add(inputs.removeLast());
        }
        RunMerger.mergeRuns(scope, layout.getShape(), inputs, getThreadCount(), _ -> {})
                .ifPresent(outputs::add);
        return outputs;
    }

    /** A large write has a task for each thread, and a very large one has more. */
    private List<Task> divideRows(List<ChangedRows> changes, InlineRows inline) {
        int fileRowCount = scope.storage().getOptions().fileRowCount();
        long taskRowCount = Math.clamp(
                ChangedRows.countRows(changes) / getThreadCount(),
                fileRowCount / 8,
                MAX_TASK_FILE_COUNT * fileRowCount);
        List<Task> tasks = new ArrayList<>(List.of(new Task(new ArrayList<>(), inline)));
        long rowCount = 0;
        for (ChangedRows rows : changes) {
            if (rowCount >= taskRowCount) {
                tasks.add(new Task(new ArrayList<>(), InlineRows.EMPTY));
                rowCount = 0;
            }
            tasks.getLast().changes.add(rows);
            rowCount += rows.rowCount();
        }
        return tasks;
    }

    private ProjectionDelta runTask(Task task) {
        List<RunWriter> writers = new ArrayList<>();
        try {
            layouts.forEach(layout -> writers.add(new RunWriter(scope, layout.getShape(), _ -> {})));
            ProjectionDelta.Builder delta = ProjectionDelta.newBuilder();
            task.inline.added().forEach(rows -> addRows(rows, true, writers, delta));
            task.inline.removed().forEach(rows -> addRows(rows, false, writers, delta));
            ChangedRows.forEachBatch(task.changes, columns, (rows, isAdded) -> addRows(rows, isAdded, writers, delta));
            for (int index = 0; index < layouts.size(); index++) {
                Optional<ProjectionRunRecord> run = writers.get(index).finishRun();
                delta.addUploadsBuilder()
                        .setLayoutId(layouts.get(index).getId())
                        .addAllRuns(run.stream().toList());
            }
            return delta.build();
        } finally {
            writers.forEach(RunWriter::close);
        }
    }

    private void addRows(RowBatch rows, boolean isAdded, List<RunWriter> writers, ProjectionDelta.Builder delta) {
        CancellationPoints.checkCancelled();
        for (int index = 0; index < layouts.size(); index++) {
            writers.get(index).addRows(InlineRows.computeEntries(layouts.get(index), columns, rows, isAdded));
        }
        if (isAdded) {
            delta.setUploadedAddedRowCount(delta.getUploadedAddedRowCount() + rows.rowCount());
        } else {
            delta.setUploadedRemovedRowCount(delta.getUploadedRemovedRowCount() + rows.rowCount());
        }
    }

    private int getThreadCount() {
        return scope.storage().getOptions().workerThreadCount();
    }
}
