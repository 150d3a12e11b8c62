package io.wharf.executor.local.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.data.ColumnDefinition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Counts one table's scans that had an equality, no stored index for it, and files that exceed the free cache. Thread-safe. */
public final class UnindexedScans {
    private static final int MAX_ENTRY_COUNT = 100;
    private static final Duration EXPIRY = Duration.ofHours(1);

    /** The scans that an index on {@code columnIds} would serve. {@code rowCount} is that of their uncached files. */
    private record Total(List<Integer> columnIds, long scanCount, long rowCount) {}

    private final Cache<List<Integer>, Total> totals = Caffeine.newBuilder()
            .maximumSize(MAX_ENTRY_COUNT)
            .expireAfterWrite(EXPIRY)
            .executor(Runnable::run)
            .build();

    public void recordScan(List<ColumnDefinition> indexColumns, long rowCount) {
        List<Integer> columnIds =
                indexColumns.stream().map(ColumnDefinition::id).toList();
        if (!columnIds.isEmpty()) {
            totals.asMap()
                    .merge(
                            columnIds,
                            new Total(columnIds, 1, rowCount),
                            (total, _) -> new Total(columnIds, total.scanCount + 1, total.rowCount + rowCount));
        }
    }

    /** Returns a row for each recurring scan, from which the engine derives {@code wharf_index_advice}. */
    Stream<Map<String, Object>> describeScans(long tableId) {
        return totals.asMap().values().stream()
                .filter(total -> total.scanCount > 1)
                .map(total -> Map.of(
                        "table_id",
                        tableId,
                        "column_ids",
                        total.columnIds,
                        "scan_count",
                        total.scanCount,
                        "scanned_rows",
                        total.rowCount));
    }
}
