package io.wharf.table.write;

import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import org.pcollections.ConsPStack;
import org.pcollections.PStack;

/**
 * The ids of the committed rows of one table that a transaction deletes: those in {@code files} and not in {@code
 * restoredIds}, and those in {@code inlineSets}. Adding a set takes constant time until the sets are uploaded.
 * Only a cluster whose format has no {@link MaskDeletes} uses it.
 */
record IdDeletes(PStack<ObjectReference> files, RowIdSet restoredIds, PStack<RowIdSet> inlineSets, int inlineSlotCount)
        implements StagedDeletes {
    static final IdDeletes NONE = new IdDeletes(ConsPStack.empty(), RowIdSet.EMPTY, RowIdSet.EMPTY);

    IdDeletes(PStack<ObjectReference> files, RowIdSet restoredIds, RowIdSet inlineIds) {
        this(files, restoredIds, ConsPStack.singleton(inlineIds), inlineIds.getSlotCount());
    }

    /** Adds {@code ids}, and uploads the inline sets as a delete file if they exceed the limit. */
    IdDeletes addIds(RowIdSet ids, UploadScope scope) {
        if (ids.isEmpty()) {
            return this;
        }
        IdDeletes added = new IdDeletes(files, restoredIds, inlineSets.plus(ids), inlineSlotCount + ids.getSlotCount());
        if (added.inlineSlotCount <= scope.getInlineDeleteSlotLimit()) {
            return added;
        }
        // An id that was restored and deleted again stays inline, so that no id is in two files.
        RowIdSet inlineIds = added.mergeInlineSets();
        RowIdSet uploadedIds = inlineIds.subtract(restoredIds);
        if (uploadedIds.isEmpty()) {
            return added;
        }
        ObjectReference file = scope.storage().uploadDeleteFile(scope.createDataKey("deletes"), uploadedIds);
        return new IdDeletes(files.plus(file), restoredIds, inlineIds.subtract(uploadedIds));
    }

    @Override
    public StagedDeletes restoreRows(TableState masked, TableState restored) {
        RowIdSet ids = MaskEdits.findDeletedIds(masked, restored);

        return new IdDeletes(
                files,
                files.isEmpty() ? restoredIds : restoredIds.union(ids),
                mergeInlineSets().subtract(ids));
    }

    @Override
    public long countInlineRows() {
        return inlineSets.stream().mapToLong(RowIdSet::size).sum();
    }

    @Override
    public boolean hasUploads() {
        return !files.isEmpty();
    }

    @Override
    public boolean isEmpty() {
        return files.isEmpty() && inlineSlotCount == 0;
    }

    @Override
    public void encodeInto(TableState view, TableState committed, EncodedSegments segments, TableWrite.Builder write) {
        write.addAllDeleteFiles(files)
                .setRestoredRowIds(restoredIds.encodeSet())
                .setDeletedRowIds(mergeInlineSets().encodeSet());
    }

    private RowIdSet mergeInlineSets() {
        return RowIdSet.unionAll(new ArrayList<>(inlineSets));
    }
}
