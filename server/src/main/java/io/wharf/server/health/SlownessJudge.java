package io.wharf.server.health;

import io.wharf.catalog.NodeCondition;
import java.time.Duration;

/** Decides from a node's samples whether it is slow. Relapses delay its return, so that work does not move back and forth. */
final class SlownessJudge {
    /** One long pause is a single sample, and is left to the failure detector. */
    private static final int MIN_SLOW_SAMPLE_COUNT = 4;

    private static final long MIN_RECOVERY_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long MAX_RECOVERY_NANOS = Duration.ofMinutes(5).toNanos();

    /** Slowness within this time of a recovery doubles the next recovery's duration. */
    private static final long RELAPSE_NANOS = Duration.ofMinutes(2).toNanos();

    /** The longest gap between the contended samples of one cause. */
    private static final long MAX_CONTENTION_GAP_NANOS = Duration.ofSeconds(1).toNanos();

    /** A slow sample adds one, and any other halves it. */
    private int slowScore;

    private boolean isSlow;
    private long recoveryNanos;
    private long contendedAtNanos;
    private long recoveredAtNanos;

    NodeCondition judgeSample(CpuSample sample, long nowNanos) {
        slowScore = sample.isSlow() ? slowScore + 1 : slowScore / 2;
        if (sample.isContended()) {
            contendedAtNanos = nowNanos;
        }
        if (!isSlow && slowScore >= MIN_SLOW_SAMPLE_COUNT) {
            isSlow = true;
            recoveryNanos = nowNanos - recoveredAtNanos < RELAPSE_NANOS
                    ? Math.clamp(2 * recoveryNanos, MIN_RECOVERY_NANOS, MAX_RECOVERY_NANOS)
                    : MIN_RECOVERY_NANOS;
        } else if (isSlow && nowNanos - contendedAtNanos >= recoveryNanos) {
            isSlow = false;
            recoveredAtNanos = nowNanos;
        }
        if (isSlow) {
            return NodeCondition.SLOW;
        }
        return sample.hasSpareCapacity() && slowScore == 0 ? NodeCondition.SPARE : NodeCondition.BUSY;
    }

    /** Returns whether the node is slow only because its recovery time has not passed. */
    boolean isRecovering(long nowNanos) {
        return isSlow && nowNanos - contendedAtNanos >= MAX_CONTENTION_GAP_NANOS;
    }
}
