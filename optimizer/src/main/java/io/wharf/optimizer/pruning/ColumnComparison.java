package io.wharf.optimizer.pruning;

import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/** {@code operand operator value}, where {@code value} is the same for all rows of a scan. */
public record ColumnComparison(Expression operand, ComparisonOperator operator, Expression value) {
    /** Returns {@code condition} with its value on the right, or null if it is no such comparison. */
    public static @Nullable ColumnComparison findComparison(Plan.TableScan scan, Expression condition) {
        if (!(condition instanceof Expression.Comparison(var operator, var left, var right))) {
            return null;
        }
        if (isRowIndependent(scan, right)) {
            return new ColumnComparison(left, operator, right);
        }
        return isRowIndependent(scan, left) ? new ColumnComparison(right, operator.reverseOperands(), left) : null;
    }

    public static boolean isRowIndependent(Plan.TableScan scan, Expression value) {
        return value instanceof Expression.Constant
                || (Collections.disjoint(Expressions.getReferencedSymbols(value), scan.outputs())
                        && Expressions.getVolatility(value) != Volatility.VOLATILE);
    }

    /** Returns whether the matching values of {@code operand} are one interval without NULL. */
    public boolean selectsRange() {
        return operator != ComparisonOperator.NOT_EQUAL
                && operator != ComparisonOperator.DISTINCT
                && operator != ComparisonOperator.NOT_DISTINCT;
    }
}
