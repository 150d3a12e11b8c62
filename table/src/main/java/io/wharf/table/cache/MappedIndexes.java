package io.wharf.table.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.cost.BreakEven;
import io.wharf.common.cost.ReadCosts;
import io.wharf.table.WorkerPool;
import io.wharf.table.key.KeyIndex;
import io.wharf.table.proto.ObjectReference;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps key indexes and Bloom filters from complete files of the block cache, so that searching them takes no lock and no system
 * call. An index is mapped once that is cheaper than reading its blocks, if it fits beside those in use. Thread-safe.
 */
public final class MappedIndexes {
    /** The more reads a mapped byte saves, the more of the cache may be mapped when the object is admitted. */
    public enum Kind {
        BLOOM_FILTER(BlockDirectory.MAX_INDEX_FRACTION),
        KEY_INDEX(0.5),

        /** A key is in the range of few such files, and its search reads one block of each. */
        DENSE_KEY_INDEX(0.125);

        private final double maxCapacityFraction;

        Kind(double maxCapacityFraction) {
            this.maxCapacityFraction = maxCapacityFraction;
        }
    }

    private static final long MEASUREMENT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int MAX_TRACKED_OBJECT_COUNT = 30_000;
    private static final int MAX_BACKGROUND_LOADS = 4;

    private static final Logger LOGGER = LoggerFactory.getLogger(MappedIndexes.class);

    private final BlockCache cache;
    private final BlockDirectory directory;
    private final ObjectTransfers transfers;
    private final WorkerPool workers;
    private final SharedLoads<String, KeyIndex> loads = new SharedLoads<>();
    private final BreakEven credit = BreakEven.createCumulative();
    private final Semaphore loadPermits = new Semaphore(MAX_BACKGROUND_LOADS);
    private final Cache<String, BreakEven> readsByKey = Caffeine.newBuilder()
            .maximumSize(MAX_TRACKED_OBJECT_COUNT)
            .expireAfterAccess(BreakEven.WINDOW)
            .build();

    // Guarded by this.
    private long nextMeasurementNanos = System.nanoTime();
    private long usedBytes;

    public MappedIndexes(BlockCache cache, ObjectTransfers transfers, WorkerPool workers) {
        this.cache = cache;
        this.transfers = transfers;
        this.workers = workers;
        directory = cache.getDirectory();
    }

    /** Maps a stored index. Its download continues if the caller's statement is cancelled, since others may wait for it. */
    public KeyIndex mapStoredIndex(ObjectReference object) {
        Supplier<KeyIndex> reloader = () -> mapStoredIndex(object);
        Supplier<KeyIndex> load = () -> loadOnce(
                object.getKey(),
                () -> Objects.requireNonNullElseGet(
                        directory.tryMapIndex(object, path -> mapFile(object, path, reloader)),
                        () -> createIndex(
                                path -> {
                                    transfers.downloadFile(object, path);
                                    return object;
                                },
                                reloader)));
        return cache.isComplete(object.getKey())
                ? load.get()
                : Cancellation.callCancellably(ReadStatistics.propagateScope(load));
    }

    /** Maps an index that this node computes. {@code key} is that of its source object, with a suffix that starts with # or [. */
    public KeyIndex mapDerivedIndex(String key, Supplier<ByteBuffer> content) {
        BlockCache.FileCreator creator = path -> {
            ByteString bytes = UnsafeByteOperations.unsafeWrap(content.get());
            Files.copy(bytes.newInput(), path);
            return ObjectTransfers.describeBytes(key, bytes);
        };
        return Cancellation.callCancellably(ReadStatistics.propagateScope(() ->
                loadOnce(key, () -> createIndex(creator, () -> mapDerivedIndex(key, content)))));
    }

    /** Returns whether a caller that needs {@code readBytes} of an object of {@code sizeBytes} should map it. */
    public boolean admitMapping(Kind kind, String key, long sizeBytes, long readBytes) {
        return ReadCosts.estimateRangeReadNanos(readBytes) >= ReadCosts.estimateDownloadNanos(sizeBytes)
                && tryAdmitSize(kind, key, sizeBytes);
    }

