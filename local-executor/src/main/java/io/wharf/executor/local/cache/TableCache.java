package io.wharf.executor.local.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ticker;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.Cancellation;
import io.wharf.common.FutureResults;
import io.wharf.common.cost.BreakEven;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.vector.Vectors;
import io.wharf.table.DataFile;
import io.wharf.table.MemoryRows;
import io.wharf.table.RowIdSpace;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import io.wharf.table.cache.NewestFiles;
import io.wharf.table.cache.ReadStatistics;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A node's access to the cached structures of one table. It decides when cold files are loaded. Thread-safe. */
public final class TableCache {
    private static final int MAX_TRACKED_REQUEST_COUNT = 1000;
    private static final int MAX_ALWAYS_EXAMINED_FILE_COUNT = 8;

    private static final int LARGE_TABLE_WARMING_DIVISOR = 2;

    /** Some live rows of one segment. */
    public record SegmentRows(SegmentReader reader, IntArrayList positions) {
        /** Returns the same rows as a segment of their own, which has only {@code columns}, with {@code values}. */
        public SegmentRows replaceWithValues(List<ColumnDefinition> columns, List<ColumnVector> values) {
            return new SegmentRows(
                    SegmentReader.wrapGatheredRows(new GatheredRows(
                            reader.getRowAddress(0),
                            positions.toIntArray(),
                            columns,
                            new RowBatch(values, positions.size()))),
                    IntArrayList.wrap(Vectors.createIndexes(positions.size())));
        }
    }

    private final ColumnCache cache;
    private final ColdLookups coldLookups;
    private final UnindexedScans unindexedScans = new UnindexedScans();
    private final TableUsage usage = new TableUsage();
    private final Map<ColumnDefinition, FileGroups> groupsByKeyColumn = new ConcurrentHashMap<>();
    private final Map<String, FileStructures> files = new ConcurrentHashMap<>();
    private final Cache<List<ColumnUse>, ScanLoadPolicy> loadPolicies = Caffeine.newBuilder()
            .maximumSize(MAX_TRACKED_REQUEST_COUNT)
            .executor(Runnable::run)
            .build();

    private final Cache<List<ColumnUse>, BreakEven> coldScans = Caffeine.newBuilder()
            .maximumSize(MAX_TRACKED_REQUEST_COUNT)
            .expireAfterAccess(BreakEven.WINDOW)
            .executor(Runnable::run)
            .build();

    /** A snapshot that a query has read since the last sweep. */
    private volatile @Nullable TableSnapshot recentSnapshot;

    private volatile long lastListedSeconds;

    /** The size of the table in a recent snapshot. */
    private volatile long recentRowCount;

    private volatile boolean hasProjectionQueries;

    TableCache(ColumnCache cache) {
        this.cache = cache;
        this.coldLookups = new ColdLookups(cache, this);
    }

    public TableUsage getUsage() {
        return usage;
    }

    /** Returns whether this node has planned a query that a projection of the table might serve. */
    public boolean hasProjectionQueries() {
        return hasProjectionQueries;
    }

    public void recordProjectionQuery() {
        hasProjectionQueries = true;
    }

    public UnindexedScans getUnindexedScans() {
        return unindexedScans;
    }

    public FileGroups getFileGroups(ColumnDefinition keyColumn) {
        return groupsByKeyColumn.computeIfAbsent(keyColumn, _ -> new FileGroups(cache, keyColumn, this::getStructures));
    }

    Collection<FileGroups> listFileGroups() {
        return groupsByKeyColumn.values();
    }

    public SegmentReader openSegment(Segment segment) {
        return new SegmentReader(
                segment,
                switch (segment.data()) {
                    case DataFile file -> getStructures(file);
                    case MemoryRows rows -> cache.getStructures(rows);
                });
    }

    /**
     * Records a scan of {@code readers}, and returns those that lack some of {@code uses}. The structures of a scan that {@code hasStoredIndex}
     * are optional, so they have only the priority of lookups unless the cache has room for the whole table.
     */
    public List<ColdFile> listColdFiles(
            TableSnapshot table, List<SegmentReader> readers, List<ColumnUse> uses, boolean hasStoredIndex) {
        ColumnDemand demand = usage.createDemand(
                uses,
                !hasStoredIndex || (cache.hasFreeDiskCapacity(0) && table.getRowCount() <= countCacheableRows(uses)));
        if (!demand.isScan()) {
            readers.forEach(TableCache::countLookup);
        }
        List<ColdFile> coldFiles = findColdFiles(table, readers, demand);
        if (coldFiles.isEmpty()) {
            usage.recordScan(uses, demand.clockSeconds());
        }
        return coldFiles;
    }

