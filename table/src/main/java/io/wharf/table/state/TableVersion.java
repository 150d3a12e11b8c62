package io.wharf.table.state;

import io.wharf.data.TableDefinition;
import org.jspecify.annotations.Nullable;

/** Identifies the committed rows of a table without retaining them. A flush or compaction keeps the version. */
public record TableVersion(TableDefinition definition, long changeCount) {
    /** Returns null if {@code state} has no such table. */
    public static @Nullable TableVersion findVersion(DatabaseState state, long tableId) {
        TableState table = state.findTableState(tableId);
        return table == null ? null : new TableVersion(table.getDefinition(), table.getChangeCount());
    }
}
