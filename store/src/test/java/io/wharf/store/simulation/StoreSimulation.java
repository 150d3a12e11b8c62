package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.ClusterFormat;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.history.RecordingClient;
import io.wharf.store.history.RegisterHistory;
import io.wharf.store.proto.MapNode;
import io.wharf.store.proto.MapShard;
import io.wharf.store.protocol.Environment;
import io.wharf.store.protocol.MapRegister;
import io.wharf.store.protocol.PaxosObjectStore;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.ShardRouter;
import io.wharf.store.protocol.Shards;
import io.wharf.store.protocol.StoreMembership;
import io.wharf.store.protocol.Witnesses;
import io.wharf.store.replica.RebalancePlanner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One seeded run: clients work while faults strike, with at most one bad disk at a time. In half of the
 * runs an operator adds and removes nodes meanwhile, and three quarters have witnesses. Then the faults end, and the
 * cluster must recover, have a linearizable history for every key, and reclaim every deleted record.
 */
final class StoreSimulation {
    private static final int CLIENT_COUNT = 4;
    private static final long OPERATIONS_PER_KEY = 30;
    private static final Duration FAULT_PHASE = Duration.ofSeconds(30);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration MAX_OUTAGE = Duration.ofSeconds(5);
    private static final Duration OUTAGE_STEP = Duration.ofSeconds(9);
    private static final int OUTAGE_STEP_COUNT = 3;

    /** The usual time from the start of a move to the swap of its members. */
    private static final Duration ADVANCE_COPY_TIME = Duration.ofSeconds(1);

    /** What a run covered. Equal seeds give equal summaries. */
    record Summary(
            long operationCount,
            int diskFaultCount,
            int restartsUnderExclusion,
            long mapChangeCount,
            int faultsDuringMoves,
            int progressCheckCount,
            long endTimeNanos) {}

    /** A history that no correct store can produce. */
    static final class LinearizabilityError extends AssertionError {
        private static final long serialVersionUID = 1;

        LinearizabilityError(String key, RegisterHistory history) {
            super("the history of key " + key + " is not linearizable: " + history.getOperations());
        }
    }

    private final EventLoop loop = new EventLoop();
    private final Random random;
    private final ShardLayout initialLayout;
    private final int spareNodeCount;
    private final boolean checksProgress;
    private final boolean prefersOutages;
    private final boolean hasPartialDiskFaults;
    private final boolean deletesInBatches;
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<SimulatedProcess> clientProcesses = new ArrayList<>();
    private final SimulatedNetwork network;
    private final Map<String, RegisterHistory> histories = new TreeMap<>();
    private final AtomicInteger logicalClock = new AtomicInteger();
    private final FaultInjector faults;
    private ShardLayout latestLayout;
    private boolean faultsEnabled = true;
    private int runningClientCount;
    private int faultsDuringMoves;
    private int progressCheckCount;
    private int completedOperationCount;
    private int moveKeyCount;
    private long advanceCopyEndNanos;

    StoreSimulation(long seed, PlantedBug bug) {
        this(seed, bug, false);
    }

    /** With {@code hasPartialDiskFaults}, corrupt, foreign and hung disks replace some of the other faults, and voters of the moving map are lost. */
    StoreSimulation(long seed, PlantedBug bug, boolean hasPartialDiskFaults) {
        this(seed, bug, hasPartialDiskFaults, false);
    }

