package io.wharf.engine.transaction;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.write.Workspace;
import java.util.Set;
import java.util.function.Supplier;

/** Decides which outcomes of running statements again on a newer snapshot are conflicts. */
final class RerunErrors {
    private static final Set<String> SNAPSHOT_ERROR_CLASSES = Set.of("21", "22", "23", "2B", "3F", "42");

    private RerunErrors() {}

    /** Returns whether {@code error} depends on the rows and the catalog. */
    static boolean dependsOnSnapshot(WharfException error) {
        return SNAPSHOT_ERROR_CLASSES.contains(error.getSqlState().getCode().substring(0, 2));
    }

    /** DROP OWNED finds its relations in each run. Throws 40001 if {@code caughtUp} drops one that {@code changes} did not. */
    static void requireSameDrops(Workspace changes, Workspace caughtUp) {
        if (!changes.listDroppedIds().containsAll(caughtUp.listDroppedIds())) {
            throw new WharfException(
                    SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent schema change");
        }
    }

    /** An error of a statement that has succeeded before is a conflict. After a restart, only a changed result type is. */
    static Workspace translateErrors(Supplier<Workspace> rerun, boolean restarts) {
        try {
            return rerun.get();
        } catch (WharfException e) {
            throw e.getSqlState().getCode().startsWith("0A") || (!restarts && dependsOnSnapshot(e))
                    ? new WharfException(
                            SqlState.SERIALIZATION_FAILURE,
                            "could not serialize access due to a concurrent change: " + e.getMessage(),
                            e)
                    : e;
        }
    }
}
