package io.wharf.executor.local.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.IndexDefinition;
import io.wharf.data.ProjectionDefinition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Counts one table's costly scans that an index or a projection would have served. Thread-safe. */
public final class UnindexedScans {
    private static final int MAX_ENTRY_COUNT = 100;
    private static final Duration EXPIRY = Duration.ofHours(1);

    private record IndexKey(String method, List<IndexDefinition.Key> keys) {}

    /** The scans that {@code index} would serve. {@code rowCount} is that of their uncached files, or of the table for a projection. */
    private record Total(IndexDefinition index, long scanCount, long rowCount) {}

    private final Cache<IndexKey, Total> totals = Caffeine.newBuilder()
            .maximumSize(MAX_ENTRY_COUNT)
            .expireAfterWrite(EXPIRY)
            .executor(Runnable::run)
            .build();

    /** Records a scan that had an equality, no stored index for it, and files that exceed the free cache. */
    public void recordScan(List<ColumnDefinition> indexColumns, long rowCount) {
        List<Integer> columnIds =
                indexColumns.stream().map(ColumnDefinition::id).toList();
        if (!columnIds.isEmpty()) {
            recordScan(
                    IndexDefinition.createForColumns("", IndexDefinition.Kind.PLAIN, columnIds, List.of(), false),
                    rowCount);
        }
    }

    /** {@code index} has no expressions. Projections with equal keys become one. */
    public void recordScan(IndexDefinition index, long rowCount) {
        totals.asMap()
                .merge(
                        new IndexKey(index.method(), index.keys()),
                        new Total(index, 1, rowCount),
                        (total, _) -> new Total(
                                mergeIndexes(total.index, index), total.scanCount + 1, total.rowCount + rowCount));
    }

    private static IndexDefinition mergeIndexes(IndexDefinition first, IndexDefinition second) {
        if (first.projection() == null || second.projection() == null) {
            return first;
        }
        return new IndexDefinition(
                        "",
                        first.method(),
                        first.keys(),
                        mergeLists(first.includedColumnIds(), second.includedColumnIds()),
                        null,
                        List.of())
                .withProjection(
                        new ProjectionDefinition(
                                mergeLists(
                                                first.projection().groupings(),
                                                second.projection().groupings())
                                        .stream()
                                        .limit(ProjectionDefinition.MAX_GROUPING_COUNT)
                                        .toList(),
                                mergeLists(
                                                first.projection().measures(),
                                                second.projection().measures())
                                        .stream()
                                        .limit(ProjectionDefinition.MAX_MEASURE_COUNT)
                                        .toList(),
                                0),
                        mergeLists(first.columnIds(), second.columnIds()));
    }

    private static <T> List<T> mergeLists(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).distinct().toList();
    }

    /** Returns a row for each recurring scan, from which the engine derives {@code wharf_index_advice}. */
    Stream<Map<String, Object>> describeScans(long tableId) {
        return totals.asMap().values().stream()
                .filter(total -> total.scanCount > 1)
                .map(total -> Map.of(
                        "table_id",
                        tableId,
                        "index",
                        total.index,
                        "scan_count",
                        total.scanCount,
                        "scanned_rows",
                        total.rowCount));
    }
}
