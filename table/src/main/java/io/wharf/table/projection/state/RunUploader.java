package io.wharf.table.projection.state;

import com.google.common.collect.Lists;
import io.wharf.data.ColumnDefinition;
import io.wharf.table.TaskThreads;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.run.RunMerger;
import io.wharf.table.projection.run.RunRecords;
import io.wharf.table.proto.ProjectionDelta;
import io.wharf.table.proto.ProjectionRunRecord;
import io.wharf.table.proto.ProjectionRuns;
import io.wharf.table.proto.RunMergeResult;
import io.wharf.table.proto.RunMergeTask;
import io.wharf.table.write.MergeTaskRunner;
import io.wharf.table.write.UploadScope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Sorts table rows into stored runs of {@code layouts}, on all cores. It reads each row once.
 *
 * @param columns includes the input columns of each layout
 */
record RunUploader(UploadScope scope, List<ProjectionLayout> layouts, List<ColumnDefinition> columns) {
    /** Each run of a commit costs every query a read until maintenance has merged it. */
    private static final int MAX_COMMIT_RUN_COUNT = 3;

    /** The tasks of one merge fill the cores while those of another wait for storage, or for the last task. */
    private static final int MAX_CONCURRENT_LAYOUT_COUNT = 2;

    /** Returns the uploads of a delta that has {@code changes} and {@code inline}: at most one run for each layout. */
    ProjectionDelta uploadRows(List<ChangedRows> changes, InlineRows inline) {
        try (DeltaWriter writer = new DeltaWriter(this)) {
            writer.submitRows(inline);
            writer.submitChanges(changes);
            return writer.finishRuns();
        }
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

    /** Returns the sum of {@code deltas}, which are results of {@link DeltaWriter#finishSpills}, with at most one run for each layout. */
    ProjectionDelta mergeSpills(List<ProjectionDelta> deltas, MergeTaskRunner runner) {
        return mapUploads(sumUploads(deltas), (layout, runs) -> mergeRuns(layout, runs, runner));
    }

    /** Returns an equal delta with few uploaded runs. {@code delta} is a result of this class. */
    ProjectionDelta mergeUploads(ProjectionDelta delta, MergeTaskRunner runner) {
        if (delta.getUploadsList().stream().allMatch(uploads -> uploads.getRunsCount() <= MAX_COMMIT_RUN_COUNT)) {
            return delta;
        }
        return mapUploads(
                delta,
                (layout, runs) -> runs.size() > MAX_COMMIT_RUN_COUNT ? mergeSmallRuns(layout, runs, runner) : runs);
    }

    private ProjectionDelta mapUploads(
            ProjectionDelta delta,
            BiFunction<ProjectionLayout, List<ProjectionRunRecord>, List<ProjectionRunRecord>> mapper) {
        List<ProjectionRuns> uploads = TaskThreads.mapInParallel(
                "projection-uploads",
                MAX_CONCURRENT_LAYOUT_COUNT,
                layouts,
                layout -> ProjectionRuns.newBuilder()
                        .setLayoutId(layout.getId())
                        .addAllRuns(mapper.apply(layout, ProjectionWrites.findRuns(delta.getUploadsList(), layout)))
                        .build());
        return delta.toBuilder().clearUploads().addAllUploads(uploads).build();
    }

    /** The corrections of a catch-up do not make it rewrite the run of the statement. */
    private List<ProjectionRunRecord> mergeSmallRuns(
            ProjectionLayout layout, List<ProjectionRunRecord> runs, MergeTaskRunner runner) {
        List<ProjectionRunRecord> inputs = new ArrayList<>(runs);
        inputs.sort(Comparator.comparingLong(RunRecords::countEntries));
        List<ProjectionRunRecord> outputs = new ArrayList<>();
        if (2 * RunRecords.countEntries(inputs.getLast())
                > inputs.stream().mapToLong(RunRecords::countEntries).sum()) {
            outputs.add(inputs.removeLast());
        }
        outputs.addAll(mergeRuns(layout, inputs, runner));
        return outputs;
    }

    private List<ProjectionRunRecord> mergeRuns(
            ProjectionLayout layout, List<ProjectionRunRecord> runs, MergeTaskRunner runner) {
        return RunMerger.mergeRuns(
                        scope,
                        layout.getShape(),
                        runs,
                        runner.getSlotCount(),
                        tasks -> Lists.transform(
                                runner.runTasks(Lists.transform(
                                        tasks,
                                        task -> RunMergeTask.newBuilder()
                                                .setLayoutId(layout.getId())
                                                .setProjection(task)
                                                .build())),
                                RunMergeResult::getProjectionPartsList))
                .stream()
                .toList();
    }
}
