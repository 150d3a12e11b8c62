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
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Fetches blocks from their home node or the store, verifies them and caches them. Concurrent callers fetch a block once. Thread-safe. */
final class BlockFetcher {
    /** A longer run is divided into parallel requests. */
    static final int MAX_REQUEST_BLOCK_COUNT = 128;

    private record BlockKey(String objectKey, int index) {}

    private final ObjectTransfers transfers;
    private final BlockDirectory directory;
    private final Map<BlockKey, CompletableFuture<ByteBuffer>> runningFetches = new ConcurrentHashMap<>();

    private volatile PeerBlocks peers = PeerBlocks.NONE;

    BlockFetcher(ObjectTransfers transfers, BlockDirectory directory) {
        this.transfers = transfers;
        this.directory = directory;
    }

    void setPeers(PeerBlocks peers) {
        this.peers = peers;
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
        PeerBlocks.HomeNode home = kind == ReadKind.LOOKUP ? peers.findHomeNode(object.getKey()) : null;
        List<ByteBuffer> contents =
                home == null ? null : home.tryReadRanges(object, ranges).orElse(null);
        if (contents != null
                && findDamagedBlock(checksums, splitBlocks(blocks, contents)).isEmpty()) {
            transfers
                    .getStatistics()
                    .recordPeerFetch(
                            ranges.stream().mapToLong(ByteRange::length).sum());
        } else {
            contents = transfers.downloadRanges(object, ranges);
            findDamagedBlock(checksums, splitBlocks(blocks, contents)).ifPresent(index -> {
                throw new WharfException(
                        SqlState.DATA_CORRUPTED,
                        "object %s has a wrong checksum at offset %d"
                                .formatted(object.getKey(), (long) index * Blocks.BLOCK_BYTES));
            });
        }
        splitBlocks(blocks, contents)
                .forEach((index, block) ->
                        Objects.requireNonNull(fetches.get(index)).complete(block));
        cacheRanges(object, ranges, contents, home == null ? kind : ReadKind.REMOTE_LOOKUP);
    }

    private void cacheRanges(ObjectReference object, List<ByteRange> ranges, List<ByteBuffer> contents, ReadKind kind) {
        List<Integer> admitted = IntStream.range(0, ranges.size())
                .filter(index -> directory.admitRange(object.getKey(), ranges.get(index), kind))
                .boxed()
                .toList();
        if (!admitted.isEmpty()) {
            directory.storeRanges(
                    object,
                    admitted.stream().map(ranges::get).toList(),
                    admitted.stream().map(contents::get).toList(),
                    kind);
        }
    }

    /** {@code contents} are the runs of {@code blocks}. */
    private static Map<Integer, ByteBuffer> splitBlocks(BitSet blocks, List<ByteBuffer> contents) {
        Map<Integer, ByteBuffer> blocksByIndex = new HashMap<>();
        PrimitiveIterator.OfInt blockIndexes = blocks.stream().iterator();
        for (ByteBuffer content : contents) {
            for (int index = 0; index < Blocks.countBlocks(content.limit()); index++) {
                blocksByIndex.put(blockIndexes.nextInt(), Blocks.sliceBlock(content, index));
            }
        }
        return blocksByIndex;
    }

    private static Optional<Integer> findDamagedBlock(
            BlockChecksums checksums, Map<Integer, ByteBuffer> blocksByIndex) {
        return blocksByIndex.entrySet().stream()
                .filter(block -> !checksums.matchesBlock(block.getKey(), block.getValue()))
                .map(Map.Entry::getKey)
                .findFirst();
    }
}
