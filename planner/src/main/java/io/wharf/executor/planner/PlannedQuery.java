package io.wharf.executor.planner;

import io.wharf.common.WharfException;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PhysicalPlan;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryProfile;
import io.wharf.executor.local.UsageRecorder;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the physical plan of each run: the bulk plan if the statistics of its tables suit it; else the local plan,
 * unless the {@link QueryStatistics} advise against it; else the general executor. Only the local plan can be abandoned
 * after it has started, when it exceeds its budget.
 */
final class PlannedQuery implements PreparedQuery {
    private final Plan plan;
    private final @Nullable PhysicalPlan bulkPlan;
    private final @Nullable PhysicalPlan localPlan;
    private final Supplier<PreparedQuery> generalQuery;
    private final @Nullable UsageRecorder usageRecorder;
    private final QueryStatistics statistics;
    private final boolean isVolatile;

    PlannedQuery(
            Plan plan,
            @Nullable PhysicalPlan bulkPlan,
            @Nullable PhysicalPlan localPlan,
            Supplier<PreparedQuery> generalQuery,
            @Nullable UsageRecorder usageRecorder,
            QueryStatistics statistics) {
        this.plan = plan;
        this.isVolatile = Plans.isVolatile(plan);
        this.statistics = statistics;
        this.bulkPlan = bulkPlan;
        this.localPlan = localPlan;
        this.generalQuery = generalQuery;
        this.usageRecorder = usageRecorder;
    }

    @Override
    public RowStream execute(ExecutionContext context) {
        if (PhysicalPlanner.requiresGeneralExecutor(context)) {
            return generalQuery.get().execute(context);
        }
        RowStream rows = bulkPlan == null ? null : bulkPlan.tryExecute(context);
        if (rows != null) {
            return rows;
        }
        try {
            return usageRecorder == null
                    ? executeWithFallback(context)
                    : usageRecorder.recordRun(() -> executeWithFallback(context));
        } catch (WharfException error) {
            List<String> definitions =
                    localPlan != null && error.getRetryAfter().isPositive()
                            ? localPlan.listMissingProjections()
                            : List.of();
            throw definitions.isEmpty()
                    ? error
                    : error.copyRefusal(". To avoid the scan: " + String.join("; ", definitions));
        }
    }

    @Override
    public List<String> explainPlan(ExecutionContext context) {
        return describeChoice(context, candidate -> candidate.tryExplain(context), query -> {
            List<String> lines = new ArrayList<>(query.explainPlan(context));
            if (localPlan != null && !PhysicalPlanner.requiresGeneralExecutor(context)) {
                lines.addAll(localPlan.explainRefusal(context));
            }
            return lines;
        });
    }

    @Override
    public QueryProfile profileRun(ExecutionContext context) {
        return describeChoice(context, candidate -> candidate.tryProfile(context), query -> query.profileRun(context));
    }

    private <T> T describeChoice(
            ExecutionContext context,
            Function<PhysicalPlan, @Nullable T> describeCandidate,
            Function<PreparedQuery, T> describeGeneral) {
        T description = null;
        if (!PhysicalPlanner.requiresGeneralExecutor(context)) {
            description = bulkPlan == null ? null : describeCandidate.apply(bulkPlan);
            if (description == null && localPlan != null) {
                description = describeCandidate.apply(localPlan);
            }
        }
        return description == null ? describeGeneral.apply(generalQuery.get()) : description;
    }

    private RowStream executeWithFallback(ExecutionContext context) {
        if (localPlan == null) {
            return generalQuery.get().execute(context);
        }
        CounterReplay counters = isVolatile ? new CounterReplay() : null;
        long startNanos = System.nanoTime();
        if (statistics.hasRemainingSkips() && !localPlan.hasPrecomputedTotals(context) && statistics.tryStartSkip()) {
            try {
                return generalQuery.get().execute(context);
            } finally {
                statistics.finishSkip(System.nanoTime() - startNanos);
            }
        }
        RowStream rows = localPlan.tryExecute(counters == null ? context : counters.recordNumbers(context));
        if (rows != null) {
            statistics.recordLocalAnswer();
            return rows;
        }
        long fallbackNanos = System.nanoTime();
        ExecutionContext replaying = counters == null ? context : counters.replayNumbers(context);
        rows = generalQuery.get().execute(replaying);
        statistics.recordFallback(
                fallbackNanos - startNanos, System.nanoTime() - fallbackNanos, countTableRows(context));
        return rows;
    }

    private long countTableRows(ExecutionContext context) {
        LongAdder rowCount = new LongAdder();
        Plans.forEachNode(plan, node -> {
            if (node instanceof Plan.TableScan scan) {
                rowCount.add(context.snapshot().getTable(scan.table().id()).getRowCount());
            }
        });
        return rowCount.sum();
    }
}
