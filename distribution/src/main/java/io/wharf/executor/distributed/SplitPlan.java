package io.wharf.executor.distributed;

import io.wharf.data.SqlType;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.List;
import java.util.Optional;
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
        List<Plan> path = PlanFragments.findPath(plan, scan);
        if (path.isEmpty() || Plans.isVolatile(plan)) {
            return Optional.empty();
        }
        int topIndex = 0;
        while (topIndex + 1 < path.size() && PlanFragments.isDistributive(path.get(topIndex + 1), path.get(topIndex))) {
            topIndex++;
        }
        Plan fragment = path.get(topIndex);
        if (!isSelfContained(fragment, scan)) {
            return Optional.empty();
        }
        return splitAboveFragment(plan, fragment, path.subList(topIndex + 1, path.size()))
                .filter(split -> !split.partialPlan.outputs().isEmpty());
    }

    /** {@code ancestors} begins with the parent of {@code fragment}. */
    private static Optional<SplitPlan> splitAboveFragment(Plan plan, Plan fragment, List<Plan> ancestors) {
        Plan parent = ancestors.isEmpty() ? null : ancestors.getFirst();
        if (parent instanceof Plan.Aggregate aggregate
                && aggregate.calls().stream().allMatch(AggregateSplitter::isSplittable)) {

            AggregateSplitter splitter = new AggregateSplitter(aggregate, SymbolAllocator.startAfter(plan));
            Plan partial = splitter.createPartialPlan();
            return Optional.of(new SplitPlan(
                    partial,
                    PlanFragments.replaceNode(plan, aggregate, splitter.createFinalPlan(createInput(partial))),
                    "partial aggregation"));
        }
        Plan rows = PlanFragments.projectUsedOutputs(plan, fragment);
        if (PlanFragments.returnsComputedNumeric(rows)
                || (parent instanceof Plan.Aggregate aggregate && needsConstantArgument(aggregate))) {
            return Optional.empty();
        }
        Plan finalPlan = PlanFragments.replaceNode(plan, fragment, createInput(rows));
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
        return !(parent instanceof Plan.Limit)
                        && PlanFragments.listNodes(fragment).stream().anyMatch(Plan.Filter.class::isInstance)
                ? Optional.of(new SplitPlan(rows, finalPlan, "filter"))
                : Optional.empty();
    }

    /** A fraction or a separator must stay a constant, which it would not as a column of the partial results. */
    private static boolean needsConstantArgument(Plan.Aggregate aggregate) {
        return aggregate.calls().stream()
                .map(call -> call.function().name())
                .anyMatch(name -> name.equals("percentile_cont") || name.equals("string_agg"));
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

    /** Returns whether {@code fragment} needs only tables, and all its inputs but {@code scan} are equal on all nodes. */
    private static boolean isSelfContained(Plan fragment, Plan.TableScan scan) {
        List<Plan> nodes = PlanFragments.listNodes(fragment);
        long scanCount = nodes.stream()
                .filter(node -> node instanceof Plan.TableScan other
                        && other.table().id() == scan.table().id())
                .count();
        return scanCount == 1 && Plans.getFreeSymbols(fragment).isEmpty() && PlanFragments.isRepeatableTree(fragment);
    }

    private static Plan createInput(Plan partialPlan) {
        return new Plan.InputRelation(INPUT_NAME, partialPlan.outputs());
    }
}
