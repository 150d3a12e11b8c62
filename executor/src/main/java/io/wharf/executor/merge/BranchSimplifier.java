package io.wharf.executor.merge;

import io.wharf.data.SqlType;
import io.wharf.executor.pruning.ConstantFolder;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.List;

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
            // The local executor does not compare jsonb, and DuckDB would cost milliseconds for each batch.
            case Expression.Comparison(var operator, var left, var right)
            when left.type().equals(SqlType.JSONB) ->
                new Expression.Comparison(operator, createEqualityKey(left), createEqualityKey(right));
            default -> ConstantFolder.foldConditional(node);
        };
    }

    private static Expression createEqualityKey(Expression json) {
        return new Expression.Call(
                FunctionCatalog.resolveScalar("wharf_jsonb_equality_key", List.of(SqlType.JSONB)), List.of(json));
    }
}
