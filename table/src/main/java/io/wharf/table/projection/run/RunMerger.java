package io.wharf.table.projection.run;

import com.google.common.collect.Lists;
import io.wharf.common.Cancellation;
import io.wharf.table.TableStorage;
import io.wharf.table.projection.ProjectionShape;
import io.wharf.table.proto.ProjectionMergeStep;
import io.wharf.table.proto.ProjectionMergeTask;
import io.wharf.table.proto.ProjectionPart;
import io.wharf.table.proto.ProjectionRunRecord;
import io.wharf.table.write.UploadScope;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Merges stored runs in steps. A step is a few tasks for adjacent key ranges, which may run on different threads and nodes. */
public final class RunMerger {
    static final int MAX_FAN_IN = 256;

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
        PageLoader loader = new PageLoader(new RunLayout(shape), storage.getPageReader(), NodeCache.SHARED);
        List<ProjectionMergeTask> tasks = new ArrayList<>();
        long[] starts = new long[inputs.size()];
        for (long[] ends : new KeySplitter(loader, inputs).findSplits(taskEntryCount, maxTaskCount)) {
            tasks.add(createTask(inputs, starts, ends));
            starts = ends;
        }
        ProjectionMergeStep.Builder step = ProjectionMergeStep.newBuilder().setOutputId(merge.outputId());
        for (int index = 0; index < inputs.size(); index++) {
            StoredRun input = inputs.get(index);
            ProjectionMergeStep.Input.Builder stepInput = step.addInputsBuilder()
                    .setId(input.getRecord().getId())
                    .setEntryCount(input.getEntryCount())
                    .setMovedEntryCount(starts[index]);
            if (input.getRecord().hasTimeFloor()) {
                stepInput.setTimeFloor(input.getTimeFloor());
            }
        }
        List<ProjectionPart> earlierParts = runs.stream()
                .filter(run -> run.getId() == merge.outputId())
                .flatMap(run -> run.getPartsList().stream())
                .toList();
        return new Plan(step.build(), tasks, earlierParts);
    }

    /** Returns the step to commit. {@code taskResults} are in the order of the plan's tasks. It may upload one small object. */
    public static ProjectionMergeStep finishStep(
            UploadScope scope,
            ProjectionShape shape,
            Plan plan,
            List<List<ProjectionPart>> taskResults,
            Consumer<String> uploadListener) {
        if (taskResults.size() != plan.tasks.size()) {
            throw new IllegalArgumentException("taskResults has %d elements, but %d were expected"
                    .formatted(taskResults.size(), plan.tasks.size()));
        }
        List<ProjectionPart> parts = taskResults.stream().flatMap(List::stream).toList();
        PartUploader uploader = new PartUploader(scope, new RunLayout(shape), RunOptions.DEFAULT, uploadListener);
        return plan.step.toBuilder()
                .addAllOutputParts(SpanWriter.addSpans(uploader, plan.earlierParts, parts))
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

    /** Returns one run with the entries of {@code runs}, or empty if all cancel. Several threads call {@code uploadListener}. */
    public static Optional<ProjectionRunRecord> mergeRuns(
            UploadScope scope,
            ProjectionShape shape,
            List<ProjectionRunRecord> runs,
            int threadCount,
            Consumer<String> uploadListener) {
        return mergeRuns(
                new PartUploader(scope, new RunLayout(shape), RunOptions.DEFAULT, uploadListener), runs, threadCount);
    }

    static Optional<ProjectionRunRecord> mergeRuns(
            PartUploader uploader, List<ProjectionRunRecord> runs, int threadCount) {
        if (runs.size() <= 1) {
            return runs.stream().findFirst();
        }
        List<ProjectionRunRecord> outputs = new ArrayList<>();
        if (runs.size() > MAX_FAN_IN) {
            Lists.partition(runs, MAX_FAN_IN)
                    .forEach(inputs -> mergeRuns(uploader, inputs, threadCount).ifPresent(outputs::add));
            return mergeRuns(uploader, outputs, threadCount);
        }
        Plan plan = planStep(
                uploader.scope().storage(),
                uploader.layout().getShape(),
                runs,
                RunMergePolicy.Merge.create(
                        runs.stream().map(ProjectionRunRecord::getId).toList()),
                Integer.MAX_VALUE);
        return RunRecords.createRun(
                SpanWriter.addSpans(uploader, List.of(), runTasks(uploader, plan.tasks, threadCount)));
    }

    /** Tasks take seconds, so they have threads of their own, and do not delay the node's workers. */
    private static List<ProjectionPart> runTasks(
            PartUploader uploader, List<ProjectionMergeTask> tasks, int threadCount) {
        if (tasks.size() == 1) {
            return runTask(uploader, tasks.getFirst());
        }
        try (ExecutorService threads = Executors.newFixedThreadPool(
                threadCount,
                Thread.ofPlatform().name("projection-merge-", 0).daemon().factory())) {
            List<CompletableFuture<List<ProjectionPart>>> results = tasks.stream()
                    .map(task -> CompletableFuture.supplyAsync(
                            Cancellation.propagateCancellation(() -> runTask(uploader, task)), threads))
                    .toList();
            try {
                return results.stream()
                        .flatMap(result -> Cancellation.awaitCancellably(result).stream())
                        .toList();
            } finally {
                // After a failure, the tasks that have not started are skipped.
                results.forEach(result -> result.cancel(false));
            }
        }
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
