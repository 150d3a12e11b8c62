package io.wharf.table.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.common.Cancellation;
import io.wharf.common.FutureResults;
import io.wharf.common.MemoryLimiter;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.page.PageReader;
import io.wharf.table.proto.ObjectReference;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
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
 * A node's cache of stored objects, by aligned block, on its disk and, for lookups, in the heap. Every read is verified, and fetches the blocks that are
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
    private final HeapBlocks heapBlocks;
    private final LookupBlockWriter lookupWriter;
    private final BlockFetcher fetcher;
    private final PageCache pages;
    private final SharedLoads<MetadataKey, Object> metadataLoads = new SharedLoads<>();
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
        heapBlocks = new HeapBlocks(capacityBytes);
        directory = new BlockDirectory(path, capacityBytes, heapBlocks::getSizeBytes);
        lookupWriter = new LookupBlockWriter(directory);
        fetcher = new BlockFetcher(transfers, directory, heapBlocks, lookupWriter);
        pages = new PageCache(transfers, directory, heapBlocks);
    }

    public PageReader getPageReader() {
        return pages;
    }

    @Override
    public Supplier<List<ByteBuffer>> startRead(ObjectReference object, List<ByteRange> ranges) {
        Supplier<BlockContents> contents = startLookup(object, ranges, ReadKind.LOOKUP);
        return () -> contents.get().readRanges(ranges);
    }

    @Override
    public <T> Supplier<T> startAfterMetadata(ObjectReference object, Class<?> type, Supplier<Supplier<T>> start) {
        if (findMetadata(object, type) != null) {
            return start.get();
        }
        Supplier<Supplier<T>> started = transfers.startOnOtherThread(start);
        return () -> started.get().get();
    }

    /** Starts the fetch of the missing blocks of {@code ranges}, and returns the cancellable wait for all of their blocks. */
    Supplier<BlockContents> startLookup(ObjectReference object, List<ByteRange> ranges, ReadKind kind) {
        ranges.forEach(range -> checkRange(object, range));
        BitSet missing = Blocks.selectBlocks(ranges);
        transfers.getStatistics().recordRead(Math.min(object.getSizeBytes(), Blocks.countBytes(missing)));
        BlockContents contents = new BlockContents();
        for (int index = missing.nextSetBit(0); index >= 0; index = missing.nextSetBit(index + 1)) {
            byte[] block = heapBlocks.findBlock(new BlockKey(object.getKey(), index));
            if (block != null) {
                contents.addBlock(index, UnsafeByteOperations.unsafeWrap(block));
                missing.clear(index);
            }
        }
        BlockChecksums checksums = loadChecksums(object, kind);
        CachedObject cached = missing.isEmpty() ? null : directory.findObject(object.getKey());
        if (cached != null) {
            missing.andNot(loadFromDisk(cached, checksums, cached.selectCachedBlocks(missing), contents));
        }
        return missing.isEmpty()
                ? () -> contents
                : transfers.startCancellableRead(() -> fetcher.startFetch(object, checksums, missing, kind, contents));
    }

    /** Adds those of {@code blocks} that are intact to {@code contents} and to the heap, and returns them. */
    private BitSet loadFromDisk(CachedObject cached, BlockChecksums checksums, BitSet blocks, BlockContents contents) {
        if (blocks.isEmpty()) {
            return blocks;
        }
        cached.recordUse(blocks, ReadKind.LOOKUP);
        List<ByteRange> ranges = Blocks.listRuns(blocks, 1, cached.getSizeBytes());
        List<ByteBuffer> targets = ranges.stream()
                .map(range -> ByteBuffer.allocate(range.length()))
                .toList();
        BitSet intact = cached.getFile().readRanges(checksums, blocks, ranges, targets);
        intact.xor(blocks);
        for (int rank = 0; rank < ranges.size(); rank++) {
            int index = Blocks.getIndex(ranges.get(rank).offset());
            if (intact.get(index)) {
                ByteString block =
                        UnsafeByteOperations.unsafeWrap(targets.get(rank).array());
                contents.addBlock(index, block);
                heapBlocks.offerBlock(new BlockKey(cached.getKey(), index), block);
            }
        }
        return intact;
    }

    List<ByteBuffer> readRanges(ObjectReference object, List<ByteRange> ranges, ReadKind kind) {
        if (kind != ReadKind.SCAN) {
            return startLookup(object, ranges, kind).get().readRanges(ranges);
        }
        List<ByteBuffer> targets = ranges.stream()
                .map(range -> ByteBuffer.allocate(range.length()).order(ByteOrder.LITTLE_ENDIAN))
                .toList();
        copyRanges(object, ranges, targets);
        return targets;
    }

    @Override
    public List<ByteBuffer> readRangesOnce(ObjectReference object, List<ByteRange> ranges) {
        return readRanges(object, ranges, ReadKind.SCAN);
    }

    @Override
    public <T> T loadMetadata(ObjectReference object, Class<T> type, Supplier<T> loader, ToIntFunction<T> weigher) {
        T cached = findMetadata(object, type);
        if (cached != null) {
            return cached;
        }
        MetadataKey key = new MetadataKey(object.getKey(), type);
        Supplier<Object> load = () -> {
            T value = loader.get();
            metadata.put(key, new Metadata(value, weigher.applyAsInt(value)));
            return value;
        };
        // The cancellation of one statement must not fail the load of another.
        return type.cast(Cancellation.findCurrent() == null ? metadataLoads.loadValue(key, load) : load.get());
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
        return directory.getSizeBytes() + heapBlocks.getSizeBytes();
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
        heapBlocks.evictObjects(Set.of(key));
        CachedObject cached = directory.findObject(key);
        if (cached != null && !directory.isMapped(cached)) {
            directory.evictObject(cached);
        }
    }

    /** Evicts the blocks of a data file that end within its first {@code sizeBytes}, except the first, which has the magic number. */
    public void evictPrefix(ObjectReference object, long sizeBytes) {
        CachedObject cached = directory.findObject(object.getKey());
        if (cached != null && ObjectTrailer.hasTrailer(object) && Blocks.getIndex(sizeBytes) > 1) {
            BitSet blocks = new BitSet();
            blocks.set(1, Blocks.getIndex(sizeBytes));
            directory.evictBlocks(cached, blocks);
        }
    }

    /** Evicts the objects that storage no longer has, so that erased values leave this node's disk. */
    public void evictDeletedObjects() {
        awaitWrites();
        // A key index or Bloom filter that was derived from an object has the object's key and a suffix.
        TreeMap<String, List<String>> cacheKeysByObject = Stream.concat(
                        directory.listKeys().stream(), heapBlocks.listObjectKeys().stream())
                .collect(Collectors.groupingBy(
                        key -> key.replaceFirst("(?s)[#\\[].*", ""), TreeMap::new, Collectors.toList()));
        Set<String> absentKeys = Set.copyOf(transfers.listAbsentKeys(cacheKeysByObject.navigableKeySet()));
        heapBlocks.evictObjects(absentKeys);
        absentKeys.stream()
                .flatMap(objectKey -> cacheKeysByObject.getOrDefault(objectKey, List.of()).stream())
                .flatMap(key -> Stream.ofNullable(directory.findObject(key)))
                .forEach(directory::evictObject);
    }

    @Override
    public void close() {
        lookupWriter.close();
        directory.close();
        heapBlocks.evictAllBlocks();
    }

    /** Waits until the disk has the blocks that it has admitted from earlier lookups. */
    public void awaitWrites() {
        lookupWriter.awaitWrites();
    }

    BlockDirectory getDirectory() {
        return directory;
    }

    /** Returns null unless the result of {@link #loadMetadata} is in the heap. */
    public <T> @Nullable T findMetadata(ObjectReference object, Class<T> type) {
        Metadata entry = metadata.getIfPresent(new MetadataKey(object.getKey(), type));
        return entry == null ? null : type.cast(entry.value);
    }

    /** Like {@link #readRangesOnce}, for one range. */
    byte[] readBytes(ObjectReference object, ByteRange range) {
        byte[] content = new byte[range.length()];
        copyRanges(object, List.of(range), List.of(ByteBuffer.wrap(content)));
        return content;
    }

    /** Fills each of {@code targets}, from index 0 to its limit, with the range of the same index, for a scan. */
    void copyRanges(ObjectReference object, List<ByteRange> ranges, List<ByteBuffer> targets) {
        ranges.forEach(range -> checkRange(object, range));
        BlockChecksums checksums = loadChecksums(object, ReadKind.SCAN);
        BitSet blocks = Blocks.selectBlocks(ranges);
        // The consecutive pages of a scan share blocks, which must not count as hits.
        recordRead(object, blocks, ranges.stream().mapToLong(ByteRange::length).sum(), ReadKind.SCAN);
        CachedObject cached = directory.findObject(object.getKey());
        BitSet missing = cached == null
                ? blocks
                : cached.getFile().readRanges(checksums, cached.selectCachedBlocks(blocks), ranges, targets);
        if (missing.isEmpty()) {
            return;
        }
        BlockContents contents = transfers
                .startCancellableRead(
                        () -> fetcher.startFetch(object, checksums, missing, ReadKind.SCAN, new BlockContents()))
                .get();
        for (int index = 0; index < ranges.size(); index++) {
            contents.copyPresentBlocks(ranges.get(index), targets.get(index));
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
     * evict each other, and skips or aborts its requests once {@code isAbandoned} is true.
     */
    CompletableFuture<Void> prefetchRanges(
            ObjectReference object, List<ByteRange> ranges, BooleanSupplier isAbandoned) {
        BitSet missing = selectMissingBlocks(object, ranges);
        if (Blocks.countBytes(missing) > directory.getWindowCapacityBytes()) {
            return CompletableFuture.completedFuture(null);
        }
        Executor threads = ReadStatistics.wrapExecutor(FetchThreads::startThread);
        return CompletableFuture.allOf(
                Lists.partition(
                                Blocks.listRuns(missing, 1, object.getSizeBytes()),
                                BlockFetcher.MAX_REQUEST_BLOCK_COUNT)
                        .stream()
                        .map(batch -> CompletableFuture.supplyAsync(
                                () -> ReadWaiters.runForWaiter(
                                        isAbandoned, () -> prefetchBatch(object, batch, isAbandoned)),
                                threads))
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
                : transfers.readCancellably(() -> cacheResult.apply(() -> fetchChecksums(object, kind)));
    }

    /** Returns false if the batch was abandoned. */
    private boolean prefetchBatch(ObjectReference object, List<ByteRange> blocks, BooleanSupplier isAbandoned) {
        BlockChecksums checksums = loadChecksums(object, ReadKind.SCAN);
        return prefetchMemory.runTask(
                (long) blocks.size() * Blocks.BLOCK_BYTES,
                () -> !isAbandoned.getAsBoolean()
                        && FutureResults.awaitResult(fetcher.startFetch(
                                        object,
                                        checksums,
                                        selectMissingBlocks(object, blocks),
                                        ReadKind.SCAN,
                                        new BlockContents())
                                .thenApply(_ -> true)));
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
            List<ByteString> contents = FutureResults.awaitResult(
                    transfers.startDownload(object, List.of(range), kind, ReadWaiters.getCurrentWaiter()));
            directory.storeRanges(object, List.of(range), contents, readsLargeObject ? ReadKind.SCAN : kind);
            return ByteBuffer.wrap(contents.getFirst().toByteArray());
        });
    }

    static void checkRange(ObjectReference object, ByteRange range) {
        if (range.offset() < 0 || range.getEndOffset() > object.getSizeBytes()) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED,
                    "%d bytes at offset %d are outside of object %s, which has %d bytes"
                            .formatted(range.length(), range.offset(), object.getKey(), object.getSizeBytes()));
        }
    }
}
