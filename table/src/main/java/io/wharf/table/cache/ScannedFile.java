package io.wharf.table.cache;

import io.wharf.table.encoding.ByteRange;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/** A data file as another process reads it: from the node's {@link BlockFile} at {@code cachePath}, which need not exist. */
public record ScannedFile(String cachePath, long sizeBytes) {
    /** Bounds the heap that a miss takes in both processes. */
    private static final int STEP_BYTES = BlockFetcher.MAX_REQUEST_BLOCK_COUNT * Blocks.BLOCK_BYTES;

    /**
     * Fills {@code target} with the verified bytes at {@code offset}, and returns the blocks that were cached. The others come
     * from {@code missReader}, which calls {@link FileScan#readMissingRange}.
     */
    public BitSet readBytes(
            BlockChecksums checksums, long offset, ByteBuffer target, Function<ByteRange, byte[]> missReader) {
        BlockFile file = new BlockFile(Path.of(cachePath));
        BitSet hits = Blocks.selectBlocks(List.of(new ByteRange(offset, target.limit())));
        // Only the node knows whether a block of zeros is a hole.
        BitSet eligible = new BitSet();
        hits.stream().filter(index -> !checksums.matchesHole(index)).forEach(eligible::set);
        long endOffset = offset + target.limit();
        for (long stepOffset = offset; stepOffset < endOffset; ) {
            long stepEndOffset = Math.min(endOffset, stepOffset - stepOffset % Blocks.BLOCK_BYTES + STEP_BYTES);
            BitSet missing =
                    file.readBytes(checksums, eligible, stepOffset, target.slice((int) (stepOffset - offset), (int)
                            (stepEndOffset - stepOffset)));
            if (!missing.isEmpty()) {
                ByteRange blocks = Blocks.getRange(missing.nextSetBit(0), missing.length(), stepEndOffset);
                ByteRange range = ByteRange.createRange(Math.max(stepOffset, blocks.offset()), blocks.getEndOffset());
                target.put((int) (range.offset() - offset), missReader.apply(range), 0, range.length());
                hits.clear(missing.nextSetBit(0), missing.length());
            }
            stepOffset = stepEndOffset;
        }
        return hits;
    }
}
