package io.wharf.executor.local.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.Cancellation;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.vector.Vectors;
import io.wharf.table.DataFile;
import io.wharf.table.MemoryRows;
import io.wharf.table.NewestFiles;
import io.wharf.table.RowIdSpace;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A node's access to the cached structures of one table. It decides when cold files are loaded. Thread-safe. */
public final class TableCache {
    /** A first or second query that needs cold files is likely to be ad hoc, and cheaper to answer from Parquet. */
    private static final int COLD_REQUESTS_BEFORE_LOAD = 3;

    /** Once this many requests have each started a load, and again at each doubling, the newest files load ahead. */
    private static final int LOADS_BEFORE_READ_AHEAD = 8;

    /** Keeps the files that load ahead in proportion to those that queries have needed. */
    private static final int READ_AHEAD_FILES_PER_LOAD = 4;

    /** Reading single rows decodes a few pages, so a file is worth loading only after several lookups. */
    private static final int COLD_LOOKUPS_BEFORE_LOAD = 16;

    /** These cost about as much as the load. With fewer, lookups all over a large table would replace files constantly. */
    private static final int COLD_LOOKUPS_BEFORE_EVICTION = 512;

    /** Leaves row readers to other lookups. */
    private static final int MAX_FILE_READS_PER_LOOKUP = 8;

    /** Loading this much takes about as long as the smallest query on Parquet. */
    private static final long FREE_LOAD_BYTES = 4 << 20;

    /** A scan that uses no index does not wait for a larger load, since the general executor can divide it among nodes. */
    private static final long MAX_AWAITED_SCAN_BYTES = 1L << 30;

    /** Such a load starts in the background, once the scan has recurred in proportion to its size. */
    private static final long LOAD_BYTES_PER_REQUEST = 32 << 20;

    private static final int MAX_TRACKED_REQUEST_COUNT = 1000;

    /** Bounds the work that depends on a table's file count: the files of one warming, and those listed in a second. */
    private static final int MAX_VISITED_FILE_COUNT = 10_000;

    /** Some live rows of one segment. */
    public record SegmentRows(SegmentReader reader, IntArrayList positions) {}

    /** How often queries found a set of structures missing, and how many of them started a load. */
    private record ColdRequests(AtomicInteger requestCount, AtomicInteger loadCount) {}

    private final ColumnCache cache;
    private final TableUsage usage = new TableUsage();
    private final Map<String, FileStructures> files = new ConcurrentHashMap<>();
    private final Cache<List<ColumnUse>, ColdRequests> coldRequests = Caffeine.newBuilder()
            .maximumSize(MAX_TRACKED_REQUEST_COUNT)
            .executor(Runnable::run)
            .build();

    /** A snapshot that a query has read since the last sweep. */
    private volatile @Nullable TableSnapshot recentSnapshot;

    private volatile long lastListedSeconds;

    TableCache(ColumnCache cache) {
        this.cache = cache;
    }

    public TableUsage getUsage() {
        return usage;
    }

    public SegmentReader openSegment(Segment segment) {
        return new SegmentReader(
                segment,
                switch (segment.data()) {
                    case DataFile file -> getStructures(file);
                    case MemoryRows rows -> cache.getStructures(rows);
                });
    }

    /** Loads what {@code readers} lack of {@code uses}, or throws {@link FallbackException} if that is not worthwhile. */
    public void admitScan(
            TableSnapshot table, List<SegmentReader> readers, List<ColumnUse> uses, Cancellation cancellation) {
        long clockSeconds = ColumnCache.getClockSeconds();
        List<FileStructures> coldFiles = findColdFiles(table, readers, uses, clockSeconds);
        if (coldFiles.isEmpty()) {
            usage.recordScan(uses, clockSeconds);
            return;
        }
        loadFiles(table, coldFiles, uses);
        CompletableFuture<Void> loaded = CompletableFuture.allOf(
                coldFiles.stream().map(file -> file.requestStructures(uses)).toArray(CompletableFuture<?>[]::new));
        try (Cancellation.Registration _ = cancellation.addListener(() -> loaded.complete(null))) {
            LoaderPools.awaitResult(loaded);
        }
        cancellation.throwIfCancelled();
    }

    /**
     * Returns {@code found}, with the rows of cold files replaced by copies that are read from Parquet. A file loads in the
     * background once lookups recur in it.
     */
    public List<SegmentRows> admitLookup(TableSnapshot table, List<SegmentRows> found, List<ColumnUse> uses) {
        long clockSeconds = ColumnCache.getClockSeconds();
        usage.recordLookup(uses, clockSeconds);
        for (SegmentRows rows : found) {
            usage.recordLookupAddress(rows.reader().getRowAddress(rows.reader().getRowCount() - 1));
        }
        if (findColdFiles(table, Lists.transform(found, SegmentRows::reader), uses, clockSeconds)
                .isEmpty()) {
            return found;
        }
        List<CompletableFuture<SegmentRows>> tasks = new ArrayList<>();
        Semaphore readPermits = new Semaphore(MAX_FILE_READS_PER_LOOKUP);
        for (SegmentRows rows : found) {
            if (rows.reader().getStructures() instanceof FileStructures file && !file.isLoaded(uses)) {
                recordColdLookup(file, uses, rows.positions().size());
                readPermits.acquireUninterruptibly();
                tasks.add(CompletableFuture.supplyAsync(
                                () -> file.isLoaded(uses) ? rows : gatherRows(rows, uses),
                                cache.getPools().getRowReaders())
                        .whenComplete((_, _) -> readPermits.release()));
            } else {
                tasks.add(CompletableFuture.completedFuture(rows));
            }
        }
        return tasks.stream().map(LoaderPools::awaitResult).toList();
    }

