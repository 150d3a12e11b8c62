package io.wharf.executor.local.operator;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A set-returning function with few rows. */
public final class SetFunctionOperator implements Operator {
    /** More rows are generated data rather than the axis of a chart, and the general executor streams them. */
    private static final int MAX_ROW_COUNT = 10_000;

    private final Plan.TableFunction plan;
    private final List<Expression> arrays;

    /** {@code arrays} is what {@link #listArrays} returned for {@code plan}. */
    public SetFunctionOperator(Plan.TableFunction plan, List<Expression> arrays) {
        this.plan = plan;
        this.arrays = arrays;
    }

    /** Returns for each column the expression that computes the array of its values, or null if one has no Java form. */
    public static @Nullable List<Expression> listArrays(Plan.TableFunction plan) {
        List<Expression> arrays = plan.listColumnArrays();
        return arrays.stream()
                        .anyMatch(array -> array instanceof Expression.Call call
                                && call.function().implementation() == null)
                ? null
                : arrays;
    }

    @Override
    public Rows execute(Execution execution) {
        List<List<?>> valueLists = new ArrayList<>();
        int rowCount = 0;
        for (Expression array : arrays) {
            valueLists.add(
                    Evaluator.evaluateScalar(array, execution) instanceof List<?> elements ? elements : List.of());
            rowCount = Math.max(rowCount, valueLists.getLast().size());
        }
        if (rowCount > MAX_ROW_COUNT) {
            throw FallbackException.createCostLimit("a function returns too many rows");
        }
        List<ColumnVector> columns = new ArrayList<>();
        for (List<?> values : valueLists) {
            VectorBuilder builder =
                    new VectorBuilder(plan.outputs().get(columns.size()).type(), rowCount);
            values.forEach(builder::appendValue);
            while (builder.size() < rowCount) {
                builder.appendNull();
            }
            columns.add(builder.build());
        }
        execution.chargeRows(rowCount);
        if (plan.withOrdinality()) {
            columns.add(new LongVector(
                    SqlType.BIGINT,
                    rowCount,
                    null,
                    LongStream.rangeClosed(1, rowCount).toArray()));
        }
        return Rows.of(plan.outputs(), new RowBatch(columns, rowCount));
    }
}
