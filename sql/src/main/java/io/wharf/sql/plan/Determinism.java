package io.wharf.sql.plan;

import io.wharf.sql.function.Volatility;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Decides whether two runs of a plan on one snapshot yield the same rows. */
public final class Determinism {
    /** The window functions whose result does not depend on the order of peer rows. */
    private static final Set<String> PEER_INSENSITIVE_FUNCTIONS =
            Set.of("rank", "dense_rank", "percent_rank", "cume_dist", "count", "sum", "avg", "min", "max");

    private Determinism() {}

    public static boolean isDeterministic(Plan plan) {
        return !Plans.containsNode(plan, Determinism::isArbitrary);
    }

    /** Returns whether {@code node} itself makes a random or arbitrary choice, or reads rows from outside the snapshot. */
    public static boolean isArbitrary(Plan node) {
        return switch (node) {
            case Plan.InputRelation _ -> true;
            case Plan.Limit limit -> !hasTotalOrder(limit.input(), limit.outputs());
            case Plan.DistinctOn distinct -> !identifiesRow(distinct.input(), distinct.keys(), distinct.orderBy());
            case Plan.Window window ->
                window.calls().stream()
                        .anyMatch(call -> (call.frame().unit() == WindowCall.FrameUnit.ROWS
                                        || !PEER_INSENSITIVE_FUNCTIONS.contains(
                                                call.function().name()))
                                && !identifiesRow(window.input(), call.partitionBy(), call.orderBy()));
            default ->
                Plans.getExpressions(node).stream()
                        .anyMatch(expression -> Expressions.getVolatility(expression) == Volatility.VOLATILE);
        };
    }

    /** Returns whether {@code plan} is sorted so that tied rows agree on {@code symbols}. */
    private static boolean hasTotalOrder(Plan plan, Collection<Symbol> symbols) {
        return switch (plan) {
            case Plan.Project project -> hasTotalOrder(project.input(), Plans.getReferencedSymbols(project));
            case Plan.Sort sort ->
                sort.keys().stream().map(SortKey::symbol).toList().containsAll(symbols)
                        || identifiesRow(sort.input(), List.of(), sort.keys());
            default -> false;
        };
    }

    private static boolean identifiesRow(Plan plan, List<Symbol> groupKeys, List<SortKey> sortKeys) {
        List<Expression> keys = Stream.concat(
                        groupKeys.stream(), sortKeys.stream().map(SortKey::symbol))
                .<Expression>map(Expression.Column::new)
                .toList();
        return !Plans.containsNode(plan, node -> node instanceof Plan.Join || node instanceof Plan.SetOperation)
                && !new KeyPath(plan, keys, List.of())
                        .findLeaf()
                        .findPrimaryKeyIndexes()
                        .isEmpty();
    }
}
