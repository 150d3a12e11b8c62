package io.wharf.common.admission;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Decides from a queue's delay which requests to refuse. A burst or a stall raises the delay briefly, and refuses nothing.
 * A delay that persists starts an overload, which lasts until the delay has stayed within its target. See
 * journal/admission.md. Thread-safe and lock-free: every request passes through it, and on a busy node all of them would
 * block behind a preempted lock holder.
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

    private record State(
            int sampleCount,
            long warmupStartNanos,
            long targetNanos,
            boolean excessive,
            long lastSampleNanos,
            long excessiveNanos,
            boolean overloaded,
            long overloadStartNanos,
            long lastAboveTargetNanos) {}

    private final DelayLimits limits;
    private final AtomicReference<State> state = new AtomicReference<>(new State(0, 0, 0, false, 0, 0, false, 0, 0));

    public OverloadDetector(DelayLimits limits) {
        this.limits = limits;
    }

    /** Records the state of the queue at {@code nowNanos}. */
    public void addSample(long nowNanos, int waitingCount, long delayNanos) {
        var _ = updateState(nowNanos, waitingCount, delayNanos);
    }

    /**
     * Adds a sample, and returns whether to admit a request whose measured or expected delay is {@code delayNanos}. One that
     * arrived before the overload may be part of a burst, and is admitted.
     */
    public boolean tryAdmit(long nowNanos, long arrivalNanos, int waitingCount, long delayNanos) {
        State current = updateState(nowNanos, waitingCount, delayNanos);
        return !current.overloaded
                || arrivalNanos - current.overloadStartNanos < 0
                || delayNanos <= current.targetNanos;
    }

    boolean isOverloaded() {
        return Objects.requireNonNull(state.get()).overloaded;
    }

    /** Of concurrent samples, only one is stored. */
    private State updateState(long nowNanos, int waitingCount, long delayNanos) {
        State previous = Objects.requireNonNull(state.get());
        boolean excessive = waitingCount > limits.guaranteedWaitingCount()
                && delayNanos > limits.overloadDelay().toNanos();
        int sampleCount =
                excessive ? WARMUP_START_SAMPLE_COUNT : Math.min(previous.sampleCount + 1, WARMUP_START_SAMPLE_COUNT);
        long warmupStartNanos = previous.sampleCount < WARMUP_START_SAMPLE_COUNT ? nowNanos : previous.warmupStartNanos;
        boolean warmingUp = Math.max(0, nowNanos - warmupStartNanos)
                < limits.warmupDuration().toNanos();
        long targetNanos = warmingUp ? WARMUP_DELAY_NANOS : limits.targetDelay().toNanos();
        excessive &= !warmingUp || delayNanos > WARMUP_DELAY_NANOS;
        long excessiveNanos = excessive && previous.excessive
                ? previous.excessiveNanos + Math.min(nowNanos - previous.lastSampleNanos, MAX_SAMPLE_NANOS)
                : 0;
        boolean staysOverloaded = previous.overloaded && nowNanos - previous.lastAboveTargetNanos < RECOVERY_NANOS;
        State next = new State(
                sampleCount,
                warmupStartNanos,
                targetNanos,
                excessive,
                nowNanos,
                excessiveNanos,
                staysOverloaded || excessiveNanos >= (warmingUp ? WARMUP_ONSET_NANOS : ONSET_NANOS),
                staysOverloaded ? previous.overloadStartNanos : nowNanos,
                delayNanos > targetNanos ? nowNanos : previous.lastAboveTargetNanos);
        state.compareAndSet(previous, next);
        return next;
    }
}
