package io.wharf.executor.printer;

import io.wharf.data.CastContext;
import io.wharf.data.Casts;
import io.wharf.data.LargeNumerics;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.optimizer.placement.ErrorCapture;
import io.wharf.optimizer.rewrite.ExposedSymbols;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes conditions, in which NULL and FALSE are equivalent, so that DuckDB evaluates their operands in order. It reorders and extracts
 * the operands of AND and OR, and computes the keys of a join for all input rows, but keeps the branches of CASE.
 */
record GuardedConditions(ExposedSymbols exposure) {
    /** Returns conjuncts that select the rows of {@code condition}, and in which no fallible operand can be reordered. */
    List<Expression> splitCondition(Expression condition) {
        List<Expression> conjuncts = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(condition)) {
            if (conjunct instanceof Expression.Or or && isFallible(or)) {
                // The implied conditions still serve as join keys and scan filters.
                conjuncts.addAll(Expressions.splitConjuncts(exposure.relaxCondition(or)));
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
        return !exposure.findExposedSymbols(condition).isEmpty();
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

    /**
     * Makes the fallible {@code conjunct} of a join depend on the earlier conjuncts {@code guards}. An equality stays unguarded, as in
     * PostgreSQL's hash join. An inequality stays a key too, unless the join {@code hasEqualityKey}.
     */
    static Expression guardJoinConjunct(Expression conjunct, List<Expression> guards, boolean hasEqualityKey) {
        if (guards.isEmpty()) {
            return conjunct;
        }
        Expression guarded = createOrderedConjunction(
                Stream.concat(guards.stream(), Stream.of(conjunct)).toList());
        if (!(conjunct instanceof Expression.Comparison(var operator, var left, var right))
                || Expressions.getReferencedSymbols(left).isEmpty()
                || Expressions.getReferencedSymbols(right).isEmpty()) {
            return guarded;
        } else if (operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.NOT_DISTINCT) {
            return conjunct;
        } else if (hasEqualityKey || !JoinLowering.INEQUALITIES.contains(operator)) {
            return guarded;
        } else if (!Fallibility.canFail(conjunct)) {
            return conjunct;
        }
        boolean isLeftGreater = operator.acceptsOrder(1);
        Expression leftKey = saturateKey(left, isLeftGreater);
        Expression rightKey = saturateKey(right, !isLeftGreater);
        if (leftKey == null || rightKey == null) {
            return Fallibility.mayRejectInput(conjunct) ? guarded : conjunct;
        }
        return new Expression.And(List.of(new Expression.Comparison(operator, leftKey, rightKey), guarded));
    }

    /** Applies {@link #guardJoinConjunct} to the conjuncts of {@code filter} that fail only for values of an enclosing query. */
    static Plan.Filter guardOuterValues(Plan.Filter filter) {
        if (!Fallibility.canFail(filter.condition())) {
            return filter;
        }
        List<Expression> conjuncts = new ArrayList<>();
        List<Expression> guards = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(filter.condition())) {
            boolean isCorrelated = Expressions.isRepeatable(conjunct) && !Expressions.isLocalTo(conjunct, filter);
            boolean needsGuards = isCorrelated
                    && Fallibility.canFail(conjunct)
                    && Collections.disjoint(ExposedSymbols.findDirectlyExposedSymbols(conjunct), filter.outputs());
            conjuncts.add(
                    needsGuards
                            ? guardJoinConjunct(
                                    conjunct, guards, guards.stream().anyMatch(guard -> isEqualityKey(guard, filter)))
                            : conjunct);
            if (isCorrelated) {
                guards.add(conjunct);
            }
        }
        return new Plan.Filter(filter.input(), Expressions.combineConjuncts(conjuncts));
    }

    /** Returns whether {@code conjunct} equates a value of {@code input} with one of other relations. */
    static boolean isEqualityKey(Expression conjunct, Plan input) {
        return conjunct instanceof Expression.Comparison(var operator, var left, var right)
                && operator == ComparisonOperator.EQUAL
                && (isCorrelationKey(left, right, input) || isCorrelationKey(right, left, input));
    }

    private static boolean isCorrelationKey(Expression inner, Expression outer, Plan input) {
        Set<Symbol> outerSymbols = Expressions.getReferencedSymbols(outer);
        return !outerSymbols.isEmpty()
                && Collections.disjoint(outerSymbols, input.outputs())
                && !Expressions.getReferencedSymbols(inner).isEmpty()
                && Expressions.isLocalTo(inner, input);
    }

    /**
     * Returns {@code operand}, or where that fails the greatest or least value of its type, so that the row reaches the guarded
     * condition. Returns null if there is no such form.
     */
    private static @Nullable Expression saturateKey(Expression operand, boolean usesGreatest) {
        if (!Fallibility.canFail(operand)) {
            return operand;
        }
        Expression key = ComparisonPrinter.narrowNumeric(operand);
        SqlType type = key.type();
        String limit = switch (type.kind()) {
            case SMALLINT -> Short.toString(usesGreatest ? Short.MAX_VALUE : Short.MIN_VALUE);
            case INTEGER -> Integer.toString(usesGreatest ? Integer.MAX_VALUE : Integer.MIN_VALUE);
            case BIGINT -> Long.toString(usesGreatest ? Long.MAX_VALUE : Long.MIN_VALUE);
            case REAL, DOUBLE -> usesGreatest ? "NaN" : "-Infinity";
            case DATE, TIMESTAMP, TIMESTAMPTZ -> usesGreatest ? "infinity" : "-infinity";
            case NUMERIC ->
                (usesGreatest ? "" : "-")
                        + (NumericTypes.isUnconstrained(type)
                                ? "9".repeat(LargeNumerics.MAX_INTEGER_DIGITS)
                                : "9".repeat(type.precision()) + "e" + -type.scale());
            default -> null;
        };
        // Arithmetic on numerics overflows only beyond 38 digits, which does not repay a second evaluation for each
        // match.
        if (limit == null
                || (type.kind() == TypeKind.NUMERIC && !Fallibility.mayRejectInput(key))
                || !ErrorCapture.isPrintable(key)) {
            return null;
        }
        Object limitValue = Casts.castValue(limit, SqlType.TEXT, type, CastContext.EXPLICIT, ZoneOffset.UTC);
        return Expressions.createCase(
                ErrorCapture.testFailure(key),
                new Expression.Constant(type, limitValue),
                ErrorCapture.replaceErrorWithNull(key));
    }
}
