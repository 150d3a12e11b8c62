package io.wharf.store.protocol;

import com.google.protobuf.ByteString;
import io.wharf.store.StoreUnavailableException;
import java.time.Duration;

/** The deadline and the randomised exponential backoff of one operation. */
final class RetryTimer {
    /** The first retries follow at once: they usually only carry a newer epoch or ballot. */
    private static final int IMMEDIATE_RETRY_COUNT = 2;

    private static final int MAX_BACKOFF_EXPONENT = 6;

    private final ShardRouter router;
    private final Environment environment;
    private final Duration timeout;
    private final ByteString key;
    private long deadlineNanos;
    private int retryCount;

    RetryTimer(ShardRouter router, ByteString key) {
        this.router = router;
        this.environment = router.getEnvironment();
        this.timeout = router.getTimeout();
        this.key = key;
        this.deadlineNanos = environment.getTimeNanos() + timeout.toNanos();
    }

    int getRetryCount() {
        return retryCount;
    }

    long getDeadlineNanos() {
        return deadlineNanos;
    }

    /** Restarts the timeout, for an operation whose duration grows with its size. */
    void recordProgress() {
        deadlineNanos = environment.getTimeNanos() + timeout.toNanos();
        retryCount = 0;
    }

    /** Waits before the next attempt, or throws {@link StoreUnavailableException} past the deadline. */
    void awaitRetry() {
        int exponent = Math.min(++retryCount - IMMEDIATE_RETRY_COUNT, MAX_BACKOFF_EXPONENT);
        if (exponent > 0) {
            environment.sleepNanos(
                    environment.drawDuration(Duration.ofMillis(1L << exponent)).toNanos());
        }
        // All replicas that this client knows may have been replaced.
        router.refreshMap();
        checkDeadline();
    }

    void checkDeadline() {
        if (environment.getTimeNanos() - deadlineNanos >= 0) {
            throw new StoreUnavailableException(
                    "no storage majority completed the request for "
                            + (key.equals(MapRegister.KEY) ? "the shard map" : "key " + key.toStringUtf8()) + " within "
                            + timeout.toMillis() + " ms",
                    null);
        }
    }
}
