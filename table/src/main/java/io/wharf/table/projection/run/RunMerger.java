package io.wharf.table.projection.run;

import io.wharf.common.memory.MemoryPool;
import io.wharf.table.TableStorage;
import io.wharf.table.TaskThreads;
import io.wharf.table.projection.ProjectionShape;
import io.wharf.table.proto.ProjectionMergeStep;
import io.wharf.table.proto.ProjectionMergeTask;
import io.wharf.table.proto.ProjectionPart;
import io.wharf.table.proto.ProjectionRunRecord;
import io.wharf.table.write.MergeTaskRunner;
import io.wharf.table.write.UploadScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Merges stored runs in steps. A step is a few tasks for adjacent key ranges, which may run on different threads and nodes. */
public final class RunMerger {
    static final int MAX_FAN_IN = 256;

    /** A second pass would delay a writer. Each input takes about 200 KB in each task. */
    private static final int MAX_WRITER_FAN_IN = Math.clamp(MemoryPool.HEAP.getHeapBytes() >> 24, MAX_FAN_IN, 1024);

    /** A merge has about this many tasks, within the limits on their size. Each task ends a part. */
    private static final int TASKS_PER_MERGE = 16;

    // The limits on a task's entries, in data files.
    private static final long MIN_TASK_FILE_COUNT = 2;
    private static final long MAX_TASK_FILE_COUNT = 16;

    /**
     * A step, which still lacks its output parts, and the tasks that write those.
     *
     * @param earlierParts the parts that the output has from earlier steps
     */
    public record Plan(ProjectionMergeStep step, List<ProjectionMergeTask> tasks, List<ProjectionPart> earlierParts) {}

    private RunMerger() {}

    /** Returns the next step of {@code merge}, whose inputs must be among {@code runs}. It reads a few pages. */
    public static Plan planStep(
            TableStorage storage,
            ProjectionShape shape,
            List<ProjectionRunRecord> runs,
            RunMergePolicy.Merge merge,
            int maxTaskCount) {
        List<StoredRun> inputs = runs.stream()
                .filter(run -> merge.inputIds().contains(run.getId()))
                .map(StoredRun::new)
                .toList();
        if (inputs.size() != merge.inputIds().size()) {
            throw new IllegalArgumentException("runs lacks an input of " + merge);
        }
        long mergeEntryCount = runs.stream()
                .filter(run -> merge.getRunIds().contains(run.getId()))
                .mapToLong(RunRecords::countEntries)
                .sum();
        int fileRowCount = storage.getOptions().fileRowCount();
        long taskEntryCount = Math.clamp(
                mergeEntryCount / TASKS_PER_MERGE,
                MIN_TASK_FILE_COUNT * fileRowCount,
                MAX_TASK_FILE_COUNT * fileRowCount);
        List<long[]> splits = new KeySplitter(new RunLayout(shape), storage.getPageReader(), inputs)
                .findSplits(taskEntryCount, maxTaskCount);
        ProjectionMergeStep.Builder step = ProjectionMergeStep.newBuilder().setOutputId(merge.outputId());
        for (int index = 0; index < inputs.size(); index++) {
            StoredRun input = inputs.get(index);
            ProjectionMergeStep.Input.Builder stepInput = step.addInputsBuilder()
                    .setId(input.getRecord().getId())
                    .setEntryCount(input.getEntryCount())
                    .setMovedEntryCount(splits.getLast()[index]);
            if (input.getRecord().hasTimeFloor()) {
                stepInput.setTimeFloor(input.getTimeFloor());
            }
        }
        List<ProjectionPart> earlierParts = runs.stream()
                .filter(run -> run.getId() == merge.outputId())
                .flatMap(run -> run.getPartsList().stream())
                .toList();
        return new Plan(step.build(), createTasks(inputs, splits), earlierParts);
    }

    /** Returns {@code step} with {@code parts}, which follow {@code earlierParts} in the output. It may upload one small object. */
    static ProjectionMergeStep finishStep(
            UploadScope scope,
            ProjectionShape shape,
            ProjectionMergeStep step,
            List<ProjectionPart> earlierParts,
            List<ProjectionPart> parts) {
        PartUploader uploader = new PartUploader(scope, new RunLayout(shape), RunOptions.DEFAULT, _ -> {});
        return step.toBuilder()
                .addAllOutputParts(SpanWriter.addSpans(uploader, earlierParts, parts))
                .build();
    }

