package io.wharf.engine.write;

import io.wharf.common.WharfException;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.engine.statement.CommandQueries;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.QueryExecutor;
import io.wharf.optimizer.pruning.FileCoverage;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Write;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.RangeDeletes;
import io.wharf.table.write.StatementChanges;
import io.wharf.table.write.Workspace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One run of a statement with writes in WITH. Its foreign key actions follow all of its writes. */
final class CompoundRun {
    private final StatementScope scope;
    private final WriteReservation reservation;
    private final Workspace start;
    private final AssignedKeys assignedKeys;
    private final Map<String, List<RowBatch>> rowsByStep = new HashMap<>();
    private final List<ReferentialActions.AppliedWrite> appliedWrites = new ArrayList<>();
    private Predicate<DatabaseState> rowsAreLive = _ -> true;
    private Workspace workspace;
    private @Nullable TracedStep tracedStep;
    private long wholeRunNanos;

    CompoundRun(StatementScope scope, WriteReservation reservation, Workspace start, AssignedKeys assignedKeys) {
        this.assignedKeys = assignedKeys;
        this.scope = scope;
        this.reservation = reservation;
        this.start = start;
        this.workspace = start;
    }

    Workspace getWorkspace() {
        return workspace;
    }

    /** Returns a test of whether the rows that the steps have changed by key are unchanged in a later state. */
    Predicate<DatabaseState> getLivenessTest() {
        return rowsAreLive;
    }

    /** Returns the first step, if a catch-up can move it. */
    @Nullable
    TracedStep findTracedStep() {
        return tracedStep;
    }

    /** Returns how long the steps took that ran whole. */
    long getWholeRunNanos() {
        return wholeRunNanos;
    }

    /** {@code earlierStep} is the {@link #findTracedStep} of a run of {@code command} on an older snapshot. */
    WriteOutcome runSteps(
            Command.CompoundWrite command,
            CommandQueries queries,
            QueryExecutor executor,
            @Nullable TracedStep earlierStep) {
        reservation.resetUsage();
        boolean skipsFirstStep =
                earlierStep != null && tryCatchUp(command.steps().getFirst(), earlierStep);
        long startNanos = System.nanoTime();
        WriteOutcome outcome = null;
        for (int index = skipsFirstStep ? 1 : 0; index < command.steps().size(); index++) {
            Command.CompoundWrite.Step step = command.steps().get(index);
            Workspace before = workspace;
            boolean isSmall = queries.getStepQueries(index)
                    .findPointWrite()
                    .filter(write ->
                            write.findMaxRowCount(scope.getParameters()).isPresent())
                    .isPresent();
            outcome = runStep(step.command(), queries.getStepQueries(index), isSmall);
            if (step.command() instanceof Write write) {
                StatementChanges changes =
                        new StatementChanges(before, workspace, write.table().id());
                if (LoggedWrite.changesRowsByKey(write, isSmall, outcome.rowCount())) {
                    rowsAreLive = rowsAreLive.and(changes.createLivenessTest());
                } else if (index == 0
                        && !isSmall
                        && TracedStep.canTrace(write, start.getSnapshot().getCatalog())) {
                    tracedStep = new TracedStep(write, changes, outcome, scope, reservation, executor);
                }
            }
            rowsByStep.put(step.name(), outcome.listReturnedRows());
        }
        workspace = new ReferentialActions(
                        new ReferenceChecker(executor, scope), reservation, workspace, assignedKeys.getOrphanChanges())
                .runActions(appliedWrites);
        wholeRunNanos = System.nanoTime() - startNanos;
        return Objects.requireNonNull(outcome);
    }

    private boolean tryCatchUp(Command.CompoundWrite.Step step, TracedStep earlierStep) {
        Workspace moved;
        try {
            moved = earlierStep.tryCatchUp(start);
        } finally {
            reservation.finishRun();
        }
        if (moved == null) {
            return false;
        }
        workspace = moved;
        tracedStep = earlierStep;
        appliedWrites.add(new ReferentialActions.AppliedWrite(
                (Write) step.command(), null, start.getSnapshot(), moved.getSnapshot()));
        List<RowBatch> rows = earlierStep.getOutcome().listReturnedRows();
        reservation.addRetainedRows(
                rows.stream().mapToLong(RowBatch::getSizeBytes).sum());
        rowsByStep.put(step.name(), rows);
        return true;
    }

