package io.wharf.executor.local.scan;

import com.google.common.collect.Lists;
import io.wharf.common.Cancellation;
import io.wharf.common.cost.ReadCosts;
import io.wharf.data.ColumnDefinition;
import io.wharf.executor.local.cache.ColdFile;
import io.wharf.executor.local.cache.ColumnUse;
import io.wharf.executor.local.cache.SegmentReader;
import io.wharf.executor.local.cache.TableCache;
import io.wharf.executor.local.cache.TableCache.SegmentRows;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.table.parquet.ParquetWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One execution of a scan of {@code readers}, among which {@code coldFiles} lack some of {@code uses}. It chooses how to read those. */
record ColdScan(
        SegmentSelector selector,
        List<SegmentReader> readers,
        List<ColdFile> coldFiles,
        List<ColumnUse> uses,
        ScanBounds bounds,
        boolean hasStoredIndex) {
    /** The general executor filters more bytes faster. */
    private static final long MAX_FILTERED_BYTES = 12 << 20;

    /** Bounds the footers that are fetched for the bounds of pages. */
    private static final int MAX_FILTERED_FILE_COUNT = 64;

    /** Ranks the read of a footer among the loads. */
    private static final long FOOTER_BYTES = 16 << 10;

    /** Returns null unless {@code indexes} leave few rows. */
    @Nullable
    BoundScan trySearchIndexes(StoredIndexSelector indexes, @Nullable FirstRowConsumer firstRows) {
        BoundScan scan = indexes.trySelectRows(countColdRows(), firstRows);
        if (scan != null) {
            recordCost(ReadCosts.INDEX_SEARCH_NANOS, indexes.getReadRowCount());
        }
        return scan;
    }

    /** Loads the files, or filters their pages. Only a load into free capacity comes first. Throws {@link FallbackException} if both cost too much. */
    BoundScan readFiles() {
        boolean prefersLoad = selector.cache().hasFreeCapacity(coldFiles, uses);
        BoundScan scan = prefersLoad ? null : tryFilterPages();
        if (!prefersLoad && !hasStoredIndex) {
            selector.cache().getUnindexedScans().recordScan(listIndexColumns(), countColdRows());
        }
        if (scan != null) {
            return scan;
        }
        try {
            selector.cache().admitScan(selector.table(), readers, uses, getCancellation());
        } catch (FallbackException refusal) {
            scan = prefersLoad ? tryFilterPages() : null;
            if (scan == null) {
                throw refusal;
            }
            return scan;
        }
        return selector.selectByIndexes(readers, bounds.probes());
    }

    private @Nullable BoundScan tryFilterPages() {
        if ((bounds.ranges().isEmpty() && bounds.probes().stream().noneMatch(IndexProbe.Keys.class::isInstance))
                || coldFiles.size() > MAX_FILTERED_FILE_COUNT
                || !coldFiles.stream().allMatch(ColdFile::isPaged)
                || bounds.probes().stream()
                        .anyMatch(probe -> probe instanceof IndexProbe.Range range && range.sample() != null)) {
            return null;
        }
        TableCache cache = selector.cache();
        List<PageFilter> filters = cache.runPageReads(
                coldFiles, coldFiles.size() * FOOTER_BYTES, file -> new PageFilter(file, bounds), getCancellation());
        long filteredBytes =
                filters.stream().mapToLong(PageFilter::estimateReadBytes).sum();
        if (filteredBytes > MAX_FILTERED_BYTES) {
            return null;
        }
        AtomicLong remainingCount = new AtomicLong(selector.getMaxGatheredRowCount());
        List<SegmentRows> found = cache.runPageReads(
                filters, filteredBytes, filter -> filter.findRows(remainingCount), getCancellation());
        if (remainingCount.get() < 0) {
            return null;
        }
        List<SegmentScan> gathered = selector
                .readRows(
                        found.stream()
                                .filter(rows -> !rows.positions().isEmpty())
                                .toList(),
                        selector.valueUses())
                .stream()
                .map(selector::createScan)
                .toList();
        recordCost(
                ReadCosts.estimateLoadNanos(filteredBytes) + coldFiles.size() * ReadCosts.SCANNED_PAGE_NANOS,
                selector.getMaxGatheredRowCount() - remainingCount.get());
        Set<SegmentReader> coldReaders =
                coldFiles.stream().map(ColdFile::reader).collect(Collectors.toSet());
        return selector.selectByIndexes(
                        readers.stream()
                                .filter(reader -> !coldReaders.contains(reader))
                                .toList(),
                        bounds.probes())
                .addSegments(gathered);
    }

    /** Returns the keys of an index for this scan: the columns with equalities, and then one with a range. Without an equality, there are none. */
    private List<ColumnDefinition> listIndexColumns() {
        List<ColumnDefinition> columns = bounds.probes().stream()
                .flatMap(probe ->
                        probe instanceof IndexProbe.Keys keys ? keys.filter().columns().stream() : Stream.empty())
                .distinct()
                .sorted(Comparator.comparingInt(ColumnDefinition::id))
                .toList();
        return columns.isEmpty()
                ? columns
                : Stream.concat(
                                columns.stream(),
                                bounds.ranges().stream()
                                        .map(ColumnRange::column)
                                        .filter(column -> !columns.contains(column))
                                        .limit(1))
                        .toList();
    }

    private void recordCost(long searchNanos, long foundRowCount) {
        long pageCount = Math.min(foundRowCount, Math.ceilDiv(countColdRows(), ParquetWriter.SHORT_PAGE_ROW_COUNT));
        selector.cache()
                .recordColdScan(
                        coldFiles,
                        uses,
                        searchNanos + pageCount * uses.size() * ReadCosts.SCANNED_PAGE_NANOS,
                        hasStoredIndex);
    }

    private long countColdRows() {
        return SegmentSelector.countRows(Lists.transform(coldFiles, ColdFile::reader));
    }

    private Cancellation getCancellation() {
        return selector.execution().getContext().cancellation();
    }
}
