package io.wharf.table.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import io.wharf.common.MemoryLimiter;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.proto.ObjectReference;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's cache of stored objects, by aligned block, on its disk. Every read is verified, and fetches the blocks that are
 * absent or damaged. Checksums and parsed footers are in the heap. See journal/block-cache.md. Thread-safe.
 */
public final class BlockCache implements ObjectReader, AutoCloseable {
    private static final int METADATA_OVERHEAD_BYTES = 256;

    /** Creates a file and returns its reference. */
    public interface FileCreator {
        ObjectReference createFile(Path path) throws IOException;
    }

    private record MetadataKey(String objectKey, Class<?> type) {}

    private record Metadata(Object value, int sizeBytes) {}

    private final ObjectTransfers transfers;
    private final BlockDirectory directory;
    private final BlockFetcher fetcher;
    private final SharedLoads<String, BlockChecksums> checksumLoads = new SharedLoads<>();
    private final MemoryLimiter prefetchMemory = new MemoryLimiter(MemoryUse.READ_AHEAD);
    private final Cache<MetadataKey, Metadata> metadata = MemoryPool.HEAP.registerCache(
            MemoryUse.OBJECT_METADATA,
            Caffeine.newBuilder()
                    .maximumWeight(MemoryUse.OBJECT_METADATA.getLimitBytes())
                    .weigher((MetadataKey _, Metadata entry) -> METADATA_OVERHEAD_BYTES + entry.sizeBytes)
                    .build());

    /** Keeps the blocks that an earlier process has left in {@code path}. */
    public BlockCache(ObjectTransfers transfers, Path path, long capacityBytes) {
        this.transfers = transfers;
        directory = new BlockDirectory(path, capacityBytes);
        fetcher = new BlockFetcher(transfers, directory);
    }

    @Override
    public List<ByteBuffer> readRanges(ObjectReference object, List<ByteRange> ranges) {
        return readRanges(object, ranges, ReadKind.LOOKUP);
    }

    List<ByteBuffer> readRanges(ObjectReference object, List<ByteRange> ranges, ReadKind kind) {
        List<ByteBuffer> targets = ranges.stream()
                .map(range -> ByteBuffer.allocate(range.length()).order(ByteOrder.LITTLE_ENDIAN))
                .toList();
        copyRanges(object, ranges, targets, kind);
        return targets;
    }

    @Override
    public List<ByteBuffer> readRangesOnce(ObjectReference object, List<ByteRange> ranges) {
        return readRanges(object, ranges, ReadKind.SCAN);
    }

    @Override
    public <T> T loadMetadata(ObjectReference object, Class<T> type, Supplier<T> loader, ToIntFunction<T> weigher) {
        T value = findMetadata(object, type);
        if (value == null) {
            value = loader.get();
            metadata.put(new MetadataKey(object.getKey(), type), new Metadata(value, weigher.applyAsInt(value)));
        }
        return value;
    }

    /** Like {@link #readRanges(ObjectReference, List)}, for a lookup of another node. It asks no further node. */
    public List<ByteBuffer> readRangesForPeer(ObjectReference object, List<ByteRange> ranges) {
        return readRanges(object, ranges, ReadKind.PEER_LOOKUP);
    }

    /** Makes lookups fetch their misses from the home node of each object. */
    public void setPeers(PeerBlocks peers) {
        fetcher.setPeers(peers);
    }

    /** Runs {@code creator} on a temporary file, and then caches that. If the disk is full, it evicts half of the cache and throws 53100. */
    public ObjectReference createObject(FileCreator creator) {
        return directory.runWithTemporaryFile(path -> {
            ObjectReference object = creator.createFile(path);
            directory.adoptFile(object.getKey(), path);
            return object;
        });
    }

    public long getSizeBytes() {
        return directory.getSizeBytes();
    }

    /** Returns null if no block of the object is cached. */
    public @Nullable CachedObject findObject(String key) {
        return directory.findObject(key);
    }

    /** Returns whether all blocks of the object are cached. */
    public boolean isComplete(String key) {
        CachedObject cached = directory.findObject(key);
        return cached != null && cached.isComplete();
    }

