package io.wharf.table.cache;

import com.google.common.collect.Maps;
import io.wharf.common.FutureResults;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.proto.ObjectReference;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Fetches blocks from the store, verifies them and caches them. Concurrent callers fetch a block once. Thread-safe. */
final class BlockFetcher {
    /** A longer run is divided into parallel requests. */
    static final int MAX_REQUEST_BLOCK_COUNT = 128;

    private record BlockKey(String objectKey, int index) {}

    private final ObjectTransfers transfers;
    private final BlockDirectory directory;
    private final Map<BlockKey, CompletableFuture<ByteBuffer>> runningFetches = new ConcurrentHashMap<>();

    BlockFetcher(ObjectTransfers transfers, BlockDirectory directory) {
        this.transfers = transfers;
        this.directory = directory;
    }

    /** Returns the content of each of {@code blocks} by its index, after one round trip. The wait is not cancellable. */
    Map<Integer, ByteBuffer> fetchBlocks(
            ObjectReference object, BlockChecksums checksums, BitSet blocks, ReadKind kind) {
        Map<Integer, CompletableFuture<ByteBuffer>> fetches = new HashMap<>();
        Map<Integer, CompletableFuture<ByteBuffer>> ownFetches = new HashMap<>();
        blocks.stream()
                .forEach(index -> fetches.put(
                        index,
                        runningFetches.computeIfAbsent(
                                new BlockKey(object.getKey(), index),
                                _ -> ownFetches.computeIfAbsent(index, _ -> new CompletableFuture<>()))));
        try {
            if (!ownFetches.isEmpty()) {
                runFetches(object, checksums, ownFetches, kind);
            }
        } catch (RuntimeException | Error failure) {
            ownFetches.values().forEach(fetch -> fetch.completeExceptionally(failure));
            throw failure;
        } finally {
            ownFetches.forEach((index, fetch) -> runningFetches.remove(new BlockKey(object.getKey(), index), fetch));
        }
        return new HashMap<>(Maps.transformValues(fetches, FutureResults::awaitResult));
    }

    private void runFetches(
            ObjectReference object,
            BlockChecksums checksums,
            Map<Integer, CompletableFuture<ByteBuffer>> fetches,
            ReadKind kind) {
        BitSet blocks = new BitSet();
        fetches.keySet().forEach(blocks::set);
        List<ByteRange> ranges = Blocks.listRuns(blocks, MAX_REQUEST_BLOCK_COUNT, object.getSizeBytes());
        List<ByteBuffer> contents = transfers.downloadRanges(object, ranges);
        PrimitiveIterator.OfInt blockIndexes = blocks.stream().iterator();
        for (ByteBuffer content : contents) {
            for (int index = 0; index < Blocks.countBlocks(content.limit()); index++) {
                int blockIndex = blockIndexes.nextInt();
                ByteBuffer block = Blocks.sliceBlock(content, index);
                if (!checksums.matchesBlock(blockIndex, block)) {
                    throw new WharfException(
                            SqlState.DATA_CORRUPTED,
                            "object %s has a wrong checksum at offset %d"
                                    .formatted(object.getKey(), (long) blockIndex * Blocks.BLOCK_BYTES));
                }
                Objects.requireNonNull(fetches.get(blockIndex)).complete(block);
            }
        }
        directory.storeRanges(object, ranges, contents, kind);
    }
}
