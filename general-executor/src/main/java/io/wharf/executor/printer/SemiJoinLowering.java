package io.wharf.executor.printer;

import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns an EXISTS that filters a join by one equality into IN. DuckDB applies a correlated subquery to the result of the whole join,
 * but orders an uncorrelated IN among its other joins.
 */
record SemiJoinLowering(SymbolAllocator symbols) {
    Plan lowerNode(Plan node) {
        return node instanceof Plan.Filter(Plan.Join join, Expression condition)
                ? new Plan.Filter(
                        join,
                        Expressions.combineConjuncts(Expressions.splitConjuncts(condition).stream()
                                .map(conjunct -> lowerConjunct(conjunct, join))
                                .toList()))
                : node;
    }

    private Expression lowerConjunct(Expression conjunct, Plan.Join join) {
        // The correlation may keep the subquery from failing on other rows.
        if (!(conjunct instanceof Expression.Exists(Plan query))
                || Fallibility.canQueryFail(query)
                || !Determinism.isRepeatable(query)
                || Plans.containsNode(query, Plan.CommonTableScan.class::isInstance)
                || !((query instanceof Plan.Project project ? project.input() : query)
                        instanceof Plan.Filter(Plan input, Expression condition))
                || !Plans.getFreeSymbols(input).isEmpty()
                || !Plans.getFreeSymbols(join).isEmpty()) {
            return conjunct;
        }
        List<Expression> filters = new ArrayList<>(Expressions.splitConjuncts(condition));
        List<Expression> correlations = filters.stream()
                .filter(filter -> !Expressions.isLocalTo(filter, input))
                .toList();
        if (correlations.size() != 1
                || !GuardedConditions.isEqualityKey(correlations.getFirst(), input)
                || !Fallibility.isLeakproof(correlations.getFirst())) {
            return conjunct;
        }
        filters.removeAll(correlations);
        List<Expression> keys = Expressions.getOperands(correlations.getFirst());
        keys = Expressions.isLocalTo(keys.getFirst(), input) ? keys : keys.reversed();
        Plan rows = filters.isEmpty() ? input : new Plan.Filter(input, Expressions.combineConjuncts(filters));
        Plan members = new Plan.Project(
                rows,
                List.of(new Plan.Assignment(symbols.createSymbol(keys.getFirst().type()), keys.getFirst())));
        return Expressions.isLocalTo(keys.getLast(), join)
                ? new Expression.SubqueryComparison(ComparisonOperator.EQUAL, false, List.of(keys.getLast()), members)
                : conjunct;
    }
}
