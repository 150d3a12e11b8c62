package io.wharf.optimizer.placement;

import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.sql.function.FailureRule;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import java.math.BigDecimal;
import java.util.List;

/** Expressions that discard the errors of their argument. DuckDB spends microseconds on each row that fails. */
public final class ErrorCapture {
    private static final ScalarFunction TRUE_ON_ERROR = new ScalarFunction(
            "true on error",
            List.of(SqlType.BOOLEAN),
            SqlType.BOOLEAN,
            Volatility.IMMUTABLE,
            false,
            "coalesce(TRY({0} IS TRUE), TRUE)",
            (_, _) -> true,
            FailureRule.CAPTURES_ERRORS);

    private ErrorCapture() {}

    /** Returns whether DuckDB can capture the errors of {@code expression}. It cannot if the printed form has a volatile call, as that of some constants does. */
    public static boolean isPrintable(Expression expression) {
        return Expressions.isRepeatable(expression)
                && !Expressions.anyMatch(
                        expression,
                        node -> node instanceof Expression.Constant(var _, BigDecimal number)
                                && number.precision() - number.scale()
                                        > SqlType.MAX_NUMERIC_PRECISION - NumericTypes.MAX_STATIC_SCALE)
                && !Expressions.anyMatch(
                        expression,
                        node -> node instanceof Expression.Constant(var _, Object value)
                                && (value instanceof Interval || value instanceof List));
    }

    /** Returns a condition that is TRUE wherever {@code condition} is TRUE or fails, and possibly for the other rows of a batch in which it fails. */
    public static Expression relaxCondition(Expression condition) {
        return new Expression.Call(TRUE_ON_ERROR, List.of(condition));
    }

    public static boolean isRelaxedCondition(Expression condition) {
        return condition instanceof Expression.Call call && call.function().equals(TRUE_ON_ERROR);
    }

    /** Returns {@code value}, or NULL where that fails. Only DuckDB evaluates the result. */
    public static Expression replaceErrorWithNull(Expression value) {
        return createCall("null on error", "TRY({0})", value, value.type());
    }

    /** Returns the condition that {@code value} fails. Only DuckDB evaluates the result. */
    public static Expression testFailure(Expression value) {
        return createCall("has error", "TRY({0} IS NULL) IS NULL", value, SqlType.BOOLEAN);
    }

    private static Expression createCall(String name, String template, Expression argument, SqlType resultType) {
        return new Expression.Call(
                new ScalarFunction(
                        name,
                        List.of(argument.type()),
                        resultType,
                        Volatility.IMMUTABLE,
                        false,
                        template,
                        null,
                        FailureRule.CAPTURES_ERRORS),
                List.of(argument));
    }
}
