package io.wharf.executor.local.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.annotations.VisibleForTesting;
import io.wharf.common.FatalErrors;
import io.wharf.common.admission.ReadAdmission;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import io.wharf.table.MemoryRows;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A node's decoded columns, zone maps and indexes, built on first use. Those of files are evicted by the {@link
 * ColumnEvictor}. Those of a tail buffer live as long as the buffer. Thread-safe.
 */
public final class ColumnCache implements AutoCloseable {
    /** A column that was used within {@code protection} yields only to a higher priority: a working set beyond the budget must not thrash. */
    public record Settings(Path directory, long diskBytes, long heapBytes, Duration protection) {
        public static Settings createDefault(Path directory, long diskBytes) {
            return new Settings(directory, diskBytes, MemoryUse.COLUMN_CACHE.getLimitBytes(), Duration.ofSeconds(10));
        }
    }

    private static final long ORIGIN_NANOS = System.nanoTime();
    private static final long SWEEP_SECONDS = 5;

    /** Frees the files of tables that nobody reads. */
    private static final Duration DISK_EXPIRY = Duration.ofHours(24);

    private static final Duration HEAP_EXPIRY = Duration.ofMinutes(30);

    private final DataFileCache files;
    private final long protectionSeconds;
    private final ColumnStorage storage;
    private final ColumnEvictor evictor;
    private final LoaderPools pools = new LoaderPools();
    private final ReadAdmission loadAdmission = new ReadAdmission("columns that are not cached");
    private final ScheduledExecutorService sweeper = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("column-sweeper").daemon().factory());
    private final Map<Long, TableCache> tables = new ConcurrentHashMap<>();

    /** Has only one of the tables that share a file. */
    private final Map<String, TableCache> tablesByObjectKey = new ConcurrentHashMap<>();

    private final Cache<Object, SegmentStructures<?>> bufferStructures =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    // When a column of scans, and one of lookups, last could not be written.
    private volatile long lastScanFailureSeconds;
    private volatile long lastLookupFailureSeconds;

    private volatile long minAdvisedRowCount = 1_000_000;

    public ColumnCache(DataFileCache files, Settings settings) {
        this.files = files;
        this.protectionSeconds = settings.protection().toSeconds();
        this.storage = new ColumnStorage(settings);
        this.evictor = new ColumnEvictor(storage, this::listFiles, protectionSeconds);
        MemoryPool.HEAP.registerCache(MemoryUse.COLUMN_CACHE, settings.heapBytes(), evictor);
        var _ = sweeper.scheduleWithFixedDelay(
                FatalErrors.guardTask(this::sweepTables), SWEEP_SECONDS, SWEEP_SECONDS, TimeUnit.SECONDS);
    }

    public TableCache getTable(long tableId) {
        TableCache table = tables.get(tableId);
        return table != null ? table : tables.computeIfAbsent(tableId, _ -> new TableCache(this));
    }

    /** Like {@link DataFileCache#readRows}, through the cached columns of {@code file} if a query has opened it. Recurring reads load those. */
    public RowBatch readRows(DataFile file, List<ColumnDefinition> columns, int[] positions) {
        TableCache table = tablesByObjectKey.get(file.getObjectKey());
        FileStructures structures = table == null ? null : table.findFile(file.getObjectKey());
        if (table != null && structures != null) {
            long unmapCount = getUnmapCount();
            try {
                return table.getColdLookups()
                        .startRowRead(
                                structures,
                                columns.stream()
                                        .map(column -> new ColumnUse(column, ColumnUse.Kind.VALUES))
                                        .toList(),
                                positions)
                        .get();
            } catch (IllegalStateException | CompletionException failure) {
                recoverFromEviction(failure, unmapCount);
            }
        }
        return files.readRows(file, columns, positions);
    }

    /** Throws {@code failure}, unless the eviction of a column since {@code unmapCount} can have caused it. */
    public void recoverFromEviction(RuntimeException failure, long unmapCount) {
        if (getUnmapCount() == unmapCount) {
            throw failure;
        }
        if (!Thread.currentThread().isVirtual()) {
            // The JVM also interrupts a platform thread whose access it aborts, which would close its next file
            // channel.
            var _ = Thread.interrupted();
        }
    }

    boolean hasValues(String objectKey, ColumnDefinition column) {
        TableCache table = tablesByObjectKey.get(objectKey);
        FileStructures file = table == null ? null : table.findFile(objectKey);
        return file != null && file.hasValues(column);
    }

    void registerFile(String objectKey, TableCache table) {
        tablesByObjectKey.put(objectKey, table);
    }

    void unregisterFile(String objectKey, TableCache table) {
        tablesByObjectKey.remove(objectKey, table);
    }

    /** Returns the size from which a table gets advice on projections. */
    public long getMinAdvisedRowCount() {
        return minAdvisedRowCount;
    }

    @VisibleForTesting
    public void setMinAdvisedRowCount(long rowCount) {
        minAdvisedRowCount = rowCount;
    }

    /** Returns the rows of {@link UnindexedScans#describeScans} for all tables. */
    public List<Map<String, Object>> listUnindexedScans() {
        return tables.entrySet().stream()
                .flatMap(table -> table.getValue().getUnindexedScans().describeScans(table.getKey()))
                .toList();
    }

    /** Returns a count that rises before any file is unmapped. A query that still reads that file gets IllegalStateException. */
    public long getUnmapCount() {
        return storage.getUnmapCount();
    }

    @Override
    public void close() {
        sweeper.shutdownNow();
        pools.close();
        tables.values().forEach(table -> table.listFileGroups().forEach(groups -> groups.removeGroups(Long.MAX_VALUE)));
        listFiles().forEach(FileStructures::evictColumns);
    }

    /** Returns a monotonic time, for which 0 is long ago. */
    static long getClockSeconds() {
        return TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - ORIGIN_NANOS) + DISK_EXPIRY.toSeconds();
    }

    LoaderPools getPools() {
        return pools;
    }

    ReadAdmission getLoadAdmission() {
        return loadAdmission;
    }

    DataFileCache getFiles() {
        return files;
    }

    ColumnStorage.Allocation createAllocation(FileStructures file, ColumnDefinition column) {
        return storage.createAllocation(file.getFile(), new ColumnStorage.AllocationOwner() {
            @Override
            public void evictOthers() {
                evictor.evictColumns(ColumnEvictor.getPriority(file, file.getColumn(column)), file);
            }

            @Override
            public void evictColumn(ColumnStorage.Allocation allocation) {
                file.listColumns().stream()
                        .filter(cached -> cached.getAllocation().equals(allocation))
                        .forEach(file::evictColumn);
            }

            @Override
            public void recordWriteFailure() {
                lastLookupFailureSeconds = getClockSeconds();
                if (ColumnEvictor.getPriority(file, file.getColumn(column)) == ColumnEvictor.SCAN_PRIORITY) {
                    lastScanFailureSeconds = getClockSeconds();
                }
            }
        });
    }

    /** Returns an allocation that evicts nothing, in the memory that suits {@code file}. Its user must close it. */
    ColumnStorage.Allocation createOptionalAllocation(DataFile file) {
        return storage.createAllocation(file, new ColumnStorage.AllocationOwner() {});
    }

    /** Returns whether the budgets leave room to keep optional allocations. */
    boolean hasOptionalCapacity() {
        return !storage.isHeapExceeded() && storage.getFreeDiskBytes() >= storage.getDiskCapacityBytes() / 8;
    }

    SegmentStructures<?> getStructures(MemoryRows rows) {
        return bufferStructures.get(rows.getBufferIdentity(), _ -> SegmentStructures.createForBuffer());
    }

    /** Returns whether {@code sizeBytes} fit beside the structures that scans use. */
    boolean hasCapacityForScans(long sizeBytes) {
        return hasDiskCapacity(
                sizeBytes - storage.getFreeHeapBytes(), ColumnEvictor.SCAN_PRIORITY, lastScanFailureSeconds);
    }

    /** Returns whether {@code sizeBytes} of {@code file} fit beside the structures of scans and of equally frequent lookups. */
    boolean hasCapacityForLookups(FileStructures file, long sizeBytes) {
        // The slack is for scans, and for an estimate that is too low.
        return fitsInHeap(file, sizeBytes)
                || hasDiskCapacity(
                        sizeBytes + evictor.getSlackBytes(),
                        ColumnEvictor.getLookupPriority(file),
                        lastLookupFailureSeconds);
    }

    /** Returns whether {@code sizeBytes} of {@code file} leave a third of the disk budget free. */
    boolean hasFreeCapacity(FileStructures file, long sizeBytes) {
        return fitsInHeap(file, sizeBytes) || hasFreeDiskCapacity(sizeBytes);
    }

    long countCacheableRows(long rowBytes) {
        return ColumnStorage.MAX_HEAP_ROW_COUNT + storage.getDiskCapacityBytes() / rowBytes;
    }

    boolean hasFreeDiskCapacity(long sizeBytes) {
        return sizeBytes <= storage.getFreeDiskBytes() - storage.getDiskCapacityBytes() / 3;
    }

    /** Like {@link #hasCapacityForScans}, but the free heap counts only if all of {@code files} can use it. */
    boolean hasCapacityForFiles(List<FileStructures> files, long sizeBytes) {
        return files.stream().allMatch(file -> fitsInHeap(file, sizeBytes))
                || hasDiskCapacity(sizeBytes, ColumnEvictor.SCAN_PRIORITY, lastScanFailureSeconds);
    }

    private boolean fitsInHeap(FileStructures file, long sizeBytes) {
        return ColumnStorage.prefersHeap(file.getFile()) && sizeBytes <= storage.getFreeHeapBytes();
    }

    private boolean hasDiskCapacity(long sizeBytes, long priority, long lastFailureSeconds) {
        if (sizeBytes <= 0) {
            return true;
        }
        long excessBytes = sizeBytes - storage.getFreeDiskBytes();
        return getClockSeconds() - lastFailureSeconds >= protectionSeconds
                && !storage.isHeapExceeded()
                && (excessBytes <= 0 || evictor.canEvict(excessBytes, priority));
    }

    private Stream<FileStructures> listFiles() {
        return tables.values().stream().flatMap(table -> table.getFiles().stream());
    }

    private void sweepTables() {
        tables.values().forEach(this::sweepTable);
        files.releaseDiskSpace();
        storage.updateDiskCapacity();
        evictor.evictColumns(ColumnEvictor.SCAN_PRIORITY, null);
        tables.values()
                .removeIf(table -> table.getFiles().isEmpty()
                        && table.listFileGroups().stream().allMatch(FileGroups::isEmpty)
                        && !table.getUsage().isInUse());
    }

    /** Evicts the files that have expired or were replaced. */
    private void sweepTable(TableCache table) {
        table.recordListedFiles();
        table.listFileGroups().forEach(FileGroups::sweepGroups);
        for (FileStructures file : table.getFiles()) {
            file.decayLookupCount();
            long idleSeconds = getClockSeconds() - file.getLastUseSeconds();
            Duration expiry = ColumnStorage.prefersHeap(file.getFile()) ? HEAP_EXPIRY : DISK_EXPIRY;
            if (idleSeconds > expiry.toSeconds() || (idleSeconds >= protectionSeconds && table.isReplaced(file))) {
                table.evictFile(file);
            }
        }
    }
}
