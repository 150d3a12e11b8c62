package io.wharf.executor.local.cache;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.wharf.common.AllocationBudget;
import io.wharf.common.Cancellation;
import io.wharf.common.MemoryLimiter;
import io.wharf.common.cost.BreakEven;
import io.wharf.common.cost.ReadCosts;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.table.DataFileCache;
import io.wharf.table.cache.ObjectTrailer;
import io.wharf.table.page.PageBatch;
import io.wharf.table.parquet.ParquetWriter;
import io.wharf.table.slot.SlotBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Reads single rows of one table's cold files, and loads a file once such reads have cost enough. Thread-safe. */
final class ColdLookups {
    /** A lookup of more pages decodes its files in parallel. */
    private static final int MAX_SERIAL_PAGE_COUNT = 2048;

    static final int TYPICAL_SLOT_BYTES = 4 << 10;
    private static final int FILES_PER_DECODER = 12;

    private static final int MAX_QUEUED_LOAD_COUNT = 64;

    /** The row readers allocate outside the budget of the query. */
    private static final long MAX_GATHERED_BYTES = MemoryPool.HEAP.getHeapBytes() / 16;

    private static final MemoryLimiter STARTED_READS = new MemoryLimiter(MemoryUse.PAGE_READS);

    private final ColumnCache cache;
    private final TableCache table;
    private final Set<FileStructures> loadingFiles = ConcurrentHashMap.newKeySet();

    /** How much time loads into free capacity may still take. */
    private final BreakEven credit = BreakEven.createCumulative();

    ColdLookups(ColumnCache cache, TableCache table) {
        this.table = table;
        this.cache = cache;
    }

    DataFileCache getFiles() {
        return cache.getFiles();
    }

    /** See {@link TableCache#admitLookup}. */
    List<TableCache.SegmentRows> readRows(
            List<TableCache.SegmentRows> found, ColumnDemand demand, Cancellation cancellation) {
        if (estimateLargeValueBytes(found, demand.uses()) > MAX_GATHERED_BYTES) {
            throw new FallbackException("the rows of the lookup are too large for the heap");
        }
        cancellation.throwIfCancelled();
        List<ColumnDefinition> columns = listColumns(demand.uses());
        BitSet slottedIndexes = new BitSet();
        long slottedRowCount = 0;
        long valueCount = 0;
        for (int index = 0; index < found.size(); index++) {
            TableCache.SegmentRows rows = found.get(index);
            if (rows.reader().getStructures() instanceof FileStructures file && !file.recordDemand(demand)) {
                valueCount += (long) rows.positions().size() * columns.size();
                if (cache.getFiles()
                        .readsOnlySlots(
                                file.getFile(), columns, rows.positions().toIntArray())) {
                    slottedIndexes.set(index);
                    slottedRowCount += rows.positions().size();
                }
            }
        }
        // Other threads decode the values, so their slots are charged here.
        AllocationBudget.chargeBytes(Long.BYTES * valueCount, Ints.saturatedCast(valueCount));
        List<TableCache.SegmentRows> result = new ArrayList<>(found);
        if (!slottedIndexes.isEmpty()) {
            long reservedBytes = Math.min(2L * PageBatch.MAX_WINDOW_BYTES, slottedRowCount * TYPICAL_SLOT_BYTES);
            var _ = cancellation.runWithCancellableWaits(() -> STARTED_READS.runTask(reservedBytes, () -> {
                readSlots(result, slottedIndexes, demand, columns);
                return result;
            }));
        }
        return slottedIndexes.cardinality() == result.size() ? result : readPages(result, demand, cancellation);
    }

