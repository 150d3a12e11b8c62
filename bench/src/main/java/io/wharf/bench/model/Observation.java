package io.wharf.bench.model;

import io.wharf.bench.harness.Clock;
import java.time.Duration;

/**
 * When a query ran.
 *
 * @param maxStalenessNanos how long before {@code sendTime} a write may have been acknowledged and still be invisible
 */
public record Observation(long sendTime, long responseTime, long maxStalenessNanos) {
    /** The staleness that Wharf promises not to exceed between groups. */
    public static final Duration PROMISED_STALENESS = Duration.ofSeconds(5);

    /** Returns the observation of a query whose response has just arrived. */
    public static Observation finishQuery(long sendTime, Duration maxStaleness) {
        return new Observation(sendTime, Clock.getNanos(), maxStaleness.toNanos());
    }

    /** Returns how stale an answer is that lacks a write acknowledged at {@code acknowledgementTime}. */
    long getStaleness(long acknowledgementTime) {
        return Math.max(0, sendTime - acknowledgementTime);
    }
}
