package io.wharf.table.state;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.ColumnLists;
import io.wharf.table.RowIdSpace;
import io.wharf.table.Segment;
import io.wharf.table.TableStorage;
import io.wharf.table.deletes.SparseBitmap;
import io.wharf.table.deletes.StoredIds;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.encoding.RowIds;
import io.wharf.table.key.FilterMembership;
import io.wharf.table.proto.ObjectReference;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows and the deletion mask of a {@link Segment}, with operations on row ids. Immutable; compared by identity. */
public final class TableSegment {
    /** This object, its tree node with a key range, and its mask without the positions. */
    private static final long BYTES_PER_FILE = 300;

    private final SegmentRows rows;
    private final PagedMask mask;
    private final long firstRowId;
    private final int rowCount;

    public TableSegment(SegmentRows rows, PagedMask mask) {
        this.rows = rows;
        this.mask = mask;
        this.firstRowId = rows.getRowIds().getFirstId();
        this.rowCount = rows.getRowIds().size();
    }

    public SegmentRows getRows() {
        return rows;
    }

    public FilterMembership getFilterMembership() {
        return rows.getFilterMembership();
    }

    public PagedMask getMask() {
        return mask;
    }

    public Segment asSegment() {
        return new Segment(rows.asSegmentData(), mask);
    }

    public long getFirstRowId() {
        return firstRowId;
    }

