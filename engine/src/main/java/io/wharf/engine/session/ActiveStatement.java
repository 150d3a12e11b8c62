package io.wharf.engine.session;

import io.wharf.common.Cancellation;
import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.sql.system.CatalogMemory;
import java.util.OptionalLong;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The statement that a session is executing or fetching rows from, and its timeout. A suspended portal is not active, so
 * neither a cancel request nor the timeout affects it.
 */
final class ActiveStatement {
    private enum RequestState {
        IDLE,
        RUNNING,
        CANCELLED
    }

    /** A cancel request that arrives between two statements of a query string or pipeline applies to the next. */
    private final AtomicReference<RequestState> requestState = new AtomicReference<>(RequestState.IDLE);

    private final ScheduledExecutorService timer;
    private final CatalogMemory catalogMemory = new CatalogMemory();
    private volatile @Nullable StatementRun run;

    private volatile @Nullable StatementRun resumedRun;

    /** Present during work that has no run. */
    private volatile @Nullable Cancellation phaseCancellation;

    private volatile ClusterActivity.@Nullable Statement utility;

    private volatile long idleStartNanos = System.nanoTime();
    private @Nullable ScheduledFuture<?> timeout;

    /** The part of the next statement's timeout that the wait for a core, parsing and binding have used. */
    private long preparationNanos;

    ActiveStatement(ScheduledExecutorService timer) {
        this.timer = timer;
    }

    /** Makes {@code newRun} the active statement and starts its timeout, unless it is already active. */
    void activateRun(StatementRun newRun) {
        if (run == newRun) {
            return;
        }
        deactivateRun();
        run = newRun;
        startTimeout(newRun);
        continueRequest();
    }

    private void startTimeout(StatementRun newRun) {
        timeout = scheduleTimeout(newRun.getCurrentTimeoutMillis(), newRun.getCancellation());
    }

    private @Nullable ScheduledFuture<?> scheduleTimeout(long timeoutMillis, Cancellation cancellation) {
        long delayNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis) - preparationNanos;
        preparationNanos = 0;
        cancellation.setDeadlineNanos(
                timeoutMillis == 0 ? OptionalLong.empty() : OptionalLong.of(System.nanoTime() + delayNanos));
        return timeoutMillis == 0
                ? null
                : timer.schedule(() -> cancelWork(cancellation, "statement timeout"), delayNanos, TimeUnit.NANOSECONDS);
    }

    /** Makes a cancellation apply also to {@code earlierRun}, which is catching up. Throws if the active statement is cancelled. */
    void resumeRun(StatementRun earlierRun) {
        resumedRun = earlierRun;
        checkPhase();
        StatementRun currentRun = run;
        if (currentRun != null) {
            currentRun.getCancellation().throwIfCancelled();
            if (timeout == null) {
                startTimeout(currentRun);
            }
        }
    }

    /** If {@code continuingRun} is the active statement, the catch-up before it has ended, and a cancellation no longer applies to earlier runs. */
    void releaseResumedRun(StatementRun continuingRun) {
        if (run == continuingRun) {
            resumedRun = null;
        }
    }

    /** Throws 57014 if a cancel request has arrived since the first call after {@link #finishRequest}. */
    void continueRequest() {
        if (requestState.compareAndExchange(RequestState.IDLE, RequestState.RUNNING) == RequestState.CANCELLED) {
            throw createCancellation("user request");
        }
    }

    void finishRequest() {
        deactivateRun();
        idleStartNanos = System.nanoTime();
        preparationNanos = 0;
        requestState.set(RequestState.IDLE);
    }

    /** Returns the time since the last request ended, or 0 during a request. Any thread may call this. */
    long getIdleNanos() {
        return requestState.get() == RequestState.IDLE ? System.nanoTime() - idleStartNanos : 0;
    }

    boolean hasTimedOut() {
        return timeout != null && timeout.getDelay(TimeUnit.NANOSECONDS) <= 0;
    }

    /**
     * Runs {@code work}, which has no {@link StatementRun}. A cancel request or the rest of {@code timeoutMillis} ends its waits and
     * the statements that it resumes. 0 is no timeout.
     */
    <T> T runPhase(long timeoutMillis, Supplier<T> work) {
        Cancellation cancellation = new Cancellation();
        phaseCancellation = cancellation;
        ScheduledFuture<?> phaseTimeout = scheduleTimeout(timeoutMillis, cancellation);
        try {
            return cancellation.runWithCancellableWaits(work);
        } finally {
            phaseCancellation = null;
            if (phaseTimeout != null) {
                phaseTimeout.cancel(false);
            }
        }
    }

    /** Throws if the current {@link #runPhase} is cancelled. */
    void checkPhase() {
        Cancellation cancellation = phaseCancellation;
        if (cancellation != null) {
            cancellation.throwIfCancelled();
        }
    }

    /** Runs the parsing or binding {@code work} until it is cancelled. Its time counts toward the timeout of the next statement. */
    <T> T prepareNextRun(long timeoutMillis, Supplier<T> work) {
        long startNanos = System.nanoTime() - preparationNanos;
        continueRequest();
        T result = runPhase(
                timeoutMillis,
                () -> CancellationPoints.runCancellable(
                        () -> {
                            continueRequest();
                            checkPhase();
                        },
                        work));
        preparationNanos = System.nanoTime() - startNanos;
        return result;
    }

    CatalogMemory getCatalogMemory() {
        return catalogMemory;
    }

    void addQueueDelay(long delayNanos) {
        preparationNanos += delayNanos;
    }

    void deactivateRun() {
        deactivateRun(false);
    }

    void deactivateRun(boolean failed) {
        StatementRun currentRun = run;
        if (currentRun != null) {
            currentRun.recordHistory(failed);
        }
        run = null;
        resumedRun = null;
        catalogMemory.releaseBytes();
        stopTimeout();
    }

    /** Call it when the active statement has finished. Its timeout starts again if the commit resumes a statement. */
    void stopTimeout() {
        if (timeout != null) {
            timeout.cancel(false);
            timeout = null;
        }
    }

    /** Any thread may call this. */
    @Nullable
    StatementRun findRun() {
        return run;
    }

    /** Sets the running statement that has no {@link StatementRun}, or null after it. */
    void setUtility(ClusterActivity.@Nullable Statement statement) {
        utility = statement;
    }

    /** Returns the running statement of either kind, if there is one. Any thread may call this. */
    ClusterActivity.@Nullable Statement describeStatement() {
        StatementRun currentRun = run;
        return currentRun == null
                ? utility
                : new ClusterActivity.Statement(
                        currentRun.getDisplayText(),
                        currentRun.getStatementStartMicros(),
                        currentRun.getTransactionStartMicros(),
                        currentRun.getChangedRowCount());
    }

    /** Any thread may call this. */
    void cancelRun() {
        requestState.compareAndSet(RequestState.RUNNING, RequestState.CANCELLED);
        StatementRun currentRun = run;
        cancelWork(currentRun == null ? null : currentRun.getCancellation(), "user request");
        cancelWork(phaseCancellation, "user request");
    }

    private void cancelWork(@Nullable Cancellation cancellation, String reason) {
        if (cancellation != null) {
            cancellation.cancel(createCancellation(reason));
        }
        StatementRun earlierRun = resumedRun;
        if (earlierRun != null) {
            earlierRun.getCancellation().cancel(createCancellation(reason));
        }
    }

    private static WharfException createCancellation(String reason) {
        return new WharfException(SqlState.QUERY_CANCELED, "canceling statement due to " + reason);
    }
}
