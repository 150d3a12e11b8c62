package io.wharf.table.state;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeWidening;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.MemoryRows;
import io.wharf.table.SegmentData;
import io.wharf.table.encoding.LazyRows;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.key.AppendableKeyIndex;
import io.wharf.table.key.FilterMembership;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.key.KeyIndex;
import io.wharf.table.key.KeyIndexEncoder;
import io.wharf.table.key.KeyLookup;
import io.wharf.table.key.KeyRange;
import io.wharf.table.partial.PartialRow;
import io.wharf.table.partial.PartialRowList;
import io.wharf.table.partial.PartialRowStream;
import io.wharf.table.partial.RowResolver;
import io.wharf.table.partial.RowSizes;
import io.wharf.table.proto.ObjectReference;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An immutable prefix of an append-only buffer of rows with consecutive ids. Columns stay encoded until they are read. */
public final class MemoryChunk implements MemoryRows, SegmentRows {
    private static final Logger LOGGER = LoggerFactory.getLogger(MemoryChunk.class);

    // All running nodes seal a chunk after the same commit. The replay of a log does not depend on these limits.
    private static final int SEALING_ROW_COUNT = 60_000;
    private static final long SEALING_SIZE_BYTES = 16L << 20;

    /** Bounds the columnar form of partial rows, in which checkpoints hold them. */
    private static final long MAX_DENSE_BYTES = 32L << 20;

    /** Leaves room for the commit that seals a chunk. */
    private static final int FULL_CAPACITY = 65_000;

    /** Each spilled chunk takes one of the 65,530 mappings that Linux allows a process by default. */
    public static final long MIN_SPILLED_BYTES = 128 << 10;

    private static final long BYTES_PER_COLUMN = 800;
    private static final long BYTES_PER_KEY = 20;

    private final ChunkBuffer buffer;

    /** Present in a partial chunk, whose buffer has only the key columns. */
    private final @Nullable PartialRowList partialRows;

    private final ChunkKeyIndex keyIndex;
    private final KeyRange keyRange;
    private final FilterMembership filterMembership = new FilterMembership();
    private final long firstRowId;
    private final int rowCount;
    private final RowIdSet rowIds;
    private final long sizeBytes;
    private final boolean sealed;

    private MemoryChunk(
            ChunkBuffer buffer,
            @Nullable PartialRowList partialRows,
            ChunkKeyIndex keyIndex,
            KeyRange keyRange,
            long firstRowId,
            int rowCount,
            long sizeBytes,
            boolean sealed) {
        this.buffer = buffer;
        this.partialRows = partialRows;
        this.keyIndex = keyIndex;
        this.keyRange = keyRange;
        this.firstRowId = firstRowId;
        this.rowCount = rowCount;
        this.rowIds = RowIdSet.createRange(firstRowId, rowCount);
        this.sizeBytes = sizeBytes;
        this.sealed = sealed || rowCount >= SEALING_ROW_COUNT || sizeBytes >= SEALING_SIZE_BYTES;
    }

    /** Returns a chunk of {@code rows}, which is not empty and has {@code columns}. */
    static MemoryChunk createChunk(
            @Nullable MemoryChunk predecessor,
            long firstRowId,
            List<ColumnDefinition> columns,
            List<ColumnDefinition> keyColumns,
            LazyRows rows) {
        return createEmpty(predecessor, firstRowId, columns, keyColumns).appendToBuffer(rows, null);
    }

    /** Returns a chunk of {@code rows}, which is not empty and retains {@code sizeBytes}. Their keys must need no read of a file. */
    static MemoryChunk createPartialChunk(
            @Nullable MemoryChunk predecessor,
            long firstRowId,
            List<ColumnDefinition> keyColumns,
            List<PartialRow> rows,
            long sizeBytes) {
        return createEmpty(predecessor, firstRowId, keyColumns, keyColumns)
                .appendToBuffer(
                        LazyRows.wrapRows(RowResolver.readRows(rows, keyColumns)),
                        new PartialRowList().appendRows(rows, sizeBytes));
    }

    /** Returns a chunk of committed {@code rows}, which may be older than {@code keyColumns}, and then inherit them. */
    static MemoryChunk restorePartialChunk(long firstRowId, List<ColumnDefinition> keyColumns, List<PartialRow> rows) {
        boolean storesKeys = rows.stream().allMatch(row -> keyColumns.stream().allMatch(row::storesColumn));
        MemoryChunk chunk = createPartialChunk(
                null, firstRowId, storesKeys ? keyColumns : List.of(), rows, PartialRow.estimateSizeBytes(rows));
        return storesKeys ? chunk : (MemoryChunk) chunk.withKeyColumns(keyColumns);
    }

