package io.wharf.executor.bulk;

import com.google.common.base.Suppliers;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PhysicalPlan;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.QueryProfile;
import io.wharf.executor.explain.PlanText;
import io.wharf.sql.plan.Plan;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The physical plan of a {@link KeyJoinPlan}. */
public final class KeyJoinQuery implements PhysicalPlan {
    private final Plan plan;
    private final KeyJoinPlan keyJoin;
    private final KeyJoinExecutor joins;
    private final QueryExecutor executor;
    private final Supplier<PreparedQuery> sourceQuery;

    /** {@code executor} runs the source and the expressions. */
    KeyJoinQuery(Plan plan, KeyJoinPlan keyJoin, KeyJoinExecutor joins, QueryExecutor executor) {
        this.plan = plan;
        this.keyJoin = keyJoin;
        this.joins = joins;
        this.executor = executor;
        this.sourceQuery = Suppliers.memoize(() -> executor.prepareBulkQuery(keyJoin.source()));
    }

    /** See {@link KeyJoinPlan#filtersTarget}. */
    public boolean filtersTarget() {
        return keyJoin.filtersTarget();
    }

    @Override
    public @Nullable RowStream tryExecute(ExecutionContext context) {
        return joins.isApplicable(plan, keyJoin, context.snapshot())
                ? joins.tryStartJoin(keyJoin, executor, sourceQuery, context)
                : null;
    }

    @Override
    public @Nullable List<String> tryExplain(ExecutionContext context) {
        return joins.isApplicable(plan, keyJoin, context.snapshot())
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
                                "Key join on " + keyJoin.target().table().name() + measurement + ", with the source:"),
                        sourceLines.stream().map(line -> PlanText.INDENT + line))
                .toList();
    }
}
