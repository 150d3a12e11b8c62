package io.wharf.executor.local.projection;

import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.scan.ProjectionScan;
import io.wharf.executor.local.scan.ProjectionScans;
import io.wharf.executor.local.scan.ProjectionSelection;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.projection.ProjectionReader.TimeOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** GROUP BY over a pipeline whose table has projections. Each execution takes stored totals, else entries, else the table. */
public final class ProjectionAggregate implements Operator {
    /** Totals are assumed to cost at least as much as this many entries. */
    private static final long MIN_TOTALS_COST = 20_000;

    private static final long NANOS_PER_ENTRY = 50;

    /** Each run on entries lowers {@link #totalsCost} by this fraction, so that one slow run of the totals does not exclude them. */
    private static final int COST_DECAY_DIVISOR = 64;

    private final Plan.Aggregate plan;
    private final Pipeline input;
    private final ProjectionScans scans;
    private final Operator tableAggregate;
    private final GroupingSets aggregate;
    private final List<TotalsPlan> totalsPlans = new ArrayList<>();
    private final List<TotalsPlan> entryTotalsPlans = new ArrayList<>();
    private final List<EntryPlan> entryPlans = new ArrayList<>();
    private final Map<ProjectionScan, String> refusalsByScan = new HashMap<>();

    /** What the last run on totals has cost, in entries. The number of their keys is not known otherwise. Updates may be lost. */
    private volatile long totalsCost;

    private ProjectionAggregate(Plan.Aggregate plan, Pipeline input, Operator tableAggregate) {
        this.plan = plan;
        this.input = input;
        this.scans = input.access().getProjections();
        this.tableAggregate = tableAggregate;
        this.aggregate = new GroupingSets(plan);
        List<Symbol> inputs = listInputs(plan);
        for (ProjectionScan scan : scans.listScans()) {
            boolean hasTotals = totalsPlans.addAll(TotalsPlan.compilePlans(plan, input, null, scan));
            entryTotalsPlans.addAll(TotalsPlan.compileEntryPlans(plan, input, scan));
            if (!entryPlans.addAll(EntryPlan.compilePlans(input, scan, inputs)) && !hasTotals) {
                refusalsByScan.put(
                        scan,
                        "it lacks "
                                + scans.describeColumn(
                                        Objects.requireNonNull(EntryPlan.findMissingColumn(input, scan, inputs))));
            }
        }
    }

    static List<Symbol> listInputs(Plan.Aggregate plan) {
        return Stream.concat(plan.keys().stream(), plan.calls().stream().flatMap(TotalsPlan::streamInputs))
                .toList();
    }

    /** Returns whether a projection without a predicate has the totals of {@code plan}, whose input is {@code input}. */
    public static boolean hasTotals(Plan.Aggregate plan, Operator input) {
        return input instanceof Pipeline pipeline
                && pipeline.access().getProjections().listScans().stream()
                        .anyMatch(scan -> !scan.isPartial()
                                && !TotalsPlan.compilePlans(plan, pipeline, null, scan)
                                        .isEmpty());
    }

    /** Returns an operator for {@code plan}, whose input is {@code input}, that runs {@code tableAggregate} if no projection serves it. */
    public static Operator compileAggregate(Plan.Aggregate plan, Operator input, Operator tableAggregate) {
        if (!GroupingSets.isSupported(plan)) {
            return tableAggregate;
        }
        Operator operator = tableAggregate;
        // The left side of a join runs again if no totals apply.
        for (TotalsJoin join : Plans.isVolatile(plan) ? List.<TotalsJoin>of() : TotalsJoin.listJoins(input)) {
            operator = JoinedAggregate.compileAggregate(plan, join, operator);
        }
        return input instanceof Pipeline pipeline
                        && !pipeline.access().getProjections().listScans().isEmpty()
                        && !pipeline.isVolatile()
                ? new ProjectionAggregate(plan, pipeline, operator)
                : operator;
    }

    /** Returns whether {@code operator}, a result of {@link #compileAggregate}, can avoid a scan however many rows its window has. */
    public static boolean mayAvoidScan(Operator operator) {
        return operator instanceof JoinedAggregate
                || (operator instanceof ProjectionAggregate aggregate
                        && (!aggregate.totalsPlans.isEmpty()
                                || (aggregate.entryPlans.stream()
                                                .anyMatch(plan -> plan.getPipeline()
                                                                .getScan()
                                                                .getShape()
                                                                .prefixColumnCount()
                                                        > 0)
                                        && aggregate.input.access().hasEqualityCondition())));
    }

    @Override
    public Rows execute(Execution execution) {
        if (execution.isExplaining()) {
            refusalsByScan.forEach((scan, reason) -> scan.recordRefusal(reason, execution));
        }
        Rows rows = tryExecute(scans.bindScans(scan -> !refusalsByScan.containsKey(scan), null, execution), execution);
        return rows != null ? rows : tableAggregate.execute(execution);
    }

