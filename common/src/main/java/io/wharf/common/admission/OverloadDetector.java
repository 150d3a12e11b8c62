package io.wharf.common.admission;

import java.time.Duration;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Decides from a queue's delay which requests to refuse. A burst or a stall raises the delay briefly, and refuses nothing.
 * A delay that persists while the queue gets no shorter starts an overload, which lasts until the delay has stayed within its target. See
 * journal/admission.md. Thread-safe and lock-free: every request passes through it, and on a busy node all of them would
 * block behind a preempted lock holder.
 */
public final class OverloadDetector {
    /** How long a delay must persist in a queue that only its own load can lengthen. */
    static final Duration LOAD_ONSET = Duration.ofMillis(500);

    /** The same if a stall may be the cause: in a queue that depends on other nodes, or after a pause of this process. */
    private static final Duration STALL_ONSET = Duration.ofSeconds(2);

    private static final long PAUSE_RECOVERY_NANOS = Duration.ofSeconds(5).toNanos();

    /** A queue is draining each time that its length falls to this share of the previous such length, or at first of its peak. */
    private static final double DRAIN_FACTOR = 0.95;

    private static final long WARMUP_ONSET_NANOS = Duration.ofSeconds(5).toNanos();

    /** The overload delay and the target delay during the warm-up. */
    private static final long WARMUP_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long RECOVERY_NANOS = Duration.ofSeconds(2).toNanos();
    /** A longer time between two samples is a pause, which is no evidence that the delay persisted. */
    private static final long MAX_SAMPLE_NANOS = Duration.ofMillis(500).toNanos();
    /** The warm-up starts with this sample, or with the first excessive delay. */
    private static final int WARMUP_START_SAMPLE_COUNT = 1000;

    /**
     * While an overload refuses a smaller share of the requests, its target is {@link #MILD_TARGET_FACTOR} of the overload delay. Otherwise a fixed
     * number of busy clients, whose delay lies between the two, would be refused for ever after one stall.
     */
    private static final double MAX_MILD_REFUSAL_SHARE = 0.1;

    private static final double MILD_TARGET_FACTOR = 0.9;
    private static final int REFUSAL_SHARE_SAMPLE_COUNT = 2048;

    private record State(
            int sampleCount,
            long warmupStartNanos,
            long targetNanos,
            boolean excessive,
            long lastSampleNanos,
            long excessiveNanos,
            int referenceCount,
            boolean hasDrained,
            boolean overloaded,
            long overloadStartNanos,
            long lastAboveTargetNanos,
            double refusalShare) {}

    private final DelayLimits limits;
    private final Duration onset;
    private final AtomicReference<State> state =
            new AtomicReference<>(new State(0, 0, 0, false, 0, 0, 0, false, false, 0, 0, 1));
    private volatile OptionalLong pauseEndNanos = OptionalLong.empty();

    /** Creates the detector of a queue that depends on other nodes or processes. */
    public OverloadDetector(DelayLimits limits) {
        this(limits, STALL_ONSET);
    }

    OverloadDetector(DelayLimits limits, Duration onset) {
        this.limits = limits;
        this.onset = onset;
    }

    void recordPause(long endNanos) {
        pauseEndNanos = OptionalLong.of(endNanos);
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

    boolean hasStartedWarmup() {
        return Objects.requireNonNull(state.get()).sampleCount == WARMUP_START_SAMPLE_COUNT;
    }

    boolean isOverloaded() {
        return Objects.requireNonNull(state.get()).overloaded;
    }

    private long getOnsetNanos(long nowNanos) {
        OptionalLong endNanos = pauseEndNanos;
        return (endNanos.isPresent() && nowNanos - endNanos.getAsLong() < PAUSE_RECOVERY_NANOS ? STALL_ONSET : onset)
                .toNanos();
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
        if (previous.refusalShare < MAX_MILD_REFUSAL_SHARE) {
            targetNanos = Math.max(targetNanos, (long)
                    (MILD_TARGET_FACTOR * (double) limits.overloadDelay().toNanos()));
        }
        excessive &= !warmingUp || delayNanos > WARMUP_DELAY_NANOS;
        long elapsedNanos = Math.max(0, nowNanos - previous.lastSampleNanos);
        long onsetNanos = warmingUp ? WARMUP_ONSET_NANOS : getOnsetNanos(nowNanos);
        // Time below the overload delay is subtracted, so that a brief decrease does not restart the onset.
        long excessiveNanos = Math.clamp(
                previous.excessiveNanos
                        + (excessive && previous.excessive ? Math.min(elapsedNanos, MAX_SAMPLE_NANOS) : -elapsedNanos),
                0,
                onsetNanos);
        boolean persists = excessiveNanos > 0 || (excessive && previous.excessive);
        boolean drains = persists && waitingCount <= DRAIN_FACTOR * previous.referenceCount;
        boolean hasDrained = drains || (persists && previous.hasDrained);
        // Once it has fallen, the reference never rises, so a fluctuating length cannot defer the overload for ever.
        int referenceCount = drains || !persists
                ? waitingCount
                : hasDrained ? previous.referenceCount : Math.max(previous.referenceCount, waitingCount);
        excessiveNanos = drains ? 0 : excessiveNanos;
        boolean staysOverloaded = previous.overloaded && nowNanos - previous.lastAboveTargetNanos < RECOVERY_NANOS;
        State next = new State(
                sampleCount,
                warmupStartNanos,
                targetNanos,
                excessive,
                nowNanos,
                excessiveNanos,
                referenceCount,
                hasDrained,
                staysOverloaded || (excessive && excessiveNanos == onsetNanos),
                staysOverloaded ? previous.overloadStartNanos : nowNanos,
                delayNanos > targetNanos ? nowNanos : previous.lastAboveTargetNanos,
                staysOverloaded
                        ? previous.refusalShare
                                + ((delayNanos > targetNanos ? 1 : 0) - previous.refusalShare)
                                        / REFUSAL_SHARE_SAMPLE_COUNT
                        : 1);
        state.compareAndSet(previous, next);
        return next;
    }
}
