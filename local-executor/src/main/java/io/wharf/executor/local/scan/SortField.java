package io.wharf.executor.local.scan;

import io.wharf.data.vector.LongVector;
import io.wharf.sql.plan.Expression;

/** A sort key in terms of the columns of a scanned table. */
public record SortField(Expression expression, boolean descending, boolean nullsFirst) {
    /** Returns a number for the value at {@code index}. A value with a lower number sorts first. */
    public static long computeRank(LongVector values, int index, boolean descending, boolean nullsFirst) {
        if (values.isNull(index)) {
            return nullsFirst ? Long.MIN_VALUE : Long.MAX_VALUE;
        }
        return descending ? ~values.getLong(index) : values.getLong(index);
    }
}
