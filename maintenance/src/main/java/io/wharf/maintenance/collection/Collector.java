package io.wharf.maintenance.collection;

/** Reclaims the objects of one database, in rounds of two phases between which the pins are read. */
interface Collector {
    /** Returns whether a round can achieve anything. {@code latestVersion} is 0 if the database has no owner. */
    boolean isDue(long latestVersion);

    /**
     * Fixes the newest version that this round may treat as unread. A node publishes its pin before it reads the log,
     * so one whose pin is not found after this call starts at that version or a later one.
     */
    void fixHorizon();

    /** Deletes the log entries that {@link #fixHorizon} has released. It may run beside the same step of other databases. */
    default void trimLog() {}

    void deleteGarbage(PinSet pins);
}
