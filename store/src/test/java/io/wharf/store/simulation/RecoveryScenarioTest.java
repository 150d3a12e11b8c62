package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreFullException;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.MapNode;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.Request;
import io.wharf.store.proto.ShardMap;
import io.wharf.store.protocol.MapRegister;
import io.wharf.store.protocol.PaxosObjectStore;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.ShardRouter;
import io.wharf.store.protocol.Shards;
import io.wharf.store.protocol.StoreMembership;
import io.wharf.store.protocol.Witnesses;
import io.wharf.store.replica.NodeReplicas;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fixed sequences of faults, after which the store must serve again, or must not. */
@Tag("slow")
class RecoveryScenarioTest extends ScenarioFixture {
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void rebuildsVoterThatIsLostDuringAHandover(int witnessCount) {
        startCluster(3, 4, witnessCount);
        putKeys("before-", 40);
        int lostNode = crashVoterDuringHandover(false);

        runClient(router -> new StoreMembership(router).removeNode(lostNode, true));

        awaitCondition(() -> getLayout(3).listNodes(MapNode.State.REMOVED).contains(lostNode));
        assertKeyCount("before-", 40);
    }

    /** Without witnesses, the shard that records the loss has no quorum until its replicas learn of the loss. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removesLostVoterOfTheMovingMap(boolean restartsOtherNodes) {
        int lostNode = crashVoterOfTheMovingMap();
        IntStream.range(0, nodes.size())
                .filter(node -> restartsOtherNodes && node != lostNode)
                .forEach(node -> faults.restartNode(node, 0));
        advanceTime(Duration.ofSeconds(10));
        runClient(router -> assertThatThrownBy(() -> new StoreMembership(router).readLayout())
                .isInstanceOf(StoreUnavailableException.class));

        runClient(router -> {
            StoreMembership membership = new StoreMembership(router);
            assertThatThrownBy(() -> membership.removeNode(lostNode, true))
                    .hasMessageContaining("add its replacement first");
            membership.addNode(4, "spare:4");
            membership.removeNode(lostNode, true);
        });

        awaitCondition(() -> getLayout(3).listNodes(MapNode.State.REMOVED).containsAll(List.of(0, lostNode)));
        assertKeyCount("before-", 40);
    }

    @Test
    void replacesVoterOfTheMovingMapAtTheSameAddress() {
        int lostNode = crashVoterOfTheMovingMap();
        advanceTime(Duration.ofSeconds(10));

        nodes.get(lostNode).emptyDisk();
        faults.startNode(lostNode);

        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
        assertKeyCount("before-", 40);
    }

    private int crashVoterOfTheMovingMap() {
        startCluster(3, 5, 0);
        putKeys("before-", 40);
        runClient(router -> {
            StoreMembership membership = new StoreMembership(router);
            membership.addNode(3, "spare:3");
            membership.removeNode(0, false);
        });
        return crashVoterDuringHandover(true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removesNodeThatFillsWhileItReceivesAShard(boolean replacesLostNode) {
        startCluster(3, 5, 1);
        ByteString blob = ByteString.copyFrom(new byte[100_000]);
        runOnStore(store -> IntStream.range(0, 40).forEach(index -> store.putObject("blob-" + index, blob)));
        if (replacesLostNode) {
            crashAndExcludeNode(0);
        }
        runClient(router -> new StoreMembership(router).addNode(3, "spare:3"));
        if (replacesLostNode) {
            runClient(router -> new StoreMembership(router).removeNode(0, true));
        }
        awaitCondition(() -> nodes.get(3).getMap().getShardsList().stream()
                .anyMatch(replacesLostNode ? MapShard::hasRebuilding : MapShard::hasDeparting));
        nodes.get(3).getDisk().setFull(true);
        advanceTime(Duration.ofSeconds(20));
        assertThat(nodes.get(1).getMap().getShardsList())
                .anyMatch(replacesLostNode ? MapShard::hasRebuilding : MapShard::hasDeparting);

        if (replacesLostNode) {
            runClient(router -> new StoreMembership(router).addNode(4, "spare:4"));
        }
        runClient(router -> new StoreMembership(router).removeNode(3, false));

        awaitCondition(() ->
                getLayout(1).listNodes(MapNode.State.REMOVED).equals(replacesLostNode ? List.of(0, 3) : List.of(3)));
        List.of(1, 3).forEach(node -> nodes.get(node).crashNode());
        runOnStore(store -> IntStream.range(0, 40)
                .forEach(index -> assertThat(
                                store.getObject("blob-" + index).orElseThrow().content())
                        .isEqualTo(blob)));
    }

    @Test
    void servesWithWitnessAfterVoterFailsDuringAHandover() {
        startCluster(3, 4, 1);
        putKeys("before-", 40);

        crashVoterDuringHandover(false);

        assertKeyCount("before-", 40);
        putKeys("after-", 40);
    }

    /** The lost node still runs, and pairs with the excluded replica, which has not learned of the successor. */
    @Test
    void letsNoSuccessorOfALostNodeVoteUntilBothOtherReplicasKnowOfIt() {
        startCluster(4, 4, 1);
        int survivor = getLayout(0).getShard(MapRegister.KEY).getMembers(0).getNode();
        int successor = (survivor + 1) % 4;
        int excludedNode = (survivor + 2) % 4;
        int lostNode = (survivor + 3) % 4;
        ByteString key = IntStream.range(0, 100)
                .mapToObj(index -> ByteString.copyFromUtf8("key-" + index))
                .filter(candidate -> Shards.findReplica(getLayout(0).getShard(candidate), successor)
                        .isEmpty())
                .findFirst()
                .orElseThrow();
        network.dropRequests(request -> request.hasAdoptMap() && Witnesses.isWitness(request.getSenderNode()));
        cutLinks(List.of(excludedNode), List.of(survivor, lostNode));
        advanceTime(Duration.ofSeconds(10));
        cutLinks(List.of(lostNode), List.of(survivor, successor, CLIENT_HOST));
        runClient(router -> new StoreMembership(router).removeNode(lostNode, true));
        awaitCondition(() -> {
            nodes.get(excludedNode)
                    .stallDisk(loop.getTimeNanos() + Duration.ofMillis(100).toNanos());
            return getLayout(successor).getShard(key).hasRebuilding();
        });
        faults.restartNode(excludedNode, Duration.ofSeconds(20).toNanos());
        network.healNetwork();
        cutLinks(List.of(excludedNode, lostNode), List.of(survivor, successor, CLIENT_HOST));
        advanceTime(Duration.ofSeconds(40));

        boolean isCreatedWithSuccessor = tryCreateKey(key.toStringUtf8());
        network.healNetwork();
        cutLinks(List.of(excludedNode, lostNode, CLIENT_HOST), List.of(survivor, successor));
        boolean isCreatedWithLostNode = tryCreateKey(key.toStringUtf8());

        assertThat(List.of(isCreatedWithSuccessor, isCreatedWithLostNode)).containsExactly(false, true);
    }

