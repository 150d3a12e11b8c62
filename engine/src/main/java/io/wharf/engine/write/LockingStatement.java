package io.wharf.engine.write;

import io.wharf.common.CancellationPoints;
import io.wharf.common.WharfException;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.engine.statement.BoundPlan;
import io.wharf.sql.command.Command;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableVersion;
import io.wharf.table.write.StatementChanges;
import io.wharf.table.write.Workspace;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a SELECT FOR UPDATE, and its result. A single run of the query yields both the result and the rows to
 * lock, and all of them are locked before the first is sent.
 */
public final class LockingStatement implements LoggedStatement, RowStream {
    private final StatementScope scope;
    private final WriteReservation reservation;
    private final Path spillDirectory;
    private BoundPlan plan;
    private ResultSpool result;
    private BigInteger resultHash = BigInteger.ZERO;
    private boolean sent;

    /** The changes of the last run to each locked table. Empty after {@link #releaseSnapshot}. */
    private List<StatementChanges> lastChanges = List.of();

    /** A liveness test for each table of which the last run locked exactly one row. */
    private List<Predicate<DatabaseState>> singleRowTests = List.of();

    /** {@code plan} may be stale. */
    public LockingStatement(BoundPlan plan, StatementScope scope, WriteReservation reservation, Path spillDirectory) {

        this.plan = plan;
        this.scope = scope;
        this.reservation = reservation;
        this.spillDirectory = spillDirectory;
        this.result = new ResultSpool(spillDirectory, List.of());
    }

    /** Returns the plan of the last run. */
    public BoundPlan getPlan() {
        return plan;
    }

    public StatementScope getScope() {
        return scope;
    }

    public WriteReservation getReservation() {
        return reservation;
    }

    /** Returns whether the result is small enough to be withheld, so that a catch-up may replace it. */
    public boolean hasSmallResult() {
        return result.getSizeBytes() <= LoggedQuery.MAX_KEPT_BYTES;
    }

    /** Binds and runs the statement, and returns {@code before} with the locks. */
    public Workspace runStatement(Workspace before) {
        plan = scope.bindPlan(before.getSnapshot().getCatalog());
        return runQuery(before);
    }

    /** Returns false if the statement locks a single row of a table, and another transaction has changed that row first. */
    public boolean canCatchUp(DatabaseState newer) {
        return singleRowTests.stream().allMatch(isLive -> isLive.test(newer));
    }

    @Override
    public Workspace catchUp(Workspace before, boolean catalogChanged) {
        scope.resumeStatement();
        scope.checkCurrentRoles();
        if (catalogChanged
                && !scope.bindPlan(before.getSnapshot().getCatalog())
                        .getCommand()
                        .equals(getQuery())) {
            throw createConflict();
        }
        if (catalogChanged || !hasSameInputs(before)) {
            return scope.getCancellation().runWithCancellableWaits(() -> runQuery(before));
        }
        Workspace after = before;
        for (StatementChanges changes : lastChanges) {
            after = changes.moveOnto(after, new RowBatch(List.of(), 0));
        }
        lastChanges = listChanges(before, after);
        return after.recordKeptOrphans(before, _ -> List.of(), false);
    }

    /** Returns whether the inputs of the last run are known to be the same in {@code before}. */
    private boolean hasSameInputs(Workspace before) {
        if (lastChanges.isEmpty() || UntracedInputs.mayAffectPlan(plan, false)) {
            return false;
        }
        List<TableVersion> versions = LoggedQuery.findVersions(plan, before);
        return versions != null
                && versions.equals(
                        LoggedQuery.findVersions(plan, lastChanges.getFirst().before()));
    }

    private Workspace runQuery(Workspace before) {
        try (LockedRows rows = new LockedRows(getQuery().tables(), spillDirectory)) {
            readResult(before, rows);
            return lockRows(before, rows);
        }
    }

    private Workspace lockRows(Workspace before, LockedRows rows) {
        reservation.resetUsage();
        try {
            Workspace after = rows.rewriteRows(before, reservation, scope.getCancellation());
            lastChanges = listChanges(before, after);
            singleRowTests = lastChanges.stream()
                    .filter(changes -> rows.countRows(changes.tableId()) == 1)
                    .map(StatementChanges::createLivenessTest)
                    .toList();
            return after.recordKeptOrphans(before, _ -> List.of(), false);
        } finally {
            reservation.finishRun();
            reservation.releaseBulkChanges();
        }
    }

    /** Runs the query. Its rows replace an unsent result; if they differ from a sent one, it throws 40001. */
    private void readResult(Workspace workspace, LockedRows lockedRows) {
        Command.LockingQuery query = getQuery();
        List<Integer> resultIndexes =
                IntStream.range(0, query.columns().size()).boxed().toList();
        if (!sent) {
            result.close();
            result = new ResultSpool(
                    spillDirectory, query.plan().getOutputTypes().subList(0, resultIndexes.size()));
        }
        ResultDigest digest = new ResultDigest(isSorted(query.plan()));
        try (RowStream rows = CancellationPoints.runCancellable(
                scope.getCancellation()::throwIfCancelled,
                () -> plan.getQueries()
                        .getMainQuery()
                        .execute(scope.createContext(workspace.getSnapshot(), Map.of())))) {
            for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                scope.getCancellation().throwIfCancelled();
                lockedRows.addBatch(batch);
                RowBatch resultBatch = batch.selectColumns(resultIndexes);
                digest.addBatch(resultBatch);
                if (!sent) {
                    result.addBatch(resultBatch);
                }
            }
        }
        if (sent && !digest.getHash().equals(resultHash)) {
            throw createConflict();
        }
        resultHash = digest.getHash();
    }

    private static boolean isSorted(Plan node) {
        return node instanceof Plan.Sort
                || ((node instanceof Plan.Project || node instanceof Plan.PassThrough)
                        && isSorted(Plans.getInputs(node).getLast()));
    }

    private List<StatementChanges> listChanges(Workspace before, Workspace after) {
        return getQuery().tables().stream()
                .map(TableDefinition::id)
                .distinct()
                .map(tableId -> new StatementChanges(before, after, tableId))
                .toList();
    }

    @Override
    public void releaseSnapshot() {
        lastChanges = List.of();
        reservation.releaseAll();
    }

    @Override
    public void fixResult() {
        sent = true;
    }

    @Override
    public @Nullable RowBatch readBatch() {
        sent = true;
        return result.readBatch();
    }

    @Override
    public long getBufferedBytes() {
        return result.getBufferedBytes();
    }

    @Override
    public void close() {
        sent = true;
        result.close();
    }

    private Command.LockingQuery getQuery() {
        return (Command.LockingQuery) plan.getCommand();
    }

    private WharfException createConflict() {
        return LoggedStatement.createResultConflict("the result of SELECT FOR UPDATE on \"%s\""
                .formatted(getQuery().tables().getFirst().name()));
    }
}
