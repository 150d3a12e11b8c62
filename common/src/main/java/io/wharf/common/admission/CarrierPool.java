package io.wharf.common.admission;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Platform threads that run virtual threads, earliest deadline first. Nothing preempts a virtual thread, so the pool adds a
 * carrier for each one that runs for long, and the kernel then shares the cores between them. Thread-safe.
 */
final class CarrierPool {
    /** A request is slow once it has run for this long. */
    static final Duration TIME_SLICE = Duration.ofMillis(10);

    private static final int MIN_SPARE_CARRIER_COUNT = 4;

    private final class Carrier extends Thread {
        private volatile boolean busy;
        private volatile long startNanos;

        Carrier(Runnable worker) {
            super(null, worker, name, 0, false);
            setDaemon(true);
        }

        @Override
        public void run() {
            carriers.add(this);
            try {
                super.run();
            } finally {
                carriers.remove(this);
            }
        }
    }

    private final class Task implements Runnable, Comparable<Task> {
        private final Runnable continuation;
        private final long deadlineNanos;

        Task(Runnable continuation, long deadlineNanos) {
            this.continuation = continuation;
            this.deadlineNanos = deadlineNanos;
        }

        @Override
        public int compareTo(Task other) {
            return Long.signum(deadlineNanos - other.deadlineNanos);
        }

        @Override
        public void run() {
            waitingCount.decrementAndGet();
            Carrier carrier = (Carrier) Thread.currentThread();
            carrier.startNanos = System.nanoTime();
            carrier.busy = true;
            continuation.run();
            carrier.busy = false;
        }
    }

    private final String name;
    private final int coreCount;
    private final Set<Carrier> carriers = ConcurrentHashMap.newKeySet();
    private final AtomicInteger waitingCount = new AtomicInteger();
    private final ThreadPoolExecutor executor;

    CarrierPool(String name, int coreCount) {
        this.name = name;
        this.coreCount = coreCount;
        this.executor = new ThreadPoolExecutor(
                coreCount,
                coreCount,
                1,
                TimeUnit.MINUTES,
                new PriorityBlockingQueue<>(),
                worker -> new Carrier(worker));
        executor.prestartAllCoreThreads();
    }

    void submitContinuation(Runnable continuation, long deadlineNanos) {
        waitingCount.incrementAndGet();
        executor.execute(new Task(continuation, deadlineNanos));
    }

    int getWaitingCount() {
        return waitingCount.get();
    }

    /** One thread calls this once in each {@link #TIME_SLICE}. */
    void adjustCarrierCount() {
        long slowStartNanos = System.nanoTime() - TIME_SLICE.toNanos();
        int occupiedCount = 0;
        for (Carrier carrier : carriers) {
            occupiedCount += carrier.busy && carrier.startNanos - slowStartNanos < 0 ? 1 : 0;
        }
        int size = coreCount + Math.min(occupiedCount, Math.max(MIN_SPARE_CARRIER_COUNT, coreCount));
        if (size > executor.getCorePoolSize()) {
            executor.setMaximumPoolSize(size);
            executor.setCorePoolSize(size);
            executor.prestartAllCoreThreads();
        } else if (size < executor.getCorePoolSize()) {
            executor.setCorePoolSize(size);
            executor.setMaximumPoolSize(size);
        }
    }
}
