package io.wharf.executor.local.summary;

import com.google.common.base.Suppliers;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import io.wharf.common.admission.ReadAdmission;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The versions of one summary, and the costs that decide whether it is worth keeping. Costs are in rows. Thread-safe. */
final class SummaryEntry {
    /** The cost of a query that is too large for a local scan. */
    static final long UNLIMITED_COST = Long.MAX_VALUE / 4;

    /** A query that runs once or twice leaves no summary behind. */
    private static final int INITIAL_REQUIRED_SCAN_COUNT = 2;

    private static final int BACKOFF_FACTOR = 8;
    private static final int OVERHEAD_BYTES = 600;

    /** The weight of the latest value in a moving average. */
    private static final double SMOOTHING_FACTOR = 0.25;

    /** A summary is built if it is expected to be this many times cheaper than scans. */
    static final int MIN_COST_RATIO = 2;

    /** After this many answers, a scan of at most {@link #MAX_SAMPLED_COST} runs again to measure its cost. */
    private static final int SAMPLE_INTERVAL = 256;

    private static final int MAX_SAMPLED_COST = 131_072;

    /** A first build in the background, which started at {@code startNanos}. */
    record Build(CompletableFuture<Optional<SummaryUpdate.Answer>> answer, long startNanos) {}

    final AtomicReference<@Nullable Build> runningBuild = new AtomicReference<>();
    final UpdateQueue currentUpdates;
    final UpdateQueue distantUpdates;
    final WorkLock scanLock = new WorkLock();
    final WindowClusters clusters = new WindowClusters();

    /** The quick updates of other summaries would hide a backlog of this one from {@link SummaryCache#admitWait}. */
    final Supplier<ReadAdmission> waitAdmission =
            Suppliers.memoize(() -> new ReadAdmission("the update of the query's summary"));

    /** What the queries have cost, or would have cost without the summary, less what the summary's large scans have. */
    private final AtomicLong credit = new AtomicLong();

    private final AtomicLong directCost = new AtomicLong();
    private final AtomicLong buildCost = new AtomicLong();
    private final AtomicLong remainingScanCount = new AtomicLong(INITIAL_REQUIRED_SCAN_COUNT);
    private final AtomicLong answerCount = new AtomicLong();
    private final int updateCost;
    private volatile long requiredCredit;
    private volatile SummaryVersions versions = SummaryVersions.EMPTY;
    private volatile long lastUseSeconds = SummaryCache.getClockSeconds();
    private volatile boolean usedSinceSweep;
    private volatile @Nullable SummaryRequest backgroundRequest;
    private volatile int weightBytes = OVERHEAD_BYTES;
    private long requiredScanCount = INITIAL_REQUIRED_SCAN_COUNT;
    private long idleCost;
    private long lastCumulativeCost = -1;

    /** The moving average of what the table's changes between two queries cost the summary. */
    private volatile double meanDifferenceCost;

    private volatile double meanDirectCost;

    SummaryEntry(int updateCost, Executor queueThreads) {
        this.currentUpdates = new UpdateQueue(queueThreads);
        this.distantUpdates = new UpdateQueue(queueThreads);
        this.updateCost = updateCost;
    }

    SummaryVersions getVersions() {
        return versions;
    }

    /** Returns a request that outlives its session, or null if there is no version. */
    @Nullable
    SummaryRequest getBackgroundRequest() {
        return backgroundRequest;
    }

    int getWeightBytes() {
        return weightBytes;
    }

    long getLastUseSeconds() {
        return lastUseSeconds;
    }

    /** Returns the cost of the most expensive query that ran without the summary. */
    long getDirectCost() {
        return directCost.get();
    }

    /** Returns the moving average of the costs of the queries that ran without the summary. */
    long getMeanDirectCost() {
        return (long) meanDirectCost;
    }

    /** Returns the largest known cost of computing the buckets. */
    long getBuildCost() {
        return buildCost.get();
    }

    /** Records a query, and returns whether it should use the summary. */
    boolean admitQuery(long clockSeconds) {
        if (lastUseSeconds != clockSeconds) {
            lastUseSeconds = clockSeconds;
        }
        if (meanDirectCost < updateCost) {
            return false;
        }
        if (!usedSinceSweep) {
            usedSinceSweep = true;
        }
        return remainingScanCount.get() <= 0 && (!versions.recent().isEmpty() || isWorthBuilding());
    }

