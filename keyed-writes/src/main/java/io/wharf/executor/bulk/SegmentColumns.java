package io.wharf.executor.bulk;

import com.google.common.base.Strings;
import io.wharf.common.memory.MemoryPool;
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
import io.wharf.table.TableSnapshot;
import io.wharf.table.partial.RowSizes;
import io.wharf.table.partial.SliceSizer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** Reads the outputs of a table scan at chosen positions of a segment. */
record SegmentColumns(Plan.TableScan scan, DataFileCache files) {
    /** The rows at the entries of some positions from {@code startIndex}. */
    record RowSlice(int startIndex, RowBatch rows) {
        /** Returns this slice's part of {@code entries}, which has one for each of the positions. */
        int[] selectEntries(int[] entries) {
            return Arrays.copyOfRange(entries, startIndex, startIndex + rows.rowCount());
        }
    }

    private static final int MAX_CHECKED_SEGMENT_COUNT = 1024;
    private static final int MAX_READ_BYTES = 4 << 20;

    /** Bounds the fixed-length values of a read of very many columns. */
    private static final long MAX_WIDE_READ_BYTES = MemoryPool.HEAP.getHeapBytes() / 64;

    /** Returns whether reading a few rows of {@code segments} is cheap. Of very many, it checks a sample. */
    static boolean allowRandomAccess(List<Segment> segments) {
        int interval = Math.max(1, Math.ceilDiv(segments.size(), MAX_CHECKED_SEGMENT_COUNT));
        return IntStream.iterate(0, index -> index < segments.size(), index -> index + interval)
                .allMatch(index -> !(segments.get(index).data() instanceof DataFile file) || file.isPaged());
    }

    /** Returns how many rows of {@code segment} one call of {@link #readSlices} should read at most. */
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
        long fixedBytes = (long) Long.BYTES * Math.max(1, symbols.size());
        return (int) Math.max(1, Math.min(MAX_READ_BYTES / Math.max(1, rowBytes), MAX_WIDE_READ_BYTES / fixedBytes));
    }

    List<ColumnDefinition> listColumns(List<Symbol> symbols) {
        return symbols.stream()
                .map(symbol -> scan.table().columns().get(scan.columns().indexOf(symbol)))
                .toList();
    }

    /** Yields several slices only if the rows are much larger than estimated. {@code symbols} are columns of the scan, and {@code positions} ascend. */
    Iterator<RowSlice> readSlices(SegmentData segment, List<Symbol> symbols, int[] positions) {
        List<ColumnDefinition> columns = listColumns(symbols);
        return SliceSizer.iterateSlices(
                positions.length,
                positions.length,
                (start, end) ->
                        new RowSlice(start, readRows(segment, columns, Arrays.copyOfRange(positions, start, end))));
    }

    /** Like the other overload, for the ascending {@code addresses} in any segments of {@code table}. */
    Iterator<RowSlice> readSlices(TableSnapshot table, List<Symbol> symbols, long[] addresses) {
        List<ColumnDefinition> columns = listColumns(symbols);
        return SliceSizer.iterateSlices(
                addresses.length,
                addresses.length,
                (start, end) -> new RowSlice(
                        start,
                        RowReader.readAddresses(
                                table, columns, Arrays.copyOfRange(addresses, start, end), this::readRows)));
    }

    private RowBatch readRows(SegmentData segment, List<ColumnDefinition> columns, int[] positions) {
        return switch (segment) {
            case DataFile file when !columns.isEmpty() -> files.readRows(file, columns, positions);
            case DataFile _ -> new RowBatch(List.of(), positions.length);
            case MemoryRows rows -> RowReader.readPositions(rows, columns, positions);
        };
    }
}
