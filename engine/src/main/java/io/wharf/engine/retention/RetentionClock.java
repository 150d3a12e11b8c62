package io.wharf.engine.retention;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The time by which the rows of one table expire. It is never ahead of the wall clock, and does not follow a step forward: all clocks
 * of a cluster can be wrong together, and a restart after a wrong setting looks like one after an outage. It then continues with the
 * monotonic clock. If the difference persists, it runs twice as fast until it has caught up.
 */
final class RetentionClock {
    /** A smaller difference comes from the restart of a node, or from drift. */
    static final long TOLERANCE_MICROS = TimeUnit.MINUTES.toMicros(5);

    static final Duration CATCH_UP_DELAY = Duration.ofHours(1);

    private long clockMicros;
    private long lastNanos;
    private long agreedNanos;

    /** It shows {@code clockMicros} when the monotonic clock shows {@code nowNanos}. */
    RetentionClock(long clockMicros, long nowNanos) {
        this.clockMicros = clockMicros;
        lastNanos = nowNanos;
        agreedNanos = nowNanos;
    }

    /** Returns the time at {@code nowNanos}, when the wall clock shows {@code wallMicros}. */
    long advanceClock(long wallMicros, long nowNanos) {
        long elapsedMicros = TimeUnit.NANOSECONDS.toMicros(nowNanos - lastNanos);
        boolean catchesUp = lastNanos - agreedNanos >= CATCH_UP_DELAY.toNanos();
        lastNanos = nowNanos;
        clockMicros += elapsedMicros;
        if (wallMicros - clockMicros <= TOLERANCE_MICROS) {
            clockMicros = Math.max(clockMicros, wallMicros);
            agreedNanos = nowNanos;
        } else if (catchesUp) {
            clockMicros = Math.min(wallMicros, clockMicros + elapsedMicros);
        }
        return Math.min(clockMicros, wallMicros);
    }

    /** Returns the time with which another node continues. A step back of the wall clock does not lower it. */
    long getStoredMicros() {
        return clockMicros;
    }
}
