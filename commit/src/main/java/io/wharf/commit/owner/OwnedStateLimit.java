package io.wharf.commit.owner;

import io.wharf.common.memory.MemoryAccount;
import io.wharf.table.state.DatabaseState;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the commits that would grow the states of a node's own databases beyond its heap. Unlike a follower, an owner cannot
 * refuse a state, so it must not commit one. The limits let a node with the same heap take over all of them. Thread-safe.
 */
final class OwnedStateLimit {
    /** A write of rows that adds less metadata than this continues for longer than DDL, clones and bulk deletes. */
    private static final long SMALL_GROWTH_DIVISOR = 4096;

    private final MemoryAccount account;
    private final AtomicLong metadataBytes = new AtomicLong();
    private final AtomicLong residentBytes = new AtomicLong();

    /** {@code account} has the states of all databases that the node owns or follows. */
    OwnedStateLimit(MemoryAccount account) {
        this.account = account;
    }

    Share openShare() {
        return new Share();
    }

    /** The part of one database in one epoch. */
    final class Share {
        private long ownMetadataBytes;
        private long ownResidentBytes;
        private boolean closed;

        /** Returns why a commit may not turn {@code oldState} into {@code newState}, or null if it may. */
        @Nullable
        String findRefusal(DatabaseState oldState, DatabaseState newState, boolean changesSchema) {
            long limitBytes = account.getLimitBytes();
            long addedMetadataBytes = newState.getMetadataBytes() - oldState.getMetadataBytes();
            boolean isSmall = !changesSchema && addedMetadataBytes <= limitBytes / SMALL_GROWTH_DIVISOR;
            long maxMetadataBytes = limitBytes / 8 * (isSmall ? 7 : 6);
            if (addedMetadataBytes > 0 && metadataBytes.get() + addedMetadataBytes > maxMetadataBytes) {
                return "the definitions, file lists and deletion masks of its owner's databases exceed that node's limit of %d bytes; drop tables, or increase its heap"
                        .formatted(maxMetadataBytes);
            }
            return addedMetadataBytes > 0 && !isSmall ? findMemoryRefusal() : null;
        }

        /** Returns why the states may not grow at all, or null if they may. */
        @Nullable
        String findMemoryRefusal() {
            return residentBytes.get() > account.getLimitBytes() / 4 * 5 || account.getGrantableBytes() < 0
                    ? "its owner has no memory for more than the %d bytes of unflushed rows and metadata that it holds"
                            .formatted(residentBytes.get())
                    : null;
        }

        /** Records the newest accepted state, which need not be durable. */
        synchronized void recordState(DatabaseState state) {
            if (!closed) {
                setSizes(state.getMetadataBytes(), state.getResidentBytes());
            }
        }

        synchronized void close() {
            closed = true;
            setSizes(0, 0);
        }

        private void setSizes(long newMetadataBytes, long newResidentBytes) {
            metadataBytes.addAndGet(newMetadataBytes - ownMetadataBytes);
            residentBytes.addAndGet(newResidentBytes - ownResidentBytes);
            ownMetadataBytes = newMetadataBytes;
            ownResidentBytes = newResidentBytes;
        }
    }
}
