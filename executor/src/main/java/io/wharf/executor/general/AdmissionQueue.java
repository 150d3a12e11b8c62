package io.wharf.executor.general;

import io.wharf.common.Cancellation;
import io.wharf.common.WharfException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/** Grants a fixed number of permits in order of arrival, and refuses a request when too many are waiting. */
final class AdmissionQueue {
    private final int maxWaitingCount;
    private final Duration retryAfter;
    private final ArrayDeque<CompletableFuture<Boolean>> waiters = new ArrayDeque<>();
    private int freeCount;

    AdmissionQueue(int permitCount, int maxWaitingCount, Duration retryAfter) {
        this.freeCount = permitCount;
        this.maxWaitingCount = maxWaitingCount;
        this.retryAfter = retryAfter;
    }

    /**
     * Runs {@code work} with a permit.
     *
     * @param isAdmitted whether the work continues a query that has started, and so is never refused
     */
    void runWithPermit(boolean isAdmitted, Cancellation cancellation, Runnable work) {
        CompletableFuture<Boolean> grant = requestPermit(isAdmitted);
        try (Cancellation.Registration _ = cancellation.addListener(() -> withdrawRequest(grant))) {
            if (!grant.join()) {
                cancellation.throwIfCancelled();
            }
        }
        try {
            cancellation.throwIfCancelled();
            work.run();
        } finally {
            releasePermit();
        }
    }

    private synchronized CompletableFuture<Boolean> requestPermit(boolean isAdmitted) {
        if (freeCount > 0) {
            freeCount--;
            return CompletableFuture.completedFuture(true);
        }
        if (!isAdmitted && waiters.size() >= maxWaitingCount) {
            throw WharfException.createOverloaded(
                    "this compute group is overloaded: " + waiters.size() + " queries are waiting", retryAfter);
        }
        CompletableFuture<Boolean> grant = new CompletableFuture<>();
        waiters.add(grant);
        return grant;
    }

    private synchronized void withdrawRequest(CompletableFuture<Boolean> grant) {
        if (grant.complete(false)) {
            waiters.removeIf(CompletableFuture::isDone);
        }
    }

    private synchronized void releasePermit() {
        CompletableFuture<Boolean> next = waiters.poll();
        if (next == null) {
            freeCount++;
        } else {
            next.complete(true);
        }
    }
}