    /** With {@code deletesInBatches}, the cluster has the latest format version, and each delete covers several keys. */
    StoreSimulation(long seed, PlantedBug bug, boolean hasPartialDiskFaults, boolean deletesInBatches) {
        this.hasPartialDiskFaults = hasPartialDiskFaults;
        this.deletesInBatches = deletesInBatches;
        random = new Random(new SplittableRandom(seed).nextLong());
        initialLayout = new ShardLayout(ShardLayout.createInitial(random.nextInt(10) == 0 ? 4 : 3).getMap().toBuilder()
                .setFormatVersion(deletesInBatches ? ClusterFormat.LATEST_VERSION : 0)
                .build());
        latestLayout = initialLayout;
        boolean changesNodes = bug == PlantedBug.NONE ? random.nextBoolean() : bug.needsMoves();
        spareNodeCount = changesNodes ? 1 + random.nextInt(3) : 0;
        network = new SimulatedNetwork(loop, random, nodes, bug);
        faults = new FaultInjector(loop, random, network, nodes, clientProcesses);
        if (hasPartialDiskFaults) {
            faults.enablePartialDiskFaults();
        }
        int witnessCount = bug == PlantedBug.NONE ? (1 + random.nextInt(4)) / 2 : bug.needsWitness() ? 1 : 0;
        IntStream.concat(
                        IntStream.range(0, initialLayout.getMap().getNodesCount() + spareNodeCount),
                        IntStream.range(0, witnessCount).map(Witnesses::getNodeIndex))
                .forEach(node -> nodes.add(new SimulatedNode(initialLayout, witnessCount, node, random, bug)));
        if (bug == PlantedBug.NO_FENCE || (bug == PlantedBug.NONE && !hasPartialDiskFaults && witnessCount == 0)) {
            faults.enableFenceFaults();
        }
        prefersOutages = (bug == PlantedBug.NONE && random.nextBoolean()) || bug.needsWitness();
        checksProgress =
                bug == PlantedBug.NONE && witnessCount > 0 && faults.countStorageNodes() == ShardLayout.REPLICA_COUNT;
    }

    /** Has no effect without witnesses, where the option also requires the operator to stop the third node. */
    void enableTrustedStarts() {
        if (nodes.getLast().isWitness()) {
            faults.enableTrustedStarts();
        }
    }

    void enableZoneLosses() {
        faults.enableZoneLosses();
    }

    /** Gives each node a random zone, and has silent nodes replaced after a delay that many outages exceed. */
    void enableAutomaticPlacement() {
        nodes.forEach(node -> node.setPlacement("zone-" + random.nextInt(3), Duration.ofSeconds(1)));
        if (faults.countStorageNodes() > ShardLayout.REPLICA_COUNT) {
            // The other outages usually end before the handover.
            loop.scheduleAction(
                    random.nextLong(FAULT_PHASE.toNanos() / 2),
                    () -> faults.restartNode(random.nextInt(ShardLayout.REPLICA_COUNT), FAULT_PHASE.toNanos() / 2));
        }
    }

    Summary runSimulation() {
        try {
            runFaultPhase();
            if (checksProgress) {
                verifyProgressOfUpNodes();
                awaitRecovery();
                verifyProgressDuringOutages();
            }
            verifyRecovery();
            long operationCount = histories.values().stream()
                    .mapToLong(history -> history.getOperations().size())
                    .sum();
            return new Summary(
                    operationCount,
                    faults.getDiskFaultCount(),
                    faults.getRestartsUnderExclusion(),
                    getLatestLayout().getVersion() - ShardLayout.INITIAL_VERSION,
                    faultsDuringMoves,
                    progressCheckCount,
                    loop.getTimeNanos());
        } finally {
            nodes.forEach(SimulatedNode::crashNode);
            clientProcesses.forEach(SimulatedProcess::killProcess);
        }
    }

    private void runFaultPhase() {
        if (nodes.getLast().isWitness() && random.nextInt(5) == 0) {
            faults.addLastWitnessLater(random.nextLong(FAULT_PHASE.toNanos() / 2));
        }
        IntStream.range(0, nodes.size()).forEach(faults::startNode);
        for (int i = 0; i < CLIENT_COUNT; i++) {
            startClient(this::runWorkload);
        }
        if (spareNodeCount > 0) {
            startProcess(this::runOperator);
        }
        // Moves advance only while the three replicas of a shard are up.
        long meanGapMillis = (spareNodeCount > 0 ? 500L : 200L) << random.nextInt(4);

        while (loop.getTimeNanos() < FAULT_PHASE.toNanos()) {
            awaitNextFault(loop.getTimeNanos() + random.nextLong(2 * meanGapMillis) * 1_000_000);
            faultsDuringMoves +=
                    getLatestLayout().getMap().getShardsList().stream().anyMatch(Shards::isMoving) ? 1 : 0;
            if (prefersOutages && random.nextInt(5) > 0) {
                faults.startMovingOutage();
            } else {
                faults.injectFault();
            }
            nodes.get(random.nextInt(nodes.size())).takeSnapshot();
        }
        faultsEnabled = false;
        faults.stopFaults();
    }

