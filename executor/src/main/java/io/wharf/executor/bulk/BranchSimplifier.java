package io.wharf.executor.bulk;

import io.wharf.data.SqlType;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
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
            case Expression.IsNull test when test.equals(unmatchedTest) -> createBoolean(!matched);
            case Expression.Not(Expression.Constant(var _, Boolean value)) -> createBoolean(!value);
            case Expression.And and when and.operands().contains(Expressions.FALSE) -> Expressions.FALSE;
            case Expression.And and when and.operands().stream().allMatch(Expressions.TRUE::equals) -> Expressions.TRUE;
            // An operand after the first may raise an error on purpose, as the test of a CHECK constraint does.
            case Expression.Or or when or.operands().getFirst().equals(Expressions.TRUE) -> Expressions.TRUE;
            case Expression.Case choice -> simplifyCase(choice);
            // The local executor does not compare jsonb, and DuckDB would cost milliseconds for each batch.
            case Expression.Comparison(var operator, var left, var right)
            when left.type().equals(SqlType.JSONB) ->
                new Expression.Comparison(operator, createEqualityKey(left), createEqualityKey(right));
            default -> node;
        };
    }

    private static Expression simplifyCase(Expression.Case choice) {
        List<Expression.When> whens = new ArrayList<>();
        Expression otherwise = choice.otherwise();
        for (Expression.When when : choice.whens()) {
            if (when.condition().equals(Expressions.TRUE)) {
                otherwise = when.result();
                break;
            }
            if (!when.condition().equals(Expressions.FALSE)) {
                whens.add(when);
            }
        }
        return whens.isEmpty() ? otherwise : new Expression.Case(choice.type(), whens, otherwise);
    }

    private static Expression createEqualityKey(Expression json) {
        return new Expression.Call(
                FunctionCatalog.resolveScalar("wharf_jsonb_equality_key", List.of(SqlType.JSONB)), List.of(json));
    }

    private static Expression createBoolean(boolean value) {
        return value ? Expressions.TRUE : Expressions.FALSE;
    }
}
