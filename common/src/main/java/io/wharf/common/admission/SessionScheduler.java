package io.wharf.common.admission;

import com.google.common.base.Suppliers;
import io.wharf.common.FatalErrors;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Shares the cores among the sessions' virtual threads. Unlike the JDK's scheduler, it knows how long each request has
 * waited and run. Requests that have started go before new ones, and slow requests have their own carriers, so that fast
 * ones never queue behind them. See journal/admission.md. Thread-safe.
 */
public final class SessionScheduler {
    /** A new request goes before one that has started only if it has waited this much longer. */
    private static final long NEW_REQUEST_OFFSET_NANOS = Duration.ofSeconds(1).toNanos();
    /**
     * Slow requests run in order of arrival, so that few hold memory at one time, but each is set back by this multiple of its
     * run time.
     */
    private static final int RUN_TIME_WEIGHT = 4;
    /** Requests that have run for this long take turns instead, with {@link #LONG_REQUEST_OFFSET_NANOS}. */
    static final long LONG_RUN_NANOS = Duration.ofMillis(200).toNanos();

    private static final long LONG_REQUEST_OFFSET_NANOS = Duration.ofMillis(50).toNanos();
    /** A longer time between two runs of the monitor is a pause of the process. */
    private static final long MIN_PAUSE_NANOS = Duration.ofMillis(150).toNanos();

    /** During an overload, statements from this run time up to the slow ones have a queue of their own. */
    private static final long MIN_MEDIUM_NANOS = Duration.ofMillis(1).toNanos();

    /** That queue is used until this long after the last refusal. */
    private static final long SEPARATION_NANOS = Duration.ofSeconds(2).toNanos();

    /** The medium carriers may get only this fraction of the cores. */
    private static final int MEDIUM_SHARE_DIVISOR = 2;

    private static final int MEDIUM_REQUESTS_PER_CORE = 16;

    /** About ten times the cost of a refusal. */
    private static final long RUN_NANOS_PER_REFUSAL_CREDIT = 300_000;

    private static final int REFUSAL_CREDITS_PER_REQUEST = 2;
    private static final int MAX_REFUSAL_CREDITS = 20_000;

    private static final Supplier<SessionScheduler> SHARED = Suppliers.memoize(
            () -> new SessionScheduler(Runtime.getRuntime().availableProcessors(), DelayLimits.INTERACTIVE));

    private final int coreCount;
    private final DelayLimits limits;
    private final CarrierPool fastPool;
    private final CarrierPool slowPool;
    private final CarrierPool mediumPool;
    private final AtomicLong mediumRunNanos = new AtomicLong();
    private volatile long separationEndNanos = System.nanoTime();
    private volatile OverloadDetector fastDetector;
    private volatile OverloadDetector slowDetector;
    private volatile RunTimeHistory history = new RunTimeHistory();
    private final AtomicLong refusalCredits = new AtomicLong();
    /** The estimated remaining run time of the slow requests that wait. */
    private final AtomicLong slowRunNanos = new AtomicLong();
    /** The part of {@link #slowRunNanos} of the requests that run in order of arrival. */
    private final AtomicLong orderedRunNanos = new AtomicLong();

    /** How long the latest new request has waited for its admission, or 0 if a session has ended since. */
    private volatile long lastDelayNanos;

    /** Excludes the requests that are refused on arrival, which would otherwise cause each other's refusal. */
    private final LongAdder waitingNewRequestCount = new LongAdder();

    /** Confined to the monitor thread. */
    private long lastMonitorNanos = System.nanoTime();

