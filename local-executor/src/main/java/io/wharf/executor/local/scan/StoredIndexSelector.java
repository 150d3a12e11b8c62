package io.wharf.executor.local.scan;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.executor.local.cache.ColumnUse;
import io.wharf.executor.local.cache.TableCache;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.table.Segment;
import io.wharf.table.index.IndexReader;
import io.wharf.table.run.EntryBuffer;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the rows of one execution of a scan through the table's stored indexes, and reads only their pages. */
final class StoredIndexSelector {
    /** With so few candidates, no other index is tried. */
    private static final int SUFFICIENT_CANDIDATE_COUNT = 4;

    private static final int MIN_CANDIDATE_LIMIT = 4096;
    static final int MAX_CANDIDATE_LIMIT = 100_000;

    /** Filtering the pages finds a larger share of the rows faster. */
    private static final int MAX_CANDIDATE_FRACTION_DIVISOR = 32;

    private static final int ORDERED_BATCH_GROWTH = 4;
    private static final int MIN_RANKED_CANDIDATES_PER_ROW = 4;

    /** The entries that a search has found, with addresses in place of row ids. */
    private record Candidates(IndexSearch search, EntryBuffer rows) {}

    private final SegmentSelector selector;
    private final List<IndexAccess> accesses;
    private final ScanBounds bounds;
    private final Execution execution;
    private final List<IndexSearch> searches;
    private long readRowCount;

    StoredIndexSelector(SegmentSelector selector, List<IndexAccess> accesses, List<IndexProbe> probes) {
        this.selector = selector;
        this.accesses = accesses;
        // The scan of the uncovered segments must yield all of their matches, not a sample.
        bounds = new ScanBounds(
                selector.ranges(),
                probes.stream()
                        .map(probe -> probe instanceof IndexProbe.Range range
                                ? new IndexProbe.Range(range.column(), range.range(), null)
                                : probe)
                        .toList());
        execution = selector.execution();
        searches = bindSearches(bounds);
    }

    long getReadRowCount() {
        return readRowCount;
    }

    private List<IndexSearch> bindSearches(ScanBounds searchBounds) {
        return accesses.stream()
                .map(access -> access.bindSearch(searchBounds, execution))
                .filter(Objects::nonNull)
                .sorted(IndexSearch.BY_SELECTIVITY.thenComparing(search -> !hasAllColumns(search)))
                .toList();
    }

    /** Returns null unless an index leaves few of the {@code unprunedRowCount} rows that a scan would read. */
    @Nullable
    BoundScan trySelectRows(long unprunedRowCount, @Nullable FirstRowConsumer firstRows) {
        BoundScan remainder = firstRows == null ? null : tryReadInOrder(firstRows);
        if (remainder != null) {
            return remainder;
        }
        long maxCount = Math.max(
                MIN_CANDIDATE_LIMIT,
                Math.min(unprunedRowCount / MAX_CANDIDATE_FRACTION_DIVISOR, selector.getMaxGatheredRowCount()));
        Candidates best = findFewestCandidates(searches, maxCount);
        List<Candidates> found = best == null ? findUnionCandidates(maxCount) : List.of(best);
        if (found.isEmpty()) {
            return null;
        }
        if (best != null && firstRows != null && tryPassRankedRows(best, firstRows)) {
            return selector.scanSegments(best.search.reader().listUncoveredSegments(), bounds.probes());
        }
        NavigableMap<Long, Segment> uncovered = new TreeMap<>();
        found.forEach(candidates -> candidates
                .search
                .reader()
                .listUncoveredSegments()
                .forEach(segment -> uncovered.put(segment.data().getFirstRowId(), segment)));
        return selector.scanSegments(List.copyOf(uncovered.values()), bounds.probes())
                .addSegments(readRows(found, uncovered.keySet()));
    }

    /** Passes the first rows of covered segments to {@code firstRows}, and returns the scan of the others. Returns null if no index yields them cheaply. */
    private @Nullable BoundScan tryReadInOrder(FirstRowConsumer firstRows) {
        List<SortField> order = firstRows.getOrder();
        for (IndexSearch search : searches) {
            IndexReader.OrderedScan scan = search.tryOpenOrderedScan(order);
            if (scan != null) {
                List<IndexSearch> narrower = searches.stream()
                        .filter(other -> other.equalFieldCount() > search.equalFieldCount())
                        .toList();
                return findFewestCandidates(narrower, MIN_CANDIDATE_LIMIT) == null
                                && readBatches(search, scan, firstRows)
                        ? selector.scanSegments(
                                search.reader().listUncoveredSegments(),
                                Stream.concat(bounds.probes().stream(), Stream.ofNullable(firstRows.findBound()))
                                        .toList())
                        : null;
            }
        }
        return null;
    }

    /** Returns false unless reading the first sort key alone saves the pages of other columns. */
    private boolean tryPassRankedRows(Candidates candidates, FirstRowConsumer firstRows) {
        IndexAccess access = candidates.search.access();
        List<SortField> order = firstRows.getOrder();
        ColumnDefinition column =
                order.isEmpty() ? null : access.findLongColumn(order.getFirst().expression());
        if (column == null
                || candidates.rows.size() / MIN_RANKED_CANDIDATES_PER_ROW < firstRows.getLimit()
                || selector.valueUses().stream()
                        .allMatch(use -> use.column().equals(column) || access.hasColumn(use.column()))) {
            return false;
        }
        new RankedCandidates(selector, collectAddresses(List.of(candidates), Set.of()), column, order.getFirst())
                .passRows(firstRows);
        return true;
    }

