package io.wharf.executor.local;

import io.wharf.common.CancellationPoints;
import io.wharf.common.WharfException;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PhysicalPlan;
import io.wharf.executor.QueryProfile;
import io.wharf.executor.explain.PlanText;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.local.projection.ProjectionAdvisor;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.ProjectionAdmission;
import io.wharf.executor.local.runtime.ProjectionNotes;
import io.wharf.executor.local.runtime.Subquery;
import io.wharf.executor.local.summary.SummaryPlanner;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A plan that is compiled into local operators. It suits a run that stays within its budgets of rows and memory. */
final class LocalQuery implements PhysicalPlan {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalQuery.class);
    private static final String TITLE = "Local executor";

    private final Plan plan;
    private final List<Symbol> outputs;
    private final Supplier<Planner> plannerFactory;
    private final Operator root;
    private final IdentityHashMap<Plan, Subquery> subqueries;
    private final ColumnCache columns;
    private final ProjectionAdmission admission;
    private final @Nullable SummaryPlanner summaries;
    private final boolean hasProjectionAggregate;
    private final ProjectionAdvisor advisor;

    /** Throws {@link FallbackException} if {@code plan} has no local form. */
    LocalQuery(Plan plan, Supplier<Planner> plannerFactory, ColumnCache columns, ProjectionAdmission admission) {
        this.admission = admission;
        Planner planner = plannerFactory.get();
        this.plan = plan;
        this.outputs = plan.outputs();
        this.plannerFactory = plannerFactory;
        this.root = planner.compileRoot();
        this.subqueries = planner.getSubqueries();
        this.columns = columns;
        this.summaries = planner.getSummaries();
        this.hasProjectionAggregate = planner.hasProjectionAggregate();
        this.advisor = planner.getAdvisor();
    }

    @Override
    public List<String> listMissingProjections() {
        return advisor.listDefinitions();
    }

    @Override
    public boolean hasPrecomputedTotals(ExecutionContext context) {
        return hasProjectionAggregate || (summaries != null && summaries.hasRollup(new Execution(context, subqueries)));
    }

    @Override
    public @Nullable RowStream tryExecute(ExecutionContext context) {
        return tryExecute(context, true, _ -> {});
    }

    private @Nullable RowStream tryExecute(
            ExecutionContext context, boolean retriesAfterEviction, Consumer<Execution> observer) {
        Execution execution = new Execution(context, subqueries);
        execution.setProjectionAdmission(admission);
        observer.accept(execution);
        long unmapCount = columns.getUnmapCount();
        try {
            RowStream rows = CancellationPoints.runCancellable(
                    context.cancellation()::throwIfCancelled,
                    () -> Execution.runWithinMemoryBudget(
                            () -> RowStream.of(List.of(root.execute(execution).getColumns(outputs)))));
            advisor.recordRun(execution, true);
            return rows;
        } catch (FallbackException e) {
            // A column that was evicted during the run may find no space again. The next run reads its pages instead.
            if (retriesAfterEviction && !e.isCostLimit() && columns.getUnmapCount() != unmapCount) {
                return tryExecute(context, false, observer);
            }
            execution.recordFallback(e);
            advisor.recordRun(execution, false);
            LOGGER.debug("The general executor runs the query: {}", e.getMessage());
        } catch (IllegalStateException | CompletionException e) {
            columns.recoverFromEviction(e, unmapCount);
            if (retriesAfterEviction) {
                return tryExecute(context, false, observer);
            }
            LOGGER.debug("The general executor runs the query, whose columns were evicted", e);
        }
        return null;
    }

    /** Only a run shows whether the budget suffices, so this runs a plan that has no side effects. */
    @Override
    public @Nullable List<String> tryExplain(ExecutionContext context) {
        if (Plans.isVolatile(plan)) {
            return PlanText.describePlan(TITLE + ", if its row budget suffices", plan, _ -> "");
        }
        RunObserver observer = new RunObserver();
        return fitsBudget(context, observer) ? observer.addSources(PlanText.describePlan(TITLE, plan, _ -> "")) : null;
    }

    @Override
    public List<String> explainRefusal(ExecutionContext context) {
        RunObserver observer = new RunObserver();
        boolean hasProjection = Plans.containsNode(
                plan,
                node -> node instanceof Plan.TableScan scan
                        && scan.table().indexes().stream().anyMatch(index -> index.projection() != null));
        return !hasProjection || Plans.isVolatile(plan) || fitsBudget(context, observer)
                ? List.of()
                : observer.notes.describeFallback();
    }

    /** Records the indexes and projections that the last of its runs has read. */
    private static final class RunObserver implements Consumer<Execution> {
        private Set<String> indexNames = Set.of();
        private ProjectionNotes notes = new ProjectionNotes();

        @Override
        public void accept(Execution execution) {
            indexNames = execution.getSearchedIndexNames();
            notes = new ProjectionNotes();
            execution.recordProjectionNotes(notes);
        }

        List<String> addSources(List<String> planLines) {
            List<String> lines = new ArrayList<>(planLines);
            lines.addAll(notes.describeRun());
            if (!indexNames.isEmpty()) {
                lines.add("Stored indexes: " + String.join(", ", indexNames));
            }
            return lines;
        }
    }

    @Override
    public @Nullable QueryProfile tryProfile(ExecutionContext context) {
        OperatorProfiler profiler = new OperatorProfiler();
        Planner planner = plannerFactory.get();
        planner.setProfiler(profiler);
        RunObserver observer = new RunObserver();
        RowStream rows = new LocalQuery(plan, () -> planner, columns, admission).tryExecute(context, true, observer);
        return rows == null
                ? null
                : new QueryProfile(
                        observer.addSources(PlanText.describePlan(TITLE, plan, profiler::describeNode)),
                        QueryProfile.countRows(rows));
    }

    boolean fitsBudget(ExecutionContext context) {
        return fitsBudget(context, _ -> {});
    }

    private boolean fitsBudget(ExecutionContext context, Consumer<Execution> observer) {
        try {
            return tryExecute(context, true, observer) != null;
        } catch (WharfException e) {
            // The error is the answer, which only the statement's own run may report.
            context.cancellation().throwIfCancelled();
            return true;
        }
    }
}
