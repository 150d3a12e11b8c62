package io.wharf.executor.local.summary;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.wharf.data.SqlType;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.LosslessCasts;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DatabaseSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate in the terms of rollups. Its expressions of table rows are rewritten to the symbols of {@code source}, so that
 * they are equal in all statements.
 *
 * @param filters the conditions on table rows, apart from the window
 * @param inputs the values of table rows that {@code deferredSteps} and the grouping read, under their {@code inputSymbols}
 * @param deferredSteps the joins, and the steps that depend on them. They run on groups instead of rows
 * @param measureIndexes for each call of {@code layout}, the index of its argument in {@code measures}, or -1 for {@code count(*)} and for a call whose argument is {@linkplain #createArgumentSymbol an input}
 * @param callFilters by the index of a call, its FILTER as a condition on an input. The measure of such a call has no filter
 */
record RollupPlan(
        RollupSource source,
        List<Filter> filters,
        List<Symbol> inputSymbols,
        List<RowExpression> inputs,
        List<Step> deferredSteps,
        List<RowExpression> measures,
        List<Integer> measureIndexes,
        Map<Integer, Expression> callFilters,
        AggregateSummary.Layout layout) {
    /**
     * A condition on table rows.
     *
     * @param operand the only value of the row that {@code condition} tests, or null
     * @param test {@code condition} with {@link RollupQuery#createValueSymbol} in place of {@code operand}
     */
    record Filter(RowExpression condition, @Nullable RowExpression operand, Expression test) {}

    /** Returns the input symbol of a call that depends only on the distinct values of its argument. */
    static Symbol createArgumentSymbol(Plan.AggregateCall call) {
        return createInputSymbol(call, call.arguments().getFirst().type());
    }

    /** A call has at most one input. No plan has a negative symbol id. */
    static Symbol createInputSymbol(Plan.AggregateCall call, SqlType type) {
        return new Symbol(Integer.MIN_VALUE / 2 - call.symbol().id(), type);
    }

    /** Returns the query for {@code execution}, or null if a column is unknown or has failed, or a dictionary lacks values that the query needs. */
    @Nullable
    RollupQuery bindQuery(
            Function<RollupColumn.Definition, @Nullable RollupKey> findKey,
            Function<RollupColumn.Definition, @Nullable RollupMeasure> findMeasure,
            Execution execution) {
        if (joinsOtherDatabase(execution.getContext().snapshot())) {
            return null;
        }
        List<RollupQuery.KeyTest> tests = new ArrayList<>(filters.size());
        for (Filter filter : filters) {
            RollupQuery.KeyTest test = bindFilter(filter, findKey, execution);
            if (test == null) {
                return null;
            }
            tests.add(test);
        }
        List<RollupKey> inputKeys = new ArrayList<>(inputs.size());
        for (RowExpression input : inputs) {
            RollupKey key = findKey.apply(input.bindDefinition(execution));
            if (key == null || key.hasFailed() || key.isPartial()) {
                return null;
            }
            inputKeys.add(key);
        }
        List<RollupMeasure> boundMeasures = new ArrayList<>(measures.size());
        for (RowExpression argument : measures) {
            RollupMeasure measure = findMeasure.apply(argument.bindDefinition(execution));
            if (measure == null || measure.hasFailed()) {
                return null;
            }
            boundMeasures.add(measure);
        }
        return RollupQuery.createQuery(this, tests, inputKeys, boundMeasures);
    }

    /** A rollup follows the snapshots of its table's database, which lack the tables of any other. */
    private boolean joinsOtherDatabase(DatabaseSnapshot snapshot) {
        for (RowExpression expression :
                Iterables.concat(Lists.transform(filters, Filter::condition), inputs, measures)) {
            for (RowExpression.JoinedTable table : expression.tables()) {
                if (!snapshot.areInSameDatabase(source.scan().table().id(), table.tableId())) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Prefers the operand as the key, which serves every condition on it. If that has too many values, the key is the condition itself. */
    private static RollupQuery.@Nullable KeyTest bindFilter(
            Filter filter, Function<RollupColumn.Definition, @Nullable RollupKey> findKey, Execution execution) {
        RollupKey key = filter.operand == null ? null : findKey.apply(filter.operand.bindDefinition(execution));
        if (key != null && !key.hasFailed()) {
            RollupQuery.KeyTest test = new RollupQuery.KeyTest(key, filter.test);
            if (!key.isPartial()) {
                return test;
            }
            int valueCount = countListedValues(filter.test);
            if (valueCount > 0) {
                // An index finds the few rows of any other value.
                return test.findCodes(execution).size() == valueCount ? test : null;
            }
        }
        RollupKey flag = findKey.apply(filter.condition.bindDefinition(execution));
        return flag == null || flag.hasFailed()
                ? null
                : new RollupQuery.KeyTest(flag, new Expression.Column(RollupQuery.createValueSymbol(SqlType.BOOLEAN)));
    }

    /** Returns the most values that {@code test} accepts if it is an equality or an IN list, and otherwise 0. */
    private static int countListedValues(Expression test) {
        return switch (test) {
            case Expression.Comparison(ComparisonOperator operator, Expression left, Expression right)
            when operator == ComparisonOperator.EQUAL
                    && ((isValue(left) && !RowExpression.readsRow(right))
                            || (isValue(right) && !RowExpression.readsRow(left))) -> 1;
            case Expression.InList(Expression operand, List<Expression> items)
            when isValue(operand) && items.stream().noneMatch(RowExpression::readsRow) -> items.size();
            default -> 0;
        };
    }

    private static boolean isValue(Expression expression) {
        return LosslessCasts.stripCasts(expression) instanceof Expression.Column;
    }
}
