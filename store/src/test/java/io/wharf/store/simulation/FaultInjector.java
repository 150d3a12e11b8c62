package io.wharf.store.simulation;

import io.wharf.store.proto.MapNode.State;
import io.wharf.store.proto.MapShard;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.Shards;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Starts the nodes and strikes them with random faults, with at most one bad disk at a time. */
final class FaultInjector {
    private static final Pattern REFUSAL_PATTERN =
            Pattern.compile("holds acknowledged or unfinished writes, such as ([^,]+),");

    /** The write that a node named when it refused to follow {@code --trust-disk}. */
    record DiscardedWrite(String key, String etag) {}

    private final List<DiscardedWrite> discardedWrites = new ArrayList<>();
    private final EventLoop loop;
    private final Random random;
    private final SimulatedNetwork network;
    private final List<SimulatedNode> nodes;
    private final List<SimulatedProcess> clients;
    private final Set<Integer> scheduledStarts = new HashSet<>();
    private SimulatedNode damagedNode;
    private boolean isLossPending;
    private boolean isStopped;
    private boolean omitsLastWitness;
    private boolean hasMovingOutage;
    private boolean hasPartialDiskFaults;
    private boolean hasFenceFaults;
    private boolean hasTrustedStarts;
    private boolean hasZoneLosses;
    private int diskFaultCount;
    private int restartsUnderExclusion;

    FaultInjector(
            EventLoop loop,
            Random random,
            SimulatedNetwork network,
            List<SimulatedNode> nodes,
            List<SimulatedProcess> clients) {
        this.loop = loop;
        this.random = random;
        this.network = network;
        this.nodes = nodes;
        this.clients = clients;
    }

    int getDiskFaultCount() {
        return diskFaultCount;
    }

    int getRestartsUnderExclusion() {
        return restartsUnderExclusion;
    }

    List<DiscardedWrite> getDiscardedWrites() {
        return discardedWrites;
    }

    /** Adds corrupt, foreign and hung disks to the empty and old ones. */
    void enablePartialDiskFaults() {
        hasPartialDiskFaults = true;
    }

    /** Adds restarts between prepare and accept, without which few runs depend on the fence. */
    void enableFenceFaults() {
        hasFenceFaults = true;
    }

    /** Makes a voter and a witness fail together during handovers. */
    void enableZoneLosses() {
        hasZoneLosses = true;
    }

    /** Gives {@code --trust-disk} to half of the starts whose disk has lost nothing. */
    void enableTrustedStarts() {
        hasTrustedStarts = true;
        discardUnfinishedCommits();
    }

    /** Acts as the operator, who knows that the trusted disks have lost nothing, and restarts a node that asks for a decision. */
    private void discardUnfinishedCommits() {
        for (int index = 0; index < nodes.size(); index++) {
            SimulatedNode node = nodes.get(index);
            Matcher refusal = REFUSAL_PATTERN.matcher(node.isRunning() ? node.getRecoveryCause() : "");
            if (refusal.find()) {
                discardedWrites.add(new DiscardedWrite(refusal.group(1), node.getComparedEtag(refusal.group(1))));
                node.crashNode();
                node.acceptDataLoss();
                node.startNode(new SimulatedProcess(loop, network, random, index), omitsLastWitness);
            }
        }
        loop.scheduleAction(1_000_000_000, this::discardUnfinishedCommits);
    }

    /** Leaves the last witness out of the configuration until a restart of all nodes after {@code delayNanos}. */
    void addLastWitnessLater(long delayNanos) {
        omitsLastWitness = true;
        loop.scheduleAction(delayNanos, () -> {
            omitsLastWitness = false;
            IntStream.range(0, nodes.size()).forEach(index -> restartNode(index, 0));
        });
    }

    void startNode(int index) {
        scheduledStarts.remove(index);
        if (hasTrustedStarts) {
            nodes.get(index).clearRecoveryOptions();
            if (!isStopped && !nodes.get(index).equals(damagedNode) && random.nextBoolean()) {
                nodes.get(index).trustDisk();
            }
        }
        nodes.get(index).startNode(new SimulatedProcess(loop, network, random, index), omitsLastWitness);
    }

    /** Cancels the scheduled faults, and ends those of the network and the full disks. */
    void stopFaults() {
        isStopped = true;
        network.healNetwork();
        nodes.forEach(node -> node.getDisk().setFull(false));
    }

