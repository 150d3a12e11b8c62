package io.wharf.duckdb;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Limits the spill files of a process to 90% of the disk space that would be free without them. It replaces DuckDB's limit, which
 * measures the free space only once, at the first spill of an instance. Thread-safe.
 */
final class SpillSpace {
    private static final int SPILLED_BYTES_PER_FREE_BYTE = 9;

    private final ToLongFunction<String> measureUsableBytes;

    // Guarded by this.
    private final Map<String, Long> peakBytesByPath = new HashMap<>();
    private long totalBytes;

    /** {@code measureUsableBytes} returns the free space of the disk of a path. */
    SpillSpace(ToLongFunction<String> measureUsableBytes) {
        this.measureUsableBytes = measureUsableBytes;
    }

    /** Returns whether the file at {@code path} may be written up to {@code endOffset}, and if so counts its growth. */
    synchronized boolean tryExtendFile(String path, long endOffset) {
        long growthBytes = endOffset - peakBytesByPath.getOrDefault(path, 0L);
        if (growthBytes <= 0) {
            return true;
        }
        if (measureUsableBytes.applyAsLong(path) - growthBytes
                < (totalBytes + growthBytes) / SPILLED_BYTES_PER_FREE_BYTE) {
            return false;
        }
        peakBytesByPath.put(path, endOffset);
        totalBytes += growthBytes;
        return true;
    }

    synchronized void removeFile(String path) {
        totalBytes -= peakBytesByPath.getOrDefault(path, 0L);
        peakBytesByPath.remove(path);
    }
}
