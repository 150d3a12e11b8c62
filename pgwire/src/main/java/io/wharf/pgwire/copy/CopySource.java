package io.wharf.pgwire.copy;

import io.wharf.data.format.OutputBuffer;

/** The bytes of COPY input, in chunks that need not end with a row. */
public interface CopySource {
    /** Appends the next chunk to {@code target}, or returns false at the end of the input. */
    boolean readChunk(OutputBuffer target);

    /** Reserves the heap for {@code length} bytes of buffered input, or throws. {@code isAdmitted} tells that the COPY has a bulk permit. */
    default void reserveInput(long length, boolean isAdmitted) {}

    default void releaseInput() {}
}
