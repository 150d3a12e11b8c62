package io.wharf.table.cache;

import com.google.protobuf.ByteString;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.proto.ObjectReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Writes the blocks that lookups have fetched to the disk, on its own thread, so that no lookup waits for the file system. Thread-safe. */
final class LookupBlockWriter implements AutoCloseable {
    /** Further blocks are not written. */
    private static final int MAX_QUEUED_BLOCK_COUNT = 1024;

    /** Lookups replace the content of a full cache at most once in this time, since each replaced block costs a write and a hole. */
    private static final long TURNOVER_NANOS = Duration.ofMinutes(2).toNanos();

    private final BlockDirectory directory;
    private final long nanosPerBlock;
    private final Semaphore queuePermits = new Semaphore(MAX_QUEUED_BLOCK_COUNT);
    private final ThreadPoolExecutor writer = new ThreadPoolExecutor(
            0,
            1,
            30,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("block-writer").daemon().factory(),
            (write, _) -> write.run());

    /** The time up to which the turnover is used. Guarded by this. */
    private long usedUntilNanos = Long.MIN_VALUE;

    LookupBlockWriter(BlockDirectory directory) {
        this.directory = directory;
        nanosPerBlock = TURNOVER_NANOS / (1 + directory.getCapacityBytes() / Blocks.BLOCK_BYTES);
    }

    /** Queues those of {@code blocks} that the disk admits. {@code contents} has their bytes, in order. */
    void offerBlocks(ObjectReference object, BitSet blocks, List<ByteString> contents, ReadKind kind) {
        boolean isFull = directory.isFull(Blocks.countBytes(blocks));
        if (isFull && !hasTurnover()) {
            return;
        }
        List<ByteRange> ranges = new ArrayList<>();
        List<ByteString> buffers = new ArrayList<>();
        Iterator<ByteString> content = contents.iterator();
        for (ByteRange range : Blocks.listRuns(blocks, 1, object.getSizeBytes())) {
            ByteString block = content.next();
            if (!isFull || directory.recordMiss(object.getKey(), range, kind)) {
                ranges.add(range);
                buffers.add(block);
            }
        }
        if (ranges.isEmpty() || !queuePermits.tryAcquire(ranges.size())) {
            return;
        }
        consumeTurnover(isFull ? ranges.size() : 0);
        var _ = CompletableFuture.supplyAsync(
                () -> {
                    try {
                        directory.storeRanges(object, ranges, buffers, kind);
                        return true;
                    } finally {
                        queuePermits.release(ranges.size());
                    }
                },
                writer);
    }

    private synchronized boolean hasTurnover() {
        return usedUntilNanos < System.nanoTime();
    }

    private synchronized void consumeTurnover(int blockCount) {
        usedUntilNanos = Math.max(usedUntilNanos, System.nanoTime() - MAX_QUEUED_BLOCK_COUNT * nanosPerBlock)
                + blockCount * nanosPerBlock;
    }

    /** Waits for the blocks that are queued now. */
    void awaitWrites() {
        CompletableFuture.runAsync(() -> {}, writer).join();
    }

    @Override
    public void close() {
        writer.close();
    }
}
