package io.wharf.executor.local.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.common.HeapBudget;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import io.wharf.table.MemoryRows;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's decoded columns, zone maps and indexes, built on first use. Those of files are evicted file by file, least
 * recently used first. Those of a tail buffer live as long as the buffer. Thread-safe.
 */
public final class ColumnCache implements AutoCloseable {
    /** A file that was used within {@code protection} is not evicted: a working set beyond the budget must not thrash. */
    public record Settings(Path directory, long diskBytes, long heapBytes, Duration protection) {
        public static Settings createDefault(Path directory, long diskBytes) {
            return new Settings(directory, diskBytes, HeapBudget.COLUMN_CACHE.getSizeBytes(), Duration.ofSeconds(10));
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
    private final LoaderPools pools = new LoaderPools();
    private final ScheduledExecutorService sweeper = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("column-sweeper").daemon().factory());
    private final Map<Long, TableCache> tables = new ConcurrentHashMap<>();
    private final Cache<Object, SegmentStructures<?>> bufferStructures =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    public ColumnCache(DataFileCache files, Settings settings) {
        this.files = files;
        this.protectionSeconds = settings.protection().toSeconds();
        this.storage = new ColumnStorage(settings, this::evictFiles);
        var _ = sweeper.scheduleWithFixedDelay(this::sweepTables, SWEEP_SECONDS, SWEEP_SECONDS, TimeUnit.SECONDS);
    }

    public TableCache getTable(long tableId) {
        TableCache table = tables.get(tableId);
        return table != null ? table : tables.computeIfAbsent(tableId, _ -> new TableCache(this));
    }

    /** Returns a count that rises before any file is unmapped. A query that still reads that file gets IllegalStateException. */
    public long getUnmapCount() {
        return storage.getUnmapCount();
    }

    @Override
    public void close() {
        sweeper.shutdownNow();
        pools.close();
        listFiles().forEach(this::evictFile);
    }

    /** Returns a monotonic time, for which 0 is long ago. */
    static long getClockSeconds() {
        return TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - ORIGIN_NANOS) + DISK_EXPIRY.toSeconds();
    }

    LoaderPools getPools() {
        return pools;
    }

    DataFileCache getFiles() {
        return files;
    }

    FileStructures createStructures(DataFile file) {
        return new FileStructures(file, files, storage, pools.getLoaders());
    }

    SegmentStructures<?> getStructures(MemoryRows rows) {
        return bufferStructures.get(rows.getBufferIdentity(), _ -> SegmentStructures.createForBuffer());
    }

    /** Returns whether {@code sizeBytes} fit without an eviction. */
    private boolean hasFreeSpace(long sizeBytes) {
        return sizeBytes <= storage.getFreeHeapBytes() + (canUseDisk() ? storage.getFreeDiskBytes() : 0);
    }

    /** Returns whether {@code sizeBytes} fit beside the structures that are in use. */
    boolean hasRoom(long sizeBytes) {
        return hasFreeSpace(sizeBytes)
                || (canUseDisk()
                        && hasFreeSpace(sizeBytes
                                - listUnprotectedFiles().stream()
                                        .mapToLong(file -> file.structures()
                                                .getAllocation()
                                                .getDiskBytes())
                                        .sum()));
    }

    /** Like {@link #hasRoom(long)}, but the free heap counts only if {@code allocation} can use it. */
    boolean hasRoom(ColumnStorage.Allocation allocation, long sizeBytes) {
        return hasRoom(sizeBytes + (allocation.prefersHeap() ? 0 : storage.getFreeHeapBytes()));
    }

    private boolean canUseDisk() {
        return getClockSeconds() - storage.getLastFailureSeconds() >= protectionSeconds && !storage.isHeapExceeded();
    }

    private record CachedFile(TableCache table, FileStructures structures, long lastUseSeconds) {}

    private Stream<CachedFile> listFiles() {
        return tables.values().stream()
                .flatMap(table ->
                        table.getFiles().stream().map(file -> new CachedFile(table, file, file.getLastUseSeconds())));
    }

    /** The least recently used comes first. */
    private List<CachedFile> listUnprotectedFiles() {
        long protectedSince = getClockSeconds() - protectionSeconds;
        return listFiles()
                .filter(file -> file.lastUseSeconds() <= protectedSince)
                .sorted(Comparator.comparingLong(CachedFile::lastUseSeconds))
                .toList();
    }

    /** Evicts the files that have expired or were replaced, and as many others as the budgets require. */
    private void evictFiles(ColumnStorage.@Nullable Allocation spared) {
        for (CachedFile file : listUnprotectedFiles()) {
            if (file.structures().getAllocation().equals(spared)) {
                continue;
            }
            Duration expiry = file.structures().getAllocation().getDiskBytes() > 0 ? DISK_EXPIRY : HEAP_EXPIRY;
            if (storage.isHeapExceeded()
                    || (storage.getFreeDiskBytes() < 0
                            && file.structures().getAllocation().getDiskBytes() > 0)
                    || getClockSeconds() - file.lastUseSeconds() > expiry.toSeconds()
                    || file.table().isReplaced(file.structures())) {
                evictFile(file);
            }
        }
    }

    private void evictFile(CachedFile file) {
        if (file.table().getFiles().remove(file.structures())) {
            file.structures().getAllocation().close();
        }
    }

    private void sweepTables() {
        tables.values().forEach(TableCache::recordListedFiles);
        evictFiles(null);
        tables.values()
                .removeIf(
                        table -> table.getFiles().isEmpty() && !table.getUsage().isInUse());
    }
}
