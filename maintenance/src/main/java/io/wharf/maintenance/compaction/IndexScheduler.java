package io.wharf.maintenance.compaction;

import com.google.common.base.Ticker;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.maintenance.compaction.DatabaseCompactor.TaskKey;
import io.wharf.maintenance.compaction.DatabaseCompactor.TaskKind;
import io.wharf.table.index.IndexMaintenance;
import io.wharf.table.index.IndexMerges;
import io.wharf.table.index.LiveRowFilter;
import io.wharf.table.merge.WorkShare;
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
import java.util.function.Supplier;

/**
 * Starts the builds, merges and purges of one table's B-tree indexes. Each index has one step of a build at a time, and as many
 * merges as the pool has writers. One thread calls {@link #inspectIndexes}.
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
     * @param ownsLayout whether this node starts the index's merges. All nodes of {@code share} take part in builds and in large merges
     */
    boolean inspectIndexes(
            DatabaseState state, ProjectionScheduler.Tasks tasks, WorkShare share, LongPredicate ownsLayout) {
        IndexMaintenance indexes = new IndexMaintenance(state, tableId);
        List<Long> layoutIds = indexes.listLayoutIds();
        progressByLayoutId.keySet().retainAll(layoutIds);
        boolean isPending = false;
        for (long layoutId : layoutIds) {
            boolean isOwner = ownsLayout.test(layoutId);
            inspectBuild(indexes, layoutId, tasks, share);
            Optional<IndexMerges> merges = indexes.findMerges(layoutId);
            if (merges.isPresent()) {
                IndexProgress progress = progressByLayoutId.computeIfAbsent(layoutId, _ -> new IndexProgress());
                isPending |= isOwner
                        && merges.get().countEntries() >= MIN_SAMPLED_ENTRY_COUNT
                        && inspectDeadEntries(state, layoutId, progress, tasks);
                isPending |= inspectMerges(merges.get(), layoutId, progress, tasks, isOwner);
            }
        }
        return isPending;
    }

    private void inspectBuild(
            IndexMaintenance indexes, long layoutId, ProjectionScheduler.Tasks tasks, WorkShare share) {
        TaskKey key = new TaskKey(TaskKind.INDEX, layoutId);
        Function<IndexMaintenance, Optional<Supplier<TransactionChanges>>> findStep = current ->
                current.findBuildStep(layoutId, IndexMaintenance.BuildOrder.NEWEST_FIRST, pool.getWriterCount(), share);
        if (tasks.isBlocked(key) || findStep.apply(indexes).isPresent()) {
            tasks.startTask(
                    List.of(key),
                    () -> tasks.commitNextStep(key, state -> findStep.apply(new IndexMaintenance(state, tableId))));
        }
    }

    private boolean inspectMerges(
            IndexMerges merges,
            long layoutId,
            IndexProgress progress,
            ProjectionScheduler.Tasks tasks,
            boolean startsMerges) {
        List<IndexMerges.Merge> running = progress.runningMerges;
        running.removeIf(merge -> !tasks.isBlocked(createMergeKey(merge.runIds().getLast())));
        for (IndexMerges.Merge merge : merges.chooseMerges(running, progress.staleRunIds)) {
            if (merges.isDivided(merge) || (startsMerges && running.size() < pool.getWriterCount())) {
                running.add(merge);
                TaskKey key = createMergeKey(merge.runIds().getLast());
                tasks.startTask(List.of(key), () -> {
                    try (LiveRowFilter liveRows = new LiveRowFilter()) {
                        tasks.runMerge(
                                key,
                                (state, share) -> new IndexMaintenance(state, tableId)
                                        .findMerges(layoutId)
                                        .flatMap(current -> current.findStep(merge, share, liveRows)));
                    }
                });
            }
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

    private static TaskKey createMergeKey(long runId) {
        return new TaskKey(TaskKind.INDEX_MERGE, runId);
    }
}
