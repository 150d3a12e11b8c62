package io.wharf.executor.local.summary;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.wharf.common.Cancellation;
import io.wharf.common.admission.ReadAdmission;
import io.wharf.data.SessionContext;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.state.TableDifference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rollups of one table, window column and time zone. It finds the totals for a query's snapshot, and builds missing ones. Thread-safe. */
final class TableRollups {
    /** The totals before a bulk write, after it, and for the next one. */
    private static final int MAX_BRANCH_COUNT = 3;

    private static final long BRANCH_EXPIRY_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long CLEANUP_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

    /** The shares of the capacity for the totals of one branch, and for each of its buffers of encoded rows. */
    private static final int TOTAL_SIZE_DIVISOR = 3;

    private static final int BUFFER_SIZE_DIVISOR = 10;

    /** A query on a partial key waits for a build only if its scan costs this many times the least that a summary replaces. */
    private static final int MIN_WAITING_COST_FACTOR = 32;

    /** A build costs more for each row than a scan. That matters for the short scans that nobody waits to replace. */
    private static final int BACKGROUND_CREDIT_DIVISOR = 4;

    /** With more groups, FILTER clauses are part of the measures instead of keys. */
    private static final int MAX_CALL_FILTER_GROUP_COUNT = 16_384;

    private static final long MAX_UNDELAYED_NANOS = Duration.ofMillis(100).toNanos();

    /** A branch, and the position of a snapshot in its log. */
    private record Location(RollupTotals totals, ChangeLog.Position position) {}

    private final RollupSource source;
    private final SessionContext session;
    private final long capacityBytes;
    private final RollupAdvisor advisor;
    private final AtomicReference<RowEncoder> encoder;
    private final ReadAdmission buildAdmission = new ReadAdmission("the scans that build rollups");
    private final WorkLock buildLock = new WorkLock();
    private final WorkLock forkLock = new WorkLock();
    private final Object previewLock = new Object();

    /** The latest query of each demand that no rollup has had the columns for. The next scan for a new rollup serves all of them. */
    private final Map<RollupAdvisor.Demand, RollupQuery> missedQueries = new ConcurrentHashMap<>();

    private final AtomicLong finishedBuildCount = new AtomicLong();

    /** The newest is first. */
    private volatile List<RollupTotals> branches = List.of();

    private volatile long lastMissSeconds = SummaryCache.getClockSeconds();
    private long cleanupNanos = System.nanoTime();

    /** {@code session} outlives its connection, and has the time zone of the expressions. */
    TableRollups(RollupSource source, SessionContext session, long capacityBytes) {
        this.source = source;
        this.session = session;
        this.capacityBytes = capacityBytes;
        this.advisor = new RollupAdvisor(source);
        this.encoder = new AtomicReference<>(new RowEncoder(source));
    }

    private RowEncoder getEncoder() {
        return Objects.requireNonNull(encoder.get());
    }

    long getSizeBytes() {
        return advisor.getSizeBytes()
                + getEncoder().getSizeBytes()
                + branches.stream().mapToLong(RollupTotals::getSizeBytes).sum();
    }

    boolean isActive() {
        return !branches.isEmpty();
    }

    boolean isUnused() {
        return branches.isEmpty() && lastMissSeconds < SummaryCache.getClockSeconds() - SummaryCache.EXPIRY_SECONDS;
    }

    /** Returns the result of one of {@code plans} from an existing total, or null. */
    @Nullable
    Rows findResult(List<RollupPlan> plans, Supplier<@Nullable ValueRange> bindWindow, Execution execution) {
        for (RollupPlan plan : plans) {
            RollupQuery query =
                    branches.isEmpty() ? null : plan.bindQuery(advisor::findKey, advisor::findMeasure, execution);
            ValueRange window = query != null && hasRollup(query) ? bindWindow.get() : null;
            if (query == null || window == null) {
                continue;
            }
            Location location = locateSnapshot(execution);
            Rows result = location == null ? null : findResult(query, window, location, execution);
            if (result != null) {
                return result;
            }
        }
        return null;
    }

    /** Returns the query of the first of {@code plans} that a rollup can serve, or null. Creates the columns that are new. */
    private @Nullable RollupQuery chooseQuery(List<RollupPlan> plans, ValueRange window, Execution execution) {
        for (RollupPlan plan : plans) {
            RollupQuery query = plan.bindQuery(
                    definition -> advisor.getKey(definition, window, execution), advisor::getMeasure, execution);
            if (query != null
                    && query.keys().size() <= Rollup.MAX_KEY_COUNT
                    && Rollup.estimateGroupCount(query.keys())
                            <= (plan.callFilters().isEmpty() ? Rollup.MAX_GROUP_COUNT : MAX_CALL_FILTER_GROUP_COUNT)) {
                return query;
            }
        }
        return null;
    }

