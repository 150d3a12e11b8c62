package io.wharf.executor.merge;

import io.wharf.optimizer.pruning.ConstantFolder;
import io.wharf.optimizer.rewrite.JsonbEquality;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;

/** Specializes the expressions of a write for the rows that matched a target row, or for those that did not. */
final class BranchSimplifier {
    private final Expression unmatchedTest;
    private final boolean matched;

    private BranchSimplifier(Symbol address, boolean matched) {
        this.unmatchedTest = new Expression.IsNull(new Expression.Column(address));
        this.matched = matched;
    }

    /** Decides the NULL tests of the target's {@code address}, and removes the branches that then cannot be taken. */
    static Plan simplifyPlan(Plan plan, Symbol address, boolean matched) {
        return Plans.rewriteExpressions(plan, new BranchSimplifier(address, matched)::simplifyNode);
    }

    private Expression simplifyNode(Expression node) {
        return switch (node) {
            case Expression.IsNull test
            when test.equals(unmatchedTest) -> matched ? Expressions.FALSE : Expressions.TRUE;

            default -> ConstantFolder.foldConditional(JsonbEquality.rewriteComparison(node));
        };
    }
}
