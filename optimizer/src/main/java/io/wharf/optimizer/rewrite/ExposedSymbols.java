package io.wharf.optimizer.rewrite;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the symbols of one plan that an expression <em>exposes</em>: the occurrence or the message of an error can depend on their values. */
public final class ExposedSymbols {
    /** DuckDB plans a condition of this size for over 10 s. Above it, a condition no longer guards the fallible columns below a grouping. */
    private static final long MAX_INLINED_REFERENCE_COUNT = 50_000;

    /** The symbols whose definition can fail. Pushdown replaces a reference to a symbol by its definition. */
    private final Set<Symbol> fallibleSymbols = new HashSet<>();

    private final Map<Integer, List<Symbol>> commonTableOutputs = new HashMap<>();

    /** The number of column references that replace one to each symbol, once a condition has passed all projections. */
    private final Map<Symbol, Long> inlinedReferenceCounts = new HashMap<>();

    private final boolean boundsInlining;

    public ExposedSymbols(Plan root) {
        this(root, false);
    }

    private ExposedSymbols(Plan root, boolean boundsInlining) {
        this.boundsInlining = boundsInlining;
        visitNode(root);
    }

    /**
     * For an optimizer that inlines definitions of any size into conditions, which takes exponential space in nested projections. A
     * definition that expands to over {@link #MAX_INLINED_REFERENCE_COUNT} column references also counts as fallible.
     */
    public static ExposedSymbols createWithInliningBound(Plan root) {
        return new ExposedSymbols(root, true);
    }

    public boolean hasFallibleDefinition(Symbol symbol) {
        return fallibleSymbols.contains(symbol);
    }

    /** As {@link #findDirectlyExposedSymbols}, and also the referenced symbols whose definition can fail. */
    public Set<Symbol> findExposedSymbols(Expression expression) {
        Set<Symbol> symbols = findDirectlyExposedSymbols(expression);
        if (!fallibleSymbols.isEmpty()) {
            Expressions.getReferencedSymbols(expression).stream()
                    .filter(fallibleSymbols::contains)
                    .forEach(symbols::add);
        }
        return symbols;
    }

    public static Set<Symbol> findDirectlyExposedSymbols(Expression expression) {
        Set<Symbol> symbols = new HashSet<>();
        var _ = collectExposedSymbols(expression, symbols);
        return symbols;
    }

    /** Returns a repeatable condition that exposes no symbol, and is TRUE wherever {@code condition} is. */
    public Expression relaxCondition(Expression condition) {
        if (Expressions.isRepeatable(condition) && findExposedSymbols(condition).isEmpty()) {
            return condition;
        }
        return switch (condition) {
            case Expression.And(var operands) ->
                Expressions.combineConjuncts(
                        operands.stream().map(this::relaxCondition).toList());
            case Expression.Or(var operands) -> {
                List<Expression> relaxed =
                        operands.stream().map(this::relaxCondition).toList();
                yield relaxed.contains(Expressions.TRUE) || relaxed.stream().anyMatch(Fallibility::canFail)
                        ? Expressions.TRUE
                        : new Expression.Or(relaxed);
            }
            default -> Expressions.TRUE;
        };
    }

    /** Visits each definition before its uses. */
    private void visitNode(Plan plan) {
        if (plan instanceof Plan.With with) {
            with.tables()
                    .forEach(table ->
                            commonTableOutputs.put(table.id(), table.query().outputs()));
        }
        Plans.getInputs(plan).forEach(this::visitNode);
        for (Expression expression : Plans.getExpressions(plan)) {
            Expressions.forEachNode(expression, node -> {
                Plan subquery = Expressions.getSubquery(node);
                if (subquery != null) {
                    visitNode(subquery);
                }
            });
        }
        switch (plan) {
            case Plan.Project project -> {
                for (Plan.Assignment assignment : project.assignments()) {
                    if (!findExposedSymbols(assignment.expression()).isEmpty()) {
                        fallibleSymbols.add(assignment.symbol());
                    } else if (boundsInlining) {
                        recordReferenceCount(assignment.symbol(), countInlinedReferences(assignment.expression()));
                    }
                }
            }
            case Plan.SetOperation set -> {
                propagateFallibility(set.left().outputs(), set.outputs());
                propagateFallibility(set.right().outputs(), set.outputs());
            }
            case Plan.CommonTableScan scan ->
                propagateFallibility(commonTableOutputs.getOrDefault(scan.id(), List.of()), scan.outputs());
            default -> {}
        }
    }

