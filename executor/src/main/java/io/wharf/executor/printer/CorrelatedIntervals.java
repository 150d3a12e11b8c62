package io.wharf.executor.printer;

import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Passes outer intervals into subqueries as text. DuckDB runs a correlated subquery once for each distinct outer value,
 * and would use the result for {@code '1 month'} for the equal {@code '30 days'} too.
 */
final class CorrelatedIntervals {
    /** Far above the ids that the binder assigns. */
    private static final int TEXT_SYMBOL_BASE = 1 << 30;

    private CorrelatedIntervals() {}

    static boolean holdsIntervals(SqlType type) {
        return Objects.requireNonNullElse(type.elementType(), type).kind() == TypeKind.INTERVAL;
    }

    static Plan rewritePlan(Plan plan) {
        return Plans.rewrite(plan, CorrelatedIntervals::rewriteNode);
    }

    private static Plan rewriteNode(Plan node) {
        Map<Symbol, Expression> replacements = new HashMap<>();
        for (Symbol symbol : findCorrelatedIntervals(node)) {
            replacements.put(
                    symbol,
                    new Expression.Cast(
                            symbol.type(), new Expression.Column(createTextSymbol(symbol)), CastContext.EXPLICIT));
        }
        if (replacements.isEmpty()) {
            return node;
        }
        Plan replaced = Plans.mapExpressions(node, expression -> Expressions.replaceColumns(expression, replacements));
        if (replaced instanceof Plan.Join join && join.lateral()) {
            Set<Symbol> leftOutputs = Set.copyOf(join.left().outputs());
            Plan right = Plans.rewriteExpressions(
                    join.right(),
                    part -> part instanceof Expression.Column column && leftOutputs.contains(column.symbol())
                            ? replacements.getOrDefault(column.symbol(), part)
                            : part);
            replaced = new Plan.Join(join.kind(), join.left(), right, join.condition(), true);
        }
        return new Plan.Project(
                Plans.mapInputs(replaced, input -> addTexts(input, replacements.keySet())), passSymbols(node));
    }

    /** Returns the intervals that the inputs of {@code node} produce and that its subqueries read. */
    private static Set<Symbol> findCorrelatedIntervals(Plan node) {
        Set<Symbol> intervals = new HashSet<>();
        Plans.getInputs(node)
                .forEach(input -> input.outputs().stream()
                        .filter(symbol -> holdsIntervals(symbol.type()))
                        .forEach(intervals::add));
        if (intervals.isEmpty()) {
            return intervals;
        }
        Set<Symbol> freeSymbols = new HashSet<>();
        if (node instanceof Plan.Join join && join.lateral()) {
            freeSymbols.addAll(Plans.getFreeSymbols(join.right()));
        }
        for (Expression expression : Plans.getExpressions(node)) {
            Expressions.forEachNode(
                    expression,
                    part -> Optional.ofNullable(Expressions.getSubquery(part))
                            .ifPresent(query -> freeSymbols.addAll(Plans.getFreeSymbols(query))));
        }
        intervals.retainAll(freeSymbols);
        return intervals;
    }

    private static Plan addTexts(Plan input, Set<Symbol> intervals) {
        List<Plan.Assignment> texts = input.outputs().stream()
                .filter(intervals::contains)
                .map(symbol -> new Plan.Assignment(
                        createTextSymbol(symbol),
                        new Expression.Cast(SqlType.TEXT, new Expression.Column(symbol), CastContext.EXPLICIT)))
                .toList();
        return texts.isEmpty()
                ? input
                : new Plan.Project(
                        input,
                        Stream.concat(passSymbols(input).stream(), texts.stream())
                                .toList());
    }

    private static List<Plan.Assignment> passSymbols(Plan plan) {
        return plan.outputs().stream()
                .map(symbol -> new Plan.Assignment(symbol, new Expression.Column(symbol)))
                .toList();
    }

    private static Symbol createTextSymbol(Symbol interval) {
        return new Symbol(TEXT_SYMBOL_BASE + interval.id(), SqlType.TEXT);
    }
}