    private static MemoryChunk createEmpty(
            @Nullable MemoryChunk predecessor,
            long firstRowId,
            List<ColumnDefinition> columns,
            List<ColumnDefinition> keyColumns) {
        // After a chunk that filled up, the buffer need not grow in steps.
        int capacity = predecessor != null && predecessor.rowCount >= SEALING_ROW_COUNT ? FULL_CAPACITY : 0;
        ChunkBuffer buffer = new ChunkBuffer(columns, capacity, predecessor == null ? null : predecessor.buffer);
        ChunkKeyIndex keyIndex =
                new ChunkKeyIndex(keyColumns, capacity, predecessor == null ? null : predecessor.keyIndex);
        return new MemoryChunk(buffer, null, keyIndex, KeyRange.EMPTY, firstRowId, 0, 0, false);
    }

    /** Returns this chunk followed by {@code newRows}. If the buffer has grown past this chunk, it is copied. */
    MemoryChunk appendRows(LazyRows newRows) {
        synchronized (buffer) {
            if (buffer.getRowCount() == rowCount) {
                return appendToBuffer(newRows, null);
            }
        }
        List<ColumnDefinition> columns = buffer.getDefinitions();
        return createChunk(
                        this, firstRowId, columns, keyIndex.getKeyColumns(), LazyRows.wrapRows(decodeColumns(columns)))
                .appendToBuffer(newRows, null);
    }

    /** Returns whether {@code newRows} store so many other columns that they need a new chunk. */
    boolean becomesTooSparse(List<PartialRow> newRows) {
        return partialRows != null && partialRows.computeDenseBytesWith(newRows) > MAX_DENSE_BYTES;
    }

    /** Returns the heap that encoding the chunk takes beyond {@link #getSizeBytes}. */
    public long computeDenseBytes() {
        return partialRows == null ? 0 : partialRows.computeDenseBytesWith(List.of());
    }

    /** Like {@link #appendRows}. The result is partial even if this chunk is not. */
    MemoryChunk appendPartialRows(List<PartialRow> newRows, long newSizeBytes) {
        List<ColumnDefinition> keyColumns = keyIndex.getKeyColumns();
        if (partialRows != null) {
            LazyRows keys = LazyRows.wrapRows(RowResolver.readRows(newRows, keyColumns));
            synchronized (buffer) {
                if (buffer.getRowCount() == rowCount) {
                    return appendToBuffer(keys, partialRows.appendRows(newRows, newSizeBytes));
                }
            }
        }
        List<PartialRow> rows = new ArrayList<>(partialRows != null ? partialRows : PartialRow.referenceRows(this));
        rows.addAll(newRows);
        return createPartialChunk(
                this,
                firstRowId,
                keyColumns,
                rows,
                (partialRows != null ? partialRows.getSizeBytes() : sizeBytes) + newSizeBytes);
    }

    private MemoryChunk appendToBuffer(LazyRows newRows, @Nullable PartialRowList allPartialRows) {
        long newSizeBytes = buffer.appendRows(newRows) + (allPartialRows == null ? 0 : allPartialRows.getSizeBytes());
        KeyRange newRange =
                keyRange.union(appendKeys(keyIndex, buffer.decodeColumns(newRows, keyIndex.getKeyColumns())));
        return new MemoryChunk(
                buffer, allPartialRows, keyIndex, newRange, firstRowId, buffer.getRowCount(), newSizeBytes, false);
    }

    /** Returns the range of the appended keys. */
    private static KeyRange appendKeys(ChunkKeyIndex index, RowBatch keyValues) {
        if (keyValues.columns().isEmpty()) {
            return KeyRange.EMPTY;
        }
        KeyBatch keys = KeyBatch.encodeKeys(keyValues);
        index.appendBatch(keys, keys.size());
        return keys.computeRange();
    }

    /** Returns the heap that the chunk takes once its columns and its key index are built. */
    long estimateHeapBytes() {
        long keyBytes = keyIndex.getKeyColumns().isEmpty() ? 0 : BYTES_PER_KEY * rowCount;
        return BYTES_PER_COLUMN * (buffer.getDefinitions().size() + 1)
                + (buffer.isSpilled() ? estimatePartialRowBytes() : sizeBytes + keyBytes);
    }

    private long estimatePartialRowBytes() {
        return partialRows == null ? 0 : partialRows.estimateHeapBytes();
    }

    public boolean isSpilled() {
        return buffer.isSpilled();
    }

