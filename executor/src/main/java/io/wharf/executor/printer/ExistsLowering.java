package io.wharf.executor.printer;

import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.executor.rewrite.Fallibility;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reduces the rows of an EXISTS that is correlated by equalities and one inequality to the extreme values of each key. DuckDB
 * would enumerate all matching pairs, instead of stopping at the first. For an OR of equalities, it would compare all pairs.
 */
final class ExistsLowering {
    private static final Map<ComparisonOperator, List<String>> EXTREMA_BY_OPERATOR = Map.of(
            ComparisonOperator.NOT_EQUAL, List.of("min", "max"),
            ComparisonOperator.LESS, List.of("min"),
            ComparisonOperator.LESS_OR_EQUAL, List.of("min"),
            ComparisonOperator.GREATER, List.of("max"),
            ComparisonOperator.GREATER_OR_EQUAL, List.of("max"));

    private final Plan input;
    private final Function<SqlType, Symbol> createSymbol;
    private final List<Plan.Assignment> innerValues = new ArrayList<>();

    private ExistsLowering(Plan input, Function<SqlType, Symbol> createSymbol) {
        this.input = input;
        this.createSymbol = createSymbol;
    }

    /** Returns {@code expression} unchanged unless it is such an EXISTS. */
    static Expression lowerExists(
            Expression expression, Predicate<Plan> isCorrelated, Function<SqlType, Symbol> createSymbol) {
        if (!(expression instanceof Expression.Exists exists)) {
            return expression;
        }
        Plan query = exists.query();
        while (query instanceof Plan.Project project) {
            query = project.input();
        }
        if (!(query instanceof Plan.Filter(Plan input, Expression condition))
                || isCorrelated.test(input)
                || !Expressions.isRepeatable(condition)) {
            return expression;
        }
        ExistsLowering lowering = new ExistsLowering(input, createSymbol);
        List<Expression> conjuncts = Expressions.splitConjuncts(condition);
        Plan aggregated = lowering.tryAggregateRows(conjuncts);
        return aggregated != null
                ? new Expression.Exists(aggregated)
                : lowering.splitAlternatives(conjuncts).orElse(expression);
    }

    /** If the only keys are in the operands of an OR, returns one EXISTS for each of those. */
    private Optional<Expression> splitAlternatives(List<Expression> conjuncts) {
        if (conjuncts.stream().anyMatch(this::hasKey) || !Determinism.isRepeatable(input)) {
            return Optional.empty();
        }
        for (Expression conjunct : conjuncts) {
            if (conjunct instanceof Expression.Or(List<Expression> operands)
                    && operands.size() <= DisjunctiveJoins.MAX_ALTERNATIVE_COUNT
                    && operands.stream().allMatch(this::hasKey)
                    && !Fallibility.canFail(conjunct)) {
                return Optional.of(new Expression.Or(operands.stream()
                        .map(operand -> conjuncts.stream()
                                .map(other -> other.equals(conjunct) ? operand : other)
                                .toList())
                        .<Expression>map(parts ->
                                new Expression.Exists(new Plan.Filter(input, Expressions.combineConjuncts(parts))))
                        .toList()));
            }
        }
        return Optional.empty();
    }

    private boolean hasKey(Expression condition) {
        return Expressions.splitConjuncts(condition).stream().anyMatch(conjunct -> {
            Expression.Comparison comparison = orientComparison(conjunct);
            return comparison != null
                    && comparison.operator() == ComparisonOperator.EQUAL
                    && !isInner(conjunct)
                    && !isOuter(conjunct);
        });
    }

    private @Nullable Plan tryAggregateRows(List<Expression> conjuncts) {
        List<Expression> innerConditions = new ArrayList<>();
        List<Expression> outerConditions = new ArrayList<>();
        List<Symbol> keys = new ArrayList<>();
        List<Plan.AggregateCall> calls = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            Expression.Comparison comparison = orientComparison(conjunct);
            if (isInner(conjunct) && (outerConditions.isEmpty() || !Expressions.mayRejectInput(conjunct))) {
                innerConditions.add(conjunct);
            } else if (isOuter(conjunct)) {
                outerConditions.add(conjunct);
            } else if (comparison == null) {
                return null;
            } else if (comparison.operator() == ComparisonOperator.EQUAL) {
                keys.add(addInnerValue(comparison.left()));
                outerConditions.add(replaceInnerValue(comparison, keys.getLast()));
            } else if (calls.isEmpty() && hasExtrema(comparison)) {
                Symbol value = addInnerValue(comparison.left());
                for (String name : EXTREMA_BY_OPERATOR.getOrDefault(comparison.operator(), List.of())) {
                    calls.add(new Plan.AggregateCall(
                            createSymbol.apply(value.type()),
                            FunctionCatalog.resolveAggregate("wharf_" + name, List.of(value.type())),
                            List.of(value),
                            false,
                            null,
                            List.of()));
                }
                outerConditions.add(new Expression.Or(calls.stream()
                        .map(call -> replaceInnerValue(comparison, call.symbol()))
                        .toList()));
            } else {
                return null;
            }
        }
        Plan rows = innerConditions.isEmpty()
                ? input
                : new Plan.Filter(input, Expressions.combineConjuncts(innerConditions));
        return calls.isEmpty()
                ? null
                : new Plan.Filter(
                        new Plan.Aggregate(new Plan.Project(rows, innerValues), keys, List.of(keys), calls),
                        Expressions.combineConjuncts(outerConditions));
    }

    /** Returns {@code conjunct} as a comparison of an inner with an outer value, in that order, or null if it is none. */
    private Expression.@Nullable Comparison orientComparison(Expression conjunct) {
        if (!(conjunct instanceof Expression.Comparison comparison)) {
            return null;
        }
        Expression.Comparison oriented = isInner(comparison.left())
                ? comparison
                : new Expression.Comparison(
                        comparison.operator().reverseOperands(), comparison.right(), comparison.left());
        return isInner(oriented.left()) && isOuter(oriented.right()) && !Expressions.mayRejectInput(oriented.left())
                ? oriented
                : null;
    }

    private static boolean hasExtrema(Expression.Comparison comparison) {
        SqlType type = comparison.left().type();
        return EXTREMA_BY_OPERATOR.containsKey(comparison.operator())
                && type.kind() != TypeKind.JSONB
                && type.elementType() == null;
    }

    private Symbol addInnerValue(Expression operand) {
        Expression value = ComparisonPrinter.narrowNumeric(operand);
        innerValues.add(new Plan.Assignment(createSymbol.apply(value.type()), value));
        return innerValues.getLast().symbol();
    }

    private static Expression replaceInnerValue(Expression.Comparison comparison, Symbol symbol) {
        SqlType type = comparison.left().type();
        Expression column = new Expression.Column(symbol);
        return new Expression.Comparison(
                comparison.operator(),
                type.equals(symbol.type()) ? column : new Expression.Cast(type, column, CastContext.IMPLICIT),
                comparison.right());
    }

    private boolean isInner(Expression expression) {
        return input.outputs().containsAll(Expressions.getReferencedSymbols(expression));
    }

    private boolean isOuter(Expression expression) {
        return Collections.disjoint(input.outputs(), Expressions.getReferencedSymbols(expression));
    }
}