    /** Meanwhile, it aims a fault at half of the steps of moves. */
    private void awaitNextFault(long faultTimeNanos) {
        while (true) {
            long mapVersion = getLatestLayout().getVersion();
            if (!loop.runUntil(
                    () -> getLatestLayout().getVersion() > mapVersion,
                    Duration.ofNanos(faultTimeNanos - loop.getTimeNanos()))) {
                return;
            }
            for (MapShard shard : getLatestLayout().getMap().getShardsList()) {
                if (Shards.isMoving(shard) && shard.getVersion() > mapVersion && random.nextBoolean()) {
                    if (hasPartialDiskFaults
                            && shard.hasDeparting()
                            && shard.equals(getLatestLayout().getShard(MapRegister.KEY))
                            && random.nextBoolean()) {
                        loseVoterOfMap(shard);
                    }
                    if (shard.hasIncoming()) {
                        advanceCopyEndNanos = loop.getTimeNanos() + ADVANCE_COPY_TIME.toNanos();
                    }
                    faults.injectMoveFault(shard);
                    faultsDuringMoves++;
                }
            }
        }
    }

    /** Cuts off a voter during the handover of the map's shard, and declares it lost. It returns unaware of that. */
    private void loseVoterOfMap(MapShard shard) {
        int voter = shard.getMembers((shard.getMovingPosition() + 1) % ShardLayout.REPLICA_COUNT)
                .getNode();
        if (faults.tryLoseNode(voter)) {
            faults.isolateNode(voter, nodes.size() + clientProcesses.size() + 1, random.nextLong(8_000_000_000L));
            startProcess(router -> {
                try {
                    new StoreMembership(router).removeNode(voter, true);
                } catch (IllegalArgumentException | StoreUnavailableException e) {
                    // The replicas may have acted on a declaration that the map never records.
                }
            });
        }
    }

    /** Whatever state the faults have left, two nodes and the witnesses that report up must serve without the third. */
    private void verifyProgressOfUpNodes() {
        List<SimulatedNode> recoveringNodes =
                nodes.stream().filter(node -> !node.isUp()).toList();
        if (recoveringNodes.size() <= 1 && recoveringNodes.stream().noneMatch(SimulatedNode::isWitness)) {
            int absentNode = recoveringNodes.isEmpty()
                    ? random.nextInt(ShardLayout.REPLICA_COUNT)
                    : recoveringNodes.getFirst().getNodeIndex();
            faults.isolateNode(absentNode, nodes.size() + clientProcesses.size() + 1, RECOVERY_TIMEOUT.toNanos());
            startProgressClient();
            awaitCondition("two nodes that were up serve without node " + absentNode, () -> runningClientCount == 0);
            network.healNetwork();
        }
    }

    /**
     * One node after another is unavailable, and each returns as the next one fails. The first failure may coincide with
     * a restart of any other nodes and witnesses.
     */
    private void verifyProgressDuringOutages() {
        // Pauses and exclusions from the fault phase end meanwhile.
        loop.runUntil(() -> false, OUTAGE_STEP);
        awaitCondition("no node is excluded", () -> nodes.stream().allMatch(node -> node.isUp() && !node.isComplete()));
        int absentNode = random.nextInt(ShardLayout.REPLICA_COUNT);
        // The last write before the failure reaches only the node that fails and one other.
        network.cutLink(
                nodes.size() + clientProcesses.size(),
                (absentNode + 1) % ShardLayout.REPLICA_COUNT,
                OUTAGE_STEP.toNanos());
        startProgressClient();
        awaitCondition("two replicas and a witness serve", () -> runningClientCount == 0);
        for (int index = 0; index < nodes.size(); index++) {
            if (index != absentNode && random.nextBoolean()) {
                faults.restartNode(index, 0);
            }
        }
        for (int step = 0; step < OUTAGE_STEP_COUNT; step++) {
            long endNanos = loop.getTimeNanos() + OUTAGE_STEP.toNanos();
            startProgressClient();
            faults.startOutage(absentNode, OUTAGE_STEP.toNanos());
            assertThat(loop.runUntil(() -> runningClientCount == 0, MAX_OUTAGE))
                    .as("the store serves within %s in step %d, without node %d", MAX_OUTAGE, step, absentNode)
                    .isTrue();
            loop.runUntil(() -> false, Duration.ofNanos(endNanos - loop.getTimeNanos()));
            absentNode = (absentNode + 1 + random.nextInt(2)) % ShardLayout.REPLICA_COUNT;
        }
    }

