package io.wharf.commit.log;

import io.wharf.commit.proto.LogEntry;
import io.wharf.commit.proto.RevokedUploads;
import io.wharf.table.DatabaseState;

/**
 * The result of replaying a log up to one version. Immutable.
 *
 * @param entryHash the hash of the last entry, which the next entry must carry
 */
public record LogHead(DatabaseState state, long epoch, long entryHash, RevokedUploads revokedUploads) {
    /** The epoch of the fence that DROP DATABASE writes. No owner can follow it. */
    public static final long DROPPED_EPOCH = Long.MAX_VALUE;

    public long getVersion() {
        return state.getVersion();
    }

    public boolean isDropped() {
        return epoch == DROPPED_EPOCH;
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
        return new LogHead(
                newState.withVersion(entry.getVersion()),
                entry.getEpoch(),
                Messages.getHash(next.content()),
                entry.hasRevokedUploads() ? entry.getRevokedUploads() : revokedUploads);
    }

    /** Returns whether {@code next} continues the hash chain, in the same epoch or as a fence of a later one. */
    boolean isFollowedBy(StoredEntry next) {
        return next.getVersion() == getVersion() + 1
                && next.entry().getPreviousHash() == entryHash
                && (next.isFence() ? next.getEpoch() > epoch : next.getEpoch() == epoch);
    }
}