    /** Returns the uploaded parts, in key order. {@code uploadListener} receives the key of each. */
    public static List<ProjectionPart> runTask(
            UploadScope scope, ProjectionShape shape, ProjectionMergeTask task, Consumer<String> uploadListener) {
        return runTask(new PartUploader(scope, new RunLayout(shape), RunOptions.DEFAULT, uploadListener), task);
    }

    static List<ProjectionPart> runTask(PartUploader uploader, ProjectionMergeTask task) {
        return uploader.uploadParts(task.getInputsList().stream()
                .map(input -> new StoredRun(input.getRun(), input.getEntryCount()))
                .toList());
    }

    /**
     * Returns one new run with the entries of {@code runs}, or empty if all cancel.
     *
     * @param slotCount how many tasks {@code taskRunner} runs at a time
     * @param taskRunner returns the results of {@link #runTask}, in the order of its tasks
     */
    public static Optional<ProjectionRunRecord> mergeRuns(
            UploadScope scope,
            ProjectionShape shape,
            List<ProjectionRunRecord> runs,
            int slotCount,
            Function<List<ProjectionMergeTask>, List<List<ProjectionPart>>> taskRunner) {
        return mergeRuns(
                new PartUploader(scope, new RunLayout(shape), RunOptions.DEFAULT, _ -> {}),
                runs,
                slotCount,
                taskRunner);
    }

    static Optional<ProjectionRunRecord> mergeRuns(
            PartUploader uploader, List<ProjectionRunRecord> runs, int threadCount) {
        return mergeRuns(
                uploader,
                runs,
                threadCount,
                tasks -> TaskThreads.mapInParallel(
                        "projection-merge", threadCount, tasks, task -> runTask(uploader, task)));
    }

    private static Optional<ProjectionRunRecord> mergeRuns(
            PartUploader uploader,
            List<ProjectionRunRecord> runs,
            int slotCount,
            Function<List<ProjectionMergeTask>, List<List<ProjectionPart>>> taskRunner) {
        if (runs.isEmpty()) {
            return Optional.empty();
        }
        if (runs.size() > MAX_WRITER_FAN_IN) {
            // The first pass merges no more runs than the last one requires.
            int inputCount = Math.min(MAX_WRITER_FAN_IN, runs.size() - MAX_WRITER_FAN_IN + 1);
            List<ProjectionRunRecord> remaining = new ArrayList<>(runs.subList(inputCount, runs.size()));
            mergeRuns(uploader, runs.subList(0, inputCount), slotCount, taskRunner)
                    .ifPresent(remaining::add);
            return mergeRuns(uploader, remaining, slotCount, taskRunner);
        }
        TableStorage storage = uploader.scope().storage();
        List<StoredRun> inputs = runs.stream().map(StoredRun::new).toList();
        List<long[]> splits = new KeySplitter(uploader.layout(), storage.getPageReader(), inputs)
                .findSplits(computeTaskEntryCount(storage, inputs, slotCount), Integer.MAX_VALUE);
        return RunRecords.createRun(SpanWriter.addSpans(
                uploader,
                List.of(),
                taskRunner.apply(createTasks(inputs, splits)).stream()
                        .flatMap(List::stream)
                        .toList()));
    }

    static long computeTaskEntryCount(TableStorage storage, List<? extends ProjectionRun> runs, int slotCount) {
        return MergeTaskRunner.computeTaskEntryCount(
                storage, runs.stream().mapToLong(ProjectionRun::getEntryCount).sum(), slotCount);
    }

    private static List<ProjectionMergeTask> createTasks(List<StoredRun> inputs, List<long[]> splits) {
        return IntStream.range(0, splits.size())
                .mapToObj(index -> createTask(
                        inputs, index == 0 ? new long[inputs.size()] : splits.get(index - 1), splits.get(index)))
                .toList();
    }

    private static ProjectionMergeTask createTask(List<StoredRun> inputs, long[] starts, long[] ends) {
        ProjectionMergeTask.Builder task = ProjectionMergeTask.newBuilder();
        for (int index = 0; index < inputs.size(); index++) {
            if (starts[index] < ends[index]) {
                task.addInputsBuilder()
                        .setRun(RunRecords.sliceRun(inputs.get(index).getRecord(), starts[index], ends[index]))
                        .setEntryCount(ends[index] - starts[index]);
            }
        }
        return task.build();
    }
}