    private boolean readBatches(IndexSearch search, IndexReader.OrderedScan scan, FirstRowConsumer firstRows) {
        int limit = firstRows.getLimit();
        int remainingCount = Math.max(MIN_CANDIDATE_LIMIT, 2 * ORDERED_BATCH_GROWTH * limit);
        for (int batchSize = limit; ; batchSize *= ORDERED_BATCH_GROWTH) {
            EntryBuffer rows = scan.readRows(batchSize, MAX_CANDIDATE_LIMIT);
            if (rows == null || rows.size() > remainingCount) {
                firstRows.discardRows();
                return false;
            }
            remainingCount -= rows.size();
            List<SegmentScan> segments = readRows(List.of(new Candidates(search, rows)), Set.of());
            if (firstRows.addZones(BoundScan.of(segments).listZones()) || rows.size() < batchSize) {
                return true;
            }
        }
    }

    private @Nullable Candidates findFewestCandidates(List<IndexSearch> alternatives, long maxCount) {
        Candidates best = null;
        for (IndexSearch search : alternatives) {
            if (search.isNarrowed() && (best == null || best.rows.size() > SUFFICIENT_CANDIDATE_COUNT)) {
                boolean isCovering = hasAllColumns(search);
                if (best != null && search.includesRows(best.search) && (!isCovering || hasAllColumns(best.search))) {
                    continue;
                }
                EntryBuffer rows =
                        search.findRows(best != null ? best.rows.size() : isCovering ? MAX_CANDIDATE_LIMIT : maxCount);
                if (rows != null && (best == null || isCovering || rows.size() < best.rows.size())) {
                    best = new Candidates(search, rows);
                }
            }
        }
        return best;
    }

    /** Returns the candidates of each operand of an OR, or an empty list unless all operands of one have an index. */
    private List<Candidates> findUnionCandidates(long maxCount) {
        for (IndexProbe probe : bounds.probes()) {
            if (probe instanceof IndexProbe.Union(List<IndexProbe> operands)) {
                List<Candidates> found = operands.stream()
                        .map(operand -> findFewestCandidates(
                                bindSearches(bounds.addBounds(List.of(), List.of(operand))),
                                maxCount / operands.size()))
                        .takeWhile(Objects::nonNull)
                        .toList();
                if (found.size() == operands.size()) {
                    return found;
                }
            }
        }
        return List.of();
    }

    private boolean hasAllColumns(IndexSearch search) {
        return selector.valueUses().stream().allMatch(use -> search.access().hasColumn(use.column()));
    }

    /** Returns the addresses of the candidates, except those in the segments with {@code excludedFirstRowIds}, and records the search. */
    private long[] collectAddresses(List<Candidates> found, Set<Long> excludedFirstRowIds) {
        long[] addresses = found.stream()
                .flatMapToLong(
                        candidates -> IntStream.range(0, candidates.rows.size()).mapToLong(candidates.rows::getRowId))
                .filter(address -> found.size() == 1
                        || !excludedFirstRowIds.contains(
                                selector.table().getSegment(address).data().getFirstRowId()))
                .toArray();
        execution.chargeRows(addresses.length / 2);
        readRowCount += addresses.length;
        found.forEach(candidates ->
                execution.getSearchedIndexNames().add(candidates.search.access().getIndexName()));
        return addresses;
    }

    /** Reads the rows of {@link #collectAddresses}. */
    private List<SegmentScan> readRows(List<Candidates> found, Set<Long> excludedFirstRowIds) {
        long[] addresses = collectAddresses(found, excludedFirstRowIds);
        Candidates first = found.getFirst();
        return found.size() == 1 && IntStream.range(0, addresses.length).allMatch(first.rows::isComplete)
                ? decodeRows(first, addresses)
                : selector.readAddresses(addresses);
    }

    /** Restores the columns that the entries have, and reads only the others from the table. */
    private List<SegmentScan> decodeRows(Candidates candidates, long[] addresses) {
        Long2IntMap entryIndexesByAddress = new Long2IntOpenHashMap(addresses.length);
        for (int index = 0; index < addresses.length; index++) {
            entryIndexesByAddress.put(addresses[index], index);
        }
        IndexAccess access = candidates.search.access();
        List<ColumnDefinition> columns =
                selector.valueUses().stream().map(ColumnUse::column).toList();
        List<ColumnUse> otherUses = selector.valueUses().stream()
                .filter(use -> !access.hasColumn(use.column()))
                .toList();
        List<TableCache.SegmentRows> found = selector.groupAddresses(addresses);
        Iterator<TableCache.SegmentRows> otherValues =
                (otherUses.isEmpty() ? found : selector.readRows(found, otherUses)).iterator();
        List<SegmentScan> segments = new ArrayList<>();
        for (TableCache.SegmentRows rows : found) {
            int[] entryIndexes = rows.positions()
                    .intStream()
                    .map(position -> entryIndexesByAddress.get(rows.reader().getRowAddress(position)))
                    .toArray();
            TableCache.SegmentRows read = otherValues.next();
            List<ColumnVector> values = columns.stream()
                    .map(column -> !access.hasColumn(column)
                            ? read.reader()
                                    .getValues(column)
                                    .readValues(read.positions().elements(), entryIndexes.length)
                            : access.findField(column) < 0
                                    ? Objects.requireNonNull(access.findFixedValue(column))
                                            .gather(new int[entryIndexes.length], entryIndexes.length)
                                    : candidates.rows.decodeField(
                                            access.findField(column), column.type(), entryIndexes))
                    .toList();
            segments.add(selector.createScan(rows.replaceWithValues(columns, values)));
        }
        return segments;
    }
}
