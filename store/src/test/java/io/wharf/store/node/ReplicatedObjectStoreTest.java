package io.wharf.store.node;

import java.io.IOException;
import java.nio.file.Path;

class ReplicatedObjectStoreTest extends LocalClusterContract {
    @Override
    LocalStorageCluster createCluster(Path directory) throws IOException {
        return new LocalStorageCluster(directory, 3);
    }
}
