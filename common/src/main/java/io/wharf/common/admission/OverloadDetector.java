package io.wharf.common.admission;

import java.time.Duration;

/**
 * Decides from a queue's delay which requests to refuse. A burst or a stall raises the delay briefly, and refuses nothing.
 * A delay that persists starts an overload, which lasts until the delay has stayed within its target. See
 * journal/admission.md. Thread-safe.
 */
public final class OverloadDetector {
    private static final long ONSET_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long WARMUP_ONSET_NANOS = Duration.ofSeconds(5).toNanos();

    /** The overload delay and the target delay during the warm-up. */
    private static final long WARMUP_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long RECOVERY_NANOS = Duration.ofSeconds(2).toNanos();
    /** A longer time between two samples is a pause, which is no evidence that the delay persisted. */
    private static final long MAX_SAMPLE_NANOS = Duration.ofMillis(500).toNanos();
    /** The warm-up starts with this sample, or with the first excessive delay. */
    private static final int WARMUP_START_SAMPLE_COUNT = 1000;

    private final DelayLimits limits;
    private int sampleCount;
    private long warmupStartNanos;
    private boolean warmingUp;
    private boolean wasExcessive;
    private long lastSampleNanos;
    private long excessiveNanos;
    private boolean overloaded;
    private long overloadStartNanos;
    private long lastAboveTargetNanos;

    public OverloadDetector(DelayLimits limits) {
        this.limits = limits;
    }

    /** Records the state of the queue at {@code nowNanos}. */
    public synchronized void addSample(long nowNanos, int waitingCount, long delayNanos) {
        boolean excessive = waitingCount > limits.guaranteedWaitingCount()
                && delayNanos > limits.overloadDelay().toNanos();
        if (sampleCount < WARMUP_START_SAMPLE_COUNT) {
            sampleCount = excessive ? WARMUP_START_SAMPLE_COUNT : sampleCount + 1;
            warmupStartNanos = nowNanos;
        }
        warmingUp = Math.max(0, nowNanos - warmupStartNanos)
                < limits.warmupDuration().toNanos();
        excessive &= !warmingUp || delayNanos > WARMUP_DELAY_NANOS;
        excessiveNanos =
                excessive && wasExcessive ? excessiveNanos + Math.min(nowNanos - lastSampleNanos, MAX_SAMPLE_NANOS) : 0;
        wasExcessive = excessive;
        lastSampleNanos = nowNanos;
        overloaded &= nowNanos - lastAboveTargetNanos < RECOVERY_NANOS;
        if (!overloaded && excessiveNanos >= (warmingUp ? WARMUP_ONSET_NANOS : ONSET_NANOS)) {
            overloaded = true;
            overloadStartNanos = nowNanos;
        }
        if (delayNanos > getTargetNanos()) {
            lastAboveTargetNanos = nowNanos;
        }
    }

    /**
     * Adds a sample, and returns whether to admit a request whose measured or expected delay is {@code delayNanos}. One that
     * arrived before the overload may be part of a burst, and is admitted.
     */
    public synchronized boolean tryAdmit(long nowNanos, long arrivalNanos, int waitingCount, long delayNanos) {
        addSample(nowNanos, waitingCount, delayNanos);
        return !overloaded || arrivalNanos - overloadStartNanos < 0 || delayNanos <= getTargetNanos();
    }

    private long getTargetNanos() {
        return warmingUp ? WARMUP_DELAY_NANOS : limits.targetDelay().toNanos();
    }

    synchronized boolean isOverloaded() {
        return overloaded;
    }
}