    @Test
    void refillsEmptyExcludedDiskFromTheOnlyRunningNode() {
        startCluster(3, 3, 1);
        putKeys("before-", 10);
        runOnStore(store -> store.deleteObject("before-0"));
        advanceTime(Duration.ofSeconds(5));
        crashAndExcludeNode(0);
        putKeys("excluded-", 10);
        nodes.get(1).crashNode();

        nodes.get(0).emptyDisk();
        faults.startNode(0);

        putKeys("paired-", 10);
        awaitCondition(nodes.get(0)::isUp);
        nodes.get(2).emptyDisk();
        List.of(1, 2).forEach(faults::startNode);
        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
        assertKeyCount("", 29);
    }

    @Test
    void keepsServingWhenSecondNodeReturnsBeforeThePairHasSynchronised() {
        startCluster(3, 3, 1);
        // Node 0 misses these writes, but is not excluded and cannot repair them.
        nodes.get(0).getDisk().setFull(true);
        putKeys("missed-", 600);
        List.of(0, 1).forEach(node -> nodes.get(node).crashNode());
        nodes.get(0).getDisk().setFull(false);
        faults.startNode(0);
        putKeys("paired-", 1);
        advanceTime(Duration.ofMillis(300));

        faults.startNode(1);
        // Node 1 takes long to copy, so that the shard needs node 0.
        boolean isFenced = loop.runUntil(() -> !nodes.get(0).excludesNode(1), Duration.ofMinutes(1));
        nodes.get(1).pauseNode(Duration.ofSeconds(20).toNanos());

        assertThat(isFenced).isTrue();
        assertThat(measureTime(() -> putKeys("after-", 1))).isLessThan(Duration.ofSeconds(1));
        assertKeyCount("missed-", 600);
    }

