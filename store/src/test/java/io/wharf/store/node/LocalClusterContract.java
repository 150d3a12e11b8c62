package io.wharf.store.node;

import io.wharf.store.ObjectStore;
import io.wharf.store.ObjectStoreContract;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The contract on one cluster of real nodes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class LocalClusterContract extends ObjectStoreContract {
    private LocalStorageCluster cluster;
    private ObjectStore store;

    abstract LocalStorageCluster createCluster(Path directory) throws IOException;

    @BeforeAll
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = createCluster(directory);
        store = cluster.createClient(Duration.ofSeconds(30));
    }

    @AfterAll
    void stopCluster() {
        cluster.close();
    }

    @Override
    protected ObjectStore getStore() {
        return store;
    }
}
