package io.wharf.table.partial;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.ColumnLists;
import io.wharf.table.DataFile;
import io.wharf.table.MemoryRows;
import io.wharf.table.Segment;
import io.wharf.table.SegmentData;
import io.wharf.table.partial.PartialRowStream.Slice;
import io.wharf.table.state.PagedMask;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Presents partial segments as in-memory segments of bounded size, to one scan that cannot read base rows. It is fastest if the scan
 * reads those windows in order. One thread at a time uses it.
 */
public final class SegmentWindows implements AutoCloseable {
    private final List<ColumnDefinition> columns;
    private final List<Segment> segments;
    private final List<Slice> slices = new ArrayList<>(0);

    private @Nullable RowStream stream;

    /** The last rows of {@link #stream}, which are the slice at {@link #sliceIndex}. */
    private @Nullable RowBatch rows;

    private int sliceIndex;

    public SegmentWindows(List<Segment> tableSegments, List<ColumnDefinition> columns) {
        this.columns = columns;
        segments = new ArrayList<>(tableSegments.size());
        IdentityHashMap<SegmentData, RowSizes> sizesBySegment = RowSizes.measureSegments(
                tableSegments.stream()
                        .map(Segment::data)
                        .filter(data -> data.inheritsAnyColumn(columns))
                        .toList(),
                columns);
        for (Segment segment : tableSegments) {
            RowSizes sizes = sizesBySegment.get(segment.data());
            List<Slice> ownSlices = sizes == null ? List.of() : sizes.listSlices(segment.data());
            // A chunk keeps the columns that it resolves.
            if (ownSlices.size() <= (segment.data() instanceof MemoryRows ? 1 : 0)) {
                segments.add(segment);
                continue;
            }
            for (Slice slice : ownSlices) {
                segments.add(new Segment(
                        new Window(slices.size()),
                        ((PagedMask) segment.deletions()).sliceMask(slice.startPosition(), slice.rowCount())));
                slices.add(slice);
            }
        }
    }

    /** Returns the table's segments, with windows in place of those that need them. */
    public List<Segment> getSegments() {
        return segments;
    }

    private RowBatch readWindow(int index) {
        if (rows != null && index == sliceIndex) {
            return rows;
        }
        if (stream == null || rows == null || index != sliceIndex + 1) {
            close();
            stream = new PartialRowStream(slices.subList(index, slices.size()), columns);
        }
        // After a failure, the next read opens another stream.
        rows = null;
        sliceIndex = index;
        List<RowBatch> batches = new ArrayList<>();
        for (int rowCount = 0;
                rowCount < slices.get(index).rowCount();
                rowCount += batches.getLast().rowCount()) {
            batches.add(Objects.requireNonNull(stream.readBatch()));
        }
        rows = RowBatch.concatenate(ColumnLists.listColumnTypes(columns), batches);
        return rows;
    }

    @Override
    public void close() {
        rows = null;
        if (stream != null) {
            stream.close();
            stream = null;
        }
    }

    private final class Window implements MemoryRows {
        private final int index;

        Window(int index) {
            this.index = index;
        }

        @Override
        public long getFirstRowId() {
            return slices.get(index).segment().getFirstRowId()
                    + slices.get(index).startPosition();
        }

        @Override
        public int getRowCount() {
            return slices.get(index).rowCount();
        }

        @Override
        public Object getBufferIdentity() {
            // The first windows of one file are prefixes of each other, so later scans can use a cached copy.
            Slice slice = slices.get(index);
            return slice.startPosition() == 0 && slice.segment() instanceof DataFile ? slice.segment() : this;
        }

        @Override
        public boolean isSealed() {
            return true;
        }

        @Override
        public long getSizeBytes() {
            return (long) Long.BYTES * getRowCount() * columns.size();
        }

        @Override
        public ColumnVector getColumn(ColumnDefinition column) {
            return readWindow(index).getColumn(columns.indexOf(column));
        }
    }
}
