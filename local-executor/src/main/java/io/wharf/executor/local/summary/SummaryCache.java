package io.wharf.executor.local.summary;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.primitives.Ints;
import io.wharf.common.Cancellation;
import io.wharf.common.FatalErrors;
import io.wharf.common.admission.ReadAdmission;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.PlanSizes;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.TableSnapshot;
import io.wharf.table.state.TableSubsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's summaries: the partial results of recurring aggregates and top-N queries, which follow their tables by row
 * differences. Queries advance them, and a periodic sweep advances those that no query has. Thread-safe.
 */
public final class SummaryCache implements AutoCloseable {
    /** A summary, or a boundary of its buckets, is removed when no query has used it for this long. */
    static final long EXPIRY_SECONDS = 330;

    private static final Logger LOGGER = LoggerFactory.getLogger(SummaryCache.class);
    private static final long SWEEP_NANOS = Duration.ofMillis(500).toNanos();
    private static final long BYTES_PER_DEFINITION_PART = 64;

    /** A summary has several versions, and must leave room for others. */
    private static final int SUMMARY_SIZE_DIVISOR = 6;

    /** The queries that summaries have answered, the table rows that were read to build and update them, and the differences that came from {@link KeyedChanges}. */
    public record Statistics(long answerCount, long rowCount, long keyedDifferenceCount) {}

    /** {@code updateCost} is the fixed cost, in rows, of answering one query from a summary */
    public record Settings(long capacityBytes, long rollupCapacityBytes, int updateCost) {
        public static Settings createDefault() {
            return new Settings(MemoryUse.SUMMARY_CACHE.getLimitBytes(), MemoryUse.ROLLUP_CACHE.getLimitBytes(), 8192);
        }
    }

