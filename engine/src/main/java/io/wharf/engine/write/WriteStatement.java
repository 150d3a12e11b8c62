package io.wharf.engine.write;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ForeignKey;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableReference;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.engine.incremental.PlanRunner;
import io.wharf.engine.incremental.RerunRequiredException;
import io.wharf.engine.incremental.ResultRows;
import io.wharf.engine.incremental.SnapshotChange;
import io.wharf.engine.session.FencingExecutor;
import io.wharf.engine.statement.BoundPlan;
import io.wharf.engine.statement.CommandQueries;
import io.wharf.engine.views.RefreshSession;
import io.wharf.engine.views.ViewRefresh;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.WriteSplitter;
import io.wharf.executor.merge.SequenceCalls;
import io.wharf.executor.point.PointWrite;
import io.wharf.executor.point.SourceRows;
import io.wharf.optimizer.pruning.FileCoverage;
import io.wharf.optimizer.rewrite.SourceOrder;
import io.wharf.sql.command.ChangeAccess;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.PastTable;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.PlanInliner;
import io.wharf.sql.plan.Plans;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.Segment;
import io.wharf.table.reference.KeptOrphans;
import io.wharf.table.reference.ReferenceSnapshot;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.RangeDeletes;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.Workspace;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a DML or DDL statement. It may run several times, on any one thread at a time, and the last run
 * counts. Once the client has seen an outcome, a run with another outcome is error 40001.
 */
public final class WriteStatement {
    /** After other writes, finding the prefetched rows that those have changed costs more than reading fewer rows again. */
    private static final int MIN_LATER_PREFETCH_ROW_COUNT = 16;

    /** Inserts the rows of a COPY from a bucket. It is called once. */
    public interface BucketLoad {
        WriteSplitter.Result loadFiles(Command.CopyFrom copy, PreparedQuery changes, Workspace workspace);
    }

    private final StatementScope scope;
    private final WriteReservation reservation;
    private final QueryExecutor executor;
    private final WriteSplitter splitter;
    private final @Nullable CopyInput copyInput;
    private BoundPlan plan;
    private @Nullable WriteOutcome outcome;
    private boolean reported;
    private boolean headConfirmed;

    /** The rows that {@link #deleteCoveredFiles} has deleted in the current run. */
    private long coveredRowCount;

    private @Nullable SnapshotChange snapshotChange;
    private @Nullable TracedStep tracedStep;
    private @Nullable WharfException lastError;
    private @Nullable StatementBatch batch;
    private @Nullable BucketLoad bucketLoad;
    private @Nullable SourceRows sourceRows;
    /** Restores currval and lastval as the evaluation of {@link #sourceRows} left them. */
    private Runnable restoreSourceValues = () -> {};

    private Command.@Nullable ChangeSchema lastSchemaChange;

    /** Whether this point write has rows that are too large to be held at once, so that it streams them from its query. */
    private boolean hasWideRows;
    /** Returns true if the transaction takes over the check of a foreign key. */
    private BiPredicate<TableReference, ReferenceChecker> deferral = (_, _) -> false;
    /** Whether the transaction may have other statements, and so deferred checks. */
    private boolean sharesTransaction;
    /** Whether the last run has changed rows through a foreign key, or may have updated a key that has an action. */
    private boolean hasReferentialActions;

    private AssignedKeys assignedKeys = new AssignedKeys();
    /** The {@link CompoundRun#getLivenessTest} of the last run, if the statement has writes in WITH. */
    private @Nullable Predicate<DatabaseState> stepRowsAreLive;

    /** {@code plan} may be stale. {@code copyInput} is present for COPY FROM. */
    public WriteStatement(
            BoundPlan plan,
            StatementScope scope,
            @Nullable CopyInput copyInput,
            WriteReservation reservation,
            QueryExecutor executor,
            WriteSplitter splitter) {
        this.plan = plan;
        this.scope = scope;
        this.copyInput = copyInput;
        this.reservation = reservation;
        this.executor = executor;
        this.splitter = splitter;
    }

    /** Makes this statement, which has not run, stand for all executions of {@code executions}. */
    public void setBatch(StatementBatch executions) {
        batch = executions;
    }

