package io.wharf.engine.transaction;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SchemaCatalog;
import io.wharf.table.state.DatabaseState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The relations of LOCK TABLE, whose definitions no later snapshot of the transaction may change. Violations throw 40001. */
final class GuardedRelations {
    private final Set<Long> relationIds = new HashSet<>(0);

    boolean isEmpty() {
        return relationIds.isEmpty();
    }

    void addRelations(List<Long> ids, SchemaCatalog catalog) {
        if (ids.stream().anyMatch(id -> catalog.findRelation(id).isEmpty())) {
            throw createLockConflict();
        }
        relationIds.addAll(ids);
    }

    /** Closes {@code newPin} if it throws. */
    void checkUnchanged(DatabaseState state, PinnedSnapshot newPin) {
        for (long id : relationIds) {
            if (!state.getCatalog()
                    .findRelation(id)
                    .equals(newPin.getState().getCatalog().findRelation(id))) {
                newPin.close();
                throw createLockConflict();
            }
        }
    }

    private static WharfException createLockConflict() {
        return new WharfException(
                SqlState.SERIALIZATION_FAILURE,
                "could not serialize access due to a concurrent change of a locked relation");
    }
}
