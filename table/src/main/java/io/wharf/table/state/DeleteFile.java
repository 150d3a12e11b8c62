package io.wharf.table.state;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.table.deletes.SparseBitmap;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.encoding.RowIds;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The ids in a delete file, which only tables without stored sets accept. For each segment it remembers the last mask that it was merged into and the result, so that
 * merging it into a later version of that mask costs only the pages that changed. A node can thus do the work for
 * millions of rows before the commit, off the threads that order and apply commits. Thread-safe.
 */
public final class DeleteFile {
    /** {@code merged} is the union of {@code original} and {@code positions}, the deleted rows among {@code rowIds}. */
    private record Merge(RowIds rowIds, SparseBitmap positions, SparseBitmap original, SparseBitmap merged) {}

    private final RowIdSet ids;
    private final Map<Long, Merge> mergesByFirstRowId = new ConcurrentHashMap<>();

    public DeleteFile(RowIdSet ids) {
        this.ids = ids;
    }

    public RowIdSet getIds() {
        return ids;
    }

    /** Returns {@code segment} with this file's rows deleted, except for those among {@code restoredIds}. */
    TableSegment deleteRows(TableSegment segment, RowIdSet restoredIds) {
        PagedMask.Editor editor = mergeWithMask(segment).createEditor();
        for (int livePosition : segment.deleteIds(restoredIds).getMask().subtractMask(segment.getMask())) {
            editor.clearPosition(livePosition);
        }
        return segment.withMask(editor.build());
    }

    /** Returns, and remembers, the union of the segment's mask and this file's rows. */
    @CanIgnoreReturnValue
    PagedMask mergeWithMask(TableSegment segment) {
        RowIds rowIds = segment.getRows().getRowIds();
        Merge previous = mergesByFirstRowId.get(segment.getFirstRowId());
        if (previous == null || previous.rowIds != rowIds) {
            SparseBitmap positions = TableSegment.findPositions(rowIds, ids);
            previous = new Merge(rowIds, positions, SparseBitmap.EMPTY, positions);
        }
        SparseBitmap recent = segment.getMask().getRecent();
        SparseBitmap merged = recent.unionIncrementally(previous.positions, previous.original, previous.merged);
        mergesByFirstRowId.put(segment.getFirstRowId(), new Merge(rowIds, previous.positions, recent, merged));
        return segment.getMask().withRecent(merged);
    }
}
