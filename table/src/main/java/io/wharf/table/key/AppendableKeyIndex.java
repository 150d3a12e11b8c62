package io.wharf.table.key;

import io.wharf.data.SqlType;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.VectorBuilder;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntPredicate;

/**
 * The primary keys of rows in memory, as a chained hash table. One thread at a time appends, while any number of threads
 * search earlier {@link Snapshot}s without locks: a chain leads from newer to older positions, and a snapshot skips the
 * positions past its size.
 */
public final class AppendableKeyIndex {
    private static final int MINIMUM_CAPACITY = 16;

    private final VectorBuilder codes;
    private final VectorBuilder strings = new VectorBuilder(SqlType.BYTEA, 0);
    private final int initialCapacity;

    /** For each bucket, the newest position plus one. */
    private AtomicIntegerArray chainHeads = new AtomicIntegerArray(0);

    /** For each position, the next older position in its bucket plus one. */
    private int[] chainLinks = {};

    public AppendableKeyIndex(int expectedSize) {
        codes = new VectorBuilder(SqlType.BIGINT, expectedSize);
        initialCapacity = Math.max(MINIMUM_CAPACITY, expectedSize);
    }

    /** Appends {@code keys} at the next positions, and returns the snapshot of all keys. */
    public Snapshot appendKeys(KeyBatch keys) {
        int firstUnlinkedPosition = codes.size();
        codes.appendRange(new LongVector(SqlType.BIGINT, keys.size(), null, keys.getCodes()), 0, keys.size());
        BytesVector newStrings = keys.getStrings();
        if (newStrings != null) {
            strings.appendRange(newStrings, 0, keys.size());
        }
        int size = codes.size();
        if (size > chainLinks.length) {
            chainLinks = new int[HashCommon.nextPowerOfTwo(Math.max(initialCapacity, size))];
            chainHeads = new AtomicIntegerArray(2 * chainLinks.length);
            firstUnlinkedPosition = 0;
        }
        long[] allCodes = ((LongVector) codes.build()).getValues();
        for (int position = firstUnlinkedPosition; position < size; position++) {
            int bucket = computeBucket(allCodes[position], chainHeads);
            chainLinks[position] = chainHeads.getPlain(bucket);
            chainHeads.setRelease(bucket, position + 1);
        }
        KeyBatch allKeys =
                new KeyBatch(size, allCodes, newStrings == null ? null : (BytesVector) strings.build(), null);
        return new Snapshot(allKeys, size, chainHeads, chainLinks);
    }

    private static int computeBucket(long code, AtomicIntegerArray chainHeads) {
        return (int) HashCommon.mix(code) & (chainHeads.length() - 1);
    }

    /** The keys that had been appended at one time. Thread-safe. */
    public static final class Snapshot {
        private final KeyBatch keys;
        private final int size;
        private final AtomicIntegerArray chainHeads;
        private final int[] chainLinks;

        private Snapshot(KeyBatch keys, int size, AtomicIntegerArray chainHeads, int[] chainLinks) {
            this.keys = keys;
            this.size = size;
            this.chainHeads = chainHeads;
            this.chainLinks = chainLinks;
        }

        public KeyBatch getKeys() {
            return keys;
        }

        /** Returns a snapshot that finds only the first {@code prefixSize} keys. */
        public Snapshot getPrefix(int prefixSize) {
            return new Snapshot(keys, prefixSize, chainHeads, chainLinks);
        }

        /** See {@link KeyIndex#findKeys}. */
        public void findKeys(KeyLookup lookup, int fromRank, int toRank, IntPredicate isDeleted, long firstAddress) {
            long[] searchedCodes = lookup.getKeys().getCodes();
            for (int wordIndex = fromRank / Long.SIZE; wordIndex * Long.SIZE < toRank; wordIndex++) {
                // Empty buckets are excluded without a branch, so that the cache misses overlap.
                long candidates = 0;
                for (long bits = lookup.getPendingBits(wordIndex, fromRank, toRank); bits != 0; bits &= bits - 1) {
                    int bitIndex = Long.numberOfTrailingZeros(bits);
                    long code = searchedCodes[lookup.getKeyIndex(wordIndex * Long.SIZE + bitIndex)];
                    candidates |=
                            (long) Integer.signum(chainHeads.getPlain(computeBucket(code, chainHeads))) << bitIndex;
                }
                for (; candidates != 0; candidates &= candidates - 1) {
                    int rank = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(candidates);
                    int position = findPosition(lookup.getKeys(), lookup.getKeyIndex(rank), isDeleted);
                    if (position >= 0) {
                        lookup.setAddress(rank, firstAddress + position);
                    }
                }
            }
        }

        private int findPosition(KeyBatch searchedKeys, int keyIndex, IntPredicate isDeleted) {
            int position = chainHeads.getAcquire(computeBucket(searchedKeys.getCodes()[keyIndex], chainHeads)) - 1;
            while (position >= 0
                    && !(position < size
                            && keys.hasSameKey(position, searchedKeys, keyIndex)
                            && !isDeleted.test(position))) {
                position = chainLinks[position] - 1;
            }
            return position;
        }
    }
}
