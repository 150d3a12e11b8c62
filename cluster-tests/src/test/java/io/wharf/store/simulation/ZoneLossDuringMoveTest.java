package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.store.proto.MapShard;
import io.wharf.store.protocol.Shards;
import io.wharf.store.protocol.StoreMembership;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ZoneLossDuringMoveTest extends ScenarioFixture {
    private static final String ALL_SHARDS_SERVE = "all shards serve without one node and one of two witnesses";

    @Test
    @KnownIssue(failurePattern = ALL_SHARDS_SERVE)
    void servesAfterAVoterAndAWitnessFailDuringASlowHandover() {
        startCluster(3, 4, 2);
        runClient(router -> new StoreMembership(router).addNode(3, "spare:3"));
        awaitCondition(() -> findHandover().isPresent());
        int voter = Shards.listMemberNodes(findHandover().orElseThrow()).stream()
                .filter(node -> node != 3)
                .findFirst()
                .orElseThrow();
        nodes.get(3).pauseNode(Duration.ofSeconds(5).toNanos());
        awaitCondition(nodes.get(voter)::isComplete);

        nodes.get(voter).crashNode();
        nodes.getLast().crashNode();
        advanceTime(Duration.ofSeconds(10));

        assertThat(IntStream.range(0, 40).allMatch(index -> tryCreateKey("key-" + index)))
                .as(ALL_SHARDS_SERVE)
                .isTrue();
    }

    private Optional<MapShard> findHandover() {
        return nodes.get(3).getMap().getShardsList().stream()
                .filter(MapShard::hasDeparting)
                .findFirst();
    }
}
