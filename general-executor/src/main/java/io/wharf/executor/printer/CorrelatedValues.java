package io.wharf.executor.printer;

import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Passes some outer values into subqueries as text. DuckDB runs a correlated subquery once for each distinct outer value,
 * and would use the result for {@code '1 month'} for the equal {@code '30 days'} too, and that for 0 for -0.
 */
final class CorrelatedValues {

    private final SymbolAllocator allocator;
    private final Map<Symbol, Symbol> textSymbols = new HashMap<>();

    private CorrelatedValues(Plan root) {
        allocator = SymbolAllocator.startAfter(root);
    }

    static boolean holdsIntervals(SqlType type) {
        return Objects.requireNonNullElse(type.elementType(), type).kind() == TypeKind.INTERVAL;
    }

    static Plan rewritePlan(Plan plan) {
        return Plans.rewrite(plan, new CorrelatedValues(plan)::rewriteNode);
    }

    private Plan rewriteNode(Plan node) {
        Map<Symbol, Expression> replacements = new HashMap<>();
        for (Symbol symbol : findCorrelatedValues(node)) {
            replacements.put(
                    symbol,
                    new Expression.Cast(
                            symbol.type(), new Expression.Column(getTextSymbol(symbol)), CastContext.EXPLICIT));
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
                Plans.mapInputs(replaced, input -> addTexts(input, replacements.keySet())),
                Plans.passSymbols(node.outputs()));
    }

    /** Returns the outputs of the inputs of {@code node} that its subqueries must read as text. */
    private static Set<Symbol> findCorrelatedValues(Plan node) {
        List<Plan> subqueries = new ArrayList<>();
        if (node instanceof Plan.Join join && join.lateral()) {
            subqueries.add(join.right());
        }
        for (Expression expression : Plans.getExpressions(node)) {
            Expressions.forEachNode(
                    expression,
                    part -> Optional.ofNullable(Expressions.getSubquery(part)).ifPresent(subqueries::add));
        }
        Set<Symbol> symbols = new HashSet<>();
        for (Plan query : subqueries) {
            Set<Symbol> freeSymbols = Plans.getFreeSymbols(query);
            Plans.getInputs(node).stream()
                    .flatMap(input -> input.outputs().stream())
                    .filter(symbol -> freeSymbols.contains(symbol) && needsText(symbol, query))
                    .forEach(symbols::add);
        }
        return symbols;
    }

    private static boolean needsText(Symbol symbol, Plan query) {
        if (symbol.type().kind() == TypeKind.DOUBLE || symbol.type().kind() == TypeKind.REAL) {
            return Plans.containsNode(
                    query,
                    node -> Plans.getExpressions(node).stream()
                            .anyMatch(expression -> exposesSign(expression, symbol, false)));
        }
        // An array that both inputs of a join read becomes a join key, which DuckDB hashes wrongly.
        return holdsIntervals(symbol.type())
                || (symbol.type().elementType() != null
                        && Plans.containsNode(
                                query,
                                node -> node instanceof Plan.Join
                                        && Plans.getInputs(node).stream()
                                                .noneMatch(input -> Plans.getFreeSymbols(input)
                                                        .isEmpty())));
    }

    /** Returns whether {@code expression} may depend on the sign of {@code symbol} where that is zero. */
    private static boolean exposesSign(Expression expression, Symbol symbol, boolean isCompared) {
        if (expression instanceof Expression.Column column) {
            return !isCompared && column.symbol().equals(symbol);
        }
        boolean comparesOperands = expression instanceof Expression.Condition
                || (isCompared
                        && expression.type().getVectorKind() == symbol.type().getVectorKind()
                        && !(expression instanceof Expression.Call call
                                && call.function().name().startsWith("atan2")));
        return Expressions.getOperands(expression).stream()
                .anyMatch(operand -> exposesSign(operand, symbol, comparesOperands));
    }

    private Plan addTexts(Plan input, Set<Symbol> symbols) {
        List<Plan.Assignment> texts = input.outputs().stream()
                .filter(symbols::contains)
                .map(symbol -> new Plan.Assignment(
                        getTextSymbol(symbol),
                        new Expression.Cast(SqlType.TEXT, new Expression.Column(symbol), CastContext.EXPLICIT)))
                .toList();
        return Plans.appendOutputs(input, texts);
    }

    private Symbol getTextSymbol(Symbol value) {
        return textSymbols.computeIfAbsent(value, _ -> allocator.createSymbol(SqlType.TEXT));
    }
}
