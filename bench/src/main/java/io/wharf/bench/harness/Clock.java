package io.wharf.bench.harness;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A monotonic clock that starts near zero, so that {@link #NEVER} is later than all its times. */
public final class Clock {
    public static final long NEVER = Long.MAX_VALUE;

    private static final long ORIGIN = System.nanoTime();

    private Clock() {}

    public static long getNanos() {
        return System.nanoTime() - ORIGIN;
    }

    public static long getSeconds() {
        return TimeUnit.NANOSECONDS.toSeconds(getNanos());
    }

    public static double getSecondsSince(long startNanos) {
        return (getNanos() - startNanos) / 1e9;
    }

    public static void sleep(Duration duration) {
        long nanos = getNanos() + duration.toNanos();
        for (long remaining = nanos - getNanos(); remaining > 0; remaining = nanos - getNanos()) {
            LockSupport.parkNanos(remaining);
        }
    }
}
