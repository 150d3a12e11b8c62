package io.wharf.table.state;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SchemaChange;
import io.wharf.table.RowIdSpace;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.DefinitionEncoding;
import io.wharf.table.encoding.DefinitionMigration;
import io.wharf.table.encoding.EncodedVector;
import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.encoding.LazyRows;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.index.IndexEdits;
import io.wharf.table.index.RunFloor;
import io.wharf.table.index.SharedIndexes;
import io.wharf.table.index.TableIndexes;
import io.wharf.table.partial.PartialRow;
import io.wharf.table.partial.PartialRowEncoding;
import io.wharf.table.partial.RowResolver;
import io.wharf.table.projection.state.ProjectionEdits;
import io.wharf.table.projection.state.ProjectionWrites;
import io.wharf.table.proto.Fold;
import io.wharf.table.proto.IndexEdit;
import io.wharf.table.proto.PositionEdit;
import io.wharf.table.proto.ProjectionEdit;
import io.wharf.table.proto.Rewrite;
import io.wharf.table.proto.SegmentRecord;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.TimeFloor;
import io.wharf.table.proto.TransactionChanges;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** Applies a valid commit to a state. The result depends on nothing else, so all nodes assign the same row ids. */
public final class ChangeApplier {
    private ChangeApplier() {}

    static DatabaseState applyChanges(DatabaseState original, TransactionChanges changes) {
        DatabaseState state = original.replaySchemaChanges(decodeSchemaChanges(changes));
        for (TableWrite write : changes.getWritesList()) {
            state = state.withCommittedTable(
                    applyWrite(state.getStorage(), state.getTableState(write.getTableId()), write));
        }
        for (IndexEdit edit : changes.getIndexEditsList()) {
            state = state.withTable(IndexEdits.applyEdit(state.getTableState(edit.getTableId()), edit));
        }
        for (ProjectionEdit edit : changes.getProjectionEditsList()) {
            state = state.withTable(ProjectionEdits.applyEdit(state.getTableState(edit.getTableId()), edit));
        }
        for (Rewrite rewrite : changes.getRewritesList()) {
            state = state.withCommittedTable(
                    applyRewrite(state.getStorage(), state.getTableState(rewrite.getTableId()), rewrite));
        }
        for (Fold fold : changes.getFoldsList()) {
            state = state.withCommittedTable(Folds.applyFold(
                            state.getStorage(), state.getTableState(fold.getTableId()), fold)
                    .orElseThrow(() -> new WharfException(
                            SqlState.DATA_CORRUPTED,
                            "commit folds sets that table %d does not have".formatted(fold.getTableId()))));
        }
        for (PositionEdit edit : changes.getPositionEditsList()) {
            state = state.withPositions(
                    state.getPositions().applyEdit(edit, original.findTableState(edit.getTableId())));
        }
        for (long tableId : changes.getSealedTableIdsList()) {
            TableState table = state.findTableState(tableId);
            state = table == null ? state : state.withCommittedTable(table.sealChunks());
        }
        for (long tableId : changes.getFinalizedTableIdsList()) {
            state = updateCounters(state, tableId, RowIdCounters::finalizePartialRows);
        }
        for (Map.Entry<Long, Long> fence : changes.getMinBaseVersionsMap().entrySet()) {
            state = updateCounters(state, fence.getKey(), counters -> counters.raiseMinBaseVersion(fence.getValue()));
        }
        return state;
    }

    private static DatabaseState updateCounters(
            DatabaseState state, long tableId, UnaryOperator<RowIdCounters> update) {
        TableState table = state.findTableState(tableId);
        return table == null
                ? state
                : state.withTable(table.withCounters(update.apply(table.getCounters()), table.getChangeCount()));
    }

    static DatabaseState applySchemaChanges(DatabaseState state, TransactionChanges changes) {
        List<SchemaChange> schemaChanges = decodeSchemaChanges(changes);
        return schemaChanges.isEmpty() ? state : state.applySchemaChanges(schemaChanges);
    }

    private static List<SchemaChange> decodeSchemaChanges(TransactionChanges changes) {
        FormatVersions.checkVersion("commit", changes.getFormatVersion(), FormatVersions.LATEST_TRANSACTION_CHANGES);
        return changes.getSchemaChangesCount() == 0
                ? List.of()
                : changes.getSchemaChangesList().stream()
                        .map(change -> DefinitionMigration.migrateChange(change, changes.getFormatVersion()))
                        .map(DefinitionEncoding::decodeChange)
                        .toList();
    }

