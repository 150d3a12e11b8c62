package io.wharf.optimizer.placement;

import com.google.common.collect.Lists;
import io.wharf.data.SqlType;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Splits one projection into the columns that it still computes, and the deferred ones, whose operands it passes on. */
final class ProjectionSplitter {
    /** Bounds the growth of nested definitions, which are substituted into each other. {@link DeferredColumnSizes} must cover each node that counts. */
    static final int MAX_INLINED_NODE_COUNT = 2000;

    private final DeferredRows input;
    private final SymbolUsage usage;

    /** Whether each subquery and each operation that is not leakproof is deferred, even if it fails only at the range limits. */
    private final boolean isHoisting;

    private final Map<Symbol, Expression> computed = new LinkedHashMap<>();
    private final Map<Symbol, Expression> deferred = new HashMap<>();

    /** The column under which the result has each operand of the deferred columns. */
    private final Map<Expression, Expression> exportedOperands = new HashMap<>();

    ProjectionSplitter(DeferredRows input, SymbolUsage usage, boolean isHoisting) {
        this.input = input;
        this.isHoisting = isHoisting;
        this.usage = usage;
    }

    /** A move changes how a subquery is joined. So it moves only if {@code isHoisting} or if it divides, converts or reads a fallible column, and never into the key of a join. */
    static boolean isMovable(
            Plan.Assignment assignment, SymbolUsage usage, boolean isHoisting, Predicate<Symbol> isJoinKey) {
        Expression value = assignment.expression();
        return Expressions.isRepeatable(value)
                || (Determinism.isRepeatable(value)
                        && (isHoisting
                                || Plans.containsNode(
                                        new Plan.Values(List.of(), List.of(List.of(value))),
                                        node -> Plans.getExpressions(node).stream()
                                                .anyMatch(Fallibility::mayRejectInput))
                                || Expressions.getReferencedSymbols(value).stream()
                                        .anyMatch(usage::hasFallibleDefinition))
                        && !isJoinKey.test(assignment.symbol()));
    }

    /**
     * @param fixedSymbols the columns that must not be deferred
     * @param speculation if present, computes in advance the costly deferred columns that {@code isRepeated} accepts
     */
    DeferredRows splitAssignments(
            List<Plan.Assignment> assignments,
            Set<Symbol> fixedSymbols,
            @Nullable Speculation speculation,
            Predicate<Symbol> isRepeated) {
        Set<Symbol> inputSymbols = Set.copyOf(input.rows().outputs());
        List<Plan.Assignment> moved = new ArrayList<>();
        List<Plan.Assignment> speculated = new ArrayList<>();
        for (Plan.Assignment assignment : assignments) {
            Symbol symbol = assignment.symbol();
            Expression value = assignment.expression();
            boolean isPassed = value.equals(new Expression.Column(symbol));
            if (isPassed && inputSymbols.contains(symbol)) {
                computed.put(symbol, value);
                exportedOperands.put(value, value);
            } else if (!usage.isLive(symbol)) {
                computed.put(symbol, new Expression.Constant(symbol.type(), null));
            } else if (isPassed && input.isDeferred(symbol)) {
                moved.add(new Plan.Assignment(
                        symbol, Objects.requireNonNull(input.definitions().get(symbol))));
                exportedOperands.put(value, value);
            } else if (fixedSymbols.contains(symbol) || !needsDeferral(value)) {
                computed.put(symbol, input.inlineDefinitions(value));
            } else if (speculation != null
                    && Speculation.isCostly(value)
                    && isRepeated.test(symbol)
                    && Speculation.isSupported(input.inlineDefinitions(value))) {
                speculated.add(assignment);
            } else {
                moved.add(assignment);
            }
        }
        moved.forEach(assignment -> deferred.put(assignment.symbol(), exportOperands(assignment.expression())));
        if (speculation != null && !speculated.isEmpty()) {
            return speculateColumns(speculated, speculation);
        }
        return new DeferredRows(
                createProjection(
                        deferred.isEmpty() ? Lists.transform(assignments, Plan.Assignment::symbol) : computed.keySet()),
                deferred);
    }

