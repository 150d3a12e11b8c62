package io.wharf.store.node;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;

/** The contract on a cluster that was formatted with four nodes and grew to five, one of which is down. */
@Tag("slow")
class ShardedObjectStoreTest extends LocalClusterContract {
    @Override
    LocalStorageCluster createCluster(Path directory) throws IOException {
        LocalStorageCluster cluster = new LocalStorageCluster(directory, 4);
        cluster.addNode(4);
        cluster.awaitBalance();
        cluster.stopNode(1);
        return cluster;
    }
}
