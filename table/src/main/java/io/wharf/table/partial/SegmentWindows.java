package io.wharf.table.partial;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.MemoryRows;
import io.wharf.table.Segment;
import io.wharf.table.SegmentData;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.SegmentRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Presents partial segments as in-memory segments of bounded size, to a scan that cannot read base rows. It holds the rows of one
 * window, and is fastest if the scan reads them in order. One thread at a time uses it.
 */
public final class SegmentWindows implements AutoCloseable {
    private final List<ColumnDefinition> columns;

    private @Nullable RowStream stream;

    /** The last window that {@link #stream} returned, with its rows. */
    private @Nullable Position position;

    private record Position(SegmentData segment, int endRow, RowBatch rows) {}

    public SegmentWindows(List<ColumnDefinition> columns) {
        this.columns = columns;
    }

    /** Returns {@code segments} with windows in place of those that inherit a column, except for chunks that fit one window. */
    public List<Segment> splitSegments(List<Segment> segments) {
        List<Segment> result = new ArrayList<>(segments.size());
        for (Segment segment : segments) {
            SegmentData data = segment.data();
            int windowRowCount =
                    data.inheritsAnyColumn(columns) ? PartialRowStream.computeBatchRowCount(data, columns) : 0;
            if (windowRowCount == 0 || (data instanceof MemoryRows && data.getRowCount() <= windowRowCount)) {
                result.add(segment);
                continue;
            }
            for (int start = 0; start < data.getRowCount(); start += windowRowCount) {
                int rowCount = Math.min(windowRowCount, data.getRowCount() - start);
                result.add(new Segment(
                        new Window(data, start, rowCount),
                        ((PagedMask) segment.deletions()).sliceMask(start, rowCount)));
            }
        }
        return result;
    }

    private RowBatch readWindow(SegmentData segment, int endRow) {
        Position current = position;
        if (current == null || !current.segment.equals(segment) || current.endRow > endRow) {
            close();
            stream = ((SegmentRows) segment).readColumns(columns);
            current = new Position(segment, 0, new RowBatch(List.of(), 0));
        }
        // After a failure, the next read opens another stream.
        position = null;
        while (current.endRow < endRow) {
            RowBatch rows =
                    Objects.requireNonNull(Objects.requireNonNull(stream).readBatch());
            current = new Position(segment, current.endRow + rows.rowCount(), rows);
        }
        position = current;
        return current.rows;
    }

    @Override
    public void close() {
        position = null;
        if (stream != null) {
            stream.close();
            stream = null;
        }
    }

    private final class Window implements MemoryRows {
        private final SegmentData segment;
        private final int startRow;
        private final int rowCount;

        Window(SegmentData segment, int startRow, int rowCount) {
            this.segment = segment;
            this.startRow = startRow;
            this.rowCount = rowCount;
        }

        @Override
        public long getFirstRowId() {
            return segment.getFirstRowId() + startRow;
        }

        @Override
        public int getRowCount() {
            return rowCount;
        }

        @Override
        public Object getBufferIdentity() {
            return this;
        }

        @Override
        public boolean isSealed() {
            return true;
        }

        @Override
        public long getSizeBytes() {
            return (long) Long.BYTES * rowCount * columns.size();
        }

        @Override
        public ColumnVector getColumn(ColumnDefinition column) {
            return readWindow(segment, startRow + rowCount).getColumn(columns.indexOf(column));
        }
    }
}
