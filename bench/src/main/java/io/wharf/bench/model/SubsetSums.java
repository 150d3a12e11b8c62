package io.wharf.bench.model;

/** Finds a subset with a given sum modulo 2^64, by matching the subsets of the two halves of at most 30 values. */
final class SubsetSums {
    static final int MAX_VALUE_COUNT = 30;
    static final int NOT_FOUND = -1;

    private final int lowCount;
    private final long[] lowSums;
    private final long[] highSums;

    /** A chained hash table of {@code lowSums}. Its entries are masks plus one, and zero ends a chain. */
    private final int[] buckets;

    private final int[] nextEntries;

    SubsetSums(long[] values) {
        lowCount = values.length / 2;
        lowSums = computeSums(values, 0, lowCount);
        highSums = computeSums(values, lowCount, values.length);
        buckets = new int[2 * lowSums.length];
        nextEntries = new int[lowSums.length];
        for (int mask = 0; mask < lowSums.length; mask++) {
            int bucket = computeBucket(lowSums[mask]);
            nextEntries[mask] = buckets[bucket];
            buckets[bucket] = mask + 1;
        }
    }

    /** Returns the bit mask of the indexes of values that add up to {@code sum}, or {@link #NOT_FOUND}. */
    int findSubset(long sum) {
        for (int highMask = 0; highMask < highSums.length; highMask++) {
            long lowSum = sum - highSums[highMask];
            for (int entry = buckets[computeBucket(lowSum)]; entry != 0; entry = nextEntries[entry - 1]) {
                if (lowSums[entry - 1] == lowSum) {
                    return highMask << lowCount | (entry - 1);
                }
            }
        }
        return NOT_FOUND;
    }

    private int computeBucket(long sum) {
        return Long.hashCode(sum) & (buckets.length - 1);
    }

    private static long[] computeSums(long[] values, int start, int end) {
        long[] sums = new long[1 << (end - start)];
        for (int mask = 1; mask < sums.length; mask++) {
            sums[mask] = sums[mask & (mask - 1)] + values[start + Integer.numberOfTrailingZeros(mask)];
        }
        return sums;
    }
}