    private void startProgressClient() {
        String key = "progress-" + progressCheckCount++;
        startClient((client, _) -> {
            while (!tryOperation(() -> client.putKey(key, 0))) {
                // The caller bounds the time.
            }
        });
    }

    private void awaitRecovery() {
        awaitCondition(
                "the clients finish, all nodes are up and the shards are balanced",
                () -> runningClientCount == 0
                        && nodes.stream().allMatch(SimulatedNode::isUp)
                        && RebalancePlanner.isBalanced(getLatestLayout()));
    }

    private void verifyRecovery() {
        awaitRecovery();
        runOnEveryKey(RecordingClient::readKey);
        histories.forEach((key, history) -> {
            if (!history.isLinearizable()) {
                throw new LinearizabilityError(key, history);
            }
        });
        faults.getDiscardedWrites().forEach(this::verifyWriteIsUnfinished);
        // A write with unknown outcome may still surface after a delete, which the second pass then removes.
        for (int pass = 0; pass < 2; pass++) {
            runOnEveryKey(RecordingClient::deleteKey);
            loop.runUntil(() -> false, Duration.ofSeconds(4));
        }
        awaitCondition(
                "only the map and the states remain",
                () -> IntStream.range(0, faults.countStorageNodes()).allMatch(this::holdsOnlyMetadata));
    }

    /** The trusted disks have lost nothing, so a refusal that names an acknowledged or observed write is false. */
    private void verifyWriteIsUnfinished(FaultInjector.DiscardedWrite write) {
        RegisterHistory history = histories.get(write.key());
        List<SimulatedNode.ProposedWrite> proposedWrites = nodes.stream()
                .flatMap(node -> node.getProposedWrites().stream())
                .filter(proposed -> proposed.key().equals(write.key()))
                .toList();
        assertThat(proposedWrites)
                .as("the nodes and the clients use the same ETags for the key of %s", write)
                .map(SimulatedNode.ProposedWrite::etag)
                .contains(write.etag())
                .containsAll(history.getReturnedEtags());
        proposedWrites.stream()
                .filter(proposed -> proposed.etag().equals(write.etag())
                        && !proposed.contentPrefix().isEmpty())
                .map(proposed -> proposed.contentPrefix().asReadOnlyByteBuffer().getInt())
                .forEach(number -> assertThat(history.getOperations())
                        .as("the history has the unfinished write %s with the content %d", write, number)
                        .extracting(RegisterHistory.Operation::description)
                        .anyMatch(description ->
                                description.matches("(put|create|replace \\d+ by) " + number + "(: (true|false))?")));
        assertThat(history.getReturnedEtags())
                .as("a client has received the ETag of %s, because of which a node refused to rejoin", write)
                .doesNotContain(write.etag());
    }

    private boolean holdsOnlyMetadata(int index) {
        ShardLayout layout = new ShardLayout(nodes.get(index).getMap());
        long replicaCount = layout.getMap().getShardsList().stream()
                .filter(shard -> Shards.findReplica(shard, index).isPresent())
                .count();
        boolean holdsMapRecord = layout.getVersion() > ShardLayout.INITIAL_VERSION
                && Shards.findReplica(layout.getShard(MapRegister.KEY), index).isPresent();
        return nodes.get(index)
                .getDisk()
                .listRowKinds()
                .equals((holdsMapRecord ? "BCDMR" : "M") + "S".repeat((int) replicaCount));
    }

    /** Returns the newest map that a node has had. */
    private ShardLayout getLatestLayout() {
        for (SimulatedNode node : nodes) {
            if (latestLayout.isSupersededBy(node.getMap())) {
                latestLayout = new ShardLayout(node.getMap());
            }
        }
        return latestLayout;
    }

    private void runOnEveryKey(BiConsumer<RecordingClient, String> operation) {
        startClient((client, _) -> List.copyOf(histories.keySet()).forEach(key -> {
            while (!tryOperation(() -> operation.accept(client, key))) {
                // A pause that began during the faults may outlast one timeout.
            }
        }));
        awaitCondition("every key is available", () -> runningClientCount == 0);
    }

