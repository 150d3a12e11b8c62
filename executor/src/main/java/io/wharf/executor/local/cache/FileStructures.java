package io.wharf.executor.local.cache;

import io.wharf.executor.local.column.ColumnPacker;
import io.wharf.common.HeapBudget;
import io.wharf.common.MemoryLimiter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.data.ColumnDefinition;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** The structures of one data file, which are evicted together. Times are in units of {@link ColumnCache#getClockSeconds}. */
final class FileStructures extends SegmentStructures<FileColumn> {
    private static final long LOOKUP_PERIOD_SECONDS = 60;

    /** A load holds the column's pages, its packed parts and their concatenation. */
    private static final int LOAD_MEMORY_FACTOR = 3;

    private static final MemoryLimiter LOAD_MEMORY = new MemoryLimiter(HeapBudget.COLUMN_LOADS.getSizeBytes());

    private final DataFile file;
    private final DataFileCache files;
    private final ColumnStorage.Allocation allocation;
    private final Executor loaders;
    private final AtomicBoolean loadQueued = new AtomicBoolean();

    // Guarded by this.
    private int coldLookupCount;
    private long periodStartSeconds;

    private volatile long lastUseSeconds;

    /** When a snapshot last listed the file, or 0 if none has. */
    private volatile long lastListedSeconds;

    FileStructures(DataFile file, DataFileCache files, ColumnStorage storage, Executor loaders) {
        this.file = file;
        this.files = files;
        this.allocation = storage.createAllocation(file.getRowCount());
        this.loaders = loaders;
        this.lastUseSeconds = ColumnCache.getClockSeconds();
    }

    @Override
    FileColumn createColumn(ColumnDefinition column) {
        return new FileColumn(
                () -> LOAD_MEMORY.runTask(
                        LOAD_MEMORY_FACTOR * new ColumnUse(column, ColumnUse.Kind.VALUES).estimateSizeBytes(file),
                        () -> loadColumn(column)),
                allocation,
                loaders);
    }

    private ColumnPacker.Result loadColumn(ColumnDefinition column) {
        ColumnPacker.Result packed =
                ColumnPacker.packColumn(column.type(), file.getRowCount(), files.openColumn(file, column), allocation);
        allocation.addHeapBytes(packed.zoneMap().getSizeBytes());
        recordUse(ColumnCache.getClockSeconds());
        return packed;
    }

    DataFile getFile() {
        return file;
    }

    ColumnStorage.Allocation getAllocation() {
        return allocation;
    }

    LazyStructure<?> getLazyStructure(ColumnUse use) {
        return getColumn(use.column()).getLazyStructure(use);
    }

    /** Returns the estimated size of those of {@code uses} that are neither built nor queued. */
    long estimateMissingBytes(List<ColumnUse> uses) {
        long sizeBytes = 0;
        for (ColumnUse use : uses) {
            sizeBytes += getLazyStructure(use).isRequested() ? 0 : use.estimateSizeBytes(file);
        }
        return sizeBytes;
    }

    boolean isLoaded(List<ColumnUse> uses) {
        for (ColumnUse use : uses) {
            if (!getLazyStructure(use).isBuilt()) {
                return false;
            }
        }
        return true;
    }

    /** Queues the missing structures. A failed build is dropped: a query that needs the structure repeats it. */
    @CanIgnoreReturnValue
    CompletableFuture<Void> requestStructures(List<ColumnUse> uses) {
        return CompletableFuture.allOf(uses.stream()
                .map(this::getLazyStructure)
                .filter(structure -> !structure.isBuilt())
                .map(LazyStructure::requestBuild)
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Builds the missing structures on the calling thread. */
    void buildStructures(List<ColumnUse> uses) {
        for (ColumnUse use : uses) {
            getLazyStructure(new ColumnUse(use.column(), ColumnUse.Kind.VALUES)).getStructure();
            getLazyStructure(use).getStructure();
        }
    }

    /** Queues {@link #buildStructures}, unless it is queued. It runs if {@code isWorthwhile} still holds, and a failure is dropped. */
    void queueLoad(List<ColumnUse> uses, BooleanSupplier isWorthwhile, Executor executor) {
        if (loadQueued.compareAndSet(false, true)) {
            var _ = CompletableFuture.runAsync(
                            () -> {
                                if (isWorthwhile.getAsBoolean()) {
                                    buildStructures(uses);
                                }
                            },
                            executor)
                    .whenComplete((_, _) -> loadQueued.set(false));
        }
    }

    /** Counts {@code count} key lookups that found their columns missing, and returns the total of the current period. */
    synchronized int countColdLookups(int count) {
        if (lastUseSeconds - periodStartSeconds > LOOKUP_PERIOD_SECONDS) {
            periodStartSeconds = lastUseSeconds;
            coldLookupCount = 0;
        }
        coldLookupCount += count;
        return coldLookupCount;
    }

    void recordUse(long clockSeconds) {
        if (lastUseSeconds != clockSeconds) {
            lastUseSeconds = clockSeconds;
        }
    }

    long getLastUseSeconds() {
        return lastUseSeconds;
    }

    void recordListing(long clockSeconds) {
        lastListedSeconds = clockSeconds;
    }

    /** Returns whether a snapshot has listed the file, but none since {@code clockSeconds}. */
    boolean isUnlistedSince(long clockSeconds) {
        return lastListedSeconds != 0 && lastListedSeconds < clockSeconds;
    }
}
