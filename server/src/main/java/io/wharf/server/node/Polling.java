package io.wharf.server.node;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Waits for conditions that another process makes true. */
public final class Polling {
    /** A condition whose test may do I/O. */
    public interface Condition {
        boolean isMet() throws IOException;
    }

    private static final Duration PERIOD = Duration.ofMillis(50);

    private Polling() {}

    /** Returns false if {@code timeout} passes first. */
    public static boolean waitUntil(Condition condition, Duration timeout) throws IOException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.isMet()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            LockSupport.parkNanos(PERIOD.toNanos());
        }
        return true;
    }
}