    /** Builds, for files that are about to commit, the structures that queries on the table are likely to need. */
    public void warmFiles(TableDefinition table, List<DataFile> newFiles) {
        startWarming(
                        newFiles,
                        file -> usage.predictUses(table, file),
                        cache.getPools().getWarmers())
                .forEach(CompletableFuture::join);
    }

    /** Returns what queries have recently used of {@code table}. */
    public WorkingSet describeWorkingSet(TableSnapshot table) {
        List<ColumnUse> scanUses = usage.listScanUses(table.getDefinition());
        List<ColumnUse> lookupUses = usage.listLookupUses(table.getDefinition());
        if (scanUses.isEmpty() && lookupUses.isEmpty()) {
            return WorkingSet.EMPTY;
        }
        Map<RowIdSpace, Long> firstRowIds = new EnumMap<>(RowIdSpace.class);
        for (DataFile file : NewestFiles.listFiles(table)) {
            FileStructures structures = files.get(file.getObjectKey());
            if (structures != null
                    && ColumnCache.getClockSeconds() - structures.getLastUseSeconds() < TableUsage.IDLE_SECONDS) {
                firstRowIds.merge(RowIdSpace.findSpace(file.getFirstRowId()), file.getFirstRowId(), Math::min);
            }
        }
        return new WorkingSet(WorkingSet.describeUses(scanUses), WorkingSet.describeUses(lookupUses), firstRowIds);
    }

    /** Loads as many of the scan structures of {@code workingSet} as fit. Lookups can read Parquet instead. */
    public void loadWorkingSet(TableSnapshot table, WorkingSet workingSet) {
        List<ColumnUse> scanUses = WorkingSet.resolveUses(workingSet.scanStructures(), table.getDefinition());
        List<ColumnUse> lookupUses = WorkingSet.resolveUses(workingSet.lookupStructures(), table.getDefinition());
        usage.recordQuery(false);
        usage.recordScan(scanUses, ColumnCache.getClockSeconds());
        usage.recordLookup(lookupUses, ColumnCache.getClockSeconds());
        List<DataFile> dataFiles = NewestFiles.listFiles(table).stream()
                .filter(workingSet::containsFile)
                .toList();
        startWarming(dataFiles, _ -> scanUses, cache.getPools().getLoaders()).forEach(LoaderPools::awaitResult);
    }

    Collection<FileStructures> getFiles() {
        return files.values();
    }

    /** Notes which cached files are still part of the table. */
    void recordListedFiles() {
        TableSnapshot snapshot = recentSnapshot;
        recentSnapshot = null;
        long clockSeconds = ColumnCache.getClockSeconds();
        if (snapshot == null
                || clockSeconds - lastListedSeconds < snapshot.getSegments().size() / MAX_VISITED_FILE_COUNT) {
            return;
        }
        for (Segment segment : snapshot.getSegments()) {
            FileStructures structures = segment.data() instanceof DataFile file ? files.get(file.getObjectKey()) : null;
            if (structures != null) {
                structures.recordListing(clockSeconds);
            }
        }
        lastListedSeconds = clockSeconds;
    }

    boolean isReplaced(FileStructures file) {
        return file.isUnlistedSince(lastListedSeconds);
    }

    private FileStructures getStructures(DataFile file) {
        FileStructures structures = files.get(file.getObjectKey());
        return structures != null
                ? structures
                : files.computeIfAbsent(file.getObjectKey(), _ -> cache.createStructures(file));
    }

    private List<FileStructures> findColdFiles(
            TableSnapshot table, List<SegmentReader> readers, List<ColumnUse> uses, long clockSeconds) {
        if (recentSnapshot == null) {
            recentSnapshot = table;
        }
        List<FileStructures> coldFiles = new ArrayList<>();
        for (SegmentReader reader : readers) {
            if (reader.getStructures() instanceof FileStructures file) {
                file.recordUse(clockSeconds);
                if (!file.isLoaded(uses)) {
                    coldFiles.add(file);
                }
            }
        }

        return coldFiles;
    }

