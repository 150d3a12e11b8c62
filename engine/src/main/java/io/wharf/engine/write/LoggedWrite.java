package io.wharf.engine.write;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.incremental.RerunRequiredException;
import io.wharf.engine.incremental.SnapshotChange;
import io.wharf.engine.statement.CommandQueries;
import io.wharf.executor.merge.SequenceCalls;
import io.wharf.optimizer.rewrite.SourceOrder;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.PlanInliner;
import io.wharf.sql.plan.Plans;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.RowIdCounters;
import io.wharf.table.write.InsertedRows;
import io.wharf.table.write.StatementChanges;
import io.wharf.table.write.Workspace;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A DML or DDL statement of an open transaction. It recomputes the affected keys if it can, and otherwise runs again. */
public final class LoggedWrite implements LoggedStatement {
    /** A run that takes longer does not fit the owner's reservation, so it can lose indefinitely. */
    private static final Duration MAX_FAST_RUN_DURATION = Duration.ofMillis(40);

    private static final int MAX_SLOW_RERUN_COUNT = 2;
    private static final int MAX_RENUMBERED_ROW_COUNT = 10_000;

    /** The workspaces around a complete run or a recomputation. */
    private record Run(Workspace before, Workspace after) {}

    private final WriteStatement statement;
    private final boolean inBlock;
    private final boolean keepsRun;
    /** The last complete run. */
    private @Nullable Run run;

    /** The rows of the last run of a COPY. Unlike {@link #run}, they outlast {@link #releaseSnapshot}. */
    private @Nullable InsertedRows copiedRows;

    private @Nullable KeyRecomputation recomputation;
    /** The last round of {@link #recomputation}. */
    private @Nullable Run lastRecomputed;

    private @Nullable Predicate<DatabaseState> rowsAreLive;
    private int slowRerunCount;

    /** For a block's TRUNCATE of a partition, the counters of the table in its first run. It must discard no later row. */
    private final @Nullable RowIdCounters truncatedCounters;

    /** {@code statement} has turned {@code before} into {@code after}. Without {@code keepsRun}, it retains neither and always runs again. */
    public LoggedWrite(WriteStatement statement, Workspace before, Workspace after, boolean inBlock, boolean keepsRun) {
        this.statement = statement;
        this.inBlock = inBlock;
        this.keepsRun = keepsRun;
        this.truncatedCounters =
                inBlock && truncatesPartition() ? describeChanges(before, after).getCounters() : null;
        recordRun(before, after);
    }

    /** Binds and runs the statement again, without using its last run. */
    public Workspace restartStatement(Workspace before) {
        Workspace after = statement.runStatement(before);

        recordRun(before, after);
        return after;
    }

    /** Returns false if this is a block's update or delete by key, and another transaction has changed its row first. */
    public boolean canCatchUp(DatabaseState newer) {
        return rowsAreLive == null || rowsAreLive.test(newer);
    }

    /** Returns whether {@link #canCatchUp} holds for every state. */
    public boolean canAlwaysCatchUp() {
        return rowsAreLive == null;
    }

    /** Returns whether the statement must run again whole, because a VACUUM FULL up to {@code state} has erased files that its changes use. */
    public boolean inheritsErasedFiles(DatabaseState state) {
        return run != null
                && Objects.requireNonNullElse(lastRecomputed, run).after.inheritsErasedFiles(state);
    }

    /** Exempts the reruns so far from the limit, because they have not lost a conflict with another write. */
    public void resetRerunCount() {
        slowRerunCount = 0;
    }

    /** Returns the DDL of the last run. It can differ between runs of one plan, as in the start of a clone's generator. */
    public Command.@Nullable ChangeSchema findLastSchemaChange() {
        return statement.findLastSchemaChange();
    }

    /** Returns whether the statement is a TRUNCATE of partitions, which deletes their rows from the partitioned table. */
    public boolean truncatesPartition() {
        return statement.getPlan().getCommand()
                        instanceof Command.RewriteTable(Command.ChangeSchema change, Write write)
                && write.kind() == Write.Kind.DELETE
                && change.changes().getFirst() instanceof SchemaChange.TruncateTable;
    }

    /** Returns whether the statement is a bulk write that keeps its last run. */
    public boolean hasBulkRun() {
        return run != null
                && !statement.isSmall()
                && CommandQueries.findWrite(statement.getPlan().getCommand()) != null;
    }

