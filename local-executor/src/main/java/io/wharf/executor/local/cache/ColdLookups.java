package io.wharf.executor.local.cache;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.Cancellation;
import io.wharf.common.memory.MemoryPool;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.table.parquet.ParquetWriter;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** Reads single rows of one table's cold files, and loads a file once such reads have cost enough. Thread-safe. */
final class ColdLookups {
    /** While the cache has free capacity, loads may take this many times as long as the lookups that they will speed up. */
    private static final int FREE_CAPACITY_CREDIT_FACTOR = 8;

    /** Other threads, storage and the collector spend about as much CPU time on a read as its own thread. */
    private static final int READ_CPU_FACTOR = 2;

    private static final long PAGE_READ_NANOS = 15_000;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** Bounds the wait of a lookup for a queued load. */
    private static final int MAX_QUEUED_LOAD_COUNT = 64;

    /** The row readers allocate outside the budget of the query. */
    private static final long MAX_GATHERED_BYTES = MemoryPool.HEAP.getHeapBytes() / 16;

    private static final long TRANSFER_TIMEOUT_SECONDS = 10;

    /** The row readers are congested once reads have queued for longer than this, throughout a congestion period. */
    private static final long MAX_QUEUE_NANOS = Duration.ofMillis(50).toNanos();

    private static final long CONGESTION_PERIOD_NANOS = Duration.ofMillis(500).toNanos();

    /** Reads that wait for loads empty the queue, so congestion is assumed to last this much longer. */
    private static final long CONGESTION_HOLD_NANOS = Duration.ofSeconds(2).toNanos();

    private final ColumnCache cache;

    /** For each file that is loading, a future that completes when its rows no longer need the store. */
    private final Map<FileStructures, CompletableFuture<Void>> transfers = new ConcurrentHashMap<>();

    private final Semaphore transferPermits = new Semaphore(MAX_QUEUED_LOAD_COUNT);

    /** How much time loads into free capacity may still take. */
    private final AtomicLong creditNanos = new AtomicLong();

    // Guarded by this.
    private boolean isQueueLong;
    private long longQueueStartNanos;
    private long congestionEndNanos = System.nanoTime();

    ColdLookups(ColumnCache cache) {
        this.cache = cache;
    }

    /** See {@link TableCache#admitLookup}. */
    List<TableCache.SegmentRows> readRows(
            List<TableCache.SegmentRows> found, ColumnDemand demand, Cancellation cancellation) {
        if (estimateLargeValueBytes(found, demand.uses()) > MAX_GATHERED_BYTES) {
            throw new FallbackException("the rows of the lookup are too large for the heap");
        }
        List<CompletableFuture<TableCache.SegmentRows>> tasks = new ArrayList<>();
        // Half of the row readers remain for other lookups.
        Semaphore readPermits = new Semaphore(cache.getPools().getRowReaderCount() / 2);
        for (TableCache.SegmentRows rows : found) {
            if (rows.reader().getStructures() instanceof FileStructures file && !file.recordDemand(demand)) {
                Cancellation.acquireCancellably(readPermits, 1);
                long enqueueTimeNanos = System.nanoTime();
                tasks.add(CompletableFuture.completedFuture(rows)
                        .thenComposeAsync(
                                _ -> {
                                    try {
                                        cancellation.throwIfCancelled();
                                        return startRead(file, rows, demand, enqueueTimeNanos, cancellation);
                                    } finally {
                                        readPermits.release();
                                    }
                                },
                                cache.getPools().getRowReaders()));
            } else {
                tasks.add(CompletableFuture.completedFuture(rows));
            }
        }
        LoaderPools.awaitTasks(tasks, cancellation);
        return tasks.stream().map(CompletableFuture::resultNow).toList();
    }

    private static long estimateLargeValueBytes(List<TableCache.SegmentRows> found, List<ColumnUse> uses) {
        long sizeBytes = 0;
        for (TableCache.SegmentRows rows : found) {
            if (rows.reader().getStructures() instanceof FileStructures file) {
                for (ColumnUse use : uses) {
                    sizeBytes += (long) rows.positions().size() * file.getFile().estimateLargeValueBytes(use.column());
                }
            }
        }
        return sizeBytes;
    }

    /** During congestion, further reads would only delay the loads, so a read waits for its file's download or amortized load. */
    private CompletableFuture<TableCache.SegmentRows> startRead(
            FileStructures file,
            TableCache.SegmentRows rows,
            ColumnDemand demand,
            long enqueueTimeNanos,
            Cancellation cancellation) {
        if (detectCongestion(enqueueTimeNanos)) {
            boolean isAmortized = recordRead(file, demand, System.nanoTime() - enqueueTimeNanos, 0);
            CompletableFuture<Void> transfer = transfers.get(file);
            if (transfer != null && !hasCachedBlocks(file, demand.uses())) {
                return transfer.thenApplyAsync(
                        _ -> readFileRows(file, rows, demand, cancellation),
                        cache.getPools().getRowReaders());
            }
            if (transfer != null && isAmortized) {
                return file.requestStructures(demand.uses(), file.estimateMissingBytes(demand.uses()))
                        .handleAsync(
                                (_, _) -> readFileRows(file, rows, demand, cancellation),
                                cache.getPools().getRowReaders());
            }
        }
        return CompletableFuture.completedFuture(readFileRows(file, rows, demand, cancellation));
    }

