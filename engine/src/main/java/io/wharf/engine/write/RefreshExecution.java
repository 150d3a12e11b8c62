package io.wharf.engine.write;

import io.wharf.common.WharfException;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.engine.session.FencingExecutor;
import io.wharf.engine.views.PlanExecution;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.WriteSplitter;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.write.Workspace;
import java.util.Map;
import java.util.Optional;

/** Runs the plans of a materialized view's refresh as parts of one statement. */
record RefreshExecution(
        StatementScope scope, WriteReservation reservation, QueryExecutor executor, WriteSplitter splitter)
        implements PlanExecution {
    @Override
    public ExecutionContext createContext(DatabaseSnapshot snapshot) {
        return scope.createContext(snapshot, Map.of());
    }

    @Override
    public RowBatch readRows(Plan plan, DatabaseSnapshot snapshot) {
        return RowBatch.concatenate(
                plan.getOutputTypes(),
                executor.prepareQuery(plan).execute(createContext(snapshot)).readAllBatches());
    }

    @Override
    public WriteSplitter.Result runWrite(Write write, Workspace target, DatabaseSnapshot source) {
        scope.getCancellation().throwIfCancelled();
        try {
            return trySplitInsert(write, target, source).orElseGet(() -> {
                try (ChangeStager stager = new ChangeStager(write, target, reservation, scope)) {
                    stager.applyChanges(executor.prepareQuery(write.changes()).execute(createContext(source)));
                    return new WriteSplitter.Result(stager.finishChanges(), stager.getRowCount());
                }
            });
        } finally {
            reservation.finishRun();
        }
    }

    /** Returns empty after a data exception too, which only an undivided run reports. */
    private Optional<WriteSplitter.Result> trySplitInsert(Write write, Workspace target, DatabaseSnapshot source) {
        // A divided write takes any scan with addresses for one of its own target.
        if (write.kind() != Write.Kind.INSERT
                || Plans.containsNode(write.changes(), KeyPath::isTargetScan)
                || FencingExecutor.needsFences(write.changes(), executor, createContext(source))) {
            return Optional.empty();
        }
        try {
            return splitter.splitWrite(write, createContext(source)).map(split -> {
                reservation.acquireBulkPermit(scope.getCancellation());
                return split.runParts(target, scope::reportProgress);
            });
        } catch (WharfException error) {
            if (!error.getSqlState().isDataException()) {
                throw scope.redactError(error);
            }
            return Optional.empty();
        }
    }
}
