package io.wharf.table.key;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A Bloom filter of the keys of many segments, its members. One thread adds members, while any number of threads probe. */
final class SharedKeyFilter {
    private static final int CODE_BATCH_SIZE = 256;

    private final int blockCount;

    /** Null after eviction. */
    private volatile @Nullable ByteBuffer blocks;

    /** Written after a member's bits, which it publishes. */
    private volatile int memberCount;

    // Only the adding thread uses these.
    private final int[] blockIndexes = new int[CODE_BATCH_SIZE];
    private final long[] firstWords = new long[CODE_BATCH_SIZE];
    private long distinctKeyCount;

    SharedKeyFilter(int sizeBytes) {
        blockCount = sizeBytes / BloomFilter.BLOCK_BYTES;
        blocks = ByteBuffer.allocateDirect(sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    int getSizeBytes() {
        return blockCount * BloomFilter.BLOCK_BYTES;
    }

    int getMemberCount() {
        return memberCount;
    }

    @Nullable
    ByteBuffer findBlocks() {
        return blocks;
    }

    void releaseBlocks() {
        blocks = null;
    }

    boolean hasCapacity(int keyCount) {
        return distinctKeyCount + keyCount <= (long) blockCount * BloomFilter.KEYS_PER_BLOCK;
    }

    /** Returns the index of the new member. Keys that a flush or compaction has only moved use no more capacity. */
    int addMember(KeyIndex keys) {
        long[] codes = new long[CODE_BATCH_SIZE];
        for (int entry = 0; entry < keys.size(); entry += codes.length) {
            int count = Math.min(codes.length, keys.size() - entry);
            keys.copyCodes(entry, count, codes);
            distinctKeyCount += addCodes(Objects.requireNonNull(blocks), codes, count);
        }
        int memberIndex = memberCount;
        memberCount = memberIndex + 1;
        return memberIndex;
    }

    /** Returns about how many codes are new. A short loop reads their blocks first, so that the cache misses overlap. */
    private int addCodes(ByteBuffer buffer, long[] codes, int count) {
        for (int index = 0; index < count; index++) {
            blockIndexes[index] = BloomFilter.computeBlockIndex(BloomFilter.computeHash(codes[index]), blockCount);
        }
        for (int index = 0; index < count; index++) {
            firstWords[index] = buffer.getLong(blockIndexes[index] * BloomFilter.BLOCK_BYTES);
        }
        int newCount = 0;
        for (int index = 0; index < count; index++) {
            newCount += (BloomFilter.computeFirstMask(BloomFilter.computeHash(codes[index])) & ~firstWords[index]) == 0
                    ? 0
                    : 1;
            BloomFilter.addCode(buffer, 0, blockCount, codes[index]);
        }
        return newCount;
    }
}
