package io.wharf.table.cache;

import com.google.protobuf.ByteString;
import io.wharf.store.ChecksumOutput;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.proto.ObjectReference;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** The CRC-32C of each block of an object, including the blocks of its trailer. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record BlockChecksums(long objectBytes, int[] values) {
    private static final int BLOCKS_PER_READ = 256;
    private static final ByteBuffer ZEROS = ByteBuffer.allocate(Blocks.BLOCK_BYTES);
    private static final int ZERO_BLOCK_CHECKSUM = ObjectTrailer.computeChecksum(ZEROS);

    /** Returns the blocks that {@link #readChecksums} reads: those of the trailer, or all if the object has none. */
    static BitSet selectSourceBlocks(ObjectReference object) {
        BitSet blocks = new BitSet();
        blocks.set(Blocks.getIndex(object.getTrailerOffset()), Blocks.countBlocks(object.getSizeBytes()));
        return blocks;
    }

    /** Throws XX001 if the bytes that {@code reader} returns do not match the checksum in {@code object}. */
    static BlockChecksums readChecksums(ObjectReference object, Function<ByteRange, ByteBuffer> reader) {
        long objectBytes = object.getSizeBytes();
        BlockChecksums checksums = new BlockChecksums(objectBytes, new int[Blocks.countBlocks(objectBytes)]);
        if (!ObjectTrailer.hasTrailer(object)) {
            CRC32C objectChecksum = new CRC32C();
            for (ByteRange range : Blocks.listRuns(selectSourceBlocks(object), BLOCKS_PER_READ, objectBytes)) {
                ByteBuffer content = reader.apply(range);
                checksums.computeValues(range, content);
                objectChecksum.update(content.duplicate());
            }
            ObjectTransfers.verifyObject(
                    object, ObjectTransfers.createReference(object.getKey(), objectBytes, objectChecksum));
            return checksums;
        }
        int firstIndex = Blocks.getIndex(object.getTrailerOffset());
        ByteRange range = Blocks.getRange(firstIndex, checksums.values.length, objectBytes);
        ByteBuffer content = reader.apply(range);
        int prefixLength = (int) (object.getTrailerOffset() - range.offset());
        ObjectTrailer trailer = new ObjectTrailer(object, content.slice(prefixLength, range.length() - prefixLength));
        trailer.verifyBlocks(new ByteRange(range.offset(), prefixLength), content);
        for (int index = 0; index < firstIndex; index++) {
            checksums.values[index] = trailer.getBlockChecksum(index);
        }
        checksums.computeValues(range, content);
        return checksums;
    }

    public int estimateHeapBytes() {
        return values.length * Integer.BYTES;
    }

    boolean matchesBlock(int index, ByteBuffer content) {
        return ObjectTrailer.computeChecksum(content) == values[index];
    }

    boolean matchesBlock(int index, ByteString content) {
        CRC32C checksum = new CRC32C();
        ChecksumOutput.updateChecksum(checksum, content);
        return (int) checksum.getValue() == values[index];
    }

    /** Returns whether a hole in a sparse file would match the checksum of the block. */
    boolean matchesHole(int index) {
        return index < values.length - 1
                ? values[index] == ZERO_BLOCK_CHECKSUM
                : matchesBlock(
                        index,
                        ZEROS.slice(
                                0,
                                Blocks.getRange(index, index + 1, objectBytes).length()));
    }

    private void computeValues(ByteRange range, ByteBuffer content) {
        for (int index = 0; index < Blocks.countBlocks(range.length()); index++) {
            values[Blocks.getIndex(range.offset()) + index] =
                    ObjectTrailer.computeChecksum(Blocks.sliceBlock(content, index));
        }
    }
}
