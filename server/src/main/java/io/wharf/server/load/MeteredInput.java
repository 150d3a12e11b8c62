package io.wharf.server.load;

import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.input.ProxyInputStream;

/** Charges the heap that a reader needs for the bytes of its current batch, and refuses a row of unbounded size. */
final class MeteredInput extends ProxyInputStream {
    private static final long MAX_BATCH_BYTES = 64 << 20;

    /** Covers the buffers of a reader, and a batch of ordinary rows. */
    private static final long MIN_RESERVED_BYTES = 16 << 20;

    /** A value is held as bytes, as a string, and in two vectors. */
    private static final int HEAP_BYTES_PER_BYTE = 6;

    /** Each field, array element and JSON member may become several objects. */
    private static final int HEAP_BYTES_PER_SEPARATOR = 64;

    /** The separators within this many first bytes of a batch are not counted. */
    private static final int UNSCANNED_BYTES = 1 << 20;

    private final MemoryAccount account;
    private long separatorCount;
    private long batchBytes;
    private long reservedBytes;

    MeteredInput(InputStream input, MemoryAccount account) {
        super(input);
        this.account = account;
        resizeReservation(MIN_RESERVED_BYTES);
    }

    void finishBatch() {
        batchBytes = 0;
        separatorCount = 0;
        resizeReservation(MIN_RESERVED_BYTES);
    }

    @Override
    public int read(byte[] bytes) throws IOException {
        return read(bytes, 0, bytes.length);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        int byteCount = in.read(bytes, offset, length);
        for (int index = offset + Math.clamp(UNSCANNED_BYTES - batchBytes, 0, length);
                index < offset + byteCount;
                index++) {
            byte value = bytes[index];
            separatorCount += value == ',' || value == ';' || value == '\t' || value == '|' ? 1 : 0;
        }
        afterRead(byteCount);
        return byteCount;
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
        long separatorBytes = separatorCount * HEAP_BYTES_PER_SEPARATOR;
        if (separatorBytes > account.getLimitBytes()) {
            throw new WharfException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a row exceeds this node's limit of " + account.getLimitBytes() / HEAP_BYTES_PER_SEPARATOR
                            + " fields and elements");
        }
        resizeReservation(Math.max(reservedBytes, Math.max(separatorBytes, batchBytes * HEAP_BYTES_PER_BYTE)));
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