    private final long capacityBytes;
    private final int updateCost;
    private final Cache<Object, SummaryShape.Token> shapes = Caffeine.newBuilder()
            .maximumWeight(MemoryUse.SUMMARY_CACHE.getLimitBytes())
            .<Object, SummaryShape.Token>weigher(
                    (definition, _) -> Ints.saturatedCast(estimateDefinitionBytes(definition)))
            .executor(Runnable::run)
            .build();
    private final Cache<Object, SummaryEntry> entries;
    private final RollupCache rollups;
    private final Map<Object, KeyedChanges> keyedChanges = new ConcurrentHashMap<>();
    private final SummaryWorkers workers = new SummaryWorkers();
    private final ExecutorService queueThreads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("summary-queue-", 0).daemon().factory());
    private final ScheduledExecutorService sweeper = Executors.newScheduledThreadPool(
            2, Thread.ofPlatform().name("summary-sweeper-", 0).daemon().factory());
    private final ReadAdmission updateAdmission = new ReadAdmission("the updates of summaries");
    private final LongAdder answerCount = new LongAdder();
    private final LongAdder rowCount = new LongAdder();
    private final LongAdder keyedDifferenceCount = new LongAdder();

    public SummaryCache(Settings settings) {
        this.capacityBytes = settings.capacityBytes();
        this.updateCost = settings.updateCost();
        this.rollups = new RollupCache(settings.rollupCapacityBytes());
        this.entries = Caffeine.newBuilder()
                .maximumWeight(capacityBytes)
                .<Object, SummaryEntry>weigher((_, entry) -> entry.getWeightBytes())
                .executor(Runnable::run)
                .build();
        MemoryPool.HEAP.registerCache(MemoryUse.SUMMARY_CACHE, entries);
    }

    /** Starts the sweeps. {@code latestSnapshots} returns the newest snapshot of each database that the node follows. */
    public void followDatabases(Supplier<List<DatabaseSnapshot>> latestSnapshots) {
        scheduleSweep(minNanos -> sweepSummaries(latestSnapshots.get(), minNanos));
        scheduleSweep(minNanos -> rollups.sweepRollups(latestSnapshots.get(), minNanos));
    }

    private void scheduleSweep(LongConsumer sweep) {
        var _ = sweeper.scheduleWithFixedDelay(
                FatalErrors.guardTask(() -> sweep.accept(System.nanoTime() - SWEEP_NANOS)),
                SWEEP_NANOS,
                SWEEP_NANOS,
                TimeUnit.NANOSECONDS);
    }

    /** Derives the versions for {@code preview}, so that after its bulk write commits, queries find a close version. */
    public void prepareCommit(DatabaseSnapshot preview) {
        rollups.prepareCommit(preview);
        var _ = workers.consumeTasks(List.copyOf(entries.asMap().values()), queue -> {
            for (SummaryEntry entry = queue.poll(); entry != null; entry = queue.poll()) {
                updateInBackground(entry, List.of(preview), SummaryUpdate.Mode.UNLOCKED, update -> {
                    if (update.estimateDifferenceCost() > SummaryVersions.MAX_NEAR_ROW_COUNT) {
                        update.prepareVersion(false);
                    }
                });
            }
            return true;
        });
    }

    public Statistics getStatistics() {
        return new Statistics(answerCount.sum(), rowCount.sum(), keyedDifferenceCount.sum());
    }

    @Override
    public void close() {
        sweeper.shutdownNow();
        queueThreads.shutdown();
        workers.close();
    }

    /** Advances or removes the versions that were created before {@code minNanos}, which releases their snapshots. */
    void sweepSummaries(List<DatabaseSnapshot> latestSnapshots, long minNanos) {

        long minUseSeconds = getClockSeconds() - EXPIRY_SECONDS;
        entries.asMap().values().removeIf(entry -> entry.getLastUseSeconds() < minUseSeconds);
        for (SummaryEntry entry : entries.asMap().values()) {
            SummaryRequest request = entry.getBackgroundRequest();
            List<SummaryVersions.Version> recent = entry.getVersions().recent();
            if (request == null || recent.isEmpty()) {
                continue;
            }
            if (recent.getLast().creationNanos() - minNanos < 0) {
                updateInBackground(entry, latestSnapshots, SummaryUpdate.Mode.LOCKING, update -> {
                    if (!entry.admitSweep(update.estimateDifferenceCost()) || !update.prepareVersion(true)) {
                        changeVersions(request, entry, SummaryVersions::removeAll);
                    }
                    entry.recordSweep(update.getScanCost());
                });
            }
            changeVersions(request, entry, versions -> versions.removeOlder(minNanos));
            entry.renewBackgroundRequest();
        }
        keyedChanges.values().removeIf(changes -> changes.removeOlder(minNanos));
    }

    /** Runs {@code action} if {@code snapshots} have the entry's tables. A query repeats what fails here. */
    private static void updateInBackground(
            SummaryEntry entry,
            List<DatabaseSnapshot> snapshots,
            SummaryUpdate.Mode mode,
            Consumer<SummaryUpdate> action) {
        SummaryRequest request = entry.getBackgroundRequest();
        DatabaseSnapshot snapshot = request == null ? null : TableSubsets.findSnapshot(snapshots, listTables(request));
        if (request != null && snapshot != null) {
            try (SummaryUpdate update = new SummaryUpdate(request.withSnapshot(snapshot), entry, mode, false)) {
                action.accept(update);
            } catch (RuntimeException e) {
                LOGGER.debug("Cannot update a summary to version {}: {}", snapshot.getVersion(), e.toString());
            }
        }
    }

    private static List<TableSnapshot> listTables(SummaryRequest request) {
        SummaryShape shape = request.shape();
        return Stream.concat(
                        Stream.of(shape.pipeline().access()),
                        shape.dimensions().stream().map(Dimension::access))
                .map(access -> access.getTable(request.execution()))
                .toList();
    }

    static long getClockSeconds() {
        return TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
    }

    private static long estimateDefinitionBytes(Object definition) {
        return switch (definition) {
            case List<?> parts ->
                parts.stream().mapToLong(SummaryCache::estimateDefinitionBytes).sum();
            case Plan plan -> PlanSizes.estimateSizeBytes(plan);
            case Plan.Assignment assignment -> PlanSizes.estimateSizeBytes(assignment.expression());
            case Expression expression -> PlanSizes.estimateSizeBytes(expression);
            case null, default -> BYTES_PER_DEFINITION_PART;
        };
    }

    SummaryShape.Token internShape(Object definition) {
        return shapes.get(definition, _ -> new SummaryShape.Token());
    }

    @Nullable
    SummaryEntry findEntry(Object key) {
        return entries.getIfPresent(key);
    }

    SummaryEntry getEntry(Object key) {
        return entries.get(key, _ -> new SummaryEntry(updateCost, queueThreads));
    }

    void changeVersions(SummaryRequest request, SummaryEntry entry, UnaryOperator<SummaryVersions> change) {
        if (entry.changeVersions(request, change)) {
            // Caffeine weighs an entry only when it is written.
            entries.asMap().replace(request.key(), entry, entry);
        }
    }

    /** Returns the cost of the smallest scan that a summary replaces. */
    int getMinDirectCost() {
        return SummaryEntry.MIN_COST_RATIO * updateCost;
    }

    KeyedChanges getKeyedChanges(Object key, Supplier<KeyedChanges> factory) {
        return keyedChanges.computeIfAbsent(key, _ -> factory.get());
    }

    RollupCache getRollups() {
        return rollups;
    }

    /**
     * Runs {@code wait}, which waits for updates on other threads, or throws 53000 if the queries that do so are overloaded. They
     * need no core meanwhile, so no other queue counts them. Background work is not refused.
     */
    <T extends @Nullable Object> T admitWait(Supplier<T> wait) {
        return Cancellation.findCurrent() == null ? wait.get() : updateAdmission.callWait(wait);
    }

    @VisibleForTesting
    List<SummaryEntry> listEntries() {
        return List.copyOf(entries.asMap().values());
    }

    Executor getQueueThreads() {
        return queueThreads;
    }

    SummaryWorkers getWorkers() {
        return workers;
    }

    long getSizeBytes() {
        return entries.asMap().values().stream()
                .mapToLong(entry -> entry.getVersions().getSizeBytes())
                .sum();
    }

    long getMaxSummaryBytes() {
        return capacityBytes / SUMMARY_SIZE_DIVISOR;
    }

    /** Throws a cost limit if one version, or the parts that all threads have built of it, are too large. */
    void checkSize(long versionBytes, long allPartsBytes) {
        if (versionBytes > getMaxSummaryBytes() || allPartsBytes > capacityBytes) {
            throw FallbackException.createCostLimit("a summary exceeds " + getMaxSummaryBytes() + " bytes");
        }
    }

    /** Returns whether a summary has answered an operator of {@code execution} since the previous call. */
    public static boolean takeAnswerFlag(Execution execution) {
        return getAnswerFlag(execution).getAndSet(false);
    }

    private static AtomicBoolean getAnswerFlag(Execution execution) {
        return execution.getRoot().memoize(SummaryCache.class, AtomicBoolean.class, AtomicBoolean::new);
    }

    void recordAnswer(Execution execution) {
        getAnswerFlag(execution).set(true);
        answerCount.increment();
    }

    void recordKeyedDifference() {
        keyedDifferenceCount.increment();
    }

    void recordRows(int count) {
        rowCount.add(count);
    }
}
