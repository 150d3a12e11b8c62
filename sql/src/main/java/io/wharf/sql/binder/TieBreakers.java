package io.wharf.sql.binder;

import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Adds sort keys to a plan, so that its separate runs choose the same rows among ties. */
final class TieBreakers {
    /** The window functions for which it does not matter which rows are peers. */
    private static final Set<String> POSITIONAL_FUNCTIONS = Set.of("row_number", "ntile", "lag", "lead");

    private static final Set<String> RANKING_FUNCTIONS = Set.of("rank", "dense_rank", "percent_rank", "cume_dist");

    private final boolean hasOrderedCommonTable;

    private TieBreakers(Plan root) {
        hasOrderedCommonTable = Plans.containsNode(
                root,
                node -> node instanceof Plan.With with
                        && with.tables().stream()
                                .anyMatch(table -> table.recursive()
                                        || Plans.containsNode(
                                                table.query(),
                                                part -> part instanceof Plan.Sort
                                                        || part instanceof Plan.TableFunction
                                                        || part instanceof Plan.Values)));
    }

    static Plan addSortKeys(Plan plan) {
        TieBreakers tieBreakers = new TieBreakers(plan);
        return Plans.rewrite(
                plan,
                node -> Determinism.isArbitrary(node) || node instanceof Plan.Aggregate
                        ? tieBreakers.breakTies(node)
                        : node);
    }

    private Plan breakTies(Plan node) {
        return switch (node) {
            case Plan.Limit _ -> Plans.mapInputs(node, this::orderRows);
            case Plan.Aggregate aggregate
            when aggregate.calls().stream()
                    .anyMatch(call -> call.function().name().endsWith("_agg")
                            && call.orderBy().isEmpty()) -> Plans.mapInputs(node, this::orderRows);
            case Plan.Aggregate(Plan input, var keys, var groupingSets, var calls) ->
                new Plan.Aggregate(
                        input,
                        keys,
                        groupingSets,
                        calls.stream()
                                .map(call -> extendAggregateOrder(call, input))
                                .toList());
            case Plan.DistinctOn(Plan input, List<Symbol> keys, List<SortKey> orderBy) ->
                extendSort(input)
                        .map(sorted -> new Plan.DistinctOn(sorted, keys, orderBy))
                        .orElseGet(() -> new Plan.DistinctOn(input, keys, appendOutputs(orderBy, input)));
            case Plan.Window(Plan input, List<WindowCall> calls) ->
                new Plan.Window(
                        calls.stream().anyMatch(call -> call.orderBy().isEmpty()) ? orderRows(input) : input,
                        calls.stream()
                                .map(call -> extendWindowOrder(call, calls, input))
                                .toList());
            default -> node;
        };
    }

    /** A call without ORDER BY keeps the order of {@code input}, and the calls over one window keep a common order. */
    private static WindowCall extendWindowOrder(WindowCall call, List<WindowCall> calls, Plan input) {
        return !call.orderBy().isEmpty()
                        && ignoresPeers(call)
                        && calls.stream()
                                .allMatch(other -> ignoresPeers(other)
                                        || Determinism.PEER_INSENSITIVE_FUNCTIONS.contains(
                                                other.function().name())
                                        || !other.orderBy().equals(call.orderBy()))
                ? new WindowCall(
                        call.symbol(),
                        call.function(),
                        call.arguments(),
                        call.filter(),
                        call.partitionBy(),
                        appendOutputs(call.orderBy(), input),
                        call.frame())
                : call;
    }

    /** Returns whether each result of {@code call} with more sort keys is also a valid result without them. */
    private static boolean ignoresPeers(WindowCall call) {
        String name = call.function().name();
        WindowCall.Frame frame = call.frame();
        return POSITIONAL_FUNCTIONS.contains(name)
                || (!RANKING_FUNCTIONS.contains(name)
                        && frame.exclusion() != WindowCall.Exclusion.GROUP
                        && frame.exclusion() != WindowCall.Exclusion.TIES
                        && (frame.unit() == WindowCall.FrameUnit.ROWS
                                || (frame.start().kind() == WindowCall.BoundKind.UNBOUNDED_PRECEDING
                                        && (frame.end().kind() == WindowCall.BoundKind.UNBOUNDED_FOLLOWING
                                                || (name.equals("first_value")
                                                        && frame.end().offset() == null
                                                        && frame.exclusion() != WindowCall.Exclusion.CURRENT_ROW)))));
    }

    private static Plan.AggregateCall extendAggregateOrder(Plan.AggregateCall call, Plan input) {
        return (call.function().name().equals("any_value")
                                || call.function().name().endsWith("_agg"))
                        && !call.distinct()
                ? new Plan.AggregateCall(
                        call.symbol(),
                        call.function(),
                        call.arguments(),
                        false,
                        call.filter(),
                        appendOutputs(call.orderBy(), input))
                : call;
    }

    /** Returns empty unless a sort decides the order of {@code plan}. */
    private static Optional<Plan> extendSort(Plan plan) {
        return switch (plan) {
            case Plan.Sort(Plan input, List<SortKey> keys) ->
                Optional.of(new Plan.Sort(input, appendOutputs(keys, input)));
            case Plan.With(var tables, Plan input) -> extendSort(input).map(sorted -> new Plan.With(tables, sorted));
            case Plan.Project _, Plan.Filter _, Plan.Limit _ ->
                extendSort(Plans.getInputs(plan).getFirst()).map(sorted -> Plans.mapInputs(plan, _ -> sorted));
            default -> Optional.empty();
        };
    }

    /** Adds no sort for the rows of a function or of a sorted or recursive common table, which have an order already. */
    private Plan orderRows(Plan plan) {
        boolean needsSort =
                Plans.containsNode(plan, node -> node instanceof Plan.TableScan || node instanceof Plan.CommonTableScan)
                        && !Plans.containsNode(
                                plan,
                                node -> node instanceof Plan.TableFunction
                                        || (hasOrderedCommonTable && node instanceof Plan.CommonTableScan));
        return extendSort(plan).orElseGet(() -> needsSort ? new Plan.Sort(plan, appendOutputs(List.of(), plan)) : plan);
    }

    private static List<SortKey> appendOutputs(List<SortKey> keys, Plan input) {
        List<SortKey> extendedKeys = new ArrayList<>(keys);
        for (Symbol output : input.outputs()) {
            if (KeyPath.isKeyOver(new Expression.Column(output), List.of(output))
                    && extendedKeys.stream().noneMatch(key -> key.symbol().equals(output))) {
                extendedKeys.add(new SortKey(output, false, false));
            }
        }
        return extendedKeys;
    }
}
