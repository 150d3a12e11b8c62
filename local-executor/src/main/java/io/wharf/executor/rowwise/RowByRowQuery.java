package io.wharf.executor.rowwise;

import io.wharf.common.AllocationBudget;
import io.wharf.common.CancellationPoints;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.explain.PlanText;
import io.wharf.sql.plan.Plan;
import java.util.List;
import java.util.function.Function;

/**
 * A query for which {@link #needsRowOrder} holds. The nodes that change a setting, or read one between its changes, pass on each row before they
 * take the next, as PostgreSQL's do. The other parts of the plan run as ordinary queries.
 */
public final class RowByRowQuery implements PreparedQuery {
    private final Plan plan;
    private final RowSource source;

    /** {@code prepareQuery} prepares the parts of {@code plan} that change no setting. */
    public RowByRowQuery(Plan plan, Function<Plan, PreparedQuery> prepareQuery) {
        this.plan = plan;
        this.source = new RowSourceCompiler(plan, prepareQuery).compileQuery(plan);
    }

    public static boolean needsRowOrder(Plan plan) {
        return SettingAccess.needsRowOrder(plan);
    }

    @Override
    public RowStream execute(ExecutionContext context) {
        return RowStream.of(CancellationPoints.runCancellable(
                context.cancellation()::throwIfCancelled,
                () -> AllocationBudget.NODE.runWithinBudget(
                        () -> source.collectRows(plan.outputs(), new RowState(context)))));
    }

    @Override
    public List<String> explainPlan(ExecutionContext context) {
        return PlanText.describePlan("Row by row", plan, _ -> "");
    }
}
