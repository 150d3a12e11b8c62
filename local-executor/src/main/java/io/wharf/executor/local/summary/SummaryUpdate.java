package io.wharf.executor.local.summary;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.Cancellation;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.scan.KeyFilter;
import io.wharf.executor.local.scan.TableAccess;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.TableSnapshot;
import io.wharf.table.state.TableDifference;
import io.wharf.table.state.TableSubsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to derive a summary's version for a snapshot from the closest known version, and to publish it. Small
 * updates take no lock, so concurrent queries may repeat them.
 */
final class SummaryUpdate implements AutoCloseable {
    /** Concurrent queries do not repeat a larger difference, but pass through an {@link UpdateQueue}. */
    private static final int MAX_UNSHARED_DIFFERENCE_COST = 2048;

    private static final int MIN_LARGE_SCAN_COST = 2 * RowSummarizer.TASK_COST;
    private static final int MAX_UNSHARED_SCAN_COST = 500_000;

    /** A first build runs in the background from this multiple of the smallest scan that a summary replaces. */
    private static final int BACKGROUND_COST_FACTOR = 64;

    /** Adding a bucket with more groups or distinct values takes about as long as the rest of a query. */
    private static final int MAX_ADDED_ENTRY_COUNT = 2048;

    /** A scan of a smaller part of the rows is not large. Windows with random bounds need such scans for every query. */
    private static final int LARGE_SCAN_DIVISOR = 100;

    /** An unchanged version is published again at this age, so that it does not expire. */
    private static final long RENEWAL_NANOS = Duration.ofSeconds(5).toNanos();

    /** The summary of a window, and the cache to whose ids its keys refer. */
    record Answer(Summary summary, @Nullable JoinCache joins) {
        Rows buildResult() {
            return joins == null ? summary.buildResult() : joins.decodeGroups(summary.buildResult());
        }
    }

    /** How an update is coordinated with concurrent ones. */
    enum Mode {
        /** A large difference needs the lock of its queue. */
        LOCKING,
        /** It runs on the thread of a queue, which a large scan must not occupy. */
        QUEUED,
        /** No difference needs a lock. */
        UNLOCKED,
        /** It is a first build that may outlast its query, and so runs on another thread. */
        BACKGROUND
    }

    /** The update must start again in {@code mode}. */
    static final class ModeChangeException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final Mode mode;

        ModeChangeException(Mode mode) {
            super(null, null, false, false);
            this.mode = mode;
        }

