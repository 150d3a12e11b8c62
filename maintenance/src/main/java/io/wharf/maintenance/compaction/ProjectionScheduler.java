package io.wharf.maintenance.compaction;

import com.google.common.base.Ticker;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.ProjectionBuilder;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.maintenance.compaction.DatabaseCompactor.TaskKey;
import io.wharf.maintenance.compaction.DatabaseCompactor.TaskKind;
import io.wharf.table.index.IndexMaintenance;
import io.wharf.table.merge.MergeStep;
import io.wharf.table.merge.WorkShare;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.run.RunMergePolicy;
import io.wharf.table.projection.state.ProjectionMaintenance;
import io.wharf.table.proto.ProjectionBuild;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the refreshes, merges and builds of one table's projections. Each projection has at most one refresh and one build at a time,
 * and any number of merges of different runs. One thread calls {@link #inspectProjections}.
 */
final class ProjectionScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(ProjectionScheduler.class);
    private static final Duration OVERSIZED_ROW_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration OVERSIZED_ROW_PRESSURE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration START_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(20);

    /** Fewer pending rows of an idle table cost a node's first query less than another stored run. */
    private static final long MIN_IDLE_PENDING_BYTES = 128 << 10;

    /** The tasks of the table. Thread-safe, but for {@link #startTask}. */
    interface Tasks {
        boolean isBlocked(TaskKey key);

        /** Runs {@code task} in the background, unless the first of {@code keys} is blocked. It blocks all of them meanwhile. */
        void startTask(List<TaskKey> keys, Runnable task);

        /** Pins a state that has this node's commits. */
        PinnedSnapshot acquireSnapshot();

        /** Runs {@code writer}, commits its result, and returns the version. */
        long commitStep(TaskKey key, Supplier<TransactionChanges> writer);

        /** Commits the step that {@code findStep} returns for the newest state, if any. */
        default void commitNextStep(
                TaskKey key, Function<DatabaseState, Optional<Supplier<TransactionChanges>>> findStep) {
            try (PinnedSnapshot pin = acquireSnapshot()) {
                findStep.apply(pin.getState()).ifPresent(step -> commitStep(key, step));
            } catch (WharfException exception) {
                // A compaction has replaced a source, or a statement has done the same step or has altered the table.
                if (exception.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
                    throw exception;
                }
            }
        }

        /** See {@link MergeLoop#runMerge}. */
        void runMerge(TaskKey key, BiFunction<DatabaseState, WorkShare, Optional<MergeStep>> findStep);
    }

    private record BuildProgress(long readRowCount, long sinceNanos) {}

    private final Map<Long, BuildProgress> buildProgressByLayoutId = new HashMap<>();
    private final Map<TaskKey, Long> firstFailureNanos = new ConcurrentHashMap<>();
    private final Database database;
    private final long tableId;
    private final Ticker ticker;
    private long lastPendingBytes;
    private long pendingChangeNanos;

    ProjectionScheduler(Database database, long tableId, Ticker ticker) {
        this.database = database;
        this.tableId = tableId;
        this.ticker = ticker;
    }

    /**
     * Starts the refreshes that are due, and returns whether one may become due without a commit.
     *
     * @param causesPressure whether this many pending bytes are a major share of a tail that is near its limit
     */
    boolean inspectProjections(DatabaseState state, Tasks tasks, LongPredicate causesPressure) {
        List<ProjectionMaintenance> projections = ProjectionMaintenance.listProjections(state, tableId);
        long pendingBytes = projections.stream()
                .mapToLong(ProjectionMaintenance::getPendingBytes)
                .sum();
        if (pendingBytes != lastPendingBytes) {
            lastPendingBytes = pendingBytes;
            pendingChangeNanos = ticker.read();
        }
        boolean isLarge = pendingBytes >= MIN_IDLE_PENDING_BYTES;
        boolean isUnderPressure = causesPressure.test(pendingBytes);
        boolean refreshesAll =
                isUnderPressure || (isLarge && ticker.read() - pendingChangeNanos > IDLE_TIMEOUT.toNanos());
        Predicate<ProjectionMaintenance> needsRefresh =
                projection -> projection.isRefreshDue() || (refreshesAll && projection.getPendingBytes() > 0);
        for (ProjectionMaintenance projection : projections) {
            if (needsRefresh.test(projection)) {
                startRefresh(projection.getLayoutId(), needsRefresh, isUnderPressure, tasks);
            }
        }
        return isLarge;
    }

    /** Starts this node's part of the builds that are due, and returns whether a projection needs one. */
    boolean inspectBuilds(DatabaseState state, Tasks tasks, Supplier<WorkShare> shares) {
        List<ProjectionMaintenance> projections = ProjectionMaintenance.listProjections(state, tableId);
        for (ProjectionMaintenance projection : projections) {
            if (projection.needsBuild() && isBuildDue(projection)) {
                startBuild(projection.getLayoutId(), tasks, shares);
            }
        }
        buildProgressByLayoutId
                .keySet()
                .retainAll(projections.stream()
                        .filter(ProjectionMaintenance::needsBuild)
                        .map(ProjectionMaintenance::getLayoutId)
                        .toList());
        return !buildProgressByLayoutId.isEmpty();
    }

    /** The session that created the projection builds it too, so maintenance joins only a long build, and takes over one that stalls. */
    private boolean isBuildDue(ProjectionMaintenance projection) {
        ProjectionBuild build = projection.getBuild();
        BuildProgress current = new BuildProgress(build == null ? -1 : build.getReadRowCount(), ticker.read());
        BuildProgress progress = buildProgressByLayoutId.merge(
                projection.getLayoutId(),
                current,
                (old, _) -> old.readRowCount == current.readRowCount ? old : current);
        return !projection.hasFewRemainingSteps()
                || ticker.read() - progress.sinceNanos > (build == null ? START_TIMEOUT : STALL_TIMEOUT).toNanos();
    }

    /** Joins the divided merges, and starts the others that are due in the projections that {@code ownsLayout} accepts. Returns whether any is running. */
    boolean inspectMerges(DatabaseState state, Tasks tasks, LongPredicate ownsLayout) {
        boolean hasBusyRuns = false;
        for (ProjectionMaintenance projection : ProjectionMaintenance.listProjections(state, tableId)) {
            projection.listDividedMerges().stream()
                    .filter(merge -> !tasks.isBlocked(createMergeKey(merge.outputId())))
                    .forEach(merge -> startMerge(projection.getLayoutId(), merge, tasks));
            Set<Long> busyRunIds = projection.listRunIds().stream()
                    .filter(runId -> tasks.isBlocked(createMergeKey(runId)))
                    .collect(Collectors.toSet());
            hasBusyRuns |= !busyRunIds.isEmpty();
            if (ownsLayout.test(projection.getLayoutId())) {
                // A move comes first, since a merge would rewrite its parts.
                projection
                        .chooseMove(busyRunIds)
                        .ifPresentOrElse(
                                move -> startMove(projection.getLayoutId(), move.listRunIds(), busyRunIds, tasks),
                                () -> projection
                                        .chooseMerge(busyRunIds)
                                        .ifPresent(merge -> startMerge(projection.getLayoutId(), merge, tasks)));
            }
        }
        return hasBusyRuns;
    }

    /** The pending rows behind an oversized one would stop all writes of the database, so such a refresh ends in a rebuild. */
    private void startRefresh(
            long layoutId, Predicate<ProjectionMaintenance> needsRefresh, boolean isUnderPressure, Tasks tasks) {
        TaskKey key = new TaskKey(TaskKind.REFRESH, layoutId);
        tasks.startTask(
                List.of(key),
                () -> tasks.commitNextStep(
                        key,
                        state -> ProjectionMaintenance.findProjection(state, tableId, layoutId)
                                .filter(needsRefresh)
                                .map(projection -> () -> writeRefresh(key, projection, isUnderPressure))));
    }

    private TransactionChanges writeRefresh(TaskKey key, ProjectionMaintenance projection, boolean isUnderPressure) {
        try {
            TransactionChanges refresh = projection.writeRefresh();
            firstFailureNanos.remove(key);
            return refresh;
        } catch (WharfException failure) {
            if (!isPersistent(key, failure, isUnderPressure ? OVERSIZED_ROW_PRESSURE_TIMEOUT : OVERSIZED_ROW_TIMEOUT)) {
                throw failure;
            }
            LOG.warn(
                    "projection {} of table {} in database {} will be built again: {}",
                    projection.getName(),
                    tableId,
                    database.getName(),
                    failure.getMessage());
            return projection.createDiscard();
        }
    }

    /** Returns true, and starts again, once the task {@code key} has failed on an oversized row for {@code timeout}. Until then, other work may hold the memory. */
    private boolean isPersistent(TaskKey key, WharfException failure, Duration timeout) {
        return ProjectionLayout.isOversizedRow(failure)
                && ticker.read() - firstFailureNanos.computeIfAbsent(key, _ -> ticker.read()) > timeout.toNanos()
                && firstFailureNanos.remove(key) != null;
    }

    private void startMerge(long layoutId, RunMergePolicy.Merge merge, Tasks tasks) {
        TaskKey key = createMergeKey(merge.inputIds().getLast());
        tasks.startTask(
                merge.getRunIds().stream()
                        .map(ProjectionScheduler::createMergeKey)
                        .toList(),
                () -> tasks.runMerge(
                        key,
                        (state, share) -> ProjectionMaintenance.findProjection(state, tableId, layoutId)
                                .flatMap(projection -> projection.findMergeStep(merge, share))));
    }

    private void startMove(long layoutId, List<Long> runIds, Set<Long> busyRunIds, Tasks tasks) {
        List<TaskKey> keys =
                runIds.stream().map(ProjectionScheduler::createMergeKey).toList();
        tasks.startTask(
                keys,
                () -> tasks.commitNextStep(
                        keys.getFirst(),
                        state -> ProjectionMaintenance.findProjection(state, tableId, layoutId)
                                .flatMap(projection -> projection
                                        .chooseMove(busyRunIds)
                                        .map(move -> () -> projection.writeMove(move)))));
    }

    private void startBuild(long layoutId, Tasks tasks, Supplier<WorkShare> shares) {
        TaskKey key = new TaskKey(TaskKind.PROJECTION_BUILD, layoutId);
        tasks.startTask(List.of(key), () -> {
            try (ProjectionBuilder builder = new ProjectionBuilder(
                    database,
                    tableId,
                    layoutId,
                    IndexMaintenance.BuildOrder.NEWEST_FIRST,
                    step -> tasks.commitStep(key, step))) {
                boolean isIncomplete = true;
                while (isIncomplete && !Thread.currentThread().isInterrupted()) {
                    isIncomplete = advanceBuild(key, builder, shares.get());
                }
            }
        });
    }

    /** An oversized row stays in the build's base version, so only a build from a later one can end after its delete. */
    private boolean advanceBuild(TaskKey key, ProjectionBuilder builder, WorkShare share) {
        try {
            boolean isIncomplete = builder.advanceBuild(share);
            firstFailureNanos.remove(key);
            return isIncomplete;
        } catch (WharfException failure) {
            if (share.isAssignedNode() && isPersistent(key, failure, OVERSIZED_ROW_TIMEOUT)) {
                return builder.tryStartBuild();
            }
            throw failure;
        }
    }

    private static TaskKey createMergeKey(long runId) {
        return new TaskKey(TaskKind.PROJECTION_MERGE, runId);
    }
}
