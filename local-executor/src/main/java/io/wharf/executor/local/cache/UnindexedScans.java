package io.wharf.executor.local.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.IndexDefinition;
import io.wharf.data.ProjectionDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.table.RowReader;
import io.wharf.table.Segment;
import io.wharf.table.SegmentData;
import io.wharf.table.TableSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Counts one table's costly scans that an index or a projection would have served. Thread-safe. */
public final class UnindexedScans {
    private static final int MAX_ENTRY_COUNT = 100;
    private static final Duration EXPIRY = Duration.ofHours(1);

    private static final int SAMPLED_SEGMENT_COUNT = 4;
    private static final int SAMPLED_ROWS_PER_SEGMENT = 1024;

    /** A column with no more distinct values in the sample is a group instead of a key. */
    private static final int MAX_FEW_VALUE_COUNT = 600;

    /** The values of a column that is mostly NULL must also repeat this often. */
    private static final int MIN_REPETITION_COUNT = 3;

    private record IndexKey(String method, List<IndexDefinition.Key> keys) {}

    /** The scans that {@code index} would serve. {@code rowCount} is that of their uncached files, or of the table for a projection. */
    private record Total(IndexDefinition index, long scanCount, long rowCount) {}

    private final Cache<IndexKey, Total> totals = Caffeine.newBuilder()
            .maximumSize(MAX_ENTRY_COUNT)
            .expireAfterWrite(EXPIRY)
            .executor(Runnable::run)
            .build();

    private final Cache<ColumnDefinition, Integer> sampledValueCounts = Caffeine.newBuilder()
            .expireAfterWrite(EXPIRY)
            .executor(Runnable::run)
            .build();

    /** Returns whether {@code column} probably has at most a few hundred values. It may read a sample of {@code table}. */
    public boolean hasFewValues(TableSnapshot table, ColumnDefinition column) {
        Integer valueCount = sampledValueCounts.getIfPresent(column);
        if (valueCount == null) {
            valueCount = countSampledValues(table.getSegments(), column);
            sampledValueCounts.put(column, valueCount);
        }
        return valueCount <= MAX_FEW_VALUE_COUNT;
    }

    private static int countSampledValues(List<Segment> segments, ColumnDefinition column) {
        GroupTable values = new GroupTable(List.of(column.type()));
        long valueCount = 0;
        // The last segments are small, and hold the newest updates.
        for (int sample = 0; sample < SAMPLED_SEGMENT_COUNT; sample++) {
            SegmentData data = segments.get(segments.size() / SAMPLED_SEGMENT_COUNT * sample)
                    .data();
            if (data.estimateLargeValueBytes(column) > 0) {
                return Integer.MAX_VALUE;
            }
            int start = data.getRowCount() / SAMPLED_SEGMENT_COUNT * sample;
            int[] positions = IntStream.range(start, Math.min(data.getRowCount(), start + SAMPLED_ROWS_PER_SEGMENT))
                    .toArray();
            RowBatch rows = RowReader.readPositions(data, List.of(column), positions);
            values.addGroups(rows);
            valueCount += IntStream.range(0, rows.rowCount())
                    .filter(row -> !rows.getColumn(0).isNull(row))
                    .count();
        }
        return valueCount >= (long) MIN_REPETITION_COUNT * values.getGroupCount()
                ? values.getGroupCount()
                : Integer.MAX_VALUE;
    }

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

    /** Projections with equal keys become one. */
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
                                limitGroupings(mergeLists(
                                        first.projection().groupings(),
                                        second.projection().groupings())),
                                mergeLists(
                                                first.projection().measures(),
                                                second.projection().measures())
                                        .stream()
                                        .limit(ProjectionDefinition.MAX_MEASURE_COUNT)
                                        .toList(),
                                0),
                        mergeLists(first.columnIds(), second.columnIds()));
    }

    /** Removes the groupings that another includes, and then the last ones, as far as there are too many. */
    private static List<List<IndexDefinition.Key>> limitGroupings(List<List<IndexDefinition.Key>> groupings) {
        List<List<IndexDefinition.Key>> kept = new ArrayList<>(groupings);
        while (kept.size() > ProjectionDefinition.MAX_GROUPING_COUNT) {
            kept.remove(kept.reversed().stream()
                    .filter(grouping -> kept.stream()
                            .anyMatch(other -> other.size() > grouping.size() && other.containsAll(grouping)))
                    .findFirst()
                    .orElse(kept.getLast()));
        }
        return kept;
    }

    /** Returns whether {@code other} is a projection that searches by the keys of the B-tree {@code index}, and so probably serves its scans. */
    private static boolean replacesIndex(IndexDefinition other, IndexDefinition index) {
        return index.projection() == null
                && other.projection() != null
                && Stream.concat(Stream.of(List.<IndexDefinition.Key>of()), other.projection().groupings().stream())
                        .anyMatch(grouping -> mergeLists(other.keys(), grouping).containsAll(index.keys()));
    }

    private static <T> List<T> mergeLists(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).distinct().toList();
    }

    /** Returns a row for each recurring scan, from which the engine derives {@code wharf_index_advice}. */
    Stream<Map<String, Object>> describeScans(long tableId) {
        return totals.asMap().values().stream()
                .filter(total -> total.scanCount > 1
                        && totals.asMap().values().stream()
                                .noneMatch(other ->
                                        other.scanCount >= total.scanCount && replacesIndex(other.index, total.index)))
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
