package io.wharf.table.parquet;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.wharf.table.encoding.BitPacking;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.encoding.ByteReader;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;

/** The reusable memory in which one thread decompresses and decodes pages. Allocating it takes longer than reading a row. */
final class PageBuffers implements AutoCloseable {
    /** The content is valid until the next read. */
    record Page(PageHeaderFields header, ByteReader content) {}

    private static final int MAX_RETAINED_BYTES = 256 << 10;
    private static final Deque<PageBuffers> IDLE_BUFFERS = new ConcurrentLinkedDeque<>();
    private static final Semaphore IDLE_PERMITS =
            new Semaphore(Runtime.getRuntime().availableProcessors());

    private final PageDecoder decoder = new PageDecoder();
    private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
    private byte[] storedBytes = {};
    private byte[] decompressedBytes = {};

    private PageBuffers() {}

    static PageBuffers acquireBuffers() {
        PageBuffers idle = IDLE_BUFFERS.pollLast();
        if (idle == null) {
            return new PageBuffers();
        }
        IDLE_PERMITS.release();
        return idle;
    }

    @Override
    public void close() {
        if (Math.max(storedBytes.length, decompressedBytes.length) <= MAX_RETAINED_BYTES && IDLE_PERMITS.tryAcquire()) {
            IDLE_BUFFERS.addLast(this);
        } else {
            decompressor.close();
        }
    }

    PageDecoder getDecoder() {
        return decoder;
    }

    Page readPage(ParquetReader.PageSource source, ByteRange range, boolean compressed) {
        int length = range.length();
        storedBytes = ensureCapacity(storedBytes, length);
        source.copyRange(range, storedBytes);
        PageHeaderFields header = PageHeaderFields.parseHeader(storedBytes, range);
        int headerLength = length - header.compressedBytes();
        if (!compressed) {
            return new Page(header, new ByteReader(ByteBuffer.wrap(storedBytes).position(headerLength)));
        }
        int size = header.uncompressedBytes();
        decompressedBytes = ensureCapacity(decompressedBytes, size);
        decompressor.decompressByteArray(decompressedBytes, 0, size, storedBytes, headerLength, length - headerLength);
        return new Page(header, new ByteReader(ByteBuffer.wrap(decompressedBytes)));
    }

    private static byte[] ensureCapacity(byte[] bytes, int length) {
        int capacity = length + BitPacking.PADDING_BYTES;
        return bytes.length >= capacity ? bytes : new byte[capacity + capacity / 8];
    }
}
