package io.wharf.optimizer.placement;

import io.wharf.data.SqlType;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Rows of which some columns are not computed yet.
 *
 * @param definitions the deferred columns, as expressions over the outputs of {@code rows} and over other deferred columns
 */
record DeferredRows(Plan rows, Map<Symbol, Expression> definitions) {
    DeferredRows(Plan rows) {
        this(rows, Map.of());
    }

    boolean isDeferred(Symbol symbol) {
        return definitions.containsKey(symbol);
    }

    boolean hasSubquery(Symbol symbol) {
        return !Expressions.isRepeatable(inlineColumn(new Expression.Column(symbol)));
    }

    /** Returns {@code expression} over the outputs of {@link #rows} alone. */
    Expression inlineDefinitions(Expression expression) {
        return definitions.isEmpty() ? expression : Expressions.rewrite(expression, this::inlineColumn);
    }

    /** Returns the value of {@code node} over the outputs of {@link #rows} if it is a deferred column, and otherwise {@code node}. */
    Expression inlineColumn(Expression node) {
        Expression definition = node instanceof Expression.Column(Symbol symbol) ? definitions.get(symbol) : null;
        return definition == null ? node : inlineDefinitions(definition);
    }

    /** Computes those of {@code symbols} that are deferred. A deferred column that they always read is computed once, before them. */
    DeferredRows computeColumns(Collection<Symbol> symbols, SymbolUsage usage) {
        Set<Symbol> operands = new HashSet<>();
        List<Plan.Assignment> assignments = symbols.stream()
                .filter(this::isDeferred)
                .distinct()
                .sorted(Comparator.comparingInt(Symbol::id))
                .map(symbol -> new Plan.Assignment(symbol, Objects.requireNonNull(definitions.get(symbol))))
                .toList();
        if (assignments.isEmpty()) {
            return this;
        }
        assignments.forEach(assignment -> operands.addAll(SymbolUsage.findUnconditionalReads(assignment.expression())));
        DeferredRows input = computeColumns(operands, usage);
        List<Plan.Assignment> outputs = new ArrayList<>(Plans.passSymbols(usage.listLiveOutputs(input.rows)));
        Map<Symbol, Expression> remaining = new HashMap<>(input.definitions);
        for (Plan.Assignment assignment : assignments) {
            if (remaining.remove(assignment.symbol()) != null) {
                outputs.add(new Plan.Assignment(assignment.symbol(), input.inlineDefinitions(assignment.expression())));
            }
        }
        return new DeferredRows(new Plan.Project(input.rows, outputs), remaining);
    }

    /** Returns rows whose deferred columns are NULL where an outer join has set all outputs to NULL. */
    DeferredRows prepareNullExtension(SymbolUsage usage) {
        if (definitions.values().stream().allMatch(DeferredRows::isNullForNullColumns)) {
            return this;
        }
        Symbol isMatched = usage.createSymbol(SqlType.BOOLEAN);
        Map<Symbol, Expression> guarded = new HashMap<>(definitions);
        guarded.replaceAll((_, value) ->
                isNullForNullColumns(value) ? value : Expressions.guardValue(value, new Expression.Column(isMatched)));
        List<Plan.Assignment> outputs = new ArrayList<>(Plans.passSymbols(usage.listLiveOutputs(rows)));
        outputs.add(new Plan.Assignment(isMatched, Expressions.TRUE));
        return new DeferredRows(new Plan.Project(rows, outputs), guarded);
    }

    /** Returns a plan with exactly {@code outputs}. Those that {@link #rows} lacks must be unused, and are NULL. */
    Plan selectOutputs(List<Symbol> outputs) {
        List<Symbol> rowOutputs = rows.outputs();
        if (rowOutputs.equals(outputs)) {
            return rows;
        }
        Set<Symbol> available = Set.copyOf(rowOutputs);
        return new Plan.Project(
                rows,
                outputs.stream()
                        .map(symbol -> new Plan.Assignment(
                                symbol,
                                available.contains(symbol)
                                        ? new Expression.Column(symbol)
                                        : new Expression.Constant(symbol.type(), null)))
                        .toList());
    }

    private static boolean isNullForNullColumns(Expression expression) {
        return switch (expression) {
            case Expression.Column _ -> true;
            case Expression.Cast cast -> isNullForNullColumns(cast.operand());
            case Expression.Call call ->
                call.function().strict() && call.arguments().stream().anyMatch(DeferredRows::isNullForNullColumns);
            default -> false;
        };
    }
}
