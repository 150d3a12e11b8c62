package io.wharf.table.key;

import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One search for a batch of keys in many segments. The keys are sorted by prefix, so that the keys within a segment's
 * range are a run of consecutive ranks. A key that has been found is not searched again. Not thread-safe.
 */
public final class KeyLookup {
    /** The address of a key that has not been found. */
    public static final long NOT_FOUND = -1;

    private final KeyBatch keys;
    private final long[] addresses;
    private final int[] keyIndexes;
    private final long[] prefixHighs;
    private final long[] prefixLows;
    private long @Nullable [] bloomProbes;
    private int pendingCount;

    public KeyLookup(KeyBatch keys) {
        this.keys = keys;
        addresses = new long[keys.size()];
        Arrays.fill(addresses, NOT_FOUND);
        keyIndexes = new int[keys.size()];
        prefixHighs = new long[keys.size()];
        prefixLows = new long[keys.size()];
        for (int index = 0; index < keys.size(); index++) {
            if (!keys.isNull(index)) {
                keyIndexes[pendingCount] = index;
                prefixHighs[pendingCount++] = keys.getPrefixHigh(index);
            }
        }
        sortByPrefix();
    }

    private void sortByPrefix() {
        RadixSort.sortPairs(prefixHighs, keyIndexes, pendingCount);
        if (keys.getStrings() == null) {
            return;
        }
        for (int rank = 0; rank < pendingCount; rank++) {
            prefixLows[rank] = keys.getPrefixLow(keyIndexes[rank]);
        }
        for (int runStart = 0, rank = 1; rank <= pendingCount; rank++) {
            if (rank == pendingCount || prefixHighs[rank] != prefixHighs[runStart]) {
                RadixSort.sortPairs(prefixLows, keyIndexes, runStart, rank);
                runStart = rank;
            }
        }
    }

    /** Returns the number of ranks: the keys without a NULL that had not been found at {@link #removeFoundKeys}. */
    public int getRankCount() {
        return pendingCount;
    }

    /** Returns for each key the address at which it was found, or {@link #NOT_FOUND}. */
    public long[] getAddresses() {
        return addresses;
    }

    /** Returns the index of the first key that has been found, or -1. */
    public int findFirstFoundKey() {
        for (int index = 0; index < addresses.length; index++) {
            if (addresses[index] != NOT_FOUND) {
                return index;
            }
        }
        return -1;
    }

    /** Renumbers the ranks without the keys that have been found. */
    public void removeFoundKeys() {
        int keptCount = 0;
        for (int rank = 0; rank < pendingCount; rank++) {
            if (isPending(rank)) {
                keyIndexes[keptCount] = keyIndexes[rank];
                prefixHighs[keptCount] = prefixHighs[rank];
                prefixLows[keptCount++] = prefixLows[rank];
            }
        }
        if (keptCount != pendingCount) {
            pendingCount = keptCount;
            bloomProbes = null;
        }
    }

    /** Returns the first rank in {@code [fromRank, toRank)} whose key is not below {@code range}, or {@code toRank}. */
    public int findFirstRank(KeyRange range, int fromRank, int toRank) {
        int low = fromRank;
        int high = toRank;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (KeyRange.isLess(prefixHighs[middle], prefixLows[middle], range.lowerHigh(), range.lowerLow())) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the first rank in {@code [fromRank, toRank)} whose key is above {@code range}, or {@code toRank}. */
    public int findEndRank(KeyRange range, int fromRank, int toRank) {
        int low = fromRank;
        int high = toRank;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (KeyRange.isLess(range.upperHigh(), range.upperLow(), prefixHighs[middle], prefixLows[middle])) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Returns whether a key in {@code [fromRank, toRank)} has not been found. */
    public boolean hasPendingKey(int fromRank, int toRank) {
        for (int rank = fromRank; rank < toRank; rank++) {
            if (isPending(rank)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the pending keys in {@code [fromRank, toRank)}. Several threads may use the results while no key is found. */
    public ProbeKeys selectKeys(int fromRank, int toRank) {
        var _ = getBloomProbes();
        return new ProbeKeys() {
            @Override
            public long countKeys() {
                return listPendingRanks().count();
            }

            @Override
            public void visitCodes(@Nullable KeyIndex filter, LongConsumer consumer) {
                IntConsumer rankConsumer = rank -> consumer.accept(keys.getCodes()[keyIndexes[rank]]);
                if (filter == null) {
                    listPendingRanks().forEach(rankConsumer);
                } else {
                    filter.visitCandidates(KeyLookup.this, fromRank, toRank, rankConsumer);
                }
            }

            private IntStream listPendingRanks() {
                return IntStream.range(fromRank, toRank).filter(KeyLookup.this::isPending);
            }
        };
    }

    KeyBatch getKeys() {
        return keys;
    }

    int getKeyIndex(int rank) {
        return keyIndexes[rank];
    }

    boolean isPending(int rank) {
        return addresses[keyIndexes[rank]] == NOT_FOUND;
    }

    void setAddress(int rank, long address) {
        addresses[keyIndexes[rank]] = address;
    }

    /** Returns three longs for each rank: the Bloom filter hash and its two bit masks. */
    long[] getBloomProbes() {
        if (bloomProbes == null) {
            bloomProbes = new long[3 * pendingCount];
            for (int rank = 0; rank < pendingCount; rank++) {
                long hash = BloomFilter.computeHash(keys.getCodes()[keyIndexes[rank]]);
                bloomProbes[3 * rank] = hash;
                bloomProbes[3 * rank + 1] = BloomFilter.computeFirstMask(hash);
                bloomProbes[3 * rank + 2] = BloomFilter.computeSecondMask(hash);
            }
        }
        return bloomProbes;
    }
}
