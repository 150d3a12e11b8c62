package io.wharf.executor.local.summary;

import com.google.common.math.LongMath;
import io.wharf.data.vector.LongVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** The slot values of a window column from {@code start} up to {@code end}. The end {@link Long#MAX_VALUE} is inclusive. */
record ValueRange(long start, long end) {
    static final ValueRange ALL = new ValueRange(Long.MIN_VALUE, Long.MAX_VALUE);

    double getLength() {
        return (double) end - start;
    }

    /** Returns how far the bounds of {@code other} are from these. */
    double measureDistance(ValueRange other) {
        return Math.abs((double) LongMath.saturatedSubtract(start, other.start))
                + Math.abs((double) LongMath.saturatedSubtract(end, other.end));
    }

    boolean containsRange(ValueRange other) {
        return start <= other.start && other.end <= end;
    }

    boolean overlapsValues(long minimum, long maximum) {
        return maximum >= start && (minimum < end || end == Long.MAX_VALUE);
    }

    /** Returns the indexes of the {@code values}, none of which is NULL, that are in this range. */
    IntArrayList findIndexes(LongVector values) {
        long[] slots = values.getValues();
        IntArrayList indexes = new IntArrayList();
        for (int index = 0; index < values.size(); index++) {
            if (overlapsValues(slots[index], slots[index])) {
                indexes.add(index);
            }
        }
        return indexes;
    }
}
