package io.wharf.commit;

import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Workspace;

/** Moves a transaction's writes to a newer state after the owner found them stale. {@code Workspace::rebase} is one. */
@FunctionalInterface
public interface Rebaser {
    /** Returns a workspace based on {@code newerState}, possibly without changes, or throws (40001 for a conflict). */
    Workspace rebase(Workspace workspace, DatabaseState newerState);
}
