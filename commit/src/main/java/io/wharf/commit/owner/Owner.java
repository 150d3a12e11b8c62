package io.wharf.commit.owner;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.wharf.catalog.Lease;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.Messages;
import io.wharf.commit.log.StoredEntry;
import io.wharf.commit.log.Takeovers;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.Responses;
import io.wharf.commit.node.WriteProbe;
import io.wharf.commit.replica.Replica;
import io.wharf.commit.replica.Subscribers;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.proto.TransactionChanges;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's ownership of one database for one epoch: the takeover, then the commit loop. Stopping is final. */
final class Owner {
    private static final Logger LOG = LoggerFactory.getLogger(Owner.class);

    private final Lease lease;
    private final Replica replica;
    private final WriteProbe writeProbe;
    private final NodeTailLimit nodeTailLimit;
    private final OwnedStateLimit.Share stateShare;
    private final CommitEnvironment environment;
    private final Executor executor;
    private final Subscribers subscribers;
    private final CheckpointScheduler checkpoints;
    private final CommitLoad load;
    private final CompletableFuture<Boolean> takeoverEnd = new CompletableFuture<>();
    private final Set<Runnable> tailPressureListeners = ConcurrentHashMap.newKeySet();
    private volatile @Nullable CommitLoop loop;
    private volatile boolean stopped;
    private volatile boolean overHeapLimit;
    private volatile boolean unableToLoad;

    /** Since when the takeover has been trying to write its fence. */
    private volatile OptionalLong blockedSinceNanos = OptionalLong.empty();

    Owner(
            Lease lease,
            Replica replica,
            WriteProbe writeProbe,
            NodeTailLimit nodeTailLimit,
            OwnedStateLimit.Share stateShare,
            CommitEnvironment environment,
            Executor executor) {
        this.lease = lease;
        this.replica = replica;
        this.writeProbe = writeProbe;
        this.nodeTailLimit = nodeTailLimit;
        this.stateShare = stateShare;
        this.environment = environment;
        this.executor = executor;
        this.load = new CommitLoad(environment.ticker());
        this.subscribers = new Subscribers(replica.getDatabaseId(), false);
        this.checkpoints = new CheckpointScheduler(replica.getFollower().getLog(), environment, executor);
    }

    Lease getLease() {
        return lease;
    }

    long measureLoad() {
        return load.measureLoad();
    }

    CompletableFuture<?> getTakeoverEnd() {
        return takeoverEnd;
    }

    Subscribers getSubscribers() {
        return subscribers;
    }

    /**
     * Returns a future that completes when the writer should commit. A flush or compaction stops waiting for the subscribers at
     * half of the tail limit, so that a slow node of one group does not make the owner refuse the writes of another.
     */
    CompletableFuture<@Nullable Void> announceFiles(ByteString changes, Duration timeout) {
        CompletableFuture<@Nullable Void> announcement =
                subscribers.announceFiles(changes, timeout).copy();
        if (Messages.parseMessage(TransactionChanges.parser(), changes).getWritesCount() == 0) {
            Runnable listener = () -> announcement.complete(null);
            tailPressureListeners.add(listener);
            var _ = announcement.thenRun(() -> tailPressureListeners.remove(listener));
        }
        return announcement;
    }

    CheckpointScheduler getCheckpoints() {
        return checkpoints;
    }

    /** Returns the commit loop if this owner accepts writes. */
    @Nullable
    CommitLoop findActiveLoop() {
        CommitLoop current = loop;
        return current == null || current.isStopped() ? null : current;
    }

    /** Returns whether the commit loop started and has stopped, so that only a new epoch can accept writes. */
    boolean hasEnded() {
        return loop != null && findActiveLoop() == null;
    }

    /** Returns whether this node has been unable to append to the log for longer than the stall timeout. */
    boolean isStalled() {
        CommitLoop current = loop;
        if (current != null) {
            return current.isStalled();
        }
        OptionalLong sinceNanos = blockedSinceNanos;
        return sinceNanos.isPresent()
                && environment.ticker().read() - sinceNanos.getAsLong()
                        > environment.options().getStallTimeout().toNanos();
    }

    /** Replays the log and fences it, retrying until that succeeds, a later epoch appears, the state exceeds the heap limit, or the owner is stopped. */
    void takeOver() {
        try {
            while (!stopped && !tryTakeOver()) {
                Uninterruptibles.sleepUninterruptibly(environment.options().heartbeatInterval());
            }
        } finally {
            blockedSinceNanos = OptionalLong.empty();
            takeoverEnd.complete(true);
        }
    }

    /** Returns whether the takeover has ended without a commit loop, because the state does not fit in the heap. */
    boolean isOverHeapLimit() {
        return overHeapLimit;
    }