    @Override
    public void releaseSnapshot() {
        run = null;
        recomputation = null;
        lastRecomputed = null;
        statement.releaseSnapshot();
    }

    @Override
    public void fixResult() {
        WriteOutcome _ = statement.reportOutcome();
    }

    @Override
    public Workspace catchUp(Workspace before, boolean catalogChanged) {
        Workspace after = statement.movePositions(repeatChanges(before, catalogChanged));
        if (truncatedCounters != null && describeChanges(before, after).deletesRowAddedSince(truncatedCounters)) {
            throw createConflict("Another transaction wrote to the partition that this one truncates.");
        }
        return after;
    }

    private StatementChanges describeChanges(Workspace before, Workspace after) {
        Write write = Objects.requireNonNull(
                CommandQueries.findWrite(statement.getPlan().getCommand()));
        return new StatementChanges(before, after, write.table().id());
    }

    private Workspace repeatChanges(Workspace before, boolean catalogChanged) {
        statement.resumeStatement();
        statement.getScope().checkCurrentRoles();
        Command oldCommand = statement.getPlan().getCommand();
        boolean rebound =
                catalogChanged && statement.rebindPlan(before.getSnapshot().getCatalog());
        Command command = statement.getPlan().getCommand();
        Command.ChangeSchema change = CommandQueries.findSchemaChange(command);
        if (rebound
                && inBlock
                && change != null
                && !(truncatesPartition() && change.equals(CommandQueries.findSchemaChange(oldCommand)))) {
            throw new WharfException(
                    SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent schema change");
        }
        Write write = CommandQueries.findWrite(command);
        if (inheritsErasedFiles(before.getBase())) {
            releaseSnapshot();
        }
        if (copiedRows != null
                && ((rebound && !yieldsSameRows(oldCommand, command))
                        || UntracedInputs.mayAffectPlan(statement.getPlan(), catalogChanged))) {
            copiedRows = null;
        } else if (write != null
                && copiedRows != null
                && (rebound
                        || run == null
                        || new StatementChanges(
                                        run.before, run.after, write.table().id())
                                .hasReplacedEarlierFiles(before))) {
            return reinsertRows(write, before, copiedRows);
        }
        if (rebound) {
            return rerunStatement(before, () -> null, "uses an altered relation");
        }
        if (write != null && write.table().isMaterializedView()) {
            return rerunStatement(before, () -> null, "refreshes a materialized view");
        }
        if (UntracedInputs.mayAffectPlan(statement.getPlan(), catalogChanged)) {
            return rerunStatement(before, () -> null, "reads a system view or the catalog");
        }
        if (run == null) {
            return rerunStatement(before, () -> null, "no longer has the snapshot of its last run");
        }
        if (command instanceof Command.CompoundWrite) {
            return catchUpCompound(before);
        }
        // A small statement is quicker to run again, but must keep its generated values.
        if (write == null || statement.isBatch() || (statement.isSmall() && !Plans.isVolatile(write.changes()))) {
            return rerunStatement(before, () -> null, write == null ? "changes the schema" : "lists its rows");
        }
        if (!write.arbiterNames().isEmpty()) {
            return rerunStatement(before, () -> null, "has ON CONFLICT on a unique index other than the primary key");
        }
        if (statement.hasReferentialActions()) {
            return rerunStatement(before, () -> null, "changes rows through a foreign key");
        }
        SnapshotChange current = statement.getSnapshotChange(write, run.before.getSnapshot());
        KeyRecomputation.Result result;
        Workspace after;
        Runnable restoreCurrentValues = statement.getScope().saveCurrentValues();
        try {
            current.advanceTo(before.getSnapshot());
            result = recomputeKeys(write, run, current, before);
            Run previous = Objects.requireNonNullElse(lastRecomputed, run);
            after = statement.restoreKeptOrphans(write, run.before, previous.after, result.workspace());
            statement.checkRecomputation(write, previous.before, previous.after, before, result);
            if (storesOrderedValues(write, result) && keepsValueOrder(write)) {
                throw new RerunRequiredException("takes sequence values in the order of its source");
            }
            if (allowsOptionalRerun() && mayDiscardLastValue(write, previous, new Run(before, after), result)) {
                throw new RerunRequiredException("may discard the row of its last sequence value");
            }
            if (allowsOptionalRerun() && mayReorderReturnedRows(write, result)) {
                throw new RerunRequiredException("returns rows in the order of a sort key that may have changed");
            }
            lastRecomputed = new Run(before, after);
        } catch (RerunRequiredException e) {
            return rerunStatement(
                    before, () -> computeFromScalars(write, current), Objects.requireNonNull(e.getMessage()));
        } catch (WharfException e) {
            // A lookup evaluates expressions for rows that the statement may skip, so only a complete run reports an
            // error.
            statement.getCancellation().throwIfCancelled();
            if (copiedRows != null && write.table().primaryKey().isEmpty()) {
                return reinsertRows(write, before, copiedRows);
            }
            return rerunStatement(
                    before, () -> null, "failed for the changed keys with \"%s\"".formatted(e.getMessage()));
        }
        if (SequenceCalls.numbersOrderedRows(write) && !storesOrderedValues(write, result)) {
            // No row stores a value that the recomputation took, so lastval stays that of the last source row.
            restoreCurrentValues.run();
        }
        statement.adjustOutcome(write, result);
        return after;
    }

    private static boolean storesOrderedValues(Write write, KeyRecomputation.Result result) {
        return result.changeCount() > 0
                && SequenceCalls.numbersOrderedRows(write)
                && (result.insertsRows() || SequenceCalls.affectsMatchedRows(write));
    }

    /** Only a sorted insert may fail for the order of its values. The ORDER BY of other bulk writes usually serves another purpose. */
    private boolean keepsValueOrder(Write write) {
        return SequenceCalls.isSortedInsert(write) || allowsOptionalRerun();
    }

    /** Returns whether the statement may run again whole only for the sake of its sequence values or the order of its result. */
    private boolean allowsOptionalRerun() {
        return slowRerunCount == 0 && statement.getOutcome().rowCount() <= MAX_RENUMBERED_ROW_COUNT;
    }

    /**
     * Returns whether lastval identifies a row of {@code write}, and {@code result} may have discarded that row, because
     * {@code current} inserts fewer rows than {@code previous}. If the client has received generated values, the result changes anyway.
     */
    private boolean mayDiscardLastValue(Write write, Run previous, Run current, KeyRecomputation.Result result) {
        if (SequenceCalls.countNextValueCalls(write.changes()) == 0) {
            return false;
        }
        long previousCount = statement.getOutcome().rowCount();
        long currentCount = previousCount + result.rowCountDelta();
        if (write.kind() == Write.Kind.MERGE && result.changeCount() > 0 && !SequenceCalls.affectsMatchedRows(write)) {
            // Only the inserts take values. An upsert also takes one for each row that it updates.
            previousCount -= describeChanges(previous.before, previous.after).countDeletedRows();
            currentCount -= describeChanges(current.before, current.after).countDeletedRows();
        }
        return currentCount < previousCount && (currentCount <= 1 || SequenceCalls.numbersOrderedRows(write));
    }

    /** A recomputed row keeps its index in the result. Another run would change generated values, which a block may have read. */
    private boolean mayReorderReturnedRows(Write write, KeyRecomputation.Result result) {
        return result.changeCount() > 0
                && !statement.isReported()
                && !(inBlock && Plans.isVolatile(write.changes()))
                && SourceOrder.needsNumbers(write)
                && Plans.containsNode(
                        write.changes(),
                        node -> (node instanceof Plan.Sort || node instanceof Plan.DistinctOn)
                                && Plans.containsNode(node, Plan.TableScan.class::isInstance));
    }

    /** Returns the rows of another run of {@code write}, or null if its query must run. A point write then keeps its generated values. */
    private @Nullable RowBatch computeFromScalars(Write write, SnapshotChange current) {
        if (statement.getPlan().getCommand() instanceof Command.CopyFrom
                || statement.isSmall()
                || SourceOrder.needsNumbers(write)) {
            return null;
        }
        statement.getScope().discardCurrentValues();
        return current.computeFromScalars(PlanInliner.inlineSubplans(write.changes()));
    }

    /** Returns whether two bindings of a COPY differ only in what is enforced when its rows are written, such as keys. */
    private static boolean yieldsSameRows(Command oldCommand, Command newCommand) {
        Write oldWrite = Objects.requireNonNull(CommandQueries.findWrite(oldCommand));
        Write newWrite = Objects.requireNonNull(CommandQueries.findWrite(newCommand));
        return oldWrite.changes().equals(newWrite.changes())
                && describeRows(oldWrite.table()).equals(describeRows(newWrite.table()));
    }

    private static List<?> describeRows(TableDefinition table) {
        return List.of(
                table.id(),
                table.columns().stream().map(ColumnDefinition::id).toList(),
                table.getColumnTypes(),
                table.checks(),
                table.identities());
    }

    /** Returns {@code before} with {@code rows}, which the last run of {@code write} inserted. The outcome stays the same. */
    private Workspace reinsertRows(Write write, Workspace before, InsertedRows rows) {
        statement.releaseSnapshot();
        statement.getReservation().resetUsage();
        try (ChangeStager stager = new ChangeStager(write, before, statement.getReservation(), statement.getScope())) {
            rows.forEachBatch(stager::reinsertRows);
            Workspace after = stager.finishChanges();
            statement.checkReferences(before, after);
            recordRun(before, after);
            return after;
        } finally {
            statement.getReservation().finishRun();
            statement.getReservation().releaseBulkChanges();
        }
    }

    private KeyRecomputation.Result recomputeKeys(Write write, Run lastRun, SnapshotChange current, Workspace before) {
        if (recomputation == null) {
            StatementChanges changes = new StatementChanges(
                    statement.applySchemaChange(lastRun.before),
                    lastRun.after,
                    write.table().id());
            recomputation = new KeyRecomputation(
                    write, changes, current, workspace -> statement.createRecomputationStager(write, workspace));
        }
        statement.getReservation().resetUsage();
        try {
            return recomputation.recomputeKeys(statement.applySchemaChange(before));
        } finally {
            statement.getReservation().finishRun();
        }
    }

    /** {@code knownChanges} supplies the rows of the write's query, or null if the query must run. */
    private Workspace rerunStatement(Workspace before, Supplier<@Nullable RowBatch> knownChanges, String reason) {
        if (!statement.canRunAgain()) {
            throw createConflict(
                    "Concurrent commits changed keys that a COPY inserts. Copy into a staging table, and MERGE from it.");
        }
        checkRerunCount(reason);
        long startNanos = System.nanoTime();
        Workspace after = statement.runPlan(before, knownChanges.get());
        return recordRerun(before, after, System.nanoTime() - startNanos);
    }

    private Workspace catchUpCompound(Workspace before) {
        checkRerunCount("has a write in WITH, and most parts of such a statement run again whole");
        WriteStatement.CompoundResult result = statement.catchUpCompound(before);
        return recordRerun(before, result.workspace(), result.wholeRunNanos());
    }

    private void checkRerunCount(String reason) {
        if (slowRerunCount == MAX_SLOW_RERUN_COUNT) {
            throw createConflict(
                    ("The statement with the result \"%s\" lost a conflict in each of %d runs. It cannot compute only the changed keys, because it %s."
                                    + " Write its source to a staging table first and join that on the primary key, or change fewer rows at a time.")
                            .formatted(statement.getOutcome().commandTag(), slowRerunCount + 1, reason));
        }
    }

    private Workspace recordRerun(Workspace before, Workspace after, long durationNanos) {
        slowRerunCount =
                !statement.isSmall() && durationNanos > MAX_FAST_RUN_DURATION.toNanos() ? slowRerunCount + 1 : 0;
        recordRun(before, after);
        return after;
    }

    private void recordRun(Workspace before, Workspace after) {
        run = keepsRun ? new Run(before, after) : null;
        recomputation = null;
        lastRecomputed = null;
        if (statement.getPlan().getCommand() instanceof Command.CopyFrom copy) {
            copiedRows = new InsertedRows(
                    before,
                    after,
                    copy.insert().table().id(),
                    statement.getOutcome().rowCount());
        }
        if (inBlock
                && statement.getPlan().getCommand() instanceof Write write
                && ((write.kind() == Write.Kind.MERGE && statement.isBatch())
                        || changesRowsByKey(
                                write,
                                statement.isSmall(),
                                statement.getOutcome().rowCount()))) {
            rowsAreLive = new StatementChanges(before, after, write.table().id()).createLivenessTest();
        } else if (inBlock && statement.getPlan().getCommand() instanceof Command.CompoundWrite) {
            rowsAreLive = statement.findStepLivenessTest();
        }
    }

    private static WharfException createConflict(String hint) {
        return new WharfException(SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
                .withHint(hint);
    }

    static boolean changesRowsByKey(Write write, boolean isSmall, long rowCount) {
        return switch (write.kind()) {
            case INSERT -> false;
            case MERGE -> isSmall && rowCount == 1;
            case UPDATE, DELETE -> isSmall || rowCount == 1;
        };
    }
}
