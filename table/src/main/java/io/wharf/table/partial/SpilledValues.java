package io.wharf.table.partial;

import com.google.common.collect.AbstractIterator;
import io.wharf.common.AllocationBudget;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.SegmentData;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A selection of spilled partial rows. It retains no values: each read decodes its columns, one page at a time. */
final class SpilledValues implements StoredValues {
    /** The objects of a {@link ColumnSet}, without its ids. */
    private static final long COLUMN_SET_BYTES = 128;

    private final SpilledPartialRows rows;
    private final int[] positions;

    /** The row indexes in the order of their positions, in which each page is decoded once. */
    private final int[] sortedRowIndexes;

    private final SegmentData[] bases;
    private final int[] basePositions;
    private final ColumnSet[] columnSets;

    /** {@code positions} are in any order, and may repeat. */
    SpilledValues(SpilledPartialRows rows, int[] positions) {
        this.rows = rows;
        this.positions = positions;
        AllocationBudget.chargeBytes(5L * Integer.BYTES * positions.length, positions.length);
        sortedRowIndexes = Indexes.createRange(0, positions.length);
        IntArrays.stableSort(sortedRowIndexes, (first, second) -> Integer.compare(positions[first], positions[second]));
        bases = new SegmentData[positions.length];
        basePositions = new int[positions.length];
        columnSets = new ColumnSet[positions.length];
        ColumnSet previousColumns = ColumnSet.EMPTY;
        for (int rowIndex : sortedRowIndexes) {
            PartialRow row = rows.readRow(positions[rowIndex]);
            bases[rowIndex] = row.base();
            basePositions[rowIndex] = row.basePosition();
            if (!Arrays.equals(previousColumns.getIds(), row.columns().getIds())) {
                previousColumns = row.columns();
                AllocationBudget.chargeBytes(COLUMN_SET_BYTES + (long) Integer.BYTES * row.values().length, 1);
            }
            columnSets[rowIndex] = previousColumns;
        }
    }

    @Override
    public int getRowCount() {
        return positions.length;
    }

    @Override
    public SegmentData getBase(int rowIndex) {
        return bases[rowIndex];
    }

    @Override
    public int getBasePosition(int rowIndex) {
        return basePositions[rowIndex];
    }

    @Override
    public boolean storesValue(int rowIndex, int columnId) {
        return columnSets[rowIndex].containsId(columnId);
    }

    @Override
    public RowBatch readValues(List<ColumnDefinition> columns) {
        if (columns.isEmpty()) {
            return new RowBatch(List.of(), positions.length);
        }
        RowBatch values = InMemory.buildValues(iterateSortedRows(columns), positions.length, columns);
        if (IntStream.range(0, positions.length).allMatch(rank -> sortedRowIndexes[rank] == rank)) {
            return values;
        }
        int[] ranks = new int[positions.length];
        for (int rank = 0; rank < ranks.length; rank++) {
            ranks[sortedRowIndexes[rank]] = rank;
        }
        return values.gather(ranks, ranks.length);
    }

    private Iterator<PartialRow> iterateSortedRows(List<ColumnDefinition> columns) {
        return new AbstractIterator<>() {
            private int rank;
            private int pageStartPosition;
            private List<PartialRow> page = List.of();

            @Override
            protected @Nullable PartialRow computeNext() {
                if (rank == positions.length) {
                    return endOfData();
                }
                int position = positions[sortedRowIndexes[rank++]];
                if (position >= pageStartPosition + page.size()) {
                    int pageIndex = rows.findPageIndex(position);
                    pageStartPosition = rows.getStartPosition(pageIndex);
                    page = rows.readPage(pageIndex, columns);
                }
                return page.get(position - pageStartPosition);
            }
        };
    }
}
