package io.wharf.commit.owner;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.StoredEntry;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.Responses;
import io.wharf.commit.proto.OwnerResponse;
import io.wharf.commit.proto.OwnerResponse.Status;
import io.wharf.commit.replica.Replica;
import io.wharf.common.FatalErrors;
import io.wharf.common.Phase;
import io.wharf.store.StoreFullException;
import io.wharf.store.StoreUnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Orders the commits of one epoch. Requests that arrive during a put form the next batch, one put is in flight, and
 * nothing is published or answered before it is durable. It occupies a thread only while requests wait.
 *
 * <p>A successful put needs no check of the lease or the floor: the slot after an epoch's last entry holds the next
 * epoch's fence, and fences are never deleted.
 */
final class CommitLoop {
    private static final Logger LOG = LoggerFactory.getLogger(CommitLoop.class);
    private static final long RESERVATION_POLL_NANOS = Duration.ofMillis(1).toNanos();
    private static final Duration PUT_RETRY_DELAY = Duration.ofMillis(20);

    static final long SLOW_PUT_NANOS = Duration.ofMillis(100).toNanos();

    /** After storage has refused an entry, rows are refused for this long without a put, which would use up its reserve. */
    private static final Duration FULL_STORAGE_BACKOFF = Duration.ofSeconds(1);

    private final Replica replica;
    private final Consumer<StoredEntry> durableEntryListener;
    private final Executor executor;
    private final Ticker ticker;
    private final long stallTimeoutNanos;
    private final long maxTailBytes;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition stateChanged = lock.newCondition();

    // Guarded by lock.
    private final RequestQueue queue;
    private final ReservationQueue reservations;
    private boolean running;
    private boolean allowsSpeculation;
    private boolean speculating;

    // Confined to the loop.
    private final BatchValidator validator;

    private volatile LogHead head;
    private volatile boolean stopped;
    private volatile boolean putInFlight;
    private volatile long putStartNanos;
    private volatile long storageFullUntilNanos;

    /** Continues the log after {@code head}, which is this epoch's fence. */
    CommitLoop(
            Replica replica,
            LogHead head,
            Consumer<StoredEntry> durableEntryListener,
            BatchValidator validator,
            CommitEnvironment environment,
            Executor executor) {
        this.replica = replica;
        this.head = head;
        this.durableEntryListener = durableEntryListener;
        this.executor = executor;
        this.ticker = environment.ticker();
        this.maxTailBytes = environment.options().maxTailBytes();
        this.stallTimeoutNanos = environment.options().getStallTimeout().toNanos();
        this.validator = validator;
        this.queue = new RequestQueue(ticker);
        this.reservations = new ReservationQueue(ticker, () -> getHead().state());
        this.storageFullUntilNanos = ticker.read();
    }

    /** Returns the last durable head of this epoch. */
    LogHead getHead() {
        return head;
    }

    boolean isStopped() {
        return stopped;
    }

    /** Returns whether the current put has been in flight for longer than the stall timeout. */
    boolean isStalled() {
        return putInFlight && ticker.read() - putStartNanos > stallTimeoutNanos;
    }

    /** Returns whether the put in flight is slow. */
    boolean isSlow() {
        return putInFlight && ticker.read() - putStartNanos > SLOW_PUT_NANOS;
    }

    /** Queues or refuses {@code request} without blocking. */
    void submitRequest(PendingRequest request) {
        OwnerResponse refusal;
        lock.lock();
        try {
            if (stopped) {
                refusal = Responses.NOT_OWNER;
            } else if (isStalled()) {
                refusal = Responses.STORAGE_UNAVAILABLE;
            } else if (ticker.read() - storageFullUntilNanos < 0
                    && request.changes().getWritesCount() > 0) {
                refusal = Responses.STORAGE_FULL;
            } else if (!reservations.offerRequest(request) && !queue.offerRequest(request)) {
                refusal = Responses.createResponse(Status.OVERLOADED, "its commit queue is full");
            } else {
                if (request.request().hasReserve()) {
                    reservations.grantReservations(head.getVersion());
                }
                if (running) {
                    stateChanged.signalAll();
                    startSpeculator();
                } else if (hasRequests()) {
                    executor.execute(this::runBatches);
                    running = true;
                    replica.getFollower().setLocalOwnerBusy(true);
                }
                return;
            }
        } finally {
            lock.unlock();
        }
        request.response().complete(refusal);
    }

