package io.wharf.engine.session;

import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.Arrays;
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
    private volatile @Nullable StatementRun run;

    private volatile @Nullable StatementRun resumedRun;
    private volatile long idleStartNanos = System.nanoTime();
    private @Nullable ScheduledFuture<?> timeout;

    /** The part of the next statement's timeout that parsing and binding have used. */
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
        long timeoutMillis = newRun.getCurrentTimeoutMillis();
        if (timeoutMillis > 0) {
            timeout = timer.schedule(
                    () -> cancelRun(newRun, "statement timeout"),
                    TimeUnit.MILLISECONDS.toNanos(timeoutMillis) - preparationNanos,
                    TimeUnit.NANOSECONDS);
        }
        preparationNanos = 0;
    }

    /** Makes a cancellation apply also to {@code earlierRun}, which is catching up. Throws if the active statement is cancelled. */
    void resumeRun(StatementRun earlierRun) {
        resumedRun = earlierRun;
        StatementRun currentRun = run;
        if (currentRun != null) {
            currentRun.getCancellation().throwIfCancelled();
            if (timeout == null) {
                startTimeout(currentRun);
            }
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

    /** Runs {@code work}, which has no {@link StatementRun}, until it is cancelled or {@code timeoutMillis} pass. 0 is no timeout. */
    <T> T runPreparation(long timeoutMillis, Supplier<T> work) {
        long startNanos = System.nanoTime();
        continueRequest();
        return CancellationPoints.runCancellable(
                () -> {
                    continueRequest();
                    if (timeoutMillis > 0
                            && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) >= timeoutMillis) {
                        throw createCancellation("statement timeout");
                    }
                },
                work);
    }

    /** Like {@link #runPreparation}, but the time also counts toward the timeout of the next statement that runs. */
    <T> T prepareNextRun(long timeoutMillis, Supplier<T> work) {
        if (timeoutMillis == 0) {
            return runPreparation(0, work);
        }
        long startNanos = System.nanoTime();
        T result = runPreparation(Math.max(1, timeoutMillis - TimeUnit.NANOSECONDS.toMillis(preparationNanos)), work);
        preparationNanos += System.nanoTime() - startNanos;
        return result;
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

    /** Any thread may call this. */
    void cancelRun() {
        requestState.compareAndSet(RequestState.RUNNING, RequestState.CANCELLED);
        cancelRun(run, "user request");
    }

    private void cancelRun(@Nullable StatementRun activeRun, String reason) {
        for (StatementRun cancelledRun : Arrays.asList(activeRun, resumedRun)) {
            if (cancelledRun != null) {
                cancelledRun.getCancellation().cancel(createCancellation(reason));
            }
        }
    }

    private static WharfException createCancellation(String reason) {
        return new WharfException(SqlState.QUERY_CANCELED, "canceling statement due to " + reason);
    }
}
