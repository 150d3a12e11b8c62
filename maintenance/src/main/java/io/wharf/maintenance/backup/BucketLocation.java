package io.wharf.maintenance.backup;

import io.wharf.store.ObjectStore;
import java.nio.file.Path;
import java.util.List;

/** Backups in an object store. */
public record BucketLocation(ObjectStore store) implements BackupLocation {
    @Override
    public void putFile(String key, Path sourceFile) {
        store.putFile(key, sourceFile);
    }

    @Override
    public boolean getFile(String key, Path targetFile) {
        return store.getFile(key, targetFile);
    }

    @Override
    public List<ObjectStore.ObjectSummary> listObjects(String prefix) {
        return store.listAllObjects(prefix);
    }
}
