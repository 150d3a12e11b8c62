package io.wharf.executor.local.cache;

import io.wharf.common.cost.BreakEven;
import io.wharf.common.cost.ReadCosts;
import java.time.Duration;

/**
 * Decides when the scans that need one set of structures load those that are missing. See journal/cold-start.md. Thread-safe.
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
     * @param loadNanos the time of loading those that are neither built nor queued
     * @param downloadBytes the size of the files that the general executor would download
     * @param indexed whether an index narrows the scan. Otherwise the load pays only together with a summary
     */
    record Scan(long structureBytes, long loadNanos, long downloadBytes, boolean indexed) {}

    /** A scan waits at most this long to avoid downloads, since the general executor can divide them among nodes. */
    private static final long MAX_SPECULATIVE_NANOS = Duration.ofSeconds(2).toNanos();

    private final int coreCount;

    /** The scans on the general executor since the last load. */
    private final BreakEven generalScans = BreakEven.createCumulative();

    /** When the general executor is expected to have finished those scans. */
    private long idleNanos = Long.MIN_VALUE;

    ScanLoadPolicy(int coreCount) {
        this.coreCount = coreCount;
    }

    synchronized Decision decideLoad(Scan scan, long nowNanos) {
        long scanNanos = ReadCosts.GENERAL_QUERY_NANOS
                + ReadCosts.estimateLoadNanos(scan.structureBytes)
                        / (scan.indexed ? ReadCosts.SCANS_PER_LOAD : ReadCosts.SCANS_PER_LOAD_AND_SUMMARY);
        long downloadNanos = ReadCosts.estimateDownloadNanos(scan.downloadBytes);
        long queuedNanos = idleNanos > nowNanos ? (idleNanos - nowNanos) * coreCount : 0;
        long avoidedDownloadNanos = scan.indexed ? Math.min(downloadNanos, MAX_SPECULATIVE_NANOS * coreCount) : 0;
        if (scan.loadNanos <= queuedNanos + scanNanos + avoidedDownloadNanos) {
            return Decision.AWAIT_LOAD;
        }
        idleNanos = nowNanos + (queuedNanos + scanNanos + downloadNanos) / coreCount;
        return generalScans.tryRestart(scanNanos, scan.loadNanos) ? Decision.START_LOAD : Decision.SKIP_LOAD;
    }
}
