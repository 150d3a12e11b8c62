package io.wharf.sql.binder;

import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Makes the volatile calls of a correlated FROM item refer to its outer row. Otherwise the item would run only once, if the columns
 * that refer to that row are unused, and therefore pruned.
 */
final class VolatileCorrelation {
    private VolatileCorrelation() {}

    static Plan correlateSubquery(Plan query) {
        return Plans.isVolatile(query) && !Plans.getFreeSymbols(query).isEmpty()
                ? Plans.rewrite(query, node -> node instanceof Plan.Project ? correlateProjection(node) : node)
                : query;
    }

    /** A function runs for each outer row that its {@code arguments} read, even if {@code body} ignores them. */
    static Plan correlateFunction(Plan body, Collection<Expression> arguments) {
        Set<Symbol> outerSymbols = Plans.getFreeSymbols(new Plan.Values(List.of(), List.of(List.copyOf(arguments))));
        return Plans.rewriteExpressions(
                body,
                part -> part instanceof Expression.Call call && call.function().volatility() == Volatility.VOLATILE
                        ? addReferences(part, outerSymbols)
                        : part);
    }

    private static Plan correlateProjection(Plan projection) {
        Set<Symbol> outerSymbols = new HashSet<>(Plans.getFreeSymbols(projection));
        removeFilteredSymbols(projection, outerSymbols);
        return Plans.mapExpressions(
                projection,
                value -> Expressions.getVolatility(value) == Volatility.VOLATILE
                        ? addReferences(value, outerSymbols)
                        : value);
    }

    /** A filter below {@code plan} is never pruned, unlike one in a subquery of an unread column. */
    private static void removeFilteredSymbols(Plan plan, Set<Symbol> symbols) {
        if (plan instanceof Plan.Filter) {
            symbols.removeAll(Plans.getReferencedSymbols(plan));
        }
        Plans.getInputs(plan).forEach(input -> removeFilteredSymbols(input, symbols));
    }

    private static Expression addReferences(Expression value, Set<Symbol> symbols) {
        Set<Symbol> referencedSymbols = Expressions.getReferencedSymbols(value);
        List<Expression> tautologies = symbols.stream()
                .filter(symbol -> !referencedSymbols.contains(symbol))
                .sorted(Comparator.comparingInt(Symbol::id))
                .map(symbol -> new Expression.IsNull(new Expression.Column(symbol)))
                .<Expression>map(isNull -> new Expression.Or(List.of(isNull, new Expression.Not(isNull))))
                .toList();
        return Expressions.guardValue(value, Expressions.combineConjuncts(tautologies));
    }
}