    public void setBucketLoad(BucketLoad load) {
        bucketLoad = load;
    }

    public static boolean isConflict(WharfException exception) {
        return exception.getSqlState() == SqlState.SERIALIZATION_FAILURE;
    }

    /** Returns the plan of the last run. */
    public BoundPlan getPlan() {
        return plan;
    }

    public WriteReservation getReservation() {
        return reservation;
    }

    /** Returns the outcome of the last run. */
    public WriteOutcome getOutcome() {
        return Objects.requireNonNull(outcome, "the statement has not run");
    }

    /** Returns the outcome for the client, and fixes it for any later run. */
    public WriteOutcome reportOutcome() {
        reported = true;
        return getOutcome();
    }

    public boolean canRunAgain() {
        return bucketLoad == null && (copyInput == null || copyInput.isFullyBuffered());
    }

    /** Returns whether a run takes little time, whatever the size of the tables. */
    public boolean isSmall() {
        return copyInput == null ? findPointRowCount().isPresent() : copyInput.isFullyBuffered();
    }

    /** Notes that the snapshot of each later run includes every commit that the statement must see. */
    public void markHeadConfirmed() {
        headConfirmed = true;
    }

    /**
     * Returns whether the last run left a listed row or key unchanged, on a snapshot that may be stale. The owner validates
     * only the changed ones.
     */
    public boolean needsHeadConfirmation() {
        if (headConfirmed || outcome == null) {
            return false;
        }
        int listedRowCount = sourceRows != null
                ? sourceRows.getRowCount()
                : findPointRowCount().orElse(0);
        return outcome.rowCount() < listedRowCount;
    }

    /** Frees the rows that make another run of a point write cheaper, unless they have generated values. */
    public void releaseRows() {
        if (sourceRows != null && !sourceRows.getWrite().hasVolatileSource()) {
            sourceRows = null;
        }
        if (batch != null) {
            batch.releaseRows();
        }
    }

    void releaseSnapshot() {
        if (sourceRows != null) {
            sourceRows.releaseTargets();
        }
        if (batch != null) {
            batch.releaseTargets();
        }
        snapshotChange = null;
        tracedStep = null;
    }

    /** Returns the most rows that the statement changes, or empty if it is no point write. */
    OptionalInt findPointRowCount() {
        return batch != null
                ? OptionalInt.of(batch.getExecutionCount())
                : plan.getQueries()
                        .findPointWrite()
                        .map(write -> write.findMaxRowCount(scope.getParameters()))
                        .orElse(OptionalInt.empty());
    }

    /** Returns whether this is a point write that reads many target rows, and whose rows may be evaluated more than once. */
    public boolean benefitsFromPrefetch() {
        return findPointRowCount().orElse(0) >= MIN_LATER_PREFETCH_ROW_COUNT
                && !plan.getBoundStatement().readTableIds().isEmpty()
                && !plan.getQueries().findPointWrite().orElseThrow().isVolatile();
    }

    /**
     * Does the work of a point write that later runs need not repeat: evaluates its rows, and reads their targets in {@code state}.
     * Returns false after an error, which a run reports if it repeats.
     */
    @CanIgnoreReturnValue
    public boolean tryPrefetchRows(DatabaseState state) {
        try {
            setPlan(scope.bindPlan(state.getCatalog()));
            prefetchTargets(state);
            return true;
        } catch (WharfException _) {
            return false;
        }
    }

    private void prefetchTargets(DatabaseState state) {
        if (batch != null) {
            batch.prefetchTargets(state);
        } else if (findPointRowCount().isPresent()
                && !hasWideRows
                && findRowByRowQuery().isEmpty()) {
            ExecutionContext context = scope.createContext(state, Map.of());
            try {
                getSourceRows(context).prefetchTargets(state, context);
            } catch (WharfException e) {
                switchToStreaming(e);
            }
        }
    }

    /** Throws {@code error} of a point write, unless it is a lack of memory. */
    private void switchToStreaming(WharfException error) {
        if (error.getSqlState() != SqlState.OUT_OF_MEMORY) {
            throw error;
        }
        hasWideRows = true;
        sourceRows = null;
        scope.discardCurrentValues();
    }

