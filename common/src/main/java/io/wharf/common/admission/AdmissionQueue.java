package io.wharf.common.admission;

import com.google.common.base.Ticker;
import io.wharf.common.Cancellation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Grants a fixed number of permits in order of arrival. It accepts a burst whole, and during an overload refuses new
 * requests that would wait too long. Those of the burst may wait longer, but not without limit. Thread-safe.
 */
public final class AdmissionQueue {
    private static final Duration MAX_EXPECTED_BURST_WAIT = Duration.ofSeconds(60);
    static final Duration MAX_ELAPSED_WAIT = Duration.ofMinutes(2);
    private static final int MAX_WAITING_COUNT = 10_000;

    private record Waiter(CompletableFuture<Boolean> grant, long arrivalNanos) {}

    private final String resource;
    private final Ticker ticker;
    private final DelayLimits limits;
    private final Backlog backlog;
    private final ArrayDeque<Waiter> newWaiters = new ArrayDeque<>();
    private final ArrayDeque<Waiter> admittedWaiters = new ArrayDeque<>();
    private int freeCount;

    /** @param resource the noun phrase with which a refusal names a permit */
    public AdmissionQueue(String resource, int permitCount, DelayLimits limits, Ticker ticker) {
        this.resource = resource;
        this.freeCount = permitCount;
        this.limits = limits;
        this.ticker = ticker;
        this.backlog = new Backlog(limits, ticker);
    }

    /**
     * Runs {@code work} with a permit.
     *
     * @param isAdmitted whether the work continues a query that has started, and so goes first and is never refused
     */
    public void runWithPermit(boolean isAdmitted, Cancellation cancellation, Runnable work) {
        awaitGrant(requestPermit(isAdmitted), cancellation);
        try {
            cancellation.throwIfCancelled();
            work.run();
        } finally {
            releasePermit();
        }
    }

    /** Waits at most {@code timeout} for a permit, which the caller then releases, or throws 53000. */
    public void acquirePermit(Duration timeout, Cancellation cancellation) {
        awaitGrant(
                requestPermit(false).completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS), cancellation);
    }

    /** Waits for a permit, which the caller then releases, for work that continues an admitted query. */
    public void acquireAdmittedPermit(Cancellation cancellation) {
        awaitGrant(requestPermit(true), cancellation);
    }

    /** Takes a permit, which the caller then releases, if one is free. No request waits then. */
    public synchronized boolean tryAcquirePermit() {
        boolean isFree = freeCount > 0;
        freeCount -= isFree ? 1 : 0;
        return isFree;
    }

    public synchronized void releasePermit() {
        backlog.recordLength(newWaiters.size());
        while (!admittedWaiters.isEmpty()) {
            if (admittedWaiters.remove().grant.complete(true)) {
                return;
            }
        }
        while (!newWaiters.isEmpty()) {
            if (newWaiters.remove().grant.complete(true)) {
                backlog.recordDepartures(1);
                return;
            }
        }
        freeCount++;
    }

    /** Refuses the newest requests of a burst, as far as they would wait too long, and those that have. Call it periodically. */
    public synchronized void refuseExcessRequests() {
        backlog.recordLength(newWaiters.size());
        while (backlog.isOverloaded()
                && newWaiters.size() > limits.guaranteedWaitingCount()
                && backlog.estimateDelayNanos(newWaiters.size()) > MAX_EXPECTED_BURST_WAIT.toNanos()) {
            newWaiters.removeLast().grant.complete(false);
        }
        while (!newWaiters.isEmpty()
                && ticker.read() - newWaiters.getFirst().arrivalNanos > MAX_ELAPSED_WAIT.toNanos()) {
            newWaiters.remove().grant.complete(false);
        }
    }

    /** Returns whether the request gets a permit, which the caller then releases. */
    synchronized CompletableFuture<Boolean> requestPermit(boolean isAdmitted) {
        if (!isAdmitted && (!backlog.tryAdmit(newWaiters.size()) || newWaiters.size() >= MAX_WAITING_COUNT)) {
            return CompletableFuture.completedFuture(false);
        }
        if (freeCount > 0) {
            freeCount--;
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Boolean> grant = new CompletableFuture<>();
        (isAdmitted ? admittedWaiters : newWaiters).add(new Waiter(grant, ticker.read()));
        return grant;
    }

    private void awaitGrant(CompletableFuture<Boolean> grant, Cancellation cancellation) {
        try (Cancellation.Registration _ = cancellation.addListener(() -> grant.complete(false))) {
            if (!grant.join()) {
                removeFinishedWaiters();
                cancellation.throwIfCancelled();
                throw limits.createRefusal(resource);
            }
        }
    }

    private synchronized void removeFinishedWaiters() {
        admittedWaiters.removeIf(waiter -> waiter.grant.isDone());
        newWaiters.removeIf(waiter -> waiter.grant.isDone());
    }
}
