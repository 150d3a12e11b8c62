package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.protocol.PaxosObjectStore;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.ShardRouter;
import io.wharf.store.protocol.Witnesses;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/** A simulated cluster that a test drives step by step. */
abstract class ScenarioFixture {
    static final int CLIENT_HOST = 10;
    static final long HOUR_NANOS = Duration.ofHours(1).toNanos();
    static final ByteString CONTENT = ByteString.copyFrom(new byte[1000]);

    final EventLoop loop = new EventLoop();
    final Random random = new Random(0);
    final List<SimulatedNode> nodes = new ArrayList<>();
    SimulatedNetwork network = new SimulatedNetwork(loop, random, nodes, PlantedBug.NONE);
    FaultInjector faults = new FaultInjector(loop, random, network, nodes, List.of());

    @AfterEach
    void stopNodes() {
        nodes.forEach(SimulatedNode::crashNode);
    }

    void startCluster(int formattedNodeCount, int nodeCount, int witnessCount) {
        network.healNetwork();
        ShardLayout layout = ShardLayout.createInitial(formattedNodeCount);
        IntStream.concat(
                        IntStream.range(0, nodeCount),
                        IntStream.range(0, witnessCount).map(Witnesses::getNodeIndex))
                .forEach(node -> nodes.add(new SimulatedNode(layout, witnessCount, node, random, PlantedBug.NONE)));
        IntStream.range(0, nodes.size()).forEach(faults::startNode);
        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
        advanceTime(Duration.ofSeconds(5));
    }

    void crashAndExcludeNode(int index) {
        nodes.get(index).crashNode();
        awaitCondition(() -> nodes.stream().filter(SimulatedNode::isComplete).count() == 2);
    }

    void cutLinks(List<Integer> firstHosts, List<Integer> secondHosts) {
        for (int first : firstHosts) {
            for (int second : secondHosts) {
                network.cutLink(first, second, HOUR_NANOS);
                network.cutLink(second, first, HOUR_NANOS);
            }
        }
    }

    ShardLayout getLayout(int node) {
        return new ShardLayout(nodes.get(node).getMap());
    }

    void putKeys(String prefix, int keyCount) {
        runOnStore(store -> IntStream.range(0, keyCount).forEach(index -> store.putObject(prefix + index, CONTENT)));
    }

    void assertKeyCount(String prefix, int expectedCount) {
        runOnStore(store -> assertThat(store.listAllObjects(prefix)).hasSize(expectedCount));
    }

    boolean tryCreateKey(String key) {
        AtomicBoolean isCreated = new AtomicBoolean();
        runOnStore(store -> {
            try {
                isCreated.set(store.putObjectIfAbsent(key, CONTENT).isPresent());
            } catch (StoreUnavailableException e) {
                isCreated.set(false);
            }
        });
        return isCreated.get();
    }

    void runOnStore(Consumer<ObjectStore> body) {
        runClient(router -> body.accept(new PaxosObjectStore(router, "group")));
    }

    /** Runs {@code body} in a new client, whose operations time out after 5 s. */
    void runClient(Consumer<ShardRouter> body) {
        AtomicBoolean isFinished = new AtomicBoolean();
        SimulatedProcess process = new SimulatedProcess(loop, network, random, CLIENT_HOST);
        process.startThread(() -> {
            body.accept(new ShardRouter(
                    process, nodes.stream().map(SimulatedNode::getNodeIndex).toList(), Duration.ofSeconds(5)));
            isFinished.set(true);
        });
        awaitCondition(isFinished::get);
    }

    Duration measureTime(Runnable action) {
        long startNanos = loop.getTimeNanos();
        action.run();
        return Duration.ofNanos(loop.getTimeNanos() - startNanos);
    }

    void advanceTime(Duration duration) {
        loop.runUntil(() -> false, duration);
    }

    void awaitCondition(BooleanSupplier condition) {
        assertThat(loop.runUntil(condition, Duration.ofMinutes(2))).isTrue();
    }
}
