package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wharf.common.ClusterFormat;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import io.wharf.store.proto.ShardMap;
import io.wharf.store.proto.WitnessEntry;
import io.wharf.store.protocol.StoreMembership;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 0 and 1 run with the witnesses and without node 2, in a copy of the cluster or in the cluster itself. */
@Tag("slow")
class PairedCopyScenarioTest extends ScenarioFixture {
    private static final int ORIGINAL_SNAPSHOT = 1;
    private static final int COPY_SNAPSHOT = 2;
    private static final int KEY_COUNT = 5;

    enum WitnessFault {
        STOPPED,
        EMPTIED,
        EARLIER_RELEASE
    }

    /** The lists name storage nodes by digits. The witnesses start with each, and the copy's disk with the last. */
    @ParameterizedTest
    @CsvSource({
        "0, 1, '', 12, 1",
        "1, 1, '', 02, 2",
        "0, 1, 012, '', 1",
        "0, 1, 012, 1, 1",
        "0, 1, 012, 2, 1",
        "0, 3, 012, 12, 1",
        "0, 1, 01, '', 1",
        "0, 3, 01, 1, 1",
        "0, 1, 01, 12, 1",
        "0, 3, 01, 12, 2",
        "0, 3, 02, 2, 1",
        "0, 3, 12, 12, 1",
        "0, 1, '', 2, 1"
    })
    void keepsWritesOfTheOriginal(
            int copiedNode, int copyStartCount, String originalNodes, String restartedNodes, int witnessCount) {
        startCurrentFormat(witnessCount);
        runCopy(copyStartCount);
        if (!originalNodes.isEmpty()) {
            restartNodes(originalNodes);
            putKeys("original-", KEY_COUNT);
        }

        nodes.get(copiedNode).restoreSnapshot(COPY_SNAPSHOT);
        restartNodes(copiedNode + restartedNodes);

        assertOriginalSurvives(copiedNode, originalNodes.isEmpty() ? 0 : KEY_COUNT);
    }

    @Test
    void refusesDiskFromACopyThatRanWithTwoNodes() {
        startCurrentFormat(1);
        runCopy(1);

        nodes.get(0).restoreSnapshot(COPY_SNAPSHOT);
        restartNodes("012");

        assertThat(nodes.get(0).isUp()).isFalse();
        assertThat(nodes.get(0).getRecoveryCause()).contains("a copy of this cluster");
    }

    @Test
    void refusesTheDiskAgainAfterThePeersHavePaired() {
        startCurrentFormat(1);
        runCopy(1);
        restartNodes("12");
        putKeys("original-", KEY_COUNT);

        nodes.get(0).restoreSnapshot(COPY_SNAPSHOT);
        for (String restartedNodes : List.of("0", "012", "0")) {
            restartNodes(restartedNodes);
            assertThat(nodes.get(0).getRecoveryCause()).contains("a copy of this cluster");
            assertKeyCount("copy-", 0);
        }
    }

    @Test
    void refusesDiskOfAPairThatWasCompleteWhenItWasCopied() {
        startCluster(3, 3, 1);
        finalizeFormat();
        crashAndExcludeNode(2);
        nodes.forEach(SimulatedNode::takeSnapshot);
        runCopy(1);

        nodes.get(0).restoreSnapshot(COPY_SNAPSHOT);
        restartNodes("012");

        assertThat(nodes.get(0).getRecoveryCause()).contains("a copy of this cluster");
        nodes.get(0).restoreSnapshot(ORIGINAL_SNAPSHOT);
        restartNodes("0");
        assertOriginalSurvives(0, 0);
    }

    @Test
    void ignoresShardMapOfTheCopyWhileTheRegisterIsUnreadable() {
        startCurrentFormat(1);
        ShardMap originalMap = nodes.get(1).getMap();
        nodes.get(0).setPlacement("copy-zone", Duration.ZERO);
        runCopy(2);
        nodes.get(0).setPlacement("", Duration.ZERO);

        nodes.get(0).restoreSnapshot(COPY_SNAPSHOT);
        restartNodes("02");
        restartNodes("01");

        assertThat(nodes.get(0).getMap().getVersion()).isGreaterThan(originalMap.getVersion());
        assertOriginalSurvives(0, 0);
        assertThat(nodes).allMatch(node -> node.getMap().equals(originalMap));
    }

