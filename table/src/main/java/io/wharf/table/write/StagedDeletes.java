package io.wharf.table.write;

import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.TableWrite;
import java.util.ArrayList;
import org.pcollections.ConsPStack;
import org.pcollections.PStack;

/**
 * The ids of the committed rows of one table that a transaction deletes: those in {@code files} and not in {@code
 * restoredIds}, and those in {@code inlineSets}. Adding a set takes constant time until the sets are uploaded.
 */
record StagedDeletes(
        PStack<ObjectReference> files, RowIdSet restoredIds, PStack<RowIdSet> inlineSets, int inlineSlotCount) {
    static final StagedDeletes EMPTY = new StagedDeletes(ConsPStack.empty(), RowIdSet.EMPTY, RowIdSet.EMPTY);

    StagedDeletes(PStack<ObjectReference> files, RowIdSet restoredIds, RowIdSet inlineIds) {
        this(files, restoredIds, ConsPStack.singleton(inlineIds), inlineIds.getSlotCount());
    }

    /** Adds {@code ids}, and uploads the inline sets as a delete file if they exceed the limit. */
    StagedDeletes addIds(RowIdSet ids, UploadScope scope) {
        if (ids.isEmpty()) {
            return this;
        }
        StagedDeletes added =
                new StagedDeletes(files, restoredIds, inlineSets.plus(ids), inlineSlotCount + ids.getSlotCount());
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
        return new StagedDeletes(files.plus(file), restoredIds, inlineIds.subtract(uploadedIds));
    }

    /** Removes {@code ids}, all of which are staged, without changing a delete file. */
    StagedDeletes removeIds(RowIdSet ids) {
        return new StagedDeletes(
                files,
                files.isEmpty() ? restoredIds : restoredIds.union(ids),
                mergeInlineSets().subtract(ids));
    }

    int countInlineIds() {
        return inlineSets.stream().mapToInt(RowIdSet::size).sum();
    }

    boolean isEmpty() {
        return files.isEmpty() && inlineSlotCount == 0;
    }

    void encodeInto(TableWrite.Builder write) {
        write.addAllDeleteFiles(files)
                .setRestoredRowIds(restoredIds.encodeSet())
                .setDeletedRowIds(mergeInlineSets().encodeSet());
    }

    private RowIdSet mergeInlineSets() {
        return RowIdSet.unionAll(new ArrayList<>(inlineSets));
    }
}
