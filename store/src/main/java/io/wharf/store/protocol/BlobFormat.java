package io.wharf.store.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.store.ChecksumOutput;
import io.wharf.store.ObjectStore.Range;
import io.wharf.store.proto.BlobBlocks;
import io.wharf.store.proto.Request;
import io.wharf.store.proto.Value;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The encoding of a blob on the network and on disk: blocks of 16 KiB, each followed by a CRC32C of the blob id, the
 * block index and the block. The writer computes the checksums and the reader verifies them.
 */
public final class BlobFormat {
    public static final int BLOCK_BYTES = 16 << 10;
    public static final int ENCODED_BLOCK_BYTES = BLOCK_BYTES + Integer.BYTES;

    /** A chunk is the unit of transfer and of syncing. With its checksums and headers it fits in 1 MiB. */
    public static final int CHUNK_BLOCK_COUNT = 63;

    /** Content that can be read at any offset, more than once. */
    @FunctionalInterface
    public interface Source {
        /** Fills {@code target} with the content from {@code offset}. */
        void readContent(long offset, ByteBuffer target);
    }

    private BlobFormat() {}

    /** Returns the identity of the blob of {@code value}, with no blocks selected. */
    public static BlobBlocks describeBlob(ByteString key, Value value) {
        return BlobBlocks.newBuilder()
                .setKey(key)
                .setBlobId(value.getBlobId())
                .setSizeBytes(value.getSizeBytes())
                .build();
    }

    public static long countBlocks(long sizeBytes) {
        return Math.ceilDiv(sizeBytes, BLOCK_BYTES);
    }

    /** Returns the chunk of {@code blob} that starts at {@code firstBlock} and ends by {@code endBlock}, without data. */
    public static BlobBlocks selectChunk(BlobBlocks blob, long firstBlock, long endBlock) {
        return blob.toBuilder()
                .setFirstBlock(firstBlock)
                .setBlockCount((int) Math.min(CHUNK_BLOCK_COUNT, endBlock - firstBlock))
                .build();
    }

    /** Returns the blocks that {@code request} reads. The reply has their data in this order. */
    public static List<BlobBlocks> listReadBlocks(Request request) {
        BlobBlocks first = request.getReadBlocks();
        return Stream.concat(
                        Stream.of(first),
                        request.getFurtherBlocksList().stream()
                                .map(further -> selectChunk(
                                        first,
                                        further.getFirstBlock(),
                                        further.getFirstBlock() + further.getBlockCount())))
                .toList();
    }

    /** Returns the number of content bytes in the blocks. */
    public static int getContentLength(BlobBlocks blocks) {
        return (int) Math.min(
                (long) blocks.getBlockCount() * BLOCK_BYTES,
                blocks.getSizeBytes() - blocks.getFirstBlock() * BLOCK_BYTES);
    }

    public static int getEncodedLength(BlobBlocks blocks) {
        return getContentLength(blocks) + blocks.getBlockCount() * Integer.BYTES;
    }

    /** Returns {@code blocks} with their encoded data from {@code source}. */
    public static BlobBlocks encodeBlocks(BlobBlocks blocks, Source source) {
        int contentLength = getContentLength(blocks);
        ByteBuffer data = ByteBuffer.allocate(getEncodedLength(blocks));
        source.readContent(blocks.getFirstBlock() * BLOCK_BYTES, data.slice(0, contentLength));
        // Spreading the blocks from the last one backwards makes room for the checksums in place.
        for (int i = blocks.getBlockCount() - 1; i >= 0; i--) {
            int length = Math.min(BLOCK_BYTES, contentLength - i * BLOCK_BYTES);
            int offset = i * ENCODED_BLOCK_BYTES;
            System.arraycopy(data.array(), i * BLOCK_BYTES, data.array(), offset, length);
            data.putInt(
                    offset + length,
                    computeChecksum(blocks, i, UnsafeByteOperations.unsafeWrap(data.array(), offset, length)));
        }
        return blocks.toBuilder()
                .setData(UnsafeByteOperations.unsafeWrap(data.array()))
                .build();
    }

    /** Returns {@code range} of a blob's content, with one read of its encoded form from {@code encodedBlob}. */
    public static ByteString readUnverifiedRange(Range range, Source encodedBlob) {
        long firstBlock = range.offset() / BLOCK_BYTES;
        int checksumCount = (int) Math.max(0, countBlocks(range.offset() + range.length()) - firstBlock - 1);
        byte[] bytes = new byte[range.length() + checksumCount * Integer.BYTES];
        encodedBlob.readContent(range.offset() + firstBlock * Integer.BYTES, ByteBuffer.wrap(bytes));
        for (int block = 1; block <= checksumCount; block++) {
            int start = (int) ((firstBlock + block) * BLOCK_BYTES - range.offset());
            System.arraycopy(
                    bytes, start + block * Integer.BYTES, bytes, start, Math.min(BLOCK_BYTES, range.length() - start));
        }
        return UnsafeByteOperations.unsafeWrap(bytes, 0, range.length());
    }

    /** Returns whether the data has the expected length and checksums. */
    public static boolean verifyBlocks(BlobBlocks blocks) {
        if (blocks.getData().size() != getEncodedLength(blocks)) {
            return false;
        }
        for (int i = 0; i < blocks.getBlockCount(); i++) {
            ByteString block = sliceBlock(blocks.getData(), i);
            int checksumOffset = i * ENCODED_BLOCK_BYTES + block.size();
            if (blocks.getData()
                            .substring(checksumOffset, checksumOffset + Integer.BYTES)
                            .asReadOnlyByteBuffer()
                            .getInt()
                    != computeChecksum(blocks, i, block)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the content of {@code blocks}, without copying it. */
    public static ByteString sliceContent(BlobBlocks blocks) {
        return ByteString.copyFrom(IntStream.range(0, blocks.getBlockCount())
                .mapToObj(index -> sliceBlock(blocks.getData(), index))
                .toList());
    }

    /** Copies the content of {@code blocks} that lies in {@code target}, whose index 0 is {@code targetOffset} in the blob. */
    public static void decodeBlocks(BlobBlocks blocks, long targetOffset, ByteBuffer target) {
        long contentIndex = blocks.getFirstBlock() * BLOCK_BYTES - targetOffset;
        long start = Math.max(0, contentIndex);
        long end = Math.min(target.limit(), contentIndex + getContentLength(blocks));
        if (start < end) {
            sliceContent(blocks)
                    .substring((int) (start - contentIndex), (int) (end - contentIndex))
                    .copyTo(target.slice((int) start, (int) (end - start)));
        }
    }

    private static ByteString sliceBlock(ByteString data, int index) {
        int offset = index * ENCODED_BLOCK_BYTES;
        return data.substring(offset, Math.min(offset + BLOCK_BYTES, data.size() - Integer.BYTES));
    }

    private static int computeChecksum(BlobBlocks blocks, int index, ByteString block) {
        ByteString blobId = blocks.getBlobId();
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(blobId.size() + Long.BYTES)
                .put(blobId.toByteArray())
                .putLong(blocks.getFirstBlock() + index)
                .array());
        ChecksumOutput.updateChecksum(checksum, block);
        return (int) checksum.getValue();
    }
}