    /** Returns whether the cache could hold {@code uses} for the whole table. Otherwise only the files that are read most are worth a load. */
    boolean fitsInCache(List<ColumnUse> uses) {
        return recentRowCount <= countCacheableRows(uses);
    }

    /** Returns for how many rows an empty cache could hold {@code uses}. */
    public long countCacheableRows(List<ColumnUse> uses) {
        long rowBytes = 0;
        for (ColumnUse use : uses) {
            rowBytes += use.estimateRowBytes();
        }
        return cache.countCacheableRows(Math.max(1, rowBytes));
    }

    private static void countLookup(SegmentReader reader) {
        if (reader.getStructures() instanceof FileStructures file) {
            file.countLookup();
        }
    }

    /** Returns whether the missing {@code uses} of {@code coldFiles} would leave the cache free capacity. */
    public boolean hasFreeCapacity(List<ColdFile> coldFiles, List<ColumnUse> uses) {
        long missingBytes = sumValues(coldFiles, file -> file.estimateMissingBytes(uses));
        return coldFiles.stream().allMatch(file -> cache.hasFreeCapacity(file.getStructures(), missingBytes));
    }

    private static long sumValues(List<ColdFile> coldFiles, ToLongFunction<FileStructures> getValue) {
        return coldFiles.stream()
                .map(ColdFile::getStructures)
                .mapToLong(getValue)
                .sum();
    }

    /**
     * Records a scan that read pages of {@code coldFiles}, in {@code scanNanos}. Their {@code uses} load in the background once
     * a minute's scans have cost as much, if they fit.
     */
    public void recordColdScan(List<ColdFile> coldFiles, List<ColumnUse> uses, long scanNanos, boolean hasStoredIndex) {
        BreakEven scans = coldScans.get(uses, _ -> BreakEven.createWindowed(Ticker.systemTicker()));
        long spentNanos = scans.addCost(scanNanos);
        // The decision takes time in the number of files, so among many it is made only when the cost has doubled.
        if ((coldFiles.size() > MAX_ALWAYS_EXAMINED_FILE_COUNT
                        && Long.highestOneBit(spentNanos) <= spentNanos - scanNanos)
                || !scans.hasPaid(sumValues(coldFiles, file -> file.estimateMissingNanos(uses)))) {
            return;
        }
        List<FileStructures> structures = Lists.transform(coldFiles, ColdFile::getStructures);
        long missingBytes = sumValues(coldFiles, file -> file.estimateMissingBytes(uses));
        if (hasStoredIndex
                ? structures.stream().allMatch(file -> cache.hasCapacityForLookups(file, missingBytes))
                : cache.hasCapacityForFiles(structures, missingBytes)) {
            scans.clearBalance();
            startBackgroundLoad(structures, usage.createDemand(uses, !hasStoredIndex));
        }
    }

    private void startBackgroundLoad(List<FileStructures> coldFiles, ColumnDemand demand) {
        usage.recordScan(demand.uses(), demand.clockSeconds());
        startWarming(
                Lists.transform(coldFiles, FileStructures::getFile),
                demand,
                cache.getPools().getBackgroundLoaders());
    }

    /** Applies {@code read} to {@code inputs} in parallel, behind the loads and reads of fewer than {@code sizeBytes}. Lookups do not wait for it. */
    public <T, R> List<R> runPageReads(List<T> inputs, long sizeBytes, Function<T, R> read, Cancellation cancellation) {
        Executor loaders = ReadStatistics.wrapExecutor(
                task -> cache.getPools().queueAwaitedBuild(LoaderPools.getSizeClass(sizeBytes), task));
        return cache.getLoadAdmission().callRead(() -> {
            List<CompletableFuture<R>> tasks = inputs.stream()
                    .map(input -> CompletableFuture.supplyAsync(
                            () -> {
                                cancellation.throwIfCancelled();
                                return read.apply(input);
                            },
                            loaders))
                    .toList();
            LoaderPools.awaitTasks(tasks, cancellation);
            return tasks.stream().map(CompletableFuture::resultNow).toList();
        });
    }

