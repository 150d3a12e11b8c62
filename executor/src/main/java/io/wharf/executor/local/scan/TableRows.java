package io.wharf.executor.local.scan;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.local.cache.SegmentReader;
import io.wharf.executor.local.column.StoredColumn;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.sql.plan.Symbol;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Rows of a table, held as positions in segments until a column is read. */
public final class TableRows extends Rows {
    /** Collects rows. It is not used after {@link #build}. */
    public static final class Builder {
        private final TableAccess access;
        private SegmentReader[] readers = new SegmentReader[0];
        private final IntArrayList positions = new IntArrayList();

        Builder(TableAccess access) {
            this.access = access;
        }

        public int getRowCount() {
            return positions.size();
        }

        @CanIgnoreReturnValue
        public Builder addRows(SegmentReader reader, IntArrayList segmentPositions) {
            int start = positions.size();
            positions.addAll(segmentPositions);
            readers = ObjectArrays.grow(readers, positions.size(), start);
            Arrays.fill(readers, start, positions.size(), reader);
            return this;
        }

        @CanIgnoreReturnValue
        public Builder addRows(TableRows rows) {
            int start = positions.size();
            positions.addElements(start, rows.positions, 0, rows.getRowCount());
            readers = ObjectArrays.grow(readers, positions.size(), start);
            System.arraycopy(rows.readers, 0, readers, start, rows.getRowCount());
            return this;
        }

        public TableRows build() {
            return new TableRows(access, readers, positions.elements(), positions.size());
        }
    }

    private final TableAccess access;
    private final SegmentReader[] readers;
    private final int[] positions;

    private TableRows(TableAccess access, SegmentReader[] readers, int[] positions, int rowCount) {
        super(rowCount);
        this.access = access;
        this.readers = readers;
        this.positions = positions;
    }

    /** Returns a copy of each row's position in its segment. */
    public IntArrayList copyPositions() {
        return new IntArrayList(positions, 0, getRowCount());
    }

    @Override
    public TableRows selectRows(int[] indexes, int count) {
        SegmentReader[] selectedReaders = new SegmentReader[count];
        int[] selectedPositions = new int[count];
        for (int index = 0; index < count; index++) {
            selectedReaders[index] = readers[indexes[index]];
            selectedPositions[index] = positions[indexes[index]];
        }
        return new TableRows(access, selectedReaders, selectedPositions, count);
    }

    @Override
    protected @Nullable ColumnVector computeColumn(Symbol symbol) {
        ColumnDefinition column = ScanColumns.findColumn(access.getScan(), symbol);
        if (column != null) {
            return column.type().getVectorKind() == VectorKind.LONG ? readLongColumn(column) : readColumn(column);
        }
        return symbol.equals(access.getScan().rowAddress()) ? computeAddresses() : null;
    }

    private ColumnVector readColumn(ColumnDefinition column) {
        VectorBuilder builder = new VectorBuilder(column.type(), getRowCount());
        for (int start = 0, end; start < getRowCount(); start = end) {
            end = findRunEnd(start);
            readers[start].getValues(column).appendValues(builder, positions, start, end);
        }
        return builder.build();
    }

    private ColumnVector readLongColumn(ColumnDefinition column) {
        long[] slots = new long[getRowCount()];
        boolean[] nulls = null;
        for (int start = 0, end; start < slots.length; start = end) {
            end = findRunEnd(start);
            StoredColumn values = readers[start].getValues(column);
            values.gatherSlots(positions, start, end, slots);
            for (int index = values.hasNulls() ? start : end; index < end; index++) {
                if (values.isNull(positions[index])) {
                    nulls = nulls == null ? new boolean[slots.length] : nulls;
                    nulls[index] = true;
                    slots[index] = 0;
                }
            }
        }
        return new LongVector(column.type(), slots.length, nulls, slots);
    }

    /** Returns the end of the consecutive rows that are in the same segment as row {@code start}. */
    @SuppressWarnings("ReferenceEquality") // A scan opens one reader for each segment.
    private int findRunEnd(int start) {
        int end = start + 1;
        while (end < getRowCount() && readers[end] == readers[start]) {
            end++;
        }
        return end;
    }

    private ColumnVector computeAddresses() {
        long[] addresses = new long[getRowCount()];
        for (int index = 0; index < addresses.length; index++) {
            addresses[index] = readers[index].getRowAddress(positions[index]);
        }
        return new LongVector(SqlType.BIGINT, addresses.length, null, addresses);
    }
}
