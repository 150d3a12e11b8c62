package io.wharf.commit.node;

import io.wharf.catalog.Heartbeat;
import java.util.OptionalLong;

/**
 * Measures how long this node's RPC threads take to start a task. The node publishes it in its heartbeat, by which others tell a
 * saturated node from an unreachable one. Thread-safe.
 */
public final class ResponseDelay {
    /** The time constant with which the longest delay decays. */
    private static final double DECAY_NANOS = 2e9;

    private final CommitEnvironment environment;

    // Guarded by this.
    private OptionalLong probeStartNanos = OptionalLong.empty();
    private long peakNanos;
    private long measuredAtNanos;

    ResponseDelay(CommitEnvironment environment) {
        this.environment = environment;
        this.measuredAtNanos = environment.ticker().read();
    }

    /** Returns whether the delay in {@code heartbeat} explains missed pings. */
    static boolean isSaturated(Heartbeat heartbeat, CommitOptions options) {
        return heartbeat.responseDelayNanos() >= options.responseTimeout().toNanos() / 4;
    }

    /** Starts a measurement unless one is running. It does not block. */
    public synchronized void startProbe() {
        if (probeStartNanos.isEmpty()) {
            probeStartNanos = OptionalLong.of(environment.ticker().read());
            var _ = environment.transport().probeThreads().whenComplete((_, _) -> finishProbe());
        }
    }

    /** Returns the longest recent delay, including that of the running measurement. */
    public synchronized long getDelayNanos() {
        long nowNanos = environment.ticker().read();
        return Math.max(
                (long) (peakNanos * Math.exp((measuredAtNanos - nowNanos) / DECAY_NANOS)),
                nowNanos - probeStartNanos.orElse(nowNanos));
    }

    private synchronized void finishProbe() {
        peakNanos = getDelayNanos();
        measuredAtNanos = environment.ticker().read();
        probeStartNanos = OptionalLong.empty();
    }
}
