package io.wharf.common.memory;

import io.wharf.common.FatalErrors;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;

/** Scales the capacities of all caches by one factor, so that they fit in what the accounts leave of the pool. Thread-safe. */
final class CacheRevoker {
    /** The factor is a number of steps out of this many. The caches keep one step, without which no query would progress. */
    private static final int MAX_STEP_COUNT = 16;

    private record Registration<T>(
            MemoryUse use,
            long maxBytes,
            WeakReference<T> reference,
            ToLongFunction<T> sizeGetter,
            ObjLongConsumer<T> capacitySetter) {
        long getSizeBytes() {
            T cache = reference.get();
            return cache == null ? 0 : sizeGetter.applyAsLong(cache);
        }

        void scaleCapacity(int stepCount) {
            T cache = reference.get();
            if (cache != null) {
                capacitySetter.accept(cache, maxBytes - maxBytes / MAX_STEP_COUNT * (MAX_STEP_COUNT - stepCount));
            }
        }
    }

    private final Executor executor;
    private final List<Registration<?>> registrations = new CopyOnWriteArrayList<>();
    private final AtomicBoolean isResizePending = new AtomicBoolean();
    private volatile long stepBytes = 1;
    private volatile int stepCount = MAX_STEP_COUNT;

    CacheRevoker(Executor executor) {
        this.executor = executor;
    }

    <T> void registerCache(
            MemoryUse use, long maxBytes, T cache, ToLongFunction<T> sizeGetter, ObjLongConsumer<T> capacitySetter) {
        registrations.removeIf(registration -> registration.reference.refersTo(null));
        registrations.add(new Registration<>(use, maxBytes, new WeakReference<>(cache), sizeGetter, capacitySetter));
        if (stepCount < MAX_STEP_COUNT) {
            scheduleResize();
        }
    }

    MemoryPool.CacheScope openScope() {
        List<Registration<?>> earlierRegistrations = List.copyOf(registrations);
        return () -> registrations.retainAll(earlierRegistrations);
    }

    long getSizeBytes(MemoryUse use) {
        return registrations.stream()
                .filter(registration -> registration.use == use)
                .mapToLong(Registration::getSizeBytes)
                .sum();
    }

    /** Estimates what the caches would hold at their full capacities, so that the share of an empty one shrinks no other. */
    void measureDemand() {
        int currentCount = stepCount;
        stepBytes = 1
                + registrations.stream()
                        .mapToLong(registration -> Math.min(
                                registration.maxBytes / MAX_STEP_COUNT, registration.getSizeBytes() / currentCount))
                        .sum();
    }

    /** The capacities rise one step later than they fall, so that a load near a boundary does not resize them for each request. */
    void setAvailableBytes(long availableBytes) {
        int oldCount = stepCount;
        if (oldCount > 1 && availableBytes < oldCount * stepBytes) {
            stepCount = Math.clamp(availableBytes / stepBytes, 1, MAX_STEP_COUNT);
            scheduleResize();
        } else if (oldCount < MAX_STEP_COUNT && availableBytes >= (oldCount + 2) * stepBytes) {
            stepCount = Math.clamp(availableBytes / stepBytes - 1, 1, MAX_STEP_COUNT);
            scheduleResize();
        }
    }

    private void scheduleResize() {
        if (isResizePending.compareAndSet(false, true)) {
            executor.execute(FatalErrors.guardTask(this::resizeCaches));
        }
    }

    private synchronized void resizeCaches() {
        isResizePending.set(false);
        int currentCount = stepCount;
        registrations.forEach(registration -> registration.scaleCapacity(currentCount));
    }
}
