package io.wharf.optimizer.rewrite;

import io.wharf.data.SqlType;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import java.util.ArrayList;
import java.util.List;

/**
 * Fixes the order of the operands within one condition, where NULL and FALSE are equivalent. DuckDB reorders and
 * extracts the operands of AND and OR, but not the branches of CASE.
 */
record ConditionOrder(Fallibility fallibility) {
    /** Returns conjuncts that select the rows of {@code condition}, and in which no fallible operand can be reordered. */
    List<Expression> splitCondition(Expression condition) {
        List<Expression> conjuncts = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(condition)) {
            if (conjunct instanceof Expression.Or or && isFallible(or)) {
                // The implied conditions still serve as join keys and scan filters.
                conjuncts.addAll(Expressions.splitConjuncts(fallibility.relaxCondition(or)));
                conjuncts.addAll(listCommonPrefix(or));
                conjuncts.add(convertToCase(or));
            } else {
                conjuncts.add(conjunct);
            }
        }
        return conjuncts;
    }

    /** Returns the AND of {@code operands}, each of which is evaluated only where all earlier ones are TRUE. */
    static Expression createOrderedConjunction(List<Expression> operands) {
        return new Expression.Case(
                SqlType.BOOLEAN,
                operands.stream()
                        .map(operand -> new Expression.When(
                                new Expression.Comparison(ComparisonOperator.DISTINCT, operand, Expressions.TRUE),
                                Expressions.FALSE))
                        .toList(),
                Expressions.TRUE);
    }

    private boolean isFallible(Expression condition) {
        return !fallibility.findExposedSymbols(condition).isEmpty();
    }

    /** Returns the repeatable conjuncts with which every operand of {@code or} begins. */
    private List<Expression> listCommonPrefix(Expression.Or or) {
        List<Expression> common =
                new ArrayList<>(Expressions.splitConjuncts(or.operands().getFirst()));
        or.operands().forEach(operand -> common.retainAll(Expressions.splitConjuncts(operand)));
        common.removeIf(conjunct -> !Expressions.isRepeatable(conjunct));
        or.operands()
                .forEach(operand -> common.retainAll(Expressions.splitConjuncts(operand).stream()
                        .takeWhile(common::contains)
                        .toList()));
        return common.stream().map(this::convertToCase).toList();
    }

    private Expression convertToCase(Expression condition) {
        return switch (condition) {
            case Expression.And(var operands)
            when isFallible(condition) ->
                createOrderedConjunction(
                        operands.stream().map(this::convertToCase).toList());
            case Expression.Or(var operands)
            when isFallible(condition) ->
                new Expression.Case(
                        SqlType.BOOLEAN,
                        operands.stream()
                                .map(operand -> new Expression.When(convertToCase(operand), Expressions.TRUE))
                                .toList(),
                        Expressions.FALSE);
            default -> condition;
        };
    }
}
