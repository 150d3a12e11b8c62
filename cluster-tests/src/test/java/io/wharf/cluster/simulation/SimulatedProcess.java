package io.wharf.cluster.simulation;

/** The unit that crashes and pauses. Its monotonic clock has an origin of its own. */
final class SimulatedProcess {
    final String name;
    final long clockOffsetNanos;
    boolean crashed;
    long pausedUntilNanos;

    SimulatedProcess(String name, long clockOffsetNanos) {
        this.name = name;
        this.clockOffsetNanos = clockOffsetNanos;
    }
}
