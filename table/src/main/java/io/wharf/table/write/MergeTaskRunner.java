package io.wharf.table.write;

import io.wharf.table.proto.RunMergeResult;
import io.wharf.table.proto.RunMergeTask;
import java.util.List;

/** Runs the tasks that merge the runs of one write to one table, on this node or on all nodes of its group. Thread-safe. */
public interface MergeTaskRunner {
    /** Returns how many tasks can run at a time. */
    int getSlotCount();

    /** Returns the results of {@link MergeTasks#runTask}, in the order of {@code tasks}. */
    List<RunMergeResult> runTasks(List<RunMergeTask> tasks);
}
