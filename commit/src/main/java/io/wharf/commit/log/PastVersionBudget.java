package io.wharf.commit.log;

import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.table.checkpoint.LoadBudget;
import io.wharf.table.state.DatabaseState;

/** Charges the memory pool with a past version while it loads. Afterwards, the transactions that hold it are charged. */
final class PastVersionBudget implements LoadBudget, AutoCloseable {
    /** A replay is charged, and may spill, each time that it has added this much. */
    private static final long REPLAY_STEP_BYTES = 16 << 20;

    private final MemoryAccount account = MemoryPool.HEAP.openAccount(MemoryUse.OPEN_SNAPSHOTS, Long.MAX_VALUE);
    private boolean closed;

    /** The other downloads of a failed load may call it after {@link #close}. */
    @Override
    public synchronized void addBytes(long sizeBytes) {
        if (!closed) {
            account.acquireBytes(sizeBytes);
        }
    }

    @Override
    public boolean spillsRows(long sizeBytes) {
        return account.getUsedBytes() + 2 * sizeBytes > account.getFreeBytes();
    }

    /** Charges the replay that has reached {@code state}, or throws 53000. Returns an equal state, whose rows may be spilled. */
    DatabaseState chargeState(DatabaseState state) {
        long addedBytes = state.getResidentBytes() - account.getUsedBytes();
        if (addedBytes < REPLAY_STEP_BYTES) {
            return state;
        }
        DatabaseState charged = spillsRows(addedBytes) ? state.spillTails() : state;
        addBytes(charged.getResidentBytes() - account.getUsedBytes());
        return charged;
    }

    @Override
    public synchronized void close() {
        closed = true;
        account.setUsedBytes(0);
    }
}