    /** Returns empty for a single row, whose source and action are always evaluated in order. */
    private Optional<PreparedQuery> findRowByRowQuery() {
        return findPointRowCount().orElse(0) > 1
                ? plan.getQueries().findPointWrite().flatMap(PointWrite::findRowByRowQuery)
                : Optional.empty();
    }

    private SourceRows getSourceRows(ExecutionContext context) {
        PointWrite write = plan.getQueries().findPointWrite().orElseThrow();
        if (sourceRows == null || sourceRows.getWrite() != write) {
            scope.discardCurrentValues();
            sourceRows = write.readSource(context);
            restoreSourceValues = scope.saveCurrentValues();
        }
        return sourceRows;
    }

    public StatementScope getScope() {
        return scope;
    }

    /** Returns the heap for the parameters of a batch's executions. */
    public long estimateBatchBytes() {
        return batch == null ? 0 : batch.estimateParameterBytes();
    }

    public boolean isBatch() {
        return batch != null;
    }

    /** See {@link StatementScope#resumeStatement}. */
    public void resumeStatement() {
        if (batch != null) {
            batch.resumeExecutions();
        }
        scope.resumeStatement();
    }

    Command.@Nullable ChangeSchema findLastSchemaChange() {
        return lastSchemaChange;
    }

    boolean isReported() {
        return reported;
    }

    Cancellation getCancellation() {
        return scope.getCancellation();
    }

    /** Runs the statement on the snapshot of {@code workspace}, and returns the workspace with its changes. */
    public Workspace runStatement(Workspace workspace) {
        try {
            scope.getCancellation().throwIfCancelled();
            setPlan(scope.bindPlan(workspace.getSnapshot().getCatalog()));
            return scope.getCancellation().runWithCancellableWaits(() -> movePositions(runPlan(workspace, null)));
        } catch (WharfException e) {
            lastError = e;
            throw e;
        }
    }

    /** Returns {@code workspace}, which has the other changes of a run, with the positions that the statement moves. */
    Workspace movePositions(Workspace workspace) {
        Workspace moved = workspace;
        for (ChangeAccess.Move move : plan.getBoundStatement().changes().moves()) {
            moved = scope.movePosition(moved, move);
        }
        return moved;
    }

    /** Returns whether {@code error} came from {@link #runStatement}, and so left the transaction as it was. */
    public boolean hasThrown(WharfException error) {
        return error.equals(lastError);
    }

    /** Like {@link #runStatement}, with the plan of the last run. {@code changes} are the rows of its query, if they are known. */
    Workspace runPlan(Workspace workspace, @Nullable RowBatch changes) {
        assignedKeys = new AssignedKeys();
        if (changes == null && batch == null) {
            if (sourceRows == null) {
                scope.discardCurrentValues();
            } else {
                restoreSourceValues.run();
            }
        }
        if (plan.getCommand() instanceof Command.CompoundWrite compound) {
            tracedStep = null;
            return runCompound(compound, workspace).workspace();
        }
        Write write = CommandQueries.findWrite(plan.getCommand());
        ChangedKeys changedKeys = write == null ? null : ChangedKeys.createIfNeeded(write, workspace.getSnapshot());
        hasReferentialActions = changedKeys != null;
        if (batch != null
                && write != null
                && (changedKeys != null
                        || ReferentialActions.dependsOnRowOrder(
                                write, workspace.getSnapshot().getCatalog()))) {
            // The results depend on the order of the executions, which run one by one after this error.
            throw WharfException.createUnsupported("a batch that changes both sides of a foreign key");
        }
        Workspace changed = runCommand(workspace, changes, changedKeys);
        return batch != null ? changed : enforceReferences(write, changedKeys, workspace, changed);
    }

    /** {@code wholeRunNanos} is the time of the steps that computed all their rows again. */
    record CompoundResult(Workspace workspace, long wholeRunNanos) {}

    /** Like {@link #runPlan}, but computes only the affected keys of the first step if it can. The snapshot of the last run is pinned. */
    CompoundResult catchUpCompound(Workspace workspace) {
        assignedKeys = new AssignedKeys();
        scope.discardCurrentValues();
        return runCompound((Command.CompoundWrite) plan.getCommand(), workspace);
    }