    /** Returns an equal chunk of {@code table} whose rows are in {@code directory}, or this one if they cannot be written. */
    MemoryChunk spillChunk(Path directory, TableDefinition table) {
        List<ColumnDefinition> columns = buffer.getDefinitions();
        SpilledRows rows;
        PartialRowList spilledPartialRows;
        try {
            rows = new SpilledRows(directory, decodeColumns(columns));
            spilledPartialRows = partialRows == null ? null : partialRows.spillRows(directory, table);
        } catch (UncheckedIOException exception) {
            LOGGER.warn(
                    "Cannot spill {} bytes of unflushed rows to {}: {}", sizeBytes, directory, exception.getMessage());
            return this;
        }
        List<ColumnDefinition> keyColumns = keyIndex.getKeyColumns();
        ChunkKeyIndex index = new ChunkKeyIndex(keyColumns, 0, null);
        MemoryChunk chunk = new MemoryChunk(
                ChunkBuffer.wrapSpilledRows(columns, rows),
                spilledPartialRows,
                index,
                keyRange,
                firstRowId,
                rowCount,
                sizeBytes,
                sealed);
        index.setReloader(() -> chunk.buildKeyIndex(keyColumns));
        return chunk;
    }

    private AppendableKeyIndex.Snapshot buildKeyIndex(List<ColumnDefinition> keyColumns) {
        return new AppendableKeyIndex(rowCount).appendKeys(KeyBatch.encodeKeys(decodeColumns(keyColumns)));
    }

    /** Returns the size of the buffer's columns on this node, decoded or not. */
    long measureHeapBytes() {
        return partialRows != null && !isSpilled() ? sizeBytes : buffer.measureHeapBytes() + estimatePartialRowBytes();
    }

    MemoryChunk sealChunk() {
        return sealed
                ? this
                : new MemoryChunk(buffer, partialRows, keyIndex, keyRange, firstRowId, rowCount, sizeBytes, true);
    }

    /** Returns those of {@code columns} that a copy of this chunk needs: the stored ones and {@code keyColumns}. */
    List<ColumnDefinition> listCopiedColumns(List<ColumnDefinition> columns, List<ColumnDefinition> keyColumns) {
        return columns.stream()
                .filter(column -> storesColumn(column) || keyColumns.contains(column))
                .toList();
    }

    public @Nullable PartialRowList findPartialRows() {
        return partialRows;
    }

    /** Returns empty unless the chunk is partial, and see {@link PartialRowList#findRowsWithFileBases}. */
    public Optional<List<PartialRow>> findRowsWithFileBases() {
        return partialRows == null ? Optional.empty() : partialRows.findRowsWithFileBases();
    }

    @Override
    public boolean isPartial() {
        return partialRows != null;
    }

    @Override
    public boolean inheritsColumn(ColumnDefinition column) {
        return partialRows != null && partialRows.inheritsColumn(column) && buffer.findColumn(column) == null;
    }

    @Override
    public boolean needsBaseRows(ColumnDefinition column) {
        return partialRows != null && inheritsColumn(column) && !partialRows.isResolved(column);
    }

    @Override
    public int estimateLargeValueBytes(ColumnDefinition column) {
        return partialRows != null && inheritsColumn(column) ? partialRows.estimateLargeValueBytes(column) : 0;
    }

    @Override
    public void addBaseObjects(List<ObjectReference> objects) {
        if (partialRows != null) {
            partialRows.addObjects(objects);
        }
    }

    public RowBatch readPositions(List<ColumnDefinition> columns, int[] positions) {
        return partialRows != null
                ? partialRows.readPositions(columns, positions)
                : gatherRows(columns, positions, this::getColumn);
    }

    /** Like {@link #readPositions} for a chunk that is not partial. It is never refused, and is no reason to decode later rows as they arrive. */
    RowBatch copyPositions(List<ColumnDefinition> columns, int[] positions) {
        return gatherRows(columns, positions, column -> getVector(column, false));
    }

    /** Returns the size of one value of a variable-length column that this chunk stores. It is never refused. */
    public long measureValue(ColumnDefinition column, int position) {
        return RowSizes.measureValue(getVector(column, false), position);
    }

    private RowBatch gatherRows(
            List<ColumnDefinition> columns, int[] positions, Function<ColumnDefinition, ColumnVector> columnReader) {
        List<ColumnVector> vectors = new ArrayList<>(columns.size());
        for (ColumnDefinition column : columns) {
            vectors.add(
                    storesColumn(column)
                            ? columnReader.apply(column).gather(positions, positions.length)
                            : MissingValues.createVector(column, positions.length));
        }
        return new RowBatch(vectors, positions.length);
    }

    public RowBatch selectColumns(List<ColumnDefinition> columns) {
        return getVectors(columns, true);
    }

    /** Like {@link #selectColumns}, but is no reason to decode these columns of later rows as they arrive. */
    RowBatch decodeColumns(List<ColumnDefinition> columns) {
        return getVectors(columns, false);
    }

