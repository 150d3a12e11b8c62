package io.wharf.optimizer.placement;

import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;

/**
 * Places the conditions and computed columns of a plan, so that none fails on a row that the query removes before it needs the
 * value. See journal/evaluation-order.md.
 *
 * <p>The result has a projection in place of each {@link Plan.SecurityBarrier}. An executor may evaluate an expression of the result
 * later than it is written, but below a projection only if it is leakproof or its errors are discarded.
 */
public final class ExpressionPlacement {
    private ExpressionPlacement() {}

    /** For an executor that itself pushes every condition toward the scans, and computes a column when a row needs it. */
    public static Plan placeForLazyExecution(Plan plan) {
        return needsPlacement(plan) ? ColumnDeferral.deferColumns(plan, new SymbolUsage(plan), null) : plan;
    }

    /** For an executor that computes each projection for all of its input rows. The result serves one execution. */
    public static Plan placeForEagerExecution(Plan plan) {
        if (!needsPlacement(plan)) {
            return plan;
        }
        SymbolUsage usage = new SymbolUsage(plan);
        return ColumnDeferral.deferColumns(
                new PredicatePlacement(usage).placePredicates(plan), usage, new Speculation());
    }

    private static boolean needsPlacement(Plan plan) {
        return Plans.containsNode(
                plan,
                node -> node instanceof Plan.SecurityBarrier || (node instanceof Plan.Project && !node.equals(plan)));
    }
}
