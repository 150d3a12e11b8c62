package io.wharf.executor.rewrite;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Moves the computed columns that can reject their input above joins and filters, where PostgreSQL evaluates them. */
public final class LateProjections {
    /** Bounds the growth of nested definitions, which are substituted into each other. */
    private static final int MAX_DEFERRED_NODE_COUNT = 200;

    /** {@code rows} has the operands of {@code definitions} instead of their symbols. */
    private record Deferred(Plan rows, Map<Symbol, Expression> definitions) {}

    private boolean skipsRows;

    private LateProjections() {}

    /** Returns empty if no column moves above a join, a filter or a CASE. */
    public static Optional<Plan> rewritePlan(Plan plan) {
        if (definesSymbolTwice(plan)) {
            return Optional.empty();
        }
        LateProjections rewriter = new LateProjections();
        Plan rewritten = rewriter.computeOutputs(plan);
        return rewriter.skipsRows ? Optional.of(rewritten) : Optional.empty();
    }

    /** The operands of one copy of a repeated subtree could be confused with the columns of another. */
    private static boolean definesSymbolTwice(Plan plan) {
        Set<Symbol> definedSymbols = new HashSet<>();
        return Plans.containsNode(plan, node -> {
            Set<Symbol> newSymbols = new HashSet<>(node.outputs());
            Plans.getInputs(node).forEach(input -> input.outputs().forEach(newSymbols::remove));
            return !newSymbols.stream().allMatch(definedSymbols::add);
        });
    }

    private Plan computeOutputs(Plan plan) {
        return applyDefinitions(deferColumns(plan), plan.outputs());
    }

    private static Plan applyDefinitions(Deferred deferred, List<Symbol> outputs) {
        return Plans.selectOutputs(
                Plans.appendOutputs(
                        deferred.rows,
                        outputs.stream()
                                .filter(deferred.definitions::containsKey)
                                .map(symbol -> new Plan.Assignment(
                                        symbol,
                                        Expressions.replaceColumns(
                                                new Expression.Column(symbol), deferred.definitions)))
                                .toList()),
                outputs);
    }

    private Expression rewriteSubqueries(Expression expression) {
        return Expressions.mapSubquery(
                Expressions.mapOperands(expression, this::rewriteSubqueries), this::computeOutputs);
    }

    private Deferred deferColumns(Plan original) {
        Plan plan = Plans.mapExpressions(original, this::rewriteSubqueries);
        return switch (plan) {
            case Plan.Project project -> deferAssignments(project);
            case Plan.Filter filter -> {
                Deferred input = deferColumns(filter.input());
                skipsRows |= !input.definitions.isEmpty();
                yield new Deferred(
                        new Plan.Filter(input.rows, Expressions.replaceColumns(filter.condition(), input.definitions)),
                        input.definitions);
            }
            case Plan.Join join when !join.ordered() -> deferAboveJoin(join);
            default -> new Deferred(Plans.mapInputs(plan, this::computeOutputs), Map.of());
        };
    }

    private Deferred deferAssignments(Plan.Project project) {
        Deferred input = deferColumns(project.input());
        Set<Symbol> inputSymbols = Set.copyOf(input.rows.outputs());
        Set<Plan.Assignment> assignments = new LinkedHashSet<>();
        Map<Symbol, Expression> definitions = new HashMap<>();
        for (Plan.Assignment assignment : project.assignments()) {
            Expression value = Expressions.replaceColumns(assignment.expression(), input.definitions);
            skipsRows |= value instanceof Expression.Case && !value.equals(assignment.expression());
            List<Symbol> operands = List.copyOf(Expressions.getReferencedSymbols(value));
            if (Expressions.mayRejectInput(value)
                    && Expressions.isRepeatable(value)
                    && !operands.isEmpty()
                    && inputSymbols.containsAll(operands)
                    && EvaluationBarriers.countNodes(value) <= MAX_DEFERRED_NODE_COUNT) {
                definitions.put(assignment.symbol(), value);
                assignments.addAll(Plans.passSymbols(operands));
            } else {
                assignments.add(new Plan.Assignment(assignment.symbol(), value));
            }
        }
        return new Deferred(new Plan.Project(input.rows, List.copyOf(assignments)), definitions);
    }

    private Deferred deferAboveJoin(Plan.Join join) {
        boolean isFull = join.kind() == Plan.JoinKind.FULL;
        Deferred left = deferJoinInput(join.left(), isFull || join.kind() == Plan.JoinKind.RIGHT);
        Plan rightInput = join.lateral()
                ? Plans.rewriteExpressions(
                        join.right(),
                        node -> node instanceof Expression.Column
                                ? Expressions.replaceColumns(node, left.definitions)
                                : node)
                : join.right();
        Deferred right = deferJoinInput(rightInput, isFull || join.kind() == Plan.JoinKind.LEFT);
        Map<Symbol, Expression> definitions = new HashMap<>(left.definitions);
        definitions.putAll(right.definitions);
        skipsRows |= !definitions.isEmpty();
        Expression condition = Expressions.replaceColumns(join.condition(), definitions);
        return new Deferred(new Plan.Join(join.kind(), left.rows, right.rows, condition, join.lateral()), definitions);
    }

    private Deferred deferJoinInput(Plan input, boolean isNullExtended) {
        Deferred deferred = deferColumns(input);
        return !isNullExtended || deferred.definitions.values().stream().allMatch(LateProjections::isNullForNullColumns)
                ? deferred
                : new Deferred(applyDefinitions(deferred, input.outputs()), Map.of());
    }

    private static boolean isNullForNullColumns(Expression expression) {
        return switch (expression) {
            case Expression.Column _ -> true;
            case Expression.Cast cast -> isNullForNullColumns(cast.operand());
            case Expression.Call call ->
                call.function().strict() && call.arguments().stream().anyMatch(LateProjections::isNullForNullColumns);
            default -> false;
        };
    }
}
