package io.wharf.table.write;

import io.wharf.data.TableDefinition;
import io.wharf.table.TaskThreads;
import io.wharf.table.index.IndexLayout;
import io.wharf.table.index.MergedFileRuns;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.run.RunMerger;
import io.wharf.table.proto.RunMergeResult;
import io.wharf.table.proto.RunMergeTask;
import java.util.List;

/** Runs the merge tasks of a write to {@code table} on this node. A task only uploads new objects, so running it twice does no harm. */
public record MergeTasks(UploadScope scope, TableDefinition table) implements MergeTaskRunner {
    @Override
    public int getSlotCount() {
        return scope.storage().getOptions().workerThreadCount();
    }

    @Override
    public List<RunMergeResult> runTasks(List<RunMergeTask> tasks) {
        return TaskThreads.mapInParallel("run-merge", getSlotCount(), tasks, this::runTask);
    }

    public RunMergeResult runTask(RunMergeTask task) {
        RunMergeResult.Builder result = RunMergeResult.newBuilder();
        if (task.hasIndex()) {
            IndexLayout layout = IndexLayout.listLayouts(table).stream()
                    .filter(candidate -> candidate.getId() == task.getLayoutId())
                    .findFirst()
                    .orElseThrow();
            result.addAllIndexParts(MergedFileRuns.runTask(scope, layout, task.getIndex()));
        } else {
            ProjectionLayout layout = ProjectionLayout.listLayouts(table).stream()
                    .filter(candidate -> candidate.getId() == task.getLayoutId())
                    .findFirst()
                    .orElseThrow();
            result.addAllProjectionParts(RunMerger.runTask(scope, layout.getShape(), task.getProjection(), _ -> {}));
        }
        return result.build();
    }
}
