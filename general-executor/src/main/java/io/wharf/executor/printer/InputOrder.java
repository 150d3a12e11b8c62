package io.wharf.executor.printer;

import io.wharf.data.SqlType;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the order of a sorted subquery or window, or of a set-returning function to the order-sensitive node that reads it, as in
 * {@code row_number() OVER ()} or {@code array_agg(v)}. DuckDB loses that order between threads, and drops it in a
 * correlated subquery.
 */
final class InputOrder {
    private static final Set<String> POSITIONAL_FUNCTIONS =
            Set.of("row_number", "ntile", "lag", "lead", "first_value", "last_value", "nth_value");
    private static final Set<String> PEER_FUNCTIONS = Set.of("rank", "dense_rank", "percent_rank", "cume_dist");

    private final Function<SqlType, Symbol> createSymbol;

    InputOrder(Function<SqlType, Symbol> createSymbol) {
        this.createSymbol = createSymbol;
    }

    Plan rewritePlan(Plan plan) {
        return Plans.rewrite(plan, node -> Plans.selectOutputs(rewriteNode(node), node.outputs()));
    }

    /** Returns a redundant sort of {@code plan}, extended to output the sort keys, or null if its rows have no order. */
    Plan.@Nullable Sort findOrder(Plan plan) {
        return switch (plan) {
            case Plan.Sort sort -> new Plan.Sort(sort, sort.keys());
            case Plan.DistinctOn _ -> null;
            case Plan.Window window -> findWindowOrder(window);
            case Plan.With with -> mapOrder(with.input(), order -> new Plan.With(with.tables(), order.input()));
            case Plan.PassThrough node -> mapOrder(node.input(), order -> Plans.mapInputs(node, _ -> order.input()));
            case Plan.Project project ->
                mapOrder(project.input(), order -> {
                    List<Plan.Assignment> assignments = new ArrayList<>(project.assignments());
                    assignments.addAll(Plans.passSymbols(order.keys().stream()
                            .map(SortKey::symbol)
                            .distinct()
                            .filter(key -> !project.outputs().contains(key))
                            .toList()));
                    return new Plan.Project(order.input(), assignments);
                });
            case Plan.TableFunction function
            when !Plans.getFreeSymbols(function).isEmpty() -> orderByOrdinality(function);
            case Plan.Join join when join.lateral() -> findLateralOrder(join);
            default -> null;
        };
    }

    /** PostgreSQL returns the rows of one unpartitioned window in its order. */
    private static Plan.@Nullable Sort findWindowOrder(Plan.Window window) {
        List<SortKey> keys =
                window.calls().isEmpty() ? List.of() : window.calls().getFirst().orderBy();
        return !keys.isEmpty()
                        && window.calls().stream()
                                .allMatch(call -> call.partitionBy().isEmpty()
                                        && call.orderBy().equals(keys))
                ? new Plan.Sort(window, keys)
                : null;
    }

    private Plan.Sort orderByOrdinality(Plan.TableFunction function) {
        List<Symbol> outputs = new ArrayList<>(function.outputs());
        if (!function.withOrdinality()) {
            outputs.add(createSymbol.apply(SqlType.BIGINT));
        }
        return new Plan.Sort(
                new Plan.TableFunction(function.name(), function.arguments(), true, outputs),
                List.of(new SortKey(outputs.getLast(), false, false)));
    }