    private boolean needsDeferral(Expression value) {
        Set<Symbol> operands = Expressions.getReferencedSymbols(value);
        return !operands.isEmpty()
                && (Fallibility.canFail(value)
                        || (isHoisting && !Fallibility.isLeakproof(value))
                        || !Expressions.isRepeatable(value)
                        || operands.stream().anyMatch(input::isDeferred))
                && Expressions.countNodes(input.inlineDefinitions(value)) <= MAX_INLINED_NODE_COUNT;
    }

    /** The operands that the projection hides get new symbols, because another copy of this subplan may have the old ones. */
    private Expression exportOperands(Expression value) {
        Map<Symbol, Expression> replacements = new HashMap<>();
        for (Symbol operand : Expressions.getReferencedSymbols(value)) {
            Expression column = new Expression.Column(operand);
            if (!exportedOperands.containsKey(column)) {
                Symbol exported = usage.createSymbol(operand.type());
                exportedOperands.put(column, new Expression.Column(exported));
                Expression definition = input.definitions().get(operand);
                if (definition == null) {
                    computed.put(exported, column);
                } else {
                    deferred.put(exported, exportOperands(definition));
                }
            }
            replacements.put(operand, exportedOperands.get(column));
        }
        return Expressions.replaceColumns(value, replacements);
    }

    /** Computes {@code assignments} in advance. A row keeps their operands only after a failure, so that a join does not copy them. */
    private DeferredRows speculateColumns(List<Plan.Assignment> assignments, Speculation speculation) {
        Map<Symbol, Symbol> earlySymbols = new LinkedHashMap<>();
        for (Plan.Assignment assignment : assignments) {
            Symbol early = usage.createSymbol(assignment.symbol().type());
            computed.put(early, speculation.speculateValue(input.inlineDefinitions(assignment.expression())));
            earlySymbols.put(assignment.symbol(), early);
        }
        Expression.Column hasFailed = new Expression.Column(usage.createSymbol(SqlType.BOOLEAN));
        List<Plan.Assignment> outputs = new ArrayList<>(Plans.passSymbols(List.copyOf(computed.keySet())));
        outputs.add(new Plan.Assignment(hasFailed.symbol(), hasFailed));
        Map<Symbol, Expression> keptOperands = new HashMap<>();
        for (Plan.Assignment assignment : assignments) {
            Expression value = input.inlineDefinitions(assignment.expression());
            for (Symbol operand : Expressions.getReferencedSymbols(value)) {
                keptOperands.computeIfAbsent(operand, _ -> {
                    Symbol kept = usage.createSymbol(operand.type());
                    outputs.add(new Plan.Assignment(
                            kept, Expressions.guardValue(exportOperands(new Expression.Column(operand)), hasFailed)));
                    return new Expression.Column(kept);
                });
            }
            deferred.put(
                    assignment.symbol(),
                    Expressions.createCase(
                            hasFailed,
                            Expressions.replaceColumns(value, keptOperands),
                            new Expression.Column(Objects.requireNonNull(earlySymbols.get(assignment.symbol())))));
        }
        Plan tested = Plans.appendOutputs(
                createProjection(computed.keySet()),
                List.of(new Plan.Assignment(hasFailed.symbol(), speculation.testFailure(earlySymbols.values()))));
        return new DeferredRows(new Plan.Project(tested, outputs), deferred);
    }

    private Plan createProjection(Collection<Symbol> outputs) {
        return new Plan.Project(
                input.rows(),
                outputs.stream()
                        .map(symbol -> new Plan.Assignment(symbol, Objects.requireNonNull(computed.get(symbol))))
                        .toList());
    }
}
