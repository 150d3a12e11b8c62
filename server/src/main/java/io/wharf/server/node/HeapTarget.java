package io.wharf.server.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.wharf.common.memory.MemoryPool;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Keeps ZGC's soft heap limit a bounded headroom above the old generation, so that new objects reuse memory that the process
 * has already touched. Left alone, ZGC spreads them over the whole maximum heap, and on a virtual machine each first touch
 * is a fault in the host that can stall all threads. See journal/heap-growth.md.
 */
public final class HeapTarget {
    private static final long HEADROOM_BYTES = Math.clamp(MemoryPool.HEAP.getHeapBytes() / 5, 1L << 30, 3L << 30);
    private static final long PERIOD_MILLIS = 500;

    /** Committed memory needs no first touch. The rest is for allocations beyond the limit, which would otherwise raise it again and again. */
    private static final double COMMITTED_SHARE = 0.75;

    private HeapTarget() {}

    /** Returns nothing under another collector. */
    public static Optional<MemoryPoolMXBean> findZgcOldGeneration() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals("ZGC Old Generation"))
                .findFirst();
    }

    public static void startUpdates(MemoryPoolMXBean oldGeneration) {
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("heap-target").daemon().factory());
        var _ = timer.scheduleWithFixedDelay(() -> updateLimit(oldGeneration), 0, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** The margin above the live size lets garbage collect in the old generation between major collections. */
    private static void updateLimit(MemoryPoolMXBean oldGeneration) {
        long liveBytes = oldGeneration.getCollectionUsage().getUsed();
        long limitBytes = Math.min(
                Math.max(liveBytes + liveBytes / 2 + HEADROOM_BYTES, (long)
                        (COMMITTED_SHARE * Runtime.getRuntime().totalMemory())),
                MemoryPool.HEAP.getHeapBytes());
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .setVMOption("SoftMaxHeapSize", Long.toString(limitBytes));
    }
}
