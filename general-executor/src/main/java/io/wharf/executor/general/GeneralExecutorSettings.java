package io.wharf.executor.general;

import com.sun.management.OperatingSystemMXBean;
import io.wharf.common.admission.DelayLimits;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The resources of a {@link GeneralExecutor}.
 *
 * @param maxLightRowCount the most rows that a query may scan, after pruning, to start in the light lane
 * @param lightTimeout how long a query may run in the light lane before it is restarted in the heavy one
 * @param stalledResultTimeout how long a client may leave a result unread before it may be aborted to admit a query
 */
public record GeneralExecutorSettings(
        Path spillDirectory,
        LaneSettings light,
        LaneSettings heavy,
        long maxLightRowCount,
        Duration lightTimeout,
        Duration stalledResultTimeout) {
    private static final long MIN_HEAVY_QUERY_BYTES = 1L << 30;
    private static final long MIN_WORKER_HEAP_BYTES = 256L << 20;
    private static final long MIN_DEFAULT_MEMORY_BYTES = 512L << 20;

    /** DuckDB's documented minimum. With less, joins and aggregates run out of memory, or spill many times their input. */
    private static final long MIN_THREAD_BYTES = 125_000_000;

    /**
     * The limits of one worker process.
     *
     * @param threadCount the threads that one query may use
     * @param maxRunningCount the queries that compute at one time
     * @param maxOpenResultCount the unfinished results that hold DuckDB memory while their clients read them
     */
    public record LaneSettings(
            int threadCount,
            long memoryLimitBytes,
            boolean idlePriority,
            int maxRunningCount,
            int maxOpenResultCount,
            DelayLimits delayLimits) {
        /** Returns the limit of the worker's Java heap, which is additional to DuckDB's {@code memoryLimitBytes}. */
        public long computeHeapBytes() {
            return Math.max(MIN_WORKER_HEAP_BYTES, memoryLimitBytes / 3);
        }
    }

    /**
     * Returns the default DuckDB memory of a node with a heap of {@code heapBytes}. Together with their own heaps, the
     * workers get as much as that heap, but no more than it leaves of 80% of {@code machineBytes}.
     */
    public static long computeDefaultMemoryBytes(long heapBytes, long machineBytes) {
        return Math.max(MIN_DEFAULT_MEMORY_BYTES, Math.min(heapBytes, machineBytes / 5 * 4 - heapBytes) / 4 * 3);
    }

    /** Returns the sum of the memory limits of both workers. */
    public long computeTotalBytes() {
        return light.memoryLimitBytes()
                + light.computeHeapBytes()
                + heavy.memoryLimitBytes()
                + heavy.computeHeapBytes();
    }

    /** Returns the settings for the cores of this process, with a quarter of the machine's memory for DuckDB. */
    public static GeneralExecutorSettings createDefault(Path spillDirectory) {
        long machineBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return createDefault(spillDirectory, Runtime.getRuntime().availableProcessors(), machineBytes / 4);
    }

    /** Returns the settings for {@code coreCount} cores and {@code memoryBytes} of DuckDB memory, outside the heap. */
    public static GeneralExecutorSettings createDefault(Path spillDirectory, int coreCount, long memoryBytes) {
        int heavyCount = Math.clamp(Math.min(coreCount / 2, memoryBytes / MIN_HEAVY_QUERY_BYTES), 2, 8);
        long heavyBytes = memoryBytes - memoryBytes / 4;
        return new GeneralExecutorSettings(
                spillDirectory,
                new LaneSettings(1, memoryBytes / 4, false, Math.max(2, coreCount), 256, DelayLimits.INTERACTIVE),
                new LaneSettings(
                        Math.clamp(heavyBytes / MIN_THREAD_BYTES, Math.min(2, coreCount), coreCount),
                        heavyBytes,
                        true,
                        heavyCount,
                        4 * heavyCount,
                        DelayLimits.createBatch(8 * heavyCount)),
                2_000_000,
                Duration.ofSeconds(1),
                Duration.ofSeconds(5));
    }
}
