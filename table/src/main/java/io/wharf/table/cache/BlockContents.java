package io.wharf.table.cache;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.parquet.ParquetReader;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/** Some verified blocks of one object. One thread at a time uses it. */
final class BlockContents implements ParquetReader.PageSource {
    private final Int2ObjectMap<ByteString> blocksByIndex = new Int2ObjectOpenHashMap<>();

    void addBlock(int index, ByteString content) {
        blocksByIndex.put(index, content);
    }

    @Override
    public void copyRange(ByteRange range, byte[] target) {
        if (copyPresentBlocks(range, ByteBuffer.wrap(target, 0, range.length())) > 0) {
            throw new IllegalArgumentException("the blocks of " + range + " were not read");
        }
    }

    /** The caller must not modify the results, which may share the memory of a block. */
    List<ByteBuffer> readRanges(List<ByteRange> ranges) {
        return List.copyOf(Lists.transform(ranges, this::readRange));
    }

    private ByteBuffer readRange(ByteRange range) {
        int offset = (int) (range.offset() % Blocks.BLOCK_BYTES);
        ByteString block = blocksByIndex.get(Blocks.getIndex(range.offset()));
        if (block != null && offset + range.length() <= block.size()) {
            return block.substring(offset, offset + range.length())
                    .asReadOnlyByteBuffer()
                    .slice()
                    .order(ByteOrder.LITTLE_ENDIAN);
        }
        byte[] content = new byte[range.length()];
        copyRange(range, content);
        return ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Fills {@code target} with {@code range}, except for the absent blocks, and returns their number. */
    @CanIgnoreReturnValue
    int copyPresentBlocks(ByteRange range, ByteBuffer target) {
        int absentCount = 0;
        int endIndex = range.length() == 0 ? 0 : Blocks.countBlocks(range.getEndOffset());
        for (int index = Blocks.getIndex(range.offset()); index < endIndex; index++) {
            ByteString block = blocksByIndex.get(index);
            if (block == null) {
                absentCount++;
            } else {
                Blocks.copyOverlap(
                        block.asReadOnlyByteBuffer().slice(),
                        (long) index * Blocks.BLOCK_BYTES,
                        target,
                        range.offset());
            }
        }
        return absentCount;
    }
}
