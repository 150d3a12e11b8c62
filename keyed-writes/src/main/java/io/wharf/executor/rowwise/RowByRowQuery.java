package io.wharf.executor.rowwise;

import io.wharf.common.AllocationBudget;
import io.wharf.common.CancellationPoints;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.explain.PlanText;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SettingAccess;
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
        this.source = new RowSourceCompiler(plan, prepareQuery).compileQuery(interleaveTargetLookups(plan, false));
    }

    public static boolean needsRowOrder(Plan plan) {
        return SettingAccess.needsRowOrder(plan);
    }

    /** Returns whether {@code rowPlan}, the actions of the write {@code changes}, must see one source row after the other. */
    public static boolean interleavesActions(Plan changes, Plan rowPlan) {
        return needsRowOrder(changes)
                && (SettingAccess.READ.occursIn(rowPlan) || SettingAccess.CHANGE.occursIn(rowPlan));
    }

    /**
     * Makes the join of an upsert or MERGE to its target lateral, if its source changes a setting and its actions use one. {@code
     * consumerUsesSettings} is whether a node above {@code plan} does.
     */
    private static Plan interleaveTargetLookups(Plan plan, boolean consumerUsesSettings) {
        return switch (plan) {
            case Plan.Project _, Plan.Filter _ ->
                Plans.mapInputs(
                        plan,
                        input -> interleaveTargetLookups(
                                input,
                                consumerUsesSettings
                                        || Plans.getExpressions(plan).stream().anyMatch(SettingAccess::usesSettings)));
            case Plan.Join join
            when consumerUsesSettings
                    && join.kind() == Plan.JoinKind.LEFT
                    && KeyPath.isTargetScan(join.right())
                    && SettingAccess.CHANGE.occursIn(join.left()) ->
                new Plan.Join(join.kind(), join.left(), join.right(), join.condition(), true);
            default -> plan;
        };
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
