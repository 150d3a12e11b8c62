package io.wharf.store.node;

import io.wharf.store.ObjectStore;
import io.wharf.store.ObjectStoreContract;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

class ReplicatedObjectStoreTest extends ObjectStoreContract {
    private static LocalStorageCluster cluster;
    private static ObjectStore store;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new LocalStorageCluster(directory, 3);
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
