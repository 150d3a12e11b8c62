package io.wharf.store.node;

import io.wharf.store.ObjectStore;
import io.wharf.store.ObjectStoreContract;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** The contract on five nodes, one of which is down. */
class ShardedObjectStoreTest extends ObjectStoreContract {
    private static LocalStorageCluster cluster;
    private static ObjectStore store;

    @BeforeAll
    static void startDegradedCluster(@TempDir Path directory) throws IOException {
        cluster = new LocalStorageCluster(directory, 5);
        cluster.stopNode(1);
        store = cluster.createClient(Duration.ofSeconds(30));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Override
    protected ObjectStore getStore() {
        return store;
    }
}