    public long getEndRowId() {
        return rows.getRowIds().getEndId();
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns the size of the rows if they are in memory, or 0. */
    public long getMemoryBytes() {
        return rows instanceof MemoryChunk chunk ? chunk.getSizeBytes() : 0;
    }

    /** Returns the heap of the rows and their mask if they are unflushed, or 0. */
    public long getTailHeapBytes() {
        return rows instanceof MemoryChunk chunk ? chunk.estimateHeapBytes() + mask.getHeapBytes() : 0;
    }

    /** Returns the heap of a file's descriptor, row ids and unshared mask pages, or 0 for unflushed rows. */
    public long getMetadataBytes() {
        return rows instanceof StoredFile file
                ? BYTES_PER_FILE
                        + file.getHeapBytes()
                        + mask.getHeapBytes()
                        + rows.getRowIds().getHeapBytes()
                : 0;
    }

    /** Returns this segment of {@code table} with its unflushed rows on the disk of {@code storage}, if they have {@code minBytes}. */
    public TableSegment spillRows(TableStorage storage, TableDefinition table, long minBytes) {
        return rows instanceof MemoryChunk chunk && !chunk.isSpilled() && chunk.getSizeBytes() >= minBytes
                ? withRows(chunk.spillChunk(storage.getOptions().directory(), table))
                : this;
    }

    public boolean hasStoredIds() {
        return rows.getRowIds() instanceof StoredIds;
    }

    public boolean hasStoredSets() {
        return hasStoredIds() || mask.getLayerCount() > 0;
    }

    /** Returns the heap of a file's id set and recent positions, which a fold would release. It is 0 for unflushed rows. */
    public long getFoldableBytes() {
        return rows instanceof StoredFile
                ? mask.getRecent().getHeapBytes()
                        + (hasStoredIds() ? 0 : rows.getRowIds().getHeapBytes())
                : 0;
    }

    /** Adds the objects that hold the stored sets. */
    void addSetObjects(List<ObjectReference> objects) {
        if (rows.getRowIds() instanceof StoredIds ids) {
            objects.add(ids.getObject());
        }
        mask.getLayers().forEach(layer -> objects.add(layer.positions().getObject()));
    }

    /** Returns this file with {@code ids}, which equal its own. */
    TableSegment withStoredIds(StoredIds ids) {
        return new TableSegment(((StoredFile) rows).withRowIds(ids), mask);
    }

    public int getLiveRowCount() {
        return getRowCount() - mask.getDeletedCount();
    }

    /** Returns the first position whose id had not been assigned at {@code earlier}. */
    public int findFirstPositionAddedSince(RowIdCounters earlier) {
        return rows.getRowIds().getRank(earlier.getNextId(RowIdSpace.findSpace(firstRowId)));
    }

    public TableSegment withMask(PagedMask newMask) {
        return newMask == mask ? this : new TableSegment(rows, newMask);
    }

    public TableSegment withRows(SegmentRows newRows) {
        return new TableSegment(newRows, mask);
    }

    public IntStream streamLivePositions(int start, int end) {
        return IntStream.range(start, end).filter(position -> !mask.isDeleted(position));
    }

    /** Adds the ids of the live rows to {@code output}. */
    public void collectLiveIds(RowIdSet.Builder output) {
        if (getLiveRowCount() > 0) {
            rows.getRowIds().visitParts((_, _) -> true, (ids, firstRank) -> {
                for (int slot = 0; slot < ids.getSlotCount(); slot++) {
                    output.addWord(
                            ids.getWordIndex(slot),
                            Long.expand(~mask.getBits(firstRank + ids.getSlotRank(slot)), ids.getWord(slot)));
                }
            });
        }
    }

    /** Adds to {@code output} the ids of the rows that are deleted here and not in {@code earlierMask}. */
    public void collectIdsDeletedSince(PagedMask earlierMask, RowIdSet.Builder output) {
        rows.getRowIds().selectIds(mask.subtractMask(earlierMask), output);
    }

    /** Returns this segment with the live rows among {@code ids} deleted. */
    public TableSegment deleteIds(RowIdSet ids) {
        PagedMask.Editor editor = mask.createEditor();
        markIds(rows.getRowIds(), ids, editor);
        return withMask(editor.build());
    }

    /** Like {@link #deleteIds}, given that no layer has one of {@code ids}. It reads no layer. */
    TableSegment deleteValidatedIds(RowIdSet ids) {
        PagedMask.Editor editor = PagedMask.EMPTY.withRecent(mask.getRecent()).createEditor();
        markIds(rows.getRowIds(), ids, editor);
        return withMask(mask.withRecent(editor.build().getRecent()));
    }

    /** Returns the ranks in {@code rowIds} of those of {@code ids} that it has. */
    public static SparseBitmap findPositions(RowIds rowIds, RowIdSet ids) {
        PagedMask.Editor editor = PagedMask.EMPTY.createEditor();
        markIds(rowIds, ids, editor);
        return editor.build().getRecent();
    }

    private static void markIds(RowIds rowIds, RowIdSet ids, PagedMask.Editor editor) {
        if (rowIds.size() == 0) {
            return;
        }
        rowIds.visitParts(ids::intersectsRange, (part, firstRank) -> {
            int endSlot = ids.findSlot(((part.getEndId() - 1) >>> 6) + 1);
            int ownSlot = 0;
            for (int slot = ids.findSlot(part.getFirstId() >>> 6); slot < endSlot; slot++) {
                long wordIndex = ids.getWordIndex(slot);
                if (part.getWordIndex(ownSlot) < wordIndex) {
                    ownSlot = part.advanceSlot(ownSlot, wordIndex);
                }
                if (part.getWordIndex(ownSlot) == wordIndex) {
                    editor.setBits(
                            firstRank + part.getSlotRank(ownSlot),
                            Long.compress(ids.getWord(slot), part.getWord(ownSlot)));
                }
            }
        });
    }

    /** Reads {@code columns} of the live rows, in order. */
    public RowStream readLiveRows(List<ColumnDefinition> columns) {
        return readRows(columns, 0, position -> !mask.isDeleted(position));
    }

    /** Returns {@code columns} of the live rows from {@code startPosition}. */
    public RowBatch loadLiveRows(List<ColumnDefinition> columns, int startPosition) {
        return loadRows(columns, startPosition, position -> !mask.isDeleted(position));
    }

    /** Returns {@code columns} at the positions from {@code startPosition} that {@code isSelected} accepts. */
    public RowBatch loadRows(List<ColumnDefinition> columns, int startPosition, IntPredicate isSelected) {
        return RowBatch.concatenate(
                ColumnLists.listColumnTypes(columns),
                readRows(columns, startPosition, isSelected).readAllBatches());
    }

    public RowStream readRows(List<ColumnDefinition> columns, int startPosition, IntPredicate isSelected) {
        RowStream source = rows.readColumns(columns);
        return new RowStream() {
            private int batchPosition;

            @Override
            public @Nullable RowBatch readBatch() {
                RowBatch batch = source.readBatch();
                if (batch == null) {
                    return null;
                }
                int startIndex = Math.clamp((long) startPosition - batchPosition, 0, batch.rowCount());
                int[] selectedIndexes = new int[batch.rowCount() - startIndex];
                int selectedCount = 0;
                for (int index = startIndex; index < batch.rowCount(); index++) {
                    selectedIndexes[selectedCount] = index;
                    selectedCount += isSelected.test(batchPosition + index) ? 1 : 0;
                }
                batchPosition += batch.rowCount();
                return selectedCount == batch.rowCount() ? batch : batch.gather(selectedIndexes, selectedCount);
            }

            @Override
            public void close() {
                source.close();
            }
        };
    }
}
