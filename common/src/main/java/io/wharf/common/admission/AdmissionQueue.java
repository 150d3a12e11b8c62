package io.wharf.common.admission;

import com.google.common.base.Ticker;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.Cancellation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Grants a fixed number of permits to the roles in equal shares, and within a role in order of arrival. A request that has a deadline waits only
 * while it can still finish. The queue accepts a burst whole, and during an overload refuses new
 * requests that would wait too long. Those of the burst may wait longer, but not without limit. The work of a statement that was
 * {@linkplain Cancellation#getAdmissionNanos admitted as a whole} is never refused, and is ordered by the time of that admission. Thread-safe.
 */
public final class AdmissionQueue {
    private static final Duration MAX_EXPECTED_BURST_WAIT = Duration.ofSeconds(60);
    static final Duration MAX_ELAPSED_WAIT = Duration.ofMinutes(2);
    private static final int MAX_WAITING_COUNT = 10_000;

    /** A request needs this many times its role's usual service time before its deadline. */
    private static final double SERVICE_TIME_MARGIN = 1.5;

    private static final int MIN_WAIT_DIVISOR = 10;

    /** After this wait, a role without a permit gets an additional one if another role holds several. */
    private static final long MAX_EXCLUSION_NANOS = Duration.ofMillis(250).toNanos();

    /** The role of the permits that a caller releases itself. */
    private static final String NO_ROLE = "";

    private static final long UNLIMITED_WAIT_NANOS = Long.MAX_VALUE;

    /** Releases a permit when closed. */
    public interface Permit extends AutoCloseable {
        @Override
        void close();
    }

    private record Waiter(CompletableFuture<Boolean> grant, String roleName, long arrivalNanos, long maxWaitNanos) {
        boolean isRefusable() {
            return maxWaitNanos != UNLIMITED_WAIT_NANOS;
        }
    }

    private final String resource;
    private final Ticker ticker;
    private final DelayLimits limits;
    private final Backlog backlog;
    private final ArrayDeque<Waiter> newWaiters = new ArrayDeque<>();
    private final ArrayDeque<Waiter> admittedWaiters = new ArrayDeque<>();
    private final Multiset<String> runningRoles = HashMultiset.create();
    private final ServiceTimes serviceTimes = new ServiceTimes();
    private final int permitCount;

    /** @param resource the noun phrase with which a refusal names a permit */
    public AdmissionQueue(String resource, int permitCount, DelayLimits limits, Ticker ticker) {
        this.resource = resource;
        this.permitCount = permitCount;
        this.limits = limits;
        this.ticker = ticker;
        this.backlog = new Backlog(limits, ticker);
    }

    /**
     * Runs {@code work} with a permit.
     *
     * @param isAdmitted whether the work continues a query that has started, and so goes first and is never refused
     */
    public void runWithPermit(boolean isAdmitted, Cancellation cancellation, Runnable work) {
        try (Permit _ = awaitPermit(isAdmitted, cancellation)) {
            cancellation.throwIfCancelled();
            work.run();
        }
    }

    /** Waits for a permit of the statement's role, or throws 53000. See {@link #runWithPermit}. */
    public Permit awaitPermit(boolean isAdmitted, Cancellation cancellation) {
        String roleName = cancellation.getQuota().roleName();
        OptionalLong deadlineNanos = cancellation.getDeadlineNanos();
        OptionalLong admissionNanos = cancellation.getAdmissionNanos();
        long nowNanos = System.nanoTime();
        awaitGrant(
                !isAdmitted && admissionNanos.isPresent()
                        ? requestTaskPermit(roleName, nowNanos - admissionNanos.getAsLong())
                        : requestPermit(
                                isAdmitted,
                                roleName,
                                deadlineNanos.isPresent() ? deadlineNanos.getAsLong() - nowNanos : Long.MAX_VALUE),
                cancellation);
        long startNanos = ticker.read();
        return () -> {
            if (!isAdmitted) {
                recordServiceTime(roleName, ticker.read() - startNanos);
            }
            releasePermit(roleName);
        };
    }

    synchronized void recordServiceTime(String roleName, long nanos) {
        serviceTimes.recordTime(roleName, nanos, ticker.read());
    }

    /** Waits at most {@code timeout} for a permit, which the caller then releases, or throws 53000. */
    public void acquirePermit(Duration timeout, Cancellation cancellation) {
        awaitGrant(
                requestPermit(false).completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS), cancellation);
    }

    /** Waits for a permit, which the caller then releases, for work that continues an admitted query. */
    public void acquireAdmittedPermit(Cancellation cancellation) {
        awaitGrant(requestPermit(true), cancellation);
    }

    /** Takes a permit, which the caller then releases, if one is free. No request waits then. */
    public synchronized boolean tryAcquirePermit() {
        return runningRoles.size() < permitCount && runningRoles.add(NO_ROLE);
    }

    public void releasePermit() {
        releasePermit(NO_ROLE);
    }

    synchronized void releasePermit(String roleName) {
        backlog.recordLength(newWaiters.size());
        runningRoles.remove(roleName);
        while (runningRoles.size() < permitCount && !admittedWaiters.isEmpty()) {
            grantPermit(admittedWaiters.remove());
        }
        while (runningRoles.size() < permitCount && !newWaiters.isEmpty()) {
            startWaiter(findNextWaiter());
        }
    }

    /** Returns the oldest waiter of those whose role holds the fewest permits. */
    private Waiter findNextWaiter() {
        return Collections.min(
                newWaiters,
                Comparator.<Waiter>comparingInt(waiter -> runningRoles.count(waiter.roleName))
                        .thenComparing((first, second) -> Long.signum(first.arrivalNanos - second.arrivalNanos)));
    }

    private void startWaiter(Waiter waiter) {
        newWaiters.remove(waiter);
        if (ticker.read() - waiter.arrivalNanos > waiter.maxWaitNanos) {
            waiter.grant.complete(false);
        } else if (grantPermit(waiter)) {
            backlog.recordDepartures(1);
        }
    }

    /** Returns false if the waiter has given up. */
    @CanIgnoreReturnValue
    private boolean grantPermit(Waiter waiter) {
        return waiter.grant.complete(true) && runningRoles.add(waiter.roleName);
    }

    /** A running query cannot be suspended, so the roles that its role excludes exceed the limit, to at most twice the permits. */
    private void startExcludedRoles() {
        while (!newWaiters.isEmpty()
                && runningRoles.size() < 2 * permitCount
                && runningRoles.size() > runningRoles.elementSet().size()) {
            Waiter waiter = findNextWaiter();
            if (runningRoles.contains(waiter.roleName) || ticker.read() - waiter.arrivalNanos < MAX_EXCLUSION_NANOS) {
                return;
            }
            startWaiter(waiter);
        }
    }

    /** Refuses the newest requests of a burst, as far as they would wait too long, and those that have. Call it periodically. */
    public synchronized void refuseExcessRequests() {
        backlog.recordLength(newWaiters.size());
        Iterator<Waiter> newest = newWaiters.descendingIterator();
        while (newest.hasNext()
                && backlog.isOverloaded()
                && newWaiters.size() > limits.guaranteedWaitingCount()
                && backlog.estimateDelayNanos(newWaiters.size()) > MAX_EXPECTED_BURST_WAIT.toNanos()) {
            Waiter waiter = newest.next();
            if (waiter.isRefusable()) {
                newest.remove();
                waiter.grant.complete(false);
            }
        }
        long nowNanos = ticker.read();
        for (Waiter waiter : newWaiters) {
            if (nowNanos - waiter.arrivalNanos > waiter.maxWaitNanos) {
                waiter.grant.complete(false);
            }
        }
        removeFinishedWaiters();
        startExcludedRoles();
    }

    CompletableFuture<Boolean> requestPermit(boolean isAdmitted) {
        return requestPermit(isAdmitted, NO_ROLE, Long.MAX_VALUE);
    }

    /** Returns whether the request gets a permit, which the caller then releases. {@code remainingNanos} is the time until its deadline. */
    synchronized CompletableFuture<Boolean> requestPermit(boolean isAdmitted, String roleName, long remainingNanos) {
        int aheadCount = countWaiters(roleName);
        // The backlog of one role does not refuse another that has nothing waiting.
        boolean isRefused = !isAdmitted
                && ((!backlog.tryAdmit(newWaiters.size()) && aheadCount > 0) || newWaiters.size() >= MAX_WAITING_COUNT);
        if (isRefused) {
            return CompletableFuture.completedFuture(false);
        }
        if (runningRoles.size() < permitCount) {
            return CompletableFuture.completedFuture(runningRoles.add(roleName));
        }
        long maxWaitNanos = MAX_ELAPSED_WAIT.toNanos();
        long serviceNanos = serviceTimes.estimateNanos(roleName);
        if (!isAdmitted && serviceNanos > 0) {
            long slackNanos = remainingNanos - (long) (SERVICE_TIME_MARGIN * (double) serviceNanos);
            // A query can be far cheaper than its role's others, so it always may wait a little.
            maxWaitNanos = Math.min(maxWaitNanos, Math.max(slackNanos, remainingNanos / MIN_WAIT_DIVISOR));
            if (aheadCount > 0
                    && Math.min(serviceNanos, measureCurrentNanos(roleName)) / permitCount * aheadCount
                            > maxWaitNanos) {
                return CompletableFuture.completedFuture(false);
            }
        }
        CompletableFuture<Boolean> grant = new CompletableFuture<>();
        (isAdmitted ? admittedWaiters : newWaiters).add(new Waiter(grant, roleName, ticker.read(), maxWaitNanos));
        return grant;
    }

    /** Like {@link #requestPermit(boolean, String, long)}, for a task of a statement that was admitted {@code ageNanos} ago. It is never refused. */
    synchronized CompletableFuture<Boolean> requestTaskPermit(String roleName, long ageNanos) {
        if (runningRoles.size() < permitCount) {
            return CompletableFuture.completedFuture(runningRoles.add(roleName));
        }
        CompletableFuture<Boolean> grant = new CompletableFuture<>();
        newWaiters.add(new Waiter(grant, roleName, ticker.read() - ageNanos, UNLIMITED_WAIT_NANOS));
        return grant;
    }

    /** Returns the longest service time that the present confirms. The median may be that of other queries, hours ago. */
    private long measureCurrentNanos(String roleName) {
        long nowNanos = ticker.read();
        long waitNanos = newWaiters.stream()
                .filter(waiter -> waiter.roleName.equals(roleName) && waiter.isRefusable())
                .findFirst()
                .map(waiter -> nowNanos - waiter.arrivalNanos)
                .orElse(0L);
        return Math.max(waitNanos, serviceTimes.getRecentNanos(roleName, nowNanos));
    }

    private int countWaiters(String roleName) {
        int count = 0;
        for (Waiter waiter : newWaiters) {
            count += waiter.roleName.equals(roleName) ? 1 : 0;
        }
        return count;
    }

    private void awaitGrant(CompletableFuture<Boolean> grant, Cancellation cancellation) {
        try (Cancellation.Registration _ = cancellation.addListener(() -> grant.complete(false))) {
            if (!grant.join()) {
                removeFinishedWaiters();
                cancellation.throwIfCancelled();
                throw limits.createRefusal(resource);
            }
        }
    }

    private synchronized void removeFinishedWaiters() {
        admittedWaiters.removeIf(waiter -> waiter.grant.isDone());
        newWaiters.removeIf(waiter -> waiter.grant.isDone());
    }
}
