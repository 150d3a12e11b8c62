package io.wharf.table.key;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import it.unimi.dsi.fastutil.objects.Object2ObjectArrayMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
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

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record FilterResult(int memberCount, long[] bits) {}

    private final KeyBatch keys;
    private final long[] addresses;
    private final int[] keyIndexes;
    private final long[] prefixHighs;
    private final long[] prefixLows;
    private long @Nullable [] bloomProbes;
    private int rankCount;
    private final Map<SharedKeyFilter, FilterResult> filterResults = new Object2ObjectArrayMap<>();

    /** A bit for each rank. A key is pending if both arrays have its bit. */
    private final long[] unfoundBits;

    private long[] candidateBits;

    public KeyLookup(KeyBatch keys) {
        this.keys = keys;
        addresses = new long[keys.size()];
        Arrays.fill(addresses, NOT_FOUND);
        keyIndexes = new int[keys.size()];
        prefixHighs = new long[keys.size()];
        prefixLows = new long[keys.size()];
        for (int index = 0; index < keys.size(); index++) {
            if (!keys.isNull(index)) {
                keyIndexes[rankCount] = index;
                prefixHighs[rankCount++] = keys.getPrefixHigh(index);
            }
        }
        sortByPrefix();
        unfoundBits = new long[Math.ceilDiv(rankCount, Long.SIZE)];
        Arrays.setAll(unfoundBits, wordIndex -> wordIndex < rankCount / Long.SIZE ? -1L : ~(-1L << rankCount));
        candidateBits = unfoundBits;
    }

    private void sortByPrefix() {
        RadixSort.sortPairs(prefixHighs, keyIndexes, rankCount);
        if (keys.getStrings() == null) {
            return;
        }
        for (int rank = 0; rank < rankCount; rank++) {
            prefixLows[rank] = keys.getPrefixLow(keyIndexes[rank]);
        }
        for (int runStart = 0, rank = 1; rank <= rankCount; rank++) {
            if (rank == rankCount || prefixHighs[rank] != prefixHighs[runStart]) {
                RadixSort.sortPairs(prefixLows, keyIndexes, runStart, rank);
                runStart = rank;
            }
        }
    }

    /** Returns the number of ranks: the keys without a NULL. */
    public int getRankCount() {
        return rankCount;
    }

    /** Returns the indexes of the keys that have the ranks in {@code [fromRank, toRank)}. */
    public int[] listKeyIndexes(int fromRank, int toRank) {
        return Arrays.copyOfRange(keyIndexes, fromRank, toRank);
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

    /**
     * Until the next call, only the keys that the shared filter of {@code membership} may contain are pending. Returns false,
     * and excludes no key, if there is no such filter.
     */
    @CanIgnoreReturnValue
    public boolean restrictKeys(@Nullable FilterMembership membership) {
        candidateBits = unfoundBits;
        FilterMembership.Member member = membership == null ? null : membership.findMember();
        if (member == null) {
            return false;
        }
        FilterResult result = filterResults.get(member.filter());
        // A result does not cover the members that joined after it was computed.
        if (result == null || result.memberCount <= member.memberIndex()) {
            result = new FilterResult(member.filter().getMemberCount(), new long[unfoundBits.length]);
            ByteBuffer blocks = member.filter().findBlocks();
            if (blocks == null) {
                return false;
            }
            for (int wordIndex = 0; wordIndex < unfoundBits.length; wordIndex++) {
                result.bits[wordIndex] = probeFilter(
                        blocks::getLong,
                        0,
                        blocks.capacity() / BloomFilter.BLOCK_BYTES,
                        wordIndex,
                        unfoundBits[wordIndex]);
            }
            filterResults.put(member.filter(), result);
        }
        candidateBits = result.bits;
        return true;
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

    /** Returns the number of keys in {@code [fromRank, toRank)} that have not been found. */
    public int countPendingKeys(int fromRank, int toRank) {
        int count = 0;
        for (int wordIndex = fromRank / Long.SIZE; wordIndex * Long.SIZE < toRank; wordIndex++) {
            count += Long.bitCount(getPendingBits(wordIndex, fromRank, toRank));
        }
        return count;
    }

    public boolean hasPendingKey(int fromRank, int toRank) {
        return countPendingKeys(fromRank, toRank) > 0;
    }

    /** Returns the pending keys in {@code [fromRank, toRank)}. Several threads may use the results while no key is found. */
    public ProbeKeys selectKeys(int fromRank, int toRank) {
        var _ = getBloomProbes();
        return new ProbeKeys() {
            @Override
            public long countKeys() {
                return countPendingKeys(fromRank, toRank);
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

    public long getCode(int rank) {
        return keys.getCodes()[keyIndexes[rank]];
    }

    KeyBatch getKeys() {
        return keys;
    }

    int getKeyIndex(int rank) {
        return keyIndexes[rank];
    }

    public boolean isPending(int rank) {
        return getPendingBits(rank / Long.SIZE, rank, rank + 1) != 0;
    }

    /** Returns a bit for each pending rank in {@code [fromRank, toRank)} among the 64 of {@code wordIndex}, which overlap that range. */
    long getPendingBits(int wordIndex, int fromRank, int toRank) {
        long bits = unfoundBits[wordIndex] & candidateBits[wordIndex];
        bits &= wordIndex == fromRank / Long.SIZE ? -1L << fromRank : -1L;
        return wordIndex == toRank / Long.SIZE ? bits & ~(-1L << toRank) : bits;
    }

    /** Returns those {@code bits} of {@code wordIndex} whose keys a Bloom filter may contain. No branch depends on the filter, so the cache misses overlap. */
    long probeFilter(IntToLongFunction wordsByOffset, int filterOffset, int blockCount, int wordIndex, long bits) {
        long[] probes = getBloomProbes();
        long matches = 0;
        for (long remaining = bits; remaining != 0; remaining &= remaining - 1) {
            int bitIndex = Long.numberOfTrailingZeros(remaining);
            int probeIndex = 3 * (wordIndex * Long.SIZE + bitIndex);
            long missingBits = BloomFilter.findMissingBits(
                    wordsByOffset,
                    filterOffset,
                    blockCount,
                    probes[probeIndex],
                    probes[probeIndex + 1],
                    probes[probeIndex + 2]);
            matches |= ((missingBits - 1) & ~missingBits) >>> 63 << bitIndex;
        }
        return matches;
    }

    /** Records that the key of {@code rank} has been found. */
    public void setAddress(int rank, long address) {
        addresses[keyIndexes[rank]] = address;
        unfoundBits[rank / Long.SIZE] &= ~(1L << rank);
    }

    /** Returns three longs for each rank: the Bloom filter hash and its two bit masks. */
    private long[] getBloomProbes() {
        if (bloomProbes == null) {
            bloomProbes = new long[3 * rankCount];
            for (int rank = 0; rank < rankCount; rank++) {
                long hash = BloomFilter.computeHash(keys.getCodes()[keyIndexes[rank]]);
                bloomProbes[3 * rank] = hash;
                bloomProbes[3 * rank + 1] = BloomFilter.computeFirstMask(hash);
                bloomProbes[3 * rank + 2] = BloomFilter.computeSecondMask(hash);
            }
        }
        return bloomProbes;
    }
}
