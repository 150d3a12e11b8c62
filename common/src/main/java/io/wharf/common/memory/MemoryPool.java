package io.wharf.common.memory;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Policy;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.memory.MemoryUse.Kind;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;

/**
 * Bounds the sum of all {@linkplain MemoryUse uses} of a heap. Sessions and commits charge {@linkplain MemoryAccount accounts},
 * and caches get what those leave. Sessions cannot take the reserve of commits and flushes. Thread-safe and lock-free.
 */
public final class MemoryPool {
    /** The pool of this process. */
    public static final MemoryPool HEAP = new MemoryPool(
            Runtime.getRuntime().maxMemory(),
            task -> Thread.ofPlatform().name("memory-revoker").daemon().start(task));

    /** The rest of the heap is for the garbage collector and for short-lived objects. */
    private static final int CAPACITY_PERCENT = 70;

    /** Sessions leave this much to commits and flushes, and always a third of it more than those use. */
    private static final int RESERVE_PERCENT = 15;

    /** A full pool still grants this fraction of each share, so that small requests continue. */
    private static final int GUARANTEE_DIVISOR = 16;

    /** Closing it unregisters the caches that any thread has registered since it was opened. */
    public interface CacheScope extends AutoCloseable {
        @Override
        void close();
    }

    private final long heapBytes;
    private final long capacityBytes;
    private final long reserveBytes;
    private final CacheRevoker caches;
    private final AtomicLong sessionBytes = new AtomicLong();
    private final AtomicLong commitBytes = new AtomicLong();
    private final AtomicLongArray bytesByUse = new AtomicLongArray(MemoryUse.values().length);

    private volatile boolean hasRefused;

    /** {@code revocationExecutor} resizes the caches, so that a thread that charges an account may hold any lock. */
    public MemoryPool(long heapBytes, Executor revocationExecutor) {
        this.heapBytes = heapBytes;
        this.capacityBytes = heapBytes / 100 * CAPACITY_PERCENT;
        this.reserveBytes = heapBytes / 100 * RESERVE_PERCENT;
        this.caches = new CacheRevoker(revocationExecutor);
    }

    public long getHeapBytes() {
        return heapBytes;
    }

    public long getLimitBytes(MemoryUse use) {
        return heapBytes / 100 * use.getHeapPercent();
    }

    /** Returns an account with the whole share of {@code use}. Its user must release what it has charged. */
    public MemoryAccount openAccount(MemoryUse use) {
        return openAccount(use, getLimitBytes(use));
    }

    public MemoryAccount openAccount(MemoryUse use, long limitBytes) {
        requireRevocable(use, false);
        return new MemoryAccount(this, use, limitBytes);
    }

    /**
     * Lets the pool lower the capacity of {@code cache} from {@code maxBytes}, and raise it again. The reference to the cache is
     * weak, but a concurrent collector retains it while a {@link HeapMonitor} reads it; see {@link #openCacheScope}.
     */
    public void registerCache(MemoryUse use, long maxBytes, RevocableMemory cache) {
        requireRevocable(use, true);
        caches.registerCache(use, maxBytes, cache, RevocableMemory::getHeapBytes, RevocableMemory::setHeapCapacity);
    }

    public CacheScope openCacheScope() {
        return caches.openScope();
    }

    /** Registers and returns {@code cache}, whose weights and maximum weight must be in bytes. */
    @CanIgnoreReturnValue
    public <C extends Cache<?, ?>> C registerCache(MemoryUse use, C cache) {
        requireRevocable(use, true);
        caches.registerCache(
                use,
                getEviction(cache).getMaximum(),
                cache,
                registered -> getEviction(registered).weightedSize().orElseThrow(),
                (registered, maxBytes) -> getEviction(registered).setMaximum(maxBytes));
        return cache;
    }

    @SuppressWarnings("EnumOrdinal")
    public long getUsedBytes(MemoryUse use) {
        return use.getKind() == Kind.REVOCABLE ? caches.getSizeBytes(use) : bytesByUse.get(use.ordinal());
    }

    /** Returns the size of all caches and accounts but {@link MemoryUse#UNTRACKED}. */
    long getTrackedBytes() {
        return Arrays.stream(MemoryUse.values())
                .filter(use -> use != MemoryUse.UNTRACKED)
                .mapToLong(this::getUsedBytes)
                .sum();
    }

    void recordRefusal() {
        hasRefused = true;
    }

    /** Returns whether the pool is full, or has refused a charge since the previous call. */
    boolean takeRefusalFlag() {
        boolean wasSet = hasRefused;
        hasRefused = false;
        return wasSet || getFreeBytes(Kind.SESSION) <= 0;
    }

    long getGuaranteedBytes(MemoryUse use) {
        return switch (use) {
            case DATABASE_STATES -> reserveBytes;
            case SMALL_WRITES -> getLimitBytes(use) / 2;
            default -> getLimitBytes(use) / GUARANTEE_DIVISOR;
        };
    }

    /** Returns what accounts of {@code kind} may still charge. It is negative if the pool is overdrawn. */
    long getFreeBytes(Kind kind) {
        return capacityBytes
                - sessionBytes.get()
                - (kind == Kind.SESSION
                        ? Math.max(commitBytes.get() + reserveBytes / 3, reserveBytes)
                        : commitBytes.get());
    }

    @SuppressWarnings("EnumOrdinal")
    void addBytes(MemoryUse use, long sizeBytes) {
        bytesByUse.addAndGet(use.ordinal(), sizeBytes);
        (use.getKind() == Kind.COMMIT ? commitBytes : sessionBytes).addAndGet(sizeBytes);
    }

    /** Caches do not report their growth, so {@link HeapMonitor} calls this periodically. */
    void measureCaches() {
        caches.measureDemand();
        updateCacheCapacity();
    }

    void updateCacheCapacity() {
        caches.setAvailableBytes(getFreeBytes(Kind.REVOCABLE));
    }

    String describeUsage() {
        return Arrays.stream(MemoryUse.values())
                .filter(use -> use.getKind() != Kind.REVOCABLE)
                .map(use -> Map.entry(use, getUsedBytes(use)))
                .filter(entry -> entry.getValue() > 0)
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(3)
                .map(entry ->
                        "%d for %s".formatted(entry.getValue(), entry.getKey().getSubject()))
                .collect(Collectors.joining("; ", "Of its %d bytes, it uses ".formatted(capacityBytes), "."));
    }

    private static Policy.Eviction<?, ?> getEviction(Cache<?, ?> cache) {
        return cache.policy().eviction().orElseThrow();
    }

    private static void requireRevocable(MemoryUse use, boolean isRevocable) {
        if ((use.getKind() == Kind.REVOCABLE) != isRevocable) {
            throw new IllegalArgumentException("use %s is of kind %s, and cannot have %s"
                    .formatted(use, use.getKind(), isRevocable ? "a cache" : "an account"));
        }
    }
}
