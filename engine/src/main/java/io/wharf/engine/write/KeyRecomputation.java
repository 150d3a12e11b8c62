package io.wharf.engine.write;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.command.Write;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.DatabaseState;
import io.wharf.table.Workspace;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Catches a bulk statement up with concurrent commits to its target, in time proportional to the keys that they changed.
 * The changes for a key depend on no other target row (see {@link Write#keyRestricted}), so replacing those of every
 * changed key yields the changes of a run on the newer snapshot, provided that the other tables did not change.
 */
final class KeyRecomputation {
    record Result(Workspace workspace, long rowCountDelta) {}

    /** A slower restricted query leaves too little of the owner's 50 ms reservation for the rest of a round. */
    private static final Duration MAX_QUERY_DURATION = Duration.ofMillis(15);

    /** This many changed keys mean that the table is busy, so that more rounds will follow. */
    private static final int MIN_INDEXED_KEY_COUNT = 1000;

    private final Write write;
    private final Set<Long> readTableIds;
    private final StatementScope scope;
    private final WriteReservation reservation;
    private final QueryExecutor executor;
    private final PreparedQuery restrictedQuery;
    /** Null once indexing the source has been tried, or if it is impossible. */
    private SourceIndex.@Nullable Restriction restriction;

    private @Nullable SourceIndex sourceIndex;
    private boolean hadSlowQuery;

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
        this.executor = executor;
        this.restriction = SourceIndex.findRestriction(write);
        this.restrictedQuery = executor.prepareQuery(Objects.requireNonNull(write.keyRestricted()));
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
            keys = newer.findChangedKeys(base, tableId);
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
        indexSourceIfNeeded(newer, keys.rowCount());
        DatabaseSnapshot snapshot = newer.selectAddedSegments(base, tableId);
        reservation.resetUsage();
        long startNanos = System.nanoTime();
        try (ChangeApplier applier = new ChangeApplier(write, discard.workspace(), reservation, scope)) {
            applier.applyChanges(
                    sourceIndex != null
                            ? sourceIndex.computeChanges(keys, snapshot, scope)
                            : restrictedQuery.execute(
                                    scope.createContext(snapshot, Map.of(Write.RESTRICTED_KEYS_NAME, List.of(keys)))));
            hadSlowQuery |= System.nanoTime() - startNanos > MAX_QUERY_DURATION.toNanos();
            return new Result(applier.finishChanges(), applier.getRowCount() - discard.discardedKeyCount());
        } finally {
            reservation.finishRun();
        }
    }

    /** After few changes, one restricted query is cheaper than the index, and may be the only one. */
    private void indexSourceIfNeeded(DatabaseState state, int changedKeyCount) {
        SourceIndex.Restriction candidate = restriction;
        if (candidate == null || (!hadSlowQuery && changedKeyCount < MIN_INDEXED_KEY_COUNT)) {
            return;
        }
        restriction = null;
        try {
            sourceIndex = SourceIndex.buildIndex(
                    write, candidate, executor, scope.createContext(state, Map.of()), reservation);
        } catch (WharfException e) {
            if (e.getSqlState() != SqlState.INSUFFICIENT_RESOURCES) {
                throw e;
            }
            reservation.releaseAll();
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