    /** Loads what {@code readers} lack of {@code uses}, or throws {@link FallbackException} if that is not worthwhile. */
    public void admitScan(
            TableSnapshot table, List<SegmentReader> readers, List<ColumnUse> uses, Cancellation cancellation) {
        ColumnDemand demand = usage.createDemand(uses, true);
        List<FileStructures> coldFiles =
                new ArrayList<>(Lists.transform(findColdFiles(table, readers, demand), ColdFile::getStructures));
        if (!coldFiles.isEmpty()) {
            admitLoad(readers, coldFiles, uses);
        }
        usage.recordScan(uses, demand.clockSeconds());
        // Only a loaded column shows whether it needs a range index, so a second pass builds those.
        for (int pass = 0; pass < 2 && !coldFiles.isEmpty(); pass++) {
            cache.getLoadAdmission().runRead(() -> awaitLoad(coldFiles, uses, cancellation));
            coldFiles.removeIf(file -> file.recordDemand(demand));
        }
    }

    /**
     * Returns {@code found}, with the rows of cold files replaced by copies that are read from Parquet. A file loads in the
     * background once lookups recur in it.
     */
    public List<SegmentRows> admitLookup(
            TableSnapshot table, List<SegmentRows> found, List<ColumnUse> uses, Cancellation cancellation) {
        ColumnDemand demand = usage.createDemand(uses, false);
        usage.recordLookup(uses, demand.clockSeconds());
        for (SegmentRows rows : found) {
            usage.recordLookupAddress(rows.reader().getRowAddress(rows.reader().getRowCount() - 1));
            countLookup(rows.reader());
        }
        return findColdFiles(table, Lists.transform(found, SegmentRows::reader), demand)
                        .isEmpty()
                ? found
                : cache.getFiles()
                        .getLookupAdmission()
                        .callRead(() -> coldLookups.readRows(found, demand, cancellation));
    }

    /** Builds, for files that are about to commit, the structures that queries on the table are likely to need. */
    public void warmFiles(TableDefinition table, List<DataFile> newFiles) {
        Executor warmers = cache.getPools().getWarmers();
        List<CompletableFuture<Void>> tasks =
                startWarming(newFiles, usage.createDemand(usage.listScanUses(table), true), warmers);
        tasks.addAll(startWarming(
                newFiles.stream().filter(usage::expectsLookups).toList(),
                usage.createDemand(usage.listLookupUses(table), false),
                warmers));
        tasks.forEach(CompletableFuture::join);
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
            FileStructures structures = files.get(file.readObjectKey());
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
        // A single lookup puts an old file in the working set, so a large table gets only its newest files, at a
        // priority that yields to scans.
        boolean fits = table.getRowCount() <= countCacheableRows(scanUses);
        AtomicLong remainingRowCount =
                new AtomicLong(fits ? Long.MAX_VALUE : countCacheableRows(scanUses) / LARGE_TABLE_WARMING_DIVISOR);
        startWarming(
                        dataFiles.stream()
                                .takeWhile(file -> remainingRowCount.getAndAdd(-file.getRowCount()) > 0)
                                .toList(),
                        usage.createDemand(scanUses, fits),
                        cache.getPools().getBackgroundLoaders())
                .forEach(FutureResults::awaitResult);
    }

    @Nullable
    FileStructures findFile(String objectKey) {
        return files.get(objectKey);
    }

    ColdLookups getColdLookups() {
        return coldLookups;
    }

    Collection<FileStructures> getFiles() {
        return files.values();
    }

    /** Notes which cached files are still part of the table. */
    void recordListedFiles() {
        TableSnapshot snapshot = recentSnapshot;
        recentSnapshot = null;
        long clockSeconds = ColumnCache.getClockSeconds();
        if (snapshot == null) {
            return;
        }
        boolean hasUnlocatedFiles = false;
        for (FileStructures structures : files.values()) {
            hasUnlocatedFiles |= !structures.tryRecordListing(snapshot, clockSeconds);
        }
        // A file that was announced, or was cached under other row ids, is among the newest.
        for (DataFile file : hasUnlocatedFiles ? NewestFiles.listFiles(snapshot) : List.<DataFile>of()) {
            FileStructures structures = files.get(file.readObjectKey());
            if (structures != null) {
                structures.recordListing(file, clockSeconds);
            }
        }
        lastListedSeconds = clockSeconds;
    }

    void evictFile(FileStructures file) {
        cache.unregisterFile(file.getFile().getObjectKey(), this);
        files.remove(file.getFile().getObjectKey(), file);
        file.evictColumns();
    }

