package io.wharf.executor.printer;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Restricts DuckDB's rule {@code deliminator} to the subqueries on which it is valid. The rule removes the join with the
 * distinct outer values if it has as many column comparisons as there are outer columns, even if two of them compare
 * the same column. It does not apply to a column that is wrapped in an expression.
 */
final class OuterReferences {
    private OuterReferences() {}

    static Plan rewritePlan(Plan plan) {
        return Plans.rewrite(
                Plans.rewriteExpressions(
                        plan, part -> Expressions.mapSubquery(part, query -> wrapReferences(part, query))),
                node -> node instanceof Plan.Join join && join.lateral()
                        ? new Plan.Join(join.kind(), join.left(), wrapLateralInput(join), join.condition(), true)
                        : node);
    }

    /** The condition of a lateral join is printed as a filter inside its right input. */
    private static Plan wrapLateralInput(Plan.Join join) {
        return isSupported(new Plan.Filter(join.right(), join.condition())) && !canFailOnMatchedRows(join.right())
                ? join.right()
                : wrapAll(join.right());
    }

    private static Plan wrapReferences(Expression subquery, Plan query) {
        boolean isJoin = subquery instanceof Expression.Exists;
        return isSupported(query) && (isJoin || !canFailOnMatchedRows(query)) ? query : wrapAll(query);
    }

    /** Without the join, DuckDB would evaluate such an expression on the rows that match no outer row too. */
    private static boolean canFailOnMatchedRows(Plan query) {
        return Plans.containsNode(
                query,
                node -> !Plans.getInputs(node).isEmpty()
                        && Plans.getExpressions(node).stream().anyMatch(Fallibility::canFail)
                        && !Plans.getFreeSymbols(node).isEmpty());
    }

    static Plan wrapAll(Plan query) {
        Set<Symbol> outerSymbols = Plans.getFreeSymbols(query);
        return Plans.rewriteExpressions(
                query,
                part -> part instanceof Expression.Column column && outerSymbols.contains(column.symbol())
                        ? new Expression.Coalesce(
                                part.type(), List.of(part, new Expression.Constant(part.type(), null)))
                        : part);
    }

    /** Returns whether {@code query} reads one outer column, or compares each with an inner value once, in one filter. */
    private static boolean isSupported(Plan query) {
        Set<Symbol> outerSymbols = Plans.getFreeSymbols(query);
        if (outerSymbols.size() <= 1) {
            return true;
        }
        List<Plan> readers = new ArrayList<>();
        Plans.forEachNode(query, node -> {
            if (!Collections.disjoint(Plans.getReferencedSymbols(node), outerSymbols)) {
                readers.add(node);
            }
        });
        if (readers.size() != 1 || !(readers.getFirst() instanceof Plan.Filter filter)) {
            return false;
        }
        Set<Symbol> comparedSymbols = new HashSet<>();
        for (Expression conjunct : Expressions.splitConjuncts(filter.condition())) {
            Set<Symbol> symbols = new HashSet<>(Expressions.getReferencedSymbols(conjunct));
            boolean readsInnerColumn = symbols.retainAll(outerSymbols);
            if (!symbols.isEmpty()
                    && !(conjunct instanceof Expression.Comparison
                            && readsInnerColumn
                            && symbols.size() == 1
                            && comparedSymbols.addAll(symbols))) {
                return false;
            }
        }
        return true;
    }
}
