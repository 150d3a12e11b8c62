package io.wharf.engine.lock;

import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.Rebaser;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.SchemaChange;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Workspace;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Orders the commits of a lock's holder before the release of that lock by its node's eviction, or after an unknown outcome. The database has a token, which changes
 * before such a release. A holder reads the token, then confirms that its node is up, and commits only if the token is unchanged.
 */
public final class LockFence implements Rebaser {
    private static final AccessKey KEY = new AccessKey.LockFence();

    private final Rebaser rebaser;
    private final Runnable confirmLocks;
    private Workspace changes;
    private @Nullable SchemaChange confirmedCondition;

    /** {@code confirmLocks} throws if the session's node has been evicted. */
    public LockFence(Workspace changes, Rebaser rebaser, Runnable confirmLocks) {
        this.changes = changes;
        this.rebaser = rebaser;
        this.confirmLocks = confirmLocks;
    }

    static void replaceToken(Database database) {
        try (PinnedSnapshot snapshot = database.acquireSnapshot(0, false)) {
            database.commitTransaction(createReplacement(snapshot.getState()), (_, newer) -> createReplacement(newer));
        }
    }

    private static Workspace createReplacement(DatabaseState state) {
        return Workspace.begin(state)
                .applySchemaChanges(List.of(new SchemaChange.ReplaceAccessList(
                        KEY,
                        state.getCatalog().getAccessLists().get(KEY),
                        new AccessList(UUID.randomUUID().toString(), Map.of()))));
    }

    /** Returns the changes with the condition on the token. */
    public Workspace addCondition() {
        AccessList token = changes.getBase().getCatalog().getAccessLists().get(KEY);
        SchemaChange condition = new SchemaChange.RequireOwner(KEY, token == null ? null : token.owner());
        if (!condition.equals(confirmedCondition)) {
            confirmLocks.run();
            confirmedCondition = condition;
        }
        return changes.applySchemaChanges(List.of(condition));
    }

    @Override
    public Workspace rebase(Workspace workspace, DatabaseState newer) {
        changes = rebaser.rebase(changes, newer);
        return addCondition();
    }
}
