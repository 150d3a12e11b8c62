package io.wharf.common.admission;

import io.wharf.common.WharfException;
import java.time.Duration;

/**
 * The parameters of an {@link OverloadDetector}.
 *
 * @param guaranteedWaitingCount how many requests may wait however long without starting an overload, so that a
 *     connection pool of that size is not refused
 * @param overloadDelay the queue delay that starts an overload if it persists
 * @param targetDelay the highest queue delay that is admitted during an overload
 * @param warmupDuration how long after its first load a queue admits longer delays, because code and caches are cold
 */
public record DelayLimits(
        int guaranteedWaitingCount,
        Duration overloadDelay,
        Duration targetDelay,
        Duration warmupDuration,
        Duration retryAfter) {
    /** For requests that should finish within 200 ms. */
    public static final DelayLimits INTERACTIVE = new DelayLimits(
            64, Duration.ofMillis(200), Duration.ofMillis(100), Duration.ofSeconds(15), Duration.ofMillis(500));

    /** Returns the limits for statements that run for seconds. */
    public static DelayLimits createBatch(int guaranteedWaitingCount) {
        return new DelayLimits(
                guaranteedWaitingCount,
                Duration.ofSeconds(10),
                Duration.ofSeconds(10),
                Duration.ZERO,
                Duration.ofSeconds(1));
    }

    /** Returns error 53000 for a request that waits for {@code resource}. */
    public WharfException createRefusal(String resource) {
        return WharfException.createOverloaded(
                "this compute group is overloaded: the wait for " + resource + " exceeds " + targetDelay.toMillis()
                        + " ms",
                retryAfter);
    }
}
