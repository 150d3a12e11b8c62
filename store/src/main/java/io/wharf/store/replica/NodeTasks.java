package io.wharf.store.replica;

import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.ShardMap;
import io.wharf.store.protocol.Environment;
import io.wharf.store.protocol.MapRegister;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.ShardRouter;
import io.wharf.store.protocol.Shards;
import io.wharf.store.protocol.Witnesses;
import io.wharf.store.replica.NodeReplicas.Assignment;
import io.wharf.store.replica.ReplicaTasks.Settings;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The background tasks of a node: it follows the shard map, takes part in changing it, and runs its replicas' tasks. */
public final class NodeTasks {
    private static final Logger LOG = LoggerFactory.getLogger(NodeTasks.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration IDLE_PLAN_INTERVAL = Duration.ofSeconds(2);
    private static final String FOREIGN_DISK_MESSAGE =
            "its directory belongs to another cluster than its peers; start it with its own or an empty one";

    private final ShardRouter router;
    private final MapRegister register;
    private final NodeReplicas replicas;
    private final int nodeIndex;
    private final Settings settings;
    private final TaskRunner runner;
    private final MoveSpace moveSpace;
    private final int witnessCount;
    private final WitnessRestore witnessRestore;
    private final MapVerifier mapVerifier;
    private Set<Replica> startedReplicas = Set.of();

    /** The version that the first read of the map register returned, or 0. An old disk may have an older one. */
    private volatile long confirmedMapVersion;

    private volatile boolean diskVerified;
    private volatile boolean acceptsDataLoss;

    /**
     * {@code seedNodes} are the configured storage nodes and witnesses. {@code threadStarter} runs a named task on a thread
     * of its own. Interrupting the thread ends the task.
     */
    public NodeTasks(
            Environment environment,
            Collection<Integer> seedNodes,
            NodeReplicas replicas,
            Settings settings,
            BiConsumer<String, Runnable> threadStarter) {
        this.router = new ShardRouter(environment, seedNodes, REQUEST_TIMEOUT, OptionalInt.of(replicas.getNodeIndex()));
        this.register = new MapRegister(router);
        this.moveSpace = new MoveSpace(router, RebalancePlanner.SPACE_MARGIN_FACTOR);
        this.replicas = replicas;
        this.nodeIndex = replicas.getNodeIndex();
        this.settings = settings;
        this.acceptsDataLoss = settings.acceptDataLoss();
        this.runner = new TaskRunner(environment, threadStarter);
        this.witnessCount =
                (int) seedNodes.stream().filter(Witnesses::isWitness).count();
        this.witnessRestore = new WitnessRestore(router, nodeIndex);
        this.mapVerifier = new MapVerifier(router, seedNodes, replicas);
    }

    /** Lets a node that has lost its rows find its peers by {@code map}, which it held before. */
    public void adoptMap(ShardMap map) {
        router.adoptMap(map);
    }

    public void startTasks() {
        router.trustOnlyRemainingMap(settings.acceptDataLoss());
        if (!replicas.isMapVerified()) {
            router.withholdMaps(replicas.getAssignment().getMapVersion());
            runner.startTask(
                    "map-check", mapVerifier::verifyMap, () -> ReplicaTasks.RECOVERY_INTERVAL, replicas::isMapVerified);
        }
        if (settings.trustDisk()) {
            replicas.getAssignment().replicas().values().forEach(Replica::trustDisk);
        }
        startReplicaTasks();
        if (Witnesses.isWitness(nodeIndex)) {
            runner.startTask(
                    "witness",
                    witnessRestore::restoreRecords,
                    () -> ReplicaTasks.RECOVERY_INTERVAL,
                    witnessRestore::isFinished);
        }
        runner.startTask("verify", this::verifyDisk, () -> ReplicaTasks.RECOVERY_INTERVAL, () -> diskVerified);
        runner.startTask("map", this::followMap, () -> ReplicaTasks.RECOVERY_INTERVAL, () -> false);
        runner.startTask("gossip", this::compareMaps, settings::repairInterval, () -> false);
        runner.startTask("rebalance", this::advanceMap, this::getPlanInterval, () -> false);
        runner.startTask(
                "drop", new ShardDrop(router, replicas)::dropUnassignedShards, settings::repairInterval, () -> false);
        if (settings.replacementDelay().isPositive()) {
            NodeReplacement replacement = new NodeReplacement(router, register, nodeIndex, settings.replacementDelay());
            runner.startTask(
                    "replace",
                    () -> {
                        if (replicas.isMapVerified()) {
                            replacement.replaceSilentNode();
                        }
                    },
                    settings::repairInterval,
                    () -> false);
        }
    }

    /** Returns whether the node is known to have a current map, has read all its data, and none of its replicas lacks any. */
    public boolean isUp() {
        return findRecoveryCause().isEmpty();
    }

    /** Returns why the node is not up, or empty if it is. */
    public Optional<String> findRecoveryCause() {
        // The verification reports damage before it ends, so this flag is read first.
        boolean isVerified = diskVerified;
        long confirmedVersion = confirmedMapVersion;
        Assignment assignment = replicas.getAssignment();
        if (router.isRefusedAsForeign()) {
            return Optional.of(FOREIGN_DISK_MESSAGE);
        }
        Optional<String> refusalCause = assignment.replicas().values().stream()
                .flatMap(replica -> replica.findRefusalCause().stream())
                .findFirst()
                .or(mapVerifier::findRefusalCause);
        if (refusalCause.isPresent()) {
            return refusalCause;
        }
        // Every version after the initial one has a cluster id.
        if (confirmedVersion == 0
                || assignment.getMapVersion() < Math.max(confirmedVersion, ShardLayout.INITIAL_VERSION + 1)) {
            return Optional.of("waiting for a storage majority");
        }
        if (Witnesses.isWitness(nodeIndex) && !witnessRestore.isFinished()) {
            return Optional.of("waiting for the storage nodes to catch up and to use this witness");
        }
        for (Replica replica : assignment.replicas().values()) {
            if (!isReplicaUp(replica, confirmedVersion)
                    || !replicas.getVerifier()
                            .listDamagedBlobs(replica.getShard())
                            .isEmpty()) {
                return Optional.of(
                        replicas.hasSpaceForBlobs()
                                ? "catching up with its peers"
                                : "cannot catch up, because less than storage.reserved_mb is free");
            }
        }
        return isVerified ? Optional.empty() : Optional.of("verifying its disk");
    }

    private void verifyDisk() {
        replicas.getVerifier().verifyObjects(_ -> {});
        diskVerified = true;
    }

    private boolean isReplicaUp(Replica replica, long confirmedVersion) {
        if (replica.isDeparting(nodeIndex)) {
            // After a restart during the handover, the successor may have copied an old disk.
            return replica.isRestored() && replica.getShard().getVersion() > confirmedVersion;
        }
        return replica.isIncoming(nodeIndex) || (replica.getStatus().getVoting() && replica.isRestored());
    }

    private void followMap() {
        if (acceptsDataLoss && isUp()) {
            acceptsDataLoss = false;
            router.trustOnlyRemainingMap(false);
        }
        startReplicaTasks();
        if (router.getLayout().getVersion() > replicas.getAssignment().getMapVersion()) {
            router.sendMap(List.of(nodeIndex));
        }
    }

    private void startReplicaTasks() {
        Assignment assignment = replicas.getAssignment();
        ShardLayout layout = assignment.layout();
        if (layout != null) {
            router.adoptMap(layout.getMap());
        }
        for (Replica replica : assignment.replicas().values()) {
            if (!startedReplicas.contains(replica)) {
                new ReplicaTasks(runner, router, replica, replicas).startTasks(settings, () -> acceptsDataLoss);
            }
        }
        startedReplicas = Set.copyOf(assignment.replicas().values());
    }

    /** All three members of the map's shard plan. They need no leader, since each write of the map is conditional. */
    private void advanceMap() {
        if (!replicas.isMapVerified()) {
            return;
        }
        if (confirmedMapVersion == 0) {
            confirmedMapVersion = register.readLayout().getVersion();
            replicas.confirmMap();
        }
        new NodeRegistration(router, register, nodeIndex, settings.zone()).updateMap();
        if (router.getShard(MapRegister.KEY).getNodes().contains(nodeIndex)) {
            RebalancePlanner.planNextMap(register.readLayout(), router, moveSpace, witnessCount)
                    .filter(register::tryWriteMap)
                    .ifPresent(map -> LOG.info(
                            "version {} of the shard map has {} shards, of which {} are moving",
                            map.getVersion(),
                            map.getShardsCount(),
                            map.getShardsList().stream()
                                    .filter(Shards::isMoving)
                                    .count()));
        }
    }

    private void compareMaps() {
        router.refreshMap();
        if (router.isRefusedAsForeign()) {
            throw new StoreUnavailableException("node " + nodeIndex + " is refused: " + FOREIGN_DISK_MESSAGE, null);
        }
    }

    private Duration getPlanInterval() {
        if (confirmedMapVersion == 0) {
            return ReplicaTasks.RECOVERY_INTERVAL;
        }
        ShardLayout layout = router.getLayout();
        return RebalancePlanner.isBalanced(layout) && layout.getMap().getClusterIdRequired()
                ? IDLE_PLAN_INTERVAL
                : ReplicaTasks.MONITOR_INTERVAL;
    }
}
