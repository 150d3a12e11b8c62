package io.wharf.server.health;

/**
 * How a node fared in a short interval. The shares are from 0 to 1.
 *
 * @param pausedShare of the time, in which the process could not run at all
 * @param idleShare of the cores that the process may use
 * @param foreignShare of those cores, which other programs or the hypervisor used. It is 0 unless almost none is idle
 * @param waitRatio how many times as long its threads waited for a core as they ran. It is 0 unless almost no core is idle
 */
record CpuSample(double pausedShare, double idleShare, double foreignShare, double waitRatio) {
    static final double SATURATED_IDLE_SHARE = 0.1;

    private static final double SLOW_PAUSED_SHARE = 0.25;
    private static final double SPARE_IDLE_SHARE = 0.25;
    private static final double SLOW_FOREIGN_SHARE = 0.4;
    private static final double SLOW_WAIT_RATIO = 2;

    /** A node whose own load fills its cores is overloaded, not slow: its peer would fare no better with that load. */
    boolean isSlow() {
        return pausedShare >= SLOW_PAUSED_SHARE || (isContended() && waitRatio >= SLOW_WAIT_RATIO);
    }

    /** Returns whether the cause of a slowness remains, which a node without work still sees. */
    boolean isContended() {
        return pausedShare >= SLOW_PAUSED_SHARE || foreignShare >= SLOW_FOREIGN_SHARE;
    }

    boolean hasSpareCapacity() {
        return !isContended() && idleShare >= SPARE_IDLE_SHARE;
    }
}
