package io.wharf.table.cache;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.common.FutureResults;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.proto.ObjectReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;

/** Fetches blocks from their home node or the store, verifies them and caches them. Concurrent callers fetch a block once. Thread-safe. */
final class BlockFetcher {
    /** A longer run is divided into parallel requests. */
    static final int MAX_REQUEST_BLOCK_COUNT = 128;

    /** The blocks of one request share their {@code waiters}. */
    private record RunningFetch(CompletableFuture<ByteString> content, ReadWaiters waiters) {}

    private final ObjectTransfers transfers;
    private final BlockDirectory directory;
    private final HeapBlocks heapBlocks;
    private final LookupBlockWriter lookupWriter;
    private final Map<BlockKey, RunningFetch> runningFetches = new ConcurrentHashMap<>();
    private volatile PeerBlocks peers = PeerBlocks.NONE;

    BlockFetcher(
            ObjectTransfers transfers,
            BlockDirectory directory,
            HeapBlocks heapBlocks,
            LookupBlockWriter lookupWriter) {
        this.transfers = transfers;
        this.directory = directory;
        this.heapBlocks = heapBlocks;
        this.lookupWriter = lookupWriter;
    }

    void setPeers(PeerBlocks peers) {
        this.peers = peers;
    }

    /** Returns {@code contents}, to which it adds {@code blocks} after one round trip. It does not block. It fetches for {@link ReadWaiters#getCurrentWaiter}. */
    CompletableFuture<BlockContents> startFetch(
            ObjectReference object, BlockChecksums checksums, BitSet blocks, ReadKind kind, BlockContents contents) {
        List<CompletableFuture<ByteString>> fetches = new ArrayList<>();
        List<RunningFetch> ownFetches = new ArrayList<>();
        BitSet ownBlocks = new BitSet();
        BooleanSupplier waiter = ReadWaiters.getCurrentWaiter();
        ReadWaiters waiters = new ReadWaiters(waiter);
        for (int index = blocks.nextSetBit(0); index >= 0; index = blocks.nextSetBit(index + 1)) {
            RunningFetch fetch = new RunningFetch(new CompletableFuture<>(), waiters);
            RunningFetch running = runningFetches.merge(
                    new BlockKey(object.getKey(), index),
                    fetch,
                    (earlier, _) -> earlier.waiters.tryAddWaiter(waiter) ? earlier : fetch);
            fetches.add(running.content);
            if (running.equals(fetch)) {
                ownFetches.add(fetch);
                ownBlocks.set(index);
            }
        }
        if (!ownFetches.isEmpty()) {
            var _ = CompletableFuture.completedFuture(ownBlocks)
                    .thenCompose(_ -> requestBlocks(object, checksums, ownBlocks, kind, waiters))
                    .whenComplete((fetched, failure) -> {
                        visitBlocks(
                                ownBlocks,
                                ownFetches,
                                (fetch, index) -> runningFetches.remove(new BlockKey(object.getKey(), index), fetch));
                        for (int rank = 0; rank < ownFetches.size(); rank++) {
                            if (failure == null) {
                                ownFetches.get(rank).content.complete(fetched.get(rank));
                            } else {
                                ownFetches.get(rank).content.completeExceptionally(failure);
                            }
                        }
                    });
        }
        return CompletableFuture.allOf(fetches.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> {
                    visitBlocks(blocks, fetches, (fetch, index) -> contents.addBlock(index, fetch.resultNow()));
                    return contents;
                });
    }

    /** Passes each of {@code values} to {@code visitor}, with the index of the block of the same rank. */
    private static <T> void visitBlocks(BitSet blocks, List<T> values, ObjIntConsumer<T> visitor) {
        int index = -1;
        for (T value : values) {
            index = blocks.nextSetBit(index + 1);
            visitor.accept(value, index);
        }
    }

