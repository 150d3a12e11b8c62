package io.wharf.sql.plan;

import java.util.List;

/** Follows NULL through the strict operations of an expression. */
public final class NullPropagation {
    private NullPropagation() {}

    /** Returns whether {@code expression} is NULL if all of {@code symbols} are. */
    public static boolean yieldsNull(Expression expression, List<Symbol> symbols) {
        boolean isStrict = switch (expression) {
            case Expression.Cast _ -> true;
            case Expression.Call call -> call.function().strict();
            case Expression.Comparison(var operator, var _, var _) ->
                operator != ComparisonOperator.DISTINCT && operator != ComparisonOperator.NOT_DISTINCT;
            default -> false;
        };
        return expression instanceof Expression.Column column
                ? symbols.contains(column.symbol())
                : isStrict
                        && Expressions.getOperands(expression).stream()
                                .anyMatch(operand -> yieldsNull(operand, symbols));
    }
}
