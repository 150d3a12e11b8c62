package io.wharf.table.state;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.encoding.LazyRows;
import io.wharf.table.encoding.LazyVector;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The columns of the longest {@link MemoryChunk} that shares them. Appending needs its monitor once it is shared. */
final class ChunkBuffer {
    private final List<ColumnDefinition> definitions;
    private final Long2IntOpenHashMap columnIndexesById = new Long2IntOpenHashMap();
    private final Column[] columns;
    private int rowCount;
    private boolean spilled;

    /** A column that is read in {@code predecessor} is decoded as it is appended here. */
    ChunkBuffer(List<ColumnDefinition> definitions, int capacity, @Nullable ChunkBuffer predecessor) {
        this.definitions = definitions;
        columns = new Column[definitions.size()];
        columnIndexesById.defaultReturnValue(-1);
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            ColumnDefinition definition = definitions.get(columnIndex);
            columnIndexesById.put(definition.id(), columnIndex);
            columns[columnIndex] = new Column(
                    definition.type(), capacity, predecessor == null ? null : predecessor.findColumn(definition));
        }
    }

    /** Returns a buffer that reads {@code rows}. Its row count is 0, so no chunk appends to it. */
    static ChunkBuffer wrapSpilledRows(List<ColumnDefinition> definitions, SpilledRows rows) {
        ChunkBuffer buffer = new ChunkBuffer(definitions, 0, null);
        buffer.spilled = true;
        IntStream.range(0, definitions.size())
                .forEach(index -> buffer.columns[index].setReloader(
                        () -> rows.readColumn(index, definitions.get(index).type())));
        return buffer;
    }

    boolean isSpilled() {
        return spilled;
    }

    List<ColumnDefinition> getDefinitions() {
        return definitions;
    }

    int getRowCount() {
        return rowCount;
    }

    @Nullable
    Column findColumn(ColumnDefinition definition) {
        int columnIndex = columnIndexesById.get(definition.id());
        return columnIndex < 0 ? null : columns[columnIndex];
    }

    /** Returns {@link RowBatch#getSizeBytes} of all rows, whichever of their columns are decoded. */
    long appendRows(LazyRows rows) {
        // The count changes first, so that after a failure part-way no chunk appends to this buffer again.
        rowCount += rows.rowCount();
        long sizeBytes = 0;
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            Column column = columns[columnIndex];
            LazyVector vector = rows.columns().get(columnIndex);
            column.appendBatch(vector, rows.rowCount());
            column.sizeBytes += vector.getSizeBytes();
            sizeBytes += column.sizeBytes;
        }
        return sizeBytes;
    }

    /** Decodes {@code selectedColumns} of {@code rows}, which has the columns of this buffer. */
    RowBatch decodeColumns(LazyRows rows, List<ColumnDefinition> selectedColumns) {
        List<ColumnVector> vectors = new ArrayList<>(selectedColumns.size());
        for (ColumnDefinition column : selectedColumns) {
            vectors.add(rows.columns().get(columnIndexesById.get(column.id())).getVector());
        }
        return new RowBatch(vectors, rows.rowCount());
    }

    long measureHeapBytes() {
        long heapBytes = 0;
        for (Column column : columns) {
            heapBytes += column.measureContent(ColumnVector::getSizeBytes);
        }
        return heapBytes;
    }

    static final class Column extends DeferredAppender<LazyVector, ColumnVector> {
        private final SqlType type;
        private final int capacity;
        private long sizeBytes;
        private @Nullable VectorBuilder builder;

        private Column(SqlType type, int capacity, @Nullable Column predecessor) {
            super(predecessor);
            this.type = type;
            this.capacity = capacity;
        }

        @Override
        void createBuilder(@Nullable ColumnVector view) {
            builder = new VectorBuilder(type, capacity);
            if (view != null) {
                builder.appendRange(view, 0, view.size());
            }
        }

        @Override
        ColumnVector buildBatch(LazyVector batch) {
            ColumnVector vector = batch.getVector();
            Objects.requireNonNull(builder).appendRange(vector, 0, vector.size());
            return builder.build();
        }

        @Override
        LazyVector detachBatch(LazyVector batch) {
            return batch.detachVector();
        }

        @Override
        long measureBatch(LazyVector batch) {
            return batch.getHeapBytes();
        }
    }
}
