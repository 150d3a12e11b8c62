package io.wharf.engine.transaction;

import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.Rebaser;
import io.wharf.common.WharfException;
import io.wharf.data.SchemaCatalog;
import io.wharf.engine.write.PointTransaction;
import io.wharf.engine.write.WriteCombiners;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.Workspace;

/** One session's access to its database. Its snapshots never go backwards, and they include its own commits. */
public final class SessionDatabase {
    private final Database database;
    private final WriteCombiners combiners;
    private long minVersion;

    public SessionDatabase(Database database, WriteCombiners combiners) {
        this.database = database;
        this.combiners = combiners;
    }

    public Database getDatabase() {
        return database;
    }

    /** With {@code confirmHead}, the snapshot includes every commit that was acknowledged before the call. */
    public PinnedSnapshot acquireSnapshot(boolean confirmHead) {
        PinnedSnapshot pin = database.acquireSnapshot(minVersion, confirmHead);
        observeVersion(pin.getState().getVersion());
        return pin;
    }

    public SchemaCatalog getCatalog(boolean confirmHead) {
        try (PinnedSnapshot pin = acquireSnapshot(confirmHead)) {
            return pin.getState().getCatalog();
        }
    }

    public void commitWorkspace(Workspace workspace, Rebaser rebaser) {
        observeVersion(database.commitTransaction(workspace, rebaser));
    }

    /** Waits until this node has applied the session's commits, unless it cannot follow the log. */
    void awaitOwnCommits() {
        try {
            acquireSnapshot(false).close();
        } catch (WharfException | StoreUnavailableException _) {
            // The commits are durable, so the client must not get an error.
        }
    }

    /** Returns false if {@link WriteCombiners} did not apply {@code transaction}. */
    boolean commitCombined(PointTransaction transaction) {
        long version = combiners.commitStatements(database, transaction, minVersion);
        observeVersion(version);
        return version != WriteCombiners.NOT_COMBINED;
    }

    private void observeVersion(long version) {
        minVersion = Math.max(minVersion, version);
    }
}
