package io.wharf.connectors.load;

import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import java.io.InputStream;
import org.apache.commons.io.input.ProxyInputStream;

/** Charges the heap that a reader needs for the bytes of its current batch, and refuses a row of unbounded size. */
final class MeteredInput extends ProxyInputStream implements ObjectMeter {
    private static final long MAX_BATCH_BYTES = 64 << 20;

    /** Covers the buffers of a reader, and a batch of ordinary rows. */
    private static final long MIN_RESERVED_BYTES = 16 << 20;

    /** A value is held as bytes, as a string, and in two vectors. */
    private static final int HEAP_BYTES_PER_BYTE = 6;

    /** Each field, array element and JSON member may become several objects. */
    private static final int HEAP_BYTES_PER_OBJECT = 64;

    private final MemoryAccount account;
    private long batchBytes;
    private long reservedBytes;

    MeteredInput(InputStream input, MemoryAccount account) {
        super(input);
        this.account = account;
        resizeReservation(MIN_RESERVED_BYTES);
    }

    void finishBatch() {
        batchBytes = 0;
        resizeReservation(MIN_RESERVED_BYTES);
    }

    @Override
    protected void afterRead(int byteCount) {
        Cancellation.checkWait();
        batchBytes += Math.max(0, byteCount);
        long limitBytes = Math.min(MAX_BATCH_BYTES, account.getLimitBytes() / HEAP_BYTES_PER_BYTE);
        if (batchBytes > limitBytes) {
            throw new WharfException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a row exceeds this node's limit of " + limitBytes + " bytes, or has a quote that never ends");
        }
        resizeReservation(Math.max(reservedBytes, batchBytes * HEAP_BYTES_PER_BYTE));
    }

    @Override
    public void reserveObjects(long objectCount) {
        long maxObjectCount = account.getLimitBytes() / HEAP_BYTES_PER_OBJECT;
        if (objectCount > maxObjectCount) {
            throw new LimitException(new WharfException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a row exceeds this node's limit of " + maxObjectCount + " fields and elements"));
        }
        try {
            resizeReservation(Math.max(reservedBytes, objectCount * HEAP_BYTES_PER_OBJECT));
        } catch (WharfException error) {
            throw new LimitException(error);
        }
    }

    private void resizeReservation(long sizeBytes) {
        if (sizeBytes != reservedBytes) {
            account.acquireBytes(sizeBytes - reservedBytes);
            reservedBytes = sizeBytes;
        }
    }

    /** The caller closes the underlying stream. */
    @Override
    public void close() {
        resizeReservation(0);
    }
}