    private void awaitCondition(String description, BooleanSupplier condition) {
        assertThat(loop.runUntil(condition, RECOVERY_TIMEOUT)).as(description).isTrue();
    }

    private void startClient(BiConsumer<RecordingClient, Environment> body) {
        startProcess(router -> body.accept(
                new RecordingClient(new PaxosObjectStore(router, "group"), histories, logicalClock),
                router.getEnvironment()));
    }

    private void startProcess(Consumer<ShardRouter> body) {
        SimulatedProcess process = new SimulatedProcess(loop, network, random, nodes.size() + clientProcesses.size());
        clientProcesses.add(process);
        runningClientCount++;
        process.startThread(() -> {
            body.accept(new ShardRouter(process, initialLayout.listNodes(MapNode.State.ACTIVE), Duration.ofSeconds(3)));
            runningClientCount--;
        });
    }

    /** Adds and removes random nodes, without waiting for the moves of earlier changes. */
    private void runOperator(ShardRouter router) {
        StoreMembership membership = new StoreMembership(router);
        while (faultsEnabled) {
            int index = random.nextInt(faults.countStorageNodes());
            try {
                if (membership.readLayout().findNode(index).isEmpty()) {
                    membership.addNode(index, "spare:" + index);
                } else if (random.nextBoolean()) {
                    membership.removeNode(index, false);
                } else {
                    declareLost(membership, index);
                }
                router.getEnvironment().sleepNanos(random.nextLong(6_000_000_000L));
            } catch (IllegalArgumentException | StoreUnavailableException e) {
                router.getEnvironment().sleepNanos(random.nextLong(300_000_000));
            }
        }
    }

    private void declareLost(StoreMembership membership, int index) {
        ShardLayout layout = membership.readLayout();
        List<Integer> activeNodes = layout.listNodes(MapNode.State.ACTIVE);
        boolean isRemovable = layout.listNodes(MapNode.State.DRAINING).contains(index)
                || (activeNodes.contains(index) && activeNodes.size() > ShardLayout.REPLICA_COUNT);
        if (!isRemovable || !faults.tryLoseNode(index)) {
            throw new IllegalArgumentException("node " + index + " may not be lost now");
        }
        membership.removeNode(index, true);
    }

    /**
     * The keys in use advance with the completed operations, which keeps each history short and leaves old keys to be
     * purged. After an outage, the clients thus use the keys that were written just before it.
     */
    private void runWorkload(RecordingClient client, Environment environment) {
        while (faultsEnabled) {
            environment.sleepNanos(random.nextLong(200_000_000));
            long position = completedOperationCount / OPERATIONS_PER_KEY + random.nextInt(3);
            String key = random.nextBoolean() ? "object-" + position / 2 : formatLogKey(position);
            int paddingBytes = new int[] {0, 0, 0, 20_000, PaxosObjectStore.MAX_INLINE_BYTES}[random.nextInt(5)];
            tryOperation(() -> {
                switch (random.nextInt(16)) {
                    case 0 -> client.listKeys();
                    case 1 -> client.putKey(key, paddingBytes);
                    case 2, 3, 4 -> {
                        if (deletesInBatches) {
                            client.deleteKeys(List.of(key, formatLogKey(position + 1), formatLogKey(position + 2)));
                        } else {
                            client.deleteKey(key);
                        }
                    }
                    case 5, 6, 7 -> client.replaceKey(key, paddingBytes);
                    case 8, 9 -> client.createKey(key, paddingBytes);
                    case 10 ->
                        LongStream.range(position, position + 3)
                                .forEach(slot -> client.createKey(formatLogKey(slot), 0));
                    default -> client.readKey(key);
                }
                completedOperationCount++;
            });
            if (loop.getTimeNanos() < advanceCopyEndNanos && random.nextInt(4) == 0) {
                // No later write of this key hides that a handover has lost it.
                tryOperation(() -> client.createKey("during-move-" + moveKeyCount++, 0));
            }
        }
    }

    private static String formatLogKey(long slot) {
        return "log/%020d".formatted(slot);
    }

    @CanIgnoreReturnValue
    private static boolean tryOperation(Runnable operation) {
        try {
            operation.run();
            return true;
        } catch (StoreUnavailableException e) {
            return false;
        }
    }
}
