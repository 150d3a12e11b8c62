package io.wharf.table.state;

import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.encoding.RowBatchEncoding;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/** The columns of a tail chunk in a mapped file. The file has no name, so its space is free once the chunk is unreachable. Thread-safe. */
final class SpilledRows {
    private static final MemoryAccount RELOADED_ROWS = MemoryPool.HEAP.openAccount(MemoryUse.RELOADED_ROWS);
    private static final Cleaner CLEANER = Cleaner.create();
    private static final RateLimiter COLLECTION_RATE = RateLimiter.create(1);

    private record Column(int offset, int length, long checksum) {}

    private final ByteBuffer mapping;
    private final List<Column> columns = new ArrayList<>();

    /** Writes {@code rows} to a file in {@code directory}, or throws UncheckedIOException. */
    SpilledRows(Path directory, RowBatch rows) {
        try (FileChannel channel = FileChannel.open(
                directory.resolve("tail-" + UUID.randomUUID()),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            for (ColumnVector vector : rows.columns()) {
                ByteString content = RowBatchEncoding.encodeRows(new RowBatch(List.of(vector), rows.rowCount()));
                columns.add(new Column(Math.toIntExact(channel.position()), content.size(), computeChecksum(content)));
                content.writeTo(Channels.newOutputStream(channel));
            }
            mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.position());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Throws 53000 while the columns that were read back fill their share of the heap. */
    static void requireFreeMemory() {
        if (RELOADED_ROWS.getFreeBytes() <= 0 && COLLECTION_RATE.tryAcquire()) {
            // Only a collection releases them, and an idle node has none.
            System.gc();
        }
        RELOADED_ROWS.requireFreeBytes();
    }

    ColumnVector readColumn(int columnIndex, SqlType type) {
        Column column = columns.get(columnIndex);
        ByteString content = ByteString.copyFrom(mapping.slice(column.offset, column.length));
        if (computeChecksum(content) != column.checksum) {
            throw new WharfException(
                            SqlState.DATA_CORRUPTED, "unflushed rows on this node's disk do not match their checksum")
                    .withHint("Restart the node. Storage has the rows.");
        }
        ColumnVector vector =
                RowBatchEncoding.decodeRows(content, List.of(type)).getColumn(0);
        chargeUntilCollected(vector, vector.getSizeBytes());
        return vector;
    }

    /** Runs {@code encoder}, which reads spilled rows, or throws 53000. Calls take turns, so that each sees the charges of the others. */
    static synchronized byte[] encodeWithinShare(Supplier<byte[]> encoder) {
        requireFreeMemory();
        byte[] content = encoder.get();
        chargeUntilCollected(content, content.length);
        return content;
    }

    private static void chargeUntilCollected(Object copy, long sizeBytes) {
        RELOADED_ROWS.addBytes(sizeBytes);
        CLEANER.register(copy, () -> RELOADED_ROWS.addBytes(-sizeBytes));
    }

    private static long computeChecksum(ByteString content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content.asReadOnlyByteBuffer());
        return checksum.getValue();
    }
}