    /** Answers every queued request with {@code refusal}. */
    void refuseQueued(OwnerResponse refusal) {
        List<PendingRequest> requests = new ArrayList<>();
        lock.lock();
        try {
            requests.addAll(reservations.takeAll());
            requests.addAll(queue.takeAll());
        } finally {
            lock.unlock();
        }
        requests.forEach(request -> request.response().complete(refusal));
    }

    /** Refuses queued and later requests. The batch in flight still gets its answer. */
    void stopLoop() {
        stopped = true;
        refuseQueued(Responses.NOT_OWNER);
    }

    /** Waits at most {@code timeout} for the batch in flight. */
    void awaitIdle(Duration timeout) throws InterruptedException {
        lock.lock();
        try {
            long remainingNanos = timeout.toNanos();
            while (running && remainingNanos > 0) {
                remainingNanos = stateChanged.awaitNanos(remainingNanos);
            }
        } finally {
            lock.unlock();
        }
    }

    private void runBatches() {
        while (true) {
            List<PendingRequest> batch = List.of();
            try {
                batch = takeBatch();
                if (batch.isEmpty()) {
                    return;
                }
                if (commitBatch(batch)) {
                    continue;
                }
            } catch (RuntimeException | Error e) {
                LOG.error("the commit loop of database {} failed in epoch {}", replica.getDatabaseId(), head.epoch());
                FatalErrors.reportFailure(e);
            }
            // An earlier attempt of the put may have succeeded, so only the log can tell the writers the outcome.
            stopLoop();
            batch.forEach(request -> request.response().complete(Responses.OUTCOME_UNKNOWN));
        }
    }

    /** Returns the next batch, or an empty one after marking the loop as not running. */
    private List<PendingRequest> takeBatch() {
        validator.getTransitions().stopSpeculation();
        lock.lock();
        try {
            allowsSpeculation = false;
            reservations.finishBatch();
            reservations.grantReservations(head.getVersion());
            while (hasRequests()) {
                List<PendingRequest> batch = reservations.takeBatch(queue);
                reservations.grantReservations(head.getVersion());
                replica.getFollower().setLocalOwnerBusy(!batch.isEmpty());
                if (!batch.isEmpty()) {
                    return batch;
                }
                if (!hasRequests()) {
                    break;
                }
                try {
                    var _ = stateChanged.awaitNanos(RESERVATION_POLL_NANOS);
                } catch (InterruptedException e) {
                    stopLoop();
                }
            }
            running = false;
            replica.getFollower().setLocalOwnerBusy(false);
            stateChanged.signalAll();
            return List.of();
        } finally {
            lock.unlock();
        }
    }

    /** The caller holds the lock. */
    private boolean hasRequests() {
        return !queue.isEmpty() || reservations.hasRequests();
    }

    private boolean commitBatch(List<PendingRequest> batch) {
        BatchValidator.Decision decision = validator.decideBatch(head, batch);
        long startNanos = System.nanoTime();
        if (decision.entry() != null) {
            decision = appendDecision(batch, decision, decision.entry());
        }
        if (decision == null) {
            LOG.warn(
                    "epoch {} of database {} ended at version {}",
                    head.epoch(),
                    replica.getDatabaseId(),
                    head.getVersion());
            return false;
        }
        StoredEntry entry = decision.entry();
        if (entry != null) {
            queue.getByteQuota().recordPut(entry.content().size(), ticker.read() - putStartNanos);
            Phase.LOG_PUT.recordSince(startNanos);
            head = decision.head();
            replica.publishOwnedHead(head, putStartNanos);
            durableEntryListener.accept(entry);
        }
        long version = head.getVersion();
        for (int index = 0; index < batch.size(); index++) {
            batch.get(index)
                    .response()
                    .complete(decision.responses().get(index).toBuilder()
                            .setVersion(version)
                            .setMaxTailBytes(maxTailBytes)
                            .build());
        }
        return true;
    }