    void injectFault() {
        // An exclusion is a rare state, so the nodes that have made one are hit more often.
        int firstChoice = random.nextInt(nodes.size());
        int index = nodes.get(firstChoice).isComplete() ? firstChoice : random.nextInt(nodes.size());
        SimulatedNode node = nodes.get(index);
        long durationNanos = random.nextLong(random.nextInt(3) == 0 ? 6_000_000_000L : 200_000_000L);
        if (hasFenceFaults && random.nextInt(12) == 0) {
            restartBetweenPrepareAndAccept();
        }
        switch (random.nextInt(13)) {
            case 12 -> startMovingOutage();
            case 0, 1, 2 -> restartNode(index, durationNanos);
            case 3, 4, 5 -> damageDisk(index, durationNanos);
            case 6 ->
                IntStream.range(0, nodes.size()).forEach(other -> restartNode(other, random.nextLong(100_000_000)));
            case 7 -> node.pauseNode(durationNanos);
            case 8 -> clients.get(random.nextInt(clients.size())).pauseProcess(durationNanos);
            case 9 -> network.cutLink(random.nextInt(nodes.size() + clients.size()), index, durationNanos);
            case 10 -> provokeExclusion(index, 3 * durationNanos);
            default -> {
                node.getDisk().setFull(true);
                loop.scheduleAction(durationNanos, () -> node.getDisk().setFull(false));
            }
        }
    }

    /** Pauses each client at its next prepare, and meanwhile restarts all nodes, which forget their promises. */
    private void restartBetweenPrepareAndAccept() {
        network.setRequestListener((host, request) -> {
            if (request.hasPrepare() && host >= nodes.size()) {
                clients.get(host - nodes.size()).pauseProcess(random.nextLong(1_000_000_000L, 1_800_000_000L));
            }
        });
        loop.scheduleAction(400_000_000, () -> {
            network.setRequestListener((_, _) -> {});
            if (!isStopped) {
                IntStream.range(0, nodes.size()).forEach(index -> restartNode(index, 0));
            }
        });
    }

    /** Aims a fault at the current step of a move, which is too short for the random faults to hit often. */
    void injectMoveFault(MapShard shard) {
        int position = shard.getMovingPosition();
        int secondNode =
                shard.getMembers((position + 1) % ShardLayout.REPLICA_COUNT).getNode();
        int thirdNode =
                shard.getMembers((position + 2) % ShardLayout.REPLICA_COUNT).getNode();
        if (shard.hasIncoming()) {
            // The next writes reach only the source of the move and the third node.
            IntStream.range(0, clients.size())
                    .forEach(client -> network.cutLink(nodes.size() + client, secondNode, 1_500_000_000L));
            return;
        }
        if (hasZoneLosses && nodes.getLast().isWitness()) {
            loseZonesInTurn(
                    shard, random.nextBoolean() ? List.of(secondNode, thirdNode) : List.of(thirdNode, secondNode));
            return;
        }
        int index = switch (random.nextInt(4)) {
            case 0 -> Shards.findMoveSource(shard).orElse(secondNode);
            case 1 -> Shards.getMoveTarget(shard);
            default -> thirdNode;
        };
        loop.scheduleAction(
                random.nextLong(random.nextBoolean() ? 50_000_000 : 500_000_000),
                () -> damageDisk(index, random.nextLong(100_000_000)));
    }

    /** Each of {@code voters} fails with another witness. As the first returns, a node of the move gets a bad disk. */
    private void loseZonesInTurn(MapShard shard, List<Integer> voters) {
        long durationNanos = random.nextLong(500_000_000, 3_000_000_000L);
        List<Integer> candidates = Stream.concat(
                        Stream.of(Shards.getMoveTarget(shard), Shards.getMoveTarget(shard), voters.getLast()),
                        Shards.findMoveSource(shard).stream())
                .toList();
        int damagedIndex = candidates.get(random.nextInt(candidates.size()));
        startOutage(voters.getFirst(), durationNanos);
        startOutage(nodes.size() - 1, durationNanos);
        loop.scheduleAction(durationNanos, () -> {
            if (!isStopped) {
                startOutage(voters.getLast(), durationNanos);
                startOutage(countStorageNodes(), durationNanos);
                damageDisk(damagedIndex, 0);
            }
        });
    }

    /**
     * Returns whether the node may be declared lost now. It keeps running, often unaware of its removal, and its disk
     * counts as the bad one until it has learned of it.
     */
    boolean tryLoseNode(int index) {
        if (!mayDamage(index) || isLossPending) {
            return false;
        }
        damagedNode = nodes.get(index);
        isLossPending = true;
        if (random.nextBoolean()) {
            provokeExclusion(index, random.nextLong(10_000_000_000L));
        }
        return true;
    }

    /** Makes the node unavailable by a crash, a pause, a hung disk or a partition. Its data stays intact. */
    void startOutage(int index, long durationNanos) {
        switch (random.nextInt(hasPartialDiskFaults ? 4 : 3)) {
            case 3 -> nodes.get(index).stallDisk(loop.getTimeNanos() + durationNanos);
            case 0 -> restartNode(index, durationNanos);
            case 1 -> nodes.get(index).pauseNode(durationNanos);
            default -> isolateNode(index, nodes.size() + clients.size(), durationNanos);
        }
    }

