package io.wharf.sql.system;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;

/** The heap of the system table rows that one session's statement has built. Thread-safe. */
public final class CatalogMemory {
    private static final MemoryAccount ACCOUNT = MemoryPool.HEAP.openAccount(MemoryUse.CATALOG_ROWS);

    /** A statement reserves multiples of this, so that one on a small catalog is never refused. */
    private static final long UNIT_BYTES = 2 << 20;

    // Guarded by this.
    private long usedBytes;
    private long reservedBytes;

    /** Throws 53000 if other statements hold the memory, and 53200 if this one alone needs too much. */
    synchronized void chargeBytes(long sizeBytes) {
        long newBytes = usedBytes + sizeBytes;
        if (newBytes > ACCOUNT.getLimitBytes()) {
            throw new WharfException(
                            SqlState.OUT_OF_MEMORY,
                            "the rows of the system tables exceed this node's limit of %d bytes"
                                    .formatted(ACCOUNT.getLimitBytes()))
                    .withHint("Increase the heap.");
        }
        long addedBytes = newBytes / UNIT_BYTES * UNIT_BYTES - reservedBytes;
        if (addedBytes > 0) {
            ACCOUNT.acquireBytes(addedBytes);
            reservedBytes += addedBytes;
        }
        usedBytes = newBytes;
    }

    /** Call it when the statement has ended. */
    public synchronized void releaseBytes() {
        if (reservedBytes > 0) {
            ACCOUNT.addBytes(-reservedBytes);
        }
        usedBytes = 0;
        reservedBytes = 0;
    }
}
