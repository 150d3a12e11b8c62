package io.wharf.executor.general;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Ticker;
import io.wharf.common.Cancellation;
import io.wharf.common.RoleQuota;
import io.wharf.common.WharfException;
import io.wharf.common.admission.AdmissionQueue;
import io.wharf.executor.worker.PrintedQuery;
import io.wharf.executor.worker.WorkerConnection;
import io.wharf.executor.worker.WorkerLostException;
import io.wharf.executor.worker.WorkerSettings;
import io.wharf.executor.worker.WorkerSupervisor;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** One worker process with its admission queue. */
final class Lane implements AutoCloseable {
    /** A query that fetches blocks spends much of its time waiting. */
    private static final int FETCHING_QUERIES_PER_PERMIT = 2;

    private final String name;
    private final GeneralExecutorSettings.LaneSettings settings;
    private final Duration stalledResultTimeout;
    private final WorkerSupervisor worker;
    private final AdmissionQueue admission;
    private final AdmissionQueue fetchAdmission;
    private final AdmissionQueue reruns;
    private final boolean limitsRoles;
    /** A queue lasts while a query runs or waits in it. */
    private final LoadingCache<RoleQuota, AdmissionQueue> roleQueues;

    private final SpillQuotas spillQuotas;
    private final Set<ResultStream> openResults = ConcurrentHashMap.newKeySet();
    private final Map<PrintedQuery.Signature, String> callbackNames = new ConcurrentHashMap<>();
    private final AtomicInteger callbackCount = new AtomicInteger();

    /** @param limitsRoles whether the lane's queries count as large in a {@link RoleQuota} */
    Lane(
            String name,
            GeneralExecutorSettings.LaneSettings settings,
            GeneralExecutorSettings executorSettings,
            boolean limitsRoles) {
        this.limitsRoles = limitsRoles;
        this.roleQueues = Caffeine.newBuilder()
                .weakValues()
                .executor(Runnable::run)
                .build(quota -> new AdmissionQueue(
                        "the other queries of role \"%s\", which has max_large_queries = %d,"
                                .formatted(quota.roleName(), quota.maxLargeQueryCount()),
                        quota.maxLargeQueryCount(),
                        settings.delayLimits(),
                        Ticker.systemTicker()));
        this.name = name;
        this.settings = settings;
        this.stalledResultTimeout = executorSettings.stalledResultTimeout();
        String resource = "the " + name + " query worker";
        this.admission =
                new AdmissionQueue(resource, settings.maxRunningCount(), settings.delayLimits(), Ticker.systemTicker());
        this.fetchAdmission = new AdmissionQueue(
                "reads of uncached data in " + resource,
                FETCHING_QUERIES_PER_PERMIT * settings.maxRunningCount(),
                settings.delayLimits(),
                Ticker.systemTicker());
        this.reruns = new AdmissionQueue(resource, 1, settings.delayLimits(), Ticker.systemTicker());
        this.worker = new WorkerSupervisor(
                new WorkerSettings(
                        name,
                        settings.threadCount(),
                        settings.memoryLimitBytes(),
                        settings.computeHeapBytes(),
                        settings.idlePriority()),
                executorSettings.spillDirectory());
        this.spillQuotas = new SpillQuotas(worker::measureSpillBytes);
    }

    /** Runs {@code work} once the statement's role is within its number of large queries. See {@link AdmissionQueue#runWithPermit}. */
    void runWithinQuota(boolean isAdmitted, Cancellation cancellation, Runnable work) {
        RoleQuota quota = cancellation.getQuota();
        if (limitsRoles && quota.maxLargeQueryCount() > 0) {
            roleQueues.get(quota).runWithPermit(isAdmitted, cancellation, work);
        } else {
            work.run();
        }
    }

    String getName() {
        return name;
    }

    void startWorker() {
        worker.startProcess();
    }

    AdmissionQueue getAdmission() {
        return admission;
    }

    /** Returns a separate queue for queries that wait for the store, so that they take no permit from the others. */
    AdmissionQueue getFetchAdmission() {
        return fetchAdmission;
    }

    /** Returns the name of the DuckDB function for the callbacks with {@code signature}. */
    String getCallbackName(PrintedQuery.Signature signature) {
        return callbackNames.computeIfAbsent(signature, _ -> "java" + callbackCount.getAndIncrement());
    }

    /**
     * Runs {@code start}, and runs it again if the worker exits meanwhile. Reruns go one at a time, so that the query that
     * crashed the worker does not also fail the reruns of the others.
     */
    void runWithRerun(Cancellation cancellation, Runnable start) {
        try {
            start.run();
        } catch (WorkerLostException firstLoss) {
            try {
                reruns.runWithPermit(true, cancellation, start);
            } catch (WorkerLostException secondLoss) {
                throw secondLoss.getError();
            }
        }
    }

    /** Returns a connection for {@code result}. At the limit of open results, it aborts a stalled one or throws 53000. */
    WorkerConnection acquireConnection(ResultStream result, Cancellation cancellation) {
        if (openResults.size() >= settings.maxOpenResultCount() + settings.maxRunningCount()
                && openResults.stream()
                        .noneMatch(other -> other.abortIfStalled(
                                stalledResultTimeout, settings.delayLimits().retryAfter()))) {
            throw WharfException.createOverloaded(
                    "this compute group is overloaded: " + openResults.size() + " results are being read",
                    settings.delayLimits().retryAfter());
        }
        WorkerConnection connection = worker.acquireConnection(cancellation);
        openResults.add(result);
        return connection;
    }

    void releaseConnection(ResultStream result, WorkerConnection connection) {
        connection.releaseConnection();
        openResults.remove(result);
    }

    boolean hasOpenResults() {
        return !openResults.isEmpty();
    }

    /** Interrupts the queries that are due, and refuses those that would wait too long. Call it periodically. */
    void enforceDeadlines() {
        admission.refuseExcessRequests();
        fetchAdmission.refuseExcessRequests();
        roleQueues.asMap().values().forEach(AdmissionQueue::refuseExcessRequests);
        spillQuotas.enforceLimits(openResults.stream()
                .sorted(Comparator.comparingLong(ResultStream::getStartNanos))
                .map(ResultStream::getCancellation)
                .toList());
        openResults.forEach(ResultStream::interruptIfDue);
    }

    @Override
    public void close() {
        worker.close();
    }
}
