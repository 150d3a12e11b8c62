package io.wharf.common.admission;

import com.google.common.base.Ticker;
import java.time.Duration;

/**
 * Admits requests to a first-in, first-out queue by their expected delay: its length divided by the rate at which it has
 * recently drained. The queue's lock guards it.
 */
public final class Backlog {
    private static final Duration MIN_RATE_WINDOW = Duration.ofSeconds(2);

    private final OverloadDetector detector;
    private final Ticker ticker;
    private final long rateWindowNanos;
    private long lastUpdateNanos;
    // The time during which requests waited, and how many left the queue in it. Both decay together.
    private long measuredNanos;
    private double departureCount;

    public Backlog(DelayLimits limits, Ticker ticker) {
        this.detector = new OverloadDetector(limits);
        this.ticker = ticker;
        this.rateWindowNanos =
                Math.max(MIN_RATE_WINDOW.toNanos(), limits.targetDelay().toNanos());
        this.lastUpdateNanos = ticker.read();
    }

    /** Returns whether a request may join the {@code waitingCount} that are in the queue. */
    public boolean tryAdmit(int waitingCount) {
        advanceTime(waitingCount);
        return detector.tryAdmit(lastUpdateNanos, lastUpdateNanos, waitingCount, estimateDelayNanos(waitingCount));
    }

    /** Records that {@code waitingCount} requests have waited since the last call. Call it before requests leave. */
    public void recordLength(int waitingCount) {
        advanceTime(waitingCount);
        detector.addSample(lastUpdateNanos, waitingCount, estimateDelayNanos(waitingCount));
    }

    public void recordDepartures(int count) {
        departureCount += count;
        if (measuredNanos > rateWindowNanos && departureCount >= 2) {
            measuredNanos /= 2;
            departureCount /= 2;
        }
    }

    boolean isOverloaded() {
        return detector.isOverloaded();
    }

    long estimateDelayNanos(int waitingCount) {
        return (long) (waitingCount * (double) measuredNanos / Math.max(1, departureCount));
    }

    private void advanceTime(int waitingCount) {
        long nowNanos = ticker.read();
        if (waitingCount > 0) {
            measuredNanos += nowNanos - lastUpdateNanos;
        } else if (!detector.isOverloaded()) {
            measuredNanos = 0;
            departureCount = 0;
        }
        lastUpdateNanos = nowNanos;
    }
}