    private CompoundResult runCompound(Command.CompoundWrite compound, Workspace workspace) {
        TracedStep earlierStep = tracedStep;
        tracedStep = null;
        CompoundRun run = new CompoundRun(scope, reservation, workspace, assignedKeys);
        setOutcome(run.runSteps(compound, plan.getQueries(), executor, earlierStep));
        stepRowsAreLive = run.getLivenessTest();
        checkReferences(workspace, run.getWorkspace());
        tracedStep = run.findTracedStep();
        return new CompoundResult(recordKeptOrphans(workspace, run.getWorkspace()), run.getWholeRunNanos());
    }

    /** Runs the actions and checks of one step, a statement or a round of a batch, which has turned {@code before} into {@code written}. */
    private Workspace enforceReferences(
            @Nullable Write write, @Nullable ChangedKeys changedKeys, Workspace before, Workspace written) {
        Workspace changed = written;
        if (write != null && lastSchemaChange == null) {
            if (written.getSnapshot()
                    .getCatalog()
                    .listReferences(write.table().id())
                    .isEmpty()) {
                return written;
            }
            changed = new ReferentialActions(
                            new ReferenceChecker(executor, scope),
                            reservation,
                            written,
                            assignedKeys.getOrphanChanges())
                    .runActions(List.of(new ReferentialActions.AppliedWrite(
                            write, changedKeys, before.getSnapshot(), written.getSnapshot())));
            hasReferentialActions |= changed != written;
        }
        checkReferences(before, changed);
        return recordKeptOrphans(before, changed);
    }

    /** Ends the step from {@code before} to {@code after}, and returns {@code after} with what a deferred check needs to know of it. */
    private Workspace recordKeptOrphans(Workspace before, Workspace after) {
        Workspace result = sharesTransaction
                ? after.recordKeptOrphans(
                        before,
                        assignedKeys.getOrphanChanges()::getWrites,
                        plan.getCommand() instanceof Command.RewriteTable)
                : after;
        assignedKeys = new AssignedKeys();
        return result;
    }

    void setDeferral(BiPredicate<TableReference, ReferenceChecker> newDeferral) {
        sharesTransaction = true;
        deferral = newDeferral;
    }

    @Nullable
    Predicate<DatabaseState> findStepLivenessTest() {
        return stepRowsAreLive;
    }

    boolean hasReferentialActions() {
        return hasReferentialActions;
    }

    /** Throws 23503 if {@code after} violates a foreign key that {@code before} satisfies. DDL defers no check. */
    void checkReferences(Workspace before, Workspace after) {
        ReferenceChecker checker = new ReferenceChecker(executor, scope);
        for (TableReference reference : after.listChangedReferences(before)) {
            if (lastSchemaChange != null || !deferral.test(reference, checker)) {
                checker.checkReference(reference, before.getSnapshot(), after.getSnapshot());
                assignedKeys.checkKeys(reference, after.getSnapshot());
            }
        }
    }

    /** Returns the stager of one recomputation of {@code write}. It records the keys that {@link #checkRecomputation} checks. */
    ChangeStager createRecomputationStager(Write write, Workspace workspace) {
        assignedKeys = new AssignedKeys();
        ChangeStager stager = new ChangeStager(write, workspace, reservation, scope);
        // Even a plain insert needs the record, because a concurrent commit may have removed an orphan with its key.
        if (lastSchemaChange == null && write.kind() != Write.Kind.DELETE) {
            stager.recordAssignments(assignedKeys);
        }
        return stager;
    }

