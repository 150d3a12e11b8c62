package io.wharf.engine.admission;

import com.google.common.base.Verify;
import io.wharf.common.Cancellation;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The heap and the bulk permit that one statement holds. One thread at a time uses it. */
public final class WriteReservation {
    private final WriteAdmission admission;
    private long changeBytes;
    private long retainedBytes;
    private long indexedBytes;
    private long acquiredBytes;
    private boolean hasBulkPermit;

    WriteReservation(WriteAdmission admission) {
        this.admission = admission;
    }

    /** Accounts for changes, and waits for a bulk permit when they pass the bulk threshold. */
    public void addChanges(long sizeBytes, Cancellation cancellation) {
        if (!tryAddChanges(sizeBytes, 0, cancellation)) {
            throw admission.createQueueRefusal();
        }
    }

    /**
     * As {@link #addChanges}, for a statement whose query has already computed {@code bufferedBytes} of further rows. Returns false if the
     * rows do not fit the heap during the wait. The caller may then move them to {@link #getSpillDirectory} and call {@link #acquireBulkPermit}.
     */
    public boolean tryAddChanges(long sizeBytes, long bufferedBytes, Cancellation cancellation) {
        changeBytes += sizeBytes;
        if (changeBytes <= WriteAdmission.BULK_THRESHOLD_BYTES) {
            acquireUsedBytes();
            return true;
        }
        return tryAcquireBulkPermit(sizeBytes + bufferedBytes, cancellation);
    }

    /** Waits for a bulk permit, unless the statement has one. */
    public void acquireBulkPermit(Cancellation cancellation) {
        Verify.verify(tryAcquireBulkPermit(0, cancellation), "a wait with heldBytes = 0 was refused");
    }

    private boolean tryAcquireBulkPermit(long heldBytes, Cancellation cancellation) {
        hasBulkPermit = hasBulkPermit || admission.tryAcquireBulkPermit(heldBytes, cancellation);
        return hasBulkPermit;
    }

    public Path getSpillDirectory() {
        return admission.getSpillDirectory();
    }

    /** Accounts for rows that stay on the heap however many they are. */
    public void addRetainedRows(long sizeBytes) {
        retainedBytes += sizeBytes;
        acquireUsedBytes();
    }

    /** Accounts for rows that all later runs of the statement use. A refusal changes nothing. */
    public void addIndexedRows(long sizeBytes) {
        admission.acquireBytes(sizeBytes);
        acquiredBytes += sizeBytes;
        indexedBytes += sizeBytes;
    }

    public void releaseIndexedRows(long sizeBytes) {
        admission.releaseBytes(sizeBytes);
        acquiredBytes -= sizeBytes;
        indexedBytes -= sizeBytes;
    }

    /** Starts the accounting of another run of the statement, which reuses what the earlier runs acquired. */
    public void resetUsage() {
        changeBytes = 0;
        retainedBytes = 0;
    }

    /** Releases the bulk permit. The heap stays reserved, since the changes are still uncommitted. */
    public void finishRun() {
        if (hasBulkPermit) {
            hasBulkPermit = false;
            admission.releaseBulkPermit();
        }
    }

    /** Releases up to {@code sizeBytes}, which may be negative. */
    public void releaseBytes(long sizeBytes) {
        long releasedBytes = Math.clamp(sizeBytes, 0, acquiredBytes);
        admission.releaseBytes(releasedBytes);
        acquiredBytes -= releasedBytes;
    }

    /** Releases the heap for the changes of a finished bulk statement, which are in files. */
    public void releaseBulkChanges() {
        if (changeBytes > WriteAdmission.BULK_THRESHOLD_BYTES) {
            changeBytes = 0;
            releaseBytes(acquiredBytes - retainedBytes - indexedBytes);
        }
    }

    public long getAcquiredBytes() {
        return acquiredBytes;
    }

    /** Returns whether this reservation is too large for what one transaction keeps in order to catch up. */
    public boolean exceedsTransactionShare() {
        return admission.exceedsTransactionShare(acquiredBytes);
    }

    /** Moves the reserved heap to {@code total}, or to a new reservation if it is null, and returns that. */
    public WriteReservation transferTo(@Nullable WriteReservation total) {
        WriteReservation merged = total != null ? total : new WriteReservation(admission);
        merged.acquiredBytes += acquiredBytes;
        acquiredBytes = 0;
        return merged;
    }

    public void releaseAll() {
        finishRun();
        admission.releaseBytes(acquiredBytes);
        acquiredBytes = 0;
        indexedBytes = 0;
    }

    private void acquireUsedBytes() {
        long usedBytes = Math.min(changeBytes, WriteAdmission.BULK_THRESHOLD_BYTES) + retainedBytes + indexedBytes;
        if (usedBytes > acquiredBytes) {
            admission.acquireBytes(usedBytes - acquiredBytes);
            acquiredBytes = usedBytes;
        }
    }
}
