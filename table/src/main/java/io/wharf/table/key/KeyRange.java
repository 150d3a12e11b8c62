package io.wharf.table.key;

/**
 * Inclusive bounds on the 128-bit prefixes of keys. A prefix is two longs, compared as signed values, high first. The
 * order of prefixes serves only pruning and need not be the SQL order.
 */
public record KeyRange(long lowerHigh, long lowerLow, long upperHigh, long upperLow) {
    public static final KeyRange EMPTY = new KeyRange(Long.MAX_VALUE, Long.MAX_VALUE, Long.MIN_VALUE, Long.MIN_VALUE);
    public static final KeyRange FULL = new KeyRange(Long.MIN_VALUE, Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

    static boolean isLess(long high, long low, long otherHigh, long otherLow) {
        return high < otherHigh || (high == otherHigh && low < otherLow);
    }

    public KeyRange union(KeyRange other) {
        KeyRange lower = isLess(other.lowerHigh, other.lowerLow, lowerHigh, lowerLow) ? other : this;
        KeyRange upper = isLess(upperHigh, upperLow, other.upperHigh, other.upperLow) ? other : this;
        return new KeyRange(lower.lowerHigh, lower.lowerLow, upper.upperHigh, upper.upperLow);
    }

    public boolean overlaps(KeyRange other) {
        return !isLess(upperHigh, upperLow, other.lowerHigh, other.lowerLow)
                && !isLess(other.upperHigh, other.upperLow, lowerHigh, lowerLow);
    }
}
