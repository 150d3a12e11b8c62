package io.wharf.table;

import com.google.common.math.IntMath;
import io.wharf.data.SqlType;
import io.wharf.data.Values;
import org.jspecify.annotations.Nullable;

/**
 * Bounds on the non-NULL values of one column of a file or of several, deleted rows included. A bound is a boxed value, or null if it
 * is unknown.
 *
 * @param storedType the type with which a file was written; the column may have been widened since. UNKNOWN for several files
 * @param shortDecimalType the 8-byte decimal type that a file stores instead of the 16-byte one of {@code storedType}
 */
public record ColumnStatistics(
        @Nullable Object lowerBound,
        @Nullable Object upperBound,
        int nullCount,
        SqlType storedType,
        @Nullable SqlType shortDecimalType) {
    /** Describes any values. */
    public static final ColumnStatistics UNKNOWN =
            new ColumnStatistics(null, null, Integer.MAX_VALUE, SqlType.UNKNOWN, null);

    /** Returns statistics that cover the values of both. {@code nullCount} saturates. */
    public ColumnStatistics union(ColumnStatistics other) {
        return new ColumnStatistics(
                chooseBound(lowerBound, other.lowerBound, -1),
                chooseBound(upperBound, other.upperBound, 1),
                IntMath.saturatedAdd(nullCount, other.nullCount),
                SqlType.UNKNOWN,
                null);
    }

    private static @Nullable Object chooseBound(@Nullable Object first, @Nullable Object second, int direction) {
        if (first == null || second == null) {
            return null;
        }
        return Integer.signum(Values.compareValues(first, second)) == direction ? first : second;
    }
}