    /** Node 3 is the witness. The pair has also chosen a shard map, which node 2 lacks. */
    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "1, false", "1, true", "2, true", "3, false", "3, true"})
    void recoversFromOneBadDiskOfTheClusterItself(int damagedNode, boolean isEmptied) {
        startCurrentFormat(1);
        nodes.forEach(SimulatedNode::crashNode);
        nodes.get(0).setPlacement("zone", Duration.ZERO);
        restartNodes("01");
        putKeys("original-", KEY_COUNT);

        if (isEmptied) {
            nodes.get(damagedNode).emptyDisk();
        } else {
            nodes.get(damagedNode).restoreSnapshot(ORIGINAL_SNAPSHOT);
        }
        restartNodes("012");

        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
        assertOriginalSurvives(0, KEY_COUNT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"01", "012"})
    void recoversWithoutTheWitness(String restartedNodes) {
        startCurrentFormat(1);
        nodes.forEach(SimulatedNode::crashNode);
        restartNodes("01");
        putKeys("original-", KEY_COUNT);

        nodes.forEach(SimulatedNode::crashNode);
        restartedNodes.chars().forEach(digit -> faults.startNode(digit - '0'));
        advanceTime(Duration.ofSeconds(5));

        assertThat(nodes.get(0).getRecoveryCause()).doesNotContain("a copy of this cluster");
        assertThat(nodes.get(0).isUp()).isEqualTo(restartedNodes.length() == 3);
    }

    /** The old disk predates {@code restartCount} pair stamps of its node. A replica keeps 8. */
    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "true, 10"})
    void recoversRestartedPairWithOneOldDisk(boolean hasPairStamp, int restartCount) {
        startPair(1);
        if (hasPairStamp) {
            restartNodes("0");
        }
        nodes.get(0).takeSnapshot();
        IntStream.range(0, restartCount).forEach(_ -> restartNodes("0"));
        putKeys("original-", KEY_COUNT);

        nodes.get(0).restoreLastSnapshot();
        restartNodes("01");

        assertKeyCount("original-", KEY_COUNT);
        assertThat(tryCreateKey("later")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "0, false, STOPPED",
        "1, false, STOPPED",
        "1, true, STOPPED",
        "0, false, EMPTIED",
        "1, true, EMPTIED",
        "0, false, EARLIER_RELEASE",
        "1, false, EARLIER_RELEASE",
        "1, true, EARLIER_RELEASE"
    })
    void recoversFromOneBadDiskWithoutTheStampsOfTheWitness(int damagedNode, boolean isEmptied, WitnessFault fault) {
        startPair(1);
        restartNodes("0");
        nodes.get(damagedNode).takeSnapshot();
        restartNodes("0");
        putKeys("original-", KEY_COUNT);

        nodes.forEach(SimulatedNode::crashNode);
        if (isEmptied) {
            nodes.get(damagedNode).emptyDisk();
        } else {
            nodes.get(damagedNode).restoreLastSnapshot();
        }
        if (fault == WitnessFault.EMPTIED) {
            nodes.get(3).emptyDisk();
        } else if (fault == WitnessFault.EARLIER_RELEASE) {
            network.setReplyMapper(PairedCopyScenarioTest::removeWitnessStamps);
        }
        IntStream.range(0, fault == WitnessFault.STOPPED ? 3 : 4).forEach(faults::startNode);

        awaitCondition(() -> nodes.stream().filter(SimulatedNode::isRunning).allMatch(SimulatedNode::isUp));
        assertKeyCount("original-", KEY_COUNT);
    }

    /** Only the first witness has stored the stamp. */
    @Test
    void recoversFromOldDiskOfThePartnerWhileOneOfTwoWitnessesIsDown() {
        startPair(2);
        nodes.get(4).crashNode();
        nodes.get(1).takeSnapshot();
        faults.restartNode(0, 0);
        advanceTime(Duration.ofSeconds(8));
        putKeys("original-", KEY_COUNT);

        nodes.forEach(SimulatedNode::crashNode);
        nodes.get(1).restoreLastSnapshot();
        List.of(0, 1, 2, 4).forEach(faults::startNode);

        awaitCondition(() -> nodes.subList(0, 3).stream().allMatch(SimulatedNode::isUp));
        assertKeyCount("original-", KEY_COUNT);
    }

    @Test
    void recoversPairAfterAStartOnAnEmptyDirectory() {
        startPair(1);
        restartNodes("0");
        putKeys("original-", KEY_COUNT);
        nodes.get(0).takeSnapshot();
        nodes.get(0).emptyDisk();
        restartNodes("0");

        nodes.get(0).restoreLastSnapshot();
        restartNodes("01");

        assertKeyCount("original-", KEY_COUNT);
    }

    @Test
    void keepsRefusingTheDiskOfACopyAfterTheWitnessHasStopped() {
        startCurrentFormat(1);
        runCopy(1);
        nodes.get(0).restoreSnapshot(COPY_SNAPSHOT);
        restartNodes("012");

        nodes.get(3).crashNode();
        advanceTime(Duration.ofSeconds(10));

        assertThat(nodes.get(0).getRecoveryCause()).contains("a copy of this cluster");
        faults.startNode(3);
        assertOriginalSurvives(0, 0);
    }

    /** Nothing refuses the copy's disk in these cases. The lists name storage nodes by digits, and the witness is down. */
    @ParameterizedTest
    @CsvSource({
        "0, true, 01, 012, '', 1",
        "0, true, 01, 01, '', 1",
        "0, true, 01, 0, '', 1",
        "0, true, '', 012, 1, 2",
        "1, true, 01, 012, '', 1",
        "1, true, '', 012, 1, 2",
        "0, false, 012, 012, '', 1",
        "1, false, 012, 0, '', 2"
    })
    void preservesTheOriginalBeforeUsingAnUnrecognizedDisk(
            int witnessCount,
            boolean hasStamps,
            String originalNodes,
            String restartedNodes,
            String emptiedNodes,
            int preservingNode) {
        startCluster(3, 3, witnessCount);
        if (hasStamps) {
            finalizeFormat();
        }
        runOnStore(store -> store.putObject("key", CONTENT));
        crashAndExcludeNode(2);
        nodes.forEach(SimulatedNode::takeSnapshot);
        nodes.forEach(SimulatedNode::crashNode);
        // Without stamps, only a copy with higher epochs is detected.
        IntStream.range(0, hasStamps ? 1 : 6).forEach(_ -> restartNodes("01"));
        runOnStore(store -> store.putObject("key", ByteString.EMPTY));
        nodes.forEach(SimulatedNode::takeSnapshot);
        nodes.forEach(node -> node.restoreSnapshot(ORIGINAL_SNAPSHOT));
        // A purge would prove that the copy's disk is old.
        network.dropRequests(Request::hasPreparePurgeEpoch);
        int originalKeyCount = originalNodes.isEmpty() ? 0 : KEY_COUNT;
        restartNodes(originalNodes);
        putKeys("original-", originalKeyCount);
        assertThat(nodes).allMatch(node -> node.getDisk().findPreservedDisk().isEmpty());

        nodes.subList(3, nodes.size()).forEach(SimulatedNode::crashNode);
        nodes.get(0).restoreSnapshot(COPY_SNAPSHOT);
        emptiedNodes.chars().forEach(digit -> nodes.get(digit - '0').emptyDisk());
        restartedNodes.chars().forEach(digit -> faults.restartNode(digit - '0', 0));
        advanceTime(Duration.ofSeconds(8));

        rebuildFromPreservedDisk(preservingNode);
        assertKeyCount("original-", originalKeyCount);
        runOnStore(store ->
                assertThat(store.getObject("key").orElseThrow().content()).isEqualTo(CONTENT));
    }

    @Test
    void preservesTheOriginalWhileThePartnerOfTheCopyIsDown() {
        runCopyWithoutWitness();
        restartNodes("012");
        crashAndExcludeNode(1);
        putKeys("original-", KEY_COUNT);

        nodes.get(0).restoreSnapshot(COPY_SNAPSHOT);
        restartNodes("0");

        assertPreservationCounts(0, 0, 1);
        rebuildFromPreservedDisk(2);
        assertKeyCount("original-", KEY_COUNT);
        assertKeyCount("copy-", 0);
    }

    @Test
    void preservesTheOriginalAgainAfterTheShardHasRecovered() {
        runCopyWithoutWitness();
        // The original pairs too, and the partner then returns with an old disk.
        restartNodes("01");
        nodes.get(1).restoreSnapshot(ORIGINAL_SNAPSHOT);
        restartNodes("012");
        assertPreservationCounts(0, 1, 1);
        putKeys("original-", KEY_COUNT);

        nodes.get(0).restoreSnapshot(COPY_SNAPSHOT);
        restartNodes("0");

        assertPreservationCounts(0, 2, 2);
        rebuildFromPreservedDisk(2);
        assertKeyCount("original-", KEY_COUNT);
        assertKeyCount("copy-", 0);
    }

    @Test
    void preservesOnceWhileARejoinIsRetried() {
        runCopyWithoutWitness();
        restartNodes("012");
        network.dropRequests(request -> request.hasFence() || outdatesTheCopy(request));

        nodes.get(0).restoreSnapshot(COPY_SNAPSHOT);
        IntStream.range(0, 3).forEach(_ -> restartNodes("0"));

        assertThat(nodes.get(0).isUp()).isFalse();
        assertPreservationCounts(0, 1, 1);
    }

    @Test
    void preservesNothingAfterRestartsWhileAFormerPartnerIsDown() {
        startPair(0);
        restartNodes("01");
        restartNodes("2");
        crashAndExcludeNode(1);

        List.of("0", "2", "02", "1").forEach(this::restartNodes);

        assertThat(nodes).allMatch(SimulatedNode::isUp);
        assertPreservationCounts(0, 0, 0);
    }

    private void runCopyWithoutWitness() {
        startCluster(3, 3, 0);
        finalizeFormat();
        crashAndExcludeNode(2);
        nodes.forEach(SimulatedNode::takeSnapshot);
        network.dropRequests(PairedCopyScenarioTest::outdatesTheCopy);
        runCopy(1);
    }

    /** The original would send no join stamp for node 0 if it had kept running beside the copy. */
    private static boolean outdatesTheCopy(Request request) {
        return request.hasPreparePurgeEpoch() || request.hasStoreJoinStamp();
    }

    private void assertPreservationCounts(Integer... expectedCounts) {
        assertThat(nodes).map(node -> node.getDisk().getPreservationCount()).containsExactly(expectedCounts);
    }

    private void rebuildFromPreservedDisk(int preservingNode) {
        assertThat(nodes.get(preservingNode).getDisk().findPreservedDisk()).isPresent();
        nodes.forEach(node -> {
            if (node.getNodeIndex() == preservingNode) {
                node.restorePreservedDisk();
            } else {
                node.emptyDisk();
            }
        });
        nodes.get(0).acceptDataLoss();
        restartNodes("012");
    }

    private static Reply removeWitnessStamps(Reply reply) {
        if (!reply.hasWitnessRecord()) {
            return reply;
        }
        Reply.Builder result = reply.toBuilder();
        result.getWitnessRecordBuilder()
                .clearStoresStamps()
                .getEntriesBuilderList()
                .forEach(WitnessEntry.Builder::clearStamp);
        return result.build();
    }

    private void startPair(int witnessCount) {
        startCurrentFormat(witnessCount);
        crashAndExcludeNode(2);
    }

    /** Stops the copy as soon as it has acknowledged its writes, and gives all nodes the disks of the original. */
    private void runCopy(int startCount) {
        nodes.forEach(SimulatedNode::crashNode);
        for (int start = 1; start < startCount; start++) {
            restartNodes("01");
        }
        nodes.forEach(SimulatedNode::crashNode);
        IntStream.range(0, nodes.size()).filter(node -> node != 2).forEach(faults::startNode);
        putKeys("copy-", KEY_COUNT);
        nodes.forEach(SimulatedNode::takeSnapshot);
        nodes.forEach(node -> node.restoreSnapshot(ORIGINAL_SNAPSHOT));
    }

    private void restartNodes(String storageNodes) {
        IntStream.concat(storageNodes.chars().map(digit -> digit - '0'), IntStream.range(3, nodes.size()))
                .forEach(node -> faults.restartNode(node, 0));
        advanceTime(Duration.ofSeconds(8));
    }

    /** Starts the stopped nodes, and empties the disk of {@code copiedNode} if it is refused. */
    private void assertOriginalSurvives(int copiedNode, int expectedKeyCount) {
        IntStream.range(0, 3).filter(node -> !nodes.get(node).isRunning()).forEach(faults::startNode);
        advanceTime(Duration.ofSeconds(5));
        if (nodes.get(copiedNode).getRecoveryCause().contains("a copy of this cluster")) {
            nodes.get(copiedNode).emptyDisk();
            faults.startNode(copiedNode);
        }
        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
        for (int unreachableNode = 0; unreachableNode < 3; unreachableNode++) {
            cutLinks(List.of(CLIENT_HOST), List.of(unreachableNode));
            assertKeyCount("original-", expectedKeyCount);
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
}