    private CompletableFuture<List<ByteString>> requestBlocks(
            ObjectReference object, BlockChecksums checksums, BitSet blocks, ReadKind kind, ReadWaiters waiters) {
        List<ByteRange> ranges = Blocks.listRuns(blocks, MAX_REQUEST_BLOCK_COUNT, object.getSizeBytes());
        PeerBlocks.HomeNode home = kind == ReadKind.LOOKUP ? peers.findHomeNode(object.getKey()) : null;
        CompletableFuture<List<ByteString>> fetch = home == null
                ? downloadBlocks(object, checksums, ranges, kind, waiters)
                : CompletableFuture.supplyAsync(
                        ReadStatistics.propagateScope(() -> tryReadFromPeer(home, object, checksums, ranges)
                                .orElseGet(() -> FutureResults.awaitResult(
                                        downloadBlocks(object, checksums, ranges, kind, waiters)))),
                        FetchThreads::startThread);
        return fetch.thenApply(contents -> {
            cacheBlocks(object, blocks, contents, home == null ? kind : ReadKind.REMOTE_LOOKUP);
            return contents;
        });
    }

    private CompletableFuture<List<ByteString>> downloadBlocks(
            ObjectReference object,
            BlockChecksums checksums,
            List<ByteRange> ranges,
            ReadKind kind,
            ReadWaiters waiters) {
        return transfers
                .startDownload(object, ranges, kind, waiters::tryAbandonRead)
                .thenApply(runs -> verifyBlocks(object, checksums, Blocks.selectBlocks(ranges), splitRuns(runs)));
    }

    private Optional<List<ByteString>> tryReadFromPeer(
            PeerBlocks.HomeNode home, ObjectReference object, BlockChecksums checksums, List<ByteRange> ranges) {
        Optional<List<ByteString>> contents = home.tryReadRanges(object, ranges)
                .map(runs -> splitRuns(Lists.transform(runs, UnsafeByteOperations::unsafeWrap)))
                .filter(blocks -> findDamagedBlock(checksums, Blocks.selectBlocks(ranges), blocks) < 0);
        if (contents.isPresent()) {
            transfers
                    .getStatistics()
                    .recordPeerFetch(
                            ranges.stream().mapToLong(ByteRange::length).sum());
        }
        return contents;
    }

    /** A scan reads its blocks from the disk, so it waits for the write. */
    private void cacheBlocks(ObjectReference object, BitSet blocks, List<ByteString> contents, ReadKind kind) {
        if (kind == ReadKind.SCAN) {
            directory.storeRanges(object, Blocks.listRuns(blocks, 1, object.getSizeBytes()), contents, kind);
        } else {
            visitBlocks(
                    blocks,
                    contents,
                    (block, index) -> heapBlocks.offerBlock(new BlockKey(object.getKey(), index), block));
            lookupWriter.offerBlocks(object, blocks, contents, kind);
        }
    }

    private static List<ByteString> splitRuns(List<ByteString> runs) {
        List<ByteString> blocks = new ArrayList<>();
        for (ByteString run : runs) {
            for (int offset = 0; offset < run.size(); offset += Blocks.BLOCK_BYTES) {
                blocks.add(run.substring(offset, Math.min(run.size(), offset + Blocks.BLOCK_BYTES)));
            }
        }
        return blocks;
    }

    private static List<ByteString> verifyBlocks(
            ObjectReference object, BlockChecksums checksums, BitSet blocks, List<ByteString> contents) {
        int index = findDamagedBlock(checksums, blocks, contents);
        if (index >= 0) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED,
                    "object %s has a wrong checksum at offset %d"
                            .formatted(object.getKey(), (long) index * Blocks.BLOCK_BYTES));
        }
        return contents;
    }

    /** Returns -1 if {@code contents} match the checksums of {@code blocks}. */
    private static int findDamagedBlock(BlockChecksums checksums, BitSet blocks, List<ByteString> contents) {
        Iterator<ByteString> content = contents.iterator();
        int index = blocks.nextSetBit(0);
        while (index >= 0 && content.hasNext() && checksums.matchesBlock(index, content.next())) {
            index = blocks.nextSetBit(index + 1);
        }
        return index;
    }
}
