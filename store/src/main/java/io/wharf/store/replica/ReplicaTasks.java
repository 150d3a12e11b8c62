package io.wharf.store.replica;

import io.wharf.store.protocol.Proposer;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.protocol.ShardRouter;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The background tasks of one replica, which end when its version of the shard is superseded. */
public final class ReplicaTasks {
    static final Duration MONITOR_INTERVAL = Duration.ofMillis(500);
    static final Duration RECOVERY_INTERVAL = Duration.ofMillis(100);

    /**
     * The timing of the tasks, and the operator's choices.
     *
     * @param exclusionTimeout how long a replica must be silent before the other two exclude it
     * @param repairInterval the pause between comparisons with the peers
     * @param purgeInterval the pause between purges; a tombstone lives for one to two of them
     * @param trustDisk whether to vote after this start although only one peer answers
     * @param acceptDataLoss whether, until the node is up, an empty or old disk is rebuilt from one peer if the other is empty or old too
     * @param zone the node's failure domain, or an empty string to keep that of the shard map
     * @param replacementDelay how long a node must be silent before the others rebuild its replicas; zero for never
     */
    public record Settings(
            Duration exclusionTimeout,
            Duration repairInterval,
            Duration purgeInterval,
            boolean trustDisk,
            boolean acceptDataLoss,
            String zone,
            Duration replacementDelay) {
        public static final Settings DEFAULT =
                new Settings(Duration.ofSeconds(3), Duration.ofSeconds(5), Duration.ofSeconds(30));

        public Settings(Duration exclusionTimeout, Duration repairInterval, Duration purgeInterval) {
            this(exclusionTimeout, repairInterval, purgeInterval, false, false, "", Duration.ZERO);
        }

        public Settings withOverrides(boolean newTrustDisk, boolean newAcceptDataLoss) {
            return new Settings(
                    exclusionTimeout,
                    repairInterval,
                    purgeInterval,
                    newTrustDisk,
                    newAcceptDataLoss,
                    zone,
                    replacementDelay);
        }

        public Settings withPlacement(String newZone, Duration newReplacementDelay) {
            return new Settings(
                    exclusionTimeout,
                    repairInterval,
                    purgeInterval,
                    trustDisk,
                    acceptDataLoss,
                    newZone,
                    newReplacementDelay);
        }
    }

    private final TaskRunner runner;
    private final ShardRouter router;
    private final Replica replica;
    private final NodeReplicas replicas;
    private final int nodeIndex;

    ReplicaTasks(TaskRunner runner, ShardRouter router, Replica replica, NodeReplicas replicas) {
        this.runner = runner;
        this.router = router;
        this.replica = replica;
        this.replicas = replicas;
        this.nodeIndex = replicas.getNodeIndex();
    }

    /** Starts the tasks of the replica's role. A departing replica has none. */
    void startTasks(Settings settings, BooleanSupplier acceptsDataLoss) {
        ShardClient shard = new ShardClient(router, replica.getShard(), 0);
        Handover handover = new Handover(shard, replica, replicas);
        if (replica.isIncoming(nodeIndex)) {
            startTask("copy", handover::copyInAdvance, () -> RECOVERY_INTERVAL);
        } else if (!replica.isDeparting(nodeIndex)) {
            // The tasks stay with this version: a quorum of another would prove nothing about this replica.
            Proposer proposer = new Proposer(router, _ -> shard);
            MembershipMonitor monitor = new MembershipMonitor(
                    shard,
                    router,
                    replica,
                    nodeIndex,
                    settings.exclusionTimeout(),
                    acceptsDataLoss,
                    replicas::isMapVerified);
            startTask(
                    "membership",
                    () -> {
                        handover.takeOverReplica();
                        monitor.checkMembership();
                    },
                    this::getMonitorInterval);
            startTask(
                    "blobs",
                    new BlobReconciler(shard, proposer, replica, replicas)::reconcileBlobs,
                    this::getMonitorInterval);
            ValueRepair valueRepair = new ValueRepair(shard, proposer, replicas, acceptsDataLoss);
            startTask(
                    "values",
                    () -> {
                        if (replica.getQueries().hasLostValues()) {
                            valueRepair.repairValues();
                        }
                    },
                    () -> replicas.hasSpaceForRecords() ? getMonitorInterval() : settings.repairInterval());
            RecordRepair recordRepair = new RecordRepair(shard, proposer, nodeIndex);
            startTask("repair", recordRepair::repairRecords, settings::repairInterval);
            // If a peer stops, every value whose ballot a full replica lacks must fit into its reserve.
            startTask(
                    "ballots",
                    () -> {
                        if (replicas.hasSpaceOnlyForBallots()) {
                            recordRepair.repairBallots();
                        }
                    },
                    () -> replicas.hasSpaceOnlyForBallots() ? RECOVERY_INTERVAL : MONITOR_INTERVAL);
            if (shard.getNodes().getFirst() == nodeIndex) {
                startTask("purge", () -> TombstonePurge.purgeTombstones(shard, nodeIndex), settings::purgeInterval);
            }
        }
    }

    private Duration getMonitorInterval() {
        return replica.getStatus().getVoting() && replica.isRestored() ? MONITOR_INTERVAL : RECOVERY_INTERVAL;
    }

    private void startTask(String name, Runnable step, Supplier<Duration> interval) {
        runner.startTask(name + "-" + replica.getShard().getFirstSlot(), step, interval, replica::isSuperseded);
    }
}
