package io.wharf.table.cache;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Repeats a read that takes several times as long as usual, and returns the first result. Aborts one that nobody waits for. Thread-safe. */
final class HedgedReads {
    private static final long MIN_DELAY_NANOS = Duration.ofMillis(20).toNanos();
    private static final int DELAY_FACTOR = 4;

    /** The bytes whose transfer takes as long as a round trip. */
    static final int ROUND_TRIP_BYTES = 256 << 10;

    /** Bounds the additional load on a store that is slow for every read. */
    private static final int READS_PER_HEDGE = 20;

    private static final int MAX_CREDIT = 16 * READS_PER_HEDGE;
    private static final int SMOOTHING_DIVISOR = 16;

    /** One timer examines all running reads, since a timer for each would cost two thread switches. */
    private static final Executor TIMER = CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS, Runnable::run);

    /** An asynchronous attempt asks only one replica, so after this further delay it is repeated without credit. */
    private static final long FAILOVER_DELAY_NANOS = Duration.ofMillis(100).toNanos();

    /** A shorter read always finishes, since it fills the cache for a retry of its statement, and an abort closes its connection. */
    private static final long MIN_ABORTED_READ_NANOS = Duration.ofMillis(500).toNanos();

    private record RunningRead(
            long startNanos,
            long hedgeTimeNanos,
            boolean isAsync,
            AtomicBoolean isHedged,
            Runnable startHedge,
            BooleanSupplier waiter,
            Runnable abort) {
        @Override
        public boolean equals(Object other) {
            return other instanceof RunningRead read && isHedged.equals(read.isHedged);
        }

        /** Identity hashes would make the order of hedges differ between two simulations of one seed. */
        @Override
        public int hashCode() {
            return Long.hashCode(startNanos);
        }
    }

    private final Set<RunningRead> runningReads = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean isTimerScheduled = new AtomicBoolean();

    // Network threads update these, and must not wait for a lock.
    private final AtomicLong meanRoundTripNanos = new AtomicLong(MIN_DELAY_NANOS);
    private final AtomicInteger credit = new AtomicInteger();

    /**
     * The first attempt is that of {@code tryStartAsync}, with the contract of {@link io.wharf.store.AsyncRangeReader}, or else {@code read}
     * on its own thread. The result has the failure of the first blocking attempt, unless another has succeeded before it.
     * It can be 57014 once {@code waiter}, a test as in {@link ReadWaiters}, is true.
     */
    <T> CompletableFuture<T> startRead(
            long sizeBytes,
            Predicate<Consumer<@Nullable T>> tryStartAsync,
            Supplier<T> blockingRead,
            BooleanSupplier waiter) {
        InterruptibleRead<T> read = new InterruptibleRead<>(blockingRead);
        long roundTripCount = 1 + sizeBytes / ROUND_TRIP_BYTES;
        long startNanos = System.nanoTime();
        CompletableFuture<T> result = new CompletableFuture<>();
        Consumer<@Nullable T> completeOrRead = value -> {
            if (value != null) {
                result.complete(value);
            } else if (!result.isDone()) {
                var _ = result.completeAsync(read, FetchThreads::startThread);
            }
        };
        boolean isAsync = tryStartAsync.test(completeOrRead);
        if (!isAsync) {
            completeOrRead.accept(null);
        }
        Runnable startHedge = () -> {
            var _ = isAsync
                    ? result.completeAsync(read, FetchThreads::startThread)
                    : CompletableFuture.supplyAsync(read, FetchThreads::startThread)
                            .thenAccept(result::complete);
        };
        RunningRead running = new RunningRead(
                startNanos,
                startNanos + computeDelayNanos(roundTripCount),
                isAsync,
                new AtomicBoolean(),
                startHedge,
                waiter,
                read::abortAttempts);
        runningReads.add(running);
        scheduleTimer();
        return result.whenComplete((_, _) -> {
            runningReads.remove(running);
            recordRoundTrip((System.nanoTime() - startNanos) / roundTripCount);
        });
    }

    private void scheduleTimer() {
        if (!runningReads.isEmpty() && isTimerScheduled.compareAndSet(false, true)) {
            TIMER.execute(this::hedgeLateReads);
        }
    }

    private void hedgeLateReads() {
        isTimerScheduled.set(false);
        long nowNanos = System.nanoTime();
        runningReads.forEach(read -> {
            long lateNanos = nowNanos - read.hedgeTimeNanos;
            if (nowNanos - read.startNanos >= MIN_ABORTED_READ_NANOS && read.waiter.getAsBoolean()) {
                if (runningReads.remove(read)) {
                    read.abort.run();
                }
            } else if (lateNanos >= 0
                    && !read.isHedged.get()
                    && ((read.isAsync && lateNanos >= FAILOVER_DELAY_NANOS) || tryTakeCredit())
                    && !read.isHedged.getAndSet(true)) {
                read.startHedge.run();
            }
        });
        scheduleTimer();
    }

    private long computeDelayNanos(long roundTripCount) {
        return Math.max(MIN_DELAY_NANOS, DELAY_FACTOR * meanRoundTripNanos.get() * roundTripCount);
    }

    private boolean tryTakeCredit() {
        return credit.getAndUpdate(count -> count >= READS_PER_HEDGE ? count - READS_PER_HEDGE : count)
                >= READS_PER_HEDGE;
    }

    private void recordRoundTrip(long nanos) {
        meanRoundTripNanos.updateAndGet(mean -> mean + (nanos - mean) / SMOOTHING_DIVISOR);
        credit.updateAndGet(count -> Math.min(MAX_CREDIT, count + 1));
    }
}
