package io.wharf.table.partial;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.NullVectors;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The stored values of some partial rows in columnar form, as commits, checkpoints and files hold them.
 *
 * @param values {@code columns}, with NULL for the inherited values
 * @param bitmaps the {@link ColumnSet} of each row
 */
record ValueBatch(List<ColumnDefinition> columns, RowBatch values, BytesVector bitmaps) {
    /** Creates the row that has the values at {@code rowIndex}. */
    interface RowFactory {
        PartialRow createRow(int rowIndex, ColumnSet columns, @Nullable Object[] values);
    }

    /** Returns those of {@code tableColumns} that any of {@code rows} stores. */
    static ValueBatch convertRows(List<PartialRow> rows, List<ColumnDefinition> tableColumns) {
        BitSet storedIds = new BitSet();
        VectorBuilder bitmaps = new VectorBuilder(SqlType.BYTEA, rows.size());
        for (PartialRow row : rows) {
            row.columns().unionInto(storedIds);
            bitmaps.appendValue(row.columns().getBitmap());
        }
        List<ColumnDefinition> columns = tableColumns.stream()
                .filter(column -> storedIds.get(column.id()))
                .toList();
        return new ValueBatch(
                columns, new StoredValues.InMemory(rows).readValues(columns), (BytesVector) bitmaps.build());
    }

    /** A bitmap may name a dropped column, which {@code columns} lacks. */
    List<PartialRow> createRows(RowFactory factory) {
        int[] order = sortById(columns);
        ColumnSet.Interner interner = new ColumnSet.Interner();
        BitSet ids = new BitSet();
        @Nullable Object[] buffer = new Object[order.length];
        List<PartialRow> rows = new ArrayList<>(values.rowCount());
        for (int rowIndex = 0; rowIndex < values.rowCount(); rowIndex++) {
            ids.clear();
            int valueCount = 0;
            for (int columnIndex : order) {
                int columnId = columns.get(columnIndex).id();
                if (ColumnSet.containsId(bitmaps, rowIndex, columnId)) {
                    ids.set(columnId);
                    buffer[valueCount++] = values.getColumn(columnIndex).getValue(rowIndex);
                }
            }
            rows.add(factory.createRow(rowIndex, interner.internSet(ids), Arrays.copyOf(buffer, valueCount)));
        }
        return rows;
    }

    /** Returns the values with {@code targetColumns}. Those that no row stores are NULL. */
    RowBatch expandColumns(List<ColumnDefinition> targetColumns) {
        Map<Integer, ColumnVector> vectorsById = new HashMap<>();
        columns.forEach(column -> vectorsById.put(column.id(), values.getColumn(vectorsById.size())));
        return new RowBatch(
                targetColumns.stream()
                        .map(column -> Objects.requireNonNullElseGet(
                                vectorsById.get(column.id()),
                                () -> NullVectors.createVector(column.type(), values.rowCount())))
                        .toList(),
                values.rowCount());
    }

    private static int[] sortById(List<ColumnDefinition> columns) {
        int[] indexes = Indexes.createRange(0, columns.size());
        IntArrays.quickSort(
                indexes,
                (first, second) -> Integer.compare(
                        columns.get(first).id(), columns.get(second).id()));
        return indexes;
    }
}
