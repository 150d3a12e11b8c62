package io.wharf.executor.local.scan;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.cache.ColdFile;
import io.wharf.executor.local.cache.ColumnUse;
import io.wharf.executor.local.cache.FileGroups;
import io.wharf.executor.local.cache.GroupSearch;
import io.wharf.executor.local.cache.ScatteredRows;
import io.wharf.executor.local.cache.SegmentReader;
import io.wharf.executor.local.cache.TableCache;
import io.wharf.executor.local.cache.TableCache.SegmentRows;
import io.wharf.executor.local.column.KeySet;
import io.wharf.executor.local.column.Positions;
import io.wharf.executor.local.column.Prefetcher;
import io.wharf.executor.local.column.Zone;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.optimizer.pruning.FilePruner;
import io.wharf.table.DataFile;
import io.wharf.table.Segment;
import io.wharf.table.StatisticsSource;
import io.wharf.table.TableSnapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the segments and candidate positions of one scan: by primary key if the filters give one, else by statistics and indexes. */
record SegmentSelector(
        TableSnapshot table,
        TableCache cache,
        List<ColumnUse> valueUses,
        FilePruner pruner,
        List<ColumnRange> ranges,
        Execution execution) {
    /** The cost of one key lookup, and of one visit to a segment, in rows. */
    private static final int PROBE_COST = 2;

    /** If an equality leaves more candidates than this, a range may leave fewer. */
    private static final int MAX_CANDIDATES_WITHOUT_RANGE_INDEX = 1024;

    /** A candidate of a range index costs as much as this many of an equality, whose values can be adjacent. */
    private static final int SCATTERED_READ_COST = 16;

    /** Listing a larger share of a segment's rows costs more than scanning it. */
    private static final int MAX_CANDIDATE_FRACTION_DIVISOR = 8;

    private static final int MIN_CANDIDATE_LIMIT = 4096;

    /** A stored index is faster than the cached indexes of more files. */
    private static final int MAX_CACHED_SEARCH_FILE_COUNT = 2048;

    /** A query with a limit reads few values of its columns, so it prefers a stored index once they would take this part of the cache. */
    private static final int LIMIT_CACHE_DIVISOR = 4;

    /** Fewer files are refused only after they are opened, which also records the scan for index advice. */
    private static final int MIN_REFUSED_FILE_COUNT = 10_000;

    /** Allows for the error of the estimated size of a row. */
    private static final int REFUSED_CACHE_FACTOR = 4;

    private static final int MAX_GATHERED_VALUE_COUNT = 1_000_000;

    private record ProbeResult(IndexProbe probe, Positions positions) {}

    /** Unless {@code mayOmitAddresses}, the rows of the result have their addresses. */
    BoundScan selectSegments(
            List<IndexProbe> probes,
            boolean mayOmitAddresses,
            List<IndexAccess> storedIndexes,
            @Nullable FirstRowConsumer firstRows) {
        List<KeyFilter> filters = new ArrayList<>(probes.size());
        for (IndexProbe probe : probes) {
            if (probe instanceof IndexProbe.Keys keys) {
                filters.add(keys.filter());
            }
        }
        RowBatch primaryKeys = combinePrimaryKeys(filters);
        if (primaryKeys != null) {
            return selectByPrimaryKeys(primaryKeys);
        }
        List<IndexProbe> columnProbes = listColumnProbes(probes);
        List<ColumnUse> uses = listUses(columnProbes);
        ColumnRange key =
                mayOmitAddresses && storedIndexes.isEmpty() && probes.size() == 1 ? findGroupingKey(firstRows) : null;
        if (key != null) {
            return selectByFileGroups(key, uses, columnProbes);
        }
        List<Segment> segments = storedIndexes.isEmpty()
                ? selectCacheableSegments(uses)
                : trySelectSegments(cache.countCacheableRows(uses) / (firstRows == null ? 1 : LIMIT_CACHE_DIVISOR));
        if (segments != null) {
            return scanReaders(openSegments(segments), uses, probes, columnProbes, storedIndexes, firstRows);
        }
        BoundScan scan =
                new StoredIndexSelector(this, storedIndexes, probes).trySelectRows(table.getRowCount(), firstRows);
        return scan != null
                ? scan
                : scanReaders(openSegments(selectCacheableSegments(uses)), uses, probes, columnProbes, List.of(), null);
    }

    /** Returns the equality by which groups of files can serve this scan, or null. A scan that may stop after a few files needs none. */
    private @Nullable ColumnRange findGroupingKey(@Nullable FirstRowConsumer firstRows) {
        int segmentCount = table.getSegments().size();
        if (segmentCount < FileGroups.MIN_FILE_COUNT || segmentCount > FileGroups.MAX_SEGMENT_COUNT) {
            return null;
        }
        ColumnRange key = null;
        for (ColumnRange range : ranges) {
            key = range.isSingleValue() ? range : key;
        }
        return firstRows != null && firstRows.mayStopEarly() ? null : key;
    }

    private BoundScan selectByFileGroups(ColumnRange key, List<ColumnUse> uses, List<IndexProbe> probes) {
        FileGroups groups = cache.getFileGroups(key.column());
        GroupSearch search = groups.startSearch(table, key.minimum());
        SegmentRows rows = null;
        if (search != null) {
            ranges.forEach(range -> search.addRange(range.column(), range.minimum(), range.maximum()));
            rows = search.readRows(valueUses, getMaxGatheredRowCount());
        }
        List<SegmentReader> readers = openSegments(
                search == null ? table.selectSegments(bindFileTest()) : pruneSegments(search.getRemainingSegments()));
        groups.recordVisits(readers, valueUses, key.minimum());
        BoundScan scan = scanReaders(readers, uses, probes, probes, List.of(), null);
        return search == null || rows == null
                ? scan
                : scan.addSegment(
                        new SegmentScan(rows.reader(), List.of(), Positions.of(rows.positions())),
                        search.getSearchedRowCount());
    }

    private List<Segment> pruneSegments(List<Segment> segments) {
        Predicate<StatisticsSource> mayMatch = bindFileTest();
        return segments.stream()
                .filter(segment -> !(segment.data() instanceof DataFile file) || mayMatch.test(file))
                .toList();
    }

    private BoundScan scanReaders(
            List<SegmentReader> readers,
            List<ColumnUse> uses,
            List<IndexProbe> probes,
            List<IndexProbe> columnProbes,
            List<IndexAccess> storedIndexes,
            @Nullable FirstRowConsumer firstRows) {
        boolean hasStoredIndex = false;
        for (IndexAccess index : storedIndexes) {
            hasStoredIndex |= index.hasEquality(columnProbes);
        }
        List<ColdFile> coldFiles = cache.listColdFiles(table, readers, uses, hasStoredIndex);
        if (coldFiles.isEmpty()) {
            return selectByIndexes(readers, columnProbes);
        }
        ColdScan cold =
                new ColdScan(this, readers, coldFiles, uses, new ScanBounds(ranges, columnProbes), hasStoredIndex);
        BoundScan scan = storedIndexes.isEmpty()
                ? null
                : cold.trySearchIndexes(new StoredIndexSelector(this, storedIndexes, probes), firstRows);
        return scan != null ? scan : cold.readFiles();
    }

    /** Returns the scan of {@code segments}, which a stored index does not cover yet. */
    BoundScan scanSegments(List<Segment> segments, List<IndexProbe> probes) {
        List<IndexProbe> columnProbes = listColumnProbes(probes);
        List<Segment> unpruned = pruneSegments(segments);
        List<SegmentReader> readers = unpruned.stream().map(cache::openSegment).toList();
        List<ColumnUse> uses = listUses(columnProbes);
        List<ColdFile> coldFiles = unpruned.stream().anyMatch(segment -> segment.data() instanceof DataFile)
                ? cache.listColdFiles(table, readers, uses, false)
                : List.of();
        return coldFiles.isEmpty()
                ? selectByIndexes(readers, columnProbes)
                : new ColdScan(this, readers, coldFiles, uses, new ScanBounds(ranges, columnProbes), true).readFiles();
    }

    private Predicate<StatisticsSource> bindFileTest() {
        return pruner.bindTest(
                value -> Evaluator.evaluateScalar(value, execution),
                execution.getContext().session().getTimeZone());
    }

    /**
     * Returns the segments that statistics do not exclude. It throws {@link FallbackException}, without visiting all, if they are many and far
     * exceed the cache, since each one would get structures before the scan is refused.
     */
    private List<Segment> selectCacheableSegments(List<ColumnUse> uses) {
        if (table.getSegments().size() <= MIN_REFUSED_FILE_COUNT) {
            return table.selectSegments(bindFileTest());
        }
        Predicate<StatisticsSource> mayMatch = bindFileTest();
        long maxRowCount = REFUSED_CACHE_FACTOR * cache.countCacheableRows(uses);
        LongSummaryStatistics selectedRowCounts = new LongSummaryStatistics();
        return table.selectSegments(files -> {
            boolean isSelected = mayMatch.test(files);
            if (isSelected && files instanceof DataFile file) {
                selectedRowCounts.accept(file.getRowCount());
                if (selectedRowCounts.getCount() > MIN_REFUSED_FILE_COUNT && selectedRowCounts.getSum() > maxRowCount) {
                    throw new FallbackException("the columns do not fit in the cache");
                }
            }
            return isSelected;
        });
    }

    /** Returns the segments that statistics do not exclude. Returns null, without visiting all, if they are too many or their files have over {@code maxFileRowCount} rows. */
    private @Nullable List<Segment> trySelectSegments(long maxFileRowCount) {
        Predicate<StatisticsSource> mayMatch = bindFileTest();
        var test = new Predicate<StatisticsSource>() {
            long remainingRowCount = maxFileRowCount;
            int remainingMatchCount = MAX_CACHED_SEARCH_FILE_COUNT;

            boolean isWithinLimits() {
                return remainingRowCount >= 0 && remainingMatchCount > 0;
            }

            @Override
            public boolean test(StatisticsSource files) {
                if (!isWithinLimits() || !mayMatch.test(files)) {
                    return false;
                }
                remainingMatchCount--;
                remainingRowCount -= files instanceof DataFile file ? file.getRowCount() : 0;
                return true;
            }
        };
        List<Segment> segments = table.selectSegments(test);
        return test.isWithinLimits() ? segments : null;
    }

    private List<SegmentReader> openSegments(List<Segment> segments) {
        List<SegmentReader> readers = new ArrayList<>(segments.size());
        segments.forEach(segment -> readers.add(cache.openSegment(segment)));
        return readers;
    }

    static long countRows(List<SegmentReader> readers) {
        long rowCount = 0;
        for (SegmentReader reader : readers) {
            rowCount += reader.getRowCount();
        }
        return rowCount;
    }

    private static List<IndexProbe> listColumnProbes(List<IndexProbe> probes) {
        List<IndexProbe> columnProbes = new ArrayList<>(probes.size());
        probes.forEach(probe -> addColumnProbes(probe, columnProbes));
        return columnProbes;
    }

    /** Any column of a tuple may be the selective one. */
    private static void addColumnProbes(IndexProbe probe, List<IndexProbe> columnProbes) {
        if (!(probe instanceof IndexProbe.Keys(KeyFilter filter, var _))
                || filter.columns().size() == 1) {
            columnProbes.add(probe);
            return;
        }
        for (int index = 0; index < filter.columns().size(); index++) {
            ColumnDefinition column = filter.columns().get(index);
            GroupTable keys = new GroupTable(List.of(column.type()));
            keys.addGroups(filter.keys().selectColumns(List.of(index)));
            columnProbes.add(new IndexProbe.Keys(new KeyFilter(List.of(column), keys.getKeys())));
        }
    }

    /** Returns null unless the filters cover the primary key, with at most one of them holding several keys. */
    private @Nullable RowBatch combinePrimaryKeys(List<KeyFilter> filters) {
        TableDefinition definition = table.getDefinition();
        List<ColumnVector> keyColumns = new ArrayList<>(definition.primaryKey().size());
        KeyFilter multiKeyFilter = null;
        for (int columnIndex : definition.primaryKey()) {
            ColumnDefinition column = definition.columns().get(columnIndex);
            KeyFilter best = null;
            for (KeyFilter filter : filters) {
                if (filter.columns().contains(column)
                        && (best == null
                                || filter.keys().rowCount() < best.keys().rowCount())) {
                    best = filter;
                }
            }
            if (best == null
                    || (best.keys().rowCount() != 1 && multiKeyFilter != null && !multiKeyFilter.equals(best))) {
                return null;
            }
            multiKeyFilter = best.keys().rowCount() == 1 ? multiKeyFilter : best;
            keyColumns.add(best.keys().getColumn(best.columns().indexOf(column)));
        }
        int keyCount = multiKeyFilter == null ? 1 : multiKeyFilter.keys().rowCount();
        keyColumns.replaceAll(
                column -> column.size() == keyCount ? column : column.gather(new int[keyCount], keyCount));
        return keyColumns.isEmpty() ? null : new RowBatch(keyColumns, keyCount);
    }

    private BoundScan selectByPrimaryKeys(RowBatch keys) {
        execution.chargeRows((long) PROBE_COST * keys.rowCount());
        long[] addresses = table.findKeys(keys);
        ScatteredRows scattered = ScatteredRows.tryStartRead(cache, table, addresses, valueUses);
        if (scattered == null) {
            return BoundScan.of(readAddresses(addresses));
        }
        List<SegmentScan> segments = readAddresses(scattered.listOtherAddresses());
        segments.addFirst(createScan(scattered.finishRead(execution.getContext().cancellation())));
        return BoundScan.of(segments);
    }

    /** Returns how many rows a scan may copy from the pages of cold files, outside the memory budget of its query. */
    int getMaxGatheredRowCount() {
        return Math.min(
                StoredIndexSelector.MAX_CANDIDATE_LIMIT, MAX_GATHERED_VALUE_COUNT / Math.max(1, valueUses.size()));
    }

    /** Sorts {@code addresses}, and returns their distinct positions in each segment. */
    List<SegmentRows> groupAddresses(long[] addresses) {
        Arrays.sort(addresses);
        List<SegmentRows> found = new ArrayList<>();
        long previousAddress = TableSnapshot.ABSENT;
        long segmentStart = 0;
        long segmentEnd = Long.MIN_VALUE;
        for (long address : addresses) {
            if (address == previousAddress) {
                continue;
            }
            if (address >= segmentEnd) {
                Segment segment = table.getSegment(address);
                found.add(new SegmentRows(cache.openSegment(segment), new IntArrayList()));
                segmentStart = segment.data().getFirstRowId();
                segmentEnd = segmentStart + segment.data().getRowCount();
            }
            found.getLast().positions().add((int) (address - segmentStart));
            previousAddress = address;
        }
        return found;
    }

    /** Returns scans of the live rows at {@code addresses}, which it sorts. */
    List<SegmentScan> readAddresses(long[] addresses) {
        List<SegmentScan> segments = new ArrayList<>();
        readRows(groupAddresses(addresses), valueUses).forEach(rows -> segments.add(createScan(rows)));
        return segments;
    }

    /** Returns, for each of {@code found}, the same rows in a segment that has {@code uses}. */
    List<SegmentRows> readRows(List<SegmentRows> found, List<ColumnUse> uses) {
        return cache.admitLookup(table, found, uses, execution.getContext().cancellation());
    }

    SegmentScan createScan(SegmentRows rows) {
        return new SegmentScan(rows.reader(), ranges, Positions.of(rows.positions()));
    }

    BoundScan selectByIndexes(List<SegmentReader> readers, List<IndexProbe> probes) {
        long rowCount = countRows(readers);
        probes.sort(Comparator.comparingInt(IndexProbe::getLookupCount));
        extendBudgetForLookups(probes, readers.size(), rowCount);
        List<SegmentScan> segments = new ArrayList<>(readers.size());
        for (SegmentReader reader : readers) {
            segments.add(new SegmentScan(reader, ranges, null));
        }
        return new BoundScan(segments, selected -> probeSegments(selected, probes), rowCount);
    }

    /** Returns those of {@code unprobed} in which a row can match, each with its candidates. */
    private List<SegmentScan> probeSegments(List<SegmentScan> unprobed, List<IndexProbe> probes) {
        List<SegmentReader> readers = new ArrayList<>(unprobed.size());
        for (SegmentScan segment : unprobed) {
            if (!isOutsideRanges(segment.getReader())) {
                readers.add(segment.getReader());
            }
        }
        if (readers.size() < Prefetcher.MIN_SEGMENT_COUNT
                || probes.isEmpty()
                || !(probes.getFirst() instanceof IndexProbe.Keys(KeyFilter filter, KeySet keys))
                || keys.size() == 0) {
            return searchIndexes(readers, probes);
        }
        Prefetcher prefetcher = new Prefetcher();
        for (SegmentReader reader : readers) {
            reader.prefetchIndex(filter.columns().getFirst(), keys, prefetcher);
        }
        prefetcher.loadAddresses();
        List<SegmentScan> segments = searchIndexes(readers, probes);
        for (SegmentScan segment : segments) {
            segment.prefetchCandidates(prefetcher);
        }
        prefetcher.loadAddresses();
        return segments;
    }

    private List<SegmentScan> searchIndexes(List<SegmentReader> readers, List<IndexProbe> probes) {
        List<SegmentScan> segments = new ArrayList<>(readers.size());
        for (SegmentReader reader : readers) {
            ProbeResult probed = findCandidates(reader, probes);
            Positions candidates = probed == null ? null : probed.positions();
            if (candidates == null || candidates.size() > MAX_CANDIDATES_WITHOUT_RANGE_INDEX) {
                candidates = findRangeCandidates(reader, candidates);
            }
            if (candidates == null || candidates.size() > 0) {
                segments.add(
                        probed != null && probed.positions().equals(candidates)
                                ? createProbedScan(reader, probed)
                                : new SegmentScan(reader, ranges, candidates));
            }
        }
        return segments;
    }

    /** Returns the fewest candidates that any probe yields, or null if none narrows the segment. The cheapest probe is first. */
    private @Nullable ProbeResult findCandidates(SegmentReader reader, List<IndexProbe> probes) {
        Positions best = null;
        ProbeResult result = null;
        int maxCount = Math.max(MIN_CANDIDATE_LIMIT, reader.getRowCount() / MAX_CANDIDATE_FRACTION_DIVISOR);
        for (IndexProbe probe : probes) {
            if (best != null && best.size() <= probe.getLookupCount()) {
                break;
            }
            execution.chargeRows((long) PROBE_COST * probe.getLookupCount());
            Positions candidates =
                    probe.findCandidates(reader, best == null ? maxCount : Math.min(maxCount, best.size()));
            if (candidates != null && (best == null || candidates.size() < best.size())) {
                best = candidates;
                result = new ProbeResult(probe, candidates);
            }
        }
        return result;
    }

    /** A long list of keys may cost as much as a scan on the general executor. A scan that a join repeats gets that only once. */
    private void extendBudgetForLookups(List<IndexProbe> probes, int segmentCount, long rowCount) {
        long lookupCount = 0;
        for (IndexProbe probe : probes) {
            lookupCount += probe.getLookupCount();
        }
        if (lookupCount > 1) {
            long extension = Math.min(PROBE_COST * lookupCount * segmentCount, BoundScan.estimateGeneralCost(rowCount));
            if (!execution
                    .getRoot()
                    .memoize(pruner, AtomicBoolean.class, AtomicBoolean::new)
                    .getAndSet(true)) {
                execution.extendBudget(extension);
            }
        }
    }

    private boolean isOutsideRanges(SegmentReader reader) {
        Zone root = Zone.getRoot(reader.getRowCount());
        for (ColumnRange range : ranges) {
            if (range.excludesAll(reader.getZoneMap(range.column()).getBounds(root))) {
                return true;
            }
        }
        return false;
    }

    private SegmentScan createProbedScan(SegmentReader reader, ProbeResult probed) {
        return probed.probe() instanceof IndexProbe.Keys(KeyFilter filter, KeySet keys) && keys.size() == 1
                ? new SegmentScan(
                        reader.openBucket(filter.columns().getFirst(), probed.positions()),
                        listUndecidedRanges(reader, filter),
                        probed.positions())
                : new SegmentScan(reader, ranges, probed.positions());
    }

    /** Omits the range that an exact index has answered, which saves a cache miss for each candidate. */
    private List<ColumnRange> listUndecidedRanges(SegmentReader reader, KeyFilter filter) {
        if (filter.keys().rowCount() != 1
                || !reader.hasExactIndex(filter.columns().getFirst())) {
            return ranges;
        }
        long key = ((LongVector) filter.keys().getColumn(0)).getLong(0);
        List<ColumnRange> undecided = new ArrayList<>(ranges.size());
        for (ColumnRange range : ranges) {
            if (range.column().id() != filter.columns().getFirst().id()
                    || key < range.minimum()
                    || key > range.maximum()) {
                undecided.add(range);
            }
        }
        return undecided;
    }

    /** Returns the matches of the first range that is narrow enough for an index and narrower than {@code known}, or else {@code known}. */
    private @Nullable Positions findRangeCandidates(SegmentReader reader, @Nullable Positions known) {
        int maxCount = known == null ? Integer.MAX_VALUE : known.size() / SCATTERED_READ_COST;
        for (ColumnRange range : ranges) {

            if (known != null && !range.isSingleValue()) {
                cache.getUsage().recordUse(new ColumnUse(range.column(), ColumnUse.Kind.RANGE));
            }
            IntArrayList positions = range.isSingleValue()
                    ? null
                    : reader.findInRange(range.column(), range.minimum(), range.maximum(), maxCount);
            if (positions != null) {
                range.retainMatches(reader, positions);
                return Positions.sortPositions(positions, reader.getRowCount());
            }
        }
        return known;
    }

    /** A range index is loaded ahead only where no equality narrows the scan; otherwise few segments need one. */
    private List<ColumnUse> listUses(List<IndexProbe> probes) {
        List<ColumnUse> uses = new ArrayList<>(valueUses);
        probes.forEach(probe -> probe.addUses(uses));
        if (probes.isEmpty()) {
            ranges.forEach(range -> uses.add(new ColumnUse(range.column(), ColumnUse.Kind.RANGE)));
        }
        return uses;
    }
}
