package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.ClusterFormat;
import io.wharf.store.proto.MapNode;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.Request;
import io.wharf.store.proto.ShardMap;
import io.wharf.store.protocol.MapRegister;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.Shards;
import io.wharf.store.protocol.StoreMembership;
import io.wharf.store.replica.RebalancePlanner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 starts on its disk from a copy of the cluster, which has the same cluster id. */
@Tag("slow")
class CopiedDiskScenarioTest extends ScenarioFixture {
    private static final int ORIGINAL_SNAPSHOT = 1;
    private static final int COPY_SNAPSHOT = 2;

    @ParameterizedTest
    @CsvSource({"3, 1, 0, 1", "1, 1, 0, 0", "1, 2, 0, 1", "2, 1, 2, 1", "1, 2, 2, 0", "2, 1, 1, 1"})
    void keepsWritesOfTheOriginal(
            int copyStartCount, int originalStartCount, int restartedPeerCount, int witnessCount) {
        startCurrentFormat(witnessCount);
        restartCluster(copyStartCount);
        putKeys("copy-", 10);
        nodes.get(0).takeSnapshot();
        nodes.forEach(node -> node.restoreSnapshot(ORIGINAL_SNAPSHOT));
        restartCluster(originalStartCount);
        putKeys("original-", 10);

        nodes.get(0).restoreSnapshot(COPY_SNAPSHOT);
        IntStream.rangeClosed(0, restartedPeerCount).forEach(node -> faults.restartNode(node, 0));
        advanceTime(Duration.ofSeconds(5));

        if (!nodes.get(0).isUp()) {
            assertThat(nodes.get(0).getRecoveryCause()).contains("a copy of this cluster");
        }
        assertOriginalSurvives(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void refusesDiskFromACopyOfARunningClusterAtItsFirstRestart(int witnessCount) {
        startCurrentFormat(witnessCount);
        putKeys("original-", 10);
        nodes.forEach(SimulatedNode::takeSnapshot);
        nodes.forEach(node -> node.restoreSnapshot(ORIGINAL_SNAPSHOT));
        restartCluster(1);
        putKeys("copy-", 10);

        nodes.stream().skip(1).forEach(SimulatedNode::restoreLastSnapshot);
        restartAllNodes();

        assertThat(nodes.get(0).getRecoveryCause()).contains("a copy of this cluster");
        assertThat(nodes.get(1).isUp()).isFalse();
        nodes.get(0).crashNode();
        advanceTime(Duration.ofSeconds(5));
        assertThat(nodes.get(1).isUp()).isEqualTo(witnessCount > 0);
        faults.startNode(0);
        advanceTime(Duration.ofSeconds(5));
        assertThat(nodes.get(0).getRecoveryCause()).contains("a copy of this cluster");
        assertThat(nodes.get(1).isUp()).isEqualTo(witnessCount > 0);
        assertOriginalSurvives(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void refusesDiskFromACopyBesideAnEmptyDisk(int witnessCount) {
        startCurrentFormat(witnessCount);
        runCopyAndOriginal(() -> {});

        nodes.get(0).restoreSnapshot(COPY_SNAPSHOT);
        nodes.get(2).emptyDisk();
        restartAllNodes();

        assertThat(nodes.get(0).getRecoveryCause()).contains("a copy of this cluster");
        assertThat(nodes.get(2).isUp()).isFalse();
        nodes.get(0).restoreLastSnapshot();
        faults.startNode(0);
        assertOriginalSurvives(0);
    }

    /** Node 5 is the witness. */
    @ParameterizedTest
    @CsvSource({
        "0, false, 0, true",
        "0, true, 0, true",
        "0, true, 1, true",
        "1, true, 0, true",
        "5, false, 1, true",
        "5, true, 1, true",
        "0, false, 0, false",
        "0, true, 0, false"
    })
    void ignoresLaterShardMapOfACopy(int copiedNode, boolean restartsAll, int witnessCount, boolean hasStamps) {
        startCluster(3, 5, witnessCount);
        if (hasStamps) {
            finalizeFormat();
        }
        nodes.forEach(SimulatedNode::takeSnapshot);
        runCopyAndOriginal(() -> {
            runClient(router -> {
                StoreMembership membership = new StoreMembership(router);
                List.of(3, 4).forEach(node -> membership.addNode(node, "copy:" + node));
                List.of(1, 2).forEach(node -> membership.removeNode(node, false));
            });
            awaitCondition(() -> getLayout(0).listNodes(MapNode.State.REMOVED).size() == 2);
            advanceTime(Duration.ofSeconds(5));
        });
        ShardMap originalMap = nodes.get(2).getMap();

        nodes.get(copiedNode).restoreSnapshot(COPY_SNAPSHOT);
        if (restartsAll) {
            restartAllNodes();
        } else {
            faults.startNode(copiedNode);
        }
        advanceTime(Duration.ofSeconds(10));
        var _ = tryCreateKey("client-with-first-map");

        assertThat(nodes.get(2).getMap()).isEqualTo(originalMap);
        assertThat(nodes.get(copiedNode).getRecoveryCause()).contains("a copy of this cluster");
        assertOriginalSurvives(copiedNode);
    }

    /** The original has restarted more often, so the disk is also provably old. The copy's map has the same shard versions. */
    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, 1", "true, 1"})
    void ignoresLaterShardMapOnASupersededDisk(boolean restartsAll, int witnessCount) {
        startCurrentFormat(witnessCount);
        nodes.get(0).setPlacement("copy-zone", Duration.ZERO);
        restartCluster(1);
        putKeys("copy-", 10);
        nodes.get(0).takeSnapshot();
        nodes.get(0).setPlacement("", Duration.ZERO);
        nodes.forEach(node -> node.restoreSnapshot(ORIGINAL_SNAPSHOT));
        restartCluster(2);
        putKeys("original-", 10);
        ShardMap originalMap = nodes.get(1).getMap();

        nodes.get(0).restoreSnapshot(COPY_SNAPSHOT);
        if (restartsAll) {
            restartAllNodes();
        } else {
            faults.startNode(0);
        }
        advanceTime(Duration.ofSeconds(10));
        assertThat(nodes.get(0).getMap().getVersion()).isGreaterThan(originalMap.getVersion());
        // The register is unreadable until the other nodes start.
        nodes.forEach(SimulatedNode::crashNode);
        List.of(0, 1).forEach(faults::startNode);
        advanceTime(Duration.ofSeconds(10));
        IntStream.range(2, nodes.size()).forEach(faults::startNode);
        advanceTime(Duration.ofSeconds(10));

        assertThat(nodes.get(1).getMap()).isEqualTo(originalMap);
        assertThat(nodes.get(0).getRecoveryCause()).contains("a copy of this cluster");
        assertOriginalSurvives(0);
        assertThat(nodes).allMatch(node -> node.getMap().equals(originalMap));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsFormatVersionBesideAFinalizedCopy(boolean restartsAll) {
        startCluster(3, 3, 0);
        nodes.forEach(SimulatedNode::takeSnapshot);
        runCopyAndOriginal(this::finalizeFormat);

        nodes.get(0).restoreSnapshot(COPY_SNAPSHOT);
        if (restartsAll) {
            restartAllNodes();
        } else {
            faults.startNode(0);
        }
        advanceTime(Duration.ofSeconds(10));

        assertOriginalSurvives(0);
        assertThat(nodes).allMatch(node -> node.getMap().getFormatVersion() == 0);
    }

    @Test
    void keepsRecordsOfARemovedNodeUntilTheNewMembersHaveCaughtUp() {
        startCluster(3, 5, 0);
        putKeys("original-", 10);
        advanceTime(Duration.ofSeconds(1));
        String expectedRowKinds = nodes.get(2).getDisk().listRowKinds().replace("S", "");
        List.of(3, 4).forEach(node -> nodes.get(node).crashNode());
        ShardMap.Builder map = nodes.get(2).getMap().toBuilder();
        map.setVersion(map.getVersion() + 1).getShardsBuilder(0).setVersion(map.getVersion());
        List.of(1, 2)
                .forEach(position ->
                        map.getShardsBuilder(0).getMembersBuilder(position).setNode(position + 2));

        nodes.get(2).receiveRequest(Request.newBuilder().setAdoptMap(map).build(), _ -> {});
        advanceTime(Duration.ofSeconds(10));

        assertThat(nodes.get(2).getDisk().listRowKinds()).isEqualTo(expectedRowKinds);
    }

    /** The one bad disk is that of the other node that had accepted the map. */
    @Test
    void spreadsChosenMapThatOnlyOneRestartedNodeHolds() {
        startCluster(3, 4, 0);
        finalizeFormat();
        putKeys("original-", 10);
        nodes.forEach(SimulatedNode::takeSnapshot);
        runClient(router -> new StoreMembership(router).addNode(3, "spare:3"));
        awaitCondition(() -> nodes.get(0).getMap().getShardsCount() > 1);

        nodes.stream().skip(1).forEach(SimulatedNode::restoreLastSnapshot);
        restartAllNodes();

        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp) && RebalancePlanner.isBalanced(getLayout(1)));
        assertThat(getLayout(1).findNode(3)).isPresent();
        assertOriginalSurvives(0);
    }

    /** The successor needs an answer from the departed node, and the other two need the successor to read the register. */
    @Test
    void spreadsChosenMapThatOnlyTheDepartedNodeHolds() {
        startCluster(3, 4, 0);
        finalizeFormat();
        putKeys("original-", 10);
        runClient(router -> new StoreMembership(router).addNode(3, "spare:3"));
        awaitCondition(() -> getLayout(3).getShard(MapRegister.KEY).hasDeparting());
        MapShard handover = getLayout(3).getShard(MapRegister.KEY);
        List<ShardMap> chosenMaps = new ArrayList<>();
        network.dropRequests(request -> request.hasAdoptMap()
                && !Shards.isMoving(new ShardLayout(request.getAdoptMap()).getShard(MapRegister.KEY))
                && chosenMaps.add(request.getAdoptMap()));
        awaitCondition(() -> !chosenMaps.isEmpty());
        int departedNode = handover.getDeparting().getNode();
        Shards.listMemberNodes(handover).forEach(node -> nodes.get(node).crashNode());
        nodes.get(departedNode)
                .receiveRequest(
                        Request.newBuilder().setAdoptMap(chosenMaps.getFirst()).build(), _ -> {});
        awaitCondition(() -> nodes.get(departedNode).getMap().equals(chosenMaps.getFirst()));
        network.dropRequests(_ -> false);

        nodes.get(3).emptyDisk();
        restartAllNodes();

        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
        assertKeyCount("original-", 10);
    }

    /** A witness that has attested nothing since the snapshot is restored with the two disks. */
    @ParameterizedTest
    @CsvSource({
        "false, 0, false",
        "true, 0, false",
        "false, 1, false",
        "true, 1, false",
        "false, 1, true",
        "true, 1, true"
    })
    void rebuildsTwoOldDisksFromTheCurrentOne(boolean changesMap, int witnessCount, boolean lacksAttestations) {
        startCurrentFormat(witnessCount);
        restartCluster(2);
        if (changesMap) {
            nodes.get(0).setPlacement("zone", Duration.ZERO);
            restartCluster(1);
        }
        putKeys("original-", 10);
        List.of(1, 2).forEach(node -> nodes.get(node).restoreSnapshot(ORIGINAL_SNAPSHOT));
        if (lacksAttestations) {
            nodes.getLast().restoreSnapshot(ORIGINAL_SNAPSHOT);
        }
        restartAllNodes();
        advanceTime(Duration.ofSeconds(10));

        assertThat(nodes.subList(1, 3)).noneMatch(SimulatedNode::isUp);
        assertThat(nodes.get(0).getRecoveryCause())
                .containsSubsequence("may hold the only current data", "--accept-data-loss", "only if", "a copy of");
        assertThat(nodes.get(0).getDisk().listRowKinds()).contains("R");

        nodes.get(1).acceptDataLoss();
        faults.restartNode(1, 0);

        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
        assertOriginalSurvives(0);
    }

    /** Starts the cluster twice from {@link #ORIGINAL_SNAPSHOT}, and takes a snapshot after each run. */
    private void runCopyAndOriginal(Runnable changeOfCopy) {
        restartCluster(1);
        changeOfCopy.run();
        putKeys("copy-", 10);
        nodes.forEach(SimulatedNode::takeSnapshot);
        nodes.forEach(node -> node.restoreSnapshot(ORIGINAL_SNAPSHOT));
        restartCluster(1);
        putKeys("original-", 10);
        nodes.forEach(SimulatedNode::takeSnapshot);
    }

    private void restartAllNodes() {
        nodes.forEach(SimulatedNode::crashNode);
        IntStream.range(0, nodes.size()).forEach(faults::startNode);
        advanceTime(Duration.ofSeconds(5));
    }

    /** Empties the disk of {@code copiedNode} if it is refused. */
    private void assertOriginalSurvives(int copiedNode) {
        if (nodes.get(copiedNode).getRecoveryCause().contains("a copy of this cluster")) {
            nodes.get(copiedNode).emptyDisk();
            faults.startNode(copiedNode);
        }
        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
        for (int unreachableNode = 0; unreachableNode < 3; unreachableNode++) {
            cutLinks(List.of(CLIENT_HOST), List.of(unreachableNode));
            assertKeyCount("original-", 10);
            assertKeyCount("copy-", 0);
            network.healNetwork();
        }
    }

    private void finalizeFormat() {
        runClient(router -> new StoreMembership(router).raiseFormatVersion(ClusterFormat.LATEST_VERSION));
        advanceTime(Duration.ofSeconds(2));
    }

    private void startCurrentFormat(int witnessCount) {
        startCluster(3, 3, witnessCount);
        finalizeFormat();
        nodes.forEach(SimulatedNode::takeSnapshot);
    }

    private void restartCluster(int startCount) {
        for (int start = 0; start < startCount; start++) {
            nodes.forEach(SimulatedNode::crashNode);
            IntStream.range(0, nodes.size()).forEach(faults::startNode);
            awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
            advanceTime(Duration.ofSeconds(2));
        }
    }
}
