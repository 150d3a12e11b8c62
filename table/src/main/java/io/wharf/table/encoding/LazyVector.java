package io.wharf.table.encoding;

import io.wharf.data.vector.ColumnVector;

/** A vector whose size is known before it is decoded. Not thread-safe. */
@FunctionalInterface
public interface LazyVector {
    ColumnVector getVector();

    /** Returns {@link ColumnVector#getSizeBytes} of the vector. */
    default long getSizeBytes() {
        return getVector().getSizeBytes();
    }

    /** Returns the size of the values in the form that {@link #detachVector} keeps. */
    default long getHeapBytes() {
        return getSizeBytes();
    }

    /** Returns an equal vector that does not retain the message from which this one was parsed. */
    default LazyVector detachVector() {
        return this;
    }
}