    private @Nullable Rows tryExecute(ProjectionScans.Binding binding, Execution execution) {
        TotalsPlan.Choice totals = TotalsPlan.choosePlan(totalsPlans, binding, execution);
        if (totals != null) {
            ProjectionSelection totalsSelection = totals.selection();
            long cost = totalsCost;
            // The totals of many keys may outnumber the entries that another projection has for the selected keys or
            // times.
            ProjectionSelection entries = binding.chooseEntries(
                    other -> !other.equals(totalsSelection)
                            && (!totalsSelection.hasWholePrefix()
                                    || other.getBoundColumnCount() > totalsSelection.getBoundColumnCount())
                            && EntryPlan.findPlan(entryPlans, other, execution) != null,
                    Math.max(MIN_TOTALS_COST, cost));
            long startNanos = System.nanoTime();
            Rows rows = entries == null
                    ? totals.plan().tryExecute(totalsSelection, null, execution)
                    : tryAggregateEntries(entries, execution);
            totalsCost = entries == null
                    ? (System.nanoTime() - startNanos) / NANOS_PER_ENTRY
                    : cost - cost / COST_DECAY_DIVISOR;
            if (rows != null) {
                return rows;
            }
        }
        ProjectionSelection ordered =
                binding.chooseOrderedEntries(candidate -> findExtremePlan(candidate, execution) != null);
        if (ordered != null) {
            return tryFindExtremeTimes(ordered, execution);
        }
        ProjectionSelection entries = binding.chooseEntries(
                candidate -> EntryPlan.findPlan(entryPlans, candidate, execution) != null, Long.MAX_VALUE);
        return entries == null ? null : tryAggregateEntries(entries, execution);
    }

    private @Nullable Rows tryAggregateEntries(ProjectionSelection selection, Execution execution) {
        TotalsPlan totals = TotalsPlan.findPlan(entryTotalsPlans, selection, execution);
        Rows rows = totals == null ? null : totals.tryExecute(selection, null, execution);
        if (rows != null) {
            return rows;
        }
        EntryPlan entries = Objects.requireNonNull(EntryPlan.findPlan(entryPlans, selection, execution));
        boolean[] isComplete = {false};
        Rows groups = aggregate.aggregateChunks(
                execution,
                consumer -> isComplete[0] =
                        entries.tryReadEntries(selection, TimeOrder.UNORDERED, null, execution, batch -> {
                            consumer.accept(entries.applySteps(Rows.of(entries.getSymbols(), batch), execution));
                            return true;
                        }));
        return isComplete[0] ? recordUse(selection, "entries", groups, execution) : null;
    }

    /** Returns the plan for {@code selection} if the aggregate has no keys, and only the extremes of its time column. */
    private @Nullable EntryPlan findExtremePlan(ProjectionSelection selection, Execution execution) {
        boolean hasOnlyExtremes = plan.keys().isEmpty()
                && !plan.calls().isEmpty()
                && plan.calls().stream()
                        .allMatch(call -> (call.function().name().equals("min")
                                        || call.function().name().equals("max"))
                                && call.filter() == null
                                && selection
                                        .scan()
                                        .getTimeColumn()
                                        .equals(input.findColumn(new Expression.Column(
                                                call.arguments().getFirst()))));
        return hasOnlyExtremes ? EntryPlan.findPlan(entryPlans, selection, execution) : null;
    }

    /** Aggregates, from each end that a call needs, the first batch that has a matching row. */
    private @Nullable Rows tryFindExtremeTimes(ProjectionSelection selection, Execution execution) {
        EntryPlan entries = Objects.requireNonNull(findExtremePlan(selection, execution));
        ProjectionSelection timed = selection.restrictTimes(selection.minimumTime(), false);
        ReadLimit limit = new ReadLimit(selection);
        boolean[] isComplete = {false};
        Rows groups = aggregate.aggregateChunks(
                execution,
                consumer -> isComplete[0] = plan.calls().stream()
                        .map(call -> call.function().name().equals("min") ? TimeOrder.ASCENDING : TimeOrder.DESCENDING)
                        .distinct()
                        .allMatch(order -> entries.tryReadEntries(timed, order, 1, execution, batch -> {
                            Rows rows = entries.applySteps(Rows.of(entries.getSymbols(), batch), execution);
                            consumer.accept(rows);
                            return rows.getRowCount() == 0 && limit.tryAddRows(batch.rowCount());
                        })));
        return isComplete[0] && !limit.isExceeded() ? recordUse(selection, "ordered entries", groups, execution) : null;
    }

    private static Rows recordUse(ProjectionSelection selection, String source, Rows rows, Execution execution) {
        execution.recordProjectionUse(selection.scan().getName(), source);
        return rows;
    }
}
