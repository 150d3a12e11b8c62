package io.wharf.executor.printer;

import io.wharf.optimizer.rewrite.ExposedSymbols;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Lowers an EXISTS that is correlated by an OR of equalities, or by keys and one inequality, for which DuckDB would compare all pairs. */
final class ExistsLowering {

    private final Plan input;

    private ExistsLowering(Plan input) {
        this.input = input;
    }

    /** Returns {@code expression} unchanged unless it is such an EXISTS. */
    static Expression lowerExists(Expression expression, Predicate<Plan> isCorrelated, ExistsExtrema extrema) {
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
        ExistsLowering lowering = new ExistsLowering(input);
        List<Expression> conjuncts = Expressions.splitConjuncts(condition);
        return lowering.splitAlternatives(conjuncts)
                .or(() -> lowering.lowerInequality(conjuncts, extrema))
                .orElse(expression);
    }

    /** Applies if all other correlated conjuncts are keys, the inequality reads stored columns, and nothing in the subquery can fail. */
    private Optional<Expression> lowerInequality(List<Expression> conjuncts, ExistsExtrema extrema) {
        List<Expression> residuals = conjuncts.stream()
                .filter(conjunct -> !isInner(conjunct) && !hasKey(conjunct))
                .toList();
        Expression.Comparison inequality = residuals.size() == 1 ? orientComparison(residuals.getFirst()) : null;
        if (inequality == null
                || !ExistsExtrema.isSupported(inequality)
                || isOuter(inequality)
                || conjuncts.stream().noneMatch(this::hasKey)
                || conjuncts.stream().anyMatch(Fallibility::canFail)
                || Fallibility.canQueryFail(input)
                || !Expressions.getReferencedSymbols(inequality.left()).stream()
                        .allMatch(symbol -> SymbolOrigins.isScannedColumn(symbol, input))
                || !Determinism.isRepeatable(input)) {
            return Optional.empty();
        }
        List<Expression> others = new ArrayList<>(conjuncts);
        others.removeAll(residuals);
        return Optional.of(extrema.testRows(new Plan.Filter(input, Expressions.combineConjuncts(others)), inequality));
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
                    && input.outputs().containsAll(ExposedSymbols.findDirectlyExposedSymbols(conjunct))) {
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

    /** Returns {@code conjunct} as a comparison of an inner with an outer value, in that order, or null if it is none. */
    private Expression.@Nullable Comparison orientComparison(Expression conjunct) {
        if (!(conjunct instanceof Expression.Comparison comparison)) {
            return null;
        }
        Expression.Comparison oriented = isInner(comparison.left())
                ? comparison
                : new Expression.Comparison(
                        comparison.operator().reverseOperands(), comparison.right(), comparison.left());
        return isInner(oriented.left()) && isOuter(oriented.right()) && !Fallibility.mayRejectInput(oriented.left())
                ? oriented
                : null;
    }

    private boolean isInner(Expression expression) {
        return input.outputs().containsAll(Expressions.getReferencedSymbols(expression));
    }

    private boolean isOuter(Expression expression) {
        return Collections.disjoint(input.outputs(), Expressions.getReferencedSymbols(expression));
    }
}