    /**
     * Orders by the left row, then by the order of its right rows. The rows of an unsorted table get no numbers, because
     * DuckDB pushes no filter below them.
     */
    private Plan.@Nullable Sort findLateralOrder(Plan.Join join) {
        Plan.Sort leftOrder = findOrder(join.left());
        Plan.Sort rightOrder = join.right() instanceof Plan.TableFunction function
                ? orderByOrdinality(function)
                : findOrder(join.right());
        if (leftOrder == null && (rightOrder == null || PlanPrinter.expandsRows(join))) {
            return null;
        }
        Plan left = leftOrder == null ? join.left() : leftOrder.input();
        List<SortKey> keys = new ArrayList<>();
        if (leftOrder != null || !Plans.containsNode(left, Plan.TableScan.class::isInstance)) {
            Symbol rowNumber = createSymbol.apply(SqlType.BIGINT);
            left = new Plan.Window(
                    left,
                    List.of(WindowCall.createRowNumber(rowNumber, leftOrder == null ? List.of() : leftOrder.keys())));
            keys.add(new SortKey(rowNumber, false, false));
        }
        keys.addAll(rightOrder == null ? List.of() : rightOrder.keys());
        Plan right = rightOrder == null ? join.right() : rightOrder.input();
        return new Plan.Sort(new Plan.Join(join.kind(), left, right, join.condition(), true), keys);
    }

    private Plan.@Nullable Sort mapOrder(Plan input, Function<Plan.Sort, Plan> createParent) {
        Plan.Sort order = findOrder(input);
        return order == null ? null : new Plan.Sort(createParent.apply(order), order.keys());
    }

    private Plan rewriteNode(Plan node) {
        return switch (node) {
            case Plan.Aggregate aggregate
            when aggregate.calls().stream().anyMatch(InputOrder::readsOrder)
                    && findOrder(aggregate.input()) instanceof Plan.Sort(Plan input, List<SortKey> keys) ->
                new Plan.Aggregate(
                        input,
                        aggregate.keys(),
                        aggregate.groupingSets(),
                        aggregate.calls().stream()
                                .map(call -> addOrder(call, keys))
                                .toList());
            case Plan.Window window
            when findOrder(window.input()) instanceof Plan.Sort(Plan input, List<SortKey> keys) -> {
                Plan ordered = new Plan.Window(
                        input,
                        window.calls().stream()
                                .map(call -> addOrder(call, keys))
                                .toList());
                yield window.calls().stream()
                                .allMatch(call -> call.partitionBy().isEmpty()
                                        && call.orderBy().isEmpty())
                        ? new Plan.Sort(ordered, keys)
                        : ordered;
            }
            case Plan.DistinctOn distinct
            when findOrder(distinct.input()) instanceof Plan.Sort(Plan input, List<SortKey> keys) ->
                new Plan.DistinctOn(
                        input,
                        distinct.keys(),
                        Stream.concat(distinct.orderBy().stream(), keys.stream())
                                .toList());
            default -> node;
        };
    }

    private static boolean readsOrder(Plan.AggregateCall call) {
        return collectsValues(call.function())
                && !call.distinct()
                && call.orderBy().isEmpty();
    }

    private static boolean collectsValues(AggregateFunction function) {
        return function.name().endsWith("_agg");
    }

    private static Plan.AggregateCall addOrder(Plan.AggregateCall call, List<SortKey> keys) {
        return readsOrder(call)
                ? new Plan.AggregateCall(call.symbol(), call.function(), call.arguments(), false, call.filter(), keys)
                : call;
    }

    /** Without ORDER BY all rows are peers, so a RANGE frame is the whole partition. */
    private static WindowCall addOrder(WindowCall call, List<SortKey> keys) {
        WindowCall.Frame frame = call.frame();
        String name = call.function().name();
        boolean countsRows = frame.unit() == WindowCall.FrameUnit.ROWS;
        boolean readsPeers = PEER_FUNCTIONS.contains(name)
                || frame.exclusion() == WindowCall.Exclusion.GROUP
                || frame.exclusion() == WindowCall.Exclusion.TIES;
        if (!call.orderBy().isEmpty()
                || readsPeers
                || !(countsRows || POSITIONAL_FUNCTIONS.contains(name) || collectsValues(call.function()))) {
            return call;
        }
        return new WindowCall(
                call.symbol(),
                call.function(),
                call.arguments(),
                call.filter(),
                call.partitionBy(),
                keys,
                countsRows ? frame : WindowCall.Frame.createUnbounded(frame.exclusion()));
    }
}
