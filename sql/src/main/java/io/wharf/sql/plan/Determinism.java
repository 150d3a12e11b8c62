package io.wharf.sql.plan;

import io.wharf.data.TypeKind;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.Volatility;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether two runs of a plan on one snapshot yield the same rows. */
public final class Determinism {
    /** The window functions whose result does not depend on the order of peer rows. */
    private static final Set<String> PEER_INSENSITIVE_FUNCTIONS =
            Set.of("rank", "dense_rank", "percent_rank", "cume_dist", "count", "sum", "avg", "min", "max");

    /** The aggregates whose result does not depend on the order of their rows. */
    private static final Set<String> ORDER_INSENSITIVE_AGGREGATES = Set.of(
            "count",
            "min",
            "max",
            "bool_and",
            "bool_or",
            "every",
            "bit_and",
            "bit_or",
            "bit_xor",
            "grouping",
            "percentile_cont",
            "percentile_disc");

    private Determinism() {}

    public static boolean isDeterministic(Plan plan) {
        return !Plans.containsNode(plan, Determinism::isArbitrary);
    }

    /** Returns whether two copies of {@code plan} in one statement yield the same rows. */
    public static boolean isRepeatable(Plan plan) {
        return !Plans.containsNode(plan, node -> switch (node) {
            case Plan.InputRelation _ -> false;
            case Plan.Aggregate aggregate ->
                !aggregate.calls().stream().allMatch(call -> ignoresInputOrder(aggregate, call));
            default -> isArbitrary(node);
        });
    }

    /** Returns whether two copies of {@code expression}, with its subqueries, yield the same value. */
    public static boolean isRepeatable(Expression expression) {
        return isRepeatable(new Plan.Values(List.of(), List.of(List.of(expression))));
    }

    /**
     * Returns whether an arbitrary choice may affect several keys of {@code path}. An operator on the path chooses among the rows of
     * one key. Any other subplan must satisfy {@code repeatsRows}.
     */
    public static boolean sharesChoice(KeyPath path, Predicate<Plan> repeatsRows) {
        List<KeyPath> inputs = path.listInputs();
        if (inputs.isEmpty()) {
            return !repeatsRows.test(path.plan());
        }
        List<Expression> keys = inputs.getFirst().keys();
        return inputs.stream().anyMatch(input -> sharesChoice(input, repeatsRows))
                || (path.plan() instanceof Plan.Join join
                        && sharesChoice(path.getJoinedInput(join), path.findJoinLink(join), keys, repeatsRows))
                || KeyPath.listSubqueries(path.plan()).stream()
                        .anyMatch(subquery -> sharesChoice(
                                Objects.requireNonNull(Expressions.getSubquery(subquery)),
                                path.findSubqueryLink(subquery),
                                keys,
                                repeatsRows));
    }

    private static boolean sharesChoice(
            Plan other, KeyPath.@Nullable Link link, List<Expression> keys, Predicate<Plan> repeatsRows) {
        return (link != null
                        && link.outerKeys().containsAll(keys)
                        && link.inner().plan().equals(other))
                ? sharesChoice(link.inner(), repeatsRows)
                : !repeatsRows.test(other);
    }

    /** Returns whether {@code node} itself makes a random or arbitrary choice, or reads rows from outside the snapshot. */
    public static boolean isArbitrary(Plan node) {
        return switch (node) {
            case Plan.InputRelation input -> !input.hasListedRows();
            // A catch-up keeps the value of an aggregate without groups, but may compute a group several times.
            case Plan.Aggregate aggregate ->
                !aggregate.keys().isEmpty()
                        && !aggregate.calls().stream().allMatch(call -> ignoresInputOrder(aggregate, call));
            case Plan.Limit limit -> !hasTotalOrder(limit.input(), limit.outputs()) || callsVolatileFunction(limit);
            case Plan.DistinctOn distinct -> !identifiesRow(distinct.input(), distinct.keys(), distinct.orderBy());
            case Plan.Window window ->
                window.calls().stream()
                        .anyMatch(call -> (call.frame().unit() == WindowCall.FrameUnit.ROWS
                                        || sumsFloats(call.function())
                                        || !PEER_INSENSITIVE_FUNCTIONS.contains(
                                                call.function().name()))
                                && !identifiesRow(window.input(), call.partitionBy(), call.orderBy()));
            default -> callsVolatileFunction(node);
        };
    }

    private static boolean callsVolatileFunction(Plan node) {
        return Plans.getExpressions(node).stream()
                .anyMatch(expression -> Expressions.getVolatility(expression) == Volatility.VOLATILE);
    }

    private static boolean ignoresInputOrder(Plan.Aggregate aggregate, Plan.AggregateCall call) {
        return ORDER_INSENSITIVE_AGGREGATES.contains(call.function().name())
                || (isSum(call.function()) && !sumsFloats(call.function()))
                || (!call.orderBy().isEmpty()
                        && (call.orderBy().stream()
                                        .map(SortKey::symbol)
                                        .toList()
                                        .containsAll(call.arguments())
                                || identifiesRow(aggregate.input(), aggregate.keys(), call.orderBy())));
    }

    private static boolean isSum(AggregateFunction function) {
        return function.name().equals("sum") || function.name().equals("avg");
    }

    private static boolean sumsFloats(AggregateFunction function) {
        return isSum(function)
                && Set.of(TypeKind.REAL, TypeKind.DOUBLE)
                        .contains(function.resultType().kind());
    }

    /** Returns whether {@code plan} is sorted so that tied rows agree on {@code symbols}. */
    private static boolean hasTotalOrder(Plan plan, Collection<Symbol> symbols) {
        return switch (plan) {
            case Plan.Project project -> hasTotalOrder(project.input(), Plans.getReferencedSymbols(project));
            case Plan.SecurityBarrier barrier -> hasTotalOrder(barrier.input(), symbols);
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
