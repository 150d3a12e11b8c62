package io.wharf.data;

/** The physical layout of a column vector. */
public enum VectorKind {
    /** Booleans as 0 or 1, integers, dates, times, timestamps, and the unscaled values of short numerics. */
    LONG,
    DOUBLE,
    /** Strings as UTF-8, bytea, and UUIDs as 16 big-endian bytes. */
    BYTES,
    /** Boxed values: long or unconstrained numerics, intervals and arrays. */
    OBJECT
}
