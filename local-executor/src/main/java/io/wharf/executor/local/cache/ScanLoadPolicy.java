package io.wharf.executor.local.cache;

import java.time.Duration;

/**
 * Decides when the scans that need one set of structures load those that are missing. The unit of all costs is the load of one
 * byte. See journal/cold-start.md. Thread-safe.
 */
final class ScanLoadPolicy {
    enum Decision {
        /** The scan waits for the load. */
        AWAIT_LOAD,
        /** The general executor runs the scan, and the load starts in the background. */
        START_LOAD,
        SKIP_LOAD
    }

    /**
     * @param structureBytes the size of all structures that the scan needs
     * @param loadCost the cost of those that are neither built nor queued
     * @param downloadBytes the size of the files that the general executor would download
     * @param indexed whether an index narrows the scan. Otherwise the load pays only together with a summary
     */
    record Scan(long structureBytes, long loadCost, long downloadBytes, boolean indexed) {}

    private static final long MIN_GENERAL_COST = 16 << 20;

    /** A load costs as much as this many scans of the same columns on the general executor. */
    private static final int SCANS_PER_LOAD = 3;

    private static final int SCANS_PER_LOAD_AND_SUMMARY = 10;

    /** A scan waits at most this long to avoid downloads, since the general executor can divide them among nodes. */
    private static final long MAX_SPECULATIVE_NANOS = Duration.ofSeconds(2).toNanos();

    private final double bytesPerNanosecond;

    /** What scans have cost on the general executor since the last load. */
    private long spentCost;

    /** When the general executor is expected to have finished those scans. */
    private long idleNanos = Long.MIN_VALUE;

    ScanLoadPolicy(int coreCount) {
        bytesPerNanosecond = (double) coreCount / ColumnUse.LOAD_NANOS_PER_BYTE;
    }

    synchronized Decision decideLoad(Scan scan, long nowNanos) {
        long scanCost =
                MIN_GENERAL_COST + scan.structureBytes / (scan.indexed ? SCANS_PER_LOAD : SCANS_PER_LOAD_AND_SUMMARY);
        long downloadCost = scan.downloadBytes / 2;
        long queuedCost = idleNanos > nowNanos ? convertToCost(idleNanos - nowNanos) : 0;
        long avoidedDownloadCost = scan.indexed ? Math.min(downloadCost, convertToCost(MAX_SPECULATIVE_NANOS)) : 0;
        if (scan.loadCost <= queuedCost + scanCost + avoidedDownloadCost) {
            return Decision.AWAIT_LOAD;
        }
        idleNanos = nowNanos + (long) ((double) (queuedCost + scanCost + downloadCost) / bytesPerNanosecond);
        spentCost += scanCost;
        if (spentCost < scan.loadCost) {
            return Decision.SKIP_LOAD;
        }
        spentCost = 0;
        return Decision.START_LOAD;
    }

    private long convertToCost(long nanos) {
        return (long) ((double) nanos * bytesPerNanosecond);
    }
}
