package io.wharf.bench.harness;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Requests on a schedule, over a set of connections. A free connection takes the next send time and waits for it, so a
 * backlog needs no queue, and latency runs from the scheduled time however late a request is sent.
 */
public final class Load {
    /** How long after the stop a backlog may take to drain, before the rest of it counts as failed. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);

    private final List<Client> clients;
    private final Schedule schedule;
    private final Function<Client, Request> createRequest;
    private final LatencyRecorder recorder;
    private final Set<Thread> workerThreads = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> workers;
    private volatile long stopTime = Clock.NEVER;
    private volatile boolean aborted;

    /** Starts the load. {@code createRequest} may be called ahead of the send time, and its request may never be sent. */
    public Load(
            List<Client> clients,
            Schedule schedule,
            Function<Client, Request> createRequest,
            LatencyRecorder recorder) {
        this(clients, schedule, createRequest, recorder, Thread.ofPlatform().daemon());
    }

    /** Starts the load, with a thread of {@code threadBuilder} for each connection. */
    public Load(
            List<Client> clients,
            Schedule schedule,
            Function<Client, Request> createRequest,
            LatencyRecorder recorder,
            Thread.Builder threadBuilder) {
        this.clients = clients;
        this.schedule = schedule;
        this.createRequest = createRequest;
        this.recorder = recorder;
        this.workers = Tasks.startConcurrently(clients, this::runWorker, threadBuilder);
    }

    /** Stops all the loads at the same instant, and waits a bounded time for the requests scheduled before it. */
    public static void stopLoads(List<Load> loads) {
        long now = Clock.getNanos();
        loads.forEach(load -> load.stopSchedule(now));
        Tasks.runConcurrently(loads, Load::drainBacklog);
    }

    /** Stops the load, and cancels its running statements. Their failures are not recorded. */
    public void cancelLoad() {
        stopSchedule(Clock.getNanos());
        recorder.stopRecording();
        aborted = true;
        Tasks.runConcurrently(clients, Client::cancelAndClose);
        workers.join();
    }

    private void stopSchedule(long time) {
        stopTime = Math.min(stopTime, time);
        workerThreads.forEach(LockSupport::unpark);
    }

    private void drainBacklog() {
        try {
            workers.copy()
                    .orTimeout(DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        } catch (CompletionException exception) {
            if (!(exception.getCause() instanceof TimeoutException)) {
                throw exception;
            }
            aborted = true;
            Tasks.runConcurrently(clients, Client::close);
            workers.join();
        }
    }

    private void runWorker(Client client) {
        workerThreads.add(Thread.currentThread());
        for (long sendTime = schedule.takeSendTime(); sendTime < stopTime; sendTime = schedule.takeSendTime()) {
            if (aborted) {
                recorder.recordFailure("", sendTime, "not sent before the drain timeout");
            } else {
                Request request = createRequest.apply(client);
                while (sendTime < stopTime && Clock.getNanos() < sendTime) {
                    LockSupport.parkNanos(sendTime - Clock.getNanos());
                }
                if (sendTime < stopTime) {
                    sendRequest(client, request, sendTime);
                }
            }
        }
    }

    private void sendRequest(Client client, Request request, long sendTime) {
        long previousMissCount = client.getMissCount();
        try {
            Request.Check check = request.send(client);
            recorder.recordResponse(request.getShape(), sendTime, client.getMissCount() > previousMissCount);
            check.checkResponse();
        } catch (SQLException exception) {
            recorder.recordFailure(
                    request.getShape(),
                    sendTime,
                    aborted
                            ? "the client closed the connection, because the backlog had not drained %d s after the end of the load"
                                    .formatted(DRAIN_TIMEOUT.toSeconds())
                            : exception.getSQLState() + " " + exception.getMessage());
        }
    }
}