    private void loadFiles(TableSnapshot table, List<FileStructures> coldFiles, List<ColumnUse> uses) {
        long missingBytes = estimateMissingBytes(coldFiles, uses);
        if (missingBytes == 0) {
            return;
        }
        int requestCount = getColdRequests(uses).requestCount().incrementAndGet();
        if (missingBytes > MAX_AWAITED_SCAN_BYTES
                && uses.stream().allMatch(use -> use.kind() == ColumnUse.Kind.VALUES)) {
            if (requestCount % (missingBytes / LOAD_BYTES_PER_REQUEST) == 0) {
                startWarming(
                        Lists.transform(coldFiles, FileStructures::getFile),
                        _ -> uses,
                        cache.getPools().getBackgroundLoaders());
            }
            throw new FallbackException("the columns of a large scan are not cached");
        }
        if ((missingBytes > FREE_LOAD_BYTES && requestCount < COLD_REQUESTS_BEFORE_LOAD)
                || !cache.hasRoom(missingBytes)) {
            throw new FallbackException("the columns are not cached");
        }
        startLoad(table, coldFiles, uses);
    }

    /** Queues the load of {@code file} once lookups of its rows, now {@code rowCount}, make that worthwhile. */
    private void recordColdLookup(FileStructures file, List<ColumnUse> uses, int rowCount) {
        // A lookup in an unpaged file decodes all of it.
        int lookupCount = file.countColdLookups(
                file.getFile().isPaged() ? Math.min(rowCount, COLD_LOOKUPS_BEFORE_LOAD) : COLD_LOOKUPS_BEFORE_EVICTION);
        long missingBytes = file.estimateMissingBytes(uses);
        boolean isSmall = Math.max(missingBytes, file.getFile().getSizeBytes()) <= FREE_LOAD_BYTES;
        BooleanSupplier isWorthwhile = () -> lookupCount >= COLD_LOOKUPS_BEFORE_EVICTION
                || ((isSmall || lookupCount >= COLD_LOOKUPS_BEFORE_LOAD)
                        && missingBytes <= file.getAllocation().getSpareBytes());
        if (isWorthwhile.getAsBoolean()) {
            file.queueLoad(
                    uses,
                    () -> isWorthwhile.getAsBoolean() && cache.hasRoom(file.getAllocation(), missingBytes),
                    cache.getPools().getBackgroundLoaders());
        }
    }

    private void startLoad(TableSnapshot table, List<FileStructures> coldFiles, List<ColumnUse> uses) {
        usage.recordScan(uses, ColumnCache.getClockSeconds());
        coldFiles.reversed().forEach(file -> file.requestStructures(uses));
        int loadCount = getColdRequests(uses).loadCount().incrementAndGet();
        if (loadCount >= LOADS_BEFORE_READ_AHEAD && Integer.bitCount(loadCount) == 1) {
            startWarming(
                    table.getSegments().reversed().stream()
                            .limit(Math.min(MAX_VISITED_FILE_COUNT, (long) READ_AHEAD_FILES_PER_LOAD * loadCount))
                            .map(Segment::data)
                            .filter(DataFile.class::isInstance)
                            .map(DataFile.class::cast)
                            .toList(),
                    _ -> uses,
                    cache.getPools().getBackgroundLoaders());
        }
    }

    /** Loads as many of {@code dataFiles} as fit, in their order. */
    @CanIgnoreReturnValue
    private List<CompletableFuture<Void>> startWarming(
            List<DataFile> dataFiles, Function<DataFile, List<ColumnUse>> usesOfFile, Executor executor) {
        List<CompletableFuture<Void>> tasks = new ArrayList<>();
        long missingBytes = 0;
        for (DataFile dataFile : dataFiles) {
            List<ColumnUse> uses = usesOfFile.apply(dataFile);
            if (uses.isEmpty()) {
                continue;
            }
            FileStructures file = getStructures(dataFile);
            file.recordUse(ColumnCache.getClockSeconds());
            missingBytes += file.estimateMissingBytes(uses);
            if (!cache.hasRoom(missingBytes)) {
                break;
            }
            for (List<ColumnUse> columnUses : uses.stream()
                    .collect(Collectors.groupingBy(ColumnUse::column))
                    .values()) {
                tasks.add(CompletableFuture.runAsync(() -> file.buildStructures(columnUses), executor));
            }
        }
        return tasks;
    }

    /** The cached file may be the announced instance, whose row ids are not those of the segment. */
    private SegmentRows gatherRows(SegmentRows rows, List<ColumnUse> uses) {
        DataFile file = ((FileStructures) rows.reader().getStructures()).getFile();
        List<ColumnDefinition> columns =
                uses.stream().map(ColumnUse::column).distinct().toList();
        int[] positions = rows.positions().toIntArray();
        return new SegmentRows(
                SegmentReader.wrapGatheredRows(new GatheredRows(
                        rows.reader().getRowAddress(0),
                        positions,
                        columns,
                        cache.getFiles().readRows(file, columns, positions))),
                IntArrayList.wrap(Vectors.createIndexes(positions.length)));
    }

    private ColdRequests getColdRequests(List<ColumnUse> uses) {
        return coldRequests.get(uses, _ -> new ColdRequests(new AtomicInteger(), new AtomicInteger()));
    }

    private static long estimateMissingBytes(List<FileStructures> coldFiles, List<ColumnUse> uses) {
        long sizeBytes = 0;
        for (FileStructures file : coldFiles) {
            sizeBytes += file.estimateMissingBytes(uses);
        }
        return sizeBytes;
    }
}
