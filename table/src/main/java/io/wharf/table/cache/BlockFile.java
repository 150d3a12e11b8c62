package io.wharf.table.cache;

import com.google.protobuf.ByteString;
import io.wharf.table.encoding.ByteRange;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.BitSet;
import java.util.List;

/** A sparse file that holds some blocks of an object, each at its own offset. Any process may read it without a lock. */
record BlockFile(Path path) {
    /** A step is verified while it is in the CPU's cache. It also bounds the direct buffer that the JDK keeps for each thread. */
    private static final int STEP_BYTES = 8 * Blocks.BLOCK_BYTES;

    /**
     * Fills {@code target} with the bytes at {@code offset}, except for the returned blocks, which are unreadable, do not match
     * their checksums, or are not {@code eligible}.
     */
    BitSet readBytes(BlockChecksums checksums, BitSet eligible, long offset, ByteBuffer target) {
        return readRanges(checksums, eligible, List.of(new ByteRange(offset, target.limit())), List.of(target));
    }

    /** Like {@link #readBytes}, for each of {@code ranges} and the target of the same index. */
    BitSet readRanges(BlockChecksums checksums, BitSet eligible, List<ByteRange> ranges, List<ByteBuffer> targets) {
        BitSet missing = Blocks.selectBlocks(ranges);
        if (!missing.intersects(eligible)) {
            return missing;
        }
        missing.andNot(eligible);
        try (FileChannel channel = FileChannel.open(path)) {
            for (int index = 0; index < ranges.size(); index++) {
                missing.or(readRange(
                        channel, checksums, eligible, ranges.get(index).offset(), targets.get(index)));
            }
            return missing;
        } catch (IOException _) {
            // The file was evicted, or the disk has failed.
            return Blocks.selectBlocks(ranges);
        }
    }

    /** Returns the blocks that do not match their checksums. */
    private static BitSet readRange(
            FileChannel channel, BlockChecksums checksums, BitSet eligible, long offset, ByteBuffer target)
            throws IOException {
        BitSet missing = new BitSet();
        long endOffset = offset + target.limit();
        for (int start = eligible.nextSetBit(Blocks.getIndex(offset));
                start >= 0 && start < Blocks.countBlocks(endOffset); ) {
            int wholeBlockCount = start < Blocks.countBlocks(offset)
                    ? 0
                    : Math.min(eligible.nextClearBit(start), Blocks.getIndex(endOffset)) - start;
            int blockCount = Math.clamp(wholeBlockCount, 1, STEP_BYTES / Blocks.BLOCK_BYTES);
            ByteRange range = Blocks.getRange(start, start + blockCount, checksums.objectBytes());
            ByteBuffer content = wholeBlockCount == 0
                    ? ByteBuffer.allocate(range.length())
                    : target.slice((int) (range.offset() - offset), range.length());
            readFully(channel, range.offset(), content);
            for (int index = 0; index < blockCount; index++) {
                missing.set(start + index, !checksums.matchesBlock(start + index, Blocks.sliceBlock(content, index)));
            }
            if (wholeBlockCount == 0) {
                Blocks.copyOverlap(content, range.offset(), target, offset);
            }
            start = eligible.nextSetBit(start + blockCount);
        }

        return missing;
    }

    ByteBuffer readUnverifiedRange(ByteRange range) {
        try (FileChannel channel = FileChannel.open(path)) {
            ByteBuffer content = ByteBuffer.allocate(range.length());
            readFully(channel, range.offset(), content);
            return content;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Adjacent ranges share a system call. */
    void writeRanges(List<ByteRange> ranges, List<ByteString> contents) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                OutputStream output = new BufferedOutputStream(
                        Channels.newOutputStream(channel),
                        Math.clamp((long) ranges.size() * Blocks.BLOCK_BYTES, 1, STEP_BYTES))) {
            long endOffset = 0;
            for (int index = 0; index < ranges.size(); index++) {
                ByteRange range = ranges.get(index);
                if (range.offset() != endOffset) {
                    output.flush();
                    channel.position(range.offset());
                }
                contents.get(index).newInput().transferTo(output);
                endOffset = range.getEndOffset();
            }
        }
    }

    private static void readFully(FileChannel channel, long offset, ByteBuffer target) throws IOException {
        for (int count = 0; count < target.limit(); ) {
            int stepCount =
                    channel.read(target.slice(count, Math.min(STEP_BYTES, target.limit() - count)), offset + count);
            if (stepCount < 0) {
                throw new EOFException("the file ends before offset " + (offset + target.limit()));
            }
            count += stepCount;
        }
    }
}
