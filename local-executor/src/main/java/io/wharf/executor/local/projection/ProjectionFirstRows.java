package io.wharf.executor.local.projection;

import io.wharf.common.AllocationBudget;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.scan.ProjectionScan;
import io.wharf.executor.local.scan.ProjectionScans;
import io.wharf.executor.local.scan.ProjectionSelection;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.projection.ProjectionReader.TimeOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Yields rows of {@code input} that include those up to a rank in each group, as for {@code DISTINCT ON}. The groups are prefixes of a
 * projection and {@code order} is its time, so it reads one end of each prefix.
 */
public final class ProjectionFirstRows implements Operator {
    /** Each prefix takes its own round trips. */
    private static final int MAX_PREFIX_COUNT = 10_000;

    /** Another projection yields this many entries faster than the prefixes are listed and read. */
    private static final int MAX_FEW_ENTRY_COUNT = 100_000;

    private final Pipeline input;
    private final SortKey order;
    private final Expression maxRank;
    private final List<EntryPlan> plans;
    private final Operator tableRows;

    /** False without groups, and once a run has listed too many prefixes. */
    private volatile boolean listsPrefixes;

    private ProjectionFirstRows(
            Pipeline input,
            SortKey order,
            Expression maxRank,
            List<EntryPlan> plans,
            Operator tableRows,
            boolean hasGroups) {
        this.listsPrefixes = hasGroups;
        this.input = input;
        this.order = order;
        this.maxRank = maxRank;
        this.plans = plans;
        this.tableRows = tableRows;
    }

    /** Returns {@code tableRows} unless a projection has {@code outputs}, with {@code keys} in its prefix and the time {@code order}. */
    public static Operator compileSource(
            Pipeline input,
            List<Symbol> keys,
            SortKey order,
            Expression maxRank,
            List<Symbol> outputs,
            Operator tableRows) {
        List<EntryPlan> plans = new ArrayList<>();
        for (ProjectionScan scan : input.access().getProjections().listScans()) {
            List<@Nullable ColumnDefinition> prefix = new ArrayList<>();
            scan.getEntries()
                    .keys()
                    .subList(0, scan.getShape().prefixColumnCount())
                    .forEach(key -> prefix.add(input.access().findColumn(key)));
            if (scan.getTimeColumn().equals(input.findColumn(new Expression.Column(order.symbol())))
                    && keys.stream()
                            .map(key -> input.findColumn(new Expression.Column(key)))
                            .allMatch(column -> column != null && prefix.contains(column))) {
                plans.addAll(EntryPlan.compilePlans(input, scan, outputs));
            }
        }
        return plans.isEmpty()
                ? tableRows
                : new ProjectionFirstRows(input, order, maxRank, plans, tableRows, !keys.isEmpty());
    }

    @Override
    public Rows execute(Execution execution) {
        ProjectionSelection selection = chooseSelection(execution);
        if (selection == null
                || !(Evaluator.evaluateScalar(maxRank, execution) instanceof Long rank)
                || rank > Integer.MAX_VALUE / 2) {
            return tableRows.execute(execution);
        }
        EntryPlan plan = Objects.requireNonNull(EntryPlan.findPlan(plans, selection, execution));
        List<RowBatch> batches = new ArrayList<>();
        for (int prefixIndex = 0; prefixIndex < selection.prefixes().rowCount(); prefixIndex++) {
            if (!tryAddFirstEntries(
                    plan, selection.selectPrefix(prefixIndex), (int) Math.max(1, rank), batches, execution)) {
                return tableRows.execute(execution);
            }
        }
        RowBatch entries = RowBatch.concatenate(
                plan.getSymbols().stream().map(Symbol::type).toList(), batches);
        execution.recordProjectionUse(selection.scan().getName(), "ordered entries");
        execution.extendBudgetForResult(entries.rowCount());
        return plan.applySteps(Rows.of(plan.getSymbols(), entries), execution);
    }

    /** Returns a selection with few whole prefixes, or null. Totals list the prefixes that the conditions do not. */
    private @Nullable ProjectionSelection chooseSelection(Execution execution) {
        ProjectionScans.Binding binding = input.access().getProjections().bindScans(_ -> true, null, execution);
        Predicate<ProjectionSelection> isCandidate =
                candidate -> candidate.scan().getShape().prefixColumnCount() > 0
                        && (!candidate.includesNullTimes() || order.nullsFirst() == order.descending())
                        && EntryPlan.findPlan(plans, candidate, execution) != null;
        ProjectionSelection selection = binding.chooseOrderedEntries(isCandidate);
        if (selection == null && listsPrefixes && !hasFewEntries(execution)) {
            selection = binding.choosePartialPrefix(isCandidate);
            selection = selection == null ? null : selection.completePrefixes(execution);
            listsPrefixes = selection == null || selection.prefixes().rowCount() <= MAX_PREFIX_COUNT;
        }
        return selection == null || selection.prefixes().rowCount() > MAX_PREFIX_COUNT ? null : selection;
    }

    private boolean hasFewEntries(Execution execution) {
        long entryCount = input.access().getProjections().countRows(execution);
        return entryCount >= 0 && entryCount <= MAX_FEW_ENTRY_COUNT;
    }

    /** Adds the batches that yield a row, until one ends with another time than the row of rank {@code rowCount} has. */
    private boolean tryAddFirstEntries(
            EntryPlan plan, ProjectionSelection selection, int rowCount, List<RowBatch> batches, Execution execution) {
        ProjectionScan scan = selection.scan();
        Symbol time = scan.getSymbols().get(scan.getShape().getTimeColumnIndex());
        List<ColumnVector> matchingTimes = new ArrayList<>(1);
        int[] missingRowCount = {rowCount};
        return plan.tryReadEntries(
                selection,
                order.descending() ? TimeOrder.DESCENDING : TimeOrder.ASCENDING,
                rowCount + 1,
                execution,
                batch -> {
                    Rows entries = Rows.of(plan.getSymbols(), batch);
                    if (matchingTimes.isEmpty()) {
                        Rows rows = plan.applySteps(entries, execution);
                        if (rows.getRowCount() == 0) {
                            return true;
                        }
                        if (rows.getRowCount() >= missingRowCount[0]) {
                            matchingTimes.add(rows.getColumn(time).gather(new int[] {missingRowCount[0] - 1}, 1));
                        }
                        missingRowCount[0] -= rows.getRowCount();
                    }
                    // Without a value count, the charge outlasts the step.
                    AllocationBudget.chargeBytes(batch.getSizeBytes(), 0);
                    batches.add(entries.getColumns(plan.getSymbols()));
                    return matchingTimes.isEmpty()
                            || Vectors.areNotDistinct(
                                    matchingTimes.getFirst(), 0, entries.getColumn(time), batch.rowCount() - 1);
                });
    }
}
