package io.wharf.executor.local.cache;

import com.google.common.base.Ticker;
import io.wharf.common.Cancellation;
import io.wharf.common.MemoryLimiter;
import io.wharf.common.cost.BreakEven;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.column.ColumnPacker;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.table.ColumnSource;
import io.wharf.table.DataFile;
import io.wharf.table.RowIdSpace;
import io.wharf.table.TableSnapshot;
import io.wharf.table.slot.SlotBatch;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The structures of one data file. Times are in units of {@link ColumnCache#getClockSeconds}. */
final class FileStructures extends SegmentStructures<FileColumn> {

    /** A load holds the column's pages, its packed parts and their concatenation. */
    private static final int LOAD_MEMORY_FACTOR = 3;

    static final MemoryLimiter LOAD_MEMORY = new MemoryLimiter(MemoryUse.COLUMN_LOADS);

    private static final long MAX_COLUMN_BYTES = MemoryPool.HEAP.getHeapBytes() / 16;

    private final DataFile file;
    private final ColumnCache cache;
    private final @Nullable InheritedLoadPolicy inheritedLoads;

    /** It decays with each sweep. */
    private final AtomicLong lookupCount = new AtomicLong();

    // Guarded by this.
    private final BreakEven coldReads = BreakEven.createWindowed(Ticker.systemTicker());
    private boolean closed;

    // The bits of the demands that were recorded, and found loaded, in the second of the last use.
    private volatile long loadedScanMask;
    private volatile long loadedLookupMask;

    private volatile long lastUseSeconds;

    /** When a snapshot last listed the file, or 0 if none has. */
    private volatile long lastListedSeconds;

    /** Only the sweeper uses it. */
    private long listedRowId;

    FileStructures(DataFile file, ColumnCache cache) {
        this.listedRowId = file.getFirstRowId();
        this.file = file;
        this.cache = cache;
        this.inheritedLoads = file.isPartial() ? new InheritedLoadPolicy(file, cache) : null;
        this.lastUseSeconds = ColumnCache.getClockSeconds();
        // Compaction can replace a file before any sweep. Only a bulk write announces files long before its commit.
        this.lastListedSeconds = RowIdSpace.findSpace(file.getFirstRowId()) == RowIdSpace.STAGED ? 0 : lastUseSeconds;
    }

    @Override
    synchronized FileColumn createColumn(ColumnDefinition column) {
        ColumnStorage.Allocation allocation = cache.createAllocation(this, column);
        if (closed) {
            allocation.close();
        }
        long memoryBytes = LOAD_MEMORY_FACTOR * new ColumnUse(column, ColumnUse.Kind.VALUES).estimateSizeBytes(file);
        return new FileColumn(
                file.getRowCount(),
                () -> LOAD_MEMORY.runTask(memoryBytes, () -> loadColumn(column, allocation)),
                allocation,
                cache.getPools(),
                this::queueCopy,
                this::hasFreeCapacity);
    }

    private boolean hasFreeCapacity() {
        return cache.hasFreeCapacity(this, (long) Long.BYTES * file.getRowCount());
    }

    private void queueCopy(Runnable build) {
        cache.getPools().getBackgroundLoaders().execute(() -> {
            if (hasFreeCapacity()) {
                build.run();
            }
        });
    }

    private ColumnPacker.Result loadColumn(ColumnDefinition column, ColumnStorage.Allocation allocation) {
        if (new ColumnUse(column, ColumnUse.Kind.VALUES).estimateSizeBytes(file) > MAX_COLUMN_BYTES) {
            throw new FallbackException("column " + column.name() + " of one file is too large for the heap");
        }
        ColumnSource source = cache.getFiles().openColumn(file, column);
        ColumnPacker.Result packed = cache.getPools()
                .runDecoder(() -> ColumnPacker.packColumn(column.type(), file.getRowCount(), source, allocation));
        allocation.addHeapBytes(packed.zoneMap().getSizeBytes());
        getColumn(column).recordUse(ColumnCache.getClockSeconds(), false);
        return packed;
    }

    void evictColumn(FileColumn column) {
        removeColumn(column);
        loadedScanMask = 0;
        loadedLookupMask = 0;
        column.getAllocation().close();
    }

    /** Evicts all columns. Later ones get no space. */
    void evictColumns() {
        synchronized (this) {
            closed = true;
        }
        listColumns().forEach(column -> column.getAllocation().close());
    }

    DataFile getFile() {
        return file;
    }

    LazyStructure<?> getLazyStructure(ColumnUse use) {
        return getColumn(use.column()).getLazyStructure(use);
    }

    /** A scan does not wait for such values. See {@link SegmentReader#tryGatherPartialRows}. */
    private boolean isInherited(ColumnUse use) {
        return inheritedLoads != null && use.kind() == ColumnUse.Kind.VALUES && file.inheritsColumn(use.column());
    }

    boolean needsBaseRows(ColumnUse use) {
        return isInherited(use) && !getLazyStructure(use).isBuilt();
    }

    private boolean isDeferred(ColumnUse use) {
        return inheritedLoads != null
                && needsBaseRows(use)
                && !inheritedLoads.isLoadDue(use.column(), coldReads.getBalanceNanos());
    }

    /** Returns the values of {@code uses} at the ascending {@code positions}. It reads from Parquet only the columns that are not cached. */
    RowBatch readRows(List<ColumnUse> uses, int[] positions) {
        return startRowRead(uses, positions, cache.getFiles().createSlotBatch()).get();
    }

    /** Like {@link io.wharf.table.DataFileCache#startRowRead}, for {@link #readRows}. */
    Supplier<RowBatch> startRowRead(List<ColumnUse> uses, int[] positions, SlotBatch slots) {
        List<@Nullable ColumnVector> cachedVectors = new ArrayList<>(uses.size());
        List<ColumnDefinition> missingColumns = new ArrayList<>();
        for (ColumnUse use : uses) {
            FileColumn column = getColumn(use.column());
            boolean isCached = column.getLazyStructure(use).isBuilt();
            cachedVectors.add(isCached ? column.getValues(file).readValues(positions, positions.length) : null);
            if (!isCached) {
                missingColumns.add(use.column());
            }
        }
        Supplier<RowBatch> missingValues = missingColumns.isEmpty()
                ? () -> new RowBatch(List.of(), positions.length)
                : cache.getFiles().startRowRead(file, missingColumns, positions, slots);
        return () -> {
            Iterator<ColumnVector> readVectors = missingValues.get().columns().iterator();
            List<ColumnVector> vectors = new ArrayList<>(uses.size());
            cachedVectors.forEach(vector -> vectors.add(vector != null ? vector : readVectors.next()));
            return new RowBatch(vectors, positions.length);
        };
    }

    boolean hasValues(ColumnDefinition column) {
        FileColumn cached = findColumn(column);
        return cached != null
                && cached.getLazyStructure(new ColumnUse(column, ColumnUse.Kind.VALUES))
                        .isBuilt();
    }

    ColumnCache getCache() {
        return cache;
    }

    /** Returns the estimated size of those of {@code uses} that are neither built nor queued. */
    long estimateMissingBytes(List<ColumnUse> uses) {
        return estimateSizeBytes(uses, structure -> !structure.isRequested());
    }

    /** Like {@link #estimateMissingBytes}, for {@link ColumnUse#estimateLoadNanos}. */
    long estimateMissingNanos(List<ColumnUse> uses) {
        return uses.stream()
                .filter(use -> !getLazyStructure(use).isRequested() && !isDeferred(use))
                .mapToLong(use -> use.estimateLoadNanos(file))
                .sum();
    }

    long estimateSizeBytes(List<ColumnUse> uses, Predicate<LazyStructure<?>> isIncluded) {
        long sizeBytes = 0;
        for (ColumnUse use : uses) {
            sizeBytes += (isIncluded.test(getLazyStructure(use)) && !isDeferred(use)) ? use.estimateSizeBytes(file) : 0;
        }
        return sizeBytes;
    }

    /** Records the use of the columns of {@code demand}, and returns whether its structures are loaded. */
    boolean recordDemand(ColumnDemand demand) {
        if (lastUseSeconds < demand.clockSeconds()) {
            loadedScanMask = 0;
            loadedLookupMask = 0;
            lastUseSeconds = demand.clockSeconds();
        }
        long loadedMask = demand.isScan() ? loadedScanMask : loadedLookupMask;
        if (demand.mask() != 0 && (loadedMask & demand.mask()) == demand.mask()) {
            return true;
        }
        boolean isLoaded = true;
        for (ColumnUse use : demand.uses()) {
            FileColumn column = getColumn(use.column());
            if (column.getAllocation().isDamaged(demand.clockSeconds())) {
                evictColumn(column);
                column = getColumn(use.column());
            }
            column.recordUse(demand.clockSeconds(), demand.isScan());
            isLoaded &= column.getLazyStructure(use).isBuilt() || (demand.isScan() && isInherited(use));
        }
        // A race loses bits, which repeats this check, or keeps those of an evicted column, which a query then builds.
        if (isLoaded && demand.isScan()) {
            loadedScanMask = loadedMask | demand.mask();
        } else if (isLoaded) {
            loadedLookupMask = loadedMask | demand.mask();
        }
        return isLoaded;
    }

    /** Calls {@link LazyStructure#requestBuild} for the missing structures. */
    CompletableFuture<Void> requestStructures(List<ColumnUse> uses, long awaitedBytes, Cancellation waiter) {
        return CompletableFuture.allOf(uses.stream()
                .filter(use -> !isDeferred(use))
                .map(this::getLazyStructure)
                .filter(structure -> !structure.isBuilt())
                .map(structure -> structure.requestBuild(awaitedBytes, waiter))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Builds the missing structures on the calling thread. */
    void buildStructures(List<ColumnUse> uses) {
        for (ColumnUse use : uses) {
            if (isDeferred(use)) {
                continue;
            }
            getLazyStructure(new ColumnUse(use.column(), ColumnUse.Kind.VALUES)).getStructure();
            getLazyStructure(use).getStructure();
        }
    }

    /** Returns the recent reads of single rows from Parquet. */
    BreakEven getColdReads() {
        return coldReads;
    }

    void countLookup() {
        lookupCount.incrementAndGet();
    }

    long getLookupCount() {
        return lookupCount.get();
    }

    void decayLookupCount() {
        lookupCount.updateAndGet(count -> count * 7 / 8);
    }

    long getLastUseSeconds() {
        return lastUseSeconds;
    }

    /** Records a listing, and returns true, if {@code table} has the file where the last listing found it. */
    boolean tryRecordListing(TableSnapshot table, long clockSeconds) {
        int index = table.countSegmentsBefore(listedRowId);
        if (index < table.getSegments().size()
                && table.getSegments().get(index).data() instanceof DataFile listed
                && (listed.equals(file) || listed.getObjectKey().equals(file.getObjectKey()))) {
            recordListing(listed, clockSeconds);
            return true;
        }
        return false;
    }

    void recordListing(DataFile listed, long clockSeconds) {
        listedRowId = listed.getFirstRowId();
        lastListedSeconds = clockSeconds;
    }

    /** Returns whether a snapshot has listed the file, but none since {@code clockSeconds}. */
    boolean isUnlistedSince(long clockSeconds) {
        return lastListedSeconds != 0 && lastListedSeconds < clockSeconds;
    }
}
