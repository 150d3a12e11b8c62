package io.wharf.cluster.simulation;

import java.time.Duration;

/** What happens to an owner in a {@link FailoverSimulation}, and what its writers may observe. */
enum FailoverEvent {
    KILL(300, true),
    PAUSE(1500, true),
    FULL_PARTITION(1500, true),
    STORAGE_PARTITION(1500, true),
    /** The owner reaches storage, but no other compute node. */
    COMPUTE_PARTITION(1500, true),
    ZONE_LOSS(1500, true),
    /** Each node but the writer's restarts in turn. No write may fail. */
    ROLLING_RESTART(200, true),
    SHORT_PAUSES(1000, false),
    SATURATION(8000, false),
    SLOW_STORAGE(20_000, false),
    STANDBY_PAUSE(200, false),
    STANDBY_PARTITION(200, false);

    final Duration maxWriteGap;
    final boolean movesLease;

    FailoverEvent(int maxWriteGapMillis, boolean movesLease) {
        this.maxWriteGap = Duration.ofMillis(maxWriteGapMillis);
        this.movesLease = movesLease;
    }
}