    private static TableState applyWrite(TableStorage storage, TableState original, TableWrite write) {
        TableState table = new CommittedDeletes(storage, write)
                .applyDeletes(original.countChange())
                .orElseThrow(() -> new WharfException(
                        SqlState.DATA_CORRUPTED,
                        "commit deletes a row of table %s that is not live"
                                .formatted(original.getDefinition().name())));
        if (table.getDefinition().hasUniqueIndex()) {
            TableIndexes indexes = table.getIndexes();
            table = table.withIndexes(
                    indexes.withRecentKeys(indexes.recentKeys().addWrite(write, table.getChangeCount())));
        }
        table = table.withProjections(ProjectionWrites.applyDelta(table, write));
        for (TimeFloor floor : write.getProjectionDelta().getFloorsList()) {
            table = table.withIndexes(
                    RunFloor.addFloors(table.getIndexes(), floor, TableState.decodeCounters(write.getValidated())));
        }
        table = write.hasSourceCounters() ? SharedIndexes.addSharedFiles(storage, table, write) : table;
        for (SegmentRecord file : write.getFilesList()) {
            if (!SegmentSetEncoding.hasIds(file)) {
                table = table.appendFile(
                        RowIdSpace.BULK,
                        storage,
                        file.getFile(),
                        SegmentSetEncoding.decodeMask(storage, file, table.getChangeCount()));
            }
        }
        table = write.getInlineRows().isEmpty() ? table : appendInlineRows(table, write);
        return write.hasPartialRows()
                ? appendPartialRows(table, PartialRowEncoding.decodeCommit(write.getPartialRows(), original))
                : table;
    }

    /** A row whose base is in memory is completed now. Otherwise it would keep that chunk in the heap after its flush. */
    private static TableState appendPartialRows(TableState table, List<PartialRow> rows) {
        List<PartialRow> completedRows =
                rows.stream().filter(row -> row.base() instanceof MemoryChunk).toList();
        TableState result = table.appendPartialRows(
                RowIdSpace.PARTIAL,
                rows.stream().filter(row -> row.base() instanceof StoredFile).toList());
        return completedRows.isEmpty()
                ? result
                : result.appendRows(
                        RowIdSpace.UPDATED,
                        RowResolver.readRows(
                                completedRows,
                                table.getDefinition().columns(),
                                (base, columns, positions) -> ((MemoryChunk) base).copyPositions(columns, positions)));
    }

    private static TableState appendInlineRows(TableState table, TableWrite write) {
        List<EncodedVector> columns = RowBatchEncoding.splitColumns(write.getInlineRows(), table.getColumnTypes());
        int rowCount = RowBatchEncoding.readRowCount(write.getInlineRows());
        int newRowCount = Objects.checkIndex(rowCount - write.getUpdatedRowCount(), rowCount + 1);
        return table.appendRows(RowIdSpace.INLINE, LazyRows.selectRows(columns, 0, newRowCount))
                .appendRows(RowIdSpace.UPDATED, LazyRows.selectRows(columns, newRowCount, rowCount));
    }

    /** Replaces the inputs with the outputs, in which the rows that were deleted during the rewrite are masked. */
    private static TableState applyRewrite(TableStorage storage, TableState table, Rewrite rewrite) {
        if (rewrite.hasPositions()) {
            return PositionedRewrites.applyRewrite(storage, table, rewrite);
        }
        if (!ChangeValidator.areInputsPresent(table, rewrite.getInputsList())) {
            return SegmentRealignment.applyRewrite(storage, table, rewrite);
        }
        SegmentTree tree = table.getTree();
        RowIdSet.Builder liveIdBuilder = new RowIdSet.Builder();
        for (Rewrite.Input input : rewrite.getInputsList()) {
            TableSegment segment = Objects.requireNonNull(tree.findSegment(input.getFirstRowId()));
            segment.collectLiveIds(liveIdBuilder);
            tree = tree.removeSegment(segment);
        }
        RowIdSet liveIds = liveIdBuilder.build();
        int movedRowCount = 0;
        for (SegmentRecord output : rewrite.getOutputsList()) {
            RowIdSet rowIds = RowIdSet.decodeSet(output.getRowIds());
            StoredFile file = new StoredFile(storage, output.getFile(), rowIds, table.getKeyColumns());
            TableSegment segment = new TableSegment(file, PagedMask.EMPTY).deleteIds(rowIds.subtract(liveIds));
            movedRowCount += segment.getLiveRowCount();
            tree = tree.putSegment(segment);
        }
        // The inputs may have live rows that the writer of the rewrite held in other segments.
        return movedRowCount == liveIds.size()
                ? table.withTree(tree)
                : SegmentRealignment.applyRewrite(storage, table, rewrite);
    }
}
