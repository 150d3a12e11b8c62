package io.wharf.sql.plan;

import io.wharf.sql.function.CastFunctions;
import io.wharf.sql.function.FailureMode;
import io.wharf.sql.function.FailureRule;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Derives from the {@link FailureMode} of each call and cast which errors an expression can raise. */
public final class Fallibility {
    private Fallibility() {}

    /** Returns whether {@code node} itself can raise an error, apart from its operands and the nodes of its subquery. */
    public static boolean isFallibleNode(Expression node) {
        return getNodeMode(node).canFail();
    }

    /** Returns whether {@code expression} can raise an error outside its subqueries. */
    public static boolean canFail(Expression expression) {
        return hasMode(expression, FailureMode::canFail);
    }

    /** Returns whether {@code expression} fails {@linkplain FailureMode#ON_ORDINARY_INPUT on ordinary input} outside its subqueries. */
    public static boolean mayRejectInput(Expression expression) {
        return hasMode(expression, mode -> mode == FailureMode.ON_ORDINARY_INPUT);
    }

    /** Returns whether an expression, a set-returning function or a computed row count in {@code query} can raise an error. */
    public static boolean canQueryFail(Plan query) {
        return Plans.containsNode(
                query,
                node -> ((node instanceof Plan.TableFunction || node instanceof Plan.Limit)
                                && !Plans.getReferencedSymbols(node).isEmpty())
                        || Plans.getExpressions(node).stream().anyMatch(Fallibility::canFail));
    }

    /** Returns whether {@code expression} may be evaluated on the rows that a {@link Plan.SecurityBarrier} hides. */
    public static boolean isLeakproof(Expression expression) {
        return Expressions.isRepeatable(expression) && !hasMode(expression, mode -> !mode.isLeakproof());
    }

    /**
     * Returns whether {@code expression} fails for no row, provided that the parts that this adds to {@code constants} do not
     * fail. Those are repeatable and read no column.
     */
    public static boolean isLeakproofGivenConstants(Expression expression, Set<Expression> constants) {
        List<Expression> operands = Expressions.getOperands(expression);
        if (Expressions.isRepeatable(expression)
                && Expressions.getReferencedSymbols(expression).isEmpty()) {
            if (!operands.isEmpty()) {
                constants.add(expression);
            }
            return true;
        }
        return getNodeMode(expression).isLeakproof()
                && Expressions.getSubquery(expression) == null
                && operands.stream().allMatch(operand -> isLeakproofGivenConstants(operand, constants));
    }

    public static boolean capturesErrors(Expression node) {
        return node instanceof Expression.Call call && call.function().failureRule() == FailureRule.CAPTURES_ERRORS;
    }

    /** Returns the mode of {@code node} itself, apart from its operands and the nodes of its subquery. */
    public static FailureMode getNodeMode(Expression node) {
        return switch (node) {
            case Expression.Call call -> call.function().failureRule().getFailureMode(call.arguments());
            case Expression.Cast cast -> CastFunctions.getFailureMode(cast);
            case Expression.ScalarSubquery subquery
            when !Plans.hasAtMostOneRow(subquery.query()) -> FailureMode.ON_UNUSUAL_INPUT;
            default -> FailureMode.NEVER;
        };
    }

    private static boolean hasMode(Expression expression, Predicate<FailureMode> predicate) {
        return predicate.test(getNodeMode(expression))
                || (!capturesErrors(expression)
                        && Expressions.getOperands(expression).stream()
                                .anyMatch(operand -> hasMode(operand, predicate)));
    }
}
