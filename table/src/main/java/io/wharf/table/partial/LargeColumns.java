package io.wharf.table.partial;

import io.wharf.table.RowIdSpace;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the columns that an update should inherit even if the table is narrow, since row slots omit their values. */
public final class LargeColumns {
    private static final int MIN_MEAN_BYTES = 1024;
    private static final int MAX_SKIPPED_CHUNK_COUNT = 8;

    private LargeColumns() {}

    /** Returns the ids of the columns that have large values in the first or the newest file of a space, in logarithmic time. */
    public static Set<Integer> findIds(DatabaseState state, long tableId) {
        TableState table = state.findTableState(tableId);
        if (table == null) {
            return Set.of();
        }
        Set<Integer> ids = new HashSet<>();
        for (RowIdSpace space : RowIdSpace.COMMITTED) {
            addIds(table.getTree().findFirstEndingAfter(space.firstId), ids);
            TableSegment last = table.getTree().findFloor(space.endId - 1);
            for (int step = 0;
                    step < MAX_SKIPPED_CHUNK_COUNT && last != null && !(last.getRows() instanceof StoredFile);
                    step++) {
                last = table.getTree().findFloor(last.getFirstRowId() - 1);
            }
            addIds(last, ids);
        }
        return ids;
    }

    private static void addIds(@Nullable TableSegment segment, Set<Integer> ids) {
        if (segment != null
                && segment.getRows() instanceof StoredFile file
                && file.getHead().getLargeValueBytesCount() > 0) {
            for (Map.Entry<Integer, Integer> column :
                    file.getHead().getLargeValueBytesMap().entrySet()) {
                if (column.getValue() >= MIN_MEAN_BYTES) {
                    ids.add(column.getKey());
                }
            }
        }
    }
}
