package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.history.RecordingClient;
import io.wharf.store.history.RegisterHistory;
import io.wharf.store.protocol.Environment;
import io.wharf.store.protocol.PaxosObjectStore;
import io.wharf.store.protocol.ShardLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One seeded run: clients work while faults strike, with at most one bad disk at a time. Then the faults end, and the
 * cluster must recover, have a linearizable history for every key, and reclaim every deleted record.
 */
final class StoreSimulation {
    private static final int CLIENT_COUNT = 4;
    private static final Duration FAULT_PHASE = Duration.ofSeconds(30);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

    /** What a run covered. Equal seeds give equal summaries. */
    record Summary(long operationCount, int diskFaultCount, int restartsUnderExclusion, long endTimeNanos) {}

    /** A history that no correct store can produce. */
    static final class LinearizabilityError extends AssertionError {
        private static final long serialVersionUID = 1;

        LinearizabilityError(String key, RegisterHistory history) {
            super("the history of key " + key + " is not linearizable: " + history.getOperations());
        }
    }

    private final EventLoop loop = new EventLoop();
    private final Random random;
    private final ShardLayout layout;
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<SimulatedProcess> clientProcesses = new ArrayList<>();
    private final SimulatedNetwork network;
    private final Map<String, RegisterHistory> histories = new TreeMap<>();
    private final AtomicInteger logicalClock = new AtomicInteger();
    private final Set<Integer> scheduledStarts = new HashSet<>();
    private SimulatedNode damagedNode;
    private boolean faultsEnabled = true;
    private int runningClientCount;
    private int diskFaultCount;
    private int restartsUnderExclusion;

    StoreSimulation(long seed, PlantedBug bug) {
        random = new Random(new SplittableRandom(seed).nextLong());
        layout = new ShardLayout(random.nextInt(10) == 0 ? 4 : 3);
        network = new SimulatedNetwork(loop, random, nodes, bug);
        IntStream.range(0, layout.nodeCount()).forEach(node -> nodes.add(new SimulatedNode(layout, node, random, bug)));
    }

    Summary runSimulation() {
        try {
            runFaultPhase();
            verifyRecovery();
            long operationCount = histories.values().stream()
                    .mapToLong(history -> history.getOperations().size())
                    .sum();
            return new Summary(operationCount, diskFaultCount, restartsUnderExclusion, loop.getTimeNanos());
        } finally {
            nodes.forEach(SimulatedNode::crashNode);
            clientProcesses.forEach(SimulatedProcess::killProcess);
        }
    }

    private void runFaultPhase() {
        IntStream.range(0, nodes.size()).forEach(this::startNode);
        for (int i = 0; i < CLIENT_COUNT; i++) {
            startClient(this::runWorkload);
        }
        long meanGapMillis = 200L << random.nextInt(4);
        while (loop.getTimeNanos() < FAULT_PHASE.toNanos()) {
            loop.runUntil(() -> false, Duration.ofMillis(random.nextLong(2 * meanGapMillis)));
            injectFault();
            nodes.get(random.nextInt(nodes.size())).takeSnapshot();
        }
        faultsEnabled = false;
        network.healNetwork();
        nodes.forEach(node -> node.getDisk().setFull(false));
    }

    private void verifyRecovery() {
        awaitCondition(
                "the clients finish and all nodes are up",
                () -> runningClientCount == 0 && nodes.stream().allMatch(SimulatedNode::isUp));
        runOnEveryKey(RecordingClient::readKey);
        histories.forEach((key, history) -> {
            if (!history.isLinearizable()) {
                throw new LinearizabilityError(key, history);
            }
        });
        // A write with unknown outcome may still surface after a delete, which the second pass then removes.
        for (int pass = 0; pass < 2; pass++) {
            runOnEveryKey(RecordingClient::deleteKey);
            loop.runUntil(() -> false, Duration.ofSeconds(4));
        }
        int stateRowCount = layout.getShards(0).size();
        awaitCondition(
                "only the state rows remain",
                () -> nodes.stream().allMatch(node -> node.getDisk().getRowCount() == stateRowCount));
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
        SimulatedProcess process = new SimulatedProcess(loop, network, random, nodes.size() + clientProcesses.size());
        clientProcesses.add(process);
        ObjectStore store = new PaxosObjectStore(process, layout, "group", Duration.ofSeconds(3));
        runningClientCount++;
        process.startThread(() -> {
            body.accept(new RecordingClient(store, histories, logicalClock), process);
            runningClientCount--;
        });
    }

