package io.wharf.optimizer.placement;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Upper bounds of the node counts that {@link ProjectionSplitter} compares with its limit. Those are taken after constant folding, and
 * after the inlining of deferred operands. A column whose bound is within the limit is therefore never too large to be deferred.
 */
final class DeferredColumnSizes {
    private static final long OVERSIZED_NODE_COUNT = ProjectionSplitter.MAX_INLINED_NODE_COUNT + 1L;

    /** The nodes that a speculation, an outer join or a branch of a union adds to a definition: a CASE with its condition and alternative. */
    private static final long GUARD_NODE_COUNT = 4;

    /** Has only the symbols that may be deferred. */
    private final Map<Symbol, Long> nodeCountsBySymbol = new HashMap<>();

    private final Map<Integer, List<Symbol>> commonTableOutputs = new HashMap<>();

    /** The nodes that all guards together may add to one definition. */
    private long maxGuardNodeCount = GUARD_NODE_COUNT;

    DeferredColumnSizes(Plan root) {
        Plans.forEachNode(root, node -> {
            if (node instanceof Plan.Join join && join.kind() != Plan.JoinKind.INNER) {
                maxGuardNodeCount += GUARD_NODE_COUNT;
            } else if (node instanceof Plan.With with) {
                with.tables()
                        .forEach(table ->
                                commonTableOutputs.put(table.id(), table.query().outputs()));
            }
        });
        visitNode(root);
    }

    /** Returns whether the size of {@code assignment} may prevent its deferral. A column that is only passed on has no limit. */
    boolean mayExceedLimit(Plan.Assignment assignment) {
        return !assignment.expression().equals(new Expression.Column(assignment.symbol()))
                && countInlinedNodes(assignment.expression()) >= OVERSIZED_NODE_COUNT;
    }

    /** Visits each definition before its uses. */
    private void visitNode(Plan plan) {
        Plans.getInputs(plan).forEach(this::visitNode);
        KeyPath.listSubqueries(plan)
                .forEach(subquery -> visitNode(Objects.requireNonNull(Expressions.getSubquery(subquery))));
        switch (plan) {
            case Plan.Project project -> project.assignments().forEach(this::visitAssignment);
            case Plan.SetOperation set ->
                recordOutputs(set, List.of(set.left().outputs(), set.right().outputs()));
            case Plan.CommonTableScan scan
            when commonTableOutputs.containsKey(scan.id()) ->
                recordOutputs(scan, List.of(Objects.requireNonNull(commonTableOutputs.get(scan.id()))));
            default -> {}
        }
    }

    private void visitAssignment(Plan.Assignment assignment) {
        Expression value = assignment.expression();
        if (Fallibility.canFail(value)
                || !Expressions.isRepeatable(value)
                || Expressions.getReferencedSymbols(value).stream().anyMatch(nodeCountsBySymbol::containsKey)) {
            recordNodeCount(
                    assignment.symbol(),
                    countInlinedNodes(value) + (value instanceof Expression.Column ? 0 : maxGuardNodeCount));
        }
    }

    /** Each output of {@code plan} is defined by the symbols that {@code sourceOutputs} have at its index. */
    private void recordOutputs(Plan plan, List<List<Symbol>> sourceOutputs) {
        List<Symbol> outputs = plan.outputs();
        for (int index = 0; index < outputs.size(); index++) {
            long nodeCount = GUARD_NODE_COUNT + maxGuardNodeCount;
            boolean mayBeDeferred = false;
            for (List<Symbol> sources : sourceOutputs) {
                nodeCount += nodeCountsBySymbol.getOrDefault(sources.get(index), 1L);
                mayBeDeferred |= nodeCountsBySymbol.containsKey(sources.get(index));
            }
            if (mayBeDeferred) {
                recordNodeCount(outputs.get(index), nodeCount);
            }
        }
    }

    private void recordNodeCount(Symbol symbol, long nodeCount) {
        nodeCountsBySymbol.merge(symbol, Math.min(nodeCount, OVERSIZED_NODE_COUNT), Math::max);
    }

    private long countInlinedNodes(Expression expression) {
        long nodeCount = switch (expression) {
            case Expression.Column(Symbol symbol) -> nodeCountsBySymbol.getOrDefault(symbol, 1L);
            case Expression.ArrayComparison comparison -> 1 + countFoldedElements(comparison.array());
            default -> 1;
        };
        for (Expression operand : Expressions.getOperands(expression)) {
            nodeCount += countInlinedNodes(operand);
        }
        return nodeCount;
    }

    /** Constant folding turns a comparison with {@code array} into an IN list. An array that each execution computes may have any length. */
    private static long countFoldedElements(Expression array) {
        return switch (array) {
            case Expression.Cast cast -> countFoldedElements(cast.operand());
            case Expression.Constant(var _, List<?> elements) -> elements.size();
            case Expression.Constant(var _, String literal) -> literal.length();
            case Expression.ArrayConstructor constructor ->
                constructor.elements().size();
            case Expression.Case choice
            when FoldedColumns.mayFoldToConstant(choice) ->
                FoldedColumns.streamResults(choice)
                        .mapToLong(DeferredColumnSizes::countFoldedElements)
                        .max()
                        .orElse(0);
            default ->
                Expressions.isRepeatable(array) && FoldedColumns.mayFoldToConstant(array) ? OVERSIZED_NODE_COUNT : 0;
        };
    }
}
