package io.wharf.executor.distributed;

import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A plan in two stages. For any partition of one scan's rows, running {@code partialPlan} on each part and {@code
 * finalPlan} on the union of the results yields the result of the original plan.
 *
 * @param finalPlan reads the partial results as the input relation {@link #INPUT_NAME}
 * @param description names the work of {@code partialPlan}, for EXPLAIN
 */
record SplitPlan(Plan partialPlan, Plan finalPlan, String description) {
    static final String INPUT_NAME = "partial results";

    /** Returns empty if {@code plan}, whose constants are folded, cannot be split at {@code scan}, or gains nothing. */
    static Optional<SplitPlan> splitPlan(Plan plan, Plan.TableScan scan) {
        List<Plan> path = findPath(plan, scan);
        if (path.isEmpty() || Plans.isVolatile(plan)) {
            return Optional.empty();
        }
        int topIndex = 0;
        while (topIndex + 1 < path.size() && isDistributive(path.get(topIndex + 1), path.get(topIndex))) {
            topIndex++;
        }
        Plan fragment = path.get(topIndex);
        if (!isSelfContained(fragment, scan)) {
            return Optional.empty();
        }
        return splitAboveFragment(plan, fragment, path.subList(topIndex + 1, path.size()))
                .filter(split -> !split.partialPlan.outputs().isEmpty());
    }

    /** Returns the nodes of {@code plan}, including those of its subqueries. */
    static List<Plan> listNodes(Plan plan) {
        List<Plan> nodes = new ArrayList<>();
        Plans.forEachNode(plan, nodes::add);
        return nodes;
    }

    /** {@code ancestors} begins with the parent of {@code fragment}. */
    private static Optional<SplitPlan> splitAboveFragment(Plan plan, Plan fragment, List<Plan> ancestors) {
        Plan parent = ancestors.isEmpty() ? null : ancestors.getFirst();
        if (parent instanceof Plan.Aggregate aggregate
                && aggregate.calls().stream().allMatch(AggregateSplitter::isSplittable)) {
            int maxSymbolId = listNodes(plan).stream()
                    .flatMap(node -> node.outputs().stream())
                    .mapToInt(Symbol::id)
                    .max()
                    .orElse(0);
            AggregateSplitter splitter = new AggregateSplitter(aggregate, maxSymbolId + 1);
            Plan partial = splitter.createPartialPlan();
            return Optional.of(new SplitPlan(
                    partial,
                    replaceNode(plan, aggregate, splitter.createFinalPlan(createInput(partial))),
                    "partial aggregation"));
        }
        Plan rows = projectUsedOutputs(plan, fragment);
        if (returnsComputedNumeric(rows)) {
            return Optional.empty();
        }
        Plan finalPlan = replaceNode(plan, fragment, createInput(rows));
        if (parent instanceof Plan.Sort sort) {
            Long count = findRowLimit(ancestors.subList(1, ancestors.size()));
            if (count != null) {
                Plan topRows = new Plan.Limit(
                        new Plan.Sort(rows, sort.keys()),
                        new Expression.Constant(SqlType.BIGINT, count),
                        new Expression.Constant(SqlType.BIGINT, null));
                return Optional.of(new SplitPlan(topRows, finalPlan, "top-N"));
            }
        }
        // Under a LIMIT without ORDER BY, one node stops early, whereas each part would run to its end.
        return !(parent instanceof Plan.Limit) && listNodes(fragment).stream().anyMatch(Plan.Filter.class::isInstance)
                ? Optional.of(new SplitPlan(rows, finalPlan, "filter"))
                : Optional.empty();
    }

    /** Drops the outputs of {@code fragment} that the rest of {@code plan} does not read, so that no node scans them. */
    private static Plan projectUsedOutputs(Plan plan, Plan fragment) {
        Set<Symbol> usedSymbols = new HashSet<>(plan.outputs());
        for (Plan node : listNodes(replaceNode(plan, fragment, createInput(fragment)))) {
            usedSymbols.addAll(Plans.getReferencedSymbols(node));
            if (node instanceof Plan.With with) {
                with.tables().forEach(table -> usedSymbols.addAll(table.query().outputs()));
            }
        }
        return new Plan.Project(
                fragment,
                fragment.outputs().stream()
                        .filter(usedSymbols::contains)
                        .map(symbol -> new Plan.Assignment(symbol, new Expression.Column(symbol)))
                        .toList());
    }

    /** Returns the number of leading rows of a sort that its {@code ancestors} need, or null if it is not bounded. */
    private static @Nullable Long findRowLimit(List<Plan> ancestors) {
        Plan consumer = ancestors.stream()
                .dropWhile(Plan.Project.class::isInstance)
                .findFirst()
                .orElse(null);
        if (consumer instanceof Plan.Limit limit
                && limit.count() instanceof Expression.Constant limitCount
                && limitCount.value() instanceof Long count
                && limit.offset() instanceof Expression.Constant offset) {
            long skippedCount = offset.value() instanceof Long value ? value : 0;
            return count >= 0 && skippedCount >= 0 && count + skippedCount >= 0 ? count + skippedCount : null;
        }
        return null;
    }

    /** Returns the nodes from {@code scan} up to {@code plan}; none if the scan is in a subquery expression. */
    private static List<Plan> findPath(Plan plan, Plan.TableScan scan) {
        if (plan.equals(scan)) {
            return new ArrayList<>(List.of(plan));
        }
        for (Plan input : Plans.getInputs(plan)) {
            List<Plan> path = findPath(input, scan);
            if (!path.isEmpty()) {
                path.add(plan);
                return path;
            }
        }
        return List.of();
    }

    /** Returns whether the result of {@code node} for a union of {@code input} rows is the union of its results. */
    private static boolean isDistributive(Plan node, Plan input) {
        return switch (node) {
            case Plan.Filter _, Plan.Project _ -> true;
            case Plan.Join join ->
                join.kind() == Plan.JoinKind.INNER
                        || join.kind() == (join.left().equals(input) ? Plan.JoinKind.LEFT : Plan.JoinKind.RIGHT);
            default -> false;
        };
    }

    /** Returns whether {@code fragment} needs only tables, and all its inputs but {@code scan} are equal on all nodes. */
    private static boolean isSelfContained(Plan fragment, Plan.TableScan scan) {
        List<Plan> nodes = listNodes(fragment);
        long scanCount = nodes.stream()
                .filter(node -> node instanceof Plan.TableScan other
                        && other.table().id() == scan.table().id())
                .count();
        return scanCount == 1
                && Plans.getFreeSymbols(fragment).isEmpty()
                && nodes.stream().allMatch(SplitPlan::isRepeatable);
    }

    /** Ties, and the order in which floating-point values are added, may differ from node to node. */
    private static boolean isRepeatable(Plan node) {
        return switch (node) {
            case Plan.InputRelation _, Plan.CommonTableScan _, Plan.Limit _, Plan.Window _, Plan.DistinctOn _ -> false;
            case Plan.Aggregate aggregate ->
                aggregate.calls().stream()
                        .allMatch(call -> AggregateSplitter.isSplittable(call)
                                && call.symbol().type().getVectorKind() != VectorKind.DOUBLE);
            default -> true;
        };
    }

    /** A computed unconstrained numeric may have more digits than DuckDB can take back as input of the final stage. */
    private static boolean returnsComputedNumeric(Plan fragment) {
        return fragment.getOutputTypes().stream().anyMatch(NumericTypes::isUnconstrained)
                && listNodes(fragment).stream()
                        .flatMap(node -> Plans.getExpressions(node).stream())
                        .anyMatch(expression -> !(expression instanceof Expression.Column)
                                && NumericTypes.isUnconstrained(expression.type()));
    }

    private static Plan createInput(Plan partialPlan) {
        return new Plan.InputRelation(INPUT_NAME, partialPlan.outputs());
    }

    private static Plan replaceNode(Plan plan, Plan node, Plan replacement) {
        return plan.equals(node) ? replacement : Plans.mapInputs(plan, input -> replaceNode(input, node, replacement));
    }
}
