package io.wharf.executor.bulk;

import com.google.common.base.Strings;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import io.wharf.table.MemoryRows;
import io.wharf.table.RowReader;
import io.wharf.table.Segment;
import io.wharf.table.SegmentData;
import io.wharf.table.partial.RowSizes;
import java.util.List;

/** Reads the outputs of a table scan at chosen positions of a segment. */
record SegmentColumns(Plan.TableScan scan, DataFileCache files) {
    private static final int MAX_READ_BYTES = 4 << 20;

    /** Returns whether reading a few rows of any of {@code segments} is cheap. */
    static boolean allowRandomAccess(List<Segment> segments) {
        return segments.stream().allMatch(segment -> !(segment.data() instanceof DataFile file) || file.isPaged());
    }

    /** Returns how many rows of {@code segment} one call of {@link #readRows} should read at most. */
    int computeMaxRowCount(SegmentData segment, List<Symbol> symbols) {
        if (segment.inheritsAnyColumn(listColumns(symbols))) {
            return RowSizes.computeMaxRowCount(segment, listColumns(symbols));
        }
        long rowBytes = 0;
        for (ColumnDefinition column : listColumns(symbols)) {
            rowBytes += switch (segment) {
                case DataFile file -> file.estimateLargeValueBytes(column);
                // The stored columns of a chunk are bounded by its size.
                case MemoryRows rows ->
                    rows.storesColumn(column)
                            ? 0
                            : Strings.nullToEmpty(column.missingValueText()).length();
            };
        }
        return (int) Math.max(1, MAX_READ_BYTES / Math.max(1, rowBytes));
    }

    private List<ColumnDefinition> listColumns(List<Symbol> symbols) {
        return symbols.stream()
                .map(symbol -> scan.table().columns().get(scan.columns().indexOf(symbol)))
                .toList();
    }

    /** {@code symbols} are columns of the scan, and {@code positions} ascend. */
    RowBatch readRows(SegmentData segment, List<Symbol> symbols, int[] positions) {
        List<ColumnDefinition> columns = listColumns(symbols);
        return switch (segment) {
            case DataFile file when !columns.isEmpty() -> files.readRows(file, columns, positions);
            case DataFile _ -> new RowBatch(List.of(), positions.length);
            case MemoryRows rows -> RowReader.readPositions(rows, columns, positions);
        };
    }
}
