package io.wharf.executor.local.cache;

/** Bounds on the slot values of a LONG column in some rows. If all are NULL, {@code minimum} exceeds {@code maximum}. */
public record Bounds(long minimum, long maximum, boolean hasNull) {
    static final Bounds EMPTY = new Bounds(Long.MAX_VALUE, Long.MIN_VALUE, false);

    Bounds addBounds(Bounds other) {
        return new Bounds(Math.min(minimum, other.minimum), Math.max(maximum, other.maximum), hasNull || other.hasNull);
    }
}
