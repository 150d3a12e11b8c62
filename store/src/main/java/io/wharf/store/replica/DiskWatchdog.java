package io.wharf.store.replica;

import io.wharf.store.proto.Request;
import io.wharf.store.protocol.Environment;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Detects a disk that hangs. Status requests need no disk, so the node refuses them meanwhile; its peers then treat it as
 * silent and continue without it. Thread-safe.
 */
public final class DiskWatchdog {
    private static final long WRITE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /**
     * Applies for {@link #SLOW_PERIOD_NANOS} after a write that ended late, so that a disk which is only slow still takes part in
     * a rejoin. It exceeds the 2 s that a client waits for a vote, and leaves the peers 2 s of an operation's 5 s to pair.
     */
    private static final long SLOW_WRITE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long SLOW_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** Scans and threads of low priority are slow on a busy node. */
    private static final long QUERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Environment environment;
    private final Map<Object, Long> deadlinesNanos = new ConcurrentHashMap<>();

    private volatile long slowPeriodEndNanos;

    public DiskWatchdog(Environment environment) {
        this.environment = environment;
        this.slowPeriodEndNanos = environment.getTimeNanos();
    }

    /** Returns the action that the caller runs when the write has ended. */
    public Runnable startWrite() {
        long startNanos = environment.getTimeNanos();
        Runnable finishOperation =
                startOperation(startNanos - slowPeriodEndNanos < 0 ? SLOW_WRITE_TIMEOUT_NANOS : WRITE_TIMEOUT_NANOS);
        return () -> {
            finishOperation.run();
            long endNanos = environment.getTimeNanos();
            if (endNanos - startNanos > WRITE_TIMEOUT_NANOS) {
                slowPeriodEndNanos = endNanos + SLOW_PERIOD_NANOS;
            }
        };
    }

    /** Returns the action that the caller runs when the query has ended. */
    public Runnable startQuery() {
        return startOperation(QUERY_TIMEOUT_NANOS);
    }

    private Runnable startOperation(long timeoutNanos) {
        Object operation = new Object();
        deadlinesNanos.put(operation, environment.getTimeNanos() + timeoutNanos);
        return () -> deadlinesNanos.remove(operation);
    }

    /** Returns whether the operator should be told. A single slow sync, which peers already avoid, does not count. */
    public boolean isHung() {
        return isOverdueBy(REPORT_DELAY_NANOS);
    }

    private boolean isOverdueBy(long marginNanos) {
        long nowNanos = environment.getTimeNanos();
        return deadlinesNanos.values().stream().anyMatch(deadlineNanos -> nowNanos - deadlineNanos > marginNanos);
    }

    public boolean refusesRequest(Request request) {
        return request.hasGetStatus() && isOverdueBy(0);
    }
}
