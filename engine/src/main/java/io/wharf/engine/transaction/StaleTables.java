package io.wharf.engine.transaction;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.RelationDefinition;
import io.wharf.engine.statement.BoundPlan;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableVersion;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The tables in which a fixed snapshot may lack the commit of an earlier holder of one of the transaction's advisory locks. */
final class StaleTables {
    private final Map<Long, String> namesById = new HashMap<>(0);

    /** {@code head} includes each commit that was acknowledged before the lock was granted. */
    void addChangedTables(DatabaseState snapshot, DatabaseState head) {
        for (RelationDefinition relation : snapshot.getCatalog().getRelations()) {
            if (!Objects.equals(
                    TableVersion.findVersion(snapshot, relation.id()), TableVersion.findVersion(head, relation.id()))) {
                namesById.put(relation.id(), relation.name());
            }
        }
    }

    void clearTables() {
        namesById.clear();
    }

    /** Throws 40001 if {@code plan} reads one of the tables. */
    void checkReads(BoundPlan plan) {
        if (namesById.isEmpty()) {
            return;
        }
        for (long tableId : plan.getBoundStatement().readTableIds()) {
            if (namesById.containsKey(tableId)) {
                throw new WharfException(
                                SqlState.SERIALIZATION_FAILURE,
                                "could not serialize access because table \"%s\" changed between the snapshot and an advisory lock"
                                        .formatted(namesById.get(tableId)))
                        .withHint("Take the lock before the transaction uses a table, or use READ COMMITTED.");
            }
        }
    }
}
