package io.wharf.table.state;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.ColumnLists;
import io.wharf.table.RowIdSpace;
import io.wharf.table.Segment;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.key.FilterMembership;
import io.wharf.table.proto.SegmentRecord;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows and the deletion mask of a {@link Segment}, with operations on row ids. Immutable; compared by identity. */
public final class TableSegment {
    /** The objects of a file's segment, tree node and descriptor, without the content of their strings. */
    private static final long BYTES_PER_FILE = 700;

    private final SegmentRows rows;
    private final PagedMask mask;
    private final Segment segment;
    private final long firstRowId;
    private final FilterMembership filterMembership;

    public TableSegment(SegmentRows rows, PagedMask mask) {
        this(rows, mask, new FilterMembership());
    }

    private TableSegment(SegmentRows rows, PagedMask mask, FilterMembership filterMembership) {
        this.filterMembership = filterMembership;
        this.rows = rows;
        this.mask = mask;
        this.segment = new Segment(rows.asSegmentData(), mask);
        this.firstRowId = rows.getRowIds().getFirstId();
    }

    /** Returns the deletion mask that {@code segment} stores. */
    public static PagedMask decodeMask(SegmentRecord segment) {
        return PagedMask.createFromPositions(RowIdSet.decodeSet(segment.getDeletedPositions()));
    }

    public SegmentRows getRows() {
        return rows;
    }

    public FilterMembership getFilterMembership() {
        return filterMembership;
    }

    public PagedMask getMask() {
        return mask;
    }

    public Segment asSegment() {
        return segment;
    }

    public long getFirstRowId() {
        return firstRowId;
    }

    public long getEndRowId() {
        return rows.getRowIds().getEndId();
    }

    public int getRowCount() {
        return rows.getRowIds().size();
    }

    /** Returns the size of the rows if they are in memory, or 0. */
    long getMemoryBytes() {
        return rows instanceof MemoryChunk chunk ? chunk.getSizeBytes() : 0;
    }

    /** Returns the heap of the rows and their mask if they are unflushed, or 0. */
    long getTailHeapBytes() {
        return rows instanceof MemoryChunk chunk ? chunk.estimateHeapBytes() + mask.getHeapBytes() : 0;
    }

    /** Returns the heap of a file's descriptor, row ids and unshared mask pages, or 0 for unflushed rows. */
    long getMetadataBytes() {
        return rows instanceof StoredFile file
                ? BYTES_PER_FILE * (1 + file.getDescriptor().getBases().getFilesCount())
                        + file.getDescriptor().getSerializedSize()
                        + mask.getHeapBytes()
                        + rows.getRowIds().getHeapBytes()
                : 0;
    }

    /** Returns this segment of {@code table} with its unflushed rows on the disk of {@code storage}, if they have {@code minBytes}. */
    TableSegment spillRows(TableStorage storage, TableDefinition table, long minBytes) {
        return rows instanceof MemoryChunk chunk && !chunk.isSpilled() && chunk.getSizeBytes() >= minBytes
                ? withRows(chunk.spillChunk(storage.getOptions().directory(), table))
                : this;
    }

    public int getLiveRowCount() {
        return getRowCount() - mask.getDeletedCount();
    }

    /** Returns the first position whose id had not been assigned at {@code earlier}. */
    public int findFirstPositionAddedSince(RowIdCounters earlier) {
        return rows.getRowIds().getRank(earlier.getNextId(RowIdSpace.findSpace(firstRowId)));
    }

    public TableSegment withMask(PagedMask newMask) {
        return newMask == mask ? this : new TableSegment(rows, newMask, filterMembership);
    }

    public TableSegment withRows(SegmentRows newRows) {
        return new TableSegment(newRows, mask);
    }

    public IntStream streamLivePositions(int start, int end) {
        return IntStream.range(start, end).filter(position -> !mask.isDeleted(position));
    }

    /** Adds the ids of the live rows to {@code output}. */
    public void collectLiveIds(RowIdSet.Builder output) {
        RowIdSet rowIds = rows.getRowIds();
        for (int slot = 0; slot < rowIds.getSlotCount(); slot++) {
            output.addWord(
                    rowIds.getWordIndex(slot),
                    Long.expand(~mask.getBits(rowIds.getSlotRank(slot)), rowIds.getWord(slot)));
        }
    }

    /** Adds to {@code output} the ids of the rows that are deleted here and not in {@code earlierMask}. */
    public void collectIdsDeletedSince(PagedMask earlierMask, RowIdSet.Builder output) {
        rows.getRowIds().selectIds(mask.subtractMask(earlierMask), output);
    }

    /** Returns this segment with the live rows among {@code ids} deleted. */
    public TableSegment deleteIds(RowIdSet ids) {
        PagedMask.Editor editor = mask.createEditor();
        RowIdSet rowIds = rows.getRowIds();
        int endSlot = ids.findSlot(((getEndRowId() - 1) >>> 6) + 1);
        int ownSlot = 0;

        for (int slot = ids.findSlot(firstRowId >>> 6); slot < endSlot; slot++) {
            long wordIndex = ids.getWordIndex(slot);
            if (rowIds.getWordIndex(ownSlot) < wordIndex) {
                ownSlot = rowIds.advanceSlot(ownSlot, wordIndex);
            }
            if (rowIds.getWordIndex(ownSlot) == wordIndex) {
                int position = rowIds.getSlotRank(ownSlot);
                long liveBits = Long.compress(ids.getWord(slot), rowIds.getWord(ownSlot)) & ~mask.getBits(position);
                editor.setBits(position, liveBits);
            }
        }
        return withMask(editor.build());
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