    private synchronized boolean detectCongestion(long enqueueTimeNanos) {
        long nowNanos = System.nanoTime();
        longQueueStartNanos = isQueueLong ? longQueueStartNanos : nowNanos;
        isQueueLong = nowNanos - enqueueTimeNanos > MAX_QUEUE_NANOS;
        if (isQueueLong && nowNanos - longQueueStartNanos > CONGESTION_PERIOD_NANOS) {
            congestionEndNanos = nowNanos + CONGESTION_HOLD_NANOS;
        }
        return congestionEndNanos - nowNanos > 0;
    }

    private TableCache.SegmentRows readFileRows(
            FileStructures file, TableCache.SegmentRows rows, ColumnDemand demand, Cancellation cancellation) {
        cancellation.throwIfCancelled();
        if (file.recordDemand(demand)) {
            return rows;
        }
        long startNanos = System.nanoTime();
        long startCpuNanos = THREADS.getCurrentThreadCpuTime();
        TableCache.SegmentRows gathered = rows.replaceWithValues(
                listColumns(demand.uses()),
                file.readRows(demand.uses(), rows.positions().toIntArray()).columns());
        long cpuNanos = THREADS.getCurrentThreadCpuTime() - startCpuNanos;
        if (recordRead(file, demand, System.nanoTime() - startNanos, cpuNanos)
                && transfers.containsKey(file)
                && hasCachedBlocks(file, demand.uses())) {
            // A frequently read file gets priority over the queued ones, and its columns load in parallel.
            var _ = file.requestStructures(demand.uses(), file.estimateSizeBytes(demand.uses(), _ -> true));
        }
        return gathered;
    }

    /** Reads {@code uses} at the ascending {@code positions} on this thread, which may be a loader or a row reader. */
    RowBatch readRowsDirectly(FileStructures file, List<ColumnUse> uses, int[] positions) {
        ColumnDemand demand = new ColumnDemand(uses, false, 0, ColumnCache.getClockSeconds());
        file.countLookup();
        if (file.recordDemand(demand)) {
            return file.readRows(uses, positions);
        }
        long startNanos = System.nanoTime();
        RowBatch rows = file.readRows(uses, positions);
        long readNanos = System.nanoTime() - startNanos;
        // A virtual thread has no CPU clock.
        long pageCount = (long) uses.size()
                * Math.min(
                        positions.length,
                        Math.ceilDiv(file.getFile().getRowCount(), ParquetWriter.SHORT_PAGE_ROW_COUNT));
        recordRead(file, demand, readNanos, Math.min(readNanos, pageCount * PAGE_READ_NANOS));
        return rows;
    }

    /** Returns whether the CPU time of the file's own reads has reached that of its load. Only then may the load evict other columns. */
    @CanIgnoreReturnValue
    private boolean recordRead(FileStructures file, ColumnDemand demand, long readNanos, long cpuNanos) {
        long fileReadNanos = file.addColdReadTime(READ_CPU_FACTOR * cpuNanos);
        long tableCreditNanos = creditNanos.addAndGet(FREE_CAPACITY_CREDIT_FACTOR * readNanos);
        long missingBytes = file.estimateMissingBytes(demand.uses());
        long loadNanos = missingBytes * ColumnUse.LOAD_NANOS_PER_BYTE;
        BooleanSupplier isLoadAdmitted = () -> (fileReadNanos >= loadNanos
                        || (tableCreditNanos >= loadNanos && cache.hasFreeCapacity(file, missingBytes)))
                && cache.hasCapacityForLookups(file, missingBytes);
        if (missingBytes > 0
                && !transfers.containsKey(file)
                && isLoadAdmitted.getAsBoolean()
                && tryStartLoad(file, demand.uses(), isLoadAdmitted)) {
            creditNanos.updateAndGet(credit -> Math.max(0, credit - loadNanos));
        }
        return fileReadNanos >= loadNanos;
    }

    private boolean hasCachedBlocks(FileStructures file, List<ColumnUse> uses) {
        return cache.getFiles().estimateMissingBytes(file.getFile(), listColumns(uses)) == 0;
    }

    static List<ColumnDefinition> listColumns(List<ColumnUse> uses) {
        return uses.stream().map(ColumnUse::column).toList();
    }

    /** Fetches the columns of {@code uses}, and then builds those if {@code isLoadAdmitted} still holds. A failure is ignored. */
    private synchronized boolean tryStartLoad(
            FileStructures file, List<ColumnUse> uses, BooleanSupplier isLoadAdmitted) {
        if (transfers.containsKey(file) || !transferPermits.tryAcquire()) {
            return false;
        }
        CompletableFuture<Void> transfer = new CompletableFuture<>();
        transfers.put(file, transfer);
        // The timeout also releases the waiting lookups if the pools are closed.
        var _ = transfer.completeOnTimeout(null, TRANSFER_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .thenRun(transferPermits::release);
        Runnable build = () -> {
            if (isLoadAdmitted.getAsBoolean()) {
                file.buildStructures(uses);
            }
        };
        LoaderPools pools = cache.getPools();
        var _ = CompletableFuture.supplyAsync(
                        () -> {
                            cache.getFiles().fetchColumns(file.getFile(), listColumns(uses));
                            return hasCachedBlocks(file, uses);
                        },
                        pools.getBackgroundLoaders())
                .thenCompose(isCached -> {
                    if (isCached) {
                        transfer.complete(null);
                    }
                    return CompletableFuture.runAsync(
                            build, isCached ? pools.getLookupLoaders() : pools.getBackgroundLoaders());
                })
                .whenComplete((_, _) -> {
                    transfers.remove(file);
                    transfer.complete(null);
                });
        return true;
    }
}
