package io.wharf.table.projection.run;

import io.wharf.common.AllocationBudget;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import java.util.function.Function;

/** The bytes that one operation has charged to an account. One thread at a time uses it. */
final class Reservation implements AutoCloseable {
    private static final MemoryAccount QUERIES = MemoryPool.HEAP.openAccount(MemoryUse.QUERY_VALUES);
    private static final MemoryAccount WRITERS = MemoryPool.HEAP.openAccount(MemoryUse.FILE_BUFFERS);

    /** Most queries stay below one unit, and do not touch the shared account. */
    private static final long UNIT_BYTES = 256 << 10;

    private final MemoryAccount account;
    private final Function<MemoryAccount, RuntimeException> createRefusal;
    private long reservedBytes;

    private Reservation(MemoryAccount account, Function<MemoryAccount, RuntimeException> createRefusal) {
        this.account = account;
        this.createRefusal = createRefusal;
    }

    /** A refusal ends the enclosing run of an {@link AllocationBudget}, so that its query continues on an executor that can spill. */
    static Reservation openForQuery() {
        return new Reservation(QUERIES, AllocationBudget::createRefusal);
    }

    /** A refusal is error 53000. */
    static Reservation openForWriter() {
        return new Reservation(WRITERS, MemoryAccount::createRefusal);
    }

    /** Throws if the account refuses. */
    void resizeTo(long sizeBytes) {
        if (!tryResizeTo(sizeBytes)) {
            throw createRefusal.apply(account);
        }
    }

    /** For memory whose bound is small, and whose refusal would stop maintenance. */
    void resizeUnconditionally(long sizeBytes) {
        long roundedBytes = roundSize(sizeBytes);
        if (roundedBytes != reservedBytes) {
            account.addBytes(roundedBytes - reservedBytes);
            reservedBytes = roundedBytes;
        }
    }

    private static long roundSize(long sizeBytes) {
        return sizeBytes - sizeBytes % UNIT_BYTES;
    }

    boolean tryResizeTo(long sizeBytes) {
        long roundedBytes = roundSize(sizeBytes);
        if (roundedBytes != reservedBytes && !account.tryAcquireBytes(roundedBytes - reservedBytes)) {
            return false;
        }
        reservedBytes = roundedBytes;
        return true;
    }

    @Override
    public void close() {
        resizeTo(0);
    }
}
