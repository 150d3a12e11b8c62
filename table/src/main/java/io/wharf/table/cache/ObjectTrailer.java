package io.wharf.table.cache;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.proto.ObjectReference;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** The end of a large object: a checksum for each block before it, and then the content's own footer. See docs/internals/formats.md. */
public final class ObjectTrailer {
    public static final int BLOCK_BYTES = 16 << 10;

    /** A smaller object is downloaded as quickly as a part of it. */
    public static final int MIN_OBJECT_BYTES = 256 << 10;

    private final ObjectReference object;
    private final ByteBuffer content;

    /** Verifies {@code content}, which is the trailer of {@code object}. */
    ObjectTrailer(ObjectReference object, ByteBuffer content) {
        this.object = object;
        this.content = content.order(ByteOrder.LITTLE_ENDIAN);
        verifyChecksum(content, object.getTrailerCrc32C(), object.getTrailerOffset());
        FormatVersions.checkVersion("object trailer", content.getInt(0), FormatVersions.OBJECT_TRAILER);
    }

    /**
     * Inserts the checksums before the last {@code footerLength} bytes of a large file, and returns the reference to the result.
     * Throws XX001 unless the file has the content of {@code object}.
     */
    public static ObjectReference insertTrailer(ObjectReference object, Path path, int footerLength)
            throws IOException {
        if (object.getSizeBytes() < MIN_OBJECT_BYTES) {
            return object;
        }
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            CRC32C checksum = new CRC32C();
            ObjectTrailer trailer = computeTrailer(object, file, footerLength, checksum);
            byte[] content = new byte[trailer.content.capacity()];
            trailer.content.get(0, content);
            checksum.update(content);
            file.seek(trailer.object.getTrailerOffset());
            file.write(content);
            return trailer.object.toBuilder()
                    .setSizeBytes(trailer.object.getTrailerOffset() + content.length)
                    .setCrc32C((int) checksum.getValue())
                    .build();
        }
    }

    /** Also adds the bytes before the footer to {@code blockChecksum}. */
    private static ObjectTrailer computeTrailer(
            ObjectReference object, RandomAccessFile file, int footerLength, CRC32C blockChecksum) throws IOException {
        long trailerOffset = object.getSizeBytes() - footerLength;
        int blockCount = Math.toIntExact(Math.ceilDiv(trailerOffset, BLOCK_BYTES));
        ByteBuffer trailer = ByteBuffer.allocate(Integer.BYTES * (1 + blockCount) + footerLength)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(FormatVersions.OBJECT_TRAILER);
        CRC32C fileChecksum = new CRC32C();
        byte[] block = new byte[BLOCK_BYTES];
        for (long offset = 0; offset < trailerOffset; offset += BLOCK_BYTES) {
            int length = (int) Math.min(BLOCK_BYTES, trailerOffset - offset);
            file.readFully(block, 0, length);
            trailer.putInt(computeChecksum(ByteBuffer.wrap(block, 0, length)));
            fileChecksum.update(block, 0, length);
            blockChecksum.update(block, 0, length);
        }
        file.readFully(trailer.array(), trailer.arrayOffset() + trailer.position(), footerLength);
        fileChecksum.update(trailer);
        ObjectTransfers.verifyObject(
                object, ObjectTransfers.createReference(object.getKey(), file.length(), fileChecksum));
        return new ObjectTrailer(
                object.toBuilder()
                        .setTrailerOffset(trailerOffset)
                        .setTrailerCrc32C(computeChecksum(trailer.clear()))
                        .build(),
                trailer);
    }

    public static boolean hasTrailer(ObjectReference object) {
        return object.getTrailerOffset() > 0;
    }

    int getBlockChecksum(int index) {
        return content.getInt(Integer.BYTES * (1 + index));
    }

    /** Throws XX001 unless {@code blocks} are the content of {@code range}, which starts at a block boundary. */
    void verifyBlocks(ByteRange range, ByteBuffer blocks) {
        for (int index = 0; index < range.length(); index += BLOCK_BYTES) {
            long offset = range.offset() + index;
            verifyChecksum(
                    blocks.slice(index, Math.min(BLOCK_BYTES, range.length() - index)),
                    getBlockChecksum((int) (offset / BLOCK_BYTES)),
                    offset);
        }
    }

    private void verifyChecksum(ByteBuffer bytes, int expectedChecksum, long offset) {
        int checksum = computeChecksum(bytes);
        if (checksum != expectedChecksum) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED,
                    "object %s has checksum %08x at offset %d, but %08x was expected"
                            .formatted(object.getKey(), checksum, offset, expectedChecksum));
        }
    }

    static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.duplicate());
        return (int) checksum.getValue();
    }
}
