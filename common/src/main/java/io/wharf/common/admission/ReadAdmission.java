package io.wharf.common.admission;

import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import io.wharf.common.Cancellation;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits the small reads that miss a node's caches. They wait in several pools and at the store, so their delay is estimated from the
 * number that run and the rate at which they end. Thread-safe.
 */
public final class ReadAdmission {
    private static final DelayLimits LIMITS = new DelayLimits(
            16,
            Duration.ofSeconds(1),
            Duration.ofMillis(500),
            DelayLimits.INTERACTIVE.warmupDuration(),
            Duration.ofSeconds(1));

    /** How long an admitted wait may last behind more than the guaranteed number of earlier ones. */
    private static final Duration MAX_EXCESS_WAIT = Duration.ofSeconds(5);

    private static final ScopedValue<Wait> CURRENT_WAIT = ScopedValue.newInstance();

    private final class Wait {
        private final long startNanos = ticker.read();
        private final @Nullable Wait enclosing = CURRENT_WAIT.isBound() ? CURRENT_WAIT.get() : null;

        void checkDuration() {
            long elapsedNanos = ticker.read() - startNanos;
            if (elapsedNanos > AdmissionQueue.MAX_ELAPSED_WAIT.toNanos()
                    || (elapsedNanos > MAX_EXCESS_WAIT.toNanos() && !isGuaranteed(this))) {
                throw LIMITS.createRefusal(resource);
            }
            if (enclosing != null) {
                enclosing.checkDuration();
            }
        }
    }

    private final String resource;
    private final Ticker ticker;

    /** No read waits for this lock. On a busy node, each waiter would then wait for a core in turn. */
    private final ReentrantLock backlogLock = new ReentrantLock();

    private final Backlog backlog;
    private final AtomicInteger runningCount = new AtomicInteger();
    private final AtomicInteger unrecordedDepartureCount = new AtomicInteger();
    private volatile boolean admitsReads = true;

    /** Guarded by this. */
    private final Set<Wait> waits = new LinkedHashSet<>();

    /** @param resource the noun phrase with which a refusal names what is read */
    public ReadAdmission(String resource) {
        this(resource, Ticker.systemTicker());
    }

    ReadAdmission(String resource, Ticker ticker) {
        this.resource = resource;
        this.ticker = ticker;
        this.backlog = new Backlog(LIMITS, ticker);
    }

    /** Runs {@code read}, or throws 53000 during an overload. Only the first read of a write statement can be refused. */
    public <T extends @Nullable Object> T callRead(Supplier<T> read) {
        startRead();
        try {
            return read.get();
        } finally {
            endRead();
        }
    }

    /** Like {@link #callRead}, without a result. */
    public void runRead(Runnable read) {
        var _ = callRead(() -> {
            read.run();
            return true;
        });
    }

    /** Like {@link #callRead}, for a wait for the work of other threads. A statement's wait may also be refused later, by {@link #checkWait}. */
    public <T extends @Nullable Object> T callWait(Supplier<T> work) {
        if (Cancellation.findCurrent() == null) {
            return callRead(work);
        }
        return callRead(() -> {
            Wait wait = startWait();
            try {
                return ScopedValue.where(CURRENT_WAIT, wait).call(work::get);
            } finally {
                endWait(wait);
            }
        });
    }

    /** Throws 53000 if an enclosing {@link #callWait} has lasted too long. Call it periodically. */
    public static void checkWait() {
        if (CURRENT_WAIT.isBound()) {
            CURRENT_WAIT.get().checkDuration();
        }
    }

    private synchronized Wait startWait() {
        Wait wait = new Wait();
        waits.add(wait);
        return wait;
    }

    private synchronized void endWait(Wait wait) {
        waits.remove(wait);
    }

    private synchronized boolean isGuaranteed(Wait wait) {
        return Iterables.contains(Iterables.limit(waits, LIMITS.guaranteedWaitingCount()), wait);
    }

    private void startRead() {
        Cancellation statement = Cancellation.findCurrent();
        int count = runningCount.get();
        updateBacklog(count);
        // Refusals cannot shorten the latency of the store itself, so some reads always run.
        if (!admitsReads
                && count >= LIMITS.guaranteedWaitingCount()
                && (statement == null
                        || (statement.getAdmissionNanos().isEmpty()
                                && !statement.getPassedAdmissions().contains(this)))) {
            throw LIMITS.createRefusal(resource);
        }
        if (statement != null) {
            statement.getPassedAdmissions().add(this);
        }
        runningCount.incrementAndGet();
    }

    private void endRead() {
        unrecordedDepartureCount.incrementAndGet();
        updateBacklog(runningCount.getAndDecrement());
    }

    /** Skips the sample if another thread is taking one. */
    private void updateBacklog(int count) {
        if (backlogLock.tryLock()) {
            try {
                admitsReads = backlog.tryAdmit(count);
                backlog.recordDepartures(unrecordedDepartureCount.getAndSet(0));
            } finally {
                backlogLock.unlock();
            }
        }
    }
}
