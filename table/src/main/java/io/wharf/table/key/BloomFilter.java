package io.wharf.table.key;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.function.IntToLongFunction;

/**
 * The arithmetic of a key index's blocked Bloom filter. A key sets up to four bits in each of the two words of one block,
 * so a probe reads one cache line, and its masks serve every file.
 */
public final class BloomFilter {
    public static final int BLOCK_BYTES = 2 * Long.BYTES;
    static final int KEYS_PER_BLOCK = 8;
    private static final long SECOND_MASK_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private BloomFilter() {}

    static int computeBlockCount(int keyCount) {
        return keyCount / KEYS_PER_BLOCK + 1;
    }

    /** Adds {@code code} to the filter at {@code filterOffset} of {@code buffer}. */
    public static void addCode(ByteBuffer buffer, int filterOffset, int blockCount, long code) {
        long hash = computeHash(code);
        int offset = filterOffset + computeBlockIndex(hash, blockCount) * BLOCK_BYTES;
        buffer.putLong(offset, buffer.getLong(offset) | computeFirstMask(hash));
        buffer.putLong(offset + Long.BYTES, buffer.getLong(offset + Long.BYTES) | computeSecondMask(hash));
    }

    /** Returns 0 if the filter at {@code filterOffset} of {@code wordsByOffset} may contain the key with {@code hash} and the masks. */
    static long findMissingBits(
            IntToLongFunction wordsByOffset,
            int filterOffset,
            int blockCount,
            long hash,
            long firstMask,
            long secondMask) {
        int offset = filterOffset + computeBlockIndex(hash, blockCount) * BLOCK_BYTES;
        return (firstMask & ~wordsByOffset.applyAsLong(offset))
                | (secondMask & ~wordsByOffset.applyAsLong(offset + Long.BYTES));
    }

    /** Returns whether the filter that fills {@code blocks} may contain {@code code}. */
    public static boolean mayContain(ByteBuffer blocks, long code) {
        long hash = computeHash(code);
        return findMissingBits(
                        blocks::getLong,
                        0,
                        blocks.capacity() / BLOCK_BYTES,
                        hash,
                        computeFirstMask(hash),
                        computeSecondMask(hash))
                == 0;
    }

    /** Returns the offset of the block for {@code code} in a filter of {@code filterBytes}. */
    public static int computeBlockOffset(long code, int filterBytes) {
        return computeBlockIndex(computeHash(code), filterBytes / BLOCK_BYTES) * BLOCK_BYTES;
    }

    static long computeHash(long code) {
        return HashCommon.murmurHash3(code);
    }

    static int computeBlockIndex(long hash, int blockCount) {
        return (int) (((hash >>> 32) * blockCount) >>> 32);
    }

    static long computeFirstMask(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
    }

    static long computeSecondMask(long hash) {
        return computeFirstMask((hash * SECOND_MASK_MULTIPLIER) >>> 40);
    }
}
