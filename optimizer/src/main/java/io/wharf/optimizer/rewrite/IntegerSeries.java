package io.wharf.optimizer.rewrite;

import io.wharf.data.TypeKind;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import java.util.OptionalLong;

/** Recognizes the calls of {@code generate_series} that DuckDB streams, without building an array first. */
public final class IntegerSeries {
    private IntegerSeries() {}

    /** Returns the approximate row count of a series with constant integer arguments, or empty for any other function. */
    public static OptionalLong countRows(Plan.TableFunction function) {
        double[] arguments = {0, 0, 1};
        if (!function.name().equals("generate_series")
                || function.arguments().getFirst().type().kind() == TypeKind.NUMERIC) {
            return OptionalLong.empty();
        }
        for (int index = 0; index < function.arguments().size(); index++) {
            if (!(function.arguments().get(index) instanceof Expression.Constant(var _, Long value))) {
                return OptionalLong.empty();
            }
            arguments[index] = value;
        }
        return arguments[2] == 0
                ? OptionalLong.empty()
                : OptionalLong.of((long) Math.max(0, (arguments[1] - arguments[0]) / arguments[2] + 1));
    }
}
