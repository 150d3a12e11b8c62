package io.wharf.executor.local.projection;

import io.wharf.common.AllocationBudget;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.scan.ProjectionScan;
import io.wharf.executor.local.scan.ProjectionSelection;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.projection.ProjectionReader.TimeOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Yields rows of {@code input} that include those that sort first in each group, as for {@code DISTINCT ON}. The groups are prefixes of a
 * projection and {@code order} is its time, so it reads one end of each prefix.
 */
public final class ProjectionFirstRows implements Operator {
    /** Each prefix takes its own round trips. */
    private static final int MAX_PREFIX_COUNT = 1000;

    private final Pipeline input;
    private final SortKey order;
    private final List<EntryPlan> plans;
    private final Operator tableRows;

    private ProjectionFirstRows(Pipeline input, SortKey order, List<EntryPlan> plans, Operator tableRows) {
        this.input = input;
        this.order = order;
        this.plans = plans;
        this.tableRows = tableRows;
    }

    /** Returns {@code tableRows} unless a projection has {@code outputs}, with {@code keys} in its prefix and the time {@code order}. */
    public static Operator compileSource(
            Pipeline input, List<Symbol> keys, SortKey order, List<Symbol> outputs, Operator tableRows) {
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
        return plans.isEmpty() ? tableRows : new ProjectionFirstRows(input, order, plans, tableRows);
    }

    @Override
    public Rows execute(Execution execution) {
        ProjectionSelection selection = input.access()
                .getProjections()
                .bindScans(_ -> true, null, execution)
                .chooseOrderedEntries(candidate -> candidate.getBoundColumnCount() > 0
                        && candidate.prefixes().rowCount() <= MAX_PREFIX_COUNT
                        && (!candidate.includesNullTimes() || order.nullsFirst() == order.descending())
                        && EntryPlan.findPlan(plans, candidate, execution) != null);
        if (selection == null) {
            return tableRows.execute(execution);
        }
        EntryPlan plan = Objects.requireNonNull(EntryPlan.findPlan(plans, selection, execution));
        List<RowBatch> batches = new ArrayList<>();
        for (int prefixIndex = 0; prefixIndex < selection.prefixes().rowCount(); prefixIndex++) {
            if (!tryAddFirstEntries(plan, selection.selectPrefix(prefixIndex), batches, execution)) {
                return tableRows.execute(execution);
            }
        }
        RowBatch entries = RowBatch.concatenate(
                plan.getSymbols().stream().map(Symbol::type).toList(), batches);
        execution.recordProjectionUse(selection.scan().getName(), "ordered entries");
        execution.extendBudgetForResult(entries.rowCount());
        return plan.applySteps(Rows.of(plan.getSymbols(), entries), execution);
    }

    /** Adds the batches from the first that yields a row, until one ends with another time than that row has. */
    private boolean tryAddFirstEntries(
            EntryPlan plan, ProjectionSelection selection, List<RowBatch> batches, Execution execution) {
        ProjectionScan scan = selection.scan();
        Symbol time = scan.getSymbols().get(scan.getShape().getTimeColumnIndex());
        List<ColumnVector> matchingTimes = new ArrayList<>(1);
        return plan.tryReadEntries(
                selection, order.descending() ? TimeOrder.DESCENDING : TimeOrder.ASCENDING, 2, execution, batch -> {
                    Rows entries = Rows.of(plan.getSymbols(), batch);
                    if (matchingTimes.isEmpty()) {
                        Rows rows = plan.applySteps(entries, execution);
                        if (rows.getRowCount() == 0) {
                            return true;
                        }
                        matchingTimes.add(rows.getColumn(time));
                    }
                    // Without a value count, the charge outlasts the step.
                    AllocationBudget.chargeBytes(batch.getSizeBytes(), 0);
                    batches.add(entries.getColumns(plan.getSymbols()));
                    return Vectors.areNotDistinct(
                            matchingTimes.getFirst(), 0, entries.getColumn(time), batch.rowCount() - 1);
                });
    }
}
