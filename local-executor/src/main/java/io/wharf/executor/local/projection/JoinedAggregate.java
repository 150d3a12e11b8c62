package io.wharf.executor.local.projection;

import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.scan.ProjectionScans;
import io.wharf.sql.plan.Plan;
import java.util.List;

/** GROUP BY over {@code join}, whose right side it replaces by the stored totals for the keys of the left rows. */
record JoinedAggregate(TotalsJoin join, List<TotalsPlan> plans, Operator tableAggregate) implements Operator {
    /** Returns {@code tableAggregate} if no projection has such totals. */
    static Operator compileAggregate(Plan.Aggregate plan, TotalsJoin join, Operator tableAggregate) {
        List<TotalsPlan> plans = join.getRight().access().getProjections().listScans().stream()
                .flatMap(scan -> TotalsPlan.compilePlans(plan, join.getRight(), join, scan).stream())
                .toList();
        return plans.isEmpty() ? tableAggregate : new JoinedAggregate(join, plans, tableAggregate);
    }

    @Override
    public Rows execute(Execution execution) {
        Rows left;
        try {
            left = join.left().execute(execution);
        } catch (FallbackException _) {
            // The other operator streams the left rows, or has a summary.
            return tableAggregate.execute(execution);
        }
        ProjectionScans.Binding binding = join.getRight()
                .access()
                .getProjections()
                .bindScans(_ -> true, join.join().findRightKeys(left, execution), execution);
        TotalsPlan.Choice totals = TotalsPlan.choosePlan(plans, binding, execution);
        Rows rows = totals == null ? null : totals.plan().tryExecute(totals.selection(), left, execution);
        return rows != null ? rows : tableAggregate.execute(execution);
    }
}