    private boolean tryAdmitSize(Kind kind, String key, long sizeBytes) {
        return cache.isComplete(key) || loads.isRunning(key) || tryReserveCapacity(kind, sizeBytes);
    }

    /** Counts a read of {@code readBytes} of an unmapped index, and starts {@code load} once the recent reads justify it. */
    public void recordRead(Kind kind, ObjectReference object, long readBytes, Supplier<KeyIndex> load) {
        long readNanos = ReadCosts.estimateRangeReadNanos(readBytes);
        long loadNanos = ReadCosts.estimateDownloadNanos(object.getSizeBytes());
        BreakEven reads = readsByKey.get(object.getKey(), _ -> BreakEven.createWindowed(Ticker.systemTicker()));
        reads.addCost(readNanos);
        boolean isPaid = reads.hasPaid(loadNanos);
        // While half of the cache is free, a read of any key index counts towards the next load of one.
        if (cache.getSizeBytes() < directory.getCapacityBytes() / 2) {
            credit.addFreeCapacityCredit(readNanos);
            isPaid |= credit.hasPaid(loadNanos);
        }
        if (!isPaid || !loadPermits.tryAcquire()) {
            return;
        }
        if (!tryAdmitSize(kind, object.getKey(), object.getSizeBytes())) {
            loadPermits.release();
            return;
        }
        reads.clearBalance();
        credit.deductCost(loadNanos);
        // After a failure, the reads continue by block.
        var _ = workers.submitTask(load).whenComplete((_, _) -> loadPermits.release());
    }

    private KeyIndex loadOnce(String key, Supplier<KeyIndex> loader) {
        return loads.loadValue(key, () -> {
            CachedObject cached = directory.findObject(key);
            return Objects.requireNonNullElseGet(cached == null ? null : cached.findMappedIndex(), loader);
        });
    }

    /** Runs {@code creator} once more after a failure of the disk. If that was full, half of the cache is evicted first. */
    private KeyIndex createIndex(BlockCache.FileCreator creator, Supplier<KeyIndex> reloader) {
        BlockDirectory.FileTask<KeyIndex> task = path -> {
            ObjectReference content = creator.createFile(path);
            return directory.adoptIndex(content.getKey(), path, cachedPath -> mapFile(content, cachedPath, reloader));
        };
        try {
            return directory.runWithTemporaryFile(task);
        } catch (WharfException exception) {
            if (!Set.of(SqlState.DISK_FULL, SqlState.IO_ERROR, SqlState.DATA_CORRUPTED)
                    .contains(exception.getSqlState())) {
                throw exception;
            }
            return directory.runWithTemporaryFile(task);
        }
    }

    /** The read that finds the mapping damaged continues on the result of {@code reloader}. */
    private KeyIndex mapFile(ObjectReference content, Path path, Supplier<KeyIndex> reloader) throws IOException {

        AtomicBoolean isLoading = new AtomicBoolean(true);
        KeyIndex index = new KeyIndex(MappedObjects.mapObject(content, path, Suppliers.memoize(() -> {
            // A reload would wait for this load.
            if (isLoading.get()) {
                throw new WharfException(
                        SqlState.DATA_CORRUPTED, "the new mapping of cache file " + path + " is damaged");
            }
            LOGGER.warn("The mapping of cached file {} is damaged", path);
            Optional.ofNullable(directory.findObject(content.getKey())).ifPresent(CachedObject::clearMappedIndex);
            return reloader.get().getContent();
        })));
        isLoading.set(false);
        return index;
    }

    private synchronized boolean tryReserveCapacity(Kind kind, long sizeBytes) {
        if (System.nanoTime() - nextMeasurementNanos >= 0) {
            nextMeasurementNanos = System.nanoTime() + MEASUREMENT_INTERVAL_NANOS;
            usedBytes = directory.measureUsedIndexBytes();
        }
        if ((double) (usedBytes + sizeBytes) > (double) directory.getCapacityBytes() * kind.maxCapacityFraction) {
            return false;
        }
        usedBytes += sizeBytes;
        return true;
    }
}
