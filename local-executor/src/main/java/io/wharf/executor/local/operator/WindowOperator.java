package io.wharf.executor.local.operator;

import com.google.common.collect.Multimaps;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.LosslessCasts;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.WindowCall;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Window functions. The rows come out in the order of the last distinct window. */
public record WindowOperator(Plan.Window plan, Operator input) implements Operator {
    /** Sorting a row costs about as much as scanning this many. */
    public static final int SORT_COST = 2;

    @Override
    public Rows execute(Execution execution) {
        Rows rows = input.execute(execution);
        WindowOrder order = null;
        for (WindowCall call : groupCallsByWindow()) {
            if (order == null || !order.servesCall(call)) {
                execution.chargeRows((long) SORT_COST * rows.getRowCount());
                rows = RowOrder.sortRows(rows, WindowOrder.listSortKeys(call), Long.MAX_VALUE);
                order = new WindowOrder(rows, call);
            }
            ColumnVector values = new WindowEvaluation(call, rows, order, execution).computeValues();
            rows = Rows.combineColumns(
                    Rows.of(List.of(call.symbol()), new RowBatch(List.of(values), rows.getRowCount())), rows);
        }
        return rows;
    }

    /** Equal windows must share one sort, because a second one could order their tied rows differently. */
    private Collection<WindowCall> groupCallsByWindow() {
        return Multimaps.index(plan.calls(), call -> List.of(call.partitionBy(), call.orderBy()))
                .values();
    }

    public static boolean isSupported(WindowCall call) {
        WindowCall.Frame frame = call.frame();
        return (WindowEvaluation.NAVIGATION_FUNCTIONS.contains(call.function().name())
                        || Accumulator.findFactory(call.function()) != null)
                && frame.exclusion() == WindowCall.Exclusion.NO_OTHERS
                && Stream.of(frame.start(), frame.end())
                        .allMatch(bound -> bound.offset() == null
                                || (frame.unit() == WindowCall.FrameUnit.RANGE
                                        && RangeBounds.isSupported(
                                                call.orderBy()
                                                        .getFirst()
                                                        .symbol()
                                                        .type(),
                                                bound.offset()))
                                || (frame.unit() == WindowCall.FrameUnit.ROWS
                                        && bound.offset() instanceof Expression.Constant(var _, Long offset)
                                        && offset >= 0))
                && call.arguments().stream().allMatch(argument -> Vectors.isComparable(argument.type()))
                && WindowOrder.listSortKeys(call).stream()
                        .allMatch(key -> Vectors.isComparable(key.symbol().type()));
    }

    /** Returns a constant or parameter that is at least the rank of each row that satisfies {@code condition}, or null. */
    public static @Nullable Expression findMaxRank(Plan.Window window, Expression condition) {
        WindowCall call = window.calls().getFirst();
        if (window.calls().size() > 1
                || !(condition instanceof Expression.Comparison(var operator, Expression.Column rank, Expression bound))
                || !Set.of(ComparisonOperator.EQUAL, ComparisonOperator.LESS_OR_EQUAL, ComparisonOperator.LESS)
                        .contains(operator)
                || !rank.symbol().equals(call.symbol())) {
            return null;
        }
        Expression maxRank = LosslessCasts.stripCasts(bound);
        boolean boundsRowCount = switch (call.function().name()) {
            case "row_number", "rank" ->
                maxRank instanceof Expression.Constant || maxRank instanceof Expression.Parameter;
            case "dense_rank" -> isFirstRank(maxRank);
            default -> false;
        };
        return boundsRowCount && Vectors.isInteger(maxRank.type()) ? maxRank : null;
    }

    public static boolean isFirstRank(Expression rank) {
        return rank instanceof Expression.Constant(var _, Long value) && value == 1;
    }
}
