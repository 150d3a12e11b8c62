package io.wharf.executor.local.column;

import io.wharf.data.vector.LongVector;

/** Bounds on the slot values of a LONG column in some rows. If all are NULL, {@code minimum} exceeds {@code maximum}. */
public record Bounds(long minimum, long maximum, boolean hasNull) {
    static final Bounds EMPTY = new Bounds(Long.MAX_VALUE, Long.MIN_VALUE, false);

    Bounds addBounds(Bounds other) {
        return new Bounds(Math.min(minimum, other.minimum), Math.max(maximum, other.maximum), hasNull || other.hasNull);
    }

    public static Bounds computeBounds(LongVector column, int start, int end) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        boolean hasNull = false;
        long[] values = column.getValues();
        boolean[] nulls = column.getNulls();
        for (int position = start; position < end; position++) {
            if (nulls != null && nulls[position]) {
                hasNull = true;
            } else {
                long value = values[position];
                minimum = Math.min(minimum, value);
                maximum = Math.max(maximum, value);
            }
        }
        return new Bounds(minimum, maximum, hasNull);
    }
}
