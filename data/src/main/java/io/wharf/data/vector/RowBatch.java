package io.wharf.data.vector;

import io.wharf.data.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows in columnar form. Every column has {@code rowCount} values; there may be no column. */
public record RowBatch(List<ColumnVector> columns, int rowCount) {
    /** Returns a batch of boxed {@code rows}, whose values must already be valid for {@code types}. */
    public static RowBatch of(List<SqlType> types, List<? extends List<? extends @Nullable Object>> rows) {
        List<ColumnVector> columns = new ArrayList<>(types.size());
        for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
            VectorBuilder builder = new VectorBuilder(types.get(columnIndex), rows.size());
            for (List<? extends @Nullable Object> row : rows) {
                builder.appendValue(row.get(columnIndex));
            }
            columns.add(builder.build());
        }
        return new RowBatch(columns, rows.size());
    }

    /** Returns the rows of {@code batches}, whose columns have {@code types}, as one batch. */
    public static RowBatch concatenate(List<SqlType> types, List<RowBatch> batches) {
        if (batches.size() == 1) {
            return batches.getFirst();
        }
        int rowCount = batches.stream().mapToInt(RowBatch::rowCount).sum();
        List<ColumnVector> columns = new ArrayList<>(types.size());
        for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
            VectorBuilder builder = new VectorBuilder(types.get(columnIndex), rowCount);
            for (RowBatch batch : batches) {
                builder.appendRange(batch.getColumn(columnIndex), 0, batch.rowCount);
            }
            columns.add(builder.build());
        }
        return new RowBatch(columns, rowCount);
    }

    public ColumnVector getColumn(int columnIndex) {
        return columns.get(columnIndex);
    }

    /** Returns the boxed values of one row. */
    public List<@Nullable Object> getRow(int rowIndex) {
        List<@Nullable Object> row = new ArrayList<>(columns.size());
        columns.forEach(column -> row.add(column.getValue(rowIndex)));
        return row;
    }

    /** Returns the rows at the first {@code count} entries of {@code rowIndexes}. A negative index yields NULLs. */
    public RowBatch gather(int[] rowIndexes, int count) {
        List<ColumnVector> gathered = new ArrayList<>(columns.size());
        columns.forEach(column -> gathered.add(column.gather(rowIndexes, count)));
        return new RowBatch(gathered, count);
    }

    public RowBatch selectColumns(List<Integer> columnIndexes) {
        return new RowBatch(columnIndexes.stream().map(columns::get).toList(), rowCount);
    }

    public long getSizeBytes() {
        long sizeBytes = 0;
        for (ColumnVector column : columns) {
            sizeBytes += column.getSizeBytes();
        }
        return sizeBytes;
    }
}
