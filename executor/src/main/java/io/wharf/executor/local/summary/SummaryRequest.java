package io.wharf.executor.local.summary;

import io.wharf.common.Cancellation;
import io.wharf.common.WharfException;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.local.runtime.DetachedSession;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.TableDifference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One execution's use of a summary.
 *
 * @param key identifies the summary in {@code cache}
 */
record SummaryRequest(
        SummaryCache cache,
        SummaryShape shape,
        Supplier<Summary> factory,
        Object key,
        ValueRange window,
        Execution execution,
        Consumer<ScanCause> largeScanListener) {
    private static final Logger LOGGER = LoggerFactory.getLogger(SummaryRequest.class);

    /** Why a summary needed a large scan. */
    enum ScanCause {
        /** Reported after the scan. */
        FIRST_BUILD,
        /** Reported before the scan, which the listener can prevent by an exception. */
        DIMENSION_CHANGE
    }

    /** Returns null if the window is empty or a bound value fails. {@code factoryKey} is what {@code factory} depends on besides the shape. */
    static @Nullable SummaryRequest bindRequest(
            SummaryCache cache,
            SummaryShape shape,
            Supplier<Summary> factory,
            Object factoryKey,
            Execution execution,
            Consumer<ScanCause> largeScanListener) {
        try {
            ValueRange window =
                    shape.window() == null ? ValueRange.ALL : shape.window().bindWindow(execution);
            List<Object> key = shape.bindValues(execution);
            key.add(factoryKey);
            return window == null
                    ? null
                    : new SummaryRequest(cache, shape, factory, key, window, execution, largeScanListener);
        } catch (WharfException failure) {
            // No row may need the value.
            return null;
        }
    }

    DatabaseSnapshot getSnapshot() {
        return execution.getContext().snapshot();
    }

    /** Returns the summary of the window on the execution's snapshot, or null if the query should scan. */
    SummaryUpdate.@Nullable Answer findAnswer() {
        SummaryEntry entry = cache.findEntry(key);
        if (entry == null) {
            return null;
        }
        recordWrites(entry);
        if (!entry.clusters.isActive()) {
            return awaitSummary(entry);
        }
        if (entry.admitQuery(SummaryCache.getClockSeconds())
                && !entry.getVersions().recent().isEmpty()) {
            cache.changeVersions(this, entry, SummaryVersions::removeAll);
        }
        Object clusterKey = List.of(key, entry.clusters.assignCluster(window));
        SummaryEntry clusterEntry = cache.getEntry(clusterKey);
        clusterEntry.recordDemand(entry.getDirectCost());
        return new SummaryRequest(cache, shape, factory, clusterKey, window, execution, largeScanListener)
                .awaitSummary(clusterEntry);
    }

    private SummaryUpdate.@Nullable Answer awaitSummary(SummaryEntry entry) {
        for (int waitCount = 0; entry.admitQuery(SummaryCache.getClockSeconds()); waitCount++) {
            CompletableFuture<Void> release;
            try (SummaryUpdate update = new SummaryUpdate(this, entry, waitCount)) {
                return tryAnswer(update, entry);
            } catch (SummaryUpdate.LockedException locked) {
                release = locked.getRelease().copy();
            }
            Cancellation cancellation = execution.getContext().cancellation();
            try (Cancellation.Registration _ = cancellation.addListener(createCompleter(release))) {
                release.join();
            }
            cancellation.throwIfCancelled();
        }
        return null;
    }

    private static Runnable createCompleter(CompletableFuture<Void> future) {
        return () -> future.complete(null);
    }

    private SummaryUpdate.@Nullable Answer tryAnswer(SummaryUpdate update, SummaryEntry entry) {
        try {
            SummaryUpdate.Answer answer = update.answerQuery();
            if (answer != null) {
                entry.recordAnswer();
                cache.recordAnswer(execution);
            }
            return answer;
        } catch (WharfException | FallbackException failure) {
            execution.getContext().cancellation().throwIfCancelled();
            if (failure instanceof FallbackException fallback && !fallback.isCostLimit()) {
                throw failure;
            }
            // A summary also evaluates rows outside this query's window, so only a scan can report the query's error.
            LOGGER.debug("A summary has failed: {}", failure.getMessage());
            if (update.isCurrent()) {
                entry.delayNextAttempt();
                cache.changeVersions(this, entry, SummaryVersions::removeAll);
            }
            return null;
        }
    }

    /** Returns the result that {@code reader} derives from the summary, or else that of {@code scan}, whose cost it records. */
    Rows answerQuery(UnaryOperator<Rows> reader, Supplier<Rows> scan) {
        SummaryUpdate.Answer answer = findAnswer();
        if (answer != null) {
            return reader.apply(answer.buildResult());
        }
        long previousRowCount = execution.getChargedRowCount();
        try {
            Rows rows = scan.get();
            recordDirectScan(execution.getChargedRowCount() - previousRowCount);
            return rows;
        } catch (FallbackException e) {
            recordDirectScan(e.isCostLimit() ? SummaryEntry.UNLIMITED_COST : cache.getMinDirectCost());
            // Otherwise all the queries that start together would go to the general executor.
            answer = e.isCostLimit() ? findAnswer() : null;
            if (answer == null) {
                throw e;
            }
            return reader.apply(answer.buildResult());
        }
    }

    private void recordDirectScan(long cost) {
        SummaryEntry entry = cache.findEntry(key);
        if (entry == null && cost >= cache.getMinDirectCost()) {
            entry = cache.getEntry(key);
            recordWrites(entry);
        }
        if (entry != null) {
            entry.recordDirectScan(cost);
        }
    }

    private void recordWrites(SummaryEntry entry) {
        entry.recordWrites(shape.estimateDifferenceCost(
                TableDifference.countWrittenRows(getSnapshot().getTable(shape.getTableId()))));
    }

    SummaryRequest detachFromSession() {
        ExecutionContext context = execution.getContext();
        return withContext(new ExecutionContext(
                context.snapshot(),
                new ArrayList<>(context.parameters()),
                _ -> List.of(),
                DetachedSession.copySession(context.session()),
                new Cancellation()));
    }

    SummaryRequest withSnapshot(DatabaseSnapshot snapshot) {
        ExecutionContext context = execution.getContext();
        return withContext(new ExecutionContext(
                snapshot, context.parameters(), context.inputs(), context.session(), context.cancellation()));
    }

    private SummaryRequest withContext(ExecutionContext context) {
        return new SummaryRequest(
                cache, shape, factory, key, window, execution.forkExecution(context), largeScanListener);
    }
}
