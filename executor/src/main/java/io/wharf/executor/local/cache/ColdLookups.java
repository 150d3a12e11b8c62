package io.wharf.executor.local.cache;

import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import java.util.concurrent.CompletableFuture;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import io.wharf.data.vector.RowBatch;
import java.util.concurrent.Semaphore;
import io.wharf.executor.local.vector.Vectors;
/** Reads single rows of one table's cold files, and loads a file once such reads have cost enough. Thread-safe. */
final class ColdLookups {
    /** While the cache has spare room, loads may take this many times as long as the lookups that they will speed up. */
    private static final int SPARE_ROOM_CREDIT_FACTOR = 8;

    private final ColumnCache cache;

    /** How much time loads into spare room may still take. */
    private final AtomicLong creditNanos = new AtomicLong();

    ColdLookups(ColumnCache cache) {
        this.cache = cache;
    }

    /** See {@link TableCache#admitLookup}. */
    List<TableCache.SegmentRows> readRows(List<TableCache.SegmentRows> found, ColumnDemand demand) {
        List<CompletableFuture<TableCache.SegmentRows>> tasks = new ArrayList<>();
        // Half of the row readers remain for other lookups.
        Semaphore readPermits = new Semaphore(cache.getPools().getRowReaderCount() / 2);
        for (TableCache.SegmentRows rows : found) {
            if (rows.reader().getStructures() instanceof FileStructures file && !file.recordDemand(demand)) {
                readPermits.acquireUninterruptibly();
                tasks.add(CompletableFuture.supplyAsync(() -> readFileRows(file, rows, demand), cache.getPools().getRowReaders())
                        .whenComplete((_, _) -> readPermits.release()));
            } else {
                tasks.add(CompletableFuture.completedFuture(rows));
            }
        }
        return tasks.stream().map(LoaderPools::awaitResult).toList();
    }

    private TableCache.SegmentRows readFileRows(FileStructures file, TableCache.SegmentRows rows, ColumnDemand demand) {
        if (file.recordDemand(demand)) {
            return rows;
        }
        long startNanos = System.nanoTime();
        TableCache.SegmentRows gathered = gatherRows(file, rows, demand.uses());
        recordReadTime(file, demand, System.nanoTime() - startNanos);
        return gathered;
    }

    /** Reads from Parquet only the columns that are not cached. */
    private TableCache.SegmentRows gatherRows(FileStructures file, TableCache.SegmentRows rows, List<ColumnUse> uses) {
        int[] positions = rows.positions().toIntArray();
        List<ColumnDefinition> columns = new ArrayList<>();
        List<ColumnDefinition> missingColumns = new ArrayList<>();
        List<ColumnVector> vectors = new ArrayList<>();
        for (ColumnUse use : uses) {
            if (file.getLazyStructure(use).isBuilt()) {
                columns.add(use.column());
                vectors.add(rows.reader().getValues(use.column()).readValues(positions, positions.length));
            } else {
                missingColumns.add(use.column());
            }
        }
        columns.addAll(missingColumns);
        vectors.addAll(cache.getFiles().readRows(file.getFile(), missingColumns, positions).columns());
        // The cached file may be the announced instance, whose row ids are not those of the segment.
        return new TableCache.SegmentRows(
                SegmentReader.wrapGatheredRows(
                        new GatheredRows(rows.reader().getRowAddress(0), positions, columns, new RowBatch(vectors, positions.length))),
                IntArrayList.wrap(Vectors.createIndexes(positions.length)));
    }

    /** A load that may evict others must be repaid by the reads of its own file. */
    private void recordReadTime(FileStructures file, ColumnDemand demand, long readNanos) {
        long fileReadNanos = file.addColdReadTime(readNanos);
        long tableCreditNanos = creditNanos.addAndGet(SPARE_ROOM_CREDIT_FACTOR * readNanos);
        long missingBytes = file.estimateMissingBytes(demand.uses());
        long loadNanos = missingBytes * ColumnUse.LOAD_NANOS_PER_BYTE;
        BooleanSupplier isWorthwhile = () -> (fileReadNanos >= loadNanos
                        || (tableCreditNanos >= loadNanos && cache.hasSpareRoom(file, missingBytes)))
                && cache.hasRoomForLookups(file, missingBytes);
        if (isWorthwhile.getAsBoolean() && file.tryQueueLoad(demand.uses(), isWorthwhile)) {
            creditNanos.updateAndGet(credit -> Math.max(0, credit - loadNanos));
        }
    }
}
