package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.common.ClusterFormat;
import io.wharf.store.protocol.StoreMembership;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnrecognizedDiskTest extends ScenarioFixture {
    private static final String NODE_STAYS_OUT = "the node keeps its records and stays out";

    /** The disks are exactly those of one cluster in which node 1 was rolled back, and node 0 alone has the last writes. */
    @Test
    @KnownIssue(failurePattern = NODE_STAYS_OUT)
    void refusesDiskFromACopyThatRanWithTwoNodesAndNoWitness() {
        startCluster(3, 3, 0);
        runClient(router -> new StoreMembership(router).raiseFormatVersion(ClusterFormat.LATEST_VERSION));
        advanceTime(Duration.ofSeconds(2));
        crashAndExcludeNode(2);
        nodes.forEach(SimulatedNode::takeSnapshot);
        nodes.forEach(SimulatedNode::crashNode);
        List.of(0, 1).forEach(faults::startNode);
        putKeys("copy-", 3);

        nodes.get(0).crashNode();
        List.of(1, 2).forEach(node -> nodes.get(node).restoreLastSnapshot());
        List.of(0, 1, 2).forEach(faults::startNode);
        advanceTime(Duration.ofSeconds(5));

        assertThat(nodes.get(0).isUp()).as(NODE_STAYS_OUT).isFalse();
    }

    /** The disks that answer are those of one cluster in which node 1 was rolled back, and which must serve without its witness. */
    @Test
    @KnownIssue(failurePattern = NODE_STAYS_OUT)
    void refusesDiskFromACopyThatRanWithTwoNodesWhileTheWitnessIsDown() {
        startCluster(3, 3, 1);
        runClient(router -> new StoreMembership(router).raiseFormatVersion(ClusterFormat.LATEST_VERSION));
        advanceTime(Duration.ofSeconds(2));
        nodes.forEach(SimulatedNode::takeSnapshot);
        nodes.forEach(SimulatedNode::crashNode);
        List.of(0, 1, 3).forEach(faults::startNode);
        putKeys("copy-", 3);

        nodes.get(0).crashNode();
        List.of(1, 2, 3).forEach(node -> nodes.get(node).restoreLastSnapshot());
        List.of(0, 1, 2).forEach(faults::startNode);
        advanceTime(Duration.ofSeconds(5));

        assertThat(nodes.get(0).isUp()).as(NODE_STAYS_OUT).isFalse();
    }
}
