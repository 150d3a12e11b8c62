package io.wharf.executor.local.runtime;

import com.google.common.base.Ticker;
import io.wharf.common.Cancellation;
import io.wharf.common.admission.AdmissionQueue;
import io.wharf.common.admission.DelayLimits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Admits a node's reads of projections. The cost of a statement depends on its key and window, so every run starts in the light lane,
 * and moves to a narrower one each time its work exceeds a limit. Costly runs therefore get a bounded share of the cores and fetches, and
 * wait only behind similar ones. See journal/projection-matching.md. Thread-safe.
 */
public final class ProjectionAdmission {
    /** About 20 ms of CPU time, in entries. */
    static final long MAX_LIGHT_WORK = 400_000;

    static final long MAX_MEDIUM_WORK = 25 * MAX_LIGHT_WORK;

    /** Light reads mostly wait for the store. */
    private static final int LIGHT_READS_PER_CORE = 64;

    private static final int CORES_PER_COSTLY_READ = 4;
    private static final int WAITING_READS_PER_PERMIT = 8;

    /** The light lane's queue has this fraction of its permits. The others need no lock, for which a busy node's reads would wait in turn. */
    private static final int QUEUED_PERMIT_DIVISOR = 4;

    private record Lane(AdmissionQueue queue, long maxWork, Duration timeout) {}

    private final List<Lane> lanes;
    private final Semaphore unqueuedPermits;

    public ProjectionAdmission(int coreCount) {
        int permitCount = Math.ceilDiv(coreCount, CORES_PER_COSTLY_READ);
        int waitingCount = WAITING_READS_PER_PERMIT * permitCount;
        int lightCount = LIGHT_READS_PER_CORE * coreCount;
        unqueuedPermits = new Semaphore(lightCount - lightCount / QUEUED_PERMIT_DIVISOR);
        lanes = List.of(
                new Lane(
                        createQueue(
                                "a read of a projection",
                                lightCount / QUEUED_PERMIT_DIVISOR,
                                createLimits(DelayLimits.INTERACTIVE.guaranteedWaitingCount(), Duration.ofSeconds(1))),
                        MAX_LIGHT_WORK,
                        Duration.ofSeconds(10)),
                new Lane(
                        createQueue(
                                "a large read of a projection",
                                permitCount,
                                createLimits(waitingCount, Duration.ofSeconds(4))),
                        MAX_MEDIUM_WORK,
                        Duration.ofSeconds(30)),
                new Lane(
                        createQueue(
                                "a very large read of a projection",
                                permitCount,
                                DelayLimits.createBatch(waitingCount)),
                        Long.MAX_VALUE,
                        Duration.ofMinutes(2)));
    }

    private static AdmissionQueue createQueue(String resource, int permitCount, DelayLimits limits) {
        return new AdmissionQueue(resource, permitCount, limits, Ticker.systemTicker());
    }

    private static DelayLimits createLimits(int guaranteedWaitingCount, Duration overloadDelay) {
        return new DelayLimits(
                guaranteedWaitingCount,
                overloadDelay,
                overloadDelay.dividedBy(2),
                DelayLimits.INTERACTIVE.warmupDuration(),
                Duration.ofSeconds(1));
    }

    public Run startRun(Cancellation cancellation) {
        return new Run(cancellation);
    }

    /** The reads of one run of a query. It holds a permit only during a read. One thread uses it. */
    public final class Run {
        private final Cancellation cancellation;
        private int laneIndex;
        private long work;
        private boolean isAdmitted;
        private boolean hasPermit;
        private boolean isUnqueued;

        private Run(Cancellation cancellation) {
            this.cancellation = cancellation;
        }

        /** Runs {@code read}, which may contain others. Throws 53000 if it is the run's first in an overloaded lane. */
        <T> T callRead(Supplier<T> read) {
            if (hasPermit) {
                return read.get();
            }
            acquirePermit();
            try {
                return read.get();
            } finally {
                releasePermit();
            }
        }

        /** Accounts, inside {@link #callRead}, for as much work as {@code entryCount} entries cost. It may wait, or throw 53000. */
        void addWork(long entryCount) {
            work += entryCount;
            while (work > lanes.get(laneIndex).maxWork) {
                releasePermit();
                laneIndex++;
                isAdmitted = false;
                acquirePermit();
            }
        }

        private void acquirePermit() {
            Lane lane = lanes.get(laneIndex);
            isUnqueued = laneIndex == 0 && unqueuedPermits.tryAcquire();
            if (!isUnqueued && !lane.queue.tryAcquirePermit()) {
                if (isAdmitted) {
                    lane.queue.acquireAdmittedPermit(cancellation);
                } else {
                    lane.queue.acquirePermit(lane.timeout, cancellation);
                }
            }
            isAdmitted = true;
            hasPermit = true;
        }

        private void releasePermit() {
            if (hasPermit && isUnqueued) {
                unqueuedPermits.release();
            } else if (hasPermit) {
                lanes.get(laneIndex).queue.releasePermit();
            }
            hasPermit = false;
        }
    }
}
