package io.wharf.table.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.table.WorkerPool;
import io.wharf.table.proto.ObjectReference;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides when an object that could be read by range is downloaded whole: once that is cheaper, and only if it evicts
 * nothing that is in use. See journal/range-reads.md. Thread-safe.
 */
public final class DownloadPolicy {
    /** The more reads a cached byte saves, the more of the cache may be in use when the object is admitted. */
    public enum ObjectKind {
        BLOOM_FILTER(0.9),
        KEY_INDEX(0.5),
        DATA_FILE(0.75);

        /** For a data file it limits all objects in use, and otherwise only the key indexes and Bloom filters. */
        private final double maxCapacityFraction;

        ObjectKind(double maxCapacityFraction) {
            this.maxCapacityFraction = maxCapacityFraction;
        }
    }

    private static final Duration USAGE_PERIOD = Duration.ofMinutes(1);
    private static final long MEASUREMENT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int MAX_TRACKED_OBJECT_COUNT = 30_000;
    private static final int MAX_BACKGROUND_DOWNLOADS = 4;

    /** A byte that is read by range costs this many downloaded bytes. */
    private static final int RANGE_COST_FACTOR = 2;

    /** While half of the cache is free, a read of any key index counts this many times towards the next download of one. */
    private static final int FREE_CAPACITY_CREDIT_FACTOR = 8;

    private final AtomicLong indexCreditBytes = new AtomicLong();
    private final LocalObjectCache cache;
    private final long capacityBytes;
    private final WorkerPool workers;
    private final Semaphore downloadPermits = new Semaphore(MAX_BACKGROUND_DOWNLOADS);
    private final Cache<String, AtomicLong> readBytesByKey = Caffeine.newBuilder()
            .maximumSize(MAX_TRACKED_OBJECT_COUNT)
            .expireAfterWrite(USAGE_PERIOD)
            .build();

    // Guarded by this.
    private long nextMeasurementNanos = System.nanoTime();
    private long usedBytes;
    private long usedIndexBytes;

    public DownloadPolicy(LocalObjectCache cache, long capacityBytes, WorkerPool workers) {
        this.cache = cache;
        this.capacityBytes = capacityBytes;
        this.workers = workers;
    }

    /** Returns whether a caller that needs {@code readBytes} of an object of {@code sizeBytes} should download it. */
    public boolean admitDownload(ObjectKind kind, String cacheKey, long sizeBytes, long readBytes) {
        return readBytes >= sizeBytes / RANGE_COST_FACTOR
                && (cache.findEntry(cacheKey) != null || tryReserveCapacity(kind, sizeBytes));
    }

    /** Counts a read of {@code readBytes} by range, and starts {@code download} once the recent reads justify it. */
    public void recordRead(ObjectKind kind, ObjectReference object, long readBytes, Runnable download) {
        AtomicLong recentBytes = readBytesByKey.get(object.getKey(), _ -> new AtomicLong());
        long totalBytes = recentBytes.addAndGet(readBytes);
        if (kind == ObjectKind.KEY_INDEX && cache.getSizeBytes() < capacityBytes / 2) {
            totalBytes = Math.max(totalBytes, indexCreditBytes.addAndGet(FREE_CAPACITY_CREDIT_FACTOR * readBytes));
        }
        if (!downloadPermits.tryAcquire()) {
            return;
        }
        if (!admitDownload(kind, object.getKey(), object.getSizeBytes(), totalBytes)) {
            downloadPermits.release();
            return;
        }
        recentBytes.set(0);
        if (kind == ObjectKind.KEY_INDEX) {
            indexCreditBytes.updateAndGet(credit -> Math.max(0, credit - object.getSizeBytes() / RANGE_COST_FACTOR));
        }
        // After a failure, the reads continue by range.
        var _ = workers.submitTask(() -> {
                    download.run();
                    return object;
                })
                .whenComplete((_, _) -> downloadPermits.release());
    }

    private synchronized boolean tryReserveCapacity(ObjectKind kind, long sizeBytes) {
        if (System.nanoTime() - nextMeasurementNanos >= 0) {
            nextMeasurementNanos = System.nanoTime() + MEASUREMENT_INTERVAL_NANOS;
            usedBytes = cache.measureUsedBytes(USAGE_PERIOD, false);
            usedIndexBytes = cache.measureUsedBytes(USAGE_PERIOD, true);
        }
        boolean isIndex = kind != ObjectKind.DATA_FILE;
        if ((!isIndex && !cache.hasDiskSpace(sizeBytes))
                || (double) ((isIndex ? usedIndexBytes : usedBytes) + sizeBytes)
                        > (double) capacityBytes * kind.maxCapacityFraction) {
            return false;
        }
        usedBytes += sizeBytes;
        usedIndexBytes += isIndex ? sizeBytes : 0;
        return true;
    }
}
