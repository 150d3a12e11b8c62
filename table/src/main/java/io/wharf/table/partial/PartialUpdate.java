package io.wharf.table.partial;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.RowIdSpace;
import io.wharf.table.SegmentData;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The partial rows of one batch of a statement's changes. */
public final class PartialUpdate {
    private final TableDefinition definition;
    private final ValueBatch storedValues;
    private final List<PartialRow> partialRows;

    /**
     * Creates the new versions of the rows of {@code table} at {@code addresses}.
     *
     * @param rows has the table's columns. The row at {@code rowIndexes[i]} replaces the one at {@code addresses[i]}
     * @param inheritedIndexes the indexes of the columns in which a NULL stands for the value of the replaced row
     */
    public PartialUpdate(TableState table, RowBatch rows, int[] rowIndexes, long[] addresses, BitSet inheritedIndexes) {
        ColumnSet.Interner interner = new ColumnSet.Interner();
        definition = table.getDefinition();
        storedValues = selectValues(definition, rows, rowIndexes, inheritedIndexes);
        partialRows = storedValues.createRows((index, columns, values) -> {
            TableSegment segment = table.getSegmentOfAddress(addresses[index]);
            SegmentData base = segment.asSegment().data();
            int position = (int) (addresses[index] - segment.getFirstRowId());
            // A commit carries only the values that its transaction has assigned.
            return addresses[index] < RowIdSpace.STAGED.firstId
                    ? new PartialRow(
                            base,
                            position,
                            columns,
                            values,
                            segment.getRows().getRowIds().getId(position))
                    : new PartialRow(base, position, columns, values, PartialRow.NO_ROW_ID).skipMemoryBase(interner);
        });
    }

    public List<PartialRow> getRows() {
        return partialRows;
    }

    /** Returns the columns that any row stores. */
    public RowBatch getStoredValues() {
        return storedValues.values();
    }

    /** Returns, with all its values, the first row that stores a NULL in a NOT NULL column. */
    public Optional<RowBatch> findRowWithRequiredNull() {
        int firstIndex = partialRows.size();
        for (int columnIndex = 0; columnIndex < storedValues.columns().size(); columnIndex++) {
            ColumnDefinition column = storedValues.columns().get(columnIndex);
            ColumnVector vector = storedValues.values().getColumn(columnIndex);
            for (int index = 0; column.notNull() && vector.getNulls() != null && index < firstIndex; index++) {
                if (vector.isNull(index) && partialRows.get(index).storesColumn(column)) {
                    firstIndex = index;
                }
            }
        }
        return partialRows.stream()
                .skip(firstIndex)
                .findFirst()
                .map(row -> RowResolver.readRows(List.of(row), definition.columns()));
    }

    private static ValueBatch selectValues(
            TableDefinition table, RowBatch rows, int[] rowIndexes, BitSet inheritedIndexes) {
        List<Integer> columnIndexes = IntStream.range(0, table.columns().size())
                .filter(index -> !inheritedIndexes.get(index) || hasValue(rows.getColumn(index), rowIndexes))
                .boxed()
                .toList();
        List<ColumnDefinition> columns =
                columnIndexes.stream().map(table.columns()::get).toList();
        RowBatch values = rows.selectColumns(columnIndexes);
        values = rowIndexes.length == rows.rowCount() ? values : values.gather(rowIndexes, rowIndexes.length);
        int[] optionalIndexes = IntStream.range(0, columns.size())
                .filter(index -> inheritedIndexes.get(columnIndexes.get(index)))
                .toArray();
        BitSet ids = new BitSet();
        columns.forEach(column -> ids.set(column.id()));
        byte[] bitmap = ids.toByteArray();
        VectorBuilder bitmaps = new VectorBuilder(SqlType.BYTEA, rowIndexes.length);
        for (int rowIndex = 0; rowIndex < rowIndexes.length; rowIndex++) {
            for (int index : optionalIndexes) {
                ids.set(columns.get(index).id(), !values.getColumn(index).isNull(rowIndex));
            }
            bitmaps.appendValue(optionalIndexes.length == 0 ? bitmap : ids.toByteArray());
        }
        return new ValueBatch(columns, values, (BytesVector) bitmaps.build());
    }

    private static boolean hasValue(ColumnVector vector, int[] rowIndexes) {
        for (int rowIndex : rowIndexes) {
            if (!vector.isNull(rowIndex)) {
                return true;
            }
        }
        return false;
    }
}
