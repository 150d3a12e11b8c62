package io.wharf.engine.admission;

import com.google.common.base.Ticker;
import com.google.common.collect.MapMaker;
import io.wharf.common.Cancellation;
import io.wharf.common.WharfException;
import io.wharf.common.admission.AdmissionQueue;
import io.wharf.common.admission.DelayLimits;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import java.nio.file.Path;
import java.util.Map;

/** Admits one node's writes within its {@link WriteLimits}, and refuses the excess with error 53000. Thread-safe. */
public final class WriteAdmission {
    /** A statement is bulk once its changes exceed this size. It then buffers a bounded amount and writes files. */
    public static final long BULK_THRESHOLD_BYTES = 4 << 20;

    private static final int QUEUED_STATEMENTS_PER_PERMIT = 8;

    private final WriteLimits limits;
    private final Path spillDirectory;
    private final AdmissionQueue bulkPermits;
    private final MemoryAccount heapAccount;
    private final MemoryAccount queuedAccount;
    private final Map<String, CommitAdmission> commitAdmissions =
            new MapMaker().weakValues().makeMap();

    public WriteAdmission(WriteLimits limits, Path spillDirectory) {
        this.spillDirectory = spillDirectory;
        this.limits = limits;
        this.heapAccount = MemoryPool.HEAP.openAccount(MemoryUse.SMALL_WRITES, limits.maxBufferedBytes());
        this.queuedAccount = MemoryPool.HEAP.openAccount(MemoryUse.QUEUED_CHANGES, limits.maxQueuedBytes());
        this.bulkPermits = new AdmissionQueue(
                "one of the node's " + limits.maxBulkStatementCount() + " bulk statement permits",
                limits.maxBulkStatementCount(),
                DelayLimits.createBatch(limits.maxBulkStatementCount() * QUEUED_STATEMENTS_PER_PERMIT),
                Ticker.systemTicker());
    }

    /** Returns the instance that the open sessions of the database share. */
    public CommitAdmission getCommitAdmission(String databaseId) {
        return commitAdmissions.computeIfAbsent(
                databaseId, _ -> new CommitAdmission(heapAccount::getUsedBytes, Ticker.systemTicker()));
    }

    /** Returns an empty reservation, which grows with a statement's changes. */
    public WriteReservation createReservation() {
        return new WriteReservation(this);
    }

    /** A transaction may keep over half of the heap for small writes only while several more statements fit. */
    boolean exceedsTransactionShare(long sizeBytes) {
        return sizeBytes > Math.max(limits.maxBufferedBytes() / 2, 4 * BULK_THRESHOLD_BYTES)
                && heapAccount.getFreeBytes() < 3 * BULK_THRESHOLD_BYTES;
    }

    void acquireBytes(long sizeBytes) {
        heapAccount.acquireBytes(sizeBytes);
    }

    void releaseBytes(long sizeBytes) {
        heapAccount.addBytes(-sizeBytes);
    }

    /** The statement holds {@code heldBytes} that nothing else accounts for. If those do not fit, it returns false unless a permit is free now. */
    boolean tryAcquireBulkPermit(long heldBytes, Cancellation cancellation) {
        if (!queuedAccount.tryAcquireBytes(heldBytes)) {
            return bulkPermits.tryAcquirePermit();
        }
        try {
            bulkPermits.acquirePermit(limits.bulkQueueTimeout(), cancellation);
            cancellation.recordAdmission(System.nanoTime());
            return true;
        } finally {
            queuedAccount.addBytes(-heldBytes);
        }
    }

    WharfException createQueueRefusal() {
        return queuedAccount.createRefusal();
    }

    Path getSpillDirectory() {
        return spillDirectory;
    }

    void releaseBulkPermit() {
        bulkPermits.releasePermit();
    }
}
