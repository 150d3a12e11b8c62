package io.wharf.table.run;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.key.BloomFilter;
import io.wharf.table.page.PageChecksums;
import io.wharf.table.proto.IndexPart;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.OptionalLong;

/** The Bloom filter of a part, which saves the leaf reads for absent keys. */
public final class PartFilter {
    /** The filter holds the first {@code fieldCount} fields of each key. */
    public record Settings(int fieldCount, boolean isUnique, int keysPerBlock) {}

    private static final Hasher64 HASHER = Hashing.komihash5_0();

    /** The filter of a part with pages is divided into pages of this many bytes after their checksums. The last may be shorter. */
    static final int PAGE_CONTENT_BYTES = 16 * BloomFilter.BLOCK_BYTES;

    private static final int PAGE_BYTES = PageChecksums.CHECKSUM_BYTES + PAGE_CONTENT_BYTES;

    private final ByteBuffer blocks;

    /** Copies {@code content}, which is the {@link #getStoredRange stored range} of the filter of {@code part}. */
    public PartFilter(IndexPart part, ByteBuffer content) {
        blocks = ByteBuffer.allocate(part.getFilterBytes()).order(ByteOrder.LITTLE_ENDIAN);
        int checksumBytes = part.hasPages() ? PageChecksums.CHECKSUM_BYTES : 0;
        for (int offset = content.position(); blocks.hasRemaining(); offset += checksumBytes + PAGE_CONTENT_BYTES) {
            blocks.put(content.slice(offset + checksumBytes, Math.min(PAGE_CONTENT_BYTES, blocks.remaining())));
        }
    }

    public static ByteRange getStoredRange(IndexPart part) {
        int pageCount = part.hasPages() ? Math.ceilDiv(part.getFilterBytes(), PAGE_CONTENT_BYTES) : 0;
        return new ByteRange(part.getFilterOffset(), part.getFilterBytes() + pageCount * PageChecksums.CHECKSUM_BYTES);
    }

    /** Returns the range of the page that decides on {@code keyHash}. {@code part} has pages. */
    public static ByteRange getPageRange(IndexPart part, long keyHash) {
        int pageIndex = BloomFilter.computeBlockOffset(keyHash, part.getFilterBytes()) / PAGE_CONTENT_BYTES;
        long offset = part.getFilterOffset() + (long) pageIndex * PAGE_BYTES;
        return ByteRange.createRange(
                offset, Math.min(offset + PAGE_BYTES, getStoredRange(part).getEndOffset()));
    }

    /** Like {@link #mayContain(long)}, given the content of the page at {@link #getPageRange}. */
    public static boolean mayContain(IndexPart part, ByteBuffer page, long keyHash) {
        int offset = BloomFilter.computeBlockOffset(keyHash, part.getFilterBytes()) % PAGE_CONTENT_BYTES;
        return BloomFilter.mayContain(
                page.slice(page.position() + offset, BloomFilter.BLOCK_BYTES).order(ByteOrder.LITTLE_ENDIAN), keyHash);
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

    /** Returns the hash under which a filter of {@code fieldCount} fields has all keys of {@code span}, or empty if those differ in the fields. */
    public static OptionalLong findCommonHash(KeySpan span, int fieldCount) {
        byte[] start = span.start();
        byte[] end = span.end();
        int length = start.length > 0 && KeyFields.isFailure(start)
                ? 1
                : KeyFields.skipFields(end, 0, end.length, fieldCount);
        return length < Math.min(end.length, KeyFields.PREFIX_BYTES)
                        && length <= start.length
                        && Arrays.equals(start, 0, length, end, 0, length)
                ? OptionalLong.of(hashKey(start, length))
                : OptionalLong.empty();
    }

    static byte[] encodeFilter(LongList keyHashes, int keysPerBlock) {
        int blockCount = keyHashes.size() / keysPerBlock + 1;
        byte[] filter = new byte[blockCount * BloomFilter.BLOCK_BYTES];
        ByteBuffer buffer = ByteBuffer.wrap(filter).order(ByteOrder.LITTLE_ENDIAN);
        keyHashes.forEach((long hash) -> BloomFilter.addCode(buffer, 0, blockCount, hash));
        return filter;
    }
}
