package io.wharf.common.admission;

import io.wharf.common.WharfException;
import io.wharf.common.cpu.CpuAccount;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.Constructor;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The virtual thread of one connection on a {@link SessionScheduler}, and the state of its current request. The virtual
 * threads that it starts inherit its scheduler, and are slow while its request is. Only the thread itself calls the public
 * methods, once it has started.
 */
public final class SessionThread {
    private static final Constructor<?> BUILDER_CONSTRUCTOR = findBuilderConstructor();
    private static final ScopedValue<SessionThread> CURRENT = ScopedValue.newInstance();
    private static final int NO_SLOT = -1;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    /** A shorter interval counts whole, which saves a system call. */
    private static final long MIN_MEASURED_NANOS = Duration.ofMillis(1).toNanos();

    /** One run of a virtual thread on a carrier. Only that carrier uses it. */
    private final class Interval {
        private final long carrierId = Thread.currentThread().threadId();
        private final long startNanos = System.nanoTime();
        private final long startCpuNanos = THREADS.getCurrentThreadCpuTime();
        private long chargedNanos;

        /** Adds the CPU time since the last call to the account. */
        void chargeTime() {
            long elapsedNanos = System.nanoTime() - startNanos;
            long cpuNanos = elapsedNanos < MIN_MEASURED_NANOS
                    ? elapsedNanos
                    : Math.max(chargedNanos, THREADS.getThreadCpuTime(carrierId) - startCpuNanos);
            cpuAccount.addNanos(cpuNanos - chargedNanos);
            chargedNanos = cpuNanos;
        }
    }

    private final SessionScheduler scheduler;
    private final CpuAccount cpuAccount = new CpuAccount();
    private @Nullable Interval ownInterval;
    /** The task that runs this thread, as opposed to those of the threads that it starts. */
    private volatile @Nullable Runnable ownContinuation;

    /** The carrier that runs this thread, or null while it waits. */
    private final AtomicReference<@Nullable Thread> carrier = new AtomicReference<>();

    private volatile boolean awaitsRequest = true;
    /** The CPU time of the request, without the intervals that ended by blocking. By elapsed time, all requests of a busy node would be slow. */
    private volatile long runNanos;

    private long arrivalNanos;
    private long delayNanos;
    private boolean refusedOnArrival;
    private long intervalStartNanos;
    private long intervalStartCpuNanos;
    private int historySlot = NO_SLOT;
    private long expectedNanos;