    /**
     * Throws if only a complete run yields the effects of {@code write} on {@code input}. {@code result} has moved the changes that turned
     * {@code previousInput} into {@code previous}.
     */
    void checkRecomputation(
            Write write, Workspace previousInput, Workspace previous, Workspace input, KeyRecomputation.Result result) {
        ReferenceChecker checker = new ReferenceChecker(executor, scope);
        DatabaseSnapshot after = result.workspace().getSnapshot();
        for (TableReference reference : result.workspace().listChangedReferences(previous)) {
            boolean changesParent = reference.parent().id() == write.table().id();
            // No action is deferred, and a new child of a deleted key needs one.
            boolean mayNeedAction = changesParent
                    && reference.key().onDelete() != ForeignKey.Action.NO_ACTION
                    && (write.kind() == Write.Kind.DELETE || write.kind() == Write.Kind.MERGE);
            if (lastSchemaChange != null || !deferral.test(reference, checker) || mayNeedAction) {
                checker.checkReference(reference, previous.getSnapshot(), after);
                assignedKeys.checkKeys(reference, after);
                if (changesParent) {
                    checker.checkRemovedNewKeys(reference, previousInput.getSnapshot(), input.getSnapshot(), after);
                }
            }
        }
        if (SourceOrder.needsNumbers(write)
                && !result.returnedRows()
                        .hasOnlyKeysOf(Objects.requireNonNull(getOutcome().returnedRows()))) {
            throw new RerunRequiredException("returns further rows in the order of its source");
        }
        // Only a complete run removes the value of the discarded change from currval and lastval.
        if (findPointRowCount().orElse(0) == 1
                && (result.changeCount() > 0 || result.rowCountDelta() != 0)
                && SequenceCalls.countNextValueCalls(write.changes()) > 0) {
            throw new RerunRequiredException("takes a sequence value for its only row");
        }
    }

    /**
     * Returns {@code recomputed}, which has the {@link KeptOrphans} of the earlier statements, with those of {@code previous}, the last result
     * of {@code write}. Throws if they may be outdated, which only a complete run can correct. The last such run began with {@code runStart}.
     */
    Workspace restoreKeptOrphans(Write write, Workspace runStart, Workspace previous, Workspace recomputed) {
        long tableId = write.table().id();
        boolean onlyAddsRows = lastSchemaChange == null
                && write.kind() == Write.Kind.INSERT
                && write.repeatPolicy() != Write.RepeatPolicy.FAIL_AS_CARDINALITY_VIOLATION;
        if (!sharesTransaction || onlyAddsRows || !recomputed.changesTable(tableId)) {
            return recomputed;
        }
        Workspace result = recomputed;
        for (TableReference reference : recomputed.getSnapshot().getCatalog().listReferences(tableId)) {
            if (reference.child().id() == tableId && KeptOrphans.appliesTo(reference)) {
                ReferenceSnapshot current = ReferenceSnapshot.createSnapshot(recomputed.getSnapshot(), reference);
                ReferenceSnapshot earlier = current.findEarlierSnapshot(previous.getSnapshot());
                if (earlier == null
                        || !recomputed.getKeptOrphans(reference).hasSameRows(runStart.getKeptOrphans(reference))
                        || current.differsInOrphans(earlier)) {
                    throw new RerunRequiredException("changes rows that violate a NOT VALID foreign key");
                }
                result = result.withKeptOrphans(reference, previous.getKeptOrphans(reference));
            }
        }
        return result;
    }

