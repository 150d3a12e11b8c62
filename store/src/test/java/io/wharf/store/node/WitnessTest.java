package io.wharf.store.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Overlapping faults of real nodes, in a cluster of format 2 to which a witness is added. */
@Tag("slow")
class WitnessTest extends StorageClusterFixture {
    private int witness;

    @BeforeEach
    void addWitness() throws IOException {
        putLogAndBlob("before");
        awaitBlobCount(1);
        witness = cluster.configureWitness();
        for (int node = 0; node < 3; node++) {
            cluster.stopNode(node);
            Files.writeString(
                    getNodePath(node).resolve("IDENTITY"), "wharf storage format 2, node " + node + " of 3\n");
            cluster.startNodeAndAwaitUp(node);
        }
        cluster.startNodeAndAwaitUp(witness);
        store = cluster.createClient(Duration.ofSeconds(30));
    }

    @Test
    void servesWithReturningNodeAfterSecondNodeFails() {
        stopAndExcludeNode(0);
        putLogAndBlob("without-0");
        cluster.stopNode(1);
        cluster.startNodeAndAwaitUp(0);
        putLogAndBlob("without-1");
        verifyObjects();
    }

    @Test
    void servesWithTwoNodesAfterAllHaveStopped() {
        cluster.stopNode(0);
        putObject("attested", 10);
        List.of(1, 2, witness).forEach(cluster::stopNode);
        startNodes(0, 1, witness);
        putObject("after", 10);
        verifyObjects();
    }

    @Test
    void refusesDiskThatLostAnAttestedWrite() throws IOException {
        copyDisk(1);
        cluster.stopNode(0);
        putObject("attested", 10);
        List.of(1, 2).forEach(cluster::stopNode);
        rollBackDisk(1);
        startNodes(0, 1);
        assertUnavailable("attested");
        cluster.startNodeAndAwaitUp(2);
        verifyObjects();
    }

    @Test
    void refusesOldDiskAndPeerThatWasCompleteBeforeAPairing() throws IOException {
        stopAndExcludeNode(0);
        copyDisk(2);
        cluster.stopNode(1);
        cluster.startNodeAndAwaitUp(0);
        putObject("paired", 10);
        List.of(0, 2).forEach(cluster::stopNode);
        rollBackDisk(2);
        startNodes(1, 2);
        assertUnavailable("paired");
        cluster.startNodeAndAwaitUp(0);
        verifyObjects();
    }

    @Test
    void servesWithoutWitnessAndRestoresAnEmptyOne() throws IOException {
        cluster.stopNode(witness);
        NodeDirectory.deleteTree(getNodePath(witness));
        putLogAndBlob("without-witness");
        cluster.startNodeAndAwaitUp(witness);
        List.of(0, 1).forEach(cluster::stopNode);
        cluster.startNodeAndAwaitUp(0);
        verifyObjects();
    }

    private void startNodes(int... nodes) {
        IntStream.of(nodes).forEach(node -> cluster.startNode(cluster.getConfig(node)));
    }

    private void stopAndExcludeNode(int excludedNode) {
        cluster.stopNode(excludedNode);
        AWAIT.until(() -> IntStream.range(0, 3)
                .allMatch(node -> node == excludedNode
                        || cluster.getStatus(node).excludedNodes().contains(excludedNode)));
    }

    private void copyDisk(int node) throws IOException {
        cluster.stopNode(node);
        copyTree(getNodePath(node), directory.resolve("backup"));
        cluster.startNodeAndAwaitUp(node);
    }

    private void rollBackDisk(int node) throws IOException {
        NodeDirectory.deleteTree(getNodePath(node));
        copyTree(directory.resolve("backup"), getNodePath(node));
    }

    private void assertUnavailable(String key) {
        ObjectStore shortTimeoutStore = cluster.createClient(Duration.ofSeconds(3));
        assertThatThrownBy(() -> shortTimeoutStore.getObject(key)).isInstanceOf(StoreUnavailableException.class);
    }
}
