package io.wharf.executor.local.cache;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.VectorKind;
import io.wharf.table.DataFile;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** A node's access to the cached structures of one table. It remembers which ones queries use, to build them for new files. */
public final class TableCache {
    /** A first or second query that needs cold files is likely to be ad hoc, and cheaper to answer from Parquet. */
    private static final int COLD_REQUESTS_BEFORE_LOAD = 3;
    /** Once this many requests have each started a load, and again at each doubling, the whole table loads. */
    private static final int LOADS_BEFORE_TABLE_LOAD = 8;
    /** Loading this many values takes about as long as the smallest query on Parquet. */
    private static final long FREE_LOAD_VALUE_COUNT = 1 << 20;

    private static final int ESTIMATED_BYTES_PER_VALUE = 4;
    private static final long IDLE_SECONDS = 600;

    /** How often queries found a set of columns missing, and how many of them started a load. */
    private record ColdRequests(AtomicInteger requestCount, AtomicInteger loadCount) {}

    private final ColumnCache cache;
    private final Set<Integer> readColumnIds = ConcurrentHashMap.newKeySet();
    private final Set<Integer> indexedColumnIds = ConcurrentHashMap.newKeySet();
    private final Set<Integer> rangeColumnIds = ConcurrentHashMap.newKeySet();
    private final Map<List<ColumnDefinition>, ColdRequests> coldRequests = new ConcurrentHashMap<>();
    private volatile long lastUseSeconds;

    TableCache(ColumnCache cache) {
        this.cache = cache;
    }

    public SegmentReader openSegment(Segment segment) {
        return new SegmentReader(this, segment.data(), segment.deletions());
    }

    /**
     * Decides whether a query may read {@code columns} of the files among {@code readers}. If it may, the missing columns
     * start to load in parallel; once the request has recurred, so do those of the table's other files.
     */
    public boolean admitColumns(TableSnapshot table, List<SegmentReader> readers, List<ColumnDefinition> columns) {
        long clockSeconds = ColumnCache.getClockSeconds();
        if (lastUseSeconds != clockSeconds) {
            lastUseSeconds = clockSeconds;
        }
        long missingValueCount = countMissingValues(readers, columns);
        if (missingValueCount == 0) {
            return true;
        }
        ColdRequests requests =
                coldRequests.computeIfAbsent(columns, _ -> new ColdRequests(new AtomicInteger(), new AtomicInteger()));
        int requestCount = requests.requestCount().incrementAndGet();
        if ((missingValueCount > FREE_LOAD_VALUE_COUNT && requestCount < COLD_REQUESTS_BEFORE_LOAD)
                || !cache.hasRoom(missingValueCount * ESTIMATED_BYTES_PER_VALUE)) {
            return false;
        }
        int loadCount = prefetchColumns(readers, columns) ? requests.loadCount().incrementAndGet() : 0;
        if (loadCount >= LOADS_BEFORE_TABLE_LOAD && Integer.bitCount(loadCount) == 1) {
            List<SegmentReader> allReaders =
                    table.getSegments().stream().map(this::openSegment).toList();
            if (cache.hasRoom(countMissingValues(allReaders, columns) * ESTIMATED_BYTES_PER_VALUE)) {
                prefetchColumns(allReaders, columns);
            }
        }
        return true;
    }

    /** Builds, for files that are about to commit, the structures that recent queries on the table have used. */
    public void warmFiles(TableDefinition table, List<DataFile> files, Executor workers) {
        List<ColumnDefinition> columns = table.columns().stream()
                .filter(column -> readColumnIds.contains(column.id()))
                .toList();
        long valueCount =
                files.stream().mapToLong(DataFile::getRowCount).sum() * (columns.size() + indexedColumnIds.size());
        if (ColumnCache.getClockSeconds() - lastUseSeconds > IDLE_SECONDS
                || !cache.hasRoom(valueCount * ESTIMATED_BYTES_PER_VALUE)) {
            return;
        }
        List<CompletableFuture<Void>> tasks = new ArrayList<>();
        for (DataFile file : files) {
            for (ColumnDefinition column : columns) {
                tasks.add(CompletableFuture.runAsync(
                        () -> buildStructures(new SegmentReader(this, file, null), column), workers));
            }
        }
        tasks.forEach(CompletableFuture::join);
    }

    private static long countMissingValues(List<SegmentReader> readers, List<ColumnDefinition> columns) {
        long valueCount = 0;
        for (SegmentReader reader : readers) {
            for (ColumnDefinition column : columns) {
                valueCount += reader.isLoaded(column) ? 0 : reader.getRowCount();
            }
        }
        return valueCount;
    }

    /** Returns whether it started a load. A failed one is dropped: the query that needs the column repeats the load and reports its error. */
    @CanIgnoreReturnValue
    private boolean prefetchColumns(List<SegmentReader> readers, List<ColumnDefinition> columns) {
        boolean started = false;
        for (SegmentReader reader : readers.reversed()) {
            for (ColumnDefinition column : columns) {
                if (!reader.isLoaded(column) && reader.claimPrefetch(column)) {
                    var _ = CompletableFuture.runAsync(() -> buildStructures(reader, column), cache.getWorkers());
                    started = true;
                }
            }
        }
        return started;
    }

    private void buildStructures(SegmentReader reader, ColumnDefinition column) {
        reader.getValues(column);
        if (column.type().getVectorKind() == VectorKind.LONG) {
            reader.getZoneMap(column);
        }
        if (indexedColumnIds.contains(column.id())) {
            reader.getIndex(column);
        }
        if (rangeColumnIds.contains(column.id())) {
            reader.findRangeIndex(column);
        }
    }

    ColumnCache getColumnCache() {
        return cache;
    }

    void recordRead(ColumnDefinition column) {
        readColumnIds.add(column.id());
    }

    void recordIndex(ColumnDefinition column) {
        indexedColumnIds.add(column.id());
    }

    void recordRange(ColumnDefinition column) {
        rangeColumnIds.add(column.id());
    }
}
