package io.wharf.commit;

import static io.wharf.commit.OwnerClient.NO_RESPONSE;

import io.wharf.commit.proto.OwnerResponse;
import io.wharf.commit.proto.OwnerResponse.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Times out one node's commits to one database. The timeout of a commit behind many others restarts whenever the owner decides one of
 * those. Otherwise a long queue would look like a failed owner, and each of its writers would add an abort and a search of the
 * log to the overload. Thread-safe.
 */
final class PendingCommits {
    /** Fewer commits wait mostly for storage. */
    private static final int MIN_QUEUE_LENGTH = 16;

    /** Bounds the wait in a queue, as a multiple of the timeout. */
    private static final int MAX_TIMEOUT_COUNT = 8;

    private record Decision(long sentNanos, long answeredNanos) {}

    private final AtomicInteger pendingCount = new AtomicInteger();
    private volatile Decision lastDecision = new Decision(System.nanoTime(), System.nanoTime());

    /**
     * Returns the owner's response, or one with the status OUTCOME_UNKNOWN after the timeout.
     *
     * @param sender sends the commit, and returns a future that completes normally within the duration that it gets
     */
    CompletableFuture<OwnerResponse> sendCommit(
            Duration timeout, Function<Duration, CompletableFuture<OwnerResponse>> sender) {
        long sentNanos = System.nanoTime();
        boolean isQueued = pendingCount.getAndIncrement() >= MIN_QUEUE_LENGTH;
        CompletableFuture<OwnerResponse> call;
        try {
            call = sender.apply(isQueued ? timeout.multipliedBy(MAX_TIMEOUT_COUNT) : timeout);
        } catch (RuntimeException | Error e) {
            pendingCount.decrementAndGet();
            throw e;
        }
        return (isQueued ? limitWait(call, sentNanos, timeout.toNanos(), timeout.toNanos()) : call)
                .whenComplete((response, _) -> {
                    pendingCount.decrementAndGet();
                    if (response != null
                            && (response.getStatus() == Status.OK || response.getStatus() == Status.STALE)) {
                        lastDecision = new Decision(sentNanos, System.nanoTime());
                    }
                });
    }

    /** Returns whether the owner has decided a commit after {@code startNanos}. */
    boolean hasDecisionSince(long startNanos) {
        return lastDecision.answeredNanos - startNanos > 0;
    }

    private CompletableFuture<OwnerResponse> limitWait(
            CompletableFuture<OwnerResponse> call, long sentNanos, long timeoutNanos, long waitNanos) {
        return call.copy()
                .completeOnTimeout(NO_RESPONSE, waitNanos, TimeUnit.NANOSECONDS)
                .thenCompose(response -> {
                    if (!response.equals(NO_RESPONSE) || call.isDone()) {
                        return call;
                    }
                    Decision decision = lastDecision;
                    long remainingNanos = decision.answeredNanos + timeoutNanos - System.nanoTime();
                    // The owner decides a node's commits in order, so a much later one shows that this one was lost.
                    return remainingNanos > 0 && decision.sentNanos - sentNanos < timeoutNanos / 2
                            ? limitWait(call, sentNanos, timeoutNanos, remainingNanos)
                            : CompletableFuture.completedFuture(NO_RESPONSE);
                });
    }
}
