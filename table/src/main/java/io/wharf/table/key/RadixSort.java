package io.wharf.table.key;

import java.util.Arrays;

/** A least-significant-digit radix sort of signed longs with an int payload, which skips digits that do not vary. */
public final class RadixSort {
    private static final int INSERTION_SORT_LIMIT = 48;
    private static final int LARGE_INPUT_SIZE = 1 << 13;

    private RadixSort() {}

    static void sortPairs(long[] keys, int[] payloads, int size) {
        sortPairs(keys, payloads, 0, size);
    }

    /** Sorts the range {@code [fromIndex, toIndex)} of both arrays by key. The sort is stable. */
    public static void sortPairs(long[] keys, int[] payloads, int fromIndex, int toIndex) {
        int size = toIndex - fromIndex;
        if (size <= INSERTION_SORT_LIMIT) {
            sortByInsertion(keys, payloads, fromIndex, toIndex);
            return;
        }
        long minimum = keys[fromIndex];
        long maximum = minimum;
        boolean sorted = true;
        for (int index = fromIndex + 1; index < toIndex; index++) {
            sorted &= keys[index - 1] <= keys[index];
            minimum = Math.min(minimum, keys[index]);
            maximum = Math.max(maximum, keys[index]);
        }
        if (sorted) {
            return;
        }
        long[] sourceKeys = Arrays.copyOfRange(keys, fromIndex, toIndex);
        int[] sourcePayloads = Arrays.copyOfRange(payloads, fromIndex, toIndex);
        long[] targetKeys = new long[size];
        int[] targetPayloads = new int[size];
        int digitBits = size < LARGE_INPUT_SIZE ? 8 : 11;
        int[] offsets = new int[1 << digitBits];
        int varyingBits = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
        for (int shift = 0; shift < varyingBits; shift += digitBits) {
            computeOffsets(sourceKeys, minimum, shift, offsets);
            for (int index = 0; index < size; index++) {
                int target = offsets[(int) ((sourceKeys[index] - minimum) >>> shift) & (offsets.length - 1)]++;
                targetKeys[target] = sourceKeys[index];
                targetPayloads[target] = sourcePayloads[index];
            }
            long[] freeKeys = sourceKeys;
            int[] freePayloads = sourcePayloads;
            sourceKeys = targetKeys;
            sourcePayloads = targetPayloads;
            targetKeys = freeKeys;
            targetPayloads = freePayloads;
        }
        System.arraycopy(sourceKeys, 0, keys, fromIndex, size);
        System.arraycopy(sourcePayloads, 0, payloads, fromIndex, size);
    }

    private static void computeOffsets(long[] keys, long minimum, int shift, int[] offsets) {
        Arrays.fill(offsets, 0);
        for (long key : keys) {
            offsets[(int) ((key - minimum) >>> shift) & (offsets.length - 1)]++;
        }
        for (int digit = 0, total = 0; digit < offsets.length; digit++) {
            int count = offsets[digit];
            offsets[digit] = total;
            total += count;
        }
    }

    private static void sortByInsertion(long[] keys, int[] payloads, int fromIndex, int toIndex) {
        for (int index = fromIndex + 1; index < toIndex; index++) {
            long key = keys[index];
            int payload = payloads[index];
            int target = index;
            for (; target > fromIndex && keys[target - 1] > key; target--) {
                keys[target] = keys[target - 1];
                payloads[target] = payloads[target - 1];
            }
            keys[target] = key;
            payloads[target] = payload;
        }
    }
}
