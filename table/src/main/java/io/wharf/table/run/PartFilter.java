package io.wharf.table.run;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.wharf.table.key.BloomFilter;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The Bloom filter of a part of a unique index, which saves the leaf reads for absent keys. */
public final class PartFilter {
    /** The filter holds the first {@code fieldCount} fields of each key. */
    public record Settings(int fieldCount, int keysPerBlock) {}

    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private final ByteBuffer blocks;

    /** Copies {@code content}. */
    public PartFilter(ByteBuffer content) {
        blocks = ByteBuffer.allocate(content.remaining())
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(content);
    }

    public int getSizeBytes() {
        return blocks.capacity();
    }

    public boolean mayContain(long keyHash) {
        return BloomFilter.mayContain(blocks, keyHash);
    }

    public static long hashKey(byte[] key, int keyLength) {
        return HASHER.hashBytesToLong(key, 0, keyLength);
    }

    static byte[] encodeFilter(LongList keyHashes, int keysPerBlock) {
        int blockCount = keyHashes.size() / keysPerBlock + 1;
        byte[] filter = new byte[blockCount * BloomFilter.BLOCK_BYTES];
        ByteBuffer buffer = ByteBuffer.wrap(filter).order(ByteOrder.LITTLE_ENDIAN);
        keyHashes.forEach((long hash) -> BloomFilter.addCode(buffer, 0, blockCount, hash));
        return filter;
    }
}
