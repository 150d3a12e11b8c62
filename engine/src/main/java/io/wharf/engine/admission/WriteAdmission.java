package io.wharf.engine.admission;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.Cancellation;
import io.wharf.common.WharfException;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** Admits one node's writes within its {@link WriteLimits}, and refuses the excess with error 53000. Thread-safe. */
public final class WriteAdmission {
    /** A statement is bulk once its changes exceed this size. It then buffers a bounded amount and writes files. */
    public static final long BULK_THRESHOLD_BYTES = 4 << 20;

    private static final int QUEUED_STATEMENTS_PER_PERMIT = 8;
    private static final Duration CANCELLATION_POLL_INTERVAL = Duration.ofMillis(20);

    private static final Duration BULK_RETRY_DELAY = Duration.ofSeconds(1);

    private final WriteLimits limits;
    private final Semaphore bulkPermits;

    private final HeapAccount heapAccount;

    public WriteAdmission(WriteLimits limits) {
        this.limits = limits;
        this.heapAccount = new HeapAccount("uncommitted writes and returned rows", limits.maxBufferedBytes());
        this.bulkPermits = new Semaphore(limits.maxBulkStatementCount(), true);
    }

    /** Returns an empty reservation, which grows with a statement's changes. */
    public WriteReservation createReservation() {
        return new WriteReservation(this);
    }

    void acquireBytes(long sizeBytes) {
        heapAccount.acquireBytes(sizeBytes);
    }

    void releaseBytes(long sizeBytes) {
        heapAccount.addBytes(-sizeBytes);
    }

    void acquireBulkPermit(Cancellation cancellation) {

        if (bulkPermits.getQueueLength() < limits.maxBulkStatementCount() * QUEUED_STATEMENTS_PER_PERMIT) {
            long deadlineNanos = System.nanoTime() + limits.bulkQueueTimeout().toNanos();
            do {
                if (Uninterruptibles.tryAcquireUninterruptibly(bulkPermits, CANCELLATION_POLL_INTERVAL)) {
                    return;
                }
                cancellation.throwIfCancelled();
            } while (System.nanoTime() - deadlineNanos < 0);
        }
        throw WharfException.createOverloaded(
                "this node is running its limit of %d bulk statements".formatted(limits.maxBulkStatementCount()),
                BULK_RETRY_DELAY);
    }

    void releaseBulkPermit() {
        bulkPermits.release();
    }
}
