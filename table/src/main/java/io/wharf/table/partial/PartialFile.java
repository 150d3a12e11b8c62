package io.wharf.table.partial;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.SegmentData;
import io.wharf.table.state.StoredFile;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a data file of partial rows. A column that only some of them store has another id there, so no other reader takes it for the whole column. */
public record PartialFile(StoredFile file) {
    /** Is added to the id of a column that only some rows store. */
    private static final int SPARSE_ID_OFFSET = 1 << 30;

    /** Exceeds the id of every column of a table. */
    public static final int FIRST_INTERNAL_ID = 1 << 29;

    static final ColumnDefinition BASE_ROW_NUMBER =
            new ColumnDefinition(FIRST_INTERNAL_ID, "base row number", SqlType.BIGINT, true);
    static final ColumnDefinition BITMAP =
            new ColumnDefinition(FIRST_INTERNAL_ID + 1, "stored columns", SqlType.BYTEA, true);

    /** Returns whether {@code columnId} is that of a table's column, and not one that only partial files have. */
    public static boolean isTableColumn(int columnId) {
        return columnId < FIRST_INTERNAL_ID;
    }

    public static int getSparseId(int columnId) {
        return SPARSE_ID_OFFSET + columnId;
    }

    static int getTableColumnId(int storedId) {
        return storedId % SPARSE_ID_OFFSET;
    }

    static ColumnDefinition createSparseColumn(ColumnDefinition column) {
        return new ColumnDefinition(getSparseId(column.id()), column.name(), column.type(), false);
    }

    /** Returns the rows at the ascending {@code positions}, with the values that they store for {@code tableColumns}. */
    public List<PartialRow> readPartialRows(List<ColumnDefinition> tableColumns, int[] positions) {
        Selection selection = new Selection(tableColumns, positions, true);
        BytesVector bitmaps = Objects.requireNonNull(selection.bitmaps);
        List<ColumnDefinition> columns = tableColumns.stream()
                .filter(column -> !file.inheritsColumn(column) || isSparse(column))
                .filter(column -> IntStream.range(0, positions.length)
                        .anyMatch(rowIndex -> ColumnSet.containsId(bitmaps, rowIndex, column.id())))
                .toList();
        return selection.bases.createRows(
                new ValueBatch(columns, selection.readValues(columns), bitmaps), selection.rowNumbers);
    }

    /** Selects the rows at the ascending {@code positions}, for reads of any of {@code columns}. */
    StoredValues selectRows(List<ColumnDefinition> columns, int[] positions) {
        return new Selection(columns, positions, columns.stream().anyMatch(this::isSparse));
    }

    private boolean isSparse(ColumnDefinition column) {
        return file.findStatistics(getSparseId(column.id())) != null;
    }

    private final class Selection implements StoredValues {
        private final int[] positions;
        private final BaseFiles bases = file.getBases();
        private final BitSet completeIds = new BitSet();
        private final LongVector rowNumbers;
        private final int[] fileIndexes;
        private final @Nullable BytesVector bitmaps;

        Selection(List<ColumnDefinition> columns, int[] positions, boolean readsBitmaps) {
            this.positions = positions;
            columns.forEach(column -> completeIds.set(column.id(), !file.inheritsColumn(column)));
            RowBatch rows =
                    readStoredColumns(readsBitmaps ? List.of(BASE_ROW_NUMBER, BITMAP) : List.of(BASE_ROW_NUMBER));
            rowNumbers = (LongVector) rows.getColumn(0);
            bitmaps = readsBitmaps ? (BytesVector) rows.getColumn(1) : null;
            fileIndexes = new int[positions.length];
            Arrays.setAll(fileIndexes, rowIndex -> bases.findFileIndex(rowNumbers.getLong(rowIndex)));
        }

        @Override
        public int getRowCount() {
            return positions.length;
        }

        @Override
        public SegmentData getBase(int rowIndex) {
            return bases.getFile(fileIndexes[rowIndex]);
        }

        @Override
        public int getBasePosition(int rowIndex) {
            return bases.getPosition(fileIndexes[rowIndex], rowNumbers.getLong(rowIndex));
        }

        @Override
        public boolean storesValue(int rowIndex, int columnId) {
            return bitmaps == null ? completeIds.get(columnId) : ColumnSet.containsId(bitmaps, rowIndex, columnId);
        }

        @Override
        public int countStoredValues(ColumnDefinition column) {
            if (isSparse(column)) {
                return StoredValues.super.countStoredValues(column);
            }
            return positions.length > 0 && storesValue(0, column.id()) ? positions.length : 0;
        }

        @Override
        public RowBatch readValues(List<ColumnDefinition> columns) {
            return readStoredColumns(columns.stream()
                    .map(column -> completeIds.get(column.id()) ? column : createSparseColumn(column))
                    .toList());
        }

        private RowBatch readStoredColumns(List<ColumnDefinition> columns) {
            return columns.isEmpty()
                    ? new RowBatch(List.of(), positions.length)
                    : file.getStorage().getBaseRowReader().readRows(file, columns, positions);
        }
    }
}