    boolean isUnableToLoad() {
        return unableToLoad;
    }

    /** Returns whether the owner accepts writes, after waiting at most {@code timeout} for its takeover. */
    boolean awaitTakeover(Duration timeout) {
        return takeoverEnd
                        .copy()
                        .completeOnTimeout(false, Math.max(0, timeout.toNanos()), TimeUnit.NANOSECONDS)
                        .join()
                && findActiveLoop() != null;
    }

    /** Refuses the requests behind a stalled put, and starts a checkpoint if one is due. */
    void runPeriodicChecks() {
        subscribers.removeClosedSubscribers();
        CommitLoop current = findActiveLoop();
        if (current != null && current.isStalled()) {
            current.refuseQueued(Responses.STORAGE_UNAVAILABLE);
        } else if (current != null) {
            checkpoints.startIfDue(current::getHead);
        }
    }

    synchronized void stopOwner() {
        stopped = true;
        nodeTailLimit.removeDatabase(replica.getDatabaseId());
        stateShare.close();
        subscribers.releaseAnnouncements();
        if (loop != null) {
            loop.stopLoop();
        }
    }

    void awaitIdle(Duration timeout) throws InterruptedException {
        if (loop != null) {
            loop.awaitIdle(timeout);
        }
    }

    private boolean tryTakeOver() {
        boolean isLoaded = false;
        try {
            replica.confirmHead();
            isLoaded = true;
            unableToLoad = false;
            markBlocked();
            LogHead head = replica.getFollower().appendFence(lease.epoch());
            if (head.epoch() == lease.epoch()) {
                recordTailBytes();
                // The inherited rows must not make this node refuse the writes of its other databases.
                startLoop(nodeTailLimit.isExceeded() ? replica.getFollower().spillTails(head) : head);
                executor.execute(() -> recordTakeover(head.getVersion()));
            }
            return true;
        } catch (RuntimeException e) {
            LOG.warn(
                    "cannot take over database {} in epoch {}: {}",
                    replica.getDatabaseId(),
                    lease.epoch(),
                    e.toString());
            boolean isUnavailable = e instanceof StoreUnavailableException
                    || (e instanceof WharfException failure && failure.getSqlState() == SqlState.CANNOT_CONNECT_NOW);
            unableToLoad = isUnavailable && !isLoaded;
            if (!isUnavailable || !isLoaded) {
                // A damaged log or an outage of the data bucket affects any node, and must not cost this one its other
                // leases.
                blockedSinceNanos = OptionalLong.empty();
            }
            overHeapLimit = replica.getFollower().isOverLimit();
            return overHeapLimit;
        }
    }

    private void recordTakeover(long fenceVersion) {
        try {
            Takeovers.recordTakeover(
                    replica.getFollower().getLog(),
                    new Takeovers.Takeover(
                            lease.epoch(),
                            lease.groupName(),
                            lease.nodeId(),
                            fenceVersion,
                            System.currentTimeMillis()));
        } catch (StoreUnavailableException | WharfException e) {
            LOG.warn("cannot record epoch {} of database {}: {}", lease.epoch(), replica.getDatabaseId(), e.toString());
        }
    }

    private void markBlocked() {
        if (blockedSinceNanos.isEmpty()) {
            blockedSinceNanos = OptionalLong.of(environment.ticker().read());
        }
    }

    private synchronized void startLoop(LogHead head) {
        if (!stopped) {
            replica.getFollower().setLocallyOwnedEpoch(lease.epoch());
            recordTailBytes();
            stateShare.recordState(head.state());
            loop = new CommitLoop(
                    replica,
                    head,
                    this::handleDurableEntry,
                    new BatchValidator(
                            environment.options().maxTailBytes(), nodeTailLimit, stateShare, environment.clock()),
                    environment,
                    executor);
            LOG.info(
                    "owning database {} in epoch {} from version {}",
                    replica.getDatabaseId(),
                    lease.epoch(),
                    head.getVersion());
        }
    }

    private synchronized void recordTailBytes() {
        if (!stopped) {
            nodeTailLimit.recordTailBytes(
                    replica.getDatabaseId(),
                    NodeTailLimit.measureTail(replica.getHead().state()));
        }
    }

    private void handleDurableEntry(StoredEntry entry) {
        recordTailBytes();
        subscribers.pushEntry(entry.content());
        checkpoints.recordEntry(entry);
        load.recordEntry(entry.entry().getTransactionsCount(), entry.content().size());
        writeProbe.recordCommittedBytes(entry.content().size());
        if (replica.getHead().state().getTailBytes() > environment.options().maxTailBytes() / 2) {
            tailPressureListeners.forEach(Runnable::run);
        }
    }
}
