package io.wharf.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wharf.store.ObjectStore;
import io.wharf.store.StorageNodeStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Directories of another cluster. */
@Tag("slow")
class ForeignDiskTest extends StorageClusterFixture {
    @Test
    void reportsWitnessThatOutlivesItsClusterAsRecovering() throws IOException {
        int witness = cluster.configureWitness();
        cluster.stopNode(0);
        cluster.startNodeAndAwaitUp(0);
        cluster.startNodeAndAwaitUp(witness);

        IntStream.range(0, 3).forEach(cluster::stopNode);
        for (int node = 0; node < 3; node++) {
            NodeDirectory.deleteTree(getNodePath(node));
            StorageNode.formatDirectory(cluster.getConfig(node));
            cluster.startNode(cluster.getConfig(node));
        }

        AWAIT.until(() -> cluster.getStatus(witness).recoveryCause().contains("another cluster"));
        cluster.stopNode(witness);
        NodeDirectory.deleteTree(getNodePath(witness));
        cluster.startNodeAndAwaitUp(witness);
    }

    /** Node 0 gets the directory of another cluster's node 0, whose ballots are higher. */
    @Test
    void servesWithoutTheForeignNodeAndChangesNeitherCluster() throws IOException {
        putObject("catalog", 100);
        Path foreignDirectory = directory.resolve("foreign");
        try (LocalStorageCluster foreignCluster = new LocalStorageCluster(foreignDirectory, 3)) {
            while (foreignCluster.getStatus(0).epoch() <= cluster.getStatus(0).epoch()) {
                foreignCluster.stopNode(1);
                foreignCluster.startNodeAndAwaitUp(1);
            }
            foreignCluster.stopNode(2);
            ObjectStore foreignStore = foreignCluster.createClient(Duration.ofSeconds(30));
            foreignStore.putObject("catalog", ByteString.copyFromUtf8("foreign"));
            List.of(0, 1).forEach(foreignCluster::stopNode);
            cluster.stopNode(0);
            Path foreignDisk = foreignCluster.getConfig(0).directory();

            cluster.startNode(
                    new StorageNodeConfig(foreignDisk, 0, cluster.getConfig(0).nodeAddresses()));

            AWAIT.until(() -> cluster.getStatus(1).excludedNodes().contains(0)
                    && cluster.getStatus(2).excludedNodes().contains(0));
            cluster.stopNode(2);
            NodeDirectory.deleteTree(getNodePath(2));
            cluster.startNodeAndAwaitUp(2);
            for (int client = 0; client < 8; client++) {
                store = cluster.createClient(Duration.ofSeconds(30));
                verifyObjects();
            }
            assertThat(cluster.getStatus(0).state()).isEqualTo(StorageNodeStatus.State.RECOVERING);

            cluster.stopNode(0);
            NodeDirectory.deleteTree(foreignCluster.getConfig(1).directory());
            IntStream.range(0, 3).forEach(node -> foreignCluster.startNode(foreignCluster.getConfig(node)));
            assertThat(foreignStore.getObject("catalog").orElseThrow().content().toStringUtf8())
                    .isEqualTo("foreign");
        }
    }
}
