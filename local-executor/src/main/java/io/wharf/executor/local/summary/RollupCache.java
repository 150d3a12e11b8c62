package io.wharf.executor.local.summary;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.local.runtime.DetachedSession;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.state.TableDifference;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's rollups: the sums by group that the aggregates of many statements share. Thread-safe. */
final class RollupCache {
    private static final Logger LOGGER = LoggerFactory.getLogger(RollupCache.class);
    private static final long OVERHEAD_BYTES = 4096;

    private record Key(Object lineage, @Nullable Symbol windowSymbol, ZoneId timeZone) {}

    private final long capacityBytes;
    private final Cache<Key, TableRollups> tables;
    private final LongAdder answerCount = new LongAdder();

    RollupCache(long capacityBytes) {
        // The weight of an entry is an int.
        this.capacityBytes = Math.min(capacityBytes, Integer.MAX_VALUE);
        this.tables = Caffeine.newBuilder()
                .maximumWeight(capacityBytes)
                .<Key, TableRollups>weigher((_, table) -> Ints.saturatedCast(OVERHEAD_BYTES + table.getSizeBytes()))
                .executor(Runnable::run)
                .build();
        MemoryPool.HEAP.registerCache(MemoryUse.ROLLUP_CACHE, tables);
    }

    long getAnswerCount() {
        return answerCount.sum();
    }

    long getSizeBytes() {
        return tables.asMap().values().stream()
                .mapToLong(TableRollups::getSizeBytes)
                .sum();
    }

    private static Key createKey(RollupSource source, Execution execution) {
        ExecutionContext context = execution.getContext();
        return new Key(
                TableDifference.getLineage(source.getTable(context.snapshot())),
                source.windowSymbol(),
                context.session().getTimeZone());
    }

    /** Returns the result of one of {@code plans} from an existing rollup, or null. */
    @Nullable
    Rows findResult(List<RollupPlan> plans, @Nullable WindowColumn windowColumn, Execution execution) {
        TableRollups table = tables.getIfPresent(createKey(plans.getFirst().source(), execution));
        return table == null
                ? null
                : tryAnswer(
                        plans,
                        execution,
                        () -> table.findResult(
                                plans,
                                () -> windowColumn == null ? ValueRange.ALL : windowColumn.bindWindow(execution),
                                execution));
    }

    /** Returns whether the table of {@code plan} has any rollups. */
    boolean isActive(RollupPlan plan, Execution execution) {
        TableRollups table = tables.getIfPresent(createKey(plan.source(), execution));
        return table != null && table.isActive();
    }

    boolean hasRollup(RollupPlan plan, Execution execution) {
        TableRollups table = tables.getIfPresent(createKey(plan.source(), execution));
        try {
            return table != null && table.hasRollup(plan, execution);
        } catch (WharfException failedConstant) {
            return false;
        }
    }

    /** See {@link TableRollups#recordMiss}. */
    @Nullable
    Rows recordMiss(List<RollupPlan> plans, SummaryRequest request, long cost) {
        if (capacityBytes < OVERHEAD_BYTES) {
            return null;
        }
        Execution execution = request.execution();
        TableRollups table = tables.get(
                createKey(plans.getFirst().source(), execution),
                _ -> new TableRollups(
                        plans.getFirst().source(),
                        DetachedSession.copySession(execution.getContext().session()),
                        capacityBytes));
        return tryAnswer(plans, execution, () -> table.recordMiss(plans, request, cost));
    }

    /** A rollup also evaluates rows that the query does not read, so only a scan can report the query's error. */
    private @Nullable Rows tryAnswer(List<RollupPlan> plans, Execution execution, Supplier<@Nullable Rows> findResult) {
        try {
            Rows result = findResult.get();
            if (result != null) {
                answerCount.increment();
                plans.getFirst().source().cache().recordAnswer(execution);
            }
            return result;
        } catch (WharfException | FallbackException failure) {
            execution.getContext().cancellation().throwIfCancelled();
            if (failure instanceof WharfException error && error.getRetryAfter().isPositive()) {
                throw failure;
            }
            LOGGER.debug("A rollup has failed: {}", failure.getMessage());
            return null;
        }
    }

    void prepareCommit(DatabaseSnapshot preview) {
        tables.asMap().values().forEach(table -> runInBackground(() -> table.prepareCommit(preview)));
    }

    /** See {@link SummaryCache#sweepSummaries}. */
    void sweepRollups(List<DatabaseSnapshot> latestSnapshots, long minNanos) {
        tables.asMap().values().removeIf(TableRollups::isUnused);
        tables.asMap().forEach((key, table) -> {
            runInBackground(() -> table.followTable(latestSnapshots));
            runInBackground(() -> table.sweepRollups(minNanos));
            // Caffeine weighs an entry only when it is written.
            tables.asMap().replace(key, table, table);
        });
    }

    /** A query repeats what fails here. */
    static void runInBackground(Runnable update) {
        try {
            update.run();
        } catch (RuntimeException e) {
            LOGGER.debug("Cannot update the rollups of a table: {}", e.toString());
        }
    }
}
