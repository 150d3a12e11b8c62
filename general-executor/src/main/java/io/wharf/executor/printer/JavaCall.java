package io.wharf.executor.printer;

import io.wharf.data.SessionContext;
import io.wharf.data.SqlType;
import io.wharf.data.ValueSizes;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.vector.JsonbMembers;
import io.wharf.sql.plan.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * An expression that DuckDB evaluates by calling back into Java.
 *
 * @param body a tree of calls, constants and parameters; the parameters stand for the arguments
 */
public record JavaCall(Expression.Call body, List<SqlType> argumentTypes) {
    private static final long MAX_RESULT_BYTES = 2 << 20;

    /**
     * Evaluates the body for each row, until the results exceed {@link #MAX_RESULT_BYTES}. The first argument is the column at
     * {@code firstColumnIndex}.
     */
    public ColumnVector evaluateBatch(RowBatch rows, int firstColumnIndex, SessionContext session) {
        ColumnVector vector = tryEvaluateVector(body, rows, firstColumnIndex);
        if (vector != null) {
            return vector;
        }
        IntFunction<@Nullable Object> evaluator = compileExpression(body, rows, firstColumnIndex, session);
        VectorBuilder results = new VectorBuilder(body.type(), rows.rowCount());
        long sizeBytes = 0;
        for (int rowIndex = 0; rowIndex < rows.rowCount() && sizeBytes <= MAX_RESULT_BYTES; rowIndex++) {
            Object value = evaluator.apply(rowIndex);
            sizeBytes += ValueSizes.estimateSizeBytes(value);
            results.appendValue(value);
        }
        return results.build();
    }

    private static IntFunction<@Nullable Object> compileExpression(
            Expression expression, RowBatch rows, int firstColumnIndex, SessionContext session) {
        if (expression instanceof Expression.Constant constant) {
            return _ -> constant.value();
        }
        ColumnVector vector = tryEvaluateVector(expression, rows, firstColumnIndex);
        if (vector != null) {
            return vector::getValue;
        }
        Expression.Call call = (Expression.Call) expression;
        List<IntFunction<@Nullable Object>> operands = new ArrayList<>();
        call.arguments()
                .forEach(argument -> operands.add(compileExpression(argument, rows, firstColumnIndex, session)));
        @Nullable Object[] values = new Object[operands.size()];
        return rowIndex -> {
            for (int index = 0; index < values.length; index++) {
                values[index] = operands.get(index).apply(rowIndex);
            }
            return call.function().applyFunction(values, session);
        };
    }

    /** Returns null unless {@code expression} is an argument or a jsonb member of one, which needs no boxing. */
    private static @Nullable ColumnVector tryEvaluateVector(
            Expression expression, RowBatch rows, int firstColumnIndex) {
        if (expression instanceof Expression.Call(var function, var arguments)
                && JsonbMembers.isAccessor(function)
                && arguments.getLast() instanceof Expression.Constant(var _, String key)
                && tryEvaluateVector(arguments.getFirst(), rows, firstColumnIndex) instanceof BytesVector documents) {
            return JsonbMembers.extractMembers(function, documents, key);
        }
        return expression instanceof Expression.Parameter parameter
                ? rows.getColumn(firstColumnIndex + parameter.index())
                : null;
    }
}