    /** Evicts the object, unless it is a mapped key index. */
    public void evictObject(String key) {
        CachedObject cached = directory.findObject(key);
        if (cached != null && !directory.isMapped(cached)) {
            directory.evictObject(cached);
        }
    }

    /** Evicts the objects that storage no longer has, so that erased values leave this node's disk. */
    public void evictDeletedObjects() {
        // A key index or Bloom filter that was derived from an object has the object's key and a suffix.
        TreeMap<String, List<String>> cacheKeysByObject = directory.listKeys().stream()
                .collect(Collectors.groupingBy(
                        key -> key.replaceFirst("(?s)[#\\[].*", ""), TreeMap::new, Collectors.toList()));
        transfers.listAbsentKeys(cacheKeysByObject.navigableKeySet()).stream()
                .flatMap(objectKey -> cacheKeysByObject.getOrDefault(objectKey, List.of()).stream())
                .flatMap(key -> Stream.ofNullable(directory.findObject(key)))
                .forEach(directory::evictObject);
    }

    @Override
    public void close() {
        directory.close();
    }

    BlockDirectory getDirectory() {
        return directory;
    }

    <T> @Nullable T findMetadata(ObjectReference object, Class<T> type) {
        Metadata entry = metadata.getIfPresent(new MetadataKey(object.getKey(), type));
        return entry == null ? null : type.cast(entry.value);
    }

    /** Like {@link #readRangesOnce}, for one range. */
    byte[] readBytes(ObjectReference object, ByteRange range) {
        byte[] content = new byte[range.length()];
        copyRanges(object, List.of(range), List.of(ByteBuffer.wrap(content)), ReadKind.SCAN);
        return content;
    }

    /** Fills each of {@code targets}, from index 0 to its limit, with the range of the same index. */
    void copyRanges(ObjectReference object, List<ByteRange> ranges, List<ByteBuffer> targets, ReadKind kind) {
        ranges.forEach(range -> checkRange(object, range));
        BlockChecksums checksums = loadChecksums(object, kind);
        BitSet blocks = Blocks.selectBlocks(ranges);
        // The consecutive pages of a scan share blocks, which must not count as hits.
        long sizeBytes = kind == ReadKind.SCAN
                ? ranges.stream().mapToLong(ByteRange::length).sum()
                : Blocks.countBytes(blocks);
        recordRead(object, blocks, sizeBytes, kind);
        CachedObject cached = directory.findObject(object.getKey());
        BitSet missing = cached == null
                ? blocks
                : cached.getFile().readRanges(checksums, cached.selectCachedBlocks(blocks), ranges, targets);
        if (missing.isEmpty()) {
            return;
        }
        Map<Integer, ByteBuffer> contents =
                transfers.readCancellably(() -> fetcher.fetchBlocks(object, checksums, missing, kind));
        for (int index = 0; index < ranges.size(); index++) {
            ByteRange range = ranges.get(index);
            for (int block = Blocks.getIndex(range.offset());
                    block < Blocks.countBlocks(range.getEndOffset());
                    block++) {
                ByteBuffer content = contents.get(block);
                if (content != null) {
                    Blocks.copyOverlap(content, (long) block * Blocks.BLOCK_BYTES, targets.get(index), range.offset());
                }
            }
        }
    }

    /** Counts a read of {@code blocks} in the statistics and for eviction. */
    void recordRead(ObjectReference object, BitSet blocks, long sizeBytes, ReadKind kind) {
        transfers.getStatistics().recordRead(Math.min(object.getSizeBytes(), sizeBytes));
        CachedObject cached = directory.findObject(object.getKey());
        if (cached != null) {
            cached.recordUse(blocks, kind);
        }
    }

    /** Returns the blocks of {@code ranges} that are not cached. */
    BitSet selectMissingBlocks(ObjectReference object, List<ByteRange> ranges) {
        BitSet blocks = Blocks.selectBlocks(ranges);
        CachedObject cached = directory.findObject(object.getKey());
        if (cached != null) {
            blocks.andNot(cached.selectCachedBlocks(blocks));
        }
        return blocks;
    }