    private Workspace runCommand(Workspace workspace, @Nullable RowBatch changes, @Nullable ChangedKeys changedKeys) {
        if (changes == null) {
            snapshotChange = null;
        }
        reservation.resetUsage();
        coveredRowCount = 0;
        Command command = plan.getCommand() instanceof Command.Explain explain ? explain.command() : plan.getCommand();
        Write write = CommandQueries.findWrite(command);
        Command.ChangeSchema schemaChange =
                scope.planSchemaChange(command, workspace.getSnapshot().getCatalog());
        lastSchemaChange = schemaChange;
        Workspace changed = schemaChange == null ? workspace : workspace.applySchemaChanges(schemaChange.changes());
        if (schemaChange != null) {
            DefinitionLimit.checkChanges(
                    schemaChange.changes(),
                    workspace.getSnapshot().getCatalog(),
                    changed.getSnapshot().getCatalog());
        }
        RefreshSession refresh = schemaChange != null
                        && (write == null
                                ? schemaChange.commandTag().equals(Command.RewriteTable.REFRESH_TAG)
                                : write.table().isMaterializedView())
                ? scope.openRefreshSession(workspace).orElse(null)
                : null;
        if (write != null && refresh != null) {
            WriteSplitter.Result result = new ViewRefresh(
                            refresh,
                            new RefreshExecution(scope, reservation, executor, splitter),
                            write,
                            workspace,
                            changed)
                    .refreshView();
            setOutcome(
                    WriteOutcome.createForRows(command, write, result.rowCount(), new ReturnedRows(write, List.of())));
            return result.workspace();
        }
        if (write == null) {
            Objects.requireNonNull(schemaChange);
            setOutcome(new WriteOutcome(schemaChange.commandTag(), 0, null, schemaChange.notices()));
            if (refresh != null
                    && schemaChange.changes().getFirst() instanceof SchemaChange.TruncateTable(long viewId)) {
                return ViewRefresh.discardStates(changed, viewId, refresh);
            }
            return command instanceof Command.CloneTable clone
                            && !schemaChange.changes().isEmpty()
                    ? cloneRows(clone, workspace.getSnapshot().getCatalog(), changed)
                    : changed;
        }
        // A shared commit would otherwise read the targets of a transaction's later statements again.
        if (!changed.hasChanges()
                || (findPointRowCount().orElse(0) >= MIN_LATER_PREFETCH_ROW_COUNT
                        && changed.getSnapshot()
                                .getCatalog()
                                .equals(changed.getBase().getCatalog()))) {
            prefetchTargets(changed.getBase());
        }
        boolean mayReplaceOrphans =
                schemaChange == null && AssignedKeys.mayReplaceOrphans(write, changed.getSnapshot());
        Consumer<ChangeStager> recordAssignments =
                stager -> stager.recordAssignments(mayReplaceOrphans ? assignedKeys : null);
        if (batch != null) {
            StatementBatch.Result result = batch.runExecutions(
                    write,
                    changed,
                    reservation,
                    recordAssignments,
                    (before, written) -> enforceReferences(write, null, before, written));
            scope.reportProgress(result.outcome().rowCount());
            setOutcome(result.outcome());
            return result.workspace();
        }
        BucketLoad load = bucketLoad;
        if (load != null) {
            return runParts(
                    command,
                    write,
                    () -> load.loadFiles(
                            (Command.CopyFrom) command, plan.getQueries().getMainQuery(), changed));
        }
        boolean runsBulkQuery = copyInput == null && changes == null && !isSmall();
        DatabaseSnapshot input = (command instanceof Command.RewriteTable ? workspace : changed).getSnapshot();
        Write evaluated = runsBulkQuery ? evaluateScalars(write, input) : null;
        FileCoverage coverage = runsBulkQuery
                ? FileCoverage.analyzeDelete(
                        Objects.requireNonNullElse(evaluated, write),
                        scope.createContext(changed.getSnapshot(), Map.of()))
                : null;
        RangeDeletes rangeDeletes = coverage == null ? null : coverage.findRangeDeletes(changed);
        if (rangeDeletes != null) {
            return runParts(command, write, () -> {
                RangeDeletes.Result result = rangeDeletes.deleteRows();
                return new WriteSplitter.Result(result.workspace(), result.rowCount());
            });
        }
        Workspace target = coverage == null ? changed : deleteCoveredFiles(write, coverage.findDeletedFiles(), changed);
        DatabaseSnapshot source = target.equals(changed) ? input : target.getSnapshot();
        Optional<WriteSplitter.SplitWrite> split = runsBulkQuery
                        && changedKeys == null
                        && !mayReplaceOrphans
                        && !FencingExecutor.needsFences(
                                write.changes(), executor, scope.createContext(source, Map.of()))
                ? splitter.splitWrite(
                        Objects.requireNonNullElse(evaluated, write), scope.createContext(source, Map.of()))
                : Optional.empty();
        if (split.isPresent()) {
            try {
                return runParts(command, write, () -> split.get().runParts(target, scope::reportProgress));
            } catch (WharfException e) {
                // A stage can compute a value for a row that a later join removes, so only an undivided run reports a
                // data exception. A stage also sorts its output, and so can need more memory than that run.
                if (!e.getSqlState().isDataException() && e.getSqlState() != SqlState.OUT_OF_MEMORY) {
                    throw scope.redactError(e);
                }
                reservation.resetUsage();
            }
        }
        try (ChangeStager stager = new ChangeStager(write, target, reservation, scope)) {
            stager.recordKeys(changedKeys);
            recordAssignments.accept(stager);
            if (evaluated != null) {
                stager.applyChanges(executor.prepareQuery(SourceOrder.numberChanges(evaluated))
                        .execute(scope.createContext(source, Map.of())));
            } else if (changes == null) {
                applyChanges(command, stager, source);
            } else {
                stager.applyBatch(changes);
            }
            Workspace written = stager.finishChanges();
            setOutcome(WriteOutcome.createForRows(
                    command, write, coveredRowCount + stager.getRowCount(), stager.getReturnedRows()));
            return written;
        } finally {
            reservation.finishRun();
        }
    }

