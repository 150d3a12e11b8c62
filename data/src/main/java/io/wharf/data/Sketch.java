package io.wharf.data;

import io.wharf.data.vector.ColumnVector;

/** A mergeable summary of the values of one group, with a bounded size. Any number of threads may read one that none changes. */
public interface Sketch {
    /** Adds the value at {@code index} of {@code values}, which is not NULL. */
    void addValue(ColumnVector values, int index);

    /** Adds the values of another sketch of the same class, given as its {@link #toByteArray}. */
    void mergeSketch(byte[] serializedSketch);

    byte[] toByteArray();

    int estimateHeapBytes();
}
