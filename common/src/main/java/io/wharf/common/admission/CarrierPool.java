package io.wharf.common.admission;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Platform threads that run virtual threads, earliest deadline first. Nothing preempts a virtual thread, so the pool adds a
 * carrier for each one that runs for long, and the kernel then shares the cores between them. Idle carriers wait on the
 * sockets themselves, so a request wakes one thread. See journal/connection-model.md. Thread-safe.
 */
final class CarrierPool {
    /** A request is slow once it has run for this long. */
    static final Duration TIME_SLICE = Duration.ofMillis(10);

    /** Busy carriers poll the sockets this often, so that a request waits in the queue, where its delay is measured. */
    private static final long POLL_PERIOD_NANOS = Duration.ofMillis(1).toNanos() / 2;

    /** An idle carrier checks this often whether it is surplus. */
    private static final int IDLE_TIMEOUT_MILLIS = 1000;

    private static final int MIN_SPARE_CARRIER_COUNT = 4;

    /** The queue is locked for far less time than it takes to park and wake a thread. */
    private static final long MAX_SPIN_NANOS = 50_000;

    private record Task(Runnable continuation, long deadlineNanos) implements Comparable<Task> {
        @Override
        public int compareTo(Task other) {
            return Long.signum(deadlineNanos - other.deadlineNanos);
        }
    }

    private final class Carrier extends Thread {
        private final Epoll.Events events = new Epoll.Events();
        private volatile boolean busy;
        private volatile long startNanos;

        Carrier() {
            super(null, null, name, 0, false);
            setDaemon(true);
        }

        @Override
        public void run() {
            try {
                while (carriers.size() <= targetCarrierCount || !tryRetireCarrier(this)) {
                    runNextTask();
                }
            } finally {
                carriers.remove(this);
                wakeCarrier();
            }
        }

        private void runNextTask() {
            if (getWaitingCount() == 0) {
                idleCount.incrementAndGet();
                int eventCount = epoll.awaitEvents(events, getWaitingCount() == 0 ? IDLE_TIMEOUT_MILLIS : 0);
                idleCount.decrementAndGet();
                dispatchEvents(events, eventCount);
            } else {
                pollSocketsIfDue(events);
            }
            Task task = pollTask();
            if (task != null) {
                wakeCarrier();
                startNanos = System.nanoTime();
                busy = true;
                task.continuation.run();
                busy = false;
            }
        }

        /** Returns whether this carrier is about to take a task from the queue of {@code pool}. */
        private boolean isPolling(CarrierPool pool) {
            return !busy && pool.equals(CarrierPool.this);
        }
    }

    private final String name;
    private final int coreCount;
    private final Epoll epoll = new Epoll();
    private final Epoll.Events monitorEvents = new Epoll.Events();
    private final SocketPoller poller = new SocketPoller(epoll);
    private final Set<Carrier> carriers = ConcurrentHashMap.newKeySet();
    private final ReentrantLock queueLock = new ReentrantLock();
    private final Queue<Task> tasks = new PriorityQueue<>();
    private volatile int waitingCount;
    private final AtomicInteger idleCount = new AtomicInteger();
    private volatile int targetCarrierCount;
    private volatile long lastPollNanos = System.nanoTime();

    CarrierPool(String name, int coreCount) {
        this.name = name;
        this.coreCount = coreCount;
        adjustCarrierCount();
    }

    SocketPoller getPoller() {
        return poller;
    }

    void submitContinuation(Runnable continuation, long deadlineNanos) {
        addTask(new Task(continuation, deadlineNanos));
        if (!(Thread.currentThread() instanceof Carrier carrier && carrier.isPolling(this))) {
            wakeCarrier();
        }
    }

    int getWaitingCount() {
        return waitingCount;
    }

    /** One thread calls this once in each {@link #TIME_SLICE}. */
    void monitorCarriers() {
        adjustCarrierCount();
        pollSocketsIfDue(monitorEvents);
    }

    private void addTask(Task task) {
        lockQueue();
        try {
            tasks.add(task);
            waitingCount = tasks.size();
        } finally {
            queueLock.unlock();
        }
    }

    private @Nullable Task pollTask() {
        lockQueue();
        try {
            Task task = tasks.poll();
            waitingCount = tasks.size();
            return task;
        } finally {
            queueLock.unlock();
        }
    }

    private void lockQueue() {
        long startNanos = System.nanoTime();
        while (!queueLock.tryLock()) {
            if (System.nanoTime() - startNanos > MAX_SPIN_NANOS) {
                queueLock.lock();
                return;
            }
            Thread.onSpinWait();
        }
    }

    private void wakeCarrier() {
        if (waitingCount > 0 && idleCount.get() > 0) {
            epoll.wakeThread();
        }
    }

    private void pollSocketsIfDue(Epoll.Events events) {
        if (idleCount.get() == 0 && System.nanoTime() - lastPollNanos >= POLL_PERIOD_NANOS) {
            dispatchEvents(events, epoll.awaitEvents(events, 0));
        }
    }

    private void dispatchEvents(Epoll.Events events, int eventCount) {
        lastPollNanos = System.nanoTime();
        poller.dispatchEvents(events, eventCount);
    }

    private synchronized boolean tryRetireCarrier(Carrier carrier) {
        return carriers.size() > targetCarrierCount && carriers.remove(carrier);
    }

    private synchronized void adjustCarrierCount() {
        long slowStartNanos = System.nanoTime() - TIME_SLICE.toNanos();
        int occupiedCount = 0;
        for (Carrier carrier : carriers) {
            occupiedCount += carrier.busy && carrier.startNanos - slowStartNanos < 0 ? 1 : 0;
        }
        targetCarrierCount = coreCount + Math.min(occupiedCount, Math.max(MIN_SPARE_CARRIER_COUNT, coreCount));
        while (carriers.size() < targetCarrierCount) {
            Carrier carrier = new Carrier();
            carriers.add(carrier);
            carrier.start();
        }
    }
}
