package io.wharf.engine.admission;

import io.wharf.common.WharfException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** The heap that all sessions of a node use for one purpose. Thread-safe. */
public final class HeapAccount {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final String subject;
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    /** @param subject the plural noun phrase with which a refusal names the purpose */
    public HeapAccount(String subject, long limitBytes) {
        this.subject = subject;
        this.limitBytes = limitBytes;
    }

    long getFreeBytes() {
        return limitBytes - usedBytes.get();
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    /** Adds {@code sizeBytes}, or throws 53000 if that exceeds the limit. */
    public void acquireBytes(long sizeBytes) {
        if (!tryAcquireBytes(sizeBytes)) {
            throw createRefusal();
        }
    }

    /** Adds {@code sizeBytes} unless it is positive and exceeds the limit. */
    public boolean tryAcquireBytes(long sizeBytes) {
        return tryAcquireBytes(sizeBytes, limitBytes);
    }

    /** As {@link #tryAcquireBytes(long)}, for a caller whose priority gives it the limit {@code maxUsedBytes}. */
    public boolean tryAcquireBytes(long sizeBytes, long maxUsedBytes) {
        if (usedBytes.addAndGet(sizeBytes) > maxUsedBytes && sizeBytes > 0) {
            addBytes(-sizeBytes);
            return false;
        }
        return true;
    }

    /** Throws 53000 if the limit is reached. */
    public void requireFreeBytes() {
        if (usedBytes.get() >= limitBytes) {
            throw createRefusal();
        }
    }

    /** Adds {@code sizeBytes}, which may be negative, regardless of the limit. */
    public void addBytes(long sizeBytes) {
        usedBytes.addAndGet(sizeBytes);
    }

    public WharfException createRefusal() {
        return WharfException.createOverloaded(
                "%s exceed this node's limit of %d bytes".formatted(subject, limitBytes), RETRY_DELAY);
    }
}
