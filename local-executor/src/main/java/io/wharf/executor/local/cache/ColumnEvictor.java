package io.wharf.executor.local.cache;

import io.wharf.common.memory.RevocableMemory;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the cached columns to evict. A column's priority is highest while scans use it, since they cannot run
 * locally without it. While only lookups use it, the priority is their frequency in its file. Thread-safe.
 */
final class ColumnEvictor implements RevocableMemory {
    static final long SCAN_PRIORITY = Long.MAX_VALUE;
    private static final long IDLE_PRIORITY = 0;

    /** Together with {@link #DISPLACEMENT_RATIO}, it keeps equally busy files from replacing each other by chance. */
    private static final long MIN_LOOKUP_PRIORITY = 32;

    private static final long DISPLACEMENT_RATIO = 2;

    /** An eviction frees this part of the disk budget, so that few loads have to list all columns. */
    private static final int SLACK_DIVISOR = 32;

    private record Candidate(
            FileStructures file, FileColumn column, long priority, long lastUseSeconds, long diskBytes) {}

    /** {@code candidates} are in eviction order. */
    private record Ranking(long clockSeconds, long freeDiskBytes, List<Candidate> candidates) {}

    private final ColumnStorage storage;
    private final Supplier<Stream<FileStructures>> cachedFiles;
    private final long protectionSeconds;
    private volatile Ranking ranking = new Ranking(0, 0, List.of());

    ColumnEvictor(ColumnStorage storage, Supplier<Stream<FileStructures>> cachedFiles, long protectionSeconds) {
        this.storage = storage;
        this.cachedFiles = cachedFiles;
        this.protectionSeconds = protectionSeconds;
    }

    static long getLookupPriority(FileStructures file) {
        return MIN_LOOKUP_PRIORITY + file.getLookupCount();
    }

    /** Returns the priority that {@code column} has while it is in use. */
    static long getPriority(FileStructures file, FileColumn column) {
        return ColumnCache.getClockSeconds() - column.getLastScanSeconds() < TableUsage.INTERACTIVE_SECONDS
                ? SCAN_PRIORITY
                : getLookupPriority(file);
    }

    /** Returns whether a load of {@code priority} could evict {@code sizeBytes} from the disk. */
    boolean canEvict(long sizeBytes, long priority) {
        Ranking current = ranking;
        if (current.clockSeconds != ColumnCache.getClockSeconds()
                || Math.abs(current.freeDiskBytes - storage.getFreeDiskBytes()) > getSlackBytes()) {
            current = new Ranking(
                    ColumnCache.getClockSeconds(),
                    storage.getFreeDiskBytes(),
                    rankCandidates().stream()
                            .filter(candidate -> candidate.diskBytes > 0)
                            .toList());
            ranking = current;
        }
        long evictableBytes = 0;
        for (Candidate candidate : current.candidates) {
            if (evictableBytes >= sizeBytes || !isDisplaced(candidate, priority)) {
                break;
            }
            evictableBytes += candidate.diskBytes;
        }
        return evictableBytes >= sizeBytes;
    }

    /** Evicts what the budgets require and a load of {@code priority} may displace. Columns of {@code loadingFile} with a similar priority stay. */
    synchronized void evictColumns(long priority, @Nullable FileStructures loadingFile) {
        // The ranking would keep evicted columns reachable.
        ranking = new Ranking(0, 0, List.of());
        long requiredFreeBytes = storage.getFreeDiskBytes() < 0 ? getSlackBytes() : 0;
        if (storage.getFreeDiskBytes() >= 0 && !storage.isHeapExceeded()) {
            return;
        }
        for (Candidate candidate : rankCandidates()) {
            if (isDisplaced(candidate, priority)
                    && !(candidate.file.equals(loadingFile)
                            && getPriority(candidate.file, candidate.column) >= priority / DISPLACEMENT_RATIO)
                    && (storage.isHeapExceeded()
                            || (storage.getFreeDiskBytes() < requiredFreeBytes && candidate.diskBytes > 0))) {
                candidate.file.evictColumn(candidate.column);
            }
        }
    }

    @Override
    public long getHeapBytes() {
        return storage.getHeapBytes();
    }

    /** Unlike a load, the memory pool also displaces the columns that scans use. */
    @Override
    public synchronized void setHeapCapacity(long capacityBytes) {
        storage.setHeapCapacity(capacityBytes);
        if (storage.isHeapExceeded()) {
            ranking = new Ranking(0, 0, List.of());
            rankCandidates().stream()
                    .takeWhile(_ -> storage.isHeapExceeded())
                    .forEach(candidate -> candidate.file.evictColumn(candidate.column));
        }
    }

    long getSlackBytes() {
        return storage.getDiskCapacityBytes() / SLACK_DIVISOR;
    }

    private static boolean isDisplaced(Candidate candidate, long priority) {
        return candidate.priority < priority / DISPLACEMENT_RATIO;
    }

    private List<Candidate> rankCandidates() {
        long protectedSince = ColumnCache.getClockSeconds() - protectionSeconds;
        return cachedFiles
                .get()
                .flatMap(file -> file.listColumns().stream()
                        .map(column -> new Candidate(
                                file,
                                column,
                                column.getLastUseSeconds() > protectedSince ? getPriority(file, column) : IDLE_PRIORITY,
                                column.getLastUseSeconds(),
                                column.getAllocation().getDiskBytes())))
                .sorted(Comparator.comparingLong(Candidate::priority).thenComparingLong(Candidate::lastUseSeconds))
                .toList();
    }
}