    /** Returns the decision that is durable, or null if the epoch has ended or the loop was stopped first. */
    private BatchValidator.@Nullable Decision appendDecision(
            List<PendingRequest> batch, BatchValidator.Decision decision, StoredEntry entry) {
        putStartNanos = ticker.read();
        putInFlight = true;
        replica.getFollower().recordLocalPut(entry.getVersion());
        try {
            // A speculation that is discarded makes the next commit copy the open chunk of the tail.
            if (!decision.hasOverloadRefusal()) {
                validator.getTransitions().startSpeculation(decision.head().state());
                allowSpeculation();
            }
            return repeatRequest(() -> {
                try {
                    return getLog().appendEntry(entry) ? decision : null;
                } catch (StoreFullException e) {
                    storageFullUntilNanos = ticker.read() + FULL_STORAGE_BACKOFF.toNanos();
                    return repeatRequest(() -> settleSlot(batch, decision, entry));
                }
            });
        } finally {
            putInFlight = false;
        }
    }

    private void allowSpeculation() {
        lock.lock();
        try {
            allowsSpeculation = true;
            startSpeculator();
        } finally {
            lock.unlock();
        }
    }

    /** The caller holds the lock. */
    private void startSpeculator() {
        if (allowsSpeculation && !speculating && !queue.isEmpty() && !reservations.isAnyGranted()) {
            executor.execute(this::runSpeculator);
            speculating = true;
        }
    }

    /** A commit that arrives just as this ends is validated by the next speculator, or by the loop. */
    private void runSpeculator() {
        try {
            while (validator.getTransitions().trySpeculate(this::predictNextCommit)) {}
        } finally {
            lock.lock();
            try {
                speculating = false;
            } finally {
                lock.unlock();
            }
        }
    }

    private @Nullable PendingRequest predictNextCommit() {
        lock.lock();
        try {
            return reservations.isAnyGranted() ? null : queue.predictNextCommit();
        } finally {
            lock.unlock();
        }
    }

    /**
     * One replica may have accepted the entry that a full store refused, so the batch fails only if a placeholder wins its
     * slot. With two contents for one slot, either could refill it after a trim, so the floor must be checked.
     */
    private BatchValidator.@Nullable Decision settleSlot(
            List<PendingRequest> batch, BatchValidator.Decision decision, StoredEntry entry) {
        StoredEntry placeholder = StoredEntry.encodeEntry(
                head.startEntry(head.epoch()).setPlaceholder(true).build());
        BatchValidator.Decision durable = null;
        if (getLog().appendEntry(placeholder)) {
            List<OwnerResponse> responses = batch.stream()
                    .map(PendingRequest::request)
                    .map(request ->
                            request.hasCommit() || request.hasRevokeUploads() ? Responses.STORAGE_FULL : Responses.OK)
                    .toList();
            durable = new BatchValidator.Decision(placeholder, head.advanceTo(placeholder, head.state()), responses);
        } else if (getLog().readEntry(entry.getVersion()).equals(Optional.of(entry))) {
            durable = decision;
        }
        return getLog().readRoot().mayHaveTrimmed(entry.getVersion()) ? null : durable;
    }

    /** Repeats the idempotent {@code request} until storage answers it. Returns null if the loop is stopped first. */
    private BatchValidator.@Nullable Decision repeatRequest(Supplier<BatchValidator.@Nullable Decision> request) {
        do {
            try {
                return request.get();
            } catch (StoreUnavailableException e) {
                LOG.debug("retrying version {} of database {}", head.getVersion() + 1, replica.getDatabaseId(), e);
                Uninterruptibles.sleepUninterruptibly(PUT_RETRY_DELAY);
            }
        } while (!stopped);
        return null;
    }

    private ManifestLog getLog() {
        return replica.getFollower().getLog();
    }
}
