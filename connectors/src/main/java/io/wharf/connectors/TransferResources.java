package io.wharf.connectors;

import io.wharf.common.DiskReserve;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;

/** The memory and the disk that a node's loads and exports of bucket files share. Thread-safe. */
public final class TransferResources {
    /** Enough for the row groups of common writers. */
    public static final long DUCKDB_MEMORY_BYTES = 512 << 20;

    /** Each reader may hold a DuckDB instance, so this also bounds the memory outside the heap. */
    public static final int READER_COUNT = Math.clamp(
            MemoryPool.HEAP.getHeapBytes() / DUCKDB_MEMORY_BYTES,
            2,
            Math.max(2, Runtime.getRuntime().availableProcessors()));

    private final MemoryAccount account = MemoryPool.HEAP.openAccount(MemoryUse.BUCKET_FILES);
    private final Path directory;
    private final Semaphore readerPermits = new Semaphore(READER_COUNT, true);

    /** {@code directory} holds only temporary files. */
    public TransferResources(Path directory) {
        this.directory = directory;
    }

    /** Throws 53100 unless the disk of {@code directory} has room for {@code sizeBytes} beside its reserve. */
    public static void requireDiskSpace(Path directory, long sizeBytes) {
        if (DiskReserve.measureUnreservedBytes(directory, 0, Long.MAX_VALUE) < sizeBytes) {
            throw new WharfException(
                    SqlState.DISK_FULL, "the node's disk has no room for a temporary file of " + sizeBytes + " bytes");
        }
    }

    public MemoryAccount getAccount() {
        return account;
    }

    public Semaphore getReaderPermits() {
        return readerPermits;
    }

    public long getDuckDbMemoryBytes() {
        return DUCKDB_MEMORY_BYTES;
    }

    public Path createDirectory() throws IOException {
        return Files.createTempDirectory(directory, "").toRealPath();
    }
}
