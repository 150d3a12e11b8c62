package io.wharf.table.projection.run;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.wharf.table.WorkerPool;
import io.wharf.table.merge.MergeShares;
import io.wharf.table.merge.MergeStep;
import io.wharf.table.merge.WorkShare;
import io.wharf.table.projection.ProjectionShape;
import io.wharf.table.proto.MergeShareHeader;
import io.wharf.table.proto.ProjectionEdit;
import io.wharf.table.proto.ProjectionMergeShare;
import io.wharf.table.proto.ProjectionMergeStep;
import io.wharf.table.proto.ProjectionMergeTask;
import io.wharf.table.proto.ProjectionPart;
import io.wharf.table.proto.ProjectionRunRecord;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.write.UploadScope;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Chooses and writes the next edit of a merge of some of {@code runs}: a whole step, a share of one, or the step that joins all shares. */
public record MergeSteps(UploadScope scope, ProjectionShape shape, List<ProjectionRunRecord> runs) {
    /** Returns empty if {@code merge} has ended, or if another one has taken an input. */
    public Optional<MergeStep> findStep(
            RunMergePolicy.Merge merge,
            WorkShare work,
            Function<ProjectionEdit.Builder, TransactionChanges> createCommit) {
        List<Long> runIds = runs.stream().map(ProjectionRunRecord::getId).toList();
        Optional<ProjectionRunRecord> output = RunRecords.findRun(runs, merge.outputId());
        List<Long> inputIds = output.map(run ->
                        run.getInputIdsList().stream().filter(runIds::contains).toList())
                .orElse(merge.inputIds());
        if (inputIds.isEmpty() || !runIds.containsAll(inputIds)) {
            return Optional.empty();
        }
        RunMergePolicy.Merge remaining = new RunMergePolicy.Merge(inputIds, merge.outputId());
        return Optional.of(new MergeStep(
                remaining.countEntries(runs)
                        - output.map(RunRecords::countEntries).orElse(0L),
                inputIds.size(),
                chooseWriter(remaining, output.orElse(ProjectionRunRecord.getDefaultInstance()), work)
                        .map(writer -> writer.andThen(createCommit))));
    }

    private Optional<Function<Executor, ProjectionEdit.Builder>> chooseWriter(
            RunMergePolicy.Merge merge, ProjectionRunRecord output, WorkShare work) {
        MergeShares shares = RunRecords.getShares(output);
        if (shares.countShares(work) == 1 || !scope.storage().isMergeDivisible(merge.countEntries(runs))) {
            return Optional.of(executor -> writeStep(merge, MergeShares.TASKS_PER_SHARE, executor));
        } else if (output.getPartsCount() == 0) {
            return Optional.of(executor -> writeStep(merge, MergeShares.FIRST_STEP_TASK_COUNT, executor));
        } else if (shares.isComplete()) {
            return work.hasUnit(output.getId())
                    ? Optional.of(executor -> joinShares(merge, output, executor))
                    : Optional.empty();
        }
        return shares.findMissingShare(work).map(share -> executor -> writeShare(merge, shares, share, executor));
    }

    private ProjectionEdit.Builder writeStep(RunMergePolicy.Merge merge, int maxTaskCount, Executor executor) {
        RunMerger.Plan plan = RunMerger.planStep(scope.storage(), shape, runs, merge, maxTaskCount);
        boolean hasShares = RunRecords.hasShares(runs, merge.outputId());
        return finishStep(
                plan.step().toBuilder().setDiscardsShares(hasShares).build(),
                plan.earlierParts(),
                writeParts(plan.tasks(), executor));
    }

    /** If the staged shares have another plan, such as one from before a time floor was raised, it writes a whole step, which discards them. */
    private ProjectionEdit.Builder writeShare(
            RunMergePolicy.Merge merge, MergeShares shares, MergeShareHeader share, Executor executor) {
        RunMerger.Plan plan =
                RunMerger.planStep(scope.storage(), shape, runs, merge, share.getCount() * MergeShares.TASKS_PER_SHARE);
        MergeShareHeader header = share.toBuilder().setPlanId(hashPlan(plan)).build();
        if (!shares.acceptsShare(header)) {
            return writeStep(merge, MergeShares.TASKS_PER_SHARE, executor);
        }
        return ProjectionEdit.newBuilder()
                .setMergeShare(ProjectionMergeShare.newBuilder()
                        .setHeader(header)
                        .setStep(plan.step().toBuilder()
                                .addAllOutputParts(
                                        writeParts(MergeShares.selectTasks(plan.tasks(), header), executor))));
    }

    private ProjectionEdit.Builder joinShares(
            RunMergePolicy.Merge merge, ProjectionRunRecord output, Executor executor) {
        ProjectionMergeStep step =
                output.getShares(0).getStep().toBuilder().clearOutputParts().build();
        return RunRecords.applyStep(runs, step).isEmpty()
                ? writeStep(merge, MergeShares.TASKS_PER_SHARE, executor)
                : finishStep(
                        step.toBuilder().setJoinsShares(true).build(),
                        output.getPartsList(),
                        RunRecords.listStagedParts(output));
    }

    private ProjectionEdit.Builder finishStep(
            ProjectionMergeStep step, List<ProjectionPart> earlierParts, List<ProjectionPart> parts) {
        return ProjectionEdit.newBuilder().setMergeStep(RunMerger.finishStep(scope, shape, step, earlierParts, parts));
    }

    private List<ProjectionPart> writeParts(List<ProjectionMergeTask> tasks, Executor executor) {
        return WorkerPool.concatInParallel(executor, tasks, task -> RunMerger.runTask(scope, shape, task, _ -> {}));
    }

    private static long hashPlan(RunMerger.Plan plan) {
        Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
        hasher.putBytes(plan.step().toByteArray());
        for (ProjectionMergeTask task : plan.tasks()) {
            hasher.putInt(task.getInputsCount());
            task.getInputsList()
                    .forEach(input -> hasher.putLong(input.getRun().getId()).putLong(input.getEntryCount()));
        }
        return hasher.hash().asLong();
    }
}