    boolean hasRollup(RollupPlan plan, Execution execution) {
        RollupQuery query = plan.bindQuery(advisor::findKey, advisor::findMeasure, execution);
        return query != null && hasRollup(query);
    }

    private boolean hasRollup(RollupQuery query) {
        for (RollupTotals branch : branches) {
            if (Iterables.any(branch.getRollups(), query::canUse)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the rollups that can answer {@code query}, the smallest first. */
    private static List<Rollup> listRollups(RollupQuery query, RollupTotals totals) {
        List<Rollup> rollups = new ArrayList<>();

        for (Rollup rollup : totals.getRollups()) {
            if (query.canUse(rollup)) {
                rollups.add(
                        !rollups.isEmpty()
                                        && rollup.getGroupCount()
                                                < rollups.getFirst().getGroupCount()
                                ? 0
                                : rollups.size(),
                        rollup);
            }
        }
        return rollups;
    }

    private @Nullable Rows findResult(RollupQuery query, ValueRange window, Location location, Execution execution) {
        try {
            return readTotals(query, window, location, execution);
        } catch (FallbackException e) {
            // The log between an earlier snapshot and a new total lacks the columns and rows that only this total
            // needs.
            ChangeLog log = location.totals.getLog();
            ChangeLog.Position position =
                    window.start() < getEncoder().getMinValue() ? null : log.derivePosition(log.getHead(), execution);
            return position == null
                    ? null
                    : readTotals(query, window, new Location(location.totals, position), execution);
        }
    }

    private static @Nullable Rows readTotals(
            RollupQuery query, ValueRange window, Location location, Execution execution) {
        for (Rollup rollup : listRollups(query, location.totals)) {
            RollupTotals.WindowRows rows =
                    location.totals.findRows(rollup, query, window, location.position, execution);
            if (rows != null) {
                return query.computeResult(rows, execution);
            }
        }
        return null;
    }

    /**
     * Records that {@link #findResult} has not answered a query whose scan costs {@code cost}. Once such queries repay a new total,
     * builds it. A query with a long scan waits for that, and gets its result.
     */
    @Nullable
    Rows recordMiss(List<RollupPlan> plans, SummaryRequest request, long cost) {
        lastMissSeconds = SummaryCache.getClockSeconds();
        Execution execution = request.execution();
        ValueRange window = request.window();
        if (!advisor.admitStatement(request.shape())
                || TableDifference.hasUncommittedRows(source.getTable(request.getSnapshot()))) {
            return null;
        }
        RollupQuery query = chooseQuery(plans, window, execution);
        if (query == null) {
            return null;
        }
        long rowCount = request.shape().estimateRowCount(cost);
        boolean waits = !Iterables.any(query.keys(), RollupKey::isPartial)
                || rowCount >= (long) MIN_WAITING_COST_FACTOR * source.cache().getMinDirectCost();
        RollupAdvisor.Demand demand =
                advisor.recordMiss(query, waits ? rowCount : rowCount / BACKGROUND_CREDIT_DIVISOR);
        if (demand != null && !demand.hasFailed() && !hasRollup(query)) {
            missedQueries.put(demand, query);
        }
        if (demand == null || !demand.mayBuild()) {
            return null;
        }

        if (!waits) {
            if (buildLock.tryAcquire() == null) {
                var _ = startBuild(query, demand, window, false, request.getSnapshot());
            }
            return null;
        }
        return buildAdmission.callWait(() -> awaitResult(query, demand, request));
    }

    private @Nullable Rows awaitResult(RollupQuery query, RollupAdvisor.Demand demand, SummaryRequest request) {
        Execution execution = request.execution();
        ValueRange window = request.window();
        long startNanos = System.nanoTime();
        // A query that waits needs these columns in the log from its own snapshot.
        extendEncoder(query.keys(), query.measures(), window);
        addFirstBranch(request.getSnapshot());
        Location location = locateSnapshot(execution);
        while (location != null && demand.mayBuild()) {
            long buildCount = finishedBuildCount.get();
            Rows result = findResult(query, window, location, execution);
            if (result != null) {
                return result;
            }
            if (buildLock.acquireOrAwaitRelease(execution.getContext().cancellation())) {
                if (buildCount == finishedBuildCount.get()) {
                    WorkLock.awaitCompletion(
                            startBuild(
                                            query,
                                            demand,
                                            window,
                                            System.nanoTime() - startNanos > MAX_UNDELAYED_NANOS,
                                            request.getSnapshot())
                                    .copy(),
                            execution.getContext().cancellation());
                    return findResult(query, window, location, execution);
                }
                buildLock.releaseLock();
            }
        }
        return null;
    }

    /** Requires {@link #buildLock}, and releases it. The build has its own thread, and outlives a cancelled statement. */
    private CompletableFuture<Void> startBuild(
            RollupQuery query,
            RollupAdvisor.Demand demand,
            ValueRange window,
            boolean isDelayed,
            DatabaseSnapshot snapshot) {
        return runWithLock(buildLock, () -> {
            addFirstBranch(snapshot);
            RollupTotals totals = findClosestBranch(snapshot);
            if (totals != null && buildTotal(query, demand, window, isDelayed, totals, createExecution(snapshot))) {
                finishedBuildCount.incrementAndGet();
            }
        });
    }

    /** Runs {@code work} on a platform thread, and then releases {@code lock}. */
    private CompletableFuture<Void> runWithLock(WorkLock lock, Runnable work) {
        return lock.runAndRelease(work, source.cache().getQueueThreads());
    }

    private boolean buildTotal(
            RollupQuery query,
            RollupAdvisor.Demand demand,
            ValueRange window,
            boolean isDelayed,
            RollupTotals totals,
            Execution execution) {
        if (!totals.tryReleaseMemory(capacityBytes / TOTAL_SIZE_DIVISOR)) {
            return false;
        }
        List<Rollup> existing = listRollups(query, totals);
        Supplier<TotalBuilder> builders =
                () -> new TotalBuilder(totals, getEncoder(), window, isDelayed, demand::trySpendCredit, execution);
        try {
            if (!existing.isEmpty()) {
                extendEncoder(query.keys(), query.measures(), window);
                return totals.hasCapacity(existing.getFirst()) && builders.get().addWindow(existing.getFirst());
            }
            if (totals.getRollups().size() >= RollupAdvisor.MAX_ROLLUP_COUNT
                    || !builders.get().admitScan()) {
                return false;
            }
            List<Rollup> rollups = advisor.designRollups(query, demand, takeMissedQueries(), totals.getRollups());
            // The log must have the new columns from the version that the builder scans.
            encoder.updateAndGet(current -> current.extendEncoder(rollups, source.subtractMargin(window.start())));
            builders.get().addRollups(rollups);
            totals.removeSubsumed(rollups);
            if (rollups.getFirst().hasFailed()) {
                demand.delayNextAttempt();
            }
            return true;
        } catch (FallbackException e) {
            if (e.isCostLimit()) {
                demand.delayNextAttempt();
            }
            throw e;
        }
    }

    private List<RollupQuery> takeMissedQueries() {
        return missedQueries.keySet().stream()
                .flatMap(demand -> Stream.ofNullable(missedQueries.remove(demand)))
                .toList();
    }

    private void extendEncoder(List<RollupKey> keys, List<RollupMeasure> measures, ValueRange window) {
        encoder.updateAndGet(current -> current.extendEncoder(keys, measures, source.subtractMargin(window.start())));
    }

    private synchronized void addFirstBranch(DatabaseSnapshot snapshot) {
        if (branches.isEmpty()) {
            addBranch(new RollupTotals(
                    source, this::getEncoder, capacityBytes / BUFFER_SIZE_DIVISOR, snapshot, this::createExecution));
        }
    }

    /** Retains the branches whose logs were appended to last. */
    private synchronized void addBranch(RollupTotals branch) {
        List<RollupTotals> extended = new ArrayList<>(branches);
        if (extended.size() == MAX_BRANCH_COUNT) {
            extended.remove(Collections.min(
                    branches,
                    Comparator.comparingLong(other -> other.getLog().getHead().creationNanos())));
        }
        extended.addFirst(branch);
        branches = extended;
    }

    private synchronized void removeBranches(Predicate<RollupTotals> isRemoved) {
        branches = branches.stream().filter(isRemoved.negate()).toList();
    }

    private @Nullable RollupTotals findClosestBranch(DatabaseSnapshot snapshot) {
        List<RollupTotals> known = branches;
        if (known.size() == 1) {
            return known.getFirst();
        }
        for (RollupTotals branch : known) {
            if (branch.getLog().findClosest(snapshot).table().equals(source.getTable(snapshot))) {
                return branch;
            }
        }
        return known.stream()
                .min(Comparator.comparingLong(branch -> estimateDistance(branch, snapshot)))
                .orElse(null);
    }

    private static long estimateDistance(RollupTotals branch, DatabaseSnapshot snapshot) {
        return branch.getLog().estimateDistance(branch.getLog().findClosest(snapshot), snapshot);
    }

    /** Returns null if the snapshot is distant from all branches, and is older than they are or has uncommitted rows. */
    private @Nullable Location locateSnapshot(Execution execution) {
        DatabaseSnapshot snapshot = execution.getContext().snapshot();
        while (true) {
            List<RollupTotals> known = branches;
            RollupTotals closest = findClosestBranch(snapshot);
            if (closest == null) {
                return null;
            }
            ChangeLog.Position position = closest.getLog().findPosition(execution, this::createExecution);
            if (position != null) {
                return new Location(closest, position);
            }
            if (TableDifference.hasUncommittedRows(source.getTable(snapshot))
                    || source.getVersion(snapshot)
                            < source.getVersion(closest.getLog().getHead().snapshot())) {
                return null;
            }
            var _ = source.cache().admitWait(() -> awaitFork(known, closest, execution));
        }
    }

    /** Forks {@code closest} for the execution's snapshot, unless {@code known} is outdated. Returns false if it has waited for another fork instead. */
    private boolean awaitFork(List<RollupTotals> known, RollupTotals closest, Execution execution) {
        ExecutionContext context = execution.getContext();
        if (!forkLock.acquireOrAwaitRelease(context.cancellation())) {
            return false;
        }
        CompletableFuture<Void> fork = runWithLock(forkLock, () -> {
            if (known.equals(branches)) {
                addBranch(closest.forkTotals(createExecution(context.snapshot())));
            }
        });
        WorkLock.awaitCompletion(fork.copy(), context.cancellation());
        return true;
    }

    private boolean containsTable(DatabaseSnapshot snapshot) {
        List<RollupTotals> known = branches;
        return !known.isEmpty()
                && TableDifference.containsLineage(
                        snapshot, known.getFirst().getLog().getHead().table());
    }

    private Execution createExecution(DatabaseSnapshot snapshot) {
        return new Execution(
                new ExecutionContext(snapshot, List.of(), _ -> List.of(), session, new Cancellation()),
                new IdentityHashMap<>(0));
    }

    /** See {@link SummaryCache#prepareCommit}. */
    void prepareCommit(
            DatabaseSnapshot preview) { // A later preview of the same write starts from the branch of the earlier one.
        synchronized (previewLock) {
            RollupTotals closest = containsTable(preview) ? findClosestBranch(preview) : null;
            if (closest != null && estimateDistance(closest, preview) > SummaryVersions.MAX_NEAR_ROW_COUNT) {
                addBranch(closest.forkTotals(createExecution(preview)));
            }
        }
    }

    /** Appends the one of {@code latestSnapshots} that has the table, even if that is unchanged, so that no older snapshot is retained. */
    void followTable(List<DatabaseSnapshot> latestSnapshots) {
        for (DatabaseSnapshot snapshot : latestSnapshots) {
            Location location = containsTable(snapshot) ? locateSnapshot(createExecution(snapshot)) : null;
            if (location != null) {
                location.totals.getLog().renewHead(snapshot);
            }
        }
    }

    /** Releases what was created before {@code minNanos} and is no longer needed. One thread calls it. */
    void sweepRollups(long minNanos) {
        // The snapshot of a branch that sweeps do not advance is not pinned, and its files may soon be deleted.
        removeBranches(branch -> minNanos - branch.getLog().getHead().creationNanos() > BRANCH_EXPIRY_NANOS);
        branches.forEach(branch -> branch.sweepTotals(
                minNanos, createExecution(branch.getLog().getHead().snapshot())));
        if (minNanos - cleanupNanos > CLEANUP_INTERVAL_NANOS && buildLock.tryAcquire() == null) {
            try {
                cleanupNanos = minNanos;
                replaceObsoleteKeys();
                removeUnusedColumns();
            } finally {
                buildLock.releaseLock();
            }
        }
    }

    /** Groups and codes are never removed, so a sliding key whose obsolete values have become expensive is replaced, with its rollups. */
    private void replaceObsoleteKeys() {
        List<Rollup> rollups = branches.stream()
                .flatMap(branch -> branch.getRollups().stream())
                .toList();
        for (Rollup rollup : rollups) {
            for (RollupKey key : rollup.getRequiredKeys()) {
                if (key.hasObsoleteValues() && rollup.getGroupCount() > Rollup.MAX_GROUP_COUNT / 2) {
                    key.recordFailure();
                }
            }
        }
        rollups.stream()
                .filter(rollup -> Iterables.any(rollup.getRequiredKeys(), RollupColumn::hasFailed))
                .forEach(Rollup::recordFailure);
    }

    private void removeUnusedColumns() {
        removeBranches(branch -> branch.getRollups().isEmpty());
        List<WindowTotal> totals = branches.stream()
                .flatMap(branch -> branch.listTotals().stream())
                .toList();
        RowEncoder required = new RowEncoder(source);
        for (WindowTotal total : totals) {
            required = required.extendEncoder(
                    total.getRollup().getKeys(),
                    total.getRollup().getMeasures(),
                    source.subtractMargin(total.getState().window().start()));
        }
        encoder.set(required);
        missedQueries.clear();
        advisor.retainColumns(Lists.transform(totals, WindowTotal::getRollup));
    }
}
