package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.ClusterFormat;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.Request;
import io.wharf.store.protocol.Shards;
import io.wharf.store.protocol.StoreMembership;
import io.wharf.store.replica.RebalancePlanner;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The target of a move is replaced as silent before it has taken over, so the replica returns to the source. */
@Tag("slow")
class RedirectedMoveScenarioTest extends ScenarioFixture {
    private static final int TARGET_NODE = 3;
    private static final int KEY_COUNT = 40;

    /** How far the source gets before another disk fails. */
    enum Progress {
        NOTHING_COPIED,
        COPIED_FROM_PAIR,
        TOOK_OVER_FROM_TARGET
    }

    @ParameterizedTest
    @CsvSource({
        "NOTHING_COPIED, 0",
        "NOTHING_COPIED, 1",
        "COPIED_FROM_PAIR, 0",
        "COPIED_FROM_PAIR, 1",
        "TOOK_OVER_FROM_TARGET, 0",
        "TOOK_OVER_FROM_TARGET, 1"
    })
    void recoversFromOneEmptyDisk(Progress progress, int witnessCount) {
        MapShard shard = redirectMove(witnessCount);
        switch (progress) {
            case NOTHING_COPIED -> {}
            case COPIED_FROM_PAIR -> network.dropRequests(Request::hasFinishHandover);
            case TOOK_OVER_FROM_TARGET -> {
                faults.startNode(TARGET_NODE);
                awaitCondition(() ->
                        IntStream.range(0, 3).noneMatch(node -> getLayout(node).isTimedOut(TARGET_NODE)));
                network.dropRequests(request -> request.getFence().getEpoch() > 0);
            }
        }
        advanceTime(Duration.ofSeconds(8));

        nodes.get(Shards.listMemberNodes(shard).get((shard.getMovingPosition() + 1) % 3))
                .emptyDisk();
        network.dropRequests(_ -> false);
        IntStream.range(0, nodes.size()).forEach(node -> faults.restartNode(node, 0));

        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp) && RebalancePlanner.isBalanced(getLayout(0)));
        for (int unreachableNode = 0; unreachableNode <= TARGET_NODE; unreachableNode++) {
            cutLinks(List.of(CLIENT_HOST), List.of(unreachableNode));
            assertKeyCount("kept-", KEY_COUNT);
            assertKeyCount("added-", KEY_COUNT);
            assertKeyCount("deleted-", 0);
            network.healNetwork();
        }
    }

    /** Returns the redirected shard. Its handover does not begin until the network's filter is replaced. */
    private MapShard redirectMove(int witnessCount) {
        startCluster(3, 4, witnessCount);
        runClient(router -> new StoreMembership(router).raiseFormatVersion(ClusterFormat.LATEST_VERSION));
        for (int node = 0; node < nodes.size(); node++) {
            nodes.get(node).setPlacement("", Duration.ofSeconds(20));
            faults.restartNode(node, 0);
        }
        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
        putKeys("kept-", KEY_COUNT);
        putKeys("deleted-", KEY_COUNT);
        network.dropRequests(request ->
                request.getFence().getStopVoting() && request.getFence().getEpoch() == 0);
        runClient(router -> new StoreMembership(router).addNode(TARGET_NODE, "spare:3"));
        awaitCondition(() -> findHandover().isPresent());
        nodes.get(TARGET_NODE).crashNode();
        putKeys("added-", KEY_COUNT);
        runOnStore(store -> IntStream.range(0, KEY_COUNT).forEach(index -> store.deleteObject("deleted-" + index)));

        awaitCondition(() -> findHandover().orElseThrow().getDeparting().getNode() == TARGET_NODE);
        MapShard shard = findHandover().orElseThrow();
        assertThat(Shards.listMemberNodes(shard)).containsExactly(0, 1, 2);
        return shard;
    }

    private Optional<MapShard> findHandover() {
        return nodes.get(0).getMap().getShardsList().stream()
                .filter(MapShard::hasDeparting)
                .findFirst();
    }
}
