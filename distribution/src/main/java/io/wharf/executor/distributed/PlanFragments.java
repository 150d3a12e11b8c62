package io.wharf.executor.distributed;

import io.wharf.data.VectorKind;
import io.wharf.executor.fragment.AggregateSplitter;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the fragments of a write that can run on several nodes. */
final class PlanFragments {
    private PlanFragments() {}

    /** Returns the nodes of {@code plan}, including those of its subqueries. */
    static List<Plan> listNodes(Plan plan) {
        List<Plan> nodes = new ArrayList<>();
        Plans.forEachNode(plan, nodes::add);
        return nodes;
    }

    /** Drops the outputs of {@code fragment} that the rest of {@code plan} does not read, so that no node scans them. */
    static Plan.Project projectUsedOutputs(Plan plan, Plan fragment) {
        Set<Symbol> usedSymbols = new HashSet<>(plan.outputs());
        for (Plan node :
                listNodes(replaceNode(plan, fragment, new Plan.InputRelation("fragment", fragment.outputs())))) {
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

    /** Returns the nodes from {@code leaf} up to {@code plan}; none if it is in a subquery expression. */
    private static List<Plan> findPath(Plan plan, Plan leaf) {
        if (plan.equals(leaf)) {
            return new ArrayList<>(List.of(plan));
        }
        for (Plan input : Plans.getInputs(plan)) {
            List<Plan> path = findPath(input, leaf);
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
            case Plan.Filter _, Plan.Project _, Plan.SecurityBarrier _ -> true;
            case Plan.Join join ->
                join.kind() == Plan.JoinKind.INNER
                        || join.kind() == (join.left().equals(input) ? Plan.JoinKind.LEFT : Plan.JoinKind.RIGHT);
            default -> false;
        };
    }

    /** Ties, and the order in which floating-point values are added, may differ from node to node. */
    private static boolean isRepeatable(Plan node) {
        return switch (node) {
            case Plan.InputRelation _, Plan.CommonTableScan _, Plan.Limit _, Plan.Window _, Plan.DistinctOn _ -> false;
            case Plan.Aggregate aggregate ->
                Determinism.isRepeatable(aggregate)
                        && aggregate.calls().stream()
                                .allMatch(call -> AggregateSplitter.isSplittable(call)
                                        && call.symbol().type().getVectorKind() != VectorKind.DOUBLE);
            default -> true;
        };
    }

    /** A computed unconstrained numeric may have more digits than DuckDB can take back as input of the final stage. */
    static boolean returnsComputedNumeric(Plan fragment) {
        return fragment.getOutputTypes().stream().anyMatch(NumericTypes::isUnconstrained)
                && listNodes(fragment).stream()
                        .flatMap(node -> Plans.getExpressions(node).stream())
                        .anyMatch(expression -> !(expression instanceof Expression.Column)
                                && NumericTypes.isUnconstrained(expression.type()));
    }

    static Plan replaceNode(Plan plan, Plan node, Plan replacement) {
        return plan.equals(node) ? replacement : Plans.mapInputs(plan, input -> replaceNode(input, node, replacement));
    }

    static List<Plan.TableScan> listScans(Plan plan) {
        return listNodes(plan).stream()
                .filter(Plan.TableScan.class::isInstance)
                .map(Plan.TableScan.class::cast)
                .toList();
    }

    /** Returns the projections and filters at the top of {@code plan}, from the root down. */
    static List<Plan> listRowwiseNodes(Plan plan) {
        return Stream.iterate(
                        plan,
                        node -> node instanceof Plan.Project
                                || node instanceof Plan.Filter
                                || node instanceof Plan.SecurityBarrier,
                        node -> Plans.getInputs(node).getFirst())
                .toList();
    }

    /** Returns whether the result of {@code plan} for a union of {@code leaf} rows is the union of its results. */
    static boolean isDistributiveOver(Plan plan, Plan leaf) {
        List<Plan> path = findPath(plan, leaf);
        return !path.isEmpty()
                && IntStream.range(1, path.size())
                        .allMatch(index -> isDistributive(path.get(index), path.get(index - 1)));
    }

    static boolean isRepeatableTree(Plan plan) {
        return listNodes(plan).stream().allMatch(PlanFragments::isRepeatable);
    }
}
