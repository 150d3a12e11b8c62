package io.wharf.executor.distributed;

import com.google.common.base.Ticker;
import io.wharf.common.Cancellation;
import io.wharf.common.admission.AdmissionQueue;
import io.wharf.common.admission.DelayLimits;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Admits the distributed queries that this node coordinates, each as a whole, before its first task. The nodes' queues then refuse
 * none of its tasks. See journal/fair-admission.md. Thread-safe.
 */
final class GroupAdmission {
    private static final int WAITING_QUERIES_PER_PERMIT = 8;
    private static final long CHECK_PERIOD_MILLIS = 100;

    private final AdmissionQueue queue;

    // Guarded by this. The queue is checked only while a query waits.
    private int waitingCount;
    private @Nullable Future<?> periodicCheck;

    GroupAdmission(int permitCount) {
        queue = new AdmissionQueue(
                "the other distributed queries of this node",
                permitCount,
                DelayLimits.createBatch(WAITING_QUERIES_PER_PERMIT * permitCount),
                Ticker.systemTicker());
    }

    /** Takes no permit yet, because the planning of the stages may show that one node should run the query. */
    Query createQuery(Cancellation cancellation) {
        return new Query(cancellation);
    }

    private synchronized void startWait() {
        if (waitingCount++ == 0) {
            periodicCheck = ForkJoinPool.commonPool()
                    .scheduleWithFixedDelay(
                            queue::refuseExcessRequests,
                            CHECK_PERIOD_MILLIS,
                            CHECK_PERIOD_MILLIS,
                            TimeUnit.MILLISECONDS);
        }
    }

    private synchronized void endWait() {
        if (--waitingCount == 0 && periodicCheck != null) {
            periodicCheck.cancel(false);
        }
    }

    /** One thread uses it. Closing it releases its permit, if it has one. */
    final class Query implements AutoCloseable {
        private final Cancellation cancellation;
        private AdmissionQueue.@Nullable Permit permit;

        private Query(Cancellation cancellation) {
            this.cancellation = cancellation;
        }

        /** Waits for a permit unless the query has one. Throws 53000 if the query could not finish in time. */
        void awaitAdmission() {
            if (permit != null) {
                return;
            }
            startWait();
            try {
                permit = queue.awaitPermit(false, cancellation);
            } finally {
                endWait();
            }
            cancellation.recordAdmission(System.nanoTime());
        }

        @Override
        public void close() {
            if (permit != null) {
                permit.close();
                permit = null;
            }
        }
    }
}
