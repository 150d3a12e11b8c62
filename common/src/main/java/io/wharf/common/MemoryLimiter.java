package io.wharf.common;

import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Makes concurrent tasks wait for their share of the memory pool, where others are refused. Those that need over half of
 * it run one at a time, and wait apart from the others. Thread-safe.
 */
public final class MemoryLimiter {
    private final MemoryAccount account;
    private final Semaphore freeKibibytes;
    private final Semaphore largeTaskPermit = new Semaphore(1, true);
    private final int halfCapacityKibibytes;

    public MemoryLimiter(MemoryUse use) {
        this(use, use.getLimitBytes());
    }

    public MemoryLimiter(MemoryUse use, long capacityBytes) {
        account = MemoryPool.HEAP.openAccount(use, capacityBytes);
        halfCapacityKibibytes = Math.clamp(capacityBytes / 2048, 1, Integer.MAX_VALUE / 2);
        freeKibibytes = new Semaphore(2 * halfCapacityKibibytes);
    }

    /** Runs {@code task}, which must not call this method, once {@code sizeBytes} are free. */
    public <T> T runTask(long sizeBytes, Supplier<T> task) {
        long kibibytes = Math.ceilDiv(sizeBytes, 1024);
        Supplier<T> chargedTask = () -> {
            account.addBytes(sizeBytes);
            try {
                return task.get();
            } finally {
                account.addBytes(-sizeBytes);
            }
        };
        return kibibytes <= halfCapacityKibibytes
                ? runWithPermits(freeKibibytes, (int) kibibytes, chargedTask)
                : runWithPermits(
                        largeTaskPermit, 1, () -> runWithPermits(freeKibibytes, halfCapacityKibibytes, chargedTask));
    }

    public static <T> T runWithPermits(Semaphore semaphore, int permitCount, Supplier<T> task) {
        Cancellation.acquireCancellably(semaphore, permitCount);
        try {
            return task.get();
        } finally {
            semaphore.release(permitCount);
        }
    }
}
