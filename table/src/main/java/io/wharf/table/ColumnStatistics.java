package io.wharf.table;

import org.jspecify.annotations.Nullable;

/**
 * Bounds on the non-NULL values of one column of a file, deleted rows included. A bound is a boxed value, or null if it
 * is unknown.
 */
public record ColumnStatistics(
        @Nullable Object lowerBound, @Nullable Object upperBound, int nullCount) {}