    private WriteOutcome runStep(Command command, CommandQueries queries, boolean isSmall) {
        ExecutionContext context = scope.createContext(start.getSnapshot(), Map.copyOf(rowsByStep));
        try {
            if (command instanceof Write write
                    && !isSmall
                    && !hasWritten(write.table().id())) {
                RangeDeletes deletes = Optional.ofNullable(FileCoverage.analyzeDelete(write, context))
                        .map(coverage -> coverage.findRangeDeletes(workspace))
                        .orElse(null);
                if (deletes != null) {
                    return deleteRange(write, deletes);
                }
            }
            try (RowStream rows = queries.getMainQuery().execute(context)) {
                return command instanceof Write write ? applyWrite(write, rows) : readRows(rows);
            }
        } finally {
            reservation.finishRun();
        }
    }

    private WriteOutcome deleteRange(Write write, RangeDeletes deletes) {
        reservation.acquireBulkPermit(scope.getCancellation());
        RangeDeletes.Result result = deletes.deleteRows();
        appliedWrites.add(new ReferentialActions.AppliedWrite(
                write, null, workspace.getSnapshot(), result.workspace().getSnapshot()));
        workspace = result.workspace();
        return WriteOutcome.createForRows(write, write, result.rowCount(), new ReturnedRows(write, List.of()));
    }

    private boolean hasWritten(long tableId) {
        return appliedWrites.stream()
                .anyMatch(applied -> applied.write().table().id() == tableId);
    }

    private WriteOutcome applyWrite(Write planned, RowStream changes) {
        long tableId = planned.table().id();
        boolean isRepeated = hasWritten(tableId);

        // The earlier write can change the addresses of uncommitted rows.
        if (isRepeated
                && planned.kind() != Write.Kind.INSERT
                && !start.getSnapshot().getTable(tableId).equals(start.getBase().findTableState(tableId))) {
            throw WharfException.createUnsupported(
                    "after the transaction has changed table \"%s\", a statement whose second write of it is not an insert"
                            .formatted(planned.table().name()));
        }
        // The plan would find conflicts with the rows that the earlier write has removed.
        if (planned.kind() == Write.Kind.INSERT && planned.repeatPolicy() != Write.RepeatPolicy.FAIL && isRepeated) {
            throw WharfException.createUnsupported("ON CONFLICT in a statement's second write of table \"%s\""
                    .formatted(planned.table().name()));
        }
        // The plan has not seen the keys that the earlier write has inserted.
        Write write = isRepeated ? planned.withKeyChecks() : planned;
        DatabaseSnapshot before = workspace.getSnapshot();
        ChangedKeys changedKeys = ChangedKeys.createIfNeeded(write, before);
        try (ChangeStager stager = new ChangeStager(write, workspace, reservation, scope)) {
            stager.recordKeys(changedKeys);
            // The writer skips repeated keys later, so those changes may not take effect.
            if (write.repeatPolicy() != Write.RepeatPolicy.SKIP_REPEATED_KEY) {
                stager.recordAssignments(assignedKeys);
            }
            for (RowBatch batch = changes.readBatch(); batch != null; batch = changes.readBatch()) {
                stager.applyBatch(batch);
            }
            workspace = stager.finishChanges();
            appliedWrites.add(new ReferentialActions.AppliedWrite(write, changedKeys, before, workspace.getSnapshot()));
            return WriteOutcome.createForRows(write, write, stager.getRowCount(), stager.getReturnedRows());
        }
    }

    private WriteOutcome readRows(RowStream rows) {
        List<RowBatch> batches = new ArrayList<>();
        for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
            reservation.addRetainedRows(batch.getSizeBytes());
            batches.add(batch);
        }
        long rowCount = batches.stream().mapToLong(RowBatch::rowCount).sum();
        return new WriteOutcome(
                "SELECT " + rowCount,
                rowCount,
                new ReturnedRows(
                        batches.isEmpty() ? 0 : batches.getFirst().columns().size(), List.of(), batches),
                List.of());
    }
}
