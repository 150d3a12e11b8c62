package io.wharf.sql.binder;

import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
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
        return Plans.isVolatile(query) ? correlateNodes(query, Plans.getFreeSymbols(query)) : query;
    }

    /** A function runs for each outer row that its {@code arguments} read, even if {@code body} ignores them. */
    static Plan correlateFunction(Plan body, Collection<Expression> arguments) {
        Set<Symbol> outerSymbols = Plans.getFreeSymbols(new Plan.Values(List.of(), List.of(List.copyOf(arguments))));
        return Plans.rewriteExpressions(body, part -> correlateCall(part, outerSymbols));
    }

    /** An uncorrelated common table, sample or nested subquery still runs once. */
    private static Plan correlateNodes(Plan plan, Set<Symbol> outerSymbols) {
        if (plan instanceof Plan.With with) {
            return new Plan.With(
                    correlateTables(with.tables(), outerSymbols), correlateNodes(with.input(), outerSymbols));
        }
        boolean isCorrelatedFilter =
                plan instanceof Plan.Filter && !Collections.disjoint(Plans.getReferencedSymbols(plan), outerSymbols);
        return Plans.mapExpressions(
                Plans.mapInputs(
                        plan,
                        input -> isCorrelatedFilter
                                ? correlateFilterInput(input, outerSymbols)
                                : correlateNodes(input, outerSymbols)),
                value -> correlateOperands(value, outerSymbols));
    }

    private static List<Plan.CommonTable> correlateTables(List<Plan.CommonTable> tables, Set<Symbol> outerSymbols) {
        List<Plan.CommonTable> results = new ArrayList<>();
        Set<Integer> correlatedIds = new HashSet<>();
        for (Plan.CommonTable table : tables) {
            if (isCorrelated(table.query(), outerSymbols)
                    || Plans.containsNode(
                            table.query(),
                            node -> node instanceof Plan.CommonTableScan scan && correlatedIds.contains(scan.id()))) {
                correlatedIds.add(table.id());
                results.add(new Plan.CommonTable(
                        table.id(), correlateNodes(table.query(), outerSymbols), table.recursive()));
            } else {
                results.add(table);
            }
        }
        return results;
    }

    /**
     * A correlated filter is never pruned, and joins the outer row to the FROM items below it. An item that depends on no other
     * therefore runs once, as in a join. The aggregates below HAVING are no such item.
     */
    private static Plan correlateFilterInput(Plan plan, Set<Symbol> outerSymbols) {
        if (plan instanceof Plan.Join join) {
            return new Plan.Join(
                    join.kind(),
                    correlateFilterInput(join.left(), outerSymbols),
                    Plans.getFreeSymbols(join.right()).isEmpty()
                            ? correlateFilterInput(join.right(), outerSymbols)
                            : correlateNodes(join.right(), outerSymbols),
                    correlateOperands(join.condition(), outerSymbols),
                    join.lateral(),
                    join.ordered());
        }
        return plan instanceof Plan.Aggregate || isCorrelated(plan, outerSymbols)
                ? correlateNodes(plan, outerSymbols)
                : plan;
    }

    private static boolean isCorrelated(Plan plan, Set<Symbol> outerSymbols) {
        return !Collections.disjoint(Plans.getFreeSymbols(plan), outerSymbols);
    }

    private static Expression correlateOperands(Expression value, Set<Symbol> outerSymbols) {
        return correlateCall(
                Expressions.mapOperands(value, operand -> correlateOperands(operand, outerSymbols)), outerSymbols);
    }

    private static Expression correlateCall(Expression value, Set<Symbol> outerSymbols) {
        return value instanceof Expression.Call call && call.function().volatility() == Volatility.VOLATILE
                ? addReferences(value, outerSymbols)
                : value;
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
