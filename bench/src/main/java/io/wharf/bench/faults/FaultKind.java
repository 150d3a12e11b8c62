package io.wharf.bench.faults;

/** The faults that a run can inject. "Compute" and "storage" mean a random node of that role. */
enum FaultKind {
    KILL_OWNER,
    PAUSE_OWNER,
    /** SIGTERM, on which the owner hands its databases over. */
    STOP_OWNER,
    KILL_COMPUTE,
    PAUSE_COMPUTE,
    KILL_STORAGE,
    PAUSE_STORAGE,
    /** A restart with an empty directory. */
    EMPTY_STORAGE,
    /** A restart with an older copy of the directory. */
    ROLL_BACK_STORAGE,
    KILL_OWNER_AND_STORAGE,
    /** A pause that is long enough for commits to end in 40003. */
    PAUSE_STORAGE_MAJORITY,
    KILL_ALL,
    /** Repeated pauses of 0.3 s, as under a CPU quota or garbage collection. The owner should not be evicted. */
    THROTTLE_OWNER,
    /** The node runs for about a tenth of the time, in slices too short for the failure detector. A peer should take its work. */
    SLOW_OWNER,
    SLOW_COMPUTE,
    SLOW_STORAGE,
    /** The nodes of the owner's zone fall silent, and then restart. Without zones, those are the owner and one storage node. */
    LOSE_ZONE,
    /** {@code cluster restart}. */
    ROLLING_RESTART,
    /** {@code cluster restart} by the previous release, which is a rollback, and then by this one. */
    ROLLING_UPGRADE
}
