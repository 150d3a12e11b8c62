package io.wharf.table.write;

import io.wharf.table.TableStorage;
import io.wharf.table.proto.RunMergeResult;
import io.wharf.table.proto.RunMergeTask;
import java.util.List;

/** Runs the tasks that merge the runs of one write to one table, on this node or on all nodes of its group. Thread-safe. */
public interface MergeTaskRunner {
    /** The smallest task has this part of a data file's rows. */
    int MAX_TASKS_PER_FILE = 4;

    /** The largest task has the rows of this many data files. */
    long MAX_FILES_PER_TASK = 16;

    /** Returns the size of the tasks that merge {@code entryCount} entries. They fill {@code slotCount} slots a whole number of times. */
    static long computeTaskEntryCount(TableStorage storage, long entryCount, int slotCount) {
        long slotEntryCount = Math.ceilDiv(entryCount + 1, slotCount);
        int fileRowCount = storage.getOptions().fileRowCount();
        return Math.max(
                Math.ceilDiv(fileRowCount, MAX_TASKS_PER_FILE),
                Math.ceilDiv(slotEntryCount, Math.ceilDiv(slotEntryCount, MAX_FILES_PER_TASK * fileRowCount)));
    }

    /** Returns how many tasks can run at a time. */
    int getSlotCount();

    /** Returns the results of {@link MergeTasks#runTask}, in the order of {@code tasks}. */
    List<RunMergeResult> runTasks(List<RunMergeTask> tasks);
}
