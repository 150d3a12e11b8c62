package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.common.ClusterFormat;
import io.wharf.store.proto.Request;
import io.wharf.store.protocol.StoreMembership;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class UnrecognizedDiskTest extends ScenarioFixture {
    private static final String NODE_STAYS_OUT = "the node keeps its records and stays out";
    private static final String PRESERVATION_COUNT = "the number of preserved disks";
    private static final String PRESERVED_COMMITS = "the acknowledged keys on the preserved disk";
    private static final int ORIGINAL_SNAPSHOT = 1;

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

    /** Without stamps, the two disks that answer are those of a cluster without any fault. */
    @Test
    @KnownIssue(failurePattern = PRESERVATION_COUNT)
    void preservesTheOriginalBeforeUsingACopyWithoutStamps() {
        startCluster(3, 3, 0);
        runCopyAndStopItsPartner();

        startNodeOnDiskOfCopy();

        assertThat(nodes.get(2).getDisk().getPreservationCount())
                .as(PRESERVATION_COUNT)
                .isOne();
    }

    /** The request of the second rejoin equals a retry of the first. */
    @Test
    @KnownIssue(failurePattern = PRESERVATION_COUNT)
    void preservesAgainBeforeAllThreeNodesAreUp() {
        startCluster(3, 3, 0);
        runClient(router -> new StoreMembership(router).raiseFormatVersion(ClusterFormat.LATEST_VERSION));
        advanceTime(Duration.ofSeconds(2));
        runCopyAndStopItsPartner();
        startNodeOnDiskOfCopy();
        assertThat(nodes.get(2).getDisk().getPreservationCount()).isOne();
        putKeys("later-", 3);

        startNodeOnDiskOfCopy();

        assertThat(nodes.get(2).getDisk().getPreservationCount())
                .as(PRESERVATION_COUNT)
                .isEqualTo(2);
    }

    @Test
    @KnownIssue(failurePattern = PRESERVED_COMMITS)
    void preservesWritesAcknowledgedBeforeTheFence() {
        assertWritesDuringRejoinArePreserved(Request::hasFence);
    }

    /** A fence only raises the epoch, in which the peers accept writes again. */
    @Test
    @KnownIssue(failurePattern = PRESERVED_COMMITS)
    void preservesWritesAcknowledgedAfterTheFence() {
        assertWritesDuringRejoinArePreserved(Request::hasStartVoting);
    }

    /** Writes while the rejoin of the copy's disk is blocked at the first request that satisfies {@code isBlocked}. */
    private void assertWritesDuringRejoinArePreserved(Predicate<Request> isBlocked) {
        startCluster(3, 3, 0);
        runClient(router -> new StoreMembership(router).raiseFormatVersion(ClusterFormat.LATEST_VERSION));
        advanceTime(Duration.ofSeconds(2));
        runCopyAndStopItsPartner();
        faults.startNode(1);
        advanceTime(Duration.ofSeconds(5));
        crashAndExcludeNode(0);

        network.dropRequests(isBlocked.or(UnrecognizedDiskTest::outdatesTheCopy));
        nodes.get(0).restoreLastSnapshot();
        faults.startNode(0);
        advanceTime(Duration.ofSeconds(5));
        putKeys("during-", 3);
        assertKeyCount("copy-", 0);
        network.dropRequests(UnrecognizedDiskTest::outdatesTheCopy);
        awaitCondition(nodes.get(0)::isUp);
        advanceTime(Duration.ofSeconds(5));
        runOnStore(store -> assertThat(store.listAllObjects("copy-")).isNotEmpty());

        nodes.get(2).restorePreservedDisk();
        List.of(0, 1).forEach(node -> nodes.get(node).emptyDisk());
        nodes.get(0).acceptDataLoss();
        List.of(0, 1, 2).forEach(faults::startNode);
        advanceTime(Duration.ofSeconds(8));
        assertKeyCount("original-", 3);
        AtomicInteger keyCount = new AtomicInteger();
        runOnStore(store -> keyCount.set(store.listAllObjects("during-").size()));
        assertThat(keyCount.get()).as(PRESERVED_COMMITS).isEqualTo(3);
    }

    /** A later purge or join stamp would prove that the copy's disk is old. */
    private static boolean outdatesTheCopy(Request request) {
        return request.hasPreparePurgeEpoch() || request.hasStoreJoinStamp();
    }

    /** Leaves the original running on nodes 0 and 2, and the disk of the copy as the last snapshot of node 0. */
    private void runCopyAndStopItsPartner() {
        crashAndExcludeNode(2);
        network.dropRequests(UnrecognizedDiskTest::outdatesTheCopy);
        nodes.forEach(SimulatedNode::takeSnapshot);
        nodes.forEach(SimulatedNode::crashNode);
        List.of(0, 1).forEach(faults::startNode);
        putKeys("copy-", 3);
        nodes.get(0).takeSnapshot();
        nodes.forEach(node -> node.restoreSnapshot(ORIGINAL_SNAPSHOT));
        List.of(0, 1, 2).forEach(faults::startNode);
        advanceTime(Duration.ofSeconds(5));
        crashAndExcludeNode(1);
        putKeys("original-", 3);
    }

    private void startNodeOnDiskOfCopy() {
        nodes.get(0).restoreLastSnapshot();
        faults.startNode(0);
        advanceTime(Duration.ofSeconds(5));
        assertKeyCount("copy-", 3);
    }
}
