package io.wharf.executor.local.summary;

import io.wharf.common.Cancellation;
import io.wharf.common.WharfException;
import io.wharf.common.cpu.CpuAccount;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.local.runtime.DetachedSession;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.state.TableDifference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongFunction;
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

    /** A direct scan that costs this many times the minimum for a summary is recorded before it runs. Its estimate can be a 16th of its cost. */
    private static final int ANNOUNCED_SCAN_FACTOR = 2;

    private static final Duration MAX_BUILD_WAIT = Duration.ofSeconds(5);
    private static final Duration BUILD_RETRY_DELAY = Duration.ofSeconds(2);

    /** Computes a query's result without a summary. */
    interface DirectScan {
        /** {@code findResult} may be called with a lower bound of the cost before a part of the scan starts. Rows that it returns are the result. */
        Rows readRows(LongFunction<@Nullable Rows> findResult);
    }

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
        return findAnswer(entry);
    }

    private SummaryUpdate.@Nullable Answer findAnswer(SummaryEntry entry) {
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
        try {
            return attemptUpdate(entry, SummaryUpdate.Mode.LOCKING, false);
        } catch (SummaryUpdate.ModeChangeException | SummaryUpdate.LockedException interruption) {
            // One admission covers all attempts, since the release of a lock wakes queries that then wait again.
            return entry.waitAdmission
                    .get()
                    .<SummaryUpdate.@Nullable Answer>callWait(() ->
                            cache.<SummaryUpdate.@Nullable Answer>admitWait(() -> repeatUpdate(entry, interruption)));
        }
    }

    /** {@code firstInterruption} is the exception that has ended the first attempt. */
    private SummaryUpdate.@Nullable Answer repeatUpdate(SummaryEntry entry, RuntimeException firstInterruption) {
        for (RuntimeException interruption = firstInterruption; ; ) {
            if (interruption instanceof SummaryUpdate.LockedException locked) {
                WorkLock.awaitCompletion(
                        locked.getRelease().copy(), execution.getContext().cancellation());
            }
            SummaryUpdate.Mode mode = interruption instanceof SummaryUpdate.ModeChangeException change
                    ? change.getMode()
                    : SummaryUpdate.Mode.LOCKING;
            try {
                return attemptUpdate(entry, mode, true);
            } catch (SummaryUpdate.ModeChangeException | SummaryUpdate.LockedException nextInterruption) {
                interruption = nextInterruption;
            }
        }
    }

    private SummaryUpdate.@Nullable Answer attemptUpdate(
            SummaryEntry entry, SummaryUpdate.Mode mode, boolean hasWaited) {
        if (!entry.admitQuery(SummaryCache.getClockSeconds())) {
            return null;
        }
        try (SummaryUpdate update = new SummaryUpdate(this, entry, mode, hasWaited)) {
            SummaryUpdate.Answer answer = switch (mode) {
                case QUEUED -> awaitQueue(update.getQueue(), entry);
                case BACKGROUND -> awaitBuild(entry);
                case LOCKING, UNLOCKED -> tryAnswer(update, entry);
            };
            if (answer != null) {
                entry.recordAnswer();
                cache.recordAnswer(execution);
            }
            return answer;
        }
    }

    private SummaryUpdate.@Nullable Answer awaitQueue(UpdateQueue queue, SummaryEntry entry) {
        // The update outlives a cancelled statement.
        SummaryRequest detached = detachFromSession();
        CompletableFuture<Optional<SummaryUpdate.Answer>> answer = queue.submitUpdate(
                getSnapshot().getVersion(shape.getTableId()),
                window.start(),
                () -> detached.runUpdate(entry, SummaryUpdate.Mode.QUEUED));
        WorkLock.awaitCompletion(answer, execution.getContext().cancellation());
        return answer.join().orElse(null);
    }

    /** Starts the first build and waits for its answer. If it is running already, waits only while it is young, and then throws 53000. */
    private SummaryUpdate.@Nullable Answer awaitBuild(SummaryEntry entry) {
        Cancellation cancellation = execution.getContext().cancellation();
        SummaryRequest detached = detachFromSession();
        SummaryEntry.Build build = new SummaryEntry.Build(new CompletableFuture<>(), System.nanoTime());
        SummaryEntry.Build running = entry.runningBuild.compareAndExchange(null, build);
        if (running == null) {
            var _ = build.answer()
                    .completeAsync(
                            CpuAccount.propagateAccount(() -> {
                                try {
                                    return detached.runUpdate(entry, SummaryUpdate.Mode.UNLOCKED);
                                } finally {
                                    entry.runningBuild.set(null);
                                }
                            }),
                            cache.getQueueThreads());
            WorkLock.awaitCompletion(build.answer().copy(), cancellation);
            return build.answer().join().orElse(null);
        }
        long remainingNanos = running.startNanos() + MAX_BUILD_WAIT.toNanos() - System.nanoTime();
        WorkLock.awaitCompletion(
                running.answer().handle((_, _) -> true).completeOnTimeout(false, remainingNanos, TimeUnit.NANOSECONDS),
                cancellation);
        if (!running.answer().isDone()) {
            throw WharfException.createOverloaded(
                    "the summary of this recurring query is still being built", BUILD_RETRY_DELAY);
        }
        throw new SummaryUpdate.ModeChangeException(SummaryUpdate.Mode.LOCKING);
    }

    private Optional<SummaryUpdate.Answer> runUpdate(SummaryEntry entry, SummaryUpdate.Mode mode) {
        try (SummaryUpdate update = new SummaryUpdate(this, entry, mode, true)) {
            return Optional.ofNullable(tryAnswer(update, entry));
        }
    }

    private SummaryUpdate.@Nullable Answer tryAnswer(SummaryUpdate update, SummaryEntry entry) {
        try {
            return update.answerQuery();
        } catch (WharfException | FallbackException failure) {
            execution.getContext().cancellation().throwIfCancelled();
            if ((failure instanceof FallbackException fallback && !fallback.isCostLimit())
                    || (failure instanceof WharfException error
                            && error.getRetryAfter().isPositive())) {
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
    Rows answerQuery(UnaryOperator<Rows> reader, DirectScan scan) {
        SummaryUpdate.Answer answer = findAnswer();
        if (answer != null) {
            return reader.apply(answer.buildResult());
        }
        long previousRowCount = execution.getChargedRowCount();
        AtomicBoolean isLarge = new AtomicBoolean();
        AtomicBoolean isShared = new AtomicBoolean();
        try {
            Rows rows = scan.readRows(cost -> {
                if (cost < (long) ANNOUNCED_SCAN_FACTOR * cache.getMinDirectCost() || isLarge.getAndSet(true)) {
                    return null;
                }
                SummaryUpdate.Answer shared = announceScan(cost);
                isShared.set(shared != null);
                return shared == null ? null : reader.apply(shared.buildResult());
            });
            if (!isShared.get()) {
                recordFinalCost(execution.getChargedRowCount() - previousRowCount, isLarge.get());
            }
            return rows;
        } catch (FallbackException e) {
            recordFinalCost(e.isCostLimit() ? SummaryEntry.UNLIMITED_COST : cache.getMinDirectCost(), isLarge.get());
            // Otherwise all the queries that start together would go to the general executor.
            answer = e.isCostLimit() ? findAnswer() : null;
            if (answer == null) {
                throw e;
            }
            return reader.apply(answer.buildResult());
        }
    }

    /** Records a large scan before it runs, so that the queries that start during it share one build instead. */
    private SummaryUpdate.@Nullable Answer announceScan(long cost) {
        SummaryEntry entry = cache.findEntry(key);
        SummaryUpdate.Answer answer = entry == null ? null : findAnswer(entry);
        if (answer == null) {
            recordDirectScan(cost);
        }
        return answer;
    }

    private void recordFinalCost(long cost, boolean isAnnounced) {
        SummaryEntry announced = isAnnounced ? cache.findEntry(key) : null;
        if (announced == null) {
            recordDirectScan(cost);
        } else {
            // Counting the scan again would make a single query look recurrent.
            announced.recordDirectCost(cost);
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