        Mode getMode() {
            return mode;
        }
    }

    /** Another query runs a large scan, whose result the update may need. */
    static final class LockedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final transient CompletableFuture<Void> release;

        LockedException(CompletableFuture<Void> release) {
            super(null, null, false, false);
            this.release = release;
        }

        CompletableFuture<Void> getRelease() {
            return release;
        }
    }

    /** The queries so far do not repay a scan that the update needs. */
    private static final class InsufficientCreditException extends RuntimeException {
        private static final long serialVersionUID = 1;

        InsufficientCreditException() {
            super(null, null, false, false);
        }
    }

    private final SummaryRequest request;
    private final SummaryEntry entry;
    private final Mode mode;
    private final boolean hasWaited;
    private final DatabaseSnapshot snapshot;
    private final SummaryVersions versions;
    private final SummaryVersions.@Nullable Match closest;
    private final @Nullable JoinCache joins;
    private final RowSummarizer rows;
    private @Nullable UpdateQueue lockedQueue;
    private boolean holdsScanLock;
    private long scanCost;
    private boolean scansForDimension;

    /** {@code hasWaited} is whether the query has already waited for another update. */
    SummaryUpdate(SummaryRequest request, SummaryEntry entry, Mode mode, boolean hasWaited) {
        this(request, entry, mode, hasWaited, entry.getVersions());
    }

    private SummaryUpdate(
            SummaryRequest request, SummaryEntry entry, Mode mode, boolean hasWaited, SummaryVersions versions) {
        this.request = request;
        this.entry = entry;
        this.mode = mode;
        this.hasWaited = hasWaited;
        this.snapshot = request.getSnapshot();
        this.versions = versions;
        SummaryVersions.Match match =
                versions.findClosest(snapshot, request.shape().getTableId());
        JoinCache knownJoins = match == null ? null : match.version().joins();
        CachedJoins joinPlan = request.shape().joins();
        this.closest = knownJoins != null && knownJoins.isFull() ? null : match;
        this.joins = closest == null && joinPlan != null
                ? new JoinCache(joinPlan, request.cache().getMaxSummaryBytes() / 2)
                : knownJoins;
        this.rows = new RowSummarizer(request, joins, this::admitScan);
    }

    /** Returns whether later queries are likely to have snapshots near this one. */
    boolean isCurrent() {
        return !hasUncommittedRows()
                && !(isDistant()
                        && versions.startsAfter(snapshot, request.shape().getTableId()));
    }

    private boolean hasUncommittedRows() {
        return TableDifference.hasUncommittedRows(
                snapshot.getTable(request.shape().getTableId()));
    }

    /** Returns whether the closest version differs by many rows. */
    private boolean isDistant() {
        return closest != null && closest.rowCount() > SummaryVersions.MAX_NEAR_ROW_COUNT;
    }

    /** The large difference of an old or uncommitted snapshot does not delay the current ones. */
    UpdateQueue getQueue() {
        return isCurrent() ? entry.currentUpdates : entry.distantUpdates;
    }

    long getScanCost() {
        return scanCost;
    }

    long estimateDifferenceCost() {
        return closest == null ? 0 : request.shape().estimateDifferenceCost(closest.rowCount());
    }

    /** Returns the summary of the request's window, or null if a scan is cheaper. */
    @Nullable
    Answer answerQuery() {
        if (closest == null ? !isCurrent() : closest.version().buckets().isCheaperToScan(request.window())) {
            return null;
        }
        try {
            BucketList buckets = Objects.requireNonNullElseGet(advanceBuckets(), BucketList::new);
            long clockSeconds = SummaryCache.getClockSeconds();
            Summary summary = summarizeWindow(buckets, clockSeconds);
            // The window may have grown far beyond its size at the first build.
            entry.recordBuildCost(buckets.getRowCount());
            recordAddedBuckets(buckets.listAddedBuckets(request.window()));
            buckets.removeUnusedBoundaries(
                    request.window(),
                    clockSeconds - SummaryCache.EXPIRY_SECONDS,
                    request.cache().getMaxSummaryBytes());
            publishVersion(buckets, isCurrent());
            return new Answer(summary, joins);
        } catch (InsufficientCreditException e) {
            return null;
        }
    }

    private Summary summarizeWindow(BucketList buckets, long clockSeconds) {
        try {
            return buckets.summarizeWindow(request.window(), rows, clockSeconds);
        } catch (LockedException | ModeChangeException interruption) {
            // Otherwise each query that arrives during a large scan would apply a longer difference and discard it.
            if (buckets.findCoveredRange() != null && !holdsScanLock) {
                publishVersion(buckets, isCurrent());
            }
            throw interruption;
        }
    }

    private void recordAddedBuckets(List<Bucket> added) {
        long entryCount = 0;
        double valueCount = 0;
        for (Bucket bucket : added) {
            entryCount = Math.max(entryCount, bucket.summary().getEntryCount());
            valueCount += (double) bucket.maximum() - bucket.minimum();
        }
        if (entryCount > MAX_ADDED_ENTRY_COUNT) {
            entry.clusters.recordCostlyQuery(valueCount);
        }
    }

    /** Publishes the buckets for the request's snapshot, as a recent version if {@code current}. Returns false if the summary is not worth keeping. */
    @CanIgnoreReturnValue
    boolean prepareVersion(boolean current) {
        try {
            BucketList buckets = advanceBuckets();
            ValueRange covered =
                    closest == null ? null : closest.version().buckets().findCoveredRange();
            if (buckets == null && covered != null && !current) {
                buckets = new BucketList();
                var _ = buckets.summarizeWindow(covered, rows, SummaryCache.getClockSeconds());
            }
            if (buckets != null) {
                publishVersion(buckets, current);
            }
            return buckets != null;
        } catch (InsufficientCreditException e) {
            return false;
        }
    }

    /** Returns the closest version's buckets as of the snapshot, or null if they must be computed again. */
    private @Nullable BucketList advanceBuckets() {
        if (closest == null
                || estimateDifferenceCost() > Math.max(MAX_UNSHARED_DIFFERENCE_COST, entry.getBuildCost())) {
            return null;
        }
        DatabaseSnapshot source = closest.version().snapshot();
        BucketList buckets = closest.version().buckets().createCopy();
        ValueRange covered = source.equals(snapshot) ? null : buckets.findCoveredRange();
        if (covered == null) {
            return buckets;
        }
        if (estimateDifferenceCost() > MAX_UNSHARED_DIFFERENCE_COST) {
            acquireDifferenceLock();
        }

        Map<Long, KeyFilter> changedKeysByTable = new LinkedHashMap<>();
        for (Dimension dimension : request.shape().dimensions()) {
            Dimension.AffectedRows affected = dimension.findAffectedRows(
                    source.getTable(dimension.access().getScan().table().id()), request.execution());
            if (!(affected instanceof Dimension.AffectedRows.None)) {
                acquireDifferenceLock();
                scansForDimension = true;
                // The rows that two scans of one table affect could overlap.
                if (!(affected instanceof Dimension.AffectedRows.Keys(KeyFilter keys))
                        || changedKeysByTable.put(
                                        dimension.access().getScan().table().id(), keys)
                                != null) {
                    return null;
                }
            }
        }
        applyDifferences(buckets, covered, source, changedKeysByTable);
        scansForDimension = false;
        return buckets;
    }

    /** Applies the table's difference under the old dimensions, and then the change of one dimension after the other. */
    private void applyDifferences(
            BucketList buckets, ValueRange covered, DatabaseSnapshot source, Map<Long, KeyFilter> changedKeysByTable) {
        TableSnapshot sourceTable = source.getTable(request.shape().getTableId());
        TableSnapshot targetTable = snapshot.getTable(request.shape().getTableId());
        if (sourceTable.equals(targetTable) && changedKeysByTable.isEmpty()) {
            return;
        }
        TableAccess access = rows.restrictAccess(covered);
        BucketBuilder.Targets targets = buckets.getTargets();
        KeyedSource keyedSource = request.shape().keyedSource();
        TableDifference difference = Objects.requireNonNullElseGet(
                keyedSource == null
                        ? null
                        : keyedSource.findDifference(
                                source,
                                covered.start(),
                                Objects.requireNonNull(closest).rowCount(),
                                mode != Mode.UNLOCKED && isCurrent(),
                                request.execution()),
                () -> TableDifference.findDifference(sourceTable, targetTable));
        DatabaseSnapshot joined = snapshot;
        for (long tableId : changedKeysByTable.keySet()) {
            joined = TableSubsets.replaceTable(joined, source.getTable(tableId));
        }
        List<BucketBuilder> added =
                new ArrayList<>(List.of(rows.summarizePositions(access, difference.added(), targets, joined)));
        List<BucketBuilder> removed =
                new ArrayList<>(List.of(rows.summarizePositions(access, difference.removed(), targets, joined)));
        for (Map.Entry<Long, KeyFilter> change : changedKeysByTable.entrySet()) {
            DatabaseSnapshot changed = TableSubsets.replaceTable(joined, snapshot.getTable(change.getKey()));
            List<BucketBuilder> results =
                    rows.summarizeScan(access.withoutHints(), change.getValue(), targets, List.of(joined, changed));
            removed.add(results.getFirst());
            added.add(results.getLast());
            joined = changed;
        }
        buckets.applyChanges(added, removed);
    }

    private boolean isLargeScan(long cost) {
        return cost
                > Math.clamp(entry.getBuildCost() / LARGE_SCAN_DIVISOR, MIN_LARGE_SCAN_COST, MAX_UNSHARED_SCAN_COST);
    }

    private void admitScan(long cost) {
        if (scansForDimension && isLargeScan(cost)) {
            request.largeScanListener().accept(SummaryRequest.ScanCause.DIMENSION_CHANGE);
        }
        scanCost += cost;
        if (isLargeScan(scanCost)) {
            if (mode == Mode.QUEUED) {
                throw new ModeChangeException(Mode.UNLOCKED);
            }
            if (mode == Mode.LOCKING
                    && closest == null
                    && !holdsScanLock
                    && Cancellation.findCurrent() != null
                    && cost >= (long) BACKGROUND_COST_FACTOR * request.cache().getMinDirectCost()) {
                throw new ModeChangeException(Mode.BACKGROUND);
            }
            if (!holdsScanLock) {
                CompletableFuture<Void> release = entry.scanLock.tryAcquire();
                if (release != null) {
                    throw new LockedException(release);
                }
                holdsScanLock = true;
                releaseDifferenceLock();
                if (entry.getVersions().generation() != versions.generation()) {
                    throw new LockedException(CompletableFuture.completedFuture(null));
                }
            }
            if (!entry.trySpendCredit(cost)) {
                throw new InsufficientCreditException();
            }
        }
        entry.recordBuildCost(cost);
    }

    private void publishVersion(BucketList buckets, boolean current) {
        if (closest != null
                && closest.version().snapshot().equals(snapshot)
                && closest.version().buckets().hasSameRanges(buckets)
                && System.nanoTime() - closest.version().creationNanos() < RENEWAL_NANOS) {
            return;
        }
        if (!current && !holdsScanLock && !isDistant()) {
            return;
        }
        SummaryVersions.Version version = new SummaryVersions.Version(snapshot, buckets, joins);
        if (closest == null && joins != null && joins.isFull()) {
            throw FallbackException.createCostLimit("the joined grouping keys of a summary exceed their size limit");
        }
        request.cache().checkSize(version.sizeBytes(), version.sizeBytes());
        // A query that has waited for a long scan has an old snapshot, but the same needs as the newest ones.
        if (holdsScanLock && (current || (hasWaited && !hasUncommittedRows()))) {
            List<SummaryVersions.Version> generation = catchUpVersion(version);
            request.cache().changeVersions(request, entry, latest -> latest.startGeneration(generation));
            if (closest == null) {
                request.largeScanListener().accept(SummaryRequest.ScanCause.FIRST_BUILD);
            }
        } else if (current) {
            request.cache()
                    .changeVersions(
                            request,
                            entry,
                            latest -> latest.generation() == versions.generation()
                                    ? latest.addRecent(version, request.shape().getTableId())
                                    : latest);
        } else {
            request.cache().changeVersions(request, entry, latest -> latest.addDistant(version));
        }
    }

    /** Returns {@code version} and, if other queries have published newer ones meanwhile, its successor for the newest snapshot. */
    private List<SummaryVersions.Version> catchUpVersion(SummaryVersions.Version version) {
        List<SummaryVersions.Version> recent = entry.getVersions().recent();
        DatabaseSnapshot newest = recent.isEmpty() ? snapshot : recent.getLast().snapshot();
        if (newest.getVersion(request.shape().getTableId())
                <= snapshot.getVersion(request.shape().getTableId())) {
            return List.of(version);
        }
        try (SummaryUpdate update = new SummaryUpdate(
                request.withSnapshot(newest),
                entry,
                Mode.UNLOCKED,
                true,
                SummaryVersions.EMPTY.addRecent(version, request.shape().getTableId()))) {
            BucketList buckets = update.advanceBuckets();
            return buckets == null
                    ? List.of(version)
                    : List.of(version, new SummaryVersions.Version(newest, buckets, joins));
        } catch (LockedException ownScanLock) {
            return List.of(version);
        }
    }

    private void acquireDifferenceLock() {
        if (mode == Mode.LOCKING && lockedQueue == null) {
            if (!getQueue().tryAcquireLock()) {
                throw new ModeChangeException(Mode.QUEUED);
            }
            lockedQueue = getQueue();
        }
    }

    private void releaseDifferenceLock() {
        if (lockedQueue != null) {
            lockedQueue.releaseLock();
            lockedQueue = null;
        }
    }

    @Override
    public void close() {
        releaseDifferenceLock();
        if (holdsScanLock) {
            entry.scanLock.releaseLock();
        }
    }
}
