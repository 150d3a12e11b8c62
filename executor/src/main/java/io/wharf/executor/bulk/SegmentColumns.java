package io.wharf.executor.bulk;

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
import java.util.List;

/** Reads the outputs of a table scan at chosen positions of a segment. */
record SegmentColumns(Plan.TableScan scan, DataFileCache files) {
    /** Returns whether reading a few rows of any of {@code segments} is cheap. */
    static boolean allowRandomAccess(List<Segment> segments) {
        return segments.stream().allMatch(segment -> !(segment.data() instanceof DataFile file) || file.isPaged());
    }

    /** {@code symbols} are columns of the scan, and {@code positions} ascend. */
    RowBatch readRows(SegmentData segment, List<Symbol> symbols, int[] positions) {
        List<ColumnDefinition> columns = symbols.stream()
                .map(symbol -> scan.table().columns().get(scan.columns().indexOf(symbol)))
                .toList();
        return switch (segment) {
            case DataFile file when !columns.isEmpty() -> files.readRows(file, columns, positions);
            case DataFile _ -> new RowBatch(List.of(), positions.length);
            case MemoryRows rows -> RowReader.readPositions(rows, columns, positions);
        };
    }
}