    SessionScheduler(int coreCount, DelayLimits limits) {
        this.coreCount = coreCount;
        this.limits = limits;
        this.fastPool = new CarrierPool("session-carrier", coreCount);
        this.slowPool = new CarrierPool("slow-session-carrier", coreCount);
        this.mediumPool = new CarrierPool("medium-session-carrier", coreCount);
        this.fastDetector = new OverloadDetector(limits, OverloadDetector.LOAD_ONSET);
        this.slowDetector = new OverloadDetector(limits, OverloadDetector.LOAD_ONSET);
        long periodNanos = CarrierPool.TIME_SLICE.toNanos();
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("session-monitor").daemon().factory())
                .scheduleWithFixedDelay(
                        FatalErrors.guardTask(() -> {
                            detectPause();
                            fastPool.monitorCarriers();
                            mediumPool.monitorCarriers();
                            slowPool.monitorCarriers();
                        }),
                        periodNanos,
                        periodNanos,
                        TimeUnit.NANOSECONDS);
    }

    /** Returns the scheduler of this process. It never stops, because the threads that a session starts may outlive it. */
    public static SessionScheduler getShared() {
        return SHARED.get();
    }

    /** Discards the delays and run times of all earlier requests. */
    public void resetAdmission() {
        fastDetector = new OverloadDetector(limits, OverloadDetector.LOAD_ONSET);
        slowDetector = new OverloadDetector(limits, OverloadDetector.LOAD_ONSET);
        history = new RunTimeHistory();
        separationEndNanos = System.nanoTime();
    }

    SocketPoller getPoller() {
        return fastPool.getPoller();
    }

    DelayLimits getLimits() {
        return limits;
    }

    void submitNewRequest(Runnable continuation, long arrivalNanos) {
        waitingNewRequestCount.increment();
        fastPool.submitContinuation(
                () -> {
                    waitingNewRequestCount.decrement();
                    continuation.run();
                },
                arrivalNanos + NEW_REQUEST_OFFSET_NANOS);
    }

    /** Returns whether the backlog that started an overload still waits, so that a new request would be refused behind it. */
    boolean refusesOnArrival() {
        return lastDelayNanos > limits.overloadDelay().toNanos()
                && waitingNewRequestCount.sum() > limits.guaranteedWaitingCount()
                && fastDetector.isOverloaded();
    }

    /** A closing connection waits like a new request, so the queue may hold nothing else. */
    void recordSessionEnd() {
        lastDelayNanos = 0;
    }

    private void detectPause() {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastMonitorNanos > MIN_PAUSE_NANOS) {
            fastDetector.recordPause(nowNanos);
            slowDetector.recordPause(nowNanos);
        }
        lastMonitorNanos = nowNanos;
    }

    static boolean isSlow(long runNanos) {
        return runNanos >= CarrierPool.TIME_SLICE.toNanos();
    }

    RunTimeHistory getHistory() {
        return history;
    }

    void addRefusalCredit(long expectedNanos) {
        if (refusalCredits.get() < MAX_REFUSAL_CREDITS) {
            refusalCredits.addAndGet(REFUSAL_CREDITS_PER_REQUEST + expectedNanos / RUN_NANOS_PER_REFUSAL_CREDIT);
        }
    }

    boolean tryAcquireRefusalCredit() {
        return refusalCredits.getAndUpdate(credits -> Math.max(0, credits - 1)) > 0;
    }

    /** {@code expectedNanos} is 0 for a request that was admitted as a fast one. */
    void submitStartedRequest(Runnable continuation, long arrivalNanos, long runNanos, long expectedNanos) {
        long countedNanos = Math.min(Math.max(runNanos, expectedNanos), LONG_RUN_NANOS);
        if (!isSlow(countedNanos) && expectedNanos > 0) {
            mediumRunNanos.addAndGet(expectedNanos);
            mediumPool.submitContinuation(
                    () -> {
                        mediumRunNanos.addAndGet(-expectedNanos);
                        continuation.run();
                    },
                    arrivalNanos);
            return;
        }
        if (!isSlow(countedNanos)) {
            fastPool.submitContinuation(continuation, System.nanoTime());
            return;
        }
        long orderedNanos = runNanos < LONG_RUN_NANOS ? countedNanos : 0;
        slowRunNanos.addAndGet(countedNanos);
        orderedRunNanos.addAndGet(orderedNanos);
        slowPool.submitContinuation(
                () -> {
                    slowRunNanos.addAndGet(-countedNanos);
                    orderedRunNanos.addAndGet(-orderedNanos);
                    continuation.run();
                },
                runNanos < LONG_RUN_NANOS
                        ? arrivalNanos + RUN_TIME_WEIGHT * runNanos
                        : System.nanoTime() + LONG_REQUEST_OFFSET_NANOS);
    }

    boolean hasWaitingRequests() {
        return fastPool.getWaitingCount() > 0;
    }

    /** A refusal shortens only the wait of the requests behind it, so a request with few of those is admitted. */
    boolean tryAdmitNewRequest(long arrivalNanos, long delayNanos) {
        long nowNanos = System.nanoTime();
        lastDelayNanos = delayNanos;
        if (!slowDetector
                .hasStartedWarmup()) { // The first slow statements of a node that has long been under load need no
            // warm-up.
            slowDetector.addSample(nowNanos, 0, 0);
        }
        int waitingCount = fastPool.getWaitingCount();
        boolean admitted = fastDetector.tryAdmit(nowNanos, arrivalNanos, waitingCount, delayNanos)
                || waitingCount <= limits.guaranteedWaitingCount();
        if (!admitted) {
            separationEndNanos = nowNanos + SEPARATION_NANOS;
        }
        return admitted;
    }

    /** Returns whether a statement that is not slow should leave the fast queue, so that it causes no refusal of cheaper ones. */
    boolean isMedium(long expectedNanos) {
        return expectedNanos >= MIN_MEDIUM_NANOS && separationEndNanos - System.nanoTime() > 0;
    }

    boolean tryAdmitMediumRequest() {
        boolean admitted = mediumPool.getWaitingCount()
                        <= Math.min(limits.guaranteedWaitingCount(), MEDIUM_REQUESTS_PER_CORE * coreCount)
                || MEDIUM_SHARE_DIVISOR * mediumRunNanos.get() / coreCount
                        <= limits.targetDelay().toNanos();
        if (!admitted) {
            separationEndNanos = System.nanoTime() + SEPARATION_NANOS;
        }
        return admitted;
    }

    /** A request that is expected to end well before it takes turns passes those that do, so they cannot cause its refusal. */
    boolean tryAdmitSlowRequest(long arrivalNanos, long expectedNanos) {
        return slowDetector.tryAdmit(
                        System.nanoTime(), arrivalNanos, slowPool.getWaitingCount(), slowRunNanos.get() / coreCount)
                || (expectedNanos < LONG_RUN_NANOS / 2
                        && orderedRunNanos.get() / coreCount
                                <= limits.targetDelay().toNanos());
    }
}
