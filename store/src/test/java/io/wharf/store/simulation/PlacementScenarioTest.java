package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wharf.common.ClusterFormat;
import io.wharf.store.proto.MapNode.State;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.Request;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.Shards;
import io.wharf.store.protocol.StoreMembership;
import io.wharf.store.replica.RebalancePlanner;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Zones, and the replacement of a silent node without an operator. */
@Tag("slow")
class PlacementScenarioTest extends ScenarioFixture {
    private static final Duration REPLACEMENT_DELAY = Duration.ofSeconds(10);
    private static final ByteString BLOB = ByteString.copyFrom(new byte[70_000]);
    private static final int BLOB_COUNT = 30;

    enum Obstacle {
        FULL_DISKS,
        SECOND_SILENT_NODE,
        MISSING_BLOBS
    }

    @ParameterizedTest
    @CsvSource({"aabbcc, a", "aabbcc, c", "aaabc, a"})
    void servesAfterTheLossOfAZone(String nodeZones, char lostZone) {
        String zones = nodeZones + "ab";
        startNodes(zones, 2);
        assertThat(getLayout(0).listCriticalZones()).isEmpty();

        IntStream.range(0, nodes.size())
                .filter(node -> zones.charAt(node) == lostZone)
                .forEach(node -> nodes.get(node).crashNode());

        assertThat(measureTime(() -> putKeys("after-", 20))).isLessThan(Duration.ofSeconds(3));
        assertBlobsAreReadable();
    }

    @ParameterizedTest
    @CsvSource({"aabbc, 2, a", "abcb, 1, b"})
    void namesZoneWithTwoReplicasOrAllWitnesses(String zones, int witnessCount, String expectedZone) {
        startNodes(zones, witnessCount);

        assertThat(getLayout(0).listCriticalZones()).containsExactly(expectedZone);
    }

    @Test
    void rebuildsSilentNodeInItsZoneAndTakesItBack() {
        startNodes("aabcc", 1);
        nodes.get(0).crashNode();

        assertThat(measureTime(() -> awaitState(0, State.REMOVED))).isGreaterThan(REPLACEMENT_DELAY);
        runOnStore(store -> store.deleteObjects(List.of("deleted-0", "deleted-1")));
        faults.startNode(0);
        awaitState(0, State.ACTIVE);

        assertThat(getLayout(1).getMap().getShardsList())
                .map(Shards::listMemberNodes)
                .anyMatch(members -> members.contains(0))
                .allMatch(members -> members.containsAll(List.of(2, 3)));
        nodes.get(2).crashNode();
        assertBlobsAreReadable();
        assertKeyCount("deleted-", 0);
    }

    @Test
    void survivesSecondLossAndKeepsOutNodeThatTheOperatorRemoved() {
        startNodes("aaaaa", 1);
        nodes.get(0).crashNode();
        awaitState(0, State.REMOVED);

        runClient(router -> new StoreMembership(router).removeNode(0, true));
        nodes.get(2).emptyDisk();
        faults.startNode(0);
        advanceTime(REPLACEMENT_DELAY.multipliedBy(3));

        assertThat(getLayout(1).listNodes(State.ACTIVE)).containsExactly(1, 2, 3);
        assertBlobsAreReadable();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void recoversFromAnEmptyDiskDuringTheReplacement(int emptiedNode) {
        startNodes("aaaaa", 1);
        nodes.get(0).crashNode();
        awaitCondition(() -> nodes.get(1).getMap().getShardsList().stream().anyMatch(MapShard::hasDeparting));
        // The successors take over, but cannot rejoin yet.
        network.dropRequests(request -> request.getFence().getEpoch() > 0);
        advanceTime(Duration.ofSeconds(3));
        network.dropRequests(_ -> false);

        nodes.get(emptiedNode).emptyDisk();
        IntStream.range(0, nodes.size()).forEach(node -> faults.restartNode(node, 0));

        awaitState(0, State.ACTIVE);
        assertBlobsAreReadable();
    }

    @ParameterizedTest
    @EnumSource
    void replacesNoNodeIfThatCouldDoHarm(Obstacle obstacle) {
        startNodes("aaaaaa", 1);
        nodes.get(0).crashNode();
        switch (obstacle) {
            case FULL_DISKS -> nodes.forEach(node -> node.getDisk().setFreeBytes(BLOB.size()));
            case SECOND_SILENT_NODE -> nodes.get(2).crashNode();
            case MISSING_BLOBS -> {
                nodes.get(1).getDisk().removeRandomBlobs(random);
                network.dropRequests(Request::hasReadBlocks);
                faults.restartNode(1, 0);
            }
        }

        advanceTime(REPLACEMENT_DELAY.multipliedBy(3));

        assertThat(getLayout(1).listNodes(State.ACTIVE)).hasSize(5);
    }

    @Test
    void replacesNodeWhoseDiskHangsAndTakesItBack() {
        startNodes("aaaaa", 1);
        nodes.get(0).stallDisk(loop.getTimeNanos() + Duration.ofSeconds(60).toNanos());
        putKeys("after-", 20);

        advanceTime(Duration.ofSeconds(45));

        assertThat(getLayout(1).listNodes(State.REMOVED)).containsExactly(0);
        awaitState(0, State.ACTIVE);
        assertBlobsAreReadable();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void finishesRemovalOfSilentNode(boolean isRemovedAfterTimeout, boolean returnsDuringRemoval) {
        startNodes("aaaaa", 1);
        nodes.get(0).crashNode();
        if (isRemovedAfterTimeout) {
            awaitCondition(() -> getLayout(1).isTimedOut(0));
        }

        runClient(router -> new StoreMembership(router).removeNode(0, false));
        awaitCondition(() -> returnsDuringRemoval
                ? getLayout(1).isTimedOut(0)
                : getLayout(1).listNodes(State.REMOVED).contains(0));
        faults.startNode(0);

        awaitState(0, State.REMOVED);
        advanceTime(REPLACEMENT_DELAY);
        assertThat(getLayout(1).listNodes(State.ACTIVE)).containsExactly(1, 2, 3);
        assertBlobsAreReadable();
    }

    /** {@code zones} has one letter for each storage node, and then for each witness. */
    private void startNodes(String zones, int witnessCount) {
        int nodeCount = zones.length() - witnessCount;
        startCluster(nodeCount, nodeCount, witnessCount);
        runClient(router -> new StoreMembership(router).raiseFormatVersion(ClusterFormat.LATEST_VERSION));
        runOnStore(store -> IntStream.range(0, BLOB_COUNT).forEach(index -> store.putObject("blob-" + index, BLOB)));
        putKeys("deleted-", 2);
        for (int node = 0; node < nodes.size(); node++) {
            nodes.get(node).setPlacement(zones.substring(node, node + 1), REPLACEMENT_DELAY);
            faults.restartNode(node, 0);
        }
        awaitCondition(() -> getLayout(0).getMap().getZonesCount() == nodes.size()
                && RebalancePlanner.isBalanced(getLayout(0))
                && nodes.stream().allMatch(SimulatedNode::isUp));
    }

    private void awaitState(int node, State state) {
        awaitCondition(() -> {
            ShardLayout layout = getLayout(1);
            return layout.listNodes(state).contains(node) && RebalancePlanner.isBalanced(layout);
        });
    }

    private void assertBlobsAreReadable() {
        runOnStore(store -> IntStream.range(0, BLOB_COUNT)
                .forEach(index -> assertThat(
                                store.getObject("blob-" + index).orElseThrow().content())
                        .isEqualTo(BLOB)));
    }
}