    /** Returns {@code workspace} without the rows of {@code files}, which {@code write} deletes entirely and its query then skips. */
    private Workspace deleteCoveredFiles(Write write, List<Segment> files, Workspace workspace) {
        if (files.isEmpty()) {
            return workspace;
        }
        try (TableWriter writer =
                workspace.openWriter(write.table().id(), TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            for (Segment file : files) {
                scope.getCancellation().throwIfCancelled();
                coveredRowCount += writer.deleteSegment(file);
            }
            return writer.finish();
        }
    }

    /** Returns {@code workspace} with the DDL of a statement that also writes rows, if it has any. */
    Workspace applySchemaChange(Workspace workspace) {
        Command.ChangeSchema change = scope.planSchemaChange(
                plan.getCommand(), workspace.getSnapshot().getCatalog());
        lastSchemaChange = change;
        return change == null ? workspace : workspace.applySchemaChanges(change.changes());
    }

    /** Returns whether the statement means something else under {@code catalog}. If not, it keeps its plan, and so the ids of its new tables. */
    boolean rebindPlan(SchemaCatalog catalog) {
        BoundPlan newPlan = scope.bindPlan(catalog);
        if (!CommandQueries.areEquivalent(plan.getCommand(), newPlan.getCommand())) {
            setPlan(newPlan);
            return true;
        }
        return false;
    }

    /** A write whose outcome the client has seen must not move to a table of the same name in another schema of the search path. */
    private void setPlan(BoundPlan newPlan) {
        Write oldWrite = CommandQueries.findWrite(plan.getCommand());
        Write newWrite = CommandQueries.findWrite(newPlan.getCommand());
        if (reported
                && oldWrite != null
                && newWrite != null
                && !oldWrite.table().schemaName().equals(newWrite.table().schemaName())) {
            throw new WharfException(
                    SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent schema change");
        }
        plan = newPlan;
    }

    /** {@code snapshot} is that of the last run of {@code write}. */
    SnapshotChange getSnapshotChange(Write write, DatabaseSnapshot snapshot) {
        if (snapshotChange == null) {
            snapshotChange = new SnapshotChange(
                    PlanInliner.inlineSubplans(write.changes()),
                    snapshot,
                    new PlanRunner(executor, scope::createContext),
                    reservation);
        }
        return snapshotChange;
    }

    /** Returns {@code write} with its watermarks as constants, so that a catch-up knows their values, or null if it has none. */
    private @Nullable Write evaluateScalars(Write write, DatabaseSnapshot snapshot) {
        if (!SnapshotChange.aggregatesTable(write.changes())) {
            return null;
        }
        try {
            return write.withChanges(getSnapshotChange(write, snapshot).evaluateScalars(write.changes()));
        } catch (WharfException | RerunRequiredException _) {
            // A failing subquery is an error only if a row needs its value.
            scope.getCancellation().throwIfCancelled();
            return null;
        }
    }

    /** Applies a recomputation to the outcome of the last run. */
    void adjustOutcome(Write write, KeyRecomputation.Result result) {
        ReturnedRows rows = Objects.requireNonNull(getOutcome().returnedRows());
        if (SourceOrder.needsNumbers(write)) {
            rows.keepOrder();
        }
        List<RowBatch> oldRows = rows.replaceRows(result.primaryKeys(), result.returnedRows());
        WriteOutcome adjusted = WriteOutcome.createForRows(
                plan.getCommand(), write, getOutcome().rowCount() + result.rowCountDelta(), rows);
        if (reported
                && (!adjusted.commandTag().equals(getOutcome().commandTag())
                        || !ResultRows.areEqual(oldRows, result.returnedRows().listRows(), isSmall()))) {
            throw createResultConflict();
        }
        outcome = adjusted;
        scope.reportProgress(outcome.rowCount());
    }

    private Workspace cloneRows(Command.CloneTable clone, SchemaCatalog previousCatalog, Workspace workspace) {
        for (PastTable past : plan.getBoundStatement().pastTables()) {
            if (past.scanId() == clone.sourceId()) {
                DatabaseState state = scope.getPastState(past.version());
                long pastId = past.definition().id();
                if (!clone.change().commandTag().equals(Command.CloneTable.RESTORE_TAG)) {
                    return workspace.cloneRows(clone.targetId(), Workspace.begin(state), pastId);
                }
                Workspace restored = workspace.restoreRows(clone.targetId(), state, pastId);
                scope.advanceRestoredGenerators(
                        previousCatalog, restored.getSnapshot().getCatalog(), clone.targetId(), state, pastId);
                return restored;
            }
        }
        return workspace.cloneRows(clone.targetId(), workspace, clone.sourceId());
    }

    private Workspace runParts(Command command, Write write, Supplier<WriteSplitter.Result> parts) {
        try {
            reservation.acquireBulkPermit(scope.getCancellation());
            WriteSplitter.Result result = parts.get();
            setOutcome(WriteOutcome.createForRows(
                    command, write, coveredRowCount + result.rowCount(), new ReturnedRows(write, List.of())));
            return result.workspace();
        } finally {
            reservation.finishRun();
        }
    }

    private @Nullable RowBatch tryComputePointChanges(DatabaseSnapshot snapshot) {
        if (findPointRowCount().isPresent() && !hasWideRows) {
            ExecutionContext context = scope.createContext(snapshot, Map.of());
            try {
                return findRowByRowQuery()
                        .map(query -> RowBatch.concatenate(
                                ((Write) plan.getCommand()).changes().getOutputTypes(),
                                query.execute(context).readAllBatches()))
                        .orElseGet(() -> getSourceRows(context).computeChanges(context));
            } catch (WharfException e) {
                switchToStreaming(e);
            }
        }
        return null;
    }

    private void applyChanges(Command command, ChangeStager stager, DatabaseSnapshot snapshot) {
        RowBatch pointChanges = tryComputePointChanges(snapshot);
        if (pointChanges != null) {
            stager.applyBatch(pointChanges);
            return;
        }
        PreparedQuery query = plan.getQueries().getMainQuery();
        if (copyInput == null) {
            stager.applyChanges(query.execute(scope.createContext(snapshot, Map.of())));
            return;
        }
        CopyInput.requireSameColumns(copyInput.getColumns(), (Command.CopyFrom) command);
        copyInput.forEachChunk(
                batches -> stager.applyChanges(
                        query.execute(scope.createContext(snapshot, Map.of(Command.CopyFrom.INPUT_NAME, batches)))),
                stager::releaseBulkPermit);
    }

    private void setOutcome(WriteOutcome newOutcome) {
        if (reported && !newOutcome.isIndistinguishableFrom(getOutcome(), isSmall() || isSortedUpdate())) {
            throw createResultConflict();
        }
        outcome = newOutcome;
    }

    /** Returns whether this is the write of a SELECT FOR UPDATE that returns its rows in the order of ORDER BY. */
    private boolean isSortedUpdate() {
        if (!(plan.getCommand() instanceof Write write) || write.kind() != Write.Kind.UPDATE) {
            return false;
        }
        Plan node = write.changes();
        while (node instanceof Plan.Project || node instanceof Plan.Limit || node instanceof Plan.With) {
            node = Plans.getInputs(node).getLast();
        }
        return node instanceof Plan.Sort;
    }

    private WharfException createResultConflict() {
        Write write = CommandQueries.findWrite(plan.getCommand());
        return LoggedStatement.createResultConflict("the result \"%s\"%s"
                .formatted(
                        getOutcome().commandTag(),
                        write == null
                                ? ""
                                : " on table \"%s\"".formatted(write.table().name())));
    }
}
