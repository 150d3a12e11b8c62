package io.wharf.table.cache;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.FutureResults;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;

/** Repeats a read that takes several times as long as usual, and returns the first result. Thread-safe. */
final class HedgedReads {
    private static final long MIN_DELAY_NANOS = Duration.ofMillis(20).toNanos();
    private static final int DELAY_FACTOR = 4;

    /** The bytes whose transfer takes as long as a round trip. */
    static final int ROUND_TRIP_BYTES = 256 << 10;

    /** Bounds the additional load on a store that is slow for every read. */
    private static final int READS_PER_HEDGE = 20;

    private static final int MAX_CREDIT = 16 * READS_PER_HEDGE;
    private static final int SMOOTHING_DIVISOR = 16;

    // Guarded by this.
    private long meanRoundTripNanos = MIN_DELAY_NANOS;
    private int credit;

    /** Throws the failure of the first attempt, unless the second has succeeded before it. */
    <T> T runRead(long sizeBytes, Supplier<T> read) {
        long roundTripCount = 1 + sizeBytes / ROUND_TRIP_BYTES;
        long startNanos = System.nanoTime();
        CompletableFuture<T> result = CompletableFuture.supplyAsync(read, Thread::startVirtualThread);
        CountDownLatch completion = new CountDownLatch(1);
        var _ = result.whenComplete((_, _) -> completion.countDown());
        if (!Uninterruptibles.awaitUninterruptibly(completion, computeDelay(roundTripCount)) && tryTakeCredit()) {
            var _ = CompletableFuture.supplyAsync(read, Thread::startVirtualThread)
                    .thenAccept(result::complete);
        }
        T value = FutureResults.awaitResult(result);
        recordRoundTrip((System.nanoTime() - startNanos) / roundTripCount);
        return value;
    }

    private synchronized Duration computeDelay(long roundTripCount) {
        return Duration.ofNanos(Math.max(MIN_DELAY_NANOS, DELAY_FACTOR * meanRoundTripNanos * roundTripCount));
    }

    private synchronized boolean tryTakeCredit() {
        boolean hasCredit = credit >= READS_PER_HEDGE;
        credit -= hasCredit ? READS_PER_HEDGE : 0;
        return hasCredit;
    }

    private synchronized void recordRoundTrip(long nanos) {
        meanRoundTripNanos += (nanos - meanRoundTripNanos) / SMOOTHING_DIVISOR;
        credit = Math.min(MAX_CREDIT, credit + 1);
    }
}