    /** Cuts the node off from the first {@code hostCount} hosts. */
    void isolateNode(int index, int hostCount, long durationNanos) {
        for (int host = 0; host < hostCount; host++) {
            network.cutLink(host, index, durationNanos);
            network.cutLink(index, host, durationNanos);
        }
    }

    int countStorageNodes() {
        return (int) nodes.stream().filter(node -> !node.isWitness()).count();
    }

    void startMovingOutage() {
        if (!hasMovingOutage) {
            hasMovingOutage = true;
            int index = random.nextInt(countStorageNodes());
            // The last writes before the outage miss one of the nodes that remain.
            long delayNanos = random.nextLong(500_000_000);
            IntStream.range(0, clients.size())
                    .forEach(client ->
                            network.cutLink(nodes.size() + client, (index + 1) % countStorageNodes(), delayNanos));
            nodes.forEach(SimulatedNode::takeSnapshot);
            loop.scheduleAction(delayNanos, () -> moveOutage(index, 1 + random.nextInt(4)));
        }
    }

    /** One storage node fails as the previous one returns, which provokes pairings. Another node may get a bad disk. */
    private void moveOutage(int index, int remainingStepCount) {
        hasMovingOutage = remainingStepCount > 0 && !isStopped;
        if (!hasMovingOutage) {
            return;
        }
        long durationNanos = random.nextLong(1_000_000_000L, 6_000_000_000L);
        if (random.nextInt(3) == 0) {
            isolateNode(index, countStorageNodes(), durationNanos);
        } else {
            startOutage(index, durationNanos);
        }
        if (random.nextBoolean()) {
            damageDisk((index + 1 + random.nextInt(nodes.size() - 1)) % nodes.size(), random.nextLong(100_000_000));
        }
        loop.scheduleAction(random.nextLong(durationNanos), () -> nodes.forEach(SimulatedNode::takeSnapshot));
        int nextIndex = (index + 1 + random.nextInt(2)) % countStorageNodes();
        loop.scheduleAction(
                durationNanos + random.nextLong(random.nextBoolean() ? 1_000_000 : 700_000_000),
                () -> moveOutage(nextIndex, remainingStepCount - 1));
    }

    private void damageDisk(int index, long restartDelayNanos) {
        if (!isStopped && mayDamage(index)) {
            restartNode(index, restartDelayNanos);
            int faultKind = hasPartialDiskFaults ? random.nextInt(12) : 0;
            if (faultKind > 7) {
                nodes.get(index).corruptDisk();
            } else if (faultKind == 7
                    && nodes.stream().allMatch(node -> node.getMap().getClusterIdRequired())) {
                nodes.get(index).insertForeignDisk();
            } else {
                nodes.get(index).damageDisk();
            }
            damagedNode = nodes.get(index);
            diskFaultCount++;
        }
    }

    private boolean mayDamage(int index) {
        if (damagedNode != null
                && damagedNode.isUp()
                && (!isLossPending
                        || new ShardLayout(damagedNode.getMap())
                                .listNodes(State.REMOVED)
                                .contains(nodes.indexOf(damagedNode)))) {
            damagedNode = null;
            isLossPending = false;
        }
        return damagedNode == null || damagedNode.equals(nodes.get(index));
    }

    /** Cuts a node off from its peers but not from the clients, some of which need it for a quorum. */
    private void provokeExclusion(int index, long durationNanos) {
        IntStream.range(0, nodes.size()).forEach(peer -> network.cutLink(peer, index, durationNanos));
        int offset = 1 + random.nextInt(2);
        int unreachablePeer = (index + offset) % countStorageNodes();
        if (durationNanos > 3_000_000_000L && random.nextBoolean()) {
            // The peer that those clients reach then catches up from the other one alone.
            int reachablePeer = (index + ShardLayout.REPLICA_COUNT - offset) % countStorageNodes();
            loop.scheduleAction(random.nextLong(2_000_000_000L, durationNanos), () -> damageDisk(reachablePeer, 0));
        }
        for (int client = 0; client < clients.size() / 2; client++) {
            network.cutLink(nodes.size() + client, unreachablePeer, durationNanos);
        }
    }

    void restartNode(int index, long delayNanos) {
        restartsUnderExclusion += nodes.get(index).isComplete() ? 1 : 0;
        nodes.get(index).crashNode();
        if (scheduledStarts.add(index)) {
            loop.scheduleAction(delayNanos, () -> startNode(index));
        }
    }
}
