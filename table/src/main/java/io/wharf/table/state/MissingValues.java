package io.wharf.table.state;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.TypeWidening;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.ColumnLists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of a column in rows that were written before it was added. */
public final class MissingValues {
    /** Bounds the missing values in one batch of a stream, unless those of one row are larger. */
    private static final long MAX_BATCH_BYTES = 4 << 20;

    private MissingValues() {}

    /** Applies {@link #convertRows} to the batches of {@code source}, which it divides if their missing values are large. */
    public static RowStream convertStream(
            RowStream source, List<ColumnDefinition> storedColumns, List<ColumnDefinition> columns) {
        List<Integer> storedIds = ColumnLists.listColumnIds(storedColumns);
        long rowBytes = columns.stream()
                .filter(column -> !storedIds.contains(column.id()))
                .mapToLong(column -> createVector(column, 1).getSizeBytes())
                .sum();
        long maxRowCount = Math.max(1, MAX_BATCH_BYTES / Math.max(1, rowBytes));
        return new RowStream() {
            private @Nullable RowBatch batch;
            private int endIndex;

            @Override
            public @Nullable RowBatch readBatch() {
                if (batch == null || endIndex == batch.rowCount()) {
                    batch = source.readBatch();
                    endIndex = 0;
                }
                if (batch == null) {
                    return null;
                }
                int rowCount = (int) Math.min(maxRowCount, batch.rowCount() - endIndex);
                endIndex += rowCount;
                return convertRows(
                        rowCount == batch.rowCount()
                                ? batch
                                : batch.gather(Indexes.createRange(endIndex - rowCount, endIndex), rowCount),
                        storedColumns,
                        columns);
            }

            @Override
            public void close() {
                source.close();
            }
        };
    }

    /** Returns {@code columns} of {@code batch}, which has {@code storedColumns}, with their types widened. */
    public static RowBatch convertRows(
            RowBatch batch, List<ColumnDefinition> storedColumns, List<ColumnDefinition> columns) {
        List<ColumnVector> vectors = new ArrayList<>(columns.size());
        List<Integer> storedIds = ColumnLists.listColumnIds(storedColumns);
        for (ColumnDefinition column : columns) {
            int storedIndex = storedIds.indexOf(column.id());
            vectors.add(
                    storedIndex < 0
                            ? createVector(column, batch.rowCount())
                            : TypeWidening.widenVector(batch.getColumn(storedIndex), column.type()));
        }
        return new RowBatch(vectors, batch.rowCount());
    }

    static ColumnVector createVector(ColumnDefinition column, int size) {
        Object value = column.parseMissingValue();
        return ColumnVector.of(column.type(), Collections.singletonList(value)).gather(new int[size], size);
    }
}