    /**
     * Fetches the missing blocks of {@code ranges} for a scan, in parallel and in the background. It skips them if they would
     * evict each other, and skips the requests that have not started when {@code isAbandoned} becomes true.
     */
    CompletableFuture<Void> prefetchRanges(
            ObjectReference object, List<ByteRange> ranges, BooleanSupplier isAbandoned) {
        BitSet missing = selectMissingBlocks(object, ranges);
        if (Blocks.countBytes(missing) > directory.getWindowCapacityBytes()) {
            return CompletableFuture.completedFuture(null);
        }
        Executor threads = ReadStatistics.wrapExecutor(Thread::startVirtualThread);
        return CompletableFuture.allOf(
                Lists.partition(
                                Blocks.listRuns(missing, 1, object.getSizeBytes()),
                                BlockFetcher.MAX_REQUEST_BLOCK_COUNT)
                        .stream()
                        .map(batch ->
                                CompletableFuture.supplyAsync(() -> prefetchBatch(object, batch, isAbandoned), threads))
                        .toArray(CompletableFuture<?>[]::new));
    }

    BlockChecksums loadChecksums(ObjectReference object, ReadKind kind) {
        BlockChecksums checksums = findMetadata(object, BlockChecksums.class);
        if (checksums != null) {
            return checksums;
        }
        Function<Supplier<BlockChecksums>, BlockChecksums> cacheResult =
                loader -> loadMetadata(object, BlockChecksums.class, loader, BlockChecksums::estimateHeapBytes);
        BlockChecksums cachedChecksums = readCachedChecksums(object, kind);
        return cachedChecksums != null
                ? cacheResult.apply(() -> cachedChecksums)
                : transfers.readCancellably(() -> checksumLoads.loadValue(
                        object.getKey(), () -> cacheResult.apply(() -> fetchChecksums(object, kind))));
    }

    /** Returns the number of blocks that were still missing. */
    private int prefetchBatch(ObjectReference object, List<ByteRange> blocks, BooleanSupplier isAbandoned) {
        BlockChecksums checksums = loadChecksums(object, ReadKind.SCAN);
        return prefetchMemory.runTask(
                (long) blocks.size() * Blocks.BLOCK_BYTES,
                () -> isAbandoned.getAsBoolean()
                        ? 0
                        : fetcher.fetchBlocks(object, checksums, selectMissingBlocks(object, blocks), ReadKind.SCAN)
                                .size());
    }

    /** Returns null if the blocks that hold the checksums are absent or damaged. */
    private @Nullable BlockChecksums readCachedChecksums(ObjectReference object, ReadKind kind) {
        BitSet blocks = BlockChecksums.selectSourceBlocks(object);
        CachedObject cached = directory.findObject(object.getKey());
        if (cached == null || !cached.selectCachedBlocks(blocks).equals(blocks)) {
            return null;
        }
        cached.recordUse(blocks, kind);
        try {
            return BlockChecksums.readChecksums(object, cached.getFile()::readUnverifiedRange);
        } catch (UncheckedIOException | WharfException _) {
            return null;
        }
    }

    /** The blocks are cached before their verification, which is safe because each read verifies them. */
    private BlockChecksums fetchChecksums(ObjectReference object, ReadKind kind) {
        boolean readsLargeObject =
                !ObjectTrailer.hasTrailer(object) && object.getSizeBytes() >= ObjectTrailer.MIN_OBJECT_BYTES;
        return BlockChecksums.readChecksums(object, range -> {
            List<ByteBuffer> contents = transfers.downloadRanges(object, List.of(range));
            directory.storeRanges(object, List.of(range), contents, readsLargeObject ? ReadKind.SCAN : kind);
            return contents.getFirst();
        });
    }

    private static void checkRange(ObjectReference object, ByteRange range) {
        if (range.offset() < 0 || range.getEndOffset() > object.getSizeBytes()) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED,
                    "%d bytes at offset %d are outside of object %s, which has %d bytes"
                            .formatted(range.length(), range.offset(), object.getKey(), object.getSizeBytes()));
        }
    }
}
