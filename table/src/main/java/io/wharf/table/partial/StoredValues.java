package io.wharf.table.partial;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.SegmentData;
import java.util.ArrayList;
import java.util.List;

/** What a sequence of partial rows stores, in memory or in a file. */
interface StoredValues {
    int getRowCount();

    SegmentData getBase(int rowIndex);

    int getBasePosition(int rowIndex);

    boolean storesValue(int rowIndex, int columnId);

    default int countStoredValues(ColumnDefinition column) {
        int count = 0;
        for (int rowIndex = 0; rowIndex < getRowCount(); rowIndex++) {
            count += storesValue(rowIndex, column.id()) ? 1 : 0;
        }
        return count;
    }

    /** Returns {@code columns} with NULL for the inherited values. */
    RowBatch readValues(List<ColumnDefinition> columns);

    /** Rows in memory. */
    record InMemory(List<PartialRow> rows) implements StoredValues {
        @Override
        public int getRowCount() {
            return rows.size();
        }

        @Override
        public SegmentData getBase(int rowIndex) {
            return rows.get(rowIndex).base();
        }

        @Override
        public int getBasePosition(int rowIndex) {
            return rows.get(rowIndex).basePosition();
        }

        @Override
        public boolean storesValue(int rowIndex, int columnId) {
            return rows.get(rowIndex).columns().containsId(columnId);
        }

        @Override
        public RowBatch readValues(List<ColumnDefinition> columns) {
            List<ColumnVector> vectors = new ArrayList<>(columns.size());
            for (ColumnDefinition column : columns) {
                VectorBuilder builder = new VectorBuilder(column.type(), rows.size());
                for (PartialRow row : rows) {
                    builder.appendValue(row.storesColumn(column) ? row.getStoredValue(column) : null);
                }
                vectors.add(builder.build());
            }
            return new RowBatch(vectors, rows.size());
        }
    }
}
