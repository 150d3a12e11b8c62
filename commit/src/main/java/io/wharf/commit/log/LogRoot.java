package io.wharf.commit.log;

/**
 * The one mutable object of a database. Its versions only rise, and {@code trimmedVersion <= floorVersion <=
 * checkpointVersion}.
 *
 * @param checkpointVersion the version of the newest checkpoint, or 0 if there is none
 * @param floorVersion slots up to this version may have been deleted and refilled, so their content proves nothing
 * @param trimmedVersion slots up to this version have been deleted, except for fences
 * @param dropped whether the log has ended in the final fence, so that any other object may have been deleted
 */
public record LogRoot(
        long checkpointVersion, String checkpointKey, long floorVersion, long trimmedVersion, boolean dropped) {
    static final LogRoot INITIAL = new LogRoot(0, "", 0, 0, false);

    LogRoot withCheckpoint(long version, String key) {
        return new LogRoot(version, key, floorVersion, trimmedVersion, dropped);
    }

    /** Raises the floor toward {@code version}, but not past the checkpoint. */
    public LogRoot raiseFloor(long version) {
        long newFloorVersion = Math.clamp(version, floorVersion, checkpointVersion);
        return new LogRoot(checkpointVersion, checkpointKey, newFloorVersion, trimmedVersion, dropped);
    }

    /** Returns whether the slot of {@code version} may have been deleted and refilled. */
    public boolean mayHaveTrimmed(long version) {
        return dropped || version <= floorVersion;
    }

    public LogRoot markTrimmed(long version) {
        return new LogRoot(checkpointVersion, checkpointKey, floorVersion, Math.max(version, trimmedVersion), dropped);
    }

    public LogRoot markDropped() {
        return new LogRoot(checkpointVersion, checkpointKey, floorVersion, trimmedVersion, true);
    }
}
