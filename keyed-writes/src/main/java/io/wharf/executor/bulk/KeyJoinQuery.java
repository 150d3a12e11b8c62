package io.wharf.executor.bulk;

import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PhysicalPlan;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryProfile;
import io.wharf.executor.explain.PlanText;
import io.wharf.executor.merge.MergeOperator;
import io.wharf.sql.plan.Plan;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The physical plan of a {@link KeyJoin}. */
public final class KeyJoinQuery implements PhysicalPlan {
    private final Plan plan;
    private final MergeOperator merge;
    private final Supplier<PreparedQuery> sourceQuery;
    private final boolean filtersTarget;
    private final KeyJoinExecutor joins;

    KeyJoinQuery(
            Plan plan,
            MergeOperator merge,
            Supplier<PreparedQuery> sourceQuery,
            boolean filtersTarget,
            KeyJoinExecutor joins) {
        this.plan = plan;
        this.merge = merge;
        this.sourceQuery = sourceQuery;
        this.filtersTarget = filtersTarget;
        this.joins = joins;
    }

    /** Returns whether a condition on the target, which may be a list of keys, may leave few rows. */
    public boolean filtersTarget() {
        return filtersTarget;
    }

    @Override
    public @Nullable RowStream tryExecute(ExecutionContext context) {
        return joins.isApplicable(plan, merge, context.snapshot())
                ? joins.tryStartJoin(merge, sourceQuery, context)
                : null;
    }

    @Override
    public @Nullable List<String> tryExplain(ExecutionContext context) {
        return joins.isApplicable(plan, merge, context.snapshot())
                ? describeJoin("", sourceQuery.get().explainPlan(context))
                : null;
    }

    /** Runs the source a second time for its own profile, so the plan must have no side effects. */
    @Override
    public @Nullable QueryProfile tryProfile(ExecutionContext context) {
        long startNanos = System.nanoTime();
        RowStream rows = tryExecute(context);
        if (rows == null) {
            return null;
        }
        long rowCount = QueryProfile.countRows(rows);
        String measurement = PlanText.formatMeasurement(rowCount, System.nanoTime() - startNanos);
        return new QueryProfile(
                describeJoin(measurement, sourceQuery.get().profileRun(context).lines()), rowCount);
    }

    private List<String> describeJoin(String measurement, List<String> sourceLines) {
        return Stream.concat(
                        Stream.of(
                                "Key join on " + merge.getTarget().table().name() + measurement + ", with the source:"),
                        sourceLines.stream().map(line -> PlanText.INDENT + line))
                .toList();
    }
}
