package io.wharf.commit;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.catalog.Heartbeat;
import io.wharf.catalog.NodeCondition;
import io.wharf.catalog.NodeRecord;
import io.wharf.commit.node.FailureDetector;
import io.wharf.commit.owner.LeaseTransfers;
import io.wharf.commit.owner.Standby;
import io.wharf.commit.owner.StandbyTakeover;
import io.wharf.common.ClusterFormat;
import io.wharf.common.FatalErrors;
import io.wharf.common.ThreadScheduling;
import io.wharf.common.WharfException;
import io.wharf.store.StoreUnavailableException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's periodic work. Each task has a thread of its own, which neither user load nor another task can occupy. */
final class NodeTasks implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeTasks.class);
    private static final int TASK_COUNT = 9;

    private final NodeServices node;
    private final ScheduledExecutorService scheduler;
    private final AtomicLong heartbeatSequence = new AtomicLong();
    private volatile NodeCondition condition = NodeCondition.UNKNOWN;

    NodeTasks(NodeServices node) {
        this.node = node;
        this.scheduler = Executors.newScheduledThreadPool(
                TASK_COUNT,
                ThreadScheduling.LOW_LATENCY.wrapFactory(
                        Thread.ofPlatform().name("membership-", 0).daemon().factory()));
    }

    void startTasks(
            FailureDetector failureDetector,
            LeaseTransfers leaseTransfers,
            Standby standby,
            StandbyTakeover standbyTakeover) {
        Duration interval = node.getOptions().heartbeatInterval();
        scheduleTask("lease renewal", interval, this::renewLeases);
        scheduleTask("failure detection", interval.dividedBy(2), failureDetector::checkNodes);
        scheduleTask("standby", interval, standby::reconcileDatabases);
        scheduleTask("standby takeover", interval.dividedBy(5), standbyTakeover::checkOwners);
        scheduleTask("lease transfer", interval, leaseTransfers::reclaimLeases);
        scheduleTask(
                "write probe",
                interval.dividedBy(2),
                () -> node.membership()
                        .getWriteProbe()
                        .probeIfSlow(node.owners().hasSlowOwner()));
        scheduleTask(
                "clock sampling",
                interval.multipliedBy(4),
                () -> node.environment()
                        .clock()
                        .sampleStorage(node.environment().store()));
        scheduleTask("space probe", interval.multipliedBy(2), node.membership().getWriteProbe()::probeSpace);
        // The next three tasks never block, so they share the last thread.
        scheduleTask("lease offers", interval, leaseTransfers::offerDeclinedLeases);
        scheduleTask("pin publication", interval.multipliedBy(4), node.replicas()::refreshPins);
        scheduleTask("owner checks", interval.dividedBy(5), () -> {
            node.membership().requestRefresh(interval.multipliedBy(2));
            node.membership().getResponseDelay().startProbe();
            node.owners().runPeriodicChecks();
            node.replicas().updateMemoryAccount();
            node.relay().removeUnusedDatabases();
            node.subscriptions().reconcileSubscriptions();
        });
    }

    NodeCondition getCondition() {
        return condition;
    }

    void setCondition(NodeCondition newCondition) {
        condition = newCondition;
    }

    void writeHeartbeat() {
        NodeRecord self = node.membership().getNode();
        node.membership()
                .writeHeartbeat(new Heartbeat(
                        self.incarnation(),
                        heartbeatSequence.incrementAndGet(),
                        System.currentTimeMillis(),
                        ProcessHandle.current().pid(),
                        node.owners().getCommitRequestBytes(),
                        node.owners().getOwnedVersions(),
                        ClusterFormat.LATEST_VERSION,
                        node.membership().getResponseDelay().getDelayNanos(),
                        node.owners().measureLoads(),
                        condition));
    }

    /** Stops the tasks, and waits briefly so that none registers the node again after its shutdown. */
    @Override
    public void close() {
        scheduler.shutdown();
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(
                scheduler, node.getOptions().responseTimeout());
        node.replicas().getMemoryAccount().setUsedBytes(0);
    }

    /** A node that cannot commit does not renew, so that its watchers move its leases. */
    private void renewLeases() {
        if (!node.owners().hasStalledOwner()) {
            node.membership().rejoinIfEvicted();
            writeHeartbeat();
        }
    }

    private void scheduleTask(String name, Duration interval, Runnable task) {
        Runnable guardedTask = () -> {
            try {
                task.run();
            } catch (StoreUnavailableException | WharfException e) {
                LOG.warn("{} failed: {}", name, e.getMessage());
            } catch (RuntimeException | Error e) {
                FatalErrors.reportFailure(e);
            }
        };
        var _ = scheduler.scheduleWithFixedDelay(
                guardedTask, interval.toNanos(), interval.toNanos(), TimeUnit.NANOSECONDS);
    }
}
