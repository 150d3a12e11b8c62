package io.wharf.sql.binder;

import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects the expressions that a plan node needs as symbols, and builds the {@link Plan.Project} below it. */
final class Projection {
    private final BindContext context;
    private final Plan input;
    private final Set<Symbol> inputSymbols;
    private final List<Plan.Assignment> assignments = new ArrayList<>();
    private final Map<Expression, Symbol> symbolsByExpression = new HashMap<>();
    private boolean computesValues;

    Projection(BindContext context, Plan input) {
        this.context = context;
        this.input = input;
        this.inputSymbols = new HashSet<>(input.outputs());
    }

    /** Returns a projection that also passes on every output of {@code input}. */
    static Projection extendInput(BindContext context, Plan input) {
        Projection projection = new Projection(context, input);
        input.outputs().forEach(symbol -> projection.add(new Expression.Column(symbol)));
        return projection;
    }

    /** Returns a plan whose outputs are exactly {@code outputs}, each under its own symbol. */
    static Plan projectOutputs(BindContext context, Plan input, List<Expression> outputs) {
        Projection projection = new Projection(context, input);
        outputs.forEach(projection::addAssignment);
        Plan project = new Plan.Project(input, projection.assignments);
        return project.outputs().equals(input.outputs()) ? input : project;
    }

    /** Returns the symbol that holds {@code expression}. Equal expressions share one, unless they are volatile. */
    Symbol add(Expression expression) {
        Symbol existing = symbolsByExpression.get(expression);
        return existing != null
                        && existing.type().isSameType(expression.type())
                        && Expressions.getVolatility(expression) != Volatility.VOLATILE
                ? existing
                : addAssignment(expression);
    }

    List<Symbol> addAll(List<Expression> expressions) {
        return expressions.stream().map(this::add).toList();
    }

    @Nullable
    Symbol addIfPresent(@Nullable Expression expression) {
        return expression == null ? null : add(expression);
    }

    List<SortKey> addSortKeys(List<SortExpression> keys) {
        return keys.stream()
                .map(key -> new SortKey(
                        add(new Enums(context).convertToRank(key.expression())), key.descending(), key.nullsFirst()))
                .toList();
    }

    private Symbol addAssignment(Expression expression) {
        Symbol symbol;
        if (expression instanceof Expression.Column column && inputSymbols.remove(column.symbol())) {
            symbol = column.symbol();
        } else {
            symbol = context.createSymbol(expression.type());
            computesValues = true;
        }
        context.getCollations().recordSymbol(symbol, List.of(expression));
        assignments.add(new Plan.Assignment(symbol, expression));
        symbolsByExpression.putIfAbsent(expression, symbol);
        return symbol;
    }

    /** Returns whether {@link #build} adds a node to the input. */
    boolean computesValues() {
        return computesValues;
    }

    /** Returns a plan that has at least the collected symbols. */
    Plan build() {
        return computesValues ? new Plan.Project(input, List.copyOf(assignments)) : input;
    }
}
