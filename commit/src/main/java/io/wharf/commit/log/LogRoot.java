package io.wharf.commit.log;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one mutable object of a database. Its versions only rise, and {@code trimmedVersion <= floorVersion <=
 * checkpointVersion}.
 *
 * @param checkpointVersion the version of the newest checkpoint, or 0 if there is none
 * @param floorVersion slots up to this version may have been deleted and refilled, so their content proves nothing
 * @param trimmedVersion slots up to this version have been deleted, except for fences
 * @param dropped whether the log has ended in the final fence, so that any other object may have been deleted
 * @param history null unless the database has a retention of its own
 */
public record LogRoot(
        long checkpointVersion,
        String checkpointKey,
        long floorVersion,
        long trimmedVersion,
        boolean dropped,
        @Nullable HistoryRetention history) {
    public static final LogRoot INITIAL = new LogRoot(0, "", 0, 0, false, null);

    LogRoot withCheckpoint(long version, String key) {
        return new LogRoot(version, key, floorVersion, trimmedVersion, dropped, history);
    }

    /** Sets the retention of past versions, or removes the setting if {@code retention} is null. */
    public LogRoot withRetention(@Nullable Duration retention) {
        return new LogRoot(
                checkpointVersion,
                checkpointKey,
                floorVersion,
                trimmedVersion,
                dropped,
                retention == null
                        ? null
                        : new HistoryRetention(
                                retention.toSeconds(),
                                history == null ? 0 : history.clockMillis(),
                                history == null ? List.of() : history.samples()));
    }

    /**
     * Raises the floor toward {@code version}, a checkpoint that the root has named, as far as the retention allows.
     * {@link #history} has been unchanged for {@code elapsed}.
     */
    public LogRoot raiseFloor(long version, Duration elapsed) {
        HistoryRetention aged = history == null ? null : history.advanceClock(elapsed);
        long allowedVersion = aged == null ? version : Math.min(version, aged.findExpiredVersion());
        long newFloorVersion = Math.clamp(allowedVersion, floorVersion, checkpointVersion);
        return new LogRoot(
                checkpointVersion,
                checkpointKey,
                newFloorVersion,
                trimmedVersion,
                dropped,
                aged == null ? null : aged.updateSamples(newFloorVersion, checkpointVersion));
    }

    /** Returns whether the slot of {@code version} may have been deleted and refilled. */
    public boolean mayHaveTrimmed(long version) {
        return dropped || version <= floorVersion;
    }

    public LogRoot markTrimmed(long version) {
        return new LogRoot(
                checkpointVersion, checkpointKey, floorVersion, Math.max(version, trimmedVersion), dropped, history);
    }

    public LogRoot markDropped() {
        return new LogRoot(checkpointVersion, checkpointKey, floorVersion, trimmedVersion, true, history);
    }
}
