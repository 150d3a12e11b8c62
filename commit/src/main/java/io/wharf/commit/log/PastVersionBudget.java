package io.wharf.commit.log;

import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.table.state.LoadBudget;

/** Charges the memory pool with a past version while it loads. Afterwards, the transactions that hold it are charged. */
final class PastVersionBudget implements LoadBudget, AutoCloseable {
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

    @Override
    public synchronized void close() {
        closed = true;
        account.setUsedBytes(0);
    }
}
