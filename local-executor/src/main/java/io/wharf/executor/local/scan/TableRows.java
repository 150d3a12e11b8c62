package io.wharf.executor.local.scan;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.AllocationBudget;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.local.cache.SegmentReader;
import io.wharf.executor.local.column.Prefetcher;
import io.wharf.executor.local.column.StoredColumn;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Symbol;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows of a table, held as positions in segments until a column is read. */
public final class TableRows extends Rows {
    /** Collects rows, whose positions must not change before {@link #build}. It is not used after that. */
    public static final class Builder {
        private final TableAccess access;
        private final List<SegmentReader> readers = new ArrayList<>();
        private final IntArrayList runEnds = new IntArrayList();
        private final List<Slice> slices = new ArrayList<>();
        private int rowCount;

        @SuppressWarnings("ArrayRecordComponent") // Slices are never compared.
        private record Slice(int[] positions, int start, int end) {}

        Builder(TableAccess access) {
            this.access = access;
        }

        public int getRowCount() {
            return rowCount;
        }

        @CanIgnoreReturnValue
        public Builder addRows(SegmentReader reader, IntArrayList segmentPositions) {
            SegmentReader gathered = reader.tryGatherPartialRows(access.getValueUses(), segmentPositions);
            int count = segmentPositions.size();
            if (gathered == null) {
                addRun(reader, segmentPositions.elements(), 0, count);
            } else {
                addRun(gathered, Vectors.createIndexes(count), 0, count);
            }
            return this;
        }

        @CanIgnoreReturnValue
        public Builder addRows(TableRows rows) {
            for (int run = 0; run < rows.readers.size(); run++) {
                addRun(rows.readers.get(run), rows.positions, rows.getRunStart(run), rows.runEnds[run]);
            }
            return this;
        }

        public TableRows build() {
            int[] positions = new int[rowCount];
            int nextIndex = 0;
            for (Slice slice : slices) {
                System.arraycopy(slice.positions, slice.start, positions, nextIndex, slice.end - slice.start);
                nextIndex += slice.end - slice.start;
            }
            return new TableRows(access, readers, runEnds.elements(), positions, rowCount);
        }

        @SuppressWarnings("ReferenceEquality") // A scan opens one reader for each segment.
        private void addRun(SegmentReader reader, int[] source, int start, int end) {
            if (start == end) {
                return;
            }
            slices.add(new Slice(source, start, end));
            rowCount += end - start;
            if (!readers.isEmpty() && readers.getLast() == reader) {
                runEnds.set(runEnds.size() - 1, rowCount);
            } else {
                readers.add(reader);
                runEnds.add(rowCount);
            }
        }
    }

    private final TableAccess access;

    /** The segment of each run of consecutive rows. */
    private final List<SegmentReader> readers;

    private final int[] runEnds;
    private final int[] positions;

    private TableRows(TableAccess access, List<SegmentReader> readers, int[] runEnds, int[] positions, int rowCount) {
        super(rowCount);
        this.access = access;
        this.readers = readers;
        this.runEnds = runEnds;
        this.positions = positions;
    }

    @Override
    public TableRows selectRows(int[] indexes, int count) {
        List<SegmentReader> selectedReaders = new ArrayList<>();
        IntArrayList selectedEnds = new IntArrayList();
        int[] selectedPositions = new int[count];
        for (int index = 0; index < count; ) {
            int found = Arrays.binarySearch(runEnds, 0, readers.size(), indexes[index]);
            int run = found < 0 ? -found - 1 : found + 1;
            int start = getRunStart(run);
            int end = runEnds[run];
            int[] source = positions;
            for (; index < count && indexes[index] >= start && indexes[index] < end; index++) {
                selectedPositions[index] = source[indexes[index]];
            }
            selectedReaders.add(readers.get(run));
            selectedEnds.add(index);
        }
        return new TableRows(access, selectedReaders, selectedEnds.elements(), selectedPositions, count);
    }

    @Override
    protected @Nullable ColumnVector computeColumn(Symbol symbol) {
        ColumnDefinition column = ScanColumns.findColumn(access.getScan(), symbol);
        if (column != null) {
            return column.type().getVectorKind() == VectorKind.LONG ? readLongColumn(column) : readColumn(column);
        }
        return symbol.equals(access.getScan().rowAddress()) ? computeAddresses() : null;
    }

    @Override
    public long @Nullable [] findValueIds(Symbol symbol) {
        ColumnDefinition column = ScanColumns.findColumn(access.getScan(), symbol);
        if (column == null || column.type().getVectorKind() == VectorKind.LONG) {
            return super.findValueIds(symbol);
        }
        long[] ids = allocateSlots();
        long nextId = 0;
        StoredColumn[] values = openColumn(column);
        for (int run = 0; run < values.length; run++) {
            nextId = values[run].gatherValueIds(positions, getRunStart(run), runEnds[run], nextId, ids);
        }
        return ids;
    }

    private ColumnVector readColumn(ColumnDefinition column) {
        VectorBuilder builder = new VectorBuilder(column.type(), getRowCount());
        StoredColumn[] values = openColumn(column);
        for (int run = 0; run < values.length; run++) {
            values[run].appendValues(builder, positions, getRunStart(run), runEnds[run]);
        }
        return builder.build();
    }

    private ColumnVector readLongColumn(ColumnDefinition column) {
        long[] slots = allocateSlots();
        boolean[] nulls = null;
        StoredColumn[] runValues = openColumn(column);
        for (int run = 0; run < readers.size(); run++) {
            int start = getRunStart(run);
            int end = runEnds[run];
            StoredColumn values = runValues[run];
            values.gatherSlots(positions, start, end, slots);
            for (int index = values.hasNulls() ? start : end; index < end; index += Long.SIZE) {
                for (long flags = values.matchNulls(positions, index, Math.min(end, index + Long.SIZE));
                        flags != 0;
                        flags &= flags - 1) {
                    int nullIndex = index + Long.numberOfTrailingZeros(flags);
                    nulls = nulls == null ? new boolean[slots.length] : nulls;
                    nulls[nullIndex] = true;
                    slots[nullIndex] = 0;
                }
            }
        }
        return new LongVector(column.type(), slots.length, nulls, slots);
    }

    /** Returns {@code column} in the segment of each run, and prefetches the first value of each. */
    private StoredColumn[] openColumn(ColumnDefinition column) {
        StoredColumn[] values = new StoredColumn[readers.size()];
        for (int run = 0; run < values.length; run++) {
            values[run] = readers.get(run).getValues(column);
        }
        if (values.length >= Prefetcher.MIN_SEGMENT_COUNT) {
            Prefetcher prefetcher = new Prefetcher();
            for (int run = 0; run < values.length; run++) {
                values[run].prefetchValue(positions[getRunStart(run)], prefetcher);
            }
            prefetcher.loadAddresses();
        }
        return values;
    }

    /** The row budget does not bound the number of columns, so each is charged like one of a {@link VectorBuilder}. */
    private long[] allocateSlots() {
        AllocationBudget.chargeBytes((long) Long.BYTES * getRowCount(), getRowCount());
        return new long[getRowCount()];
    }

    private int getRunStart(int run) {
        return run == 0 ? 0 : runEnds[run - 1];
    }

    private ColumnVector computeAddresses() {
        long[] addresses = allocateSlots();
        for (int run = 0; run < readers.size(); run++) {
            for (int index = getRunStart(run); index < runEnds[run]; index++) {
                addresses[index] = readers.get(run).getRowAddress(positions[index]);
            }
        }
        return new LongVector(SqlType.BIGINT, addresses.length, null, addresses);
    }
}
