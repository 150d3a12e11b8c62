package io.wharf.commit.node;

import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import java.time.Duration;

/**
 * The timing and size limits of ownership and commits. Safety depends on none of them.
 *
 * @param heartbeatInterval how often a node renews its leases; the other periodic tasks run at multiples of it
 * @param failureTimeout how long a node may be silent before its first watcher evicts it
 * @param stabilityPeriod how long a recovered node waits before it takes back its group's databases
 * @param responseTimeout how long a writer waits for the owner before it refuses an unsent write, or starts to
 *     resolve the outcome of a sent one
 * @param resolutionTimeout how long a writer tries to resolve an outcome before it reports 40003
 * @param announcementTimeout how long a writer waits for other nodes to prefetch each 128 MiB of its files
 * @param checkpointInterval the longest time that a version stays without a checkpoint
 * @param maxTailBytes the unflushed bytes of one database above which its heaviest writing group gets 53000
 * @param maxResidentBytes the unflushed rows and metadata of all databases, above which the node refuses followed ones
 */
public record CommitOptions(
        Duration heartbeatInterval,
        Duration failureTimeout,
        Duration stabilityPeriod,
        Duration responseTimeout,
        Duration resolutionTimeout,
        Duration announcementTimeout,
        Duration checkpointInterval,
        long maxTailBytes,
        long maxResidentBytes) {
    public static final CommitOptions DEFAULT = new CommitOptions(
            Duration.ofMillis(500),
            Duration.ofSeconds(3),
            Duration.ofSeconds(5),
            Duration.ofSeconds(1),
            Duration.ofSeconds(15),
            Duration.ofSeconds(3),
            Duration.ofSeconds(30),
            Math.clamp(MemoryPool.HEAP.getHeapBytes() / 12, 128L << 20, 768L << 20));

    /** Sets {@code maxResidentBytes} to its share of the memory pool. */
    public CommitOptions(
            Duration heartbeatInterval,
            Duration failureTimeout,
            Duration stabilityPeriod,
            Duration responseTimeout,
            Duration resolutionTimeout,
            Duration announcementTimeout,
            Duration checkpointInterval,
            long maxTailBytes) {
        this(
                heartbeatInterval,
                failureTimeout,
                stabilityPeriod,
                responseTimeout,
                resolutionTimeout,
                announcementTimeout,
                checkpointInterval,
                maxTailBytes,
                MemoryUse.DATABASE_STATES.getLimitBytes());
    }

    /** Returns how long an owner may show no activity at all before its standby takes its leases. */
    public Duration getStandbyTimeout() {
        return failureTimeout.dividedBy(3);
    }

    /** Returns how long a manifest put may take before the owner refuses writes and stops renewing its leases. */
    public Duration getStallTimeout() {
        return responseTimeout.multipliedBy(2);
    }
}
