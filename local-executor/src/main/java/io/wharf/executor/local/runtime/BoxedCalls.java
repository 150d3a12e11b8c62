package io.wharf.executor.local.runtime;

import io.wharf.data.SessionContext;
import io.wharf.data.SqlType;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.function.ScalarImplementation;
import org.jspecify.annotations.Nullable;

/** Applies a function of boxed values to vectors, each of which has one value or one for each row. */
final class BoxedCalls {
    private BoxedCalls() {}

    /** A function that is not volatile is called once for a run of equal arguments, as time buckets of ordered rows are. */
    static ColumnVector applyFunction(
            ScalarImplementation function,
            boolean isVolatile,
            ColumnVector[] operands,
            SqlType resultType,
            int rowCount,
            SessionContext session) {
        int resultSize = isVolatile ? rowCount : 1;
        for (ColumnVector operand : operands) {
            resultSize = Math.max(resultSize, operand.size());
        }
        VectorBuilder builder = new VectorBuilder(resultType, resultSize);
        @Nullable Object[] arguments = new Object[operands.length];
        Object result = null;
        for (int index = 0; index < resultSize; index++) {
            boolean changed = isVolatile || index == 0;
            for (int operandIndex = 0; operandIndex < operands.length; operandIndex++) {
                if (index == 0 || !repeatsPrevious(operands[operandIndex], index)) {
                    arguments[operandIndex] = operands[operandIndex].getValue(index);
                    changed = true;
                }
            }
            result = changed ? function.apply(arguments, session) : result;
            builder.appendValue(result);
        }
        return builder.build();
    }

    /** Equal floats and boxed values can still differ, as 0 and -0 or 1.0 and 1.00 do. */
    private static boolean repeatsPrevious(ColumnVector operand, int index) {
        return operand.size() == 1
                || ((operand instanceof LongVector || operand instanceof BytesVector)
                        && Vectors.areNotDistinct(operand, index, operand, index - 1));
    }
}