    private boolean isWorthBuilding() {
        return credit.get() >= requiredCredit && MIN_COST_RATIO * (updateCost + meanDifferenceCost) <= meanDirectCost;
    }

    /** Records, once for each query, the difference cost of all rows that were ever written to the table. */
    synchronized void recordWrites(long cumulativeCost) {
        if (lastCumulativeCost >= 0) {
            meanDifferenceCost = updateAverage(meanDifferenceCost, Math.max(0, cumulativeCost - lastCumulativeCost));
        }
        lastCumulativeCost = Math.max(lastCumulativeCost, cumulativeCost);
    }

    /** Records a query that ran without the summary. */
    void recordDirectScan(long cost) {
        recordDirectCost(cost);
        remainingScanCount.decrementAndGet();
    }

    /** Like {@link #recordDirectScan} for a query that another summary has shown to recur. */
    void recordDemand(long cost) {
        recordDirectCost(cost);
        remainingScanCount.addAndGet(-INITIAL_REQUIRED_SCAN_COUNT);
    }

    synchronized void recordDirectCost(long cost) {
        directCost.accumulateAndGet(cost, Math::max);
        meanDirectCost = updateAverage(meanDirectCost, cost);
        addCredit(cost);
    }

    private static double updateAverage(double average, long value) {
        return average == 0 ? (double) value : average + SMOOTHING_FACTOR * (value - average);
    }

    void recordAnswer() {
        addCredit(directCost.get());
        if (meanDirectCost <= MAX_SAMPLED_COST && answerCount.incrementAndGet() % SAMPLE_INTERVAL == 0) {
            remainingScanCount.accumulateAndGet(1, Math::max);
        }
    }

    private void addCredit(long cost) {
        if (credit.get() < UNLIMITED_COST) {
            credit.updateAndGet(value -> Math.min(UNLIMITED_COST, value + cost));
        }
    }

    void recordBuildCost(long cost) {
        if (cost > buildCost.get()) {
            buildCost.accumulateAndGet(cost, Math::max);
        }
    }

    /** Returns whether the queries so far repay a scan of {@code cost} rows, and if so deducts it. */
    boolean trySpendCredit(long cost) {
        if (credit.get() < cost) {
            requiredCredit = cost;
            return false;
        }
        credit.addAndGet(-cost);
        return true;
    }

    /** Returns whether a sweep may spend {@code cost}: since the last query, the total must stay below twice the cost of a scan. */
    synchronized boolean admitSweep(long cost) {
        idleCost = usedSinceSweep ? cost : idleCost + cost;
        usedSinceSweep = false;
        return idleCost <= 2 * Math.min(directCost.get(), buildCost.get());
    }

    /** Records the scans of a sweep, whose cost {@link #admitSweep} did not know. */
    synchronized void recordSweep(long scanCost) {
        idleCost += scanCost;
    }

    /** Applies {@code change}, and returns whether {@link #getWeightBytes} has changed. */
    synchronized boolean changeVersions(SummaryRequest request, UnaryOperator<SummaryVersions> change) {
        SummaryVersions changed = change.apply(versions);
        versions = changed;
        if (changed.recent().isEmpty()) {
            backgroundRequest = null;
        } else if (backgroundRequest == null) {
            backgroundRequest = request.detachFromSession();
        }
        long sizeBytes = OVERHEAD_BYTES + changed.getSizeBytes();
        if (sizeBytes <= weightBytes && sizeBytes > weightBytes / 2) {
            return false;
        }
        weightBytes = Ints.saturatedCast(sizeBytes + sizeBytes / 4);
        return true;
    }

    /** Moves the background request to the newest snapshot, so that it retains no older one. */
    synchronized void renewBackgroundRequest() {
        SummaryRequest request = backgroundRequest;
        if (request != null) {
            backgroundRequest = request.withSnapshot(versions.recent().getLast().snapshot());
        }
    }

    /** After a failure, requires exponentially more scans before the next attempt. */
    synchronized void delayNextAttempt() {
        if (remainingScanCount.get() <= 0) {
            requiredScanCount = LongMath.saturatedMultiply(requiredScanCount, BACKOFF_FACTOR);
            remainingScanCount.set(requiredScanCount);
        }
    }
}