    public SessionThread(SessionScheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Returns the unstarted thread. Its start counts as the arrival of a request. Call it once. */
    public Thread createThread(Runnable task) {
        try {
            Executor executor = this::submitContinuation;
            return ((Thread.Builder) BUILDER_CONSTRUCTOR.newInstance(executor)).unstarted(() -> {
                cpuAccount.bindAccount().where(CURRENT, this).run(task);
                scheduler.recordSessionEnd();
            });
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("cannot create a virtual thread", exception);
        }
    }

    /** Returns the instance whose thread is the caller. */
    public static SessionThread getCurrent() {
        return CURRENT.get();
    }

    /** Returns the CPU time that the caller's session has used since the last call, on all threads. It is 0 on any other than a session's thread. */
    public static long takeCpuNanos() {
        if (!CURRENT.isBound()) {
            return 0;
        }
        SessionThread thread = CURRENT.get();
        Objects.requireNonNull(thread.ownInterval).chargeTime();
        return thread.cpuAccount.takeNanos();
    }

    /** Makes the carriers poll {@code socket}, until the result is closed. */
    public SocketPoller.Registration registerSocket(SocketChannel socket) throws IOException {
        return scheduler.getPoller().registerSocket(socket);
    }

    /** Returns whether to admit the request that has just arrived. */
    public boolean tryAdmitRequest() {
        if (refusedOnArrival && !scheduler.refusesOnArrival()) {
            // The backlog at its arrival may have consisted of closing connections.
            refusedOnArrival = false;
            awaitsRequest = true;
        }
        if (awaitsRequest && scheduler.hasWaitingRequests()) {
            // The request was read without blocking, so it has not passed through the queue yet.
            yieldCarrier();
        }
        awaitsRequest = false;
        return !refusedOnArrival && scheduler.tryAdmitNewRequest(arrivalNanos, delayNanos);
    }

    /**
     * Returns whether to admit a statement with the text {@code sql}. If it is the request's first and such statements are
     * not fast, this call waits for a carrier of their queue.
     *
     * @param isAdmitted whether the statement continues work that has started, and so is never refused
     */
    public boolean tryAdmitStatement(String sql, boolean isAdmitted) {
        awaitsRequest = false;
        if (historySlot == NO_SLOT) {
            int slot = RunTimeHistory.computeSlot(sql);
            long averageNanos = scheduler.getHistory().getAverageNanos(slot);
            boolean slow = SessionScheduler.isSlow(averageNanos);
            boolean changesQueue = slow || scheduler.isMedium(averageNanos);
            if (changesQueue
                    && !(slow
                            ? scheduler.tryAdmitSlowRequest(arrivalNanos, averageNanos)
                            : scheduler.tryAdmitMediumRequest())
                    && !isAdmitted) {
                return false;
            }
            scheduler.addRefusalCredit(averageNanos);
            historySlot = slot;
            if (changesQueue) {
                expectedNanos = averageNanos;
                yieldCarrier();
            }
        }
        return true;
    }

    /**
     * Ends a request.
     *
     * @param continues whether the next request belongs to the same admitted work, and so goes before new requests
     */
    public void finishRequest(boolean continues) {
        updateRunTime();
        if (historySlot != NO_SLOT && runNanos < SessionScheduler.LONG_RUN_NANOS) {
            scheduler.getHistory().recordRun(historySlot, runNanos);
        }
        historySlot = NO_SLOT;
        runNanos = 0;
        expectedNanos = 0;
        arrivalNanos = intervalStartNanos;
        delayNanos = 0;
        refusedOnArrival = false;
        awaitsRequest = !continues;
    }

    /** Returns how long the current request has waited for a core before it started. */
    public long getDelayNanos() {
        return delayNanos;
    }

    public WharfException createRefusal() {
        return scheduler.getLimits().createRefusal("a core");
    }

    /** Returns whether refusals are still rare enough, relative to admitted requests, to be sent without delay. */
    public boolean tryAcquireRefusalCredit() {
        return scheduler.tryAcquireRefusalCredit();
    }

    @SuppressWarnings("ThreadPriorityCheck") // For a virtual thread, this is the only way to give up its carrier.
    private static void yieldCarrier() {
        Thread.yield();
    }

    private void updateRunTime() {
        long nowNanos = System.nanoTime();
        long intervalNanos = nowNanos - intervalStartNanos;
        Thread currentCarrier = carrier.get();
        if (intervalNanos >= MIN_MEASURED_NANOS && currentCarrier != null) {
            long cpuNanos = THREADS.getThreadCpuTime(currentCarrier.threadId());
            intervalNanos = Math.min(intervalNanos, cpuNanos - intervalStartCpuNanos);
            intervalStartCpuNanos = cpuNanos;
        }
        long totalNanos = runNanos + intervalNanos;
        // Long requests take turns, so in a backlog none may finish for a long time.
        if (historySlot != NO_SLOT
                && runNanos < SessionScheduler.LONG_RUN_NANOS
                && totalNanos >= SessionScheduler.LONG_RUN_NANOS) {
            scheduler.getHistory().recordRun(historySlot, SessionScheduler.LONG_RUN_NANOS);
        }
        runNanos = totalNanos;
        intervalStartNanos = nowNanos;
    }

    private void submitContinuation(Runnable continuation) {
        if (ownContinuation == null) {
            ownContinuation = continuation;
        }
        if (!continuation.equals(ownContinuation)) {
            scheduler.submitStartedRequest(() -> runChildInterval(continuation), System.nanoTime(), runNanos, 0);
        } else if (awaitsRequest) {
            awaitsRequest = false;
            arrivalNanos = System.nanoTime();
            refusedOnArrival = scheduler.refusesOnArrival();
            if (refusedOnArrival) {
                scheduler.submitStartedRequest(() -> runInterval(continuation), arrivalNanos, 0, 0);
                return;
            }
            scheduler.submitNewRequest(
                    () -> {
                        delayNanos = System.nanoTime() - arrivalNanos;
                        runInterval(continuation);
                    },
                    arrivalNanos);
        } else {
            // A thread that yields is submitted by its own carrier.
            if (Thread.currentThread().equals(carrier.get())) {
                updateRunTime();
            }
            scheduler.submitStartedRequest(() -> runInterval(continuation), arrivalNanos, runNanos, expectedNanos);
        }
    }

    private void runInterval(Runnable continuation) {
        carrier.set(Thread.currentThread());
        Interval interval = new Interval();
        ownInterval = interval;
        intervalStartNanos = interval.startNanos;
        intervalStartCpuNanos = interval.startCpuNanos;
        continuation.run();
        carrier.compareAndSet(Thread.currentThread(), null);
        interval.chargeTime();
    }

    private void runChildInterval(Runnable continuation) {
        Interval interval = new Interval();
        continuation.run();
        interval.chargeTime();
    }

    /** The JDK has no public way to give a virtual thread a scheduler. This one needs {@code --add-opens java.base/java.lang}. */
    private static Constructor<?> findBuilderConstructor() {
        try {
            // The JDK's socket pollers may be virtual threads, which must not inherit a session's scheduler.
            Class.forName("sun.nio.ch.Poller");
            Constructor<?> constructor = Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
                    .getDeclaredConstructor(Executor.class);
            constructor.setAccessible(true);
            return constructor;
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("this JDK cannot run virtual threads on a custom scheduler", exception);
        }
    }
}
