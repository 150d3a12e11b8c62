package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wharf.store.protocol.StoreMembership;
import io.wharf.store.replica.RebalancePlanner;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code --trust-disk} on a disk that has lost writes, which only the third node still holds. */
@Tag("slow")
class TrustedDiskScenarioTest extends ScenarioFixture {
    private static final int KEY_COUNT = 24;

    private final Map<String, String> expectedObjects = new TreeMap<>();
    private int trustedNode = 0;
    private int partnerNode = 1;
    private int thirdNode = 2;
    private int writeCount;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("wharf.simulation.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("wharf.simulation.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void restoresNoLostWrite(long seed) {
        random.setSeed(new SplittableRandom(seed).nextLong());
        trustedNode = random.nextInt(3);
        partnerNode = (trustedNode + 1 + random.nextInt(2)) % 3;
        thirdNode = 3 - trustedNode - partnerNode;
        startCluster(3, 3, random.nextInt(2));
        loseWrites(() -> {
            // Each restart raises the epoch, and with it the ballots of the lost writes.
            IntStream.range(0, random.nextInt(6)).forEach(_ -> restartAndAwaitUp(trustedNode));
            writeRandomKeys(new TreeMap<>());
        });
        if (random.nextBoolean()) {
            faults.restartNode(thirdNode, 0);
        }

        scheduleRestartDuringRejoin();
        startTrustedPair(trustedNode, partnerNode);
        assertExpectedObjects();
        writeRandomKeys(expectedObjects);
        if (random.nextBoolean()) {
            // Without a witness, a running third node would claim to be complete towards the empty disk.
            faults.restartNode(thirdNode, 0);
            int replacedNode = random.nextBoolean() ? trustedNode : partnerNode;
            faults.restartNode(replacedNode, 0);
            nodes.get(replacedNode).emptyDisk();
        }
        scheduleRestartDuringRejoin();
        network.healNetwork();

        assertEachPairServesExpectedObjects();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsSingleCommitThatATrustedDiskHasLost(boolean isRewrittenAndTrimmed) {
        String key = "log/00000000000000000001";
        startCluster(3, 3, 0);
        loseWrites(() -> assertThat(tryCreateKey(key)).isTrue());
        startTrustedPair(trustedNode, partnerNode);
        if (isRewrittenAndTrimmed) {
            assertThat(tryCreateKey(key)).isTrue();
            runOnStore(store -> store.deleteObject(key));
        }

        network.healNetwork();
        advanceTime(Duration.ofSeconds(5));

        assertThat(nodes.get(thirdNode).getRecoveryCause()).contains(key, "--accept-data-loss");
        nodes.get(thirdNode).acceptDataLoss();
        faults.restartNode(thirdNode, 0);
        assertEachPairServesExpectedObjects();
    }

    @Test
    void rejoinsWithACommitThatTheTrustedPairHasTrimmed() {
        String key = "log/00000000000000000001";
        startCluster(3, 3, 0);
        assertThat(tryCreateKey(key)).isTrue();
        loseWrites(() -> {});
        startTrustedPair(trustedNode, partnerNode);
        runOnStore(store -> store.deleteObject(key));

        network.healNetwork();

        assertEachPairServesExpectedObjects();
    }

    @Test
    void losesNothingWhileOnlyTheIntactDiskIsTrusted() {
        startCluster(3, 3, 0);
        loseWrites(() -> writeRandomKeys(expectedObjects));
        nodes.get(partnerNode).trustDisk();
        List.of(trustedNode, partnerNode).forEach(faults::startNode);
        assertThat(tryCreateKey("refused")).isFalse();

        network.healNetwork();

        assertEachPairServesExpectedObjects();
    }

    @Test
    void finishesMapChangeThatOnlyTheThirdNodeStored() {
        startCluster(3, 4, 0);
        loseWrites(() -> runClient(router -> new StoreMembership(router).addNode(3, "spare:3")));
        nodes.get(3).crashNode();
        startTrustedPair(trustedNode, partnerNode);
        writeRandomKeys(expectedObjects);

        network.healNetwork();
        faults.startNode(3);

        awaitCondition(() -> getLayout(0).findNode(3).isPresent() && RebalancePlanner.isBalanced(getLayout(0)));
        assertExpectedObjects();
    }

    @Test
    void keepsNodeOutWhoseTrustedHistoryWasLostToo() {
        startCluster(3, 3, 0);
        loseWrites(() -> {});
        nodes.get(thirdNode).crashNode();
        startTrustedPair(trustedNode, partnerNode);
        writeRandomKeys(new TreeMap<>());
        nodes.get(partnerNode).crashNode();
        String expectedRowKinds = nodes.get(partnerNode).getDisk().listRowKinds();
        // This disk predates the exclusion, so that it does not repeat the third node's claim to be complete.
        nodes.get(trustedNode).restoreSnapshot(1);
        network.healNetwork();
        startTrustedPair(trustedNode, thirdNode);
        writeRandomKeys(expectedObjects);

        faults.startNode(partnerNode);
        advanceTime(Duration.ofSeconds(20));

        assertThat(nodes.get(partnerNode).isUp()).isFalse();
        assertThat(nodes.get(partnerNode).getDisk().listRowKinds()).isEqualTo(expectedRowKinds);
        assertExpectedObjects();
        nodes.get(partnerNode).emptyDisk();
        faults.startNode(partnerNode);
        assertEachPairServesExpectedObjects();
    }

    /** Ends with the third node cut off and the others stopped. The trusted node's disk predates {@code lostWrites}. */
    private void loseWrites(Runnable lostWrites) {
        writeRandomKeys(expectedObjects);
        nodes.get(partnerNode).crashNode();
        nodes.get(trustedNode).takeSnapshot();
        crashAndExcludeNode(partnerNode);
        writeRandomKeys(expectedObjects);
        nodes.forEach(SimulatedNode::takeSnapshot);
        lostWrites.run();
        faults.isolateNode(thirdNode, CLIENT_HOST + 1, HOUR_NANOS);
        nodes.get(trustedNode).restoreLastSnapshot();
        if (nodes.getLast().isWitness()) {
            // A current witness could prove that the disk is old.
            nodes.getLast().restoreLastSnapshot();
            faults.startNode(nodes.size() - 1);
        }
    }

    private void startTrustedPair(int firstNode, int secondNode) {
        for (int node : List.of(firstNode, secondNode)) {
            nodes.get(node).trustDisk();
            faults.restartNode(node, 0);
        }
        awaitCondition(
                () -> nodes.get(firstNode).isUp() && nodes.get(secondNode).isUp());
        network.setRequestListener((_, _) -> {});
        nodes.forEach(SimulatedNode::clearRecoveryOptions);
    }

    private void scheduleRestartDuringRejoin() {
        AtomicInteger remainingRequestCount = new AtomicInteger(random.nextInt(14));
        network.setRequestListener((_, request) -> {
            if ((request.hasFence() || request.hasInstallRecords() || request.hasStartVoting())
                    && remainingRequestCount.getAndDecrement() == 0) {
                loop.scheduleAction(0, () -> faults.restartNode(random.nextInt(3), 0));
            }
        });
    }

    private void restartAndAwaitUp(int node) {
        faults.restartNode(node, 0);
        awaitCondition(nodes.get(node)::isUp);
    }

    private void writeRandomKeys(Map<String, String> objects) {
        runOnStore(store -> random.ints(KEY_COUNT / 2, 0, KEY_COUNT).forEach(index -> {
            String key = "key-" + index;
            if (random.nextInt(3) == 0) {
                store.deleteObject(key);
                objects.remove(key);
            } else {
                objects.put(key, "value-" + writeCount++);
                store.putObject(
                        key, ByteString.copyFromUtf8(objects.get(key) + " ".repeat(index % 8 == 0 ? 70_000 : 0)));
            }
        }));
    }

    private void assertEachPairServesExpectedObjects() {
        awaitCondition(() -> nodes.stream().allMatch(node -> node.isUp() && !node.isComplete()));
        network.setRequestListener((_, _) -> {});
        for (int unreachableNode = 0; unreachableNode < 3; unreachableNode++) {
            cutLinks(List.of(CLIENT_HOST), List.of(unreachableNode));
            assertExpectedObjects();
            network.healNetwork();
        }
    }

    private void assertExpectedObjects() {
        Map<String, String> objects = new TreeMap<>();
        runOnStore(store -> store.listAllObjects("")
                .forEach(object -> objects.put(
                        object.key(),
                        store.getObject(object.key())
                                .orElseThrow()
                                .content()
                                .toStringUtf8()
                                .strip())));
        assertThat(objects).isEqualTo(expectedObjects);
    }
}