    /** Node 2 is cut off, and still claims to be complete when it returns. */
    @Test
    void keepsWritesOfTrustedDiskWhenItsPartnerIsReplaced() {
        startCluster(3, 3, 0);
        crashAndExcludeNode(0);
        cutLinks(List.of(2), List.of(0, 1, CLIENT_HOST));
        nodes.get(0).trustDisk();
        faults.startNode(0);
        putKeys("trusted-", 10);

        nodes.get(1).emptyDisk();
        network.healNetwork();
        cutLinks(List.of(0), List.of(2, CLIENT_HOST));
        faults.startNode(1);

        awaitCondition(nodes.get(1)::isUp);
        assertKeyCount("trusted-", 10);
    }

    @Test
    void trustsDiskWhoseShardWasSplitWhileItsNodeWasStopped() {
        startCluster(3, 4, 0);
        putKeys("before-", 10);
        crashAndExcludeNode(0);
        runClient(router -> new StoreMembership(router).addNode(3, "spare:3"));
        advanceTime(Duration.ofSeconds(10));
        assertThat(nodes.get(1).getMap().getShardsCount()).isGreaterThan(1);
        nodes.get(2).crashNode();

        // Node 0 adopts the new map before it reaches a peer that has its version of the shard.
        nodes.get(0).trustDisk();
        faults.startNode(0);

        assertKeyCount("before-", 10);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "2, 0", "2, 1"})
    void discardsUnreadableWriteThatTheCompletePeerNeverAccepted(int witnessCount, int lastStartedNode) {
        startCluster(3, 3, witnessCount);
        putKeys("key-", 1);
        crashAndExcludeNode(2);
        loseValueOfUnfinishedWrite();

        faults.startNode(1 - lastStartedNode);
        faults.restartNode(lastStartedNode, Duration.ofSeconds(1).toNanos());

        assertFirstValueIsRead();
        nodes.get(2).emptyDisk();
        faults.startNode(2);
        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
        assertFirstValueIsRead();
    }

    @Test
    void discardsUnreadableWriteThatAnEmptyPeerMayHaveAcceptedOnlyOnTheOperatorsWord() {
        startCluster(3, 3, 1);
        putKeys("key-", 1);
        advanceTime(Duration.ofSeconds(5));
        nodes.get(2).emptyDisk();
        loseValueOfUnfinishedWrite();
        IntStream.range(0, 3).forEach(faults::startNode);
        advanceTime(Duration.ofSeconds(30));
        runOnStore(store ->
                assertThatThrownBy(() -> store.getObject("key-0")).isInstanceOf(StoreUnavailableException.class));

        nodes.get(2).acceptDataLoss();
        faults.restartNode(2, 0);

        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
        assertFirstValueIsRead();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void rebuildsTwoEmptyDisksFromARestartedNodeOnlyIfDataLossIsAccepted(int witnessCount) {
        startCluster(3, 3, witnessCount);
        putKeys("key-", 20);
        advanceTime(Duration.ofSeconds(5));
        nodes.get(0).emptyDisk();
        nodes.get(1).emptyDisk();
        IntStream.range(0, nodes.size()).forEach(node -> faults.restartNode(node, 0));
        advanceTime(Duration.ofSeconds(20));
        assertThat(nodes).noneMatch(SimulatedNode::isUp);

        nodes.get(0).acceptDataLoss();
        faults.restartNode(0, 0);

        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
        assertKeyCount("key-", 20);
    }

    /** With {@code restartCount} above 0, the epochs and ballots of the lost disks exceed all that node 2 knows. */
    @ParameterizedTest
    @CsvSource({"0, 0, 0", "0, 1, 0", "0, 0, 10", "0, 1, 10", "1, 0, 0", "1, 1, 10"})
    void discardsRecordsOfALostDiskThatReturnsAfterAcceptedDataLoss(
            int witnessCount, int returningNode, int restartCount) {
        loseDisksOfCompletePair(witnessCount, restartCount);
        nodes.get(0).acceptDataLoss();
        List.of(0, 1).forEach(faults::startNode);

        assertLostDiskChangesNoKey(returningNode);
    }

    @ParameterizedTest
    @MethodSource("listRebuildCrashPoints")
    void finishesRebuildAfterACrash(int crashedNode, int requestNumber, boolean bothAcceptDataLoss) {
        loseDisksOfCompletePair(1, 0);
        nodes.subList(0, bothAcceptDataLoss ? 2 : 1).forEach(SimulatedNode::acceptDataLoss);
        AtomicInteger requestCount = new AtomicInteger();
        network.setRequestListener((_, request) -> {
            if ((request.hasFence() || request.hasAdoptPurgedEpoch() || request.hasStartVoting())
                    && requestCount.incrementAndGet() == requestNumber) {
                loop.scheduleAction(0, () -> faults.restartNode(crashedNode, 0));
            }
        });
        List.of(0, 1).forEach(faults::startNode);

        assertLostDiskChangesNoKey(requestNumber % 2);
    }

    static List<Arguments> listRebuildCrashPoints() {
        List<Arguments> crashPoints = new ArrayList<>();
        for (int node = 0; node < ShardLayout.REPLICA_COUNT; node++) {
            for (int requestNumber = 1; requestNumber <= 10; requestNumber++) {
                crashPoints.add(Arguments.of(node, requestNumber, false));
                crashPoints.add(Arguments.of(node, requestNumber, true));
            }
        }
        return crashPoints;
    }

    /** Nodes 0 and 1 stop with empty disks. Their last snapshots hold writes that node 2 has missed. */
    private void loseDisksOfCompletePair(int witnessCount, int restartCount) {
        startCluster(3, 3, witnessCount);
        putKeys("key-", 5);
        advanceTime(Duration.ofSeconds(1));
        crashAndExcludeNode(2);
        for (int restart = 0; restart < restartCount; restart++) {
            nodes.get(0).crashNode();
            faults.startNode(0);
            awaitCondition(nodes.get(0)::isUp);
        }
        putKeys("discarded-", 5);
        runOnStore(store -> {
            store.putObject("key-0", CONTENT.substring(1));
            store.deleteObject("key-1");
            store.putObject("rebuilt-0", CONTENT.substring(1));
        });
        nodes.forEach(SimulatedNode::takeSnapshot);
        nodes.subList(0, 2).forEach(SimulatedNode::emptyDisk);
        faults.startNode(2);
    }

    /** After the rebuild, each witness and then {@code returningNode} restart with their last snapshots. */
    private void assertLostDiskChangesNoKey(int returningNode) {
        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
        nodes.forEach(SimulatedNode::clearRecoveryOptions);
        putKeys("rebuilt-", 5);

        IntStream.range(3, nodes.size()).forEach(this::restartWithLastSnapshot);
        restartWithLastSnapshot(returningNode);
        nodes.get(1 - returningNode).crashNode();

        assertKeyCount("discarded-", 0);
        assertKeyCount("key-", 5);
        assertKeyCount("rebuilt-", 5);
        assertFirstValueIsRead();
        runOnStore(store ->
                assertThat(store.getObject("rebuilt-0").orElseThrow().content()).isEqualTo(CONTENT));
    }

    private void restartWithLastSnapshot(int index) {
        nodes.get(index).restoreLastSnapshot();
        faults.startNode(index);
        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
    }

    @Test
    void keepsRevertedValueWhenADiskWithTheDiscardedValueReturns() {
        startCluster(3, 3, 1);
        putKeys("key-", 1);
        advanceTime(Duration.ofSeconds(5));
        nodes.get(1).crashNode();
        runOnStore(store -> store.putObject("key-0", CONTENT.substring(1)));
        nodes.get(2).takeSnapshot();
        nodes.get(2).emptyDisk();
        nodes.get(0).crashNode();
        nodes.get(0).getDisk().corruptAllContent();
        nodes.get(0).salvageDisk();
        // Node 0 looks for a copy of the lost ballot before any round can choose a later one.
        network.dropRequests(
                request -> request.getPrepare().getKey().toStringUtf8().equals("key-0"));
        nodes.get(2).acceptDataLoss();
        IntStream.range(0, 3).forEach(faults::startNode);
        advanceTime(Duration.ofSeconds(20));
        network.dropRequests(_ -> false);
        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
        assertFirstValueIsRead();

        nodes.get(2).clearRecoveryOptions();
        restartWithLastSnapshot(2);

        // Of two replies with the same ballot, a read returns the earlier one.
        IntStream.range(0, 30).forEach(_ -> assertFirstValueIsRead());
    }

    /** Only node 0 accepts a second value of key-0. Nodes 0 and 1 then stop, and all content of node 0 is unreadable. */
    private void loseValueOfUnfinishedWrite() {
        network.setRequestListener((host, request) -> {
            if (host == CLIENT_HOST && request.hasAccept()) {
                loop.scheduleAction(0, nodes.get(1)::crashNode);
            }
        });
        runOnStore(store -> assertThatThrownBy(() -> store.putObject("key-0", CONTENT.substring(1)))
                .isInstanceOf(StoreUnavailableException.class));
        network.setRequestListener((_, _) -> {});
        nodes.get(0).crashNode();
        nodes.get(0).getDisk().corruptAllContent();
        nodes.get(0).salvageDisk();
    }

    private void assertFirstValueIsRead() {
        runOnStore(store ->
                assertThat(store.getObject("key-0").orElseThrow().content()).isEqualTo(CONTENT));
    }

    @Test
    void rejoinsWhilePeerHasAHungDisk() {
        startCluster(3, 3, 1);
        nodes.get(0).stallDisk(HOUR_NANOS);

        faults.restartNode(1, 0);

        putKeys("after-", 1);
    }

    @Test
    void readsAndRefusesWritesWithOneFullAndOneStoppedNode() {
        startCluster(3, 3, 1);
        crashAndExcludeNode(1);
        runOnStore(store -> {
            store.putObject("log/%020d".formatted(0), CONTENT);
            nodes.get(0).getDisk().setFull(true);
            // The previous write has prepared this one, so node 2 accepts it.
            store.putObject("log/%020d".formatted(1), CONTENT);
            assertThatThrownBy(() -> store.putObject("log/%020d".formatted(2), CONTENT))
                    .isInstanceOf(StoreFullException.class);
            assertThatThrownBy(() -> store.putObject("blob", ByteString.copyFrom(new byte[100_000])))
                    .isInstanceOf(StoreFullException.class);
        });

        assertKeyCount("", 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void readsKeysThatAFullNodeMissedAfterAnotherNodeStops(int witnessCount) {
        missKeysOnFullNode(witnessCount);

        nodes.get(1).crashNode();

        assertMissedKeysAreReadable();
        runOnStore(store -> store.deleteObject("missed-0"));
        assertKeyCount("missed-", 19);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 400, 800, 1200})
    void readsLogEntriesThatAFullNodeMissedShortlyBeforeAnotherNodeStops(int startDelayMillis) {
        startCluster(3, 3, 1);
        nodes.get(0).getDisk().setFull(true);
        nodes.get(0).getDisk().exhaustCompletionBudget();
        advanceTime(Duration.ofMillis(1000 + startDelayMillis));
        List<String> keys =
                IntStream.range(0, 20).mapToObj("log/%020d"::formatted).toList();
        runOnStore(store -> keys.forEach(key -> store.putObject(key, CONTENT)));
        advanceTime(Duration.ofMillis(400));
        nodes.get(1).crashNode();

        runOnStore(store -> keys.forEach(
                key -> assertThat(store.getObject(key).orElseThrow().content()).isEqualTo(CONTENT)));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 8})
    void resumesWithinFiveSecondsIfADiskHangsAgainDuringARestart(int firstStallSeconds) {
        startCluster(3, 3, 1);
        Duration firstStall = Duration.ofSeconds(firstStallSeconds);
        nodes.get(0).stallDisk(loop.getTimeNanos() + firstStall.toNanos());
        putKeys("before-", 1);
        advanceTime(firstStall.plusSeconds(2));

        nodes.get(0).stallDisk(loop.getTimeNanos() + HOUR_NANOS);
        faults.restartNode(1, 0);

        assertThat(measureTime(() -> putKeys("after-", 1))).isLessThan(Duration.ofSeconds(5));
    }

    @ParameterizedTest
    @CsvSource({"200, 0", "400, 0", "400, 1", "1200, 0"})
    void endsFenceConflictsOfNodesWithSlowDisks(int syncMillis, int witnessCount) {
        startCluster(3, 3, witnessCount);
        Duration syncTime = Duration.ofMillis(syncMillis);
        for (int restart = 0; restart < 3; restart++) {
            IntStream.range(0, nodes.size()).forEach(node -> faults.restartNode(node, 0));

            Duration recoveryTime = measureTime(() -> awaitCondition(() -> {
                nodes.forEach(node -> node.stallDisk(loop.getTimeNanos() + syncTime.toNanos()));
                return nodes.stream().allMatch(SimulatedNode::isUp);
            }));

            assertThat(recoveryTime).isLessThan(syncTime.multipliedBy(80));
        }
    }

    @Test
    void isNotUpWithAnOldDiskWhoseOnlySourceIsAFullNode() {
        missKeysOnFullNode(0);
        crashAndExcludeNode(1);

        nodes.get(2).restoreLastSnapshot();
        faults.startNode(2);
        advanceTime(Duration.ofSeconds(20));

        assertThat(nodes.get(2).isUp()).isFalse();
        runOnStore(store ->
                assertThatThrownBy(() -> store.getObject("missed-0")).isInstanceOf(StoreUnavailableException.class));
        faults.startNode(1);
        nodes.get(0).getDisk().setFull(false);
        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
        nodes.get(1).crashNode();
        assertMissedKeysAreReadable();
    }

    @Test
    void rejoinsWithoutFillingTheReserveOfAFullDisk() {
        startCluster(3, 3, 1);
        crashAndExcludeNode(0);
        String lastKey = "log/%020d".formatted(19);
        runOnStore(store ->
                IntStream.range(0, 20).forEach(slot -> store.putObject("log/%020d".formatted(slot), CONTENT)));
        SimulatedDisk disk = nodes.get(0).getDisk();
        disk.setFull(true);

        faults.startNode(0);
        advanceTime(Duration.ofSeconds(10));
        nodes.get(1).crashNode();

        runOnStore(store -> assertThat(store.getObject(lastKey)).isPresent());
        assertThat(disk.listRowKinds()).as("only the map has content").containsOnlyOnce("C");
        assertThat(nodes.get(0).isUp()).isFalse();
        disk.setFull(false);
        awaitCondition(nodes.get(0)::isUp);
        assertThat(disk.listRowKinds()).contains("C".repeat(21));
    }

    /** Node 0 is full, and the last snapshot of node 2 lacks the keys. */
    private void missKeysOnFullNode(int witnessCount) {
        startCluster(3, 3, witnessCount);
        nodes.get(2).takeSnapshot();
        nodes.get(0).getDisk().setFull(true);
        nodes.get(0).getDisk().exhaustCompletionBudget();
        putKeys("missed-", 20);
        advanceTime(Duration.ofSeconds(5));
    }

    private void assertMissedKeysAreReadable() {
        runOnStore(store -> IntStream.range(0, 20)
                .forEach(index -> assertThat(
                                store.getObject("missed-" + index).orElseThrow().content())
                        .isEqualTo(CONTENT)));
    }

    @Test
    void readsKeyThatOneReplicaMissedWhileWitnessIsPaused() {
        startCluster(3, 3, 1);
        for (int index = 0; index < 20; index++) {
            String prefix = "key-" + index + "-";
            cutLinks(List.of(CLIENT_HOST), List.of(2));
            putKeys(prefix, 1);
            network.healNetwork();
            nodes.get(3).pauseNode(Duration.ofSeconds(5).toNanos());

            Duration readTime = measureTime(() ->
                    runOnStore(store -> assertThat(store.getObject(prefix + 0)).isPresent()));

            assertThat(readTime).isLessThan(Duration.ofMillis(500));
            advanceTime(Duration.ofSeconds(5));
        }
    }

    /** Two clients pause between prepare and accept, while all nodes restart and forget their promises. */
    @ParameterizedTest
    @CsvSource({"NONE, 1", "NO_FENCE, 2"})
    void needsTheFenceToCreateAKeyOnce(PlantedBug bug, int expectedCreationCount) {
        plantBug(bug);
        startCluster(3, 3, 0);
        AtomicInteger creationCount = new AtomicInteger();
        for (int clientNumber : List.of(1, 2)) {
            SimulatedProcess process = new SimulatedProcess(loop, network, random, CLIENT_HOST);
            AtomicBoolean isPreparing = new AtomicBoolean();
            process.startThread(() -> {
                ObjectStore store = new PaxosObjectStore(
                        new ShardRouter(process, List.of(0, 1, 2), Duration.ofSeconds(20)), "group");
                // These writes give the second client the higher ballot.
                IntStream.range(0, 3 * clientNumber)
                        .forEach(index -> store.putObject(clientNumber + "-" + index, CONTENT));
                process.pauseProcess(Duration.ofMillis(1500).toNanos());
                isPreparing.set(true);
                store.putObjectIfAbsent("key", CONTENT).ifPresent(_ -> creationCount.incrementAndGet());
            });
            awaitCondition(isPreparing::get);
            advanceTime(Duration.ofMillis(50));
        }

        IntStream.range(0, 3).forEach(node -> faults.restartNode(node, 0));
        advanceTime(Duration.ofSeconds(30));

        assertThat(creationCount).hasValue(expectedCreationCount);
    }

    @ParameterizedTest
    @CsvSource({"NONE, false", "NO_EXCLUSION_CHECK, true"})
    void needsTheExclusionCheckToCreateAKeyOnce(PlantedBug bug, boolean expectedCreationWithExcludedNode) {
        plantBug(bug);
        startCluster(3, 3, 0);
        cutLinks(List.of(0), List.of(1, 2));
        awaitCondition(() -> nodes.get(1).isComplete() && nodes.get(2).isComplete());
        cutLinks(List.of(CLIENT_HOST), List.of(2));
        assertThat(tryCreateKey("key")).isEqualTo(expectedCreationWithExcludedNode);

        nodes.get(0).crashNode();
        nodes.get(1).emptyDisk();
        network.healNetwork();
        faults.startNode(1);

        assertThat(tryCreateKey("key")).isTrue();
    }

    @Test
    void adoptsNoMapOfAnEarlierReleaseFromOneDiskBeforeTheClusterHasAnId() {
        ShardLayout layout = ShardLayout.createInitial(3);
        IntStream.range(0, 3).forEach(node -> nodes.add(new SimulatedNode(layout, 0, node, random, PlantedBug.NONE)));
        ShardMap.Builder foreignMap = layout.getMap().toBuilder().setVersion(2).setClusterId(7);
        foreignMap.getShardsBuilder(0).setVersion(2);
        SimulatedDisk disk = nodes.get(0).getDisk();
        new NodeReplicas(0, disk, disk, 0)
                .processWrites(List.of(Request.newBuilder()
                        .setSenderNode(0)
                        .setAdoptMap(foreignMap)
                        .build()));

        IntStream.range(0, 3).forEach(faults::startNode);
        advanceTime(Duration.ofSeconds(30));

        assertThat(List.of(nodes.get(1).getMap(), nodes.get(2).getMap())).containsOnly(layout.getMap());
        nodes.get(0).emptyDisk();
        faults.startNode(0);
        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
    }

    private void plantBug(PlantedBug bug) {
        network = new SimulatedNetwork(loop, random, nodes, bug);
        faults = new FaultInjector(loop, random, network, nodes, List.of());
    }

    /** Adds node 3, and returns the voter that crashed in step 2 of the move of a shard. */
    @CanIgnoreReturnValue
    private int crashVoterDuringHandover(boolean holdsMap) {
        runClient(router -> new StoreMembership(router).addNode(3, "spare:3"));
        Supplier<Optional<MapShard>> movingShard = () -> nodes.get(3).getMap().getShardsList().stream()
                .filter(shard -> shard.hasDeparting()
                        && holdsMap == shard.equals(getLayout(3).getShard(MapRegister.KEY)))
                .findFirst();
        awaitCondition(() -> movingShard.get().isPresent());
        MapShard shard = movingShard.get().orElseThrow();
        int voter = shard.getMembers((shard.getMovingPosition() + 1) % ShardLayout.REPLICA_COUNT)
                .getNode();
        nodes.get(voter).crashNode();
        return voter;
    }
}
