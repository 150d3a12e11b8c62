package io.wharf.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.ClusterFormat;
import io.wharf.store.StorageNodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Acknowledged writes that only one disk holds when the operator uses a recovery option, or a disk from a copy of the cluster. */
@Tag("slow")
class DiscardedWritesTest extends StorageClusterFixture {
    @Test
    void keepsCommitsThatATrustedDiskHasLost() throws IOException {
        cluster.stopNode(0);
        copyTree(getNodePath(0), directory.resolve("old"));
        cluster.startNodeAndAwaitUp(0);
        cluster.stopNode(1);
        putLogAndBlob("lost");
        List.of(0, 2).forEach(cluster::stopNode);
        replaceDirectory(0, directory.resolve("old"));
        List.of(0, 1).forEach(node -> cluster.startNode(cluster.getConfig(node).withTrustDisk(true)));
        List.of(0, 1).forEach(cluster::awaitUp);

        cluster.startNode(cluster.getConfig(2));

        AWAIT.until(() -> cluster.getStatus(2).state() == StorageNodeStatus.State.UP
                || cluster.getStatus(2).recoveryCause().contains("--accept-data-loss"));
        assertThat(cluster.getStatus(2).state()).isEqualTo(StorageNodeStatus.State.RECOVERING);
        cluster.stopNode(2);
        cluster.startNode(cluster.getConfig(2).withOverrides(false, true));
        cluster.awaitUp(2);
        assertThat(store.listAllObjects("")).isEmpty();
        rebuildFromPreservedDirectory(2);
        verifyObjects();
    }

    @Test
    void preservesLostDiskThatReturnsAfterAcceptedDataLoss() throws IOException {
        cluster.stopNode(1);
        putLogAndBlob("lost");
        List.of(0, 2).forEach(cluster::stopNode);
        Files.move(getNodePath(2), directory.resolve("lost"));
        NodeDirectory.deleteTree(getNodePath(0));
        startNodesAcceptingDataLoss(0);
        cluster.stopNode(2);
        replaceDirectory(2, directory.resolve("lost"));

        cluster.startNodeAndAwaitUp(2);

        assertThat(store.listAllObjects("")).isEmpty();
        rebuildFromPreservedDirectory(2);
        verifyObjects();
    }

    @Test
    void preservesTheOriginalBeforeUsingTheDiskOfACopyThatRanWithTwoNodes() throws IOException {
        cluster.getMembership().raiseFormatVersion(ClusterFormat.LATEST_VERSION);
        putLogAndBlob("original");
        cluster.stopNode(2);
        AWAIT.until(() -> Stream.of(0, 1)
                .allMatch(node -> cluster.getStatus(node).excludedNodes().contains(2)));
        List.of(0, 1).forEach(cluster::stopNode);
        copyTree(getNodePath(1), directory.resolve("original"));
        List.of(0, 1).forEach(node -> cluster.startNode(cluster.getConfig(node)));
        List.of(0, 1).forEach(cluster::awaitUp);
        store.deleteObjects(List.copyOf(expectedObjects.keySet()));
        List.of(0, 1).forEach(cluster::stopNode);
        replaceDirectory(1, directory.resolve("original"));

        IntStream.range(0, 3).forEach(node -> cluster.startNode(cluster.getConfig(node)));
        IntStream.range(0, 3).forEach(cluster::awaitUp);

        rebuildFromPreservedDirectory(1);
        verifyObjects();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void rebuildsWithTheRecordsOfAMirrorThatWasNotClosed(int acceptingNode) throws IOException {
        cluster.stopNode(2);
        putLogAndBlob("missed");
        List.of(0, 1).forEach(cluster::stopNode);
        Files.writeString(getNodePath(1).resolve("records/CURRENT"), "corrupt");
        for (Path file : listFiles(1, "records.mirror")) {
            if (file.getFileName().toString().matches("BOOT-.*|CLOSED")) {
                Files.delete(file);
            }
        }
        NodeDirectory.deleteTree(getNodePath(0));
        // A start that finds the damage ignores the option.
        cluster.startNode(cluster.getConfig(1));
        cluster.stopNode(1);

        startNodesAcceptingDataLoss(acceptingNode);

        cluster.stopNode(1);
        verifyObjects();
    }

    private void rebuildFromPreservedDirectory(int node) throws IOException {
        IntStream.range(0, 3).forEach(cluster::stopNode);
        Path preserved = Files.move(listFiles(node, "discarded").getFirst(), directory.resolve("preserved"));
        for (int index = 0; index < 3; index++) {
            NodeDirectory.deleteTree(getNodePath(index));
        }
        Files.move(preserved, getNodePath(node));
        startNodesAcceptingDataLoss((node + 1) % 3);
        store = cluster.createClient(Duration.ofSeconds(30));
    }

    private void startNodesAcceptingDataLoss(int acceptingNode) {
        IntStream.range(0, 3)
                .forEach(
                        node -> cluster.startNode(cluster.getConfig(node).withOverrides(false, node == acceptingNode)));
        IntStream.range(0, 3).forEach(cluster::awaitUp);
    }

    private void replaceDirectory(int node, Path source) throws IOException {
        NodeDirectory.deleteTree(getNodePath(node));
        Files.move(source, getNodePath(node));
    }
}
