package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.common.ClusterFormat;
import io.wharf.store.protocol.StoreMembership;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Disks that lack or add acknowledged writes, and that no node can tell from a harmless history. */
class UnrecognizedDiskTest extends ScenarioFixture {
    private static final String NODE_STAYS_OUT = "the node keeps its records and stays out";
    private static final List<Integer> ALL_NODES = List.of(0, 1, 2);

    @Test
    @KnownIssue(failurePattern = NODE_STAYS_OUT)
    void refusesDiskFromACopyOfARunningClusterAtItsFirstRestart() {
        startCluster(3, 3, 0);
        runClient(router -> new StoreMembership(router).raiseFormatVersion(ClusterFormat.LATEST_VERSION));
        advanceTime(Duration.ofSeconds(2));
        nodes.forEach(SimulatedNode::takeSnapshot);
        putKeys("original-", 3);
        nodes.forEach(SimulatedNode::takeSnapshot);
        nodes.forEach(node -> node.restoreSnapshot(1));
        ALL_NODES.forEach(faults::startNode);
        advanceTime(Duration.ofSeconds(5));
        putKeys("copy-", 3);

        nodes.get(0).crashNode();
        List.of(1, 2).forEach(node -> nodes.get(node).restoreSnapshot(2));
        ALL_NODES.forEach(faults::startNode);
        advanceTime(Duration.ofSeconds(5));

        assertThat(nodes.get(0).getRecoveryCause()).as(NODE_STAYS_OUT).contains("a copy of this cluster");
    }

    @Test
    @KnownIssue(failurePattern = NODE_STAYS_OUT)
    void refusesDiskFromACopyBesideAnEmptyDisk() {
        startCluster(3, 3, 0);
        runClient(router -> new StoreMembership(router).raiseFormatVersion(ClusterFormat.LATEST_VERSION));
        advanceTime(Duration.ofSeconds(2));
        nodes.forEach(SimulatedNode::takeSnapshot);
        for (String keyPrefix : List.of("copy-", "original-")) {
            nodes.forEach(node -> node.restoreSnapshot(1));
            ALL_NODES.forEach(faults::startNode);
            advanceTime(Duration.ofSeconds(5));
            putKeys(keyPrefix, 3);
            nodes.forEach(SimulatedNode::takeSnapshot);
        }

        nodes.get(0).restoreSnapshot(2);
        nodes.get(1).crashNode();
        nodes.get(2).emptyDisk();
        ALL_NODES.forEach(faults::startNode);
        advanceTime(Duration.ofSeconds(5));

        assertThat(nodes.get(0).isUp()).as(NODE_STAYS_OUT).isFalse();
    }

    @Test
    @KnownIssue(failurePattern = "the peers keep their own shard map")
    void ignoresLaterShardMapOnADiskFromACopy() {
        startCluster(3, 4, 0);
        runClient(router -> new StoreMembership(router).raiseFormatVersion(ClusterFormat.LATEST_VERSION));
        advanceTime(Duration.ofSeconds(2));
        nodes.forEach(SimulatedNode::takeSnapshot);
        nodes.forEach(node -> node.restoreSnapshot(1));
        ALL_NODES.forEach(faults::startNode);
        faults.startNode(3);
        advanceTime(Duration.ofSeconds(5));
        runClient(router -> new StoreMembership(router).addNode(3, "copy:3"));
        advanceTime(Duration.ofSeconds(5));

        nodes.get(0).takeSnapshot();
        nodes.forEach(node -> node.restoreSnapshot(1));
        ALL_NODES.forEach(faults::startNode);
        advanceTime(Duration.ofSeconds(5));
        long originalMapVersion = getLayout(1).getVersion();
        nodes.get(0).restoreSnapshot(2);
        faults.startNode(0);
        advanceTime(Duration.ofSeconds(5));

        assertThat(getLayout(1).getVersion())
                .as("the peers keep their own shard map")
                .isEqualTo(originalMapVersion);
    }

    @Test
    @KnownIssue(failurePattern = NODE_STAYS_OUT)
    void keepsSingleCommitThatATrustedDiskHasLost() {
        startCluster(3, 3, 0);
        crashAndExcludeNode(1);
        nodes.get(0).takeSnapshot();
        assertThat(tryCreateKey("log/00000000000000000001")).isTrue();
        nodes.get(2).crashNode();
        nodes.get(0).restoreLastSnapshot();
        for (int node : List.of(0, 1)) {
            nodes.get(node).trustDisk();
            faults.startNode(node);
        }
        awaitCondition(() -> nodes.get(0).isUp() && nodes.get(1).isUp());

        faults.startNode(2);
        advanceTime(Duration.ofSeconds(5));

        assertThat(nodes.get(2).isUp()).as(NODE_STAYS_OUT).isFalse();
    }
}
