package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.MapShard;
import io.wharf.store.protocol.MapRegister;
import io.wharf.store.protocol.Shards;
import io.wharf.store.protocol.StoreMembership;
import io.wharf.store.replica.RebalancePlanner;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter and one of two witnesses fail while node 3 takes over a replica. */
@Tag("slow")
class ZoneLossScenarioTest extends ScenarioFixture {
    private static final int SUCCESSOR = 3;
    private static final List<Integer> WITNESSES = List.of(4, 5);

    @ParameterizedTest
    @ValueSource(ints = {0, 40, 80, 120, 160, 200})
    void servesAfterAVoterAndAWitnessFailDuringAHandover(int delayMillis) {
        List<Integer> zone = List.of(listVoters(startHandover()).get(delayMillis / 40 % 2), WITNESSES.getLast());
        advanceTime(Duration.ofMillis(delayMillis));

        zone.forEach(node -> nodes.get(node).crashNode());

        putKeys("during-", 40);
        assertKeyCount("before-", 40);
        zone.forEach(faults::startNode);
        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp) && RebalancePlanner.isBalanced(getLayout(0)));
        assertKeyCount("during-", 40);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void servesAfterAVoterAndAWitnessFailDuringASlowCopy(int voterIndex) {
        MapShard shard = startSlowHandover();
        putKeys("during-", 40);

        List.of(listVoters(shard).get(voterIndex), WITNESSES.getLast())
                .forEach(node -> nodes.get(node).crashNode());
        network.healNetwork();
        advanceTime(Duration.ofSeconds(5));

        putKeys("after-", 40);
        assertKeyCount("before-", 40);
        assertKeyCount("during-", 40);
    }

    @ParameterizedTest
    @ValueSource(strings = {"successor", "predecessor", "witness"})
    void excludesASlowSuccessorAfterAnotherFailure(String failedRole) {
        MapShard shard = startSlowHandover();

        nodes.get(
                        switch (failedRole) {
                            case "successor" -> SUCCESSOR;
                            case "predecessor" -> shard.getDeparting().getNode();
                            default -> WITNESSES.getLast();
                        })
                .crashNode();

        awaitCondition(() ->
                listVoters(shard).stream().allMatch(node -> nodes.get(node).excludesNode(SUCCESSOR)));
    }

    /** The voters do not exclude this successor while both witnesses answer. */
    @Test
    void servesThroughSingleFailuresWhileTheSuccessorIsCutOffFromItsPredecessor() {
        MapShard shard = startSlowHandover();

        for (int voter : listVoters(shard)) {
            faults.restartNode(voter, 0);
            putKeys("restart-" + voter + "-", 40);
        }
        for (int witness : WITNESSES) {
            nodes.get(witness).crashNode();
            putKeys("witness-" + witness + "-", 40);
            advanceTime(Duration.ofSeconds(5));
        }

        assertKeyCount("before-", 40);
        WITNESSES.forEach(faults::startNode);
        network.healNetwork();
        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp) && RebalancePlanner.isBalanced(getLayout(0)));
    }

    @Test
    void transfersVotesOnlyOnce() {
        MapShard shard = startHandover();
        List<Integer> voters = listVoters(shard);
        String key = IntStream.range(0, 1000)
                .mapToObj(index -> "key-" + index)
                .filter(name -> getLayout(SUCCESSOR)
                        .getShard(ByteString.copyFromUtf8(name))
                        .equals(shard))
                .findFirst()
                .orElseThrow();
        // The move must not finish, and no exclusion may show the write.
        faults.isolateNode(voters.getFirst(), CLIENT_HOST + 1, HOUR_NANOS);
        faults.isolateNode(WITNESSES.getFirst(), CLIENT_HOST + 1, HOUR_NANOS);
        network.dropRequests(request -> request.getFence().hasExcludedNode()
                || (request.hasAccept()
                        && request.getAccept().getRecord().getKey().equals(MapRegister.KEY)));
        runOnStore(store -> store.putObject(key, CONTENT));

        nodes.get(SUCCESSOR).emptyDisk();
        network.healNetwork();
        faults.isolateNode(voters.getLast(), CLIENT_HOST + 1, HOUR_NANOS);
        faults.isolateNode(WITNESSES.getLast(), CLIENT_HOST + 1, HOUR_NANOS);
        faults.startNode(SUCCESSOR);
        advanceTime(Duration.ofSeconds(10));

        runOnStore(
                store -> assertThatThrownBy(() -> store.getObject(key)).isInstanceOf(StoreUnavailableException.class));
        network.healNetwork();
        network.dropRequests(_ -> false);
        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
        assertKeyCount(key, 1);
    }

    private MapShard startHandover() {
        startCluster(3, 4, WITNESSES.size());
        putKeys("before-", 40);
        runClient(router -> new StoreMembership(router).addNode(SUCCESSOR, "spare:3"));
        awaitCondition(() -> findHandover().isPresent());
        return findHandover().orElseThrow();
    }

    /** The successor runs, but cannot copy from its predecessor until the network heals. */
    private MapShard startSlowHandover() {
        MapShard shard = startHandover();
        network.cutLink(SUCCESSOR, shard.getDeparting().getNode(), HOUR_NANOS);
        advanceTime(Duration.ofSeconds(8));
        return shard;
    }

    private Optional<MapShard> findHandover() {
        return nodes.get(SUCCESSOR).getMap().getShardsList().stream()
                .filter(MapShard::hasDeparting)
                .findFirst();
    }

    private static List<Integer> listVoters(MapShard shard) {
        return Shards.listMemberNodes(shard).stream()
                .filter(node -> node != SUCCESSOR)
                .toList();
    }
}
