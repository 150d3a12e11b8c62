package io.wharf.table;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.TypeWidening;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.key.AppendableKeyIndex;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.key.KeyIndex;
import io.wharf.table.key.KeyIndexEncoder;
import io.wharf.table.key.KeyLookup;
import io.wharf.table.key.KeyRange;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** An immutable prefix of an append-only buffer of rows with consecutive ids. */
final class MemoryChunk implements MemoryRows, SegmentRows {
    // Every node must seal a chunk after the same commit, so these limits are part of the log format.
    private static final int SEALING_ROW_COUNT = 60_000;
    private static final long SEALING_SIZE_BYTES = 16L << 20;

    /** Leaves room for the commit that seals a chunk. */
    private static final int FULL_CAPACITY = 65_000;

    private final Buffer buffer;
    private final RowIdSet rowIds;
    private final RowBatch rows;
    private final AppendableKeyIndex.@Nullable Snapshot keys;
    private final long sizeBytes;
    private final boolean sealed;

    private MemoryChunk(
            Buffer buffer, long firstRowId, RowBatch rows, AppendableKeyIndex.@Nullable Snapshot keys, boolean sealed) {
        this.buffer = buffer;
        this.rowIds = RowIdSet.createRange(firstRowId, rows.rowCount());
        this.rows = rows;
        this.keys = keys;
        this.sizeBytes = rows.getSizeBytes();
        this.sealed = sealed || rows.rowCount() >= SEALING_ROW_COUNT || sizeBytes >= SEALING_SIZE_BYTES;
    }

    /** Returns a chunk with a copy of {@code rows}, which is not empty and has {@code columns}. */
    static MemoryChunk createChunk(
            long firstRowId, List<ColumnDefinition> columns, List<ColumnDefinition> keyColumns, RowBatch rows) {
        return new Buffer(firstRowId, columns, keyColumns, 0).appendRows(rows);
    }

    /** Like {@link #createChunk}, for the chunk after this one. If this one filled up, its buffer need not grow in steps. */
    MemoryChunk createSuccessor(
            List<ColumnDefinition> columns, List<ColumnDefinition> keyColumns, long firstRowId, RowBatch newRows) {
        int capacity = getRowCount() >= SEALING_ROW_COUNT ? FULL_CAPACITY : 0;
        return new Buffer(firstRowId, columns, keyColumns, capacity).appendRows(newRows);
    }

    /** Returns this chunk followed by {@code newRows}. If the buffer has grown past this chunk, it is copied. */
    MemoryChunk appendRows(RowBatch newRows) {
        synchronized (buffer) {
            if (buffer.rowCount == rows.rowCount()) {
                return buffer.appendRows(newRows);
            }
        }
        return createChunk(getFirstRowId(), buffer.columns, buffer.keyColumns, rows)
                .appendRows(newRows);
    }

    MemoryChunk sealChunk() {
        return sealed ? this : new MemoryChunk(buffer, getFirstRowId(), rows, keys, true);
    }

    RowBatch selectColumns(List<ColumnDefinition> columns) {
        List<ColumnVector> vectors = new ArrayList<>(columns.size());
        for (ColumnDefinition column : columns) {
            vectors.add(getColumn(column));
        }
        return new RowBatch(vectors, rows.rowCount());
    }

    @Override
    public long getFirstRowId() {
        return rowIds.getFirstId();
    }

    @Override
    public int getRowCount() {
        return rows.rowCount();
    }

    @Override
    public long getSizeBytes() {
        return sizeBytes;
    }

    @Override
    public boolean isSealed() {
        return sealed;
    }

    @Override
    public Object getBufferIdentity() {
        return buffer;
    }

    @Override
    public ColumnVector getColumn(ColumnDefinition column) {
        int columnIndex = buffer.columnIndexesById.get(column.id());
        return columnIndex < 0
                ? MissingValues.createVector(column, rows.rowCount())
                : TypeWidening.widenVector(rows.getColumn(columnIndex), column.type());
    }

    @Override
    public SegmentData asSegmentData() {
        return this;
    }

    @Override
    public RowIdSet getRowIds() {
        return rowIds;
    }

    @Override
    public KeyRange getKeyRange() {
        return keys == null ? KeyRange.EMPTY : keys.getRange();
    }

    @Override
    public void findKeys(KeyLookup lookup, int fromRank, int toRank, IntPredicate isDeleted) {
        Objects.requireNonNull(keys).findKeys(lookup, fromRank, toRank, isDeleted, getFirstRowId());
    }

    @Override
    public KeyIndex loadKeyIndex() {
        return new KeyIndex(ByteBuffer.wrap(
                KeyIndexEncoder.encodeIndex(Objects.requireNonNull(keys).getKeys())));
    }

    @Override
    public RowStream readColumns(List<ColumnDefinition> columns) {
        return RowStream.of(List.of(selectColumns(columns)));
    }

    @Override
    public SegmentRows withKeyColumns(List<ColumnDefinition> keyColumns) {
        AppendableKeyIndex.Snapshot newKeys = keyColumns.isEmpty()
                ? null
                : new AppendableKeyIndex().appendKeys(KeyBatch.encodeKeys(selectColumns(keyColumns)));
        return new MemoryChunk(buffer, getFirstRowId(), rows, newKeys, true);
    }

    @Override
    public boolean hasSamePositions(SegmentRows other) {
        return other instanceof MemoryChunk chunk && chunk.getFirstRowId() == getFirstRowId();
    }

    /** The rows of the longest chunk that shares this buffer. Appending needs its monitor once it is shared. */
    private static final class Buffer {
        private final long firstRowId;
        private final List<ColumnDefinition> columns;
        private final List<ColumnDefinition> keyColumns;
        private final Long2IntOpenHashMap columnIndexesById = new Long2IntOpenHashMap();
        private final List<VectorBuilder> builders = new ArrayList<>();
        private final AppendableKeyIndex keyIndex = new AppendableKeyIndex();
        private int rowCount;

        Buffer(long firstRowId, List<ColumnDefinition> columns, List<ColumnDefinition> keyColumns, int capacity) {
            this.firstRowId = firstRowId;
            this.columns = columns;
            this.keyColumns = keyColumns;
            columnIndexesById.defaultReturnValue(-1);
            for (ColumnDefinition column : columns) {
                columnIndexesById.put(column.id(), builders.size());
                builders.add(new VectorBuilder(column.type(), capacity));
            }
        }

        MemoryChunk appendRows(RowBatch newRows) {
            // The count changes first, so that after a failure part-way no chunk appends to this buffer again.
            rowCount += newRows.rowCount();
            List<ColumnVector> vectors = new ArrayList<>(builders.size());
            for (int columnIndex = 0; columnIndex < builders.size(); columnIndex++) {
                builders.get(columnIndex).appendRange(newRows.getColumn(columnIndex), 0, newRows.rowCount());
                vectors.add(builders.get(columnIndex).build());
            }
            List<ColumnVector> keyVectors = new ArrayList<>(keyColumns.size());
            for (ColumnDefinition column : keyColumns) {
                keyVectors.add(newRows.getColumn(columnIndexesById.get(column.id())));
            }
            AppendableKeyIndex.Snapshot keys = keyVectors.isEmpty()
                    ? null
                    : keyIndex.appendKeys(KeyBatch.encodeKeys(new RowBatch(keyVectors, newRows.rowCount())));
            return new MemoryChunk(this, firstRowId, new RowBatch(vectors, rowCount), keys, false);
        }
    }
}
