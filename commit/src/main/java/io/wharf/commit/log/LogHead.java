package io.wharf.commit.log;

import com.google.common.collect.ImmutableList;
import io.wharf.commit.proto.ClockStep;
import io.wharf.commit.proto.LogEntry;
import io.wharf.commit.proto.RevokedUploads;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The result of replaying a log up to one version. Immutable.
 *
 * @param entryHash the hash of the last entry, which the next entry must carry
 * @param commitMicros the time of the last entry that has one, or 0
 * @param uncertaintyAfterMicros how much later than {@code commitMicros} that entry's true time may be
 * @param clockSteps the entries at which the time went backwards, in ascending order of version
 * @param lastSharingVersion the last entry that shares files between tables or versions, or 0
 */
public record LogHead(
        DatabaseState state,
        long epoch,
        long entryHash,
        RevokedUploads revokedUploads,
        long commitMicros,
        long uncertaintyAfterMicros,
        List<ClockStep> clockSteps,
        long lastSharingVersion) {
    /** The epoch of the fence that DROP DATABASE writes. No owner can follow it. */
    public static final long DROPPED_EPOCH = Long.MAX_VALUE;

    public long getVersion() {
        return state.getVersion();
    }

    public boolean isDropped() {
        return epoch == DROPPED_EPOCH;
    }

    /** Returns this head with {@code equalState}, which has the same content. */
    public LogHead withState(DatabaseState equalState) {
        return new LogHead(
                equalState,
                epoch,
                entryHash,
                revokedUploads,
                commitMicros,
                uncertaintyAfterMicros,
                clockSteps,
                lastSharingVersion);
    }

    /** Returns the header of the next entry. */
    public LogEntry.Builder startEntry(long entryEpoch) {
        return LogEntry.newBuilder()
                .setVersion(getVersion() + 1)
                .setEpoch(entryEpoch)
                .setPreviousHash(entryHash);
    }

    /** Returns the head after {@code next}, whose transactions turn this state into {@code newState}. */
    public LogHead advanceTo(StoredEntry next, DatabaseState newState) {
        LogEntry entry = next.entry();
        long newMicros = entry.getCommitMicros() == 0 ? commitMicros : entry.getCommitMicros();
        return new LogHead(
                newState.withVersion(entry.getVersion()),
                entry.getEpoch(),
                Messages.getHash(next.content()),
                entry.hasRevokedUploads() ? entry.getRevokedUploads() : revokedUploads,
                newMicros,
                entry.getCommitMicros() == 0 ? uncertaintyAfterMicros : entry.getUncertaintyAfterMicros(),
                newMicros >= commitMicros
                        ? clockSteps
                        : ImmutableList.<ClockStep>builder()
                                .addAll(clockSteps)
                                .add(ClockStep.newBuilder()
                                        .setVersion(entry.getVersion())
                                        .setFromMicros(commitMicros)
                                        .setToMicros(newMicros)
                                        .build())
                                .build(),
                entry.hasPreviousSharingVersion() ? entry.getVersion() : lastSharingVersion);
    }

    /**
     * Returns the head after {@code next}, an entry of {@code log}. One that does not follow this head is error XX001.
     *
     * @param limitState gets the state before each commit of the entry. It returns an equal one, or throws
     */
    LogHead applyEntry(StoredEntry next, ManifestLog log, UnaryOperator<DatabaseState> limitState) {
        if (!isFollowedBy(next)) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED,
                    "%s (epoch %d) does not continue the log at version %d (epoch %d)"
                            .formatted(log.getEntryKey(next.getVersion()), next.getEpoch(), getVersion(), epoch));
        }
        DatabaseState newState = state;
        for (TransactionChanges changes : next.parseChanges()) {
            newState = limitState.apply(newState).applyChanges(changes);
        }
        return advanceTo(next, newState);
    }

    /** Returns whether {@code next} continues the hash chain, in the same epoch or as a fence of a later one. */
    private boolean isFollowedBy(StoredEntry next) {
        return next.getVersion() == getVersion() + 1
                && next.entry().getPreviousHash() == entryHash
                && (next.isFence() ? next.getEpoch() > epoch : next.getEpoch() == epoch);
    }
}
