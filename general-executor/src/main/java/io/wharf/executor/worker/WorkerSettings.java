package io.wharf.executor.worker;

/**
 * The limits of a worker process.
 *
 * @param memoryLimitBytes the memory of DuckDB, which excludes the worker's heap
 */
public record WorkerSettings(
        String name, int threadCount, long memoryLimitBytes, long heapBytes, boolean idlePriority) {}
