package io.wharf.common;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Bounds the memory of concurrent tasks. Those that need over half of the capacity run one at a time, and wait apart
 * from the others. Thread-safe.
 */
public final class MemoryLimiter {
    private final Semaphore freeKibibytes;
    private final Semaphore largeTaskPermit = new Semaphore(1, true);
    private final int halfCapacityKibibytes;

    public MemoryLimiter(long capacityBytes) {
        halfCapacityKibibytes = Math.clamp(capacityBytes / 2048, 1, Integer.MAX_VALUE / 2);
        freeKibibytes = new Semaphore(2 * halfCapacityKibibytes);
    }

    /** Runs {@code task}, which must not call this method, once {@code sizeBytes} are free. */
    public <T> T runTask(long sizeBytes, Supplier<T> task) {
        long kibibytes = Math.ceilDiv(sizeBytes, 1024);
        return kibibytes <= halfCapacityKibibytes
                ? runWithPermits(freeKibibytes, (int) kibibytes, task)
                : runWithPermits(largeTaskPermit, 1, () -> runWithPermits(freeKibibytes, halfCapacityKibibytes, task));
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