    /** Replaces the elements of {@code found} at {@code indexes} with their values, which one request reads. */
    private void readSlots(
            List<TableCache.SegmentRows> found, BitSet indexes, ColumnDemand demand, List<ColumnDefinition> columns) {
        long startNanos = System.nanoTime();
        SlotBatch slots = cache.getFiles().createSlotBatch();
        List<FileStructures> files = new ArrayList<>();
        List<Supplier<RowBatch>> reads = new ArrayList<>();
        for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
            files.add((FileStructures) found.get(index).reader().getStructures());
            reads.add(files.getLast()
                    .startRowRead(demand.uses(), found.get(index).positions().toIntArray(), slots));
        }
        List<RowBatch> values = reads.stream().map(Supplier::get).toList();
        long meanNanos = (System.nanoTime() - startNanos) / files.size();
        for (int rank = 0, index = indexes.nextSetBit(0); index >= 0; rank++, index = indexes.nextSetBit(index + 1)) {
            found.set(
                    index,
                    found.get(index).replaceWithValues(columns, values.get(rank).columns()));
            long cpuNanos = ReadCosts.SLOT_READ_NANOS * values.get(rank).rowCount();
            recordRead(files.get(rank), demand, Math.max(cpuNanos, meanNanos), cpuNanos);
        }
    }

    private List<TableCache.SegmentRows> readPages(
            List<TableCache.SegmentRows> found, ColumnDemand demand, Cancellation cancellation) {
        long pageCount = 0;
        long startedBytes = 0;
        int coldFileCount = 0;
        boolean canStartReads = true;
        for (TableCache.SegmentRows rows : found) {
            if (rows.reader().getStructures() instanceof FileStructures file && !file.recordDemand(demand)) {
                long filePageCount =
                        estimatePageCount(file, demand, rows.positions().size());
                pageCount += filePageCount;
                coldFileCount++;
                startedBytes +=
                        Math.min(DataFileCache.MAX_STARTED_READ_BYTES, filePageCount * ObjectTrailer.BLOCK_BYTES);
                canStartReads &= file.getFile().isPaged() && !file.getFile().isPartial();
            }
        }
        if (coldFileCount == 0) {
            return found;
        } else if (!canStartReads || pageCount > MAX_SERIAL_PAGE_COUNT) {
            return readInParallel(found, demand, cancellation);
        }
        long reservedBytes = startedBytes;
        boolean decodesInParallel = coldFileCount > 2 * FILES_PER_DECODER;
        return cancellation.runWithCancellableWaits(() -> STARTED_READS.runTask(reservedBytes, () -> {
            // All fetches start before the first wait.
            List<Supplier<TableCache.SegmentRows>> reads =
                    found.stream().map(rows -> startRead(rows, demand)).toList();
            return decodesInParallel ? finishInParallel(reads, cancellation) : finishReads(reads);
        }));
    }

    private static List<TableCache.SegmentRows> finishReads(List<Supplier<TableCache.SegmentRows>> reads) {
        return reads.stream().map(Supplier::get).toList();
    }

    private List<TableCache.SegmentRows> finishInParallel(
            List<Supplier<TableCache.SegmentRows>> reads, Cancellation cancellation) {
        List<CompletableFuture<List<TableCache.SegmentRows>>> tasks = Lists.partition(reads, FILES_PER_DECODER).stream()
                .map(part -> CompletableFuture.supplyAsync(
                        Cancellation.propagateCancellation(() -> finishReads(part)),
                        cache.getPools().getRowReaders()))
                .toList();
        LoaderPools.awaitTasks(tasks, cancellation);
        return tasks.stream().flatMap(task -> task.resultNow().stream()).toList();
    }

    private List<TableCache.SegmentRows> readInParallel(
            List<TableCache.SegmentRows> found, ColumnDemand demand, Cancellation cancellation) {
        List<CompletableFuture<TableCache.SegmentRows>> tasks = new ArrayList<>();
        // Half of the row readers remain for other lookups.
        Semaphore readPermits = new Semaphore(cache.getPools().getRowReaderCount() / 2);
        for (TableCache.SegmentRows rows : found) {
            Cancellation.acquireCancellably(readPermits, 1);
            tasks.add(CompletableFuture.supplyAsync(
                    () -> {
                        try {
                            cancellation.throwIfCancelled();
                            return startRead(rows, demand).get();
                        } finally {
                            readPermits.release();
                        }
                    },
                    cache.getPools().getRowReaders()));
        }
        LoaderPools.awaitTasks(tasks, cancellation);
        return tasks.stream().map(CompletableFuture::resultNow).toList();
    }

    private Supplier<TableCache.SegmentRows> startRead(TableCache.SegmentRows rows, ColumnDemand demand) {
        if (!(rows.reader().getStructures() instanceof FileStructures file) || file.recordDemand(demand)) {
            return () -> rows;
        }
        Supplier<RowBatch> values = startColdRead(file, demand, rows.positions().toIntArray());
        return () ->
                rows.replaceWithValues(listColumns(demand.uses()), values.get().columns());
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

    /** Like {@link DataFileCache#startRowRead}, for {@code uses}, on any thread. */
    Supplier<RowBatch> startRowRead(FileStructures file, List<ColumnUse> uses, int[] positions) {
        ColumnDemand demand = new ColumnDemand(uses, false, 0, ColumnCache.getClockSeconds());
        file.countLookup();
        return file.recordDemand(demand)
                ? () -> file.readRows(uses, positions)
                : startColdRead(file, demand, positions);
    }

    private Supplier<RowBatch> startColdRead(FileStructures file, ColumnDemand demand, int[] positions) {
        long startNanos = System.nanoTime();
        long cpuNanos = cache.getFiles().readsOnlySlots(file.getFile(), listColumns(demand.uses()), positions)
                ? ReadCosts.SLOT_READ_NANOS * positions.length
                : ReadCosts.estimatePageLookupNanos(estimatePageCount(file, demand, positions.length));
        Supplier<RowBatch> read =
                file.startRowRead(demand.uses(), positions, cache.getFiles().createSlotBatch());
        return () -> {
            RowBatch rows = read.get();
            recordRead(file, demand, Math.max(cpuNanos, System.nanoTime() - startNanos), cpuNanos);
            return rows;
        };
    }

    private static long estimatePageCount(FileStructures file, ColumnDemand demand, int rowCount) {
        return (long) demand.uses().size()
                * Math.min(rowCount, Math.ceilDiv(file.getFile().getRowCount(), ParquetWriter.SHORT_PAGE_ROW_COUNT));
    }

    /** The load may evict other columns only once the CPU time of the file's own reads has reached that of the load. */
    private void recordRead(FileStructures file, ColumnDemand demand, long readNanos, long cpuNanos) {
        long fileReadNanos = file.getColdReads().addCost(cpuNanos);
        credit.addFreeCapacityCredit(readNanos);
        long missingBytes = file.estimateMissingBytes(demand.uses());
        long loadNanos = ReadCosts.estimateLoadNanos(missingBytes);
        boolean hasCredit = credit.hasPaid(loadNanos);
        BooleanSupplier isLoadAdmitted = () -> (fileReadNanos >= loadNanos
                        || (hasCredit && cache.hasFreeCapacity(file, missingBytes) && table.fitsInCache(demand.uses())))
                && cache.hasCapacityForLookups(file, missingBytes);
        if (missingBytes > 0
                && !loadingFiles.contains(file)
                && loadingFiles.size() < MAX_QUEUED_LOAD_COUNT
                && isLoadAdmitted.getAsBoolean()
                && loadingFiles.add(file)) {
            credit.deductCost(loadNanos);
            startLoad(file, demand.uses(), isLoadAdmitted);
        } else if (missingBytes > 0 && fileReadNanos >= 2 * loadNanos && loadingFiles.contains(file)) {
            // A frequently read file gets priority over the queued ones, and its columns load in parallel.
            var _ = file.requestStructures(
                    demand.uses(), file.estimateSizeBytes(demand.uses(), _ -> true), new Cancellation());
        }
    }

    static List<ColumnDefinition> listColumns(List<ColumnUse> uses) {
        return uses.stream().map(ColumnUse::column).toList();
    }

    /** Fetches the columns of {@code uses}, and then builds those if {@code isLoadAdmitted} still holds. A failure is ignored. */
    private void startLoad(FileStructures file, List<ColumnUse> uses, BooleanSupplier isLoadAdmitted) {
        Runnable build = () -> {
            if (isLoadAdmitted.getAsBoolean()) {
                file.buildStructures(uses);
            }
        };
        LoaderPools pools = cache.getPools();
        var _ = CompletableFuture.supplyAsync(
                        () -> {
                            cache.getFiles().fetchColumns(file.getFile(), listColumns(uses));
                            return cache.getFiles().estimateMissingBytes(file.getFile(), listColumns(uses)) == 0;
                        },
                        pools.getBackgroundLoaders())
                .thenCompose(isCached -> CompletableFuture.runAsync(
                        build, isCached ? pools.getLookupLoaders() : pools.getBackgroundLoaders()))
                .whenComplete((_, _) -> loadingFiles.remove(file));
    }
}
