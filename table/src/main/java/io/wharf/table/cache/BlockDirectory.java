package io.wharf.table.cache;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import io.wharf.common.DiskErrors;
import io.wharf.common.DiskReserve;
import io.wharf.common.WharfException;
import io.wharf.common.WriteBack;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.key.KeyIndex;
import io.wharf.table.proto.ObjectReference;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of the block cache, and their eviction. The blocks of lookups enter the main region, which a clock with usage
 * counts sweeps. Those of scans enter a FIFO window, and leave it for the main region only if that has room. So a scan evicts
 * only blocks that are no longer used, and a repeated scan that exceeds the cache keeps a part of its blocks. Nothing is
 * pinned or synced: a reader treats a block that fails its verification as a miss. Thread-safe.
 */
final class BlockDirectory implements AutoCloseable {
    /** Each index has two memory mappings, and Linux's default limit is 65,530 for a process. */
    private static final int MAX_MAPPED_INDEX_COUNT = 15_000;

    /** The part of a full cache that the window may keep. */
    private static final int WINDOW_DIVISOR = 4;

    /** Key indexes in use are not evicted while they take at most this part of the capacity: commits wait for them. */
    static final double MAX_INDEX_FRACTION = 0.9;

    /** The window yields to mapped indexes, down to this part of the cache. */
    private static final int MIN_WINDOW_DIVISOR = 10;

    private static final long INDEX_USE_NANOS = Duration.ofMinutes(1).toNanos();

    /** While the cache is full, the clock passes each object at least this often. */
    private static final long SWEEP_PERIOD_NANOS = Duration.ofSeconds(30).toNanos();

    /** It exceeds the reserve of the column cache, so that this cache yields first. */
    private static final long MAX_RESERVED_DISK_BYTES = 6L << 30;

    /** With less than this part free, the cache counts as full, since one step of eviction frees many blocks. */
    private static final int FULL_MARGIN_DIVISOR = 8;

    private static final int MIN_SIZE_DIVISOR = 8;
    private static final int MAX_EXCESS_DIVISOR = 32;
    private static final int MAX_HOLE_BLOCK_COUNT = 1 << 16;
    private static final long WRITE_BACK_BYTES = 32 << 20;

    private static final Pattern FILE_NAME_PATTERN = Pattern.compile("(\\d{1,12})\\.(.+)");
    private static final BaseEncoding KEY_ENCODING = BaseEncoding.base64Url().omitPadding();
    private static final int MAX_ENCODED_KEY_LENGTH = 200;
    private static final Logger LOGGER = LoggerFactory.getLogger(BlockDirectory.class);

    interface FileTask<T> {
        T runOnFile(Path path) throws IOException;
    }

    private final Path directory;
    private final long capacityBytes;
    private final LongSupplier heapBlockBytes;
    private final Map<String, CachedObject> objectsByKey = new ConcurrentHashMap<>();
    private final CachedObject.Totals totals = new CachedObject.Totals(new AtomicLong(), new AtomicLong());
    private final MemoryAccount heap = MemoryPool.HEAP.openAccount(MemoryUse.BLOCK_STATES);

    /** The size of the running writes, for which eviction makes room first. */
    private final AtomicLong pendingBytes = new AtomicLong();

    /** It is acquired before the lock of a file, and that before this monitor. */
    private final ReentrantLock evictionLock = new ReentrantLock();

    /** Background fetches hold its read lock, so that none writes after {@link #close}. */
    private final ReentrantReadWriteLock closeLock = new ReentrantReadWriteLock();

    private volatile boolean closed;

    /** The capacity, or less while the disk is nearly full. */
    private volatile long limitBytes;

    /** Written only with this monitor. */
    private volatile long mappedBytes;

    // Guarded by this.
    private final SequencedSet<CachedObject> clock = new LinkedHashSet<>();
    private final SequencedSet<CachedObject> window = new LinkedHashSet<>();
    private final Set<CachedObject> mappedObjects = new LinkedHashSet<>();
    private final Set<Path> dirtyPaths = new LinkedHashSet<>();
    private long dirtyBytes;

