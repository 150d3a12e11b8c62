package io.wharf.table.state;

import com.google.common.util.concurrent.RateLimiter;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.encoding.SpillFile;
import java.lang.ref.Cleaner;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/** The columns of a tail chunk on the local disk. Thread-safe. */
final class SpilledRows {
    private static final MemoryAccount RELOADED_ROWS = MemoryPool.HEAP.openAccount(MemoryUse.RELOADED_ROWS);
    private static final Cleaner CLEANER = Cleaner.create();
    private static final RateLimiter COLLECTION_RATE = RateLimiter.create(1);

    private final SpillFile file;

    /** Writes {@code rows} to a file in {@code directory}, or throws UncheckedIOException. */
    SpilledRows(Path directory, RowBatch rows) {
        file = new SpillFile(
                directory,
                rows.columns().size(),
                index -> RowBatchEncoding.encodeRows(new RowBatch(List.of(rows.getColumn(index)), rows.rowCount())));
    }

    /** Throws 53000 while the columns that were read back fill their share of the heap. */
    static void requireFreeMemory() {
        if (RELOADED_ROWS.getFreeBytes() <= 0 && COLLECTION_RATE.tryAcquire()) {
            // Only a collection releases them, and an idle node has none.
            System.gc();
        }
        RELOADED_ROWS.requireFreeBytes();
    }

    ColumnVector readColumn(int columnIndex, SqlType type) {
        ColumnVector vector = RowBatchEncoding.decodeRows(file.readBlock(columnIndex), List.of(type))
                .getColumn(0);
        chargeUntilCollected(vector, vector.getSizeBytes());
        return vector;
    }

    /** Runs {@code encoder}, which reads spilled rows, or throws 53000. Calls take turns, so that each sees the charges of the others. */
    static synchronized byte[] encodeWithinShare(Supplier<byte[]> encoder) {
        requireFreeMemory();
        byte[] content = encoder.get();
        chargeUntilCollected(content, content.length);
        return content;
    }

    static void chargeUntilCollected(Object copy, long sizeBytes) {
        RELOADED_ROWS.addBytes(sizeBytes);
        CLEANER.register(copy, () -> RELOADED_ROWS.addBytes(-sizeBytes));
    }
}
