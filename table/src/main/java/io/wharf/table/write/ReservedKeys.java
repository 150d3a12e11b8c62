package io.wharf.table.write;

import io.wharf.table.RowIdSpace;
import io.wharf.table.key.KeyRange;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.ChangeValidator;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableState;
import java.util.HashMap;
import java.util.Map;

/** Decides which inserts of other transactions cannot make a commit stale, so that its reservation need not hold them. */
public final class ReservedKeys {
    private ReservedKeys() {}

    /**
     * Returns, by table id, the range of the keys that {@code workspace} inserts. A table is absent if any new row makes
     * {@code changes}, the workspace's commit, stale.
     */
    public static Map<Long, KeyRange> findKeyRanges(Workspace workspace, TransactionChanges changes) {
        Map<Long, KeyRange> ranges = new HashMap<>();
        for (TableWrite write : changes.getWritesList()) {
            TableState table = (TableState) workspace.getSnapshot().getTable(write.getTableId());
            TableState committed = workspace.getBase().findTableState(write.getTableId());
            if (committed != null
                    && !write.getHasUnlistedAbsentKeys()
                    && !table.getDefinition().hasUniqueIndex()
                    && committed.getDefinition().equals(table.getDefinition())) {
                ranges.put(
                        write.getTableId(),
                        table.listSegments(RowIdSpace.STAGED).stream()
                                .map(segment -> segment.getRows().getKeyRange())
                                .reduce(KeyRange.EMPTY, KeyRange::union));
            }
        }
        changes.getReadsList().forEach(read -> ranges.remove(read.getTableId()));
        changes.getKeyClaims().getTableIdsList().forEach(ranges::remove);
        return ranges;
    }

    /** Returns whether {@code write}, a part of {@code changes}, only inserts inline rows whose keys are all below or all above {@code range}. */
    public static boolean insertsOutside(
            DatabaseState state, TransactionChanges changes, TableWrite write, KeyRange range) {
        TableState table = state.findTableState(write.getTableId());
        return table != null
                && write.getFilesCount() + changes.getSchemaChangesCount() == 0
                && !Changes.deletesRows(write)
                && ChangeValidator.findViolatedPrecondition(state, changes).isEmpty()
                && !(table.hasPrimaryKey()
                        && !write.getInlineRows().isEmpty()
                        && !range.equals(KeyRange.EMPTY)
                        && ChangeValidator.decodeInlineKeys(table, write)
                                .computeRange()
                                .overlaps(range));
    }
}
