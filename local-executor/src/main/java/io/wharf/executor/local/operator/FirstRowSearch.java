package io.wharf.executor.local.operator;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.scan.KeyFilter;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Yields rows of {@code input} that include those that sort first in each group. If all rows would exceed the budget, it
 * searches for the extreme value of each group, which a summary can supply.
 *
 * @param extremes computes {@code aggregate}, the result of {@link #createAggregate}
 * @param column the column of the first sort key
 */
public record FirstRowSearch(
        Pipeline input, ColumnDefinition column, Plan.Aggregate aggregate, Operator extremes, int costPerRow)
        implements Operator {
    /** Returns for each value of {@code keys} the first value of {@code order}, the count of its values and the count of rows. */
    public static Plan.Aggregate createAggregate(Plan input, List<Symbol> keys, SortKey order) {
        return new Plan.Aggregate(
                input,
                keys,
                List.of(keys),
                List.of(
                        createCall(0, order.descending() ? "max" : "min", List.of(order.symbol())),
                        createCall(1, "count", List.of(order.symbol())),
                        createCall(2, "count", List.of())));
    }

    private static Plan.AggregateCall createCall(int callIndex, String name, List<Symbol> arguments) {
        AggregateFunction function = FunctionCatalog.resolveAggregate(
                name, arguments.stream().map(Symbol::type).toList());
        return new Plan.AggregateCall(
                new Symbol(Integer.MAX_VALUE - callIndex, function.resultType()),
                function,
                arguments,
                false,
                null,
                List.of());
    }

    @Override
    public Rows execute(Execution execution) {
        if (execution.hasBudget(costPerRow * input.countCandidates(execution))) {
            return input.execute(execution);
        }
        RowBatch groups = extremes.execute(execution)
                .getColumns(aggregate.calls().stream()
                        .map(Plan.AggregateCall::symbol)
                        .toList());
        boolean hasNull = IntStream.range(0, groups.rowCount())
                .anyMatch(index -> !Vectors.areNotDistinct(groups.getColumn(1), index, groups.getColumn(2), index));
        GroupTable values = new GroupTable(List.of(groups.getColumn(0).getType()));
        values.addGroups(groups.selectColumns(List.of(0)));
        return input.executeFiltered(
                execution, hasNull ? null : KeyFilter.createFilter(List.of(column), values.getKeys()));
    }
}
