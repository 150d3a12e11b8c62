package io.wharf.commit.owner;

import java.time.Duration;

/**
 * The bytes that one group may add to a batch. Every other group waits for their transfer, so the quota shrinks while
 * that takes long. See journal/lazy-tails.md.
 */
final class ByteQuota {
    static final long MIN_BYTES = 256 << 10;
    static final long MAX_BYTES = 1 << 20;

    private static final long TARGET_TRANSFER_NANOS = Duration.ofMillis(10).toNanos();

    /** The shortest put so far, as an estimate of the time that does not depend on the size. */
    private long latencyNanos = Long.MAX_VALUE;

    private volatile long sizeBytes = MAX_BYTES;

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Only the commit loop may call this. */
    void recordPut(int entryBytes, long durationNanos) {
        latencyNanos = Math.min(latencyNanos, durationNanos);
        // On a store with a long latency, such as S3, shorter transfers would mostly cost throughput.
        long targetNanos = Math.max(TARGET_TRANSFER_NANOS, 2 * latencyNanos);
        sizeBytes = entryBytes < MIN_BYTES
                ? MAX_BYTES
                : Math.clamp(
                        entryBytes * targetNanos / Math.max(1, durationNanos - latencyNanos), MIN_BYTES, MAX_BYTES);
    }
}
