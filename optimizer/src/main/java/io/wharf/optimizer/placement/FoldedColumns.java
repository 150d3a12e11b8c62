package io.wharf.optimizer.placement;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Symbol;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Predicts whether constant folding, which follows the analysis of barriers, may remove all column references of an expression. */
final class FoldedColumns {
    private FoldedColumns() {}

    static boolean mayFoldToConstant(Expression expression) {
        return switch (expression) {
            case Expression.Column _ -> false;
            case Expression.Case choice -> mayFoldCase(choice);
            case Expression.And _, Expression.Or _ ->
                Expressions.getOperands(expression).stream().anyMatch(FoldedColumns::mayFoldToConstant);
            default ->
                Expressions.getSubquery(expression) == null
                        && Expressions.getOperands(expression).stream().allMatch(FoldedColumns::mayFoldToConstant);
        };
    }

    /** Returns whether {@code expression} may become one that reads no column and fails. */
    static boolean mayFoldToFailure(Expression expression) {
        if (!mayFoldToConstant(expression)) {
            return false;
        }
        return switch (expression) {
            case Expression.Case choice ->
                streamResults(choice).anyMatch(FoldedColumns::mayFoldToFailure)
                        || choice.whens().stream().anyMatch(when -> mayConditionFoldToFailure(when.condition()));
            case Expression.And _, Expression.Or _ ->
                Expressions.getOperands(expression).stream().anyMatch(FoldedColumns::mayConditionFoldToFailure);
            default ->
                Fallibility.isFallibleNode(expression)
                        || Expressions.getOperands(expression).stream().anyMatch(FoldedColumns::mayFoldToFailure);
        };
    }

    static Expression replaceColumnsWithNull(Expression expression) {
        Map<Symbol, Expression> replacements = new HashMap<>();
        Expressions.getReferencedSymbols(expression)
                .forEach(symbol -> replacements.put(symbol, new Expression.Constant(symbol.type(), null)));
        return Expressions.replaceColumns(expression, replacements);
    }

    static Stream<Expression> streamResults(Expression.Case choice) {
        return Stream.concat(choice.whens().stream().map(Expression.When::result), Stream.of(choice.otherwise()));
    }

    /** A constant {@code condition} that fails is not folded, so it removes no branch. */
    private static boolean mayConditionFoldToFailure(Expression condition) {
        return !BarrierFences.isConstant(condition) && mayFoldToFailure(condition);
    }

    private static boolean mayFoldCase(Expression.Case choice) {
        for (Expression.When when : choice.whens()) {
            if (!mayFoldToConstant(when.condition())) {
                return false;
            }
            if (mayFoldToConstant(when.result())) {
                return true;
            }
        }
        return mayFoldToConstant(choice.otherwise());
    }
}
