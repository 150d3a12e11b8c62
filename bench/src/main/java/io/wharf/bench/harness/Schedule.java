package io.wharf.bench.harness;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/** The send times of a load's requests. Thread-safe. */
@FunctionalInterface
public interface Schedule {
    /** Returns the send time of the next request, on {@link Clock}. */
    long takeSendTime();

    /** Returns an open-loop schedule of Poisson arrivals that starts now. */
    static Schedule createPoisson(double requestsPerSecond, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        AtomicLong sendTime = new AtomicLong(Clock.getNanos());
        return () -> {
            synchronized (random) {
                return sendTime.addAndGet((long) (random.nextExponential() * 1e9 / requestsPerSecond));
            }
        };
    }

    /** Returns an open-loop schedule with {@code burstSize} requests at one instant after each {@code interval}. */
    static Schedule createBursts(int burstSize, Duration interval) {
        long startTime = Clock.getNanos();
        AtomicLong requestCount = new AtomicLong();
        return () -> startTime + (requestCount.getAndIncrement() / burstSize + 1) * interval.toNanos();
    }

    /** Returns the schedule in which each connection sends a request as soon as the last one has ended. */
    static Schedule createClosedLoop() {
        return Clock::getNanos;
    }
}
