package io.wharf.executor.local;

import com.google.common.math.LongMath;
import io.wharf.data.DateTimes;
import io.wharf.data.RangeValue;
import io.wharf.data.SqlType;
import io.wharf.optimizer.pruning.ColumnComparison;
import io.wharf.sql.function.FailureRule;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import java.util.List;
import java.util.Objects;

/** Rewrites {@code column <@ range} as two comparisons, which zone maps, summaries and projections serve. */
final class RangeContainment {
    private RangeContainment() {}

    /** Returns conditions that are equivalent to {@code condition} on the rows of {@code scan}. */
    static List<Expression> expandCondition(Plan.TableScan scan, Expression condition) {
        if (!(condition instanceof Expression.Call(var function, List<Expression> arguments))
                || !(function.name().equals("<@") || function.name().equals("@>"))) {
            return List.of(condition);
        }
        List<Expression> operands = function.name().equals("<@") ? arguments : arguments.reversed();
        Expression value = operands.getFirst();
        Expression range = operands.getLast();
        if (range.type().kind().findBoundKind() != value.type().kind()
                || !ColumnComparison.isRowIndependent(scan, range)
                || !Expressions.isRepeatable(condition)) {
            return List.of(condition);
        }
        return List.of(
                new Expression.Comparison(ComparisonOperator.GREATER_OR_EQUAL, value, createBound(range, true)),
                new Expression.Comparison(ComparisonOperator.LESS_OR_EQUAL, value, createBound(range, false)));
    }

    private static Expression createBound(Expression range, boolean isLower) {
        SqlType type = RangeValue.getBoundType(range.type());
        return new Expression.Call(
                new ScalarFunction(
                        isLower ? "wharf_first_element" : "wharf_last_element",
                        List.of(range.type()),
                        type,
                        Volatility.IMMUTABLE,
                        true,
                        null,
                        (arguments, _) -> findElement(
                                RangeValue.decodeRange((byte[]) Objects.requireNonNull(arguments[0])), type, isLower),
                        FailureRule.LEAKPROOF),
                List.of(range));
    }

    /** Returns the lowest or highest value of {@code type} in {@code range}. Without one, the lowest is above the highest. */
    private static long findElement(RangeValue range, SqlType type, boolean isLower) {
        RangeValue.Bound bound = isLower ? range.lower() : range.upper();
        long element = bound.isFinite()
                ? LongMath.saturatedAdd(bound.value(), bound.isAfter() != isLower ? 0 : isLower ? 1 : -1)
                : getExtreme(type, isLower);
        return range.containsValue(element) ? element : getExtreme(type, !isLower);
    }

    private static long getExtreme(SqlType type, boolean isLower) {
        return switch (type.kind()) {
            case INTEGER -> isLower ? Integer.MIN_VALUE : Integer.MAX_VALUE;
            case DATE -> isLower ? -DateTimes.INFINITE_DATE : DateTimes.INFINITE_DATE;
            case BIGINT -> isLower ? Long.MIN_VALUE : Long.MAX_VALUE;
            default -> isLower ? -DateTimes.INFINITE_TIMESTAMP : DateTimes.INFINITE_TIMESTAMP;
        };
    }
}
