package io.wharf.common.memory;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import io.wharf.common.FatalErrors;
import java.lang.management.ManagementFactory;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Charges the pool with what survives a major collection and no account or cache has counted. Accounts hold estimates, so this
 * turns one that is too low into evictions and refusals, instead of an exhausted heap.
 */
public final class HeapMonitor implements AutoCloseable {
    /** The collectors after which the old generation has only live objects. */
    private static final Set<String> MAJOR_COLLECTOR_NAMES =
            Set.of("ZGC Major Cycles", "G1 Old Generation", "PS MarkSweep", "MarkSweepCompact");

    private static final long PERIOD_MILLIS = 100;

    // The pool leaves room for the node's fixed structures, and for fragmentation and floating garbage.
    private static final long FIXED_BYTES = 64 << 20;
    private static final int GARBAGE_PERCENT = 20;

    private static final long MIN_REMEASUREMENT_MILLIS = 2000;

    /** Requested collections take at most this fraction of the time. */
    private static final int COLLECTION_TIME_DIVISOR = 20;

    private final MemoryPool pool;
    private final long allowanceBytes;
    private final MemoryAccount untracked;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("heap-monitor").daemon().factory());

    // Confined to the timer.
    private long collectionCount;
    private long previousTrackedBytes;
    private long previousExcessBytes;
    private long remeasurementNanos;

    public HeapMonitor(MemoryPool pool) {
        this(pool, FIXED_BYTES + pool.getHeapBytes() / 100 * GARBAGE_PERCENT);
    }

    HeapMonitor(MemoryPool pool, long allowanceBytes) {
        this.allowanceBytes = allowanceBytes;
        this.pool = pool;
        this.untracked = pool.openAccount(MemoryUse.UNTRACKED);
        var _ = timer.scheduleWithFixedDelay(
                FatalErrors.guardTask(pool::measureCaches), 0, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
        for (GarbageCollectorMXBean collector : ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class)) {
            if (MAJOR_COLLECTOR_NAMES.contains(collector.getName())) {
                var _ = timer.scheduleWithFixedDelay(
                        FatalErrors.guardTask(() -> updateAccount(collector)), 0, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
            }
        }
    }

    @Override
    public void close() {
        timer.close();
        untracked.setUsedBytes(0);
    }

    private void updateAccount(GarbageCollectorMXBean collector) {
        // A concurrent collection keeps what was live at its start, so released memory counts for about another second.
        long trackedBytes = Math.max(pool.getTrackedBytes(), previousTrackedBytes - pool.getHeapBytes() / 50);
        previousTrackedBytes = trackedBytes;
        GcInfo collection = collector.getCollectionCount() == collectionCount ? null : collector.getLastGcInfo();
        if (collection != null) {
            collectionCount = collection.getId();
            long liveBytes = collection.getMemoryUsageAfterGc().entrySet().stream()
                    .filter(space ->
                            space.getKey().contains("Old") || space.getKey().contains("Tenured"))
                    .mapToLong(space -> space.getValue().getUsed())
                    .sum();
            long excessBytes = Math.max(0, liveBytes - trackedBytes - allowanceBytes);
            // One collection may have promoted much garbage, so the next must confirm it.
            untracked.setUsedBytes(Math.min(excessBytes, previousExcessBytes));
            previousExcessBytes = excessBytes;
            remeasurementNanos = System.nanoTime()
                    + TimeUnit.MILLISECONDS.toNanos(
                            Math.max(MIN_REMEASUREMENT_MILLIS, COLLECTION_TIME_DIVISOR * collection.getDuration()));
        } else if (untracked.getUsedBytes() > 0
                && System.nanoTime() - remeasurementNanos > 0
                && pool.takeRefusalFlag()) {
            // A node that refuses its work allocates too little to collect, and so would keep refusing.
            System.gc();
        }
    }
}
