package io.wharf.table.encoding;

import com.google.common.base.Preconditions;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.MappedByteBuffer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Immutable little-endian bytes, in the heap or in a mapped file. The kernel may read a mapped page from the disk again at any
 * time, so each read copies its blocks to the heap, and verifies and uses that copy. Thread-safe.
 */
public final class CheckedBuffer {
    /** One cache line. */
    private static final int BLOCK_BYTES = 64;

    private static final int MAX_PREPARED_BYTES = 128 << 10;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private record Mapping(MappedByteBuffer content, MappedByteBuffer checksums, Supplier<CheckedBuffer> reloader) {}

    /** The bytes from {@link #arrayStartOffset}, unless they are in {@link #mapping}. */
    private final byte[] array;

    private final int arrayStartOffset;
    private final @Nullable Mapping mapping;

    private CheckedBuffer(byte[] array, int arrayStartOffset, @Nullable Mapping mapping) {
        this.array = array;
        this.arrayStartOffset = arrayStartOffset;
        this.mapping = mapping;
    }

    /** Reads {@code content}, which is in the heap, in place. */
    public static CheckedBuffer wrapBuffer(ByteBuffer content) {
        return new CheckedBuffer(content.array(), -content.arrayOffset(), null);
    }

    /**
     * Reads the mapped {@code content}, for which {@code checksums} maps the result of {@link #computeChecksums}.
     *
     * @param reloader is called if a block is damaged. It returns an intact copy of the content, or throws
     */
    public static CheckedBuffer wrapMapping(
            ByteBuffer content, ByteBuffer checksums, Supplier<CheckedBuffer> reloader) {
        Preconditions.checkArgument(
                checksums.capacity() == computeChecksumBytes(content.capacity()),
                "checksums must have one entry for each block of content");
        return new CheckedBuffer(
                new byte[0],
                0,
                new Mapping(
                        (MappedByteBuffer) content,
                        (MappedByteBuffer) checksums.order(ByteOrder.LITTLE_ENDIAN),
                        reloader));
    }

    public static int computeChecksumBytes(int contentBytes) {
        return Math.ceilDiv(contentBytes, BLOCK_BYTES) * Integer.BYTES;
    }

    /** Returns the CRC-32C of each block of {@code content}, which is in the heap. */
    public static ByteBuffer computeChecksums(ByteBuffer content) {
        ByteBuffer checksums =
                ByteBuffer.allocate(computeChecksumBytes(content.capacity())).order(ByteOrder.LITTLE_ENDIAN);
        int endIndex = content.arrayOffset() + content.capacity();
        for (int index = content.arrayOffset(); index < endIndex; index += BLOCK_BYTES) {
            checksums.putInt(computeBlockChecksum(content.array(), index, endIndex));
        }
        return checksums.clear();
    }

    public boolean isMapped() {
        return mapping != null;
    }

    public long getLong(int offset) {
        return mapping == null
                ? (long) LONGS.get(array, offset - arrayStartOffset)
                : (long) LONGS.get(copyBlocks(mapping, offset, Long.BYTES), offset % BLOCK_BYTES);
    }

    public int getInt(int offset) {
        return mapping == null
                ? (int) INTS.get(array, offset - arrayStartOffset)
                : (int) INTS.get(copyBlocks(mapping, offset, Integer.BYTES), offset % BLOCK_BYTES);
    }

    /** Returns a heap buffer with the {@code length} bytes from {@code offset}. */
    public ByteBuffer readRange(int offset, int length) {
        ByteBuffer range = mapping == null
                ? ByteBuffer.wrap(array, offset - arrayStartOffset, length)
                : ByteBuffer.wrap(copyBlocks(mapping, offset, length), offset % BLOCK_BYTES, length);
        return range.slice().order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Copies the {@code length} bytes from {@code offset} to {@code target}, from {@code targetIndex}. */
    public void copyRange(int offset, int length, byte[] target, int targetIndex) {
        if (mapping == null) {
            System.arraycopy(array, offset - arrayStartOffset, target, targetIndex, length);
        } else {
            System.arraycopy(copyBlocks(mapping, offset, length), offset % BLOCK_BYTES, target, targetIndex, length);
        }
    }

    /**
     * Returns a buffer, with the same offsets, for {@code readCount} reads within the {@code length} bytes from {@code offset}. It is
     * a copy if the reads would otherwise verify more blocks than the range has.
     */
    public CheckedBuffer prepareRange(int offset, int length, int readCount) {
        return mapping == null || length > Math.min(MAX_PREPARED_BYTES, (long) readCount * BLOCK_BYTES)
                ? this
                : new CheckedBuffer(copyBlocks(mapping, offset, length), offset & -BLOCK_BYTES, null);
    }

    /** Returns a heap buffer with the same content. */
    public CheckedBuffer copyToHeap() {
        return mapping == null ? this : new CheckedBuffer(copyBlocks(mapping, 0, mapping.content.capacity()), 0, null);
    }

    /** Loads the cache lines that a read at {@code offset} needs. The result is arbitrary. */
    public int prefetchBlock(int offset) {
        return mapping == null
                ? 0
                : mapping.content.get(offset) + mapping.checksums.get(offset / BLOCK_BYTES * Integer.BYTES);
    }

    /** Returns the verified blocks that contain the {@code length} bytes from {@code offset}. */
    private static byte[] copyBlocks(Mapping mapping, int offset, int length) {
        int startOffset = offset & -BLOCK_BYTES;
        int endOffset = Math.min(mapping.content.capacity(), (offset + length + BLOCK_BYTES - 1) & -BLOCK_BYTES);
        byte[] blocks = new byte[endOffset - startOffset];
        mapping.content.get(startOffset, blocks);
        for (int index = 0; index < blocks.length; index += BLOCK_BYTES) {
            int expectedChecksum = mapping.checksums.getInt((startOffset + index) / BLOCK_BYTES * Integer.BYTES);
            if (computeBlockChecksum(blocks, index, blocks.length) != expectedChecksum) {
                mapping.reloader.get().copyRange(startOffset, blocks.length, blocks, 0);
                break;
            }
        }
        return blocks;
    }

    private static int computeBlockChecksum(byte[] bytes, int startIndex, int maxEndIndex) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, startIndex, Math.min(BLOCK_BYTES, maxEndIndex - startIndex));
        return (int) checksum.getValue();
    }
}
