package io.wharf.engine.admission;

import io.wharf.common.Cancellation;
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
        addChanges(sizeBytes, 0, cancellation);
    }

    /** As {@link #addChanges(long, Cancellation)}, for a statement whose query has already computed {@code bufferedBytes} of further rows. */
    public void addChanges(long sizeBytes, long bufferedBytes, Cancellation cancellation) {
        changeBytes += sizeBytes;
        if (changeBytes <= WriteAdmission.BULK_THRESHOLD_BYTES) {
            acquireUsedBytes();
        } else {
            acquireBulkPermit(sizeBytes + bufferedBytes, cancellation);
        }
    }

    /** Waits for a bulk permit, unless the statement has one. */
    public void acquireBulkPermit(Cancellation cancellation) {
        acquireBulkPermit(0, cancellation);
    }

    private void acquireBulkPermit(long heldBytes, Cancellation cancellation) {
        if (!hasBulkPermit) {
            admission.acquireBulkPermit(heldBytes, cancellation);
            hasBulkPermit = true;
        }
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
