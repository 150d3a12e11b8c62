package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.ClusterFormat;
import io.wharf.store.protocol.StoreMembership;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
            nodes.get(0).emptyDisk();
            faults.startNode(0);
        }
        awaitCondition(() -> nodes.stream().allMatch(SimulatedNode::isUp));
        for (int unreachableNode = 0; unreachableNode < 3; unreachableNode++) {
            cutLinks(List.of(CLIENT_HOST), List.of(unreachableNode));
            assertKeyCount("original-", 10);
            assertKeyCount("copy-", 0);
            network.healNetwork();
        }
    }

    @Test
    void acceptsTheCurrentDiskBesideTwoOldOnes() {
        startCurrentFormat(0);
        restartCluster(2);

        List.of(1, 2).forEach(node -> nodes.get(node).restoreSnapshot(ORIGINAL_SNAPSHOT));
        IntStream.range(0, 3).forEach(node -> faults.restartNode(node, 0));
        advanceTime(Duration.ofSeconds(3));

        assertThat(nodes.get(0).getRecoveryCause()).doesNotContain("a copy of this cluster");
        assertThat(nodes.get(0).getDisk().listRowKinds()).contains("R");
    }

    private void startCurrentFormat(int witnessCount) {
        startCluster(3, 3, witnessCount);
        runClient(router -> new StoreMembership(router).raiseFormatVersion(ClusterFormat.LATEST_VERSION));
        advanceTime(Duration.ofSeconds(2));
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
