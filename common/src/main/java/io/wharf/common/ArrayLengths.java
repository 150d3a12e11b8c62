package io.wharf.common;

import io.wharf.common.memory.MemoryPool;

/** Limits growing byte arrays, so that one statement gets an error instead of exhausting the heap, which ends the process. */
public final class ArrayLengths {
    /** A third of the heap, but enough for two values of the maximum size. */
    private static final int MAX_LENGTH =
            Math.clamp(MemoryPool.HEAP.getHeapBytes() / 3, 129 << 20, Integer.MAX_VALUE - 16);

    private ArrayLengths() {}

    /** Returns the allowed length that is nearest to {@code preferredLength}. Throws 53200 if {@code requiredLength} is too large. */
    public static int chooseLength(long requiredLength, long preferredLength) {
        if (requiredLength > MAX_LENGTH) {
            throw new WharfException(SqlState.OUT_OF_MEMORY, "out of memory")
                    .withDetail("A batch of values needs %d bytes, but this node's heap allows %d."
                            .formatted(requiredLength, MAX_LENGTH));
        }
        return Math.clamp(preferredLength, (int) requiredLength, MAX_LENGTH);
    }
}
