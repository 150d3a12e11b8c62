package io.wharf.table.partial;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.SegmentData;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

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
            return buildValues(rows.iterator(), rows.size(), columns);
        }

        /** Like {@link #readValues}, for the {@code rowCount} elements of {@code rows}. */
        static RowBatch buildValues(Iterator<PartialRow> rows, int rowCount, List<ColumnDefinition> columns) {
            VectorBuilder[] builders = new VectorBuilder[columns.size()];
            Arrays.setAll(
                    builders, index -> new VectorBuilder(columns.get(index).type(), rowCount));
            Map<ColumnSet, int[]> ranksBySet = new HashMap<>();
            Function<ColumnSet, int[]> findRanks = set -> {
                int[] ranks = new int[columns.size()];
                Arrays.setAll(ranks, index -> set.findRank(columns.get(index).id()));
                return ranks;
            };
            while (rows.hasNext()) {
                PartialRow row = rows.next();
                appendRow(row, ranksBySet.computeIfAbsent(row.columns(), findRanks), builders);
            }
            return new RowBatch(
                    Arrays.stream(builders).map(VectorBuilder::build).toList(), rowCount);
        }

        private static void appendRow(PartialRow row, int[] ranks, VectorBuilder[] builders) {
            for (int index = 0; index < ranks.length; index++) {
                if (ranks[index] < 0) {
                    builders[index].appendNull();
                } else {
                    builders[index].appendValue(row.values()[ranks[index]]);
                }
            }
        }
    }
}