    private RowBatch getVectors(List<ColumnDefinition> columns, boolean recordsRead) {
        List<ColumnVector> vectors = new ArrayList<>(columns.size());
        for (ColumnDefinition column : columns) {
            vectors.add(getVector(column, recordsRead));
        }
        return new RowBatch(vectors, rowCount);
    }

    private ColumnVector getVector(ColumnDefinition definition, boolean recordsRead) {
        ChunkBuffer.Column column = buffer.findColumn(definition);
        if (column == null) {
            return partialRows != null
                    ? partialRows.getColumn(definition)
                    : MissingValues.createVector(definition, rowCount);
        }
        ColumnVector vector = recordsRead ? column.readView(rowCount) : column.buildView(rowCount);
        return TypeWidening.widenVector(
                vector.size() == rowCount ? vector : vector.getPrefix(rowCount), definition.type());
    }

    @Override
    public long getFirstRowId() {
        return firstRowId;
    }

    @Override
    public int getRowCount() {
        return rowCount;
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
    public boolean storesColumn(ColumnDefinition column) {
        return partialRows != null || buffer.findColumn(column) != null;
    }

    @Override
    public ColumnVector getColumn(ColumnDefinition column) {
        // A query may hold this column of all chunks at once. Flushes and checkpoints hold one chunk, and are never
        // refused.
        if (!isSpilled()) {
            return getVector(column, true);
        }
        ChunkBuffer.Column stored = buffer.findColumn(column);
        boolean needsResolution = stored == null && partialRows != null && !partialRows.isResolved(column);
        if (needsResolution || (stored != null && stored.needsReload())) {
            SpilledRows.requireFreeMemory();
        }
        ColumnVector vector = getVector(column, true);
        if (needsResolution) {
            SpilledRows.chargeUntilCollected(vector, vector.getSizeBytes());
        }
        return vector;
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
    public FilterMembership getFilterMembership() {
        return filterMembership;
    }

    @Override
    public KeyRange getKeyRange() {
        return keyRange;
    }

    @Override
    public void findKeys(KeyLookup lookup, int fromRank, int toRank, IntPredicate isDeleted) {
        if (fromRank < toRank) {
            keyIndex.readView(rowCount).getPrefix(rowCount).findKeys(lookup, fromRank, toRank, isDeleted, firstRowId);
        }
    }

    @Override
    public KeyIndex loadKeyIndex() {
        Supplier<byte[]> encoder =
                () -> KeyIndexEncoder.encodeIndex(KeyBatch.encodeKeys(decodeColumns(keyIndex.getKeyColumns())));
        // A search for duplicate keys holds the indexes of all chunks.
        return new KeyIndex(ByteBuffer.wrap(isSpilled() ? SpilledRows.encodeWithinShare(encoder) : encoder.get()));
    }

    @Override
    public RowStream readColumns(List<ColumnDefinition> columns) {
        if (inheritsAnyColumn(columns) || (isPartial() && !columns.isEmpty() && sizeBytes > 2 * SEALING_SIZE_BYTES)) {
            return new PartialRowStream(this, columns);
        }
        List<ColumnDefinition> storedColumns =
                columns.stream().filter(this::storesColumn).toList();
        return MissingValues.convertStream(RowStream.of(List.of(selectColumns(storedColumns))), storedColumns, columns);
    }

    @Override
    public SegmentRows withKeyColumns(List<ColumnDefinition> keyColumns) {
        ChunkKeyIndex newIndex = new ChunkKeyIndex(keyColumns, 0, null);
        if (inheritsAnyColumn(keyColumns)) {
            // Applying a commit must read no data file.
            newIndex.setReloader(() -> buildKeyIndex(keyColumns));
            return new MemoryChunk(buffer, partialRows, newIndex, KeyRange.FULL, firstRowId, rowCount, sizeBytes, true);
        }
        if (isSpilled() && !keyColumns.isEmpty()) {
            // The keys of all spilled chunks need not fit in the heap.
            newIndex.setReloader(() -> buildKeyIndex(keyColumns));
            KeyRange range = KeyBatch.encodeKeys(decodeColumns(keyColumns)).computeRange();
            return new MemoryChunk(buffer, partialRows, newIndex, range, firstRowId, rowCount, sizeBytes, true);
        }
        KeyRange newRange = appendKeys(newIndex, decodeColumns(keyColumns));
        return new MemoryChunk(buffer, partialRows, newIndex, newRange, firstRowId, rowCount, sizeBytes, true);
    }

    @Override
    public boolean hasSamePositions(SegmentRows other) {
        return other instanceof MemoryChunk chunk && chunk.getFirstRowId() == getFirstRowId();
    }
}
