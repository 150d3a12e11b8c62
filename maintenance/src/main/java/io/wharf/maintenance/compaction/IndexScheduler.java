package io.wharf.maintenance.compaction;

import com.google.common.base.Ticker;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.maintenance.compaction.DatabaseCompactor.TaskKey;
import io.wharf.maintenance.compaction.DatabaseCompactor.TaskKind;
import io.wharf.table.index.IndexMaintenance;
import io.wharf.table.index.IndexMerges;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Starts the builds, merges and purges of one table's B-tree indexes. Each index has one step of a build at a time, and as many steps of
 * merges as the pool has writers. A step also takes the idle writers. One thread calls {@link #inspectIndexes}.
 */
final class IndexScheduler {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(5);

    /** A query passes this many entries of deleted rows in milliseconds, so a smaller index is not sampled. */
    private static final int MIN_SAMPLED_ENTRY_COUNT = 100_000;

    private static final class IndexProgress {
        final List<IndexMerges.Merge> runningMerges = new ArrayList<>();

        long sampledChangeCount = -1;
        long nextSampleNanos = Long.MIN_VALUE;
        volatile Set<Long> staleRunIds = Set.of();
    }

    private final long tableId;
    private final RewritePool pool;
    private final Ticker ticker;
    private final Map<Long, IndexProgress> progressByLayoutId = new HashMap<>();

    IndexScheduler(long tableId, RewritePool pool, Ticker ticker) {
        this.tableId = tableId;
        this.pool = pool;
        this.ticker = ticker;
    }

    /**
     * Starts the tasks that are due, and returns whether one may become due without a commit.
     *
     * @param ownsLayout whether this node builds the index and starts its merges. Each started merge has its own node in {@code share}
     */
    boolean inspectIndexes(
            DatabaseState state, ProjectionScheduler.Tasks tasks, WorkShare share, LongPredicate ownsLayout) {
        IndexMaintenance indexes = new IndexMaintenance(state, tableId);
        List<Long> layoutIds = indexes.listLayoutIds();
        progressByLayoutId.keySet().retainAll(layoutIds);
        boolean isPending = false;
        for (long layoutId : layoutIds) {
            boolean isOwner = ownsLayout.test(layoutId);
            if (isOwner) {
                inspectBuild(indexes, layoutId, tasks);
            }
            Optional<IndexMerges> merges = indexes.findMerges(layoutId);
            if (merges.isPresent()) {
                IndexProgress progress = progressByLayoutId.computeIfAbsent(layoutId, _ -> new IndexProgress());
                isPending |= isOwner
                        && merges.get().countEntries() >= MIN_SAMPLED_ENTRY_COUNT
                        && inspectDeadEntries(state, layoutId, progress, tasks);
                isPending |= inspectMerges(
                        merges.get(),
                        layoutId,
                        progress,
                        tasks,
                        merge ->
                                merge.isStarted() ? share.hasUnit(merge.runIds().getLast()) : isOwner);
            }
        }
        return isPending;
    }

    private void inspectBuild(IndexMaintenance indexes, long layoutId, ProjectionScheduler.Tasks tasks) {
        TaskKey key = new TaskKey(TaskKind.INDEX, layoutId);
        Function<IndexMaintenance, Optional<Supplier<TransactionChanges>>> findStep = current ->
                current.findBuildStep(layoutId, IndexMaintenance.BuildOrder.NEWEST_FIRST, pool.getWriterCount());
        if (tasks.isBlocked(key) || findStep.apply(indexes).isPresent()) {
            tasks.startTask(List.of(key), () -> commitStep(key, tasks, findStep));
        }
    }

    private boolean inspectMerges(
            IndexMerges merges,
            long layoutId,
            IndexProgress progress,
            ProjectionScheduler.Tasks tasks,
            Predicate<IndexMerges.Merge> ownsMerge) {
        List<IndexMerges.Merge> running = progress.runningMerges;
        running.removeIf(merge -> !tasks.isBlocked(createMergeKey(merge.runIds().getLast())));
        for (IndexMerges.Merge merge : merges.chooseMerges(running, progress.staleRunIds)) {
            if (running.size() >= pool.getWriterCount() || !ownsMerge.test(merge)) {
                continue;
            }
            running.add(merge);
            TaskKey key = createMergeKey(merge.runIds().getLast());
            tasks.startTask(
                    List.of(key),
                    () -> commitStep(
                            key,
                            tasks,
                            current -> current.findMerges(layoutId)
                                    .flatMap(currentMerges -> currentMerges.findStep(merge))
                                    .map(step -> () -> pool.runWithIdleWriters(step.maxThreadCount(), step.writer()))));
        }
        return !running.isEmpty();
    }

    private boolean inspectDeadEntries(
            DatabaseState state, long layoutId, IndexProgress progress, ProjectionScheduler.Tasks tasks) {
        TaskKey key = new TaskKey(TaskKind.INDEX_SAMPLE, layoutId);
        long changeCount = state.getTableState(tableId).getChangeCount();
        boolean isDue = changeCount != progress.sampledChangeCount;
        if (isDue && ticker.read() >= progress.nextSampleNanos && !tasks.isBlocked(key)) {
            progress.sampledChangeCount = changeCount;
            progress.nextSampleNanos = ticker.read() + SAMPLE_INTERVAL.toNanos();
            tasks.startTask(List.of(key), () -> {
                try (PinnedSnapshot pin = tasks.acquireSnapshot()) {
                    progress.staleRunIds = new IndexMaintenance(pin.getState(), tableId)
                            .findMerges(layoutId)
                            .map(IndexMerges::sampleStaleRuns)
                            .orElse(Set.of());
                }
            });
        }
        return isDue || tasks.isBlocked(key);
    }

    /** Commits the step that {@code findStep} returns for the newest state. */
    private void commitStep(
            TaskKey key,
            ProjectionScheduler.Tasks tasks,
            Function<IndexMaintenance, Optional<Supplier<TransactionChanges>>> findStep) {
        try (PinnedSnapshot pin = tasks.acquireSnapshot()) {
            findStep.apply(new IndexMaintenance(pin.getState(), tableId))
                    .ifPresent(step -> tasks.commitStep(key, step));
        } catch (WharfException exception) {
            // A compaction has replaced a source, or the session that created the index has done the same step.
            if (exception.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
                throw exception;
            }
        }
    }

    private static TaskKey createMergeKey(long runId) {
        return new TaskKey(TaskKind.INDEX_MERGE, runId);
    }
}
