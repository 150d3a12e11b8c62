package io.wharf.store.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.wharf.store.ObjectStore;
import io.wharf.store.StorageNodeStatus;
import io.wharf.store.StoreUnavailableException;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The operator's repairs and changes, on real nodes. */
@Tag("slow")
class StorageRepairTest extends StorageClusterFixture {
    @Test
    void removesDeletedBlobsFromFullNodeThatLacksOthers() throws IOException {
        IntStream.range(0, 12).forEach(index -> putObject("deleted-" + index, 100_000));
        awaitBlobCount(12);
        cluster.stopNode(0);
        cluster.startNode(cluster.getConfig(0)
                .withReservedBytes(8 * Files.getFileStore(directory).getUsableSpace()));
        cluster.awaitUp(0);
        IntStream.range(0, 12).forEach(index -> putObject("kept-" + index, 100_000));

        IntStream.range(0, 12).forEach(index -> store.deleteObject("deleted-" + index));

        AWAIT.untilAsserted(() -> assertThat(listFiles(0, "blobs")).isEmpty());
        AWAIT.until(() -> cluster.getStatus(0).state() == StorageNodeStatus.State.RECOVERING);
    }

    @Test
    void keepsTheReserveOfAFullNodeFromTheWritesThatItMissed() {
        cluster.stopNode(0);
        cluster.startNode(cluster.getConfig(0).withReservedBytes(Long.MAX_VALUE));
        cluster.awaitUp(0);
        putObject("missed", 1000);

        cluster.stopNode(1);

        ObjectStore shortTimeoutStore = cluster.createClient(Duration.ofSeconds(2));
        assertThatThrownBy(() -> shortTimeoutStore.getObject("missed")).isInstanceOf(StoreUnavailableException.class);
    }

    @Test
    void readsKeysThatAFullNodeMissedAfterAnotherNodeStops() throws IOException {
        cluster.stopNode(0);
        // Between a 32nd and a 16th of the reserve is free, so the node stores ballots but no value.
        cluster.startNode(cluster.getConfig(0)
                .withReservedBytes(23 * Files.getFileStore(directory).getUsableSpace()));
        cluster.awaitUp(0);
        putObject("missed", 30_000);
        AWAIT.until(() -> cluster.getStatus(0).state() == StorageNodeStatus.State.RECOVERING);

        cluster.stopNode(1);
        verifyObjects();

        cluster.stopNode(0);
        cluster.startNode(cluster.getConfig(1));
        cluster.startNodeAndAwaitUp(0);
    }

    @Test
    void servesClientAndNodeThatWereStartedBeforeTheWitnessWasAdded() {
        int witness = cluster.configureWitness();
        cluster.startNode(cluster.getConfig(witness));
        cluster.stopNode(2);
        cluster.startNodeAndAwaitUp(2);
        cluster.awaitUp(witness);

        cluster.stopNode(1);

        putLogAndBlob("after");
        verifyObjects();
    }

    @Test
    void rebuildsTwoEmptyDisksIfTheOperatorAcceptsDataLoss() throws IOException {
        store.putObject("deleted", ByteString.EMPTY);
        store.deleteObject("deleted");
        AWAIT.until(() -> cluster.getStatus(2).getCounter("purge") > 0);
        putLogAndBlob("before");
        cluster.stopNode(2);
        cluster.startNodeAndAwaitUp(2);
        for (int node : List.of(0, 1)) {
            cluster.stopNode(node);
            NodeDirectory.deleteTree(getNodePath(node));
        }

        cluster.startNode(cluster.getConfig(0));
        cluster.startNode(cluster.getConfig(1).withOverrides(false, true));

        List.of(0, 1).forEach(cluster::awaitUp);
        cluster.stopNode(2);
        verifyObjects();
    }
}