    /** The keys in use advance with time, which keeps each history short and leaves old keys to be purged. */
    private void runWorkload(RecordingClient client, Environment environment) {
        while (faultsEnabled) {
            environment.sleepNanos(random.nextLong(200_000_000));
            long position = environment.getTimeNanos() / 1_000_000_000 + random.nextInt(3);
            String key = random.nextBoolean() ? "object-" + position / 2 : formatLogKey(position);
            int paddingBytes = new int[] {0, 0, 0, 20_000, PaxosObjectStore.MAX_INLINE_BYTES}[random.nextInt(5)];
            tryOperation(() -> {
                switch (random.nextInt(16)) {
                    case 0 -> client.listKeys();
                    case 1 -> client.putKey(key, paddingBytes);
                    case 2, 3, 4 -> client.deleteKey(key);
                    case 5, 6, 7 -> client.replaceKey(key, paddingBytes);
                    case 8, 9 -> client.createKey(key, paddingBytes);
                    case 10 ->
                        LongStream.range(position, position + 3)
                                .forEach(slot -> client.createKey(formatLogKey(slot), 0));
                    default -> client.readKey(key);
                }
            });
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

    private void injectFault() {
        // An exclusion is a rare state, so the nodes that have made one are hit more often.
        int firstChoice = random.nextInt(nodes.size());
        int index = nodes.get(firstChoice).isComplete() ? firstChoice : random.nextInt(nodes.size());
        SimulatedNode node = nodes.get(index);
        long durationNanos = random.nextLong(random.nextInt(3) == 0 ? 6_000_000_000L : 200_000_000L);
        if (damagedNode != null && damagedNode.isUp()) {
            damagedNode = null;
        }
        switch (random.nextInt(12)) {
            case 0, 1, 2 -> restartNode(index, durationNanos);
            case 3, 4, 5 -> {
                if (damagedNode == null || damagedNode.equals(node)) {
                    restartNode(index, durationNanos);
                    node.damageDisk();
                    damagedNode = node;
                    diskFaultCount++;
                }
            }
            case 6 ->
                IntStream.range(0, nodes.size()).forEach(other -> restartNode(other, random.nextLong(100_000_000)));
            case 7 -> node.pauseNode(durationNanos);
            case 8 -> clientProcesses.get(random.nextInt(CLIENT_COUNT)).pauseProcess(durationNanos);
            case 9 -> network.cutLink(random.nextInt(nodes.size() + CLIENT_COUNT), index, durationNanos);
            case 10 -> provokeExclusion(index, 3 * durationNanos);
            default -> {
                node.getDisk().setFull(true);
                loop.scheduleAction(durationNanos, () -> node.getDisk().setFull(false));
            }
        }
    }

    /** Cuts a node off from its peers but not from the clients, some of which need it for a quorum. */
    private void provokeExclusion(int index, long durationNanos) {
        IntStream.range(0, nodes.size()).forEach(peer -> network.cutLink(peer, index, durationNanos));
        int unreachablePeer = (index + 1 + random.nextInt(2)) % nodes.size();
        for (int client = 0; client < CLIENT_COUNT / 2; client++) {
            network.cutLink(nodes.size() + client, unreachablePeer, durationNanos);
        }
    }

    private void restartNode(int index, long delayNanos) {
        restartsUnderExclusion += nodes.get(index).isComplete() ? 1 : 0;
        nodes.get(index).crashNode();
        if (scheduledStarts.add(index)) {
            loop.scheduleAction(delayNanos, () -> startNode(index));
        }
    }

    private void startNode(int index) {
        scheduledStarts.remove(index);
        nodes.get(index).startNode(new SimulatedProcess(loop, network, random, index));
    }
}
