package io.wharf.table.state;

import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.RowIdSpace;
import io.wharf.table.TableStorage;
import io.wharf.table.proto.SegmentRecord;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.TransactionChanges;

/** Predicts the state after an announced bulk write, so that a node can prepare what it derives from the rows. */
public final class CommitPreview {
    private CommitPreview() {}

    /**
     * Returns {@code state} with the data files and the deletes of {@code changes} applied as uncommitted writes. Nothing
     * is validated, so the result can have duplicate keys and must not serve a query.
     */
    public static DatabaseSnapshot applyFiles(DatabaseState state, TransactionChanges changes) {
        DatabaseState preview = state;
        for (TableWrite write : changes.getWritesList()) {
            TableState table = state.findTableState(write.getTableId());
            if (table != null
                    && write.getFilesList().stream()
                            .allMatch(file -> StoredFile.isReadableAs(file.getFile(), table.getDefinition()))) {
                preview = preview.withTable(applyWrite(state.getStorage(), table, write));
            }
        }
        return preview;
    }

    private static TableState applyWrite(TableStorage storage, TableState original, TableWrite write) {
        TableState table = new CommittedDeletes(storage, write).previewDeletes(original);

        for (SegmentRecord file : write.getFilesList()) {
            table = table.appendFile(
                    RowIdSpace.STAGED,
                    storage,
                    file.getFile(),
                    SegmentSetEncoding.decodeMask(storage, file, table.getChangeCount()));
        }
        return table;
    }
}