    /** The blocks in the heap, whose size {@code heapBlockBytes} returns, count toward {@code capacityBytes}. */
    BlockDirectory(Path directory, long capacityBytes, LongSupplier heapBlockBytes) {
        this.heapBlockBytes = heapBlockBytes;
        this.directory = directory.toAbsolutePath();
        this.capacityBytes = capacityBytes;
        limitBytes = capacityBytes;
        try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
            files.forEach(this::restoreObject);
        } catch (IOException exception) {
            throw convertFailure(exception);
        }
        evictExcess();
    }

    long getCapacityBytes() {
        return capacityBytes;
    }

    long getSizeBytes() {
        return totals.windowBytes().get() + totals.mainBytes().get();
    }

    /** Returns how much a scan can add before it evicts its own blocks. */
    long getWindowCapacityBytes() {
        long maxSizeBytes = getMaxSizeBytes();
        return Math.max(computeMaxWindowBytes(maxSizeBytes), maxSizeBytes - getSizeBytes());
    }

    private long computeMaxWindowBytes(long maxSizeBytes) {
        return Math.clamp(maxSizeBytes - mappedBytes, maxSizeBytes / MIN_WINDOW_DIVISOR, maxSizeBytes / WINDOW_DIVISOR);
    }

    @Nullable
    CachedObject findObject(String key) {
        return objectsByKey.get(key);
    }

    List<String> listKeys() {
        return List.copyOf(objectsByKey.keySet());
    }

    /** The next process deletes the file of a key that is too long for a file name. */
    Path getPath(String key, long sizeBytes) {
        String encodedKey = KEY_ENCODING.encode(key.getBytes(StandardCharsets.UTF_8));
        return directory.resolve(
                encodedKey.length() > MAX_ENCODED_KEY_LENGTH
                        ? Hashing.sha256().hashUnencodedChars(key).toString()
                        : sizeBytes + "." + encodedKey);
    }

    /** Runs {@code task} on an unused path, and then deletes that. If the disk is full, it evicts half of the cache and throws 53100. */
    <T> T runWithTemporaryFile(FileTask<T> task) {
        Path path = directory.resolve(UUID.randomUUID().toString());
        IOException failure;
        try {
            Files.createDirectories(directory);
            return task.runOnFile(path);
        } catch (IOException exception) {
            failure = exception;
        } catch (UncheckedIOException exception) {
            failure = Objects.requireNonNull(exception.getCause());
        } finally {
            deleteFile(path);
        }
        evictIfDiskFull(failure);
        throw convertFailure(failure);
    }

    /** Returns whether {@code sizeBytes} more would soon cause an eviction. */
    boolean isFull(long sizeBytes) {
        return getSizeBytes() + sizeBytes > getMaxSizeBytes() - limitBytes / FULL_MARGIN_DIVISOR;
    }

    private long getMaxSizeBytes() {
        return Math.min(limitBytes, Math.max(capacityBytes / 2, capacityBytes - heapBlockBytes.getAsLong()));
    }

    /** Counts a miss, and returns whether a full cache admits {@code range}. A block that is read once is not worth a write and an eviction. */
    boolean recordMiss(String key, ByteRange range, ReadKind kind) {
        CachedObject object = objectsByKey.get(key);
        return object == null || object.recordMiss(Blocks.selectBlocks(List.of(range)), kind.getAdmissionMissCount());
    }

    /** Writes {@code ranges} of whole blocks. They are not cached if the disk fails, or if the running writes exceed the window. */
    void storeRanges(ObjectReference reference, List<ByteRange> ranges, List<ByteString> contents, ReadKind kind) {
        long sizeBytes = ranges.stream().mapToLong(ByteRange::length).sum();
        closeLock.readLock().lock();
        try {
            if (pendingBytes.addAndGet(sizeBytes) <= getWindowCapacityBytes() && !closed) {
                evictExcess();
                writeRanges(reference, ranges, contents, kind);
            }
        } finally {
            pendingBytes.addAndGet(-sizeBytes);
            closeLock.readLock().unlock();
        }
    }

    private void writeRanges(
            ObjectReference reference, List<ByteRange> ranges, List<ByteString> contents, ReadKind kind) {
        CachedObject object = lockObject(reference.getKey(), reference.getSizeBytes());
        try {
            try {
                // An operator may delete the directory at any time.
                if (!Files.isDirectory(directory)) {
                    Files.createDirectories(directory);
                }
                object.getFile().writeRanges(ranges, contents);
                addBlocks(object, Blocks.selectBlocks(ranges), kind);
            } finally {
                unlockObject(object);
            }
        } catch (IOException exception) {
            LOGGER.debug("Cannot cache blocks of object {}", reference.getKey(), exception);
            evictIfDiskFull(exception);
        }
    }

    /** Moves the complete file at {@code path} into the cache. */
    void adoptFile(String key, Path path) throws IOException {
        CachedObject object = lockObject(key, Files.size(path));
        try {
            replaceFile(object, path);
        } finally {
            unlockObject(object);
        }
        evictExcess();
    }

    /** Like {@link #adoptFile}, and maps the file. */
    KeyIndex adoptIndex(String key, Path path, FileTask<KeyIndex> mapper) throws IOException {
        CachedObject object = lockObject(key, Files.size(path));
        try {
            replaceFile(object, path);
            return mapObject(object, mapper);
        } finally {
            unlockObject(object);
            evictExcess();
        }
    }

    /** Maps the object's file. Returns null if that is incomplete or damaged. */
    @Nullable
    KeyIndex tryMapIndex(ObjectReference reference, FileTask<KeyIndex> mapper) {
        CachedObject object = lockObject(reference.getKey(), reference.getSizeBytes());
        try {
            return object.isComplete() ? mapObject(object, mapper) : null;
        } catch (IOException | UncheckedIOException | WharfException exception) {
            LOGGER.info("Cannot map cached file {}: {}", object.getFile().path(), exception.getMessage());
            return null;
        } finally {
            unlockObject(object);
        }
    }

    synchronized boolean isMapped(CachedObject object) {
        return mappedObjects.contains(object);
    }

    /** Returns the size of the mapped indexes that are in use. */
    synchronized long measureUsedIndexBytes() {
        return mappedObjects.stream()
                .filter(BlockDirectory::isIndexInUse)
                .mapToLong(CachedObject::getSizeBytes)
                .sum();
    }

    void evictObject(CachedObject object) {
        changeObject(object, () -> removeObject(object));
    }

    /** {@code object} is not mapped. */
    void evictBlocks(CachedObject object, BitSet blocks) {
        changeObject(object, () -> freeBlocks(object, object.removeBlocks(blocks)));
    }

    /** Evicts blocks until the disk has its reserve, or the cache its minimum size beside the indexes in use. */
    void releaseDiskSpace() {
        limitBytes = Math.clamp(
                getSizeBytes() + DiskReserve.measureUnreservedBytes(directory, capacityBytes, MAX_RESERVED_DISK_BYTES),
                Math.min(capacityBytes, capacityBytes / MIN_SIZE_DIVISOR + measureUsedIndexBytes()),
                capacityBytes);
        evictExcess();
    }

    private void evictIfDiskFull(IOException failure) {
        if (DiskErrors.isDiskFull(failure)) {
            evictBlocks(getSizeBytes() / 2);
        }
    }

    private WharfException convertFailure(IOException cause) {
        return new WharfException(
                DiskErrors.selectState(cause),
                "cannot access a cache file in %s: %s".formatted(directory, cause.getMessage()),
                cause);
    }

    /** Releases the heap. The files stay for the next process. */
    @Override
    public void close() {
        closeLock.writeLock().lock();
        try {
            synchronized (this) {
                closed = true;
                heap.addBytes(-heap.getUsedBytes());
            }
        } finally {
            closeLock.writeLock().unlock();
        }
    }

    private static void deleteFile(Path path) {
        try {
            Files.deleteIfExists(path);
        } catch (IOException exception) {
            LOGGER.warn("Cannot delete cached file {}", path, exception);
        }
    }

    private void restoreObject(Path path) {
        Matcher name = FILE_NAME_PATTERN.matcher(path.getFileName().toString());
        if (!name.matches() || !KEY_ENCODING.canDecode(name.group(2))) {
            deleteFile(path);
            return;
        }
        CachedObject object = lockObject(
                new String(KEY_ENCODING.decode(name.group(2)), StandardCharsets.UTF_8), Long.parseLong(name.group(1)));
        try {
            object.addBlocks(SparseFiles.listAllocatedBlocks(path), ReadKind.LOOKUP);
        } catch (IOException exception) {
            LOGGER.info("Cannot read cached file {}: {}", path, exception.getMessage());
        } finally {
            unlockObject(object);
        }
    }

    /** Returns the object, which it creates if necessary, with the lock of its file. */
    @SuppressWarnings("LockNotBeforeTry") // The caller calls unlockObject in a finally block.
    private CachedObject lockObject(String key, long sizeBytes) {
        while (true) {
            CachedObject object = objectsByKey.computeIfAbsent(
                    key, _ -> new CachedObject(key, sizeBytes, new BlockFile(getPath(key, sizeBytes)), totals));
            object.getFileLock().lock();
            if (object.equals(objectsByKey.get(key))) {
                registerObject(object);
                return object;
            }
            object.getFileLock().unlock();
        }
    }

    private synchronized void registerObject(CachedObject object) {
        if (clock.add(object) && !closed) {
            heap.addBytes(object.estimateHeapBytes());
        }
    }

    private void unlockObject(CachedObject object) {
        if (object.getCachedBytes() == 0 && object.equals(objectsByKey.get(object.getKey()))) {
            removeObject(object);
        }
        object.getFileLock().unlock();
    }

    /** Runs {@code change} with the lock of the file, unless the object was removed, so that its path may have a new owner. */
    private void changeObject(CachedObject object, Runnable change) {
        object.getFileLock().lock();
        try {
            if (object.equals(objectsByKey.get(object.getKey()))) {
                change.run();
            }
        } finally {
            unlockObject(object);
        }
    }

    private void replaceFile(CachedObject object, Path path) throws IOException {
        object.clearMappedIndex();
        Files.move(path, object.getFile().path(), StandardCopyOption.REPLACE_EXISTING);
        addBlocks(object, object.selectAllBlocks(), ReadKind.SCAN);
    }

    private void addBlocks(CachedObject object, BitSet blocks, ReadKind kind) {
        object.addBlocks(blocks, kind);
        synchronized (this) {
            if (kind == ReadKind.SCAN) {
                window.addLast(object);
            }
            dirtyPaths.add(object.getFile().path());
            dirtyBytes += (long) blocks.cardinality() * Blocks.BLOCK_BYTES;
            if (dirtyBytes >= WRITE_BACK_BYTES) {
                dirtyPaths.forEach(WriteBack::scheduleFile);
                dirtyPaths.clear();
                dirtyBytes = 0;
            }
        }
    }

    /** A mapped file gets no holes, and is evicted whole. The mapping outlives that for as long as it is reachable. */
    private KeyIndex mapObject(CachedObject object, FileTask<KeyIndex> mapper) throws IOException {
        FileVersion version = FileVersion.readVersion(object.getFile().path());
        KeyIndex index = mapper.runOnFile(object.getFile().path());
        object.promoteWindowBlocks();
        object.setMappedIndex(index, version);
        synchronized (this) {
            mappedBytes += mappedObjects.add(object) ? object.getSizeBytes() : 0;
        }
        return index;
    }

    private void removeObject(CachedObject object) {
        object.removeAllBlocks();
        deleteFile(object.getFile().path());
        synchronized (this) {
            if (clock.remove(object) && !closed) {
                heap.addBytes(-object.estimateHeapBytes());
            }
            window.remove(object);
            mappedBytes -= mappedObjects.remove(object) ? object.getSizeBytes() : 0;
        }
        objectsByKey.remove(object.getKey());
    }

    /** A small excess is left to the thread that is already evicting. */
    private void evictExcess() {
        if (!evictionLock.isLocked()
                || getSizeBytes() + pendingBytes.get() - getMaxSizeBytes() > limitBytes / MAX_EXCESS_DIVISOR) {
            evictBlocks(getMaxSizeBytes());
        }
    }

    private void evictBlocks(long maxSizeBytes) {
        evictionLock.lock();
        try {
            // The bound exceeds the sweeps that any block survives. Only protected indexes can exhaust it.
            for (long stepsLeft = 12L * objectsByKey.size(); stepsLeft > 0; stepsLeft--) {
                Runnable step = chooseEvictionStep(maxSizeBytes);
                if (step == null) {
                    return;
                }
                step.run();
            }
        } finally {
            evictionLock.unlock();
        }
    }

    /** Returns null if the cache is within its limits. */
    private synchronized @Nullable Runnable chooseEvictionStep(long maxSizeBytes) {
        boolean exceedsCount =
                heap.getUsedBytes() > heap.getLimitBytes() || mappedObjects.size() > MAX_MAPPED_INDEX_COUNT;
        if (clock.isEmpty() || (getSizeBytes() + pendingBytes.get() <= maxSizeBytes && !exceedsCount)) {
            return null;
        }
        long maxWindowBytes = computeMaxWindowBytes(maxSizeBytes);
        CachedObject hand = clock.getFirst();
        boolean isWindowFull = totals.windowBytes().get() + pendingBytes.get() > maxWindowBytes
                || (exceedsCount && window.size() > clock.size() / WINDOW_DIVISOR);
        if (isWindowFull && !window.isEmpty() && System.nanoTime() - hand.getLastSweepNanos() < SWEEP_PERIOD_NANOS) {
            CachedObject oldest = window.removeFirst();
            return !exceedsCount && totals.mainBytes().get() + oldest.getWindowBytes() <= maxSizeBytes - maxWindowBytes
                    ? oldest::promoteWindowBlocks
                    : () -> changeObject(oldest, () -> freeBlocks(oldest, oldest.removeWindowBlocks()));
        }
        clock.addLast(hand);
        // On a full disk, the mapping of an evicted index would keep its space while the index is downloaded again.
        boolean protectsIndexes = mappedObjects.size() <= MAX_MAPPED_INDEX_COUNT
                && ((double) mappedBytes <= (double) capacityBytes * MAX_INDEX_FRACTION
                        || (maxSizeBytes < capacityBytes && getSizeBytes() <= capacityBytes));
        return () -> changeObject(hand, () -> sweepObject(hand, protectsIndexes));
    }

    private void sweepObject(CachedObject object, boolean protectsIndexes) {
        if (!isMapped(object)) {
            long idleNanos = System.nanoTime() - Math.max(object.getLastUseNanos(), object.getLastSweepNanos());
            freeBlocks(object, object.sweepBlocks(Math.clamp(idleNanos / SWEEP_PERIOD_NANOS, 1, Byte.MAX_VALUE)));
        } else if (!object.sweepIndex() && !(protectsIndexes && isIndexInUse(object))) {
            removeObject(object);
        }
    }

    private void freeBlocks(CachedObject object, BitSet blocks) {
        if (blocks.isEmpty() || object.getCachedBytes() == 0) {
            return;
        }
        try {
            SparseFiles.punchHoles(
                    object.getFile().path(), Blocks.listRuns(blocks, MAX_HOLE_BLOCK_COUNT, object.getSizeBytes()));
        } catch (IOException exception) {
            LOGGER.debug("Cannot evict blocks of object {}, so all of it is evicted", object.getKey(), exception);
            removeObject(object);
        }
    }

    private static boolean isIndexInUse(CachedObject object) {
        return System.nanoTime() - object.getLastUseNanos() < INDEX_USE_NANOS;
    }
}
