package io.wharf.store.node;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Keeps blob data from queuing at the disk ahead of a commit's sync. While logs are written, one small slice is in flight, and
 * none starts during a log write. That lowers throughput, so it applies for at most half of the time. Thread-safe. See
 * journal/commit-path.md.
 */
final class BulkWritePacer {
    private static final int SLICE_BYTES = 256 << 10;
    private static final Duration LOG_WRITE_TIMEOUT = Duration.ofMillis(2);
    private static final long LOG_IDLE_NANOS = Duration.ofMillis(100).toNanos();

    /** After a pause of the uploads, twice this time is paced without interruption. */
    private static final long MAX_BUDGET_NANOS = Duration.ofSeconds(1).toNanos();

    interface SliceWriter {
        /** Writes and syncs {@code length} bytes from {@code offset} in the chunk. */
        void writeSlice(int offset, int length) throws IOException;
    }

    private final Ticker ticker;
    private final ReentrantLock lock = new ReentrantLock(true);
    private volatile CountDownLatch logWriteEnd = new CountDownLatch(0);
    private volatile long logWriteStartNanos;

    // Guarded by lock.
    private long budgetNanos = MAX_BUDGET_NANOS;
    private long budgetUpdateNanos;

    BulkWritePacer(Ticker ticker) {
        this.ticker = ticker;
        this.budgetUpdateNanos = ticker.read();
        this.logWriteStartNanos = budgetUpdateNanos - LOG_IDLE_NANOS;
    }

    /** Returns the action that the caller runs when the write is durable. */
    Runnable startLogWrite() {
        CountDownLatch end = new CountDownLatch(1);
        logWriteEnd = end;
        logWriteStartNanos = ticker.read();
        return end::countDown;
    }

    void writeChunk(int sizeBytes, SliceWriter writer) throws IOException {
        if (ticker.read() - logWriteStartNanos >= LOG_IDLE_NANOS || !tryWriteSlices(sizeBytes, writer)) {
            writer.writeSlice(0, sizeBytes);
        }
    }

    private boolean tryWriteSlices(int sizeBytes, SliceWriter writer) throws IOException {
        lock.lock();
        try {
            long startNanos = ticker.read();
            budgetNanos = Math.min(budgetNanos + (startNanos - budgetUpdateNanos) / 2, MAX_BUDGET_NANOS);
            budgetUpdateNanos = startNanos;
            if (budgetNanos <= 0) {
                return false;
            }
            int sliceBytes = Math.ceilDiv(sizeBytes, Math.max(1, sizeBytes / SLICE_BYTES));
            for (int offset = 0; offset < sizeBytes; offset += sliceBytes) {
                var _ = Uninterruptibles.awaitUninterruptibly(logWriteEnd, LOG_WRITE_TIMEOUT);
                writer.writeSlice(offset, Math.min(sliceBytes, sizeBytes - offset));
            }
            budgetNanos -= Math.min(ticker.read() - startNanos, MAX_BUDGET_NANOS);
            return true;
        } finally {
            lock.unlock();
        }
    }
}
