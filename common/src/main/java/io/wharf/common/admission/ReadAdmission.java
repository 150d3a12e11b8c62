package io.wharf.common.admission;

import com.google.common.base.Ticker;
import io.wharf.common.Cancellation;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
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

    private final String resource;

    // Guarded by this.
    private final Backlog backlog = new Backlog(LIMITS, Ticker.systemTicker());
    private final Set<Cancellation> admittedStatements = Collections.newSetFromMap(new WeakHashMap<>());
    private int runningCount;

    /** @param resource the noun phrase with which a refusal names what is read */
    public ReadAdmission(String resource) {
        this.resource = resource;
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

    private synchronized void startRead() {
        Cancellation statement = Cancellation.findCurrent();
        // Refusals cannot shorten the latency of the store itself, so some reads always run.
        if (!backlog.tryAdmit(runningCount)
                && runningCount >= LIMITS.guaranteedWaitingCount()
                && !admittedStatements.contains(statement)) {
            throw LIMITS.createRefusal(resource);
        }
        if (statement != null) {
            admittedStatements.add(statement);
        }
        runningCount++;
    }

    private synchronized void endRead() {
        backlog.recordLength(runningCount--);
        backlog.recordDepartures(1);
    }
}
