package io.wharf.maintenance.backup;

import io.wharf.store.ObjectStore.ObjectSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The directory or bucket prefix that holds backups. Thread-safe. */
public interface BackupLocation {
    /** Stores {@code sourceFile} atomically and durably. */
    void putFile(String key, Path sourceFile) throws IOException;

    /** Returns false if {@code key} is absent. */
    boolean getFile(String key, Path targetFile) throws IOException;

    /** Returns the objects under {@code prefix}, which ends with a slash, in ascending order. */
    List<ObjectSummary> listObjects(String prefix) throws IOException;

    default List<String> listKeys(String prefix) throws IOException {
        return listObjects(prefix).stream().map(ObjectSummary::key).toList();
    }
}