    private void propagateFallibility(List<Symbol> sources, List<Symbol> outputs) {
        for (int index = 0; index < sources.size(); index++) {
            if (fallibleSymbols.contains(sources.get(index))) {
                fallibleSymbols.add(outputs.get(index));
            } else if (boundsInlining) {
                recordReferenceCount(outputs.get(index), inlinedReferenceCounts.getOrDefault(sources.get(index), 1L));
            }
        }
    }

    private long countInlinedReferences(Expression expression) {
        long count = expression instanceof Expression.Column(Symbol symbol)
                ? inlinedReferenceCounts.getOrDefault(symbol, 1L)
                : 0;
        for (Expression operand : Expressions.getOperands(expression)) {
            count += countInlinedReferences(operand);
        }
        return count;
    }

    private void recordReferenceCount(Symbol symbol, long count) {
        if (count > MAX_INLINED_REFERENCE_COUNT) {
            fallibleSymbols.add(symbol);
        } else if (count > 1) {
            inlinedReferenceCounts.merge(symbol, count, Math::max);
        }
    }

    /** Returns the result of {@link Fallibility#canFail}. */
    private static boolean collectExposedSymbols(Expression expression, Set<Symbol> symbols) {
        if (Fallibility.capturesErrors(expression)) {
            return false;
        } else if (Fallibility.isFallibleNode(expression)) {
            symbols.addAll(Expressions.getReferencedSymbols(expression));
            return true;
        }
        List<Expression> operands = Expressions.getOperands(expression);
        int lastFallibleIndex = -1;
        for (int index = 0; index < operands.size(); index++) {
            if (collectExposedSymbols(operands.get(index), symbols)) {
                lastFallibleIndex = index;
            }
        }
        if (expression instanceof Expression.Case
                || expression instanceof Expression.Coalesce
                || expression instanceof Expression.And
                || expression instanceof Expression.Or) {
            // The earlier operands decide whether the fallible one is evaluated.
            for (int index = 0; index < lastFallibleIndex; index++) {
                symbols.addAll(Expressions.getReferencedSymbols(operands.get(index)));
            }
        }
        Plan subquery = Expressions.getSubquery(expression);
        if (subquery != null) {
            Set<Symbol> outerSymbols = Plans.getFreeSymbols(subquery);
            if (!outerSymbols.isEmpty()) {
                // The outer values select the rows on which a value is computed. EXISTS and IN are joins.
                if (expression instanceof Expression.Condition || !Fallibility.canQueryFail(subquery)) {
                    outerSymbols.retainAll(findSymbolsExposedInside(subquery));
                }
                symbols.addAll(outerSymbols);
            }
        }
        return lastFallibleIndex >= 0;
    }

    /** A symbol that is read outside a condition counts as exposed, because its value continues under another symbol. */
    private static Set<Symbol> findSymbolsExposedInside(Plan subquery) {
        Set<Symbol> symbols = new HashSet<>();
        List<Plan> pending = new ArrayList<>(List.of(subquery));
        while (!pending.isEmpty()) {
            Plan node = pending.removeLast();
            pending.addAll(Plans.getInputs(node));
            symbols.addAll(
                    switch (node) {
                        case Plan.Filter filter -> findDirectlyExposedSymbols(filter.condition());
                        case Plan.Join join -> findDirectlyExposedSymbols(join.condition());
                        default -> Plans.getReferencedSymbols(node);
                    });
        }
        return symbols;
    }
}