    boolean isReplaced(FileStructures file) {
        return file.isUnlistedSince(lastListedSeconds);
    }

    private FileStructures getStructures(DataFile file) {
        FileStructures structures = files.get(file.getObjectKey());
        return structures != null
                ? structures
                : files.computeIfAbsent(file.getObjectKey(), key -> {
                    cache.registerFile(key, this);
                    return new FileStructures(file, cache);
                });
    }

    private List<ColdFile> findColdFiles(TableSnapshot table, List<SegmentReader> readers, ColumnDemand demand) {
        if (recentSnapshot == null) {
            recentSnapshot = table;
            recentRowCount = table.getRowCount();
        }
        List<ColdFile> coldFiles = new ArrayList<>();
        for (SegmentReader reader : readers) {
            if (reader.getStructures() instanceof FileStructures file && !file.recordDemand(demand)) {
                coldFiles.add(new ColdFile(reader, cache.getFiles()));
            }
        }
        return coldFiles;
    }

    /** Throws {@link FallbackException} unless the scan should wait for the load. */
    private void admitLoad(List<SegmentReader> readers, List<FileStructures> coldFiles, List<ColumnUse> uses) {
        long missingBytes = coldFiles.stream()
                .mapToLong(file -> file.estimateMissingBytes(uses))
                .sum();
        if (missingBytes == 0) {
            return;
        }
        if (!cache.hasCapacityForScans(missingBytes)) {
            throw new FallbackException("the columns do not fit in the cache");
        }
        long loadNanos = coldFiles.stream()
                .mapToLong(file -> file.estimateMissingNanos(uses))
                .sum();
        long structureBytes = 0;
        long downloadBytes = 0;
        for (SegmentReader reader : readers) {
            if (reader.getStructures() instanceof FileStructures structures) {
                DataFile file = structures.getFile();
                structureBytes += structures.estimateSizeBytes(uses, _ -> true);
                downloadBytes += cache.getFiles().estimateMissingBytes(file, ColdLookups.listColumns(uses));
            }
        }
        boolean indexed = uses.stream()
                .anyMatch(use -> use.kind() == ColumnUse.Kind.EQUALITY || use.kind() == ColumnUse.Kind.ORDER);
        ScanLoadPolicy.Decision decision = loadPolicies
                .get(uses, _ -> new ScanLoadPolicy(Runtime.getRuntime().availableProcessors()))
                .decideLoad(
                        new ScanLoadPolicy.Scan(structureBytes, loadNanos, downloadBytes, indexed), System.nanoTime());
        if (decision == ScanLoadPolicy.Decision.START_LOAD) {
            startBackgroundLoad(coldFiles, usage.createDemand(uses, true));
        }
        if (decision != ScanLoadPolicy.Decision.AWAIT_LOAD) {
            throw new FallbackException("the columns are not cached");
        }
    }

    private void awaitLoad(List<FileStructures> coldFiles, List<ColumnUse> uses, Cancellation cancellation) {
        long awaitedBytes = coldFiles.stream()
                .mapToLong(file -> file.estimateSizeBytes(uses, structure -> !structure.isBuilt()))
                .sum();
        LoaderPools.awaitTasks(
                coldFiles.reversed().stream()
                        .map(file -> file.requestStructures(uses, awaitedBytes, cancellation))
                        .toList(),
                cancellation);
    }

    /** Loads as many of {@code dataFiles} as fit, in their order. */
    @CanIgnoreReturnValue
    private List<CompletableFuture<Void>> startWarming(
            List<DataFile> dataFiles, ColumnDemand demand, Executor executor) {
        List<CompletableFuture<Void>> tasks = new ArrayList<>();
        Collection<List<ColumnUse>> usesByColumn = demand.uses().stream()
                .collect(Collectors.groupingBy(ColumnUse::column))
                .values();
        long missingBytes = 0;
        for (DataFile dataFile : usesByColumn.isEmpty() ? List.<DataFile>of() : dataFiles) {
            FileStructures file = getStructures(dataFile);
            if (file.recordDemand(demand)) {
                continue;
            }
            missingBytes += file.estimateMissingBytes(demand.uses());
            if (!(demand.isScan()
                    ? cache.hasCapacityForScans(missingBytes)
                    : cache.hasCapacityForLookups(file, missingBytes))) {
                break;
            }
            usesByColumn.forEach(
                    uses -> tasks.add(CompletableFuture.runAsync(() -> file.buildStructures(uses), executor)));
        }
        return tasks;
    }
}
