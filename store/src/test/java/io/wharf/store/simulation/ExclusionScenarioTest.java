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
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A fixed sequence of faults that random seeds rarely produce. */
class ExclusionScenarioTest {
    enum Outcome {
        CREATED,
        EXISTS,
        UNAVAILABLE
    }

    private final EventLoop loop = new EventLoop();
    private final Random random = new Random(0);
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final SimulatedNetwork network = new SimulatedNetwork(loop, random, nodes, PlantedBug.NONE);
    private final FaultInjector faults = new FaultInjector(loop, random, network, nodes, List.of());

    /** Node 0 meets the excluded node 2, forgets that by a rollback, and meets node 1, which still claims to be complete. */
    @ParameterizedTest
    @CsvSource({"0, UNAVAILABLE, CREATED", "1, CREATED, UNAVAILABLE", "2, CREATED, UNAVAILABLE"})
    void letsOnlyOneOfTwoPairsCreateAKey(int witnessCount, Outcome expectedWithNode2, Outcome expectedWithNode1) {
        ShardLayout layout = ShardLayout.createInitial(3);
        IntStream.concat(IntStream.range(0, 3), IntStream.range(0, witnessCount).map(Witnesses::getNodeIndex))
                .forEach(node -> nodes.add(new SimulatedNode(layout, witnessCount, node, random, PlantedBug.NONE)));
        IntStream.range(0, nodes.size()).forEach(faults::startNode);
        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
        isolateOnlyNode(2);
        awaitCondition(() -> nodes.get(0).isComplete() && nodes.get(1).isComplete());
        nodes.get(0).takeSnapshot();

        isolateOnlyNode(1);
        assertThat(createKey()).isEqualTo(expectedWithNode2);

        isolateOnlyNode(2);
        nodes.get(0).restoreLastSnapshot();
        faults.startNode(0);
        assertThat(createKey()).isEqualTo(expectedWithNode1);

        network.healNetwork();
        assertThat(createKey()).isEqualTo(Outcome.EXISTS);
        nodes.forEach(SimulatedNode::crashNode);
    }

    private void isolateOnlyNode(int index) {
        network.healNetwork();
        faults.isolateNode(index, nodes.size() + 1, Duration.ofHours(1).toNanos());
    }

    private Outcome createKey() {
        AtomicReference<Outcome> outcome = new AtomicReference<>();
        SimulatedProcess process = new SimulatedProcess(loop, network, random, nodes.size());
        process.startThread(() -> {
            ObjectStore store =
                    new PaxosObjectStore(new ShardRouter(process, List.of(0, 1, 2), Duration.ofSeconds(20)), "group");
            try {
                outcome.set(
                        store.putObjectIfAbsent("key", ByteString.EMPTY).isPresent()
                                ? Outcome.CREATED
                                : Outcome.EXISTS);
            } catch (StoreUnavailableException e) {
                outcome.set(Outcome.UNAVAILABLE);
            }
        });
        awaitCondition(() -> outcome.get() != null);
        return outcome.get();
    }

    private void awaitCondition(BooleanSupplier condition) {
        assertThat(loop.runUntil(condition, Duration.ofMinutes(1))).isTrue();
    }
}
