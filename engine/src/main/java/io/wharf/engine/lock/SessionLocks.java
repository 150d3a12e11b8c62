package io.wharf.engine.lock;

import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.catalog.Topology;
import io.wharf.commit.Database;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.LockRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The locks of one session. Thread-safe, since the call of a cancelled query can outlast it. A session without locks causes no storage request. */
public final class SessionLocks {
    private static final long MAX_BACKOFF_MILLIS = 32;

    private final LockService service;
    private final Database database;
    private final int processId;
    private final Consumer<WharfException> terminateSession;
    /** A session-level lock needs as many releases as it had acquisitions. */
    private final Multiset<LockRequest> sessionLocks = HashMultiset.create(0);

    private final SequencedSet<LockRequest> transactionLocks = new LinkedHashSet<>(0);
    /** Present while the session holds or awaits a lock. */
    private volatile LockTable.@Nullable Holder holder;

    private volatile @Nullable LockRequest awaitedRequest;

    /** Whether a commit that the session sent under its locks may still apply. */
    private boolean hasUndecidedCommit;

    /** Any thread may call {@code terminateSession}. */
    public SessionLocks(
            LockService service, Database database, int processId, Consumer<WharfException> terminateSession) {
        this.service = service;
        this.database = database;
        this.processId = processId;
        this.terminateSession = terminateSession;
    }

    /**
     * Returns false if another session blocks {@code request} and {@code waits} is false. A wait ends with the statement's cancellation,
     * or with 55P03 after {@code timeoutMillis}, unless that is 0.
     */
    public synchronized boolean acquireLock(
            LockRequest request, boolean untilTransactionEnd, boolean waits, long timeoutMillis) {
        Collection<LockRequest> locks = untilTransactionEnd ? transactionLocks : sessionLocks;
        if (holdsLock(request)) {
            locks.add(request);
            return true;
        }
        LockTable.Holder self = Objects.requireNonNullElseGet(holder, () -> service.registerSession(this, processId));
        holder = self;
        DatabaseLocks table = service.getDatabaseLocks(database);
        Stopwatch stopwatch = Stopwatch.createStarted();
        try {
            for (long backoffMillis = 1;
                    !table.tryAcquire(self, request, waits);
                    backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS)) {
                if (!waits) {
                    return false;
                }
                if (timeoutMillis > 0 && stopwatch.elapsed().toMillis() >= timeoutMillis) {
                    throw new WharfException(SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
                }
                awaitedRequest = request;
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(backoffMillis));
                Cancellation.checkWait();
            }
            confirmLocks();
            locks.add(request);
            return true;
        } finally {
            awaitedRequest = null;
            removeUnheldEntries(List.of(request));
        }
    }

    /** Returns PostgreSQL's wait event for the lock that another session blocks, or null if there is none. It does not wait. */
    public @Nullable String findAwaitedLockType() {
        LockRequest request = awaitedRequest;
        return request == null ? null : request.target() == LockRequest.Target.RELATION ? "relation" : "advisory";
    }

    /** Returns false if the session has no session-level lock {@code request}. */
    public synchronized boolean releaseSessionLock(LockRequest request) {
        boolean wasHeld = sessionLocks.remove(request);
        removeUnheldEntries(List.of(request));
        return wasHeld;
    }

    public synchronized void releaseSessionLocks() {
        List<LockRequest> requests = List.copyOf(sessionLocks.elementSet());
        sessionLocks.clear();
        removeUnheldEntries(requests);
    }

    public synchronized int getTransactionLockCount() {
        return transactionLocks.size();
    }

    /** Releases all transaction-level locks but the first {@code keptCount}. */
    public synchronized void releaseTransactionLocks(int keptCount) {
        if (transactionLocks.size() > keptCount) {
            List<LockRequest> requests =
                    transactionLocks.stream().skip(keptCount).toList();
            requests.forEach(transactionLocks::remove);
            removeUnheldEntries(requests);
        }
    }

    /** Returns the locks of all sessions of the database. */
    public Set<LockTable.Entry> readAllEntries() {
        return service.getDatabaseLocks(database).readEntries();
    }

    /** Keeps other sessions from taking this session's locks until its last commit can no longer apply. */
    public synchronized void recordUndecidedCommit() {
        hasUndecidedCommit = hasLocks();
    }

    public boolean hasLocks() {
        return holder != null;
    }

    /** Throws 57P01 if the session has locks, and storage shows that its node has been evicted since it took them. */
    public void confirmLocks() {
        LockTable.Holder self = holder;
        if (self != null && !self.isUp(service.readTopology())) {
            throw createEvictionError(self);
        }
    }

    /** Any thread may call this. */
    void terminateIfEvicted(Topology topology) {
        LockTable.Holder self = holder;
        if (self != null && !self.isUp(topology)) {
            terminateSession.accept(createEvictionError(self));
        }
    }

    private static WharfException createEvictionError(LockTable.Holder holder) {
        return new WharfException(
                SqlState.ADMIN_SHUTDOWN,
                "terminating connection because its locks were released while node %s was out of the cluster"
                        .formatted(holder.nodeId()));
    }

    private boolean holdsLock(LockRequest request) {
        return sessionLocks.contains(request) || transactionLocks.contains(request);
    }

    private void removeUnheldEntries(List<LockRequest> requests) {
        LockTable.Holder self = holder;
        if (self == null) {
            return;
        }
        Set<LockTable.Entry> entries = requests.stream()
                .filter(request -> !holdsLock(request))
                .flatMap(request ->
                        Stream.of(new LockTable.Entry(self, request, true), new LockTable.Entry(self, request, false)))
                .collect(Collectors.toSet());
        if (hasUndecidedCommit) {
            service.getDatabaseLocks(database).abandonEntries(entries);
        } else {
            service.getDatabaseLocks(database).removeEntries(entries);
        }
        if (sessionLocks.isEmpty() && transactionLocks.isEmpty()) {
            hasUndecidedCommit = false;
            holder = null;
            service.unregisterSession(this);
        }
    }
}
