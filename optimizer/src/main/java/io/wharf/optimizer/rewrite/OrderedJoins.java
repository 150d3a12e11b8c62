package io.wharf.optimizer.rewrite;

import io.wharf.data.SqlType;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import io.wharf.sql.plan.WindowCall;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Supports {@link Plan.Join#ordered} for the executors whose joins reorder rows. */
public final class OrderedJoins {

    private OrderedJoins() {}

    /** Replaces the ordered join of {@code plan} with an unordered one that is sorted by the number of its left row. */
    public static Plan lowerJoins(Plan plan) {
        SymbolAllocator symbols = SymbolAllocator.startAfter(plan);
        return Plans.containsNode(plan, OrderedJoins::needsOrder)
                ? Plans.rewrite(
                        plan,
                        node -> needsOrder(node)
                                ? sortJoin((Plan.Join) node, symbols.createSymbol(SqlType.BIGINT))
                                : node)
                : plan;
    }

    /** Returns whether an ORDER BY, a window, a VALUES list or a function may decide the order of rows with equal keys in an ordered join of {@code plan}. */
    public static boolean dependsOnSort(Plan plan) {
        return Plans.containsNode(plan, node -> needsOrder(node) && isSorted(((Plan.Join) node).left()));
    }

    private static boolean needsOrder(Plan node) {
        return node instanceof Plan.Join join
                && join.ordered()
                && !hasUniqueKeys(join.left(), Expressions.getReferencedSymbols(join.condition()));
    }

    private static Plan sortJoin(Plan.Join join, Symbol rowNumber) {
        Plan numbered = new Plan.Window(join.left(), List.of(WindowCall.createRowNumber(rowNumber, List.of())));
        Plan unordered = new Plan.Join(join.kind(), numbered, join.right(), join.condition(), join.lateral());
        return Plans.selectOutputs(
                new Plan.Sort(unordered, List.of(new SortKey(rowNumber, false, false))), join.outputs());
    }

    private static boolean isSorted(Plan plan) {
        return Plans.containsNode(
                plan,
                node -> node instanceof Plan.Sort
                        || node instanceof Plan.Window
                        || node instanceof Plan.TableFunction
                        || (node instanceof Plan.InputRelation input && input.hasListedRows())
                        || (node instanceof Plan.Values values && values.rows().size() > 1));
    }

    private static boolean hasUniqueKeys(Plan plan, Set<Symbol> keys) {
        return switch (plan) {
            case Plan.Project project -> {
                Set<Symbol> inputKeys = new HashSet<>();
                for (Plan.Assignment assignment : project.assignments()) {
                    if (keys.contains(assignment.symbol())
                            && assignment.expression() instanceof Expression.Column(Symbol symbol)) {
                        inputKeys.add(symbol);
                    }
                }
                yield hasUniqueKeys(project.input(), inputKeys);
            }
            case Plan.DistinctOn distinct when keys.containsAll(distinct.keys()) -> true;
            case Plan.Aggregate aggregate -> aggregate.groupingSets().size() == 1 && keys.containsAll(aggregate.keys());
            case Plan.TableScan scan ->
                !scan.table().primaryKey().isEmpty()
                        && scan.table().primaryKey().stream()
                                .map(scan.columns()::get)
                                .allMatch(keys::contains);
            case Plan.PassThrough node -> hasUniqueKeys(node.input(), keys);
            default -> false;
        };
    }
}
