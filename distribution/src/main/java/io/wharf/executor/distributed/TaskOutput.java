package io.wharf.executor.distributed;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.common.DiskReserve;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.executor.proto.ExchangeBlock;
import io.wharf.executor.proto.OutputSlice;
import io.wharf.executor.proto.PageResponse;
import io.wharf.executor.proto.PartResponse;
import io.wharf.table.encoding.RowBatchEncoding;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The partitioned rows of one task, as blocks with checksums: in the heap while its account has room, and then in a spill file. Thread-safe. */
final class TaskOutput implements AutoCloseable {
    /** A page of a slice consists of the blocks that start in a range of this size. */
    private static final int PAGE_BYTES = 1 << 19;

    /** {@code rows} is null if they are at {@code fileOffset} of the spill file. */
    private record Block(@Nullable ByteString rows, long fileOffset, int sizeBytes, int checksum) {}

    private final MemoryAccount account;
    private final Path spillDirectory;
    private final List<List<Block>> partitions;
    private final long[] rowCounts;
    private final long[] sizesBytes;
    private @Nullable FileChannel spillFile;
    private long heapBytes;
    private boolean closed;

    TaskOutput(int partitionCount, MemoryAccount account, Path spillDirectory) {
        this.account = account;
        this.spillDirectory = spillDirectory;
        this.partitions = Stream.<List<Block>>generate(ArrayList::new)
                .limit(partitionCount)
                .toList();
        this.rowCounts = new long[partitionCount];
        this.sizesBytes = new long[partitionCount];
    }

    static int countPages(OutputSlice slice) {
        return Math.toIntExact(Math.ceilDiv(slice.getSizeBytes(), PAGE_BYTES));
    }

    /** Returns the encoded batches of {@code page}, or throws XX001. */
    static List<ByteString> verifyPage(PageResponse page) {
        for (ExchangeBlock block : page.getBlocksList()) {
            if (computeChecksum(block.getRows()) != block.getChecksum()) {
                throw new WharfException(
                        SqlState.DATA_CORRUPTED,
                        "an exchange block of " + block.getRows().size() + " bytes does not match its checksum");
            }
        }
        return page.getBlocksList().stream().map(ExchangeBlock::getRows).toList();
    }

    int getPartitionCount() {
        return partitions.size();
    }

    /** Stored blocks leave half of the account to the buffers of running tasks. */
    synchronized void addBlock(int partitionIndex, ByteString rows) {
        requireOpen();
        boolean staysInHeap = account.tryAcquireBytes(rows.size(), account.getLimitBytes() / 2);
        heapBytes += staysInHeap ? rows.size() : 0;
        // The copy drops the unused capacity of the encoder's buffer.
        partitions
                .get(partitionIndex)
                .add(
                        staysInHeap
                                ? new Block(
                                        UnsafeByteOperations.unsafeWrap(rows.toByteArray()),
                                        0,
                                        rows.size(),
                                        computeChecksum(rows))
                                : new Block(null, spillRows(rows), rows.size(), computeChecksum(rows)));
        rowCounts[partitionIndex] += RowBatchEncoding.readRowCount(rows);
        sizesBytes[partitionIndex] += rows.size();
    }

    synchronized PartResponse describePartitions() {
        return PartResponse.newBuilder()
                .addAllRowCounts(Longs.asList(rowCounts))
                .addAllSizesBytes(Longs.asList(sizesBytes))
                .build();
    }

    PageResponse readPage(OutputSlice slice, int pageIndex) {
        PageResponse.Builder page = PageResponse.newBuilder();
        for (Block block : listBlocks(slice, pageIndex)) {
            page.addBlocksBuilder()
                    .setRows(block.rows != null ? block.rows : readSpilledRows(block))
                    .setChecksum(block.checksum);
        }
        return page.build();
    }

    @Override
    public synchronized void close() {
        closed = true;
        partitions.forEach(List::clear);
        account.addBytes(-heapBytes);
        heapBytes = 0;
        try (FileChannel _ = spillFile) {
            spillFile = null;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private synchronized List<Block> listBlocks(OutputSlice slice, int pageIndex) {
        requireOpen();
        List<Block> blocks = new ArrayList<>();
        long offset = 0;
        for (Block block : Iterables.concat(partitions.subList(slice.getFirstPartition(), slice.getEndPartition()))) {
            if (offset / PAGE_BYTES == pageIndex) {
                blocks.add(block);
            }
            offset += block.sizeBytes;
        }
        return blocks;
    }

    private long spillRows(ByteString rows) {
        try {
            FileChannel file = openSpillFile();
            if (DiskReserve.measureUnreservedBytes(spillDirectory, 0, Long.MAX_VALUE) < rows.size()) {
                throw new WharfException(
                        SqlState.DISK_FULL,
                        "the disk of " + spillDirectory + " has no space for the rows of an exchange");
            }
            long offset = file.position();
            rows.writeTo(Channels.newOutputStream(file));
            return offset;
        } catch (IOException exception) {
            throw new WharfException(
                    SqlState.DISK_FULL, "cannot write the rows of an exchange to " + spillDirectory, exception);
        }
    }

    private ByteString readSpilledRows(Block block) {
        ByteBuffer buffer = ByteBuffer.allocate(block.sizeBytes);
        try {
            while (buffer.hasRemaining()) {
                if (openSpillFile().read(buffer, block.fileOffset + buffer.position()) < 0) {
                    throw new EOFException("the spill file ends inside the block at offset " + block.fileOffset);
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return UnsafeByteOperations.unsafeWrap(buffer.array());
    }

    private synchronized FileChannel openSpillFile() throws IOException {
        requireOpen();
        if (spillFile == null) {
            spillFile = FileChannel.open(
                    Files.createTempFile(Files.createDirectories(spillDirectory), "exchange-", ""),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        }
        return spillFile;
    }

    private void requireOpen() {
        if (closed) {
            throw new WharfException(SqlState.QUERY_CANCELED, "the output of the task was released");
        }
    }

    private static int computeChecksum(ByteString rows) {
        CRC32C checksum = new CRC32C();
        checksum.update(rows.asReadOnlyByteBuffer());
        return (int) checksum.getValue();
    }
}
