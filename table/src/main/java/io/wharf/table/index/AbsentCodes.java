package io.wharf.table.index;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;

/**
 * The negative cache of one stored key index whose Bloom filter does not fit in the block cache. A commit can look up its keys more
 * than once, and each probe of such an index fetches a block. Thread-safe.
 */
final class AbsentCodes {
    /** 4,096 slots, each with a code and its links. */
    static final int MAX_HEAP_BYTES = 64 << 10;

    private static final int MAX_CODE_COUNT = 3000;

    private final LongLinkedOpenHashSet codes = new LongLinkedOpenHashSet();

    synchronized boolean containsCode(long code) {
        return codes.contains(code);
    }

    synchronized void addCode(long code) {
        if (codes.add(code) && codes.size() > MAX_CODE_COUNT) {
            codes.removeFirstLong();
        }
    }
}
