package io.wharf.executor.general;

import com.google.common.base.Ticker;
import io.wharf.common.Cancellation;
import io.wharf.common.WharfException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/**
 * Grants a fixed number of permits in order of arrival. It accepts a burst whole, measures how fast the queue drains, and
 * then refuses new requests that would wait too long. Those of the burst may wait longer, but not without limit.
 */
final class AdmissionQueue {
    private static final Duration MAX_EXPECTED_WAIT = Duration.ofSeconds(10);
    private static final Duration MAX_EXPECTED_BURST_WAIT = Duration.ofSeconds(60);
    /** How long requests must have been waiting before the drain rate counts. */
    private static final Duration MIN_MEASURED_TIME = Duration.ofSeconds(2);

    private static final int MAX_WAITING_COUNT = 10_000;

    private final int guaranteedWaitingCount;
    private final Duration retryAfter;
    private final Ticker ticker;
    private final ArrayDeque<CompletableFuture<Boolean>> newWaiters = new ArrayDeque<>();
    private final ArrayDeque<CompletableFuture<Boolean>> admittedWaiters = new ArrayDeque<>();
    private int freeCount;
    // The permits that have gone to new waiters since a time, during which there always were some.
    private long measurementStartNanos;
    private double grantCount;

    /** @param guaranteedWaitingCount how many requests may wait however slowly the queue drains */
    AdmissionQueue(int permitCount, int guaranteedWaitingCount, Duration retryAfter, Ticker ticker) {
        this.freeCount = permitCount;
        this.guaranteedWaitingCount = guaranteedWaitingCount;
        this.retryAfter = retryAfter;
        this.ticker = ticker;
    }

    /**
     * Runs {@code work} with a permit.
     *
     * @param isAdmitted whether the work continues a query that has started, and so goes first and is never refused
     */
    void runWithPermit(boolean isAdmitted, Cancellation cancellation, Runnable work) {
        CompletableFuture<Boolean> grant = requestPermit(isAdmitted);
        try (Cancellation.Registration _ = cancellation.addListener(() -> withdrawRequest(grant))) {
            if (!grant.join()) {
                cancellation.throwIfCancelled();
                throw WharfException.createOverloaded(
                        "this compute group is overloaded: the query would wait for more than %d s"
                                .formatted(MAX_EXPECTED_WAIT.toSeconds()),
                        retryAfter);
            }
        }
        try {
            cancellation.throwIfCancelled();
            work.run();
        } finally {
            releasePermit();
        }
    }

    /** Refuses the newest requests, as far as they would wait too long. Call it periodically. */
    synchronized void refuseExcessRequests() {
        double maxWaitingCount = computeMaxWaitingCount(MAX_EXPECTED_BURST_WAIT);
        while (newWaiters.size() > maxWaitingCount) {
            newWaiters.removeLast().complete(false);
        }
        long measuredNanos = ticker.read() - measurementStartNanos;
        if (measuredNanos > MAX_EXPECTED_WAIT.toNanos()) {
            measurementStartNanos += measuredNanos / 2;
            grantCount /= 2;
        }
    }

    /** Returns whether the request gets a permit, which the caller then releases. */
    synchronized CompletableFuture<Boolean> requestPermit(boolean isAdmitted) {
        if (freeCount > 0) {
            freeCount--;
            return CompletableFuture.completedFuture(true);
        }
        if (!isAdmitted && newWaiters.isEmpty()) {
            measurementStartNanos = ticker.read();
            grantCount = 0;
        }
        if (!isAdmitted && newWaiters.size() >= computeMaxWaitingCount(MAX_EXPECTED_WAIT)) {
            return CompletableFuture.completedFuture(false);
        }
        CompletableFuture<Boolean> grant = new CompletableFuture<>();
        (isAdmitted ? admittedWaiters : newWaiters).add(grant);
        return grant;
    }

    synchronized void releasePermit() {
        if (!admittedWaiters.isEmpty()) {
            admittedWaiters.remove().complete(true);
        } else if (!newWaiters.isEmpty()) {
            grantCount++;
            newWaiters.remove().complete(true);
        } else {
            freeCount++;
        }
    }

    private double computeMaxWaitingCount(Duration maxWait) {
        long measuredNanos = ticker.read() - measurementStartNanos;
        return measuredNanos < MIN_MEASURED_TIME.toNanos()
                ? MAX_WAITING_COUNT
                : Math.clamp(
                        grantCount * (double) maxWait.toNanos() / (double) measuredNanos,
                        guaranteedWaitingCount,
                        MAX_WAITING_COUNT);
    }

    private synchronized void withdrawRequest(CompletableFuture<Boolean> grant) {
        if (grant.complete(false)) {
            admittedWaiters.removeIf(CompletableFuture::isDone);
            newWaiters.removeIf(CompletableFuture::isDone);
        }
    }
}
