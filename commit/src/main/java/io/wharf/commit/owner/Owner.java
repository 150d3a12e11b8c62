package io.wharf.commit.owner;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.catalog.Lease;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.StoredEntry;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.replica.Replica;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's ownership of one database for one epoch: the takeover, then the commit loop. Stopping is final. */
final class Owner {
    private static final Logger LOG = LoggerFactory.getLogger(Owner.class);

    private final Lease lease;
    private final Replica replica;
    private final CommitEnvironment environment;
    private final Executor executor;
    private final Subscribers subscribers;
    private final CheckpointScheduler checkpoints;
    private final CountDownLatch takeoverEnded = new CountDownLatch(1);
    private volatile @Nullable CommitLoop loop;
    private volatile boolean stopped;

    Owner(Lease lease, Replica replica, CommitEnvironment environment, Executor executor) {
        this.lease = lease;
        this.replica = replica;
        this.environment = environment;
        this.executor = executor;
        this.subscribers = new Subscribers(replica.getDatabaseId());
        this.checkpoints = new CheckpointScheduler(replica.getFollower().getLog(), environment, executor);
    }

    Lease getLease() {
        return lease;
    }

    Subscribers getSubscribers() {
        return subscribers;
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

    /** Replays the log and fences it, retrying until that succeeds, a later epoch appears, or the owner is stopped. */
    void takeOver() {
        try {
            while (!stopped && !tryTakeOver()) {
                Uninterruptibles.sleepUninterruptibly(environment.options().heartbeatInterval());
            }
        } finally {
            takeoverEnded.countDown();
        }
    }

    /** Returns whether the owner accepts writes, after waiting at most {@code timeout} for its takeover. */
    boolean awaitTakeover(Duration timeout) {
        return Uninterruptibles.awaitUninterruptibly(takeoverEnded, timeout) && findActiveLoop() != null;
    }

    /** Refuses the requests behind a stalled put, and starts a checkpoint if one is due. */
    void runPeriodicChecks() {
        CommitLoop current = findActiveLoop();
        if (current != null && current.isStalled()) {
            current.refuseQueued(Responses.STORAGE_UNAVAILABLE);
        } else if (current != null) {
            checkpoints.startIfDue(current::getHead);
        }
    }

    synchronized void stopOwner() {
        stopped = true;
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
        try {
            replica.confirmHead();
            LogHead head = replica.getFollower().appendFence(lease.epoch());
            if (head.epoch() == lease.epoch()) {
                startLoop(head);
            }
            return true;
        } catch (RuntimeException e) {
            LOG.warn(
                    "cannot take over database {} in epoch {}: {}",
                    replica.getDatabaseId(),
                    lease.epoch(),
                    e.toString());
            return false;
        }
    }

    private synchronized void startLoop(LogHead head) {
        if (!stopped) {
            replica.getFollower().setLocallyOwnedEpoch(lease.epoch());
            loop = new CommitLoop(replica, head, this::handleDurableEntry, environment, executor);
            LOG.info(
                    "owning database {} in epoch {} from version {}",
                    replica.getDatabaseId(),
                    lease.epoch(),
                    head.getVersion());
        }
    }

    private void handleDurableEntry(StoredEntry entry) {
        subscribers.pushEntry(entry);
        checkpoints.recordEntry(entry);
    }
}
