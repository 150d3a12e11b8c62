package io.wharf.common.memory;

import io.wharf.common.WharfException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** The heap that a node holds for one purpose, within that purpose's limit and within the {@link MemoryPool}. Thread-safe. */
public final class MemoryAccount {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    /** The pool is charged in multiples of this, so that most changes do not touch its counters. */
    private static final long UNIT_BYTES = 256 << 10;

    private final MemoryPool pool;
    private final MemoryUse use;
    private final long limitBytes;
    private final long guaranteedBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    MemoryAccount(MemoryPool pool, MemoryUse use, long limitBytes) {
        this.pool = pool;
        this.use = use;
        this.limitBytes = limitBytes;
        this.guaranteedBytes = pool.getGuaranteedBytes(use);
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns how much more the limit and the pool allow. It is negative above the limit. */
    public long getFreeBytes() {
        return Math.min(limitBytes - usedBytes.get(), getGrantableBytes());
    }

    /** Returns how much more the pool allows, whatever the limit. */
    public long getGrantableBytes() {
        return Math.max(guaranteedBytes - usedBytes.get(), pool.getFreeBytes(use.getKind()));
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    /** Adds {@code sizeBytes}, or throws 53000 if that exceeds the limit or the pool. */
    public void acquireBytes(long sizeBytes) {
        if (!tryAcquireBytes(sizeBytes)) {
            throw createRefusal();
        }
    }

    /** Adds {@code sizeBytes} unless it is positive and exceeds the limit or the pool. */
    public boolean tryAcquireBytes(long sizeBytes) {
        return tryAcquireBytes(sizeBytes, limitBytes);
    }

    /** As {@link #tryAcquireBytes(long)}, for a caller whose priority gives it the limit {@code maxUsedBytes}. */
    public boolean tryAcquireBytes(long sizeBytes, long maxUsedBytes) {
        long newBytes = changeBytes(sizeBytes);
        boolean exceedsLimit = sizeBytes > 0 && newBytes > maxUsedBytes;
        boolean isRefused =
                exceedsLimit || (sizeBytes > 0 && newBytes > guaranteedBytes && pool.getFreeBytes(use.getKind()) < 0);
        if (isRefused) {
            if (!exceedsLimit) {
                pool.recordRefusal();
            }
            var _ = changeBytes(-sizeBytes);
        }
        pool.updateCacheCapacity();
        return !isRefused;
    }

    /** Throws 53000 if the limit is reached or the pool is full. */
    public void requireFreeBytes() {
        if (getFreeBytes() <= 0) {
            throw createRefusal();
        }
    }

    /** Adds {@code sizeBytes}, which may be negative, regardless of the limits. */
    public void addBytes(long sizeBytes) {
        var _ = changeBytes(sizeBytes);
        pool.updateCacheCapacity();
    }

    /** Sets the size of memory that is measured instead of charged. One thread at a time may call it. */
    public void setUsedBytes(long sizeBytes) {
        addBytes(sizeBytes - usedBytes.get());
    }

    /** Returns the error 53000, which names the tighter one of the limit and the pool. */
    public WharfException createRefusal() {
        if (pool.getFreeBytes(use.getKind()) < limitBytes - usedBytes.get()) {
            return WharfException.createOverloaded(
                            "%s exceed the free memory of this node".formatted(use.getSubject()), RETRY_DELAY)
                    .withDetail(pool.describeUsage());
        }
        return WharfException.createOverloaded(
                "%s exceed this node's limit of %d bytes".formatted(use.getSubject(), limitBytes), RETRY_DELAY);
    }

    private long changeBytes(long sizeBytes) {
        long newBytes = usedBytes.addAndGet(sizeBytes);
        long chargedBytes = (newBytes & -UNIT_BYTES) - ((newBytes - sizeBytes) & -UNIT_BYTES);
        if (chargedBytes != 0) {
            pool.addBytes(use, chargedBytes);
        }
        return newBytes;
    }
}
