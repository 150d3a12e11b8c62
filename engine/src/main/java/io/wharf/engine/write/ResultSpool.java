package io.wharf.engine.write;

import com.google.common.hash.Hashing;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.common.DiskErrors;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.encoding.RowBatchEncoding;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A result that is written completely and then read once. The batches after the first few are in an unlinked temporary file. */
final class ResultSpool implements RowStream {
    private static final long MAX_HEAP_BYTES = 256 << 10;

    private record Block(long offset, int sizeBytes, int checksum) {}

    private final Path directory;
    private final List<SqlType> types;
    private final Deque<RowBatch> heapBatches = new ArrayDeque<>(1);
    private final Deque<Block> blocks = new ArrayDeque<>(0);
    private @Nullable FileChannel file;
    private long sizeBytes;

    ResultSpool(Path directory, List<SqlType> types) {
        this.directory = directory;
        this.types = types;
    }

    void addBatch(RowBatch batch) {
        sizeBytes += batch.getSizeBytes();
        if (sizeBytes <= MAX_HEAP_BYTES) {
            heapBatches.add(batch);
            return;
        }
        byte[] bytes = RowBatchEncoding.encodeRows(batch).toByteArray();
        try {
            if (file == null) {
                file = FileChannel.open(
                        Files.createTempFile(directory, "result", ".tmp"),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
            }
            blocks.add(new Block(file.position(), bytes.length, computeChecksum(bytes)));
            Channels.newOutputStream(file).write(bytes);
        } catch (IOException e) {
            throw createIoError(e);
        }
    }

    /** Returns the decoded size of all added batches. */
    long getSizeBytes() {
        return sizeBytes;
    }

    @Override
    public long getBufferedBytes() {
        return heapBatches.stream().mapToLong(RowBatch::getSizeBytes).sum();
    }

    @Override
    public @Nullable RowBatch readBatch() {
        if (!heapBatches.isEmpty() || file == null || blocks.isEmpty()) {
            return heapBatches.poll();
        }
        Block block = blocks.element();
        byte[] bytes = new byte[block.sizeBytes];
        try {
            new DataInputStream(Channels.newInputStream(file.position(block.offset))).readFully(bytes);
        } catch (IOException e) {
            throw createIoError(e);
        }
        if (computeChecksum(bytes) != block.checksum) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED,
                    "a result file in directory %s has a wrong checksum at offset %d"
                            .formatted(directory, block.offset));
        }
        blocks.remove();
        return RowBatchEncoding.decodeRows(UnsafeByteOperations.unsafeWrap(bytes), types);
    }

    @Override
    public void close() {
        heapBatches.clear();
        blocks.clear();
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw createIoError(e);
        }
    }

    private static int computeChecksum(byte[] bytes) {
        return Hashing.crc32c().hashBytes(bytes).asInt();
    }

    private WharfException createIoError(IOException cause) {
        return new WharfException(
                DiskErrors.selectState(cause),
                "could not use a result file in directory %s: %s".formatted(directory, cause.getMessage()),
                cause);
    }
}
