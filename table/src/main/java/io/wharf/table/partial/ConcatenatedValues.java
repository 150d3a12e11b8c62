package io.wharf.table.partial;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnLists;
import io.wharf.table.SegmentData;
import java.util.Arrays;
import java.util.List;

/** The rows of several segments, in sequence. */
final class ConcatenatedValues implements StoredValues {
    private final List<StoredValues> parts;
    private final int[] firstRowIndexes;

    /** For each row, the index of its part. */
    private final int[] partIndexes;

    ConcatenatedValues(List<StoredValues> parts) {
        this.parts = parts;
        firstRowIndexes = new int[parts.size() + 1];
        partIndexes = new int[parts.stream().mapToInt(StoredValues::getRowCount).sum()];
        for (int index = 0; index < parts.size(); index++) {
            firstRowIndexes[index + 1] =
                    firstRowIndexes[index] + parts.get(index).getRowCount();
            Arrays.fill(partIndexes, firstRowIndexes[index], firstRowIndexes[index + 1], index);
        }
    }

    @Override
    public int getRowCount() {
        return partIndexes.length;
    }

    @Override
    public SegmentData getBase(int rowIndex) {
        return getPart(rowIndex).getBase(getIndexInPart(rowIndex));
    }

    @Override
    public int getBasePosition(int rowIndex) {
        return getPart(rowIndex).getBasePosition(getIndexInPart(rowIndex));
    }

    @Override
    public boolean storesValue(int rowIndex, int columnId) {
        return getPart(rowIndex).storesValue(getIndexInPart(rowIndex), columnId);
    }

    @Override
    public int countStoredValues(ColumnDefinition column) {
        return parts.stream().mapToInt(part -> part.countStoredValues(column)).sum();
    }

    @Override
    public RowBatch readValues(List<ColumnDefinition> columns) {
        return RowBatch.concatenate(
                ColumnLists.listColumnTypes(columns),
                parts.stream().map(part -> part.readValues(columns)).toList());
    }

    private StoredValues getPart(int rowIndex) {
        return parts.get(partIndexes[rowIndex]);
    }

    private int getIndexInPart(int rowIndex) {
        return rowIndex - firstRowIndexes[partIndexes[rowIndex]];
    }
}
