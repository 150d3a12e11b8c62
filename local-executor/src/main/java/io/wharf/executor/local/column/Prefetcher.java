package io.wharf.executor.local.column;

import io.wharf.table.encoding.CheckedBuffer;

/**
 * Loads scattered cache lines of mapped columns before they are read. A cache miss takes about 400 ns, but the processor overlaps
 * those of one short loop, which reads of a few values in each of many segments are not. One thread uses it.
 */
public final class Prefetcher {
    /** With fewer segments, there are too few cache misses to overlap. */
    public static final int MIN_SEGMENT_COUNT = 4;

    private static final int CAPACITY = 64;

    private final CheckedBuffer[] buffers = new CheckedBuffer[CAPACITY];
    private final int[] offsets = new int[CAPACITY];
    private int count;

    void addAddress(CheckedBuffer buffer, int offset) {
        buffers[count] = buffer;
        offsets[count++] = offset;
        if (count == CAPACITY) {
            loadAddresses();
        }
    }

    /** Loads the addresses that were added since the last call. */
    public void loadAddresses() {
        CheckedBuffer[] sources = buffers;
        int[] sourceOffsets = offsets;
        int sum = 0;
        for (int index = count - 1; index >= 0; index--) {
            sum += sources[index].prefetchBlock(sourceOffsets[index]);
        }
        // The compiler would remove loads whose result is not stored.
        sourceOffsets[0] = sum;
        count = 0;
    }
}
