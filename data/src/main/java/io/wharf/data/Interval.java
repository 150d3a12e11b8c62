package io.wharf.data;

/** A PostgreSQL interval. The three fields are independent; {@code equals} compares them one by one. */
public record Interval(int months, int days, long microseconds) {
    /** Returns whether all fields have their minimum or all their maximum, which PostgreSQL reserves for infinity. */
    public boolean encodesInfinity() {
        return (months == Integer.MAX_VALUE && days == Integer.MAX_VALUE && microseconds == Long.MAX_VALUE)
                || (months == Integer.MIN_VALUE && days == Integer.MIN_VALUE && microseconds == Long.MIN_VALUE);
    }
}
