package io.wharf.optimizer.rewrite;

import io.wharf.data.SqlType;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import java.util.List;

/**
 * A lenient condition equals its argument, except that the local executor takes it for TRUE in a batch of rows on which
 * the argument fails. So it can narrow the scans inside a view without revealing the rows that the view removes.
 */
public final class LenientConditions {
    private static final ScalarFunction FUNCTION = new ScalarFunction(
            "true on error",
            List.of(SqlType.BOOLEAN),
            SqlType.BOOLEAN,
            Volatility.IMMUTABLE,
            false,
            "TRUE",
            (_, _) -> true);

    private LenientConditions() {}

    public static Expression wrapCondition(Expression condition) {
        return new Expression.Call(FUNCTION, List.of(condition));
    }

    public static boolean isLenient(Expression condition) {
        return condition instanceof Expression.Call call && call.function().equals(FUNCTION);
    }
}
