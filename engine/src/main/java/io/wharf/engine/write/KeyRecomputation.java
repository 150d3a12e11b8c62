package io.wharf.engine.write;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.executor.QueryExecutor;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.command.Write;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.DatabaseState;
import io.wharf.table.Workspace;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Catches a bulk statement up with concurrent commits to its target, in time proportional to the keys that they changed.
 * The changes for a key depend on no other target row (see {@link Write#keyRestricted}), so replacing those of every
 * changed key yields the changes of a run on the newer snapshot, provided that the other tables did not change.
 */
final class KeyRecomputation {
    record Result(Workspace workspace, long rowCountDelta) {}

    private final Write write;
    private final Set<Long> readTableIds;
    private final StatementScope scope;
    private final WriteReservation reservation;
    private final RestrictedQuery query;

    KeyRecomputation(
            Write write,
            BoundStatement bound,
            QueryExecutor executor,
            StatementScope scope,
            WriteReservation reservation) {
        this.write = write;
        this.readTableIds = bound.readTableIds();
        this.scope = scope;
        this.reservation = reservation;
        this.query = new RestrictedQuery(write, executor, scope, reservation);
    }

    /** Returns null if a source table or a definition changed between the base of {@code workspace} and {@code newer}. */
    @Nullable
    Result recomputeKeys(Workspace workspace, DatabaseState newer) {
        DatabaseState base = workspace.getBase();
        long tableId = write.table().id();
        RowBatch keys;
        Workspace.Discard discard;
        try {
            validateSources(base, newer);
            keys = query.changesEverySourceKey()
                    ? workspace.findConflictingKeys(newer, tableId)
                    : newer.findChangedKeys(base, tableId);
            discard = workspace.rebaseDiscardingKeys(newer, tableId, keys);
        } catch (WharfException e) {
            if (WriteStatement.isConflict(e)) {
                return null;
            }
            throw e;
        }
        if (keys.rowCount() == 0) {
            return new Result(discard.workspace(), 0);
        }

        DatabaseSnapshot snapshot = newer.selectAddedSegments(base, tableId);
        reservation.resetUsage();

        try (ChangeApplier applier = new ChangeApplier(write, discard.workspace(), reservation, scope)) {
            applier.applyChanges(query.computeChanges(keys, snapshot));
            return new Result(applier.finishChanges(), applier.getRowCount() - discard.discardedKeyCount());
        } finally {
            reservation.finishRun();
        }
    }

    /** Throws 40001 if the statement now binds differently, or the rows of a table other than the target changed. */
    private void validateSources(DatabaseState base, DatabaseState newer) {
        if (!base.getCatalog().equals(newer.getCatalog())
                && !scope.bindPlan(newer.getCatalog()).getCommand().equals(write)) {
            throw new WharfException(SqlState.SERIALIZATION_FAILURE, "a relation of the statement was altered");
        }
        Workspace reads = Workspace.begin(base);
        for (long tableId : readTableIds) {
            if (tableId != write.table().id()) {
                reads = reads.recordRead(tableId);
            }
        }
        Workspace _ = reads.rebase(newer);
    }
}
