package io.wharf.table;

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
    static final StagedDeletes EMPTY = new StagedDeletes(ConsPStack.empty(), RowIdSet.EMPTY, ConsPStack.empty(), 0);

    /** Adds {@code ids}, and uploads the inline sets as a delete file if they exceed the limit. */
    StagedDeletes addIds(RowIdSet ids, UploadScope scope) {
        if (ids.isEmpty()) {
            return this;
        }
        StagedDeletes added =
                new StagedDeletes(files, restoredIds, inlineSets.plus(ids), inlineSlotCount + ids.getSlotCount());
        if (added.inlineSlotCount <= scope.storage().getOptions().inlineDeleteSlotLimit()) {
            return added;
        }
        RowIdSet uploadedIds = added.mergeInlineSets();
        ObjectReference file = scope.storage().uploadDeleteFile(scope.createDataKey("deletes"), uploadedIds);
        return new StagedDeletes(files.plus(file), restoredIds.subtract(uploadedIds), ConsPStack.empty(), 0);
    }

    /** Removes {@code ids}, all of which are staged, without changing a delete file. */
    StagedDeletes removeIds(RowIdSet ids) {
        RowIdSet remainingIds = mergeInlineSets().subtract(ids);
        return new StagedDeletes(
                files,
                files.isEmpty() ? restoredIds : restoredIds.union(ids),
                ConsPStack.singleton(remainingIds),
                remainingIds.getSlotCount());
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
