package io.wharf.table;

import io.wharf.table.encoding.DefinitionEncoding;
import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.proto.Rewrite;
import io.wharf.table.proto.SegmentRecord;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.TransactionChanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Applies a valid commit to a state. The result depends on nothing else, so all nodes assign the same row ids. */
final class ChangeApplier {
    private ChangeApplier() {}

    static DatabaseState applyChanges(DatabaseState original, TransactionChanges changes) {
        DatabaseState state = applySchemaChanges(original, changes);
        for (TableWrite write : changes.getWritesList()) {
            state = state.withTable(applyWrite(state.getStorage(), state.getTableState(write.getTableId()), write));
        }
        for (Rewrite rewrite : changes.getRewritesList()) {
            state = state.withTable(
                    applyRewrite(state.getStorage(), state.getTableState(rewrite.getTableId()), rewrite));
        }
        for (long tableId : changes.getSealedTableIdsList()) {
            TableState table = state.findTableState(tableId);
            state = table == null ? state : state.withTable(table.sealChunk(RowIdSpace.INLINE));
        }
        return state;
    }

    static DatabaseState applySchemaChanges(DatabaseState state, TransactionChanges changes) {
        FormatVersions.checkVersion("commit", changes.getFormatVersion(), FormatVersions.TRANSACTION_CHANGES);
        return changes.getSchemaChangesCount() == 0
                ? state
                : state.applySchemaChanges(changes.getSchemaChangesList().stream()
                        .map(DefinitionEncoding::decodeChange)
                        .toList());
    }

    /** Returns sets whose union is the ids that {@code write} deletes. */
    static List<RowIdSet> loadDeletedIds(TableStorage storage, TableWrite write) {
        List<RowIdSet> sets = new ArrayList<>();
        sets.add(RowIdSet.decodeSet(write.getDeletedRowIds()));
        RowIdSet restoredIds = RowIdSet.decodeSet(write.getRestoredRowIds());
        write.getDeleteFilesList()
                .forEach(file -> sets.add(storage.loadDeleteFile(file).subtract(restoredIds)));
        return sets;
    }

    private static TableState applyWrite(TableStorage storage, TableState original, TableWrite write) {
        TableState table = original.countChange();
        for (RowIdSet ids : loadDeletedIds(storage, write)) {
            table = table.deleteIds(ids);
        }
        for (SegmentRecord file : write.getFilesList()) {
            table = table.appendFile(RowIdSpace.BULK, storage, file.getFile(), TableSegment.decodeMask(file));
        }
        return write.getInlineRows().isEmpty()
                ? table
                : table.appendRows(
                        RowIdSpace.INLINE, RowBatchEncoding.decodeRows(write.getInlineRows(), table.getColumnTypes()));
    }

    /** Replaces the inputs with the outputs, in which the rows that were deleted during the rewrite are masked. */
    private static TableState applyRewrite(TableStorage storage, TableState table, Rewrite rewrite) {
        SegmentTree tree = table.getTree();
        RowIdSet.Builder liveIdBuilder = new RowIdSet.Builder();
        for (Rewrite.Input input : rewrite.getInputsList()) {
            TableSegment segment = Objects.requireNonNull(tree.findSegment(input.getFirstRowId()));
            segment.collectLiveIds(liveIdBuilder);
            tree = tree.removeSegment(segment);
        }
        RowIdSet liveIds = liveIdBuilder.build();
        for (SegmentRecord output : rewrite.getOutputsList()) {
            RowIdSet rowIds = RowIdSet.decodeSet(output.getRowIds());
            StoredFile file = new StoredFile(storage, output.getFile(), rowIds, table.getKeyColumns());
            tree = tree.putSegment(new TableSegment(file, PagedMask.EMPTY).deleteIds(rowIds.subtract(liveIds)));
        }
        return table.withTree(tree);
    }
}
