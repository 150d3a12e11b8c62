package io.wharf.maintenance.backup;

import com.google.protobuf.ByteString;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.JsonObjects;
import io.wharf.catalog.Lease;
import io.wharf.catalog.Topology;
import io.wharf.commit.log.ManifestLog;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Copies one backup into empty storage. The result names no node, so it cannot reach the original cluster. */
public final class BackupRestorer {
    private final BackupLocation location;
    private final BackupManifest manifest;

    /** Reads the manifest of the backup {@code name}, or of the newest one if that is null. */
    public BackupRestorer(BackupLocation location, @Nullable String name) throws IOException {
        this.location = location;
        List<String> names = location.listKeys(BackupManifest.KEY_PREFIX).stream()
                .filter(key -> key.endsWith(BackupManifest.KEY_SUFFIX))
                .map(key -> key.substring(
                        BackupManifest.KEY_PREFIX.length(), key.length() - BackupManifest.KEY_SUFFIX.length()))
                .toList();
        if (names.isEmpty() || (name != null && !names.contains(name))) {
            throw new WharfException(
                    SqlState.UNDEFINED_OBJECT,
                    names.isEmpty()
                            ? "the location has no complete backup"
                            : "backup %s does not exist; the location has %s".formatted(name, names));
        }
        this.manifest = Transfers.runTransfer(
                BackupManifest.KEY_PREFIX + (name == null ? names.getLast() : name) + BackupManifest.KEY_SUFFIX,
                (key, file) -> JsonObjects.decodeValue(
                        key, ByteString.copyFrom(Files.readAllBytes(fetchFile(key, file))), BackupManifest.class));
    }

    public BackupManifest getManifest() {
        return manifest;
    }

    /** The topology is written last, so an interrupted call can be repeated. No compute node may use {@code store} yet. */
    public void restoreBackup(ObjectStore store) {
        Catalog catalog = new Catalog(store);
        if (!catalog.readTopology().equals(Topology.EMPTY)) {
            throw createOccupiedError();
        }
        SortedMap<String, DatabaseRecord> records = new TreeMap<>();
        for (BackupManifest.Database database : manifest.databases()) {
            ManifestLog log = new ManifestLog(store, database.id());
            // An interrupted restore of a later backup may have left entries that would continue this log.
            store.listAllObjects(log.getDatabasePrefix()).forEach(object -> store.deleteObject(object.key()));
            log.updateRoot(_ -> database.root());
            Lease vacantLease = new Lease(database.groupName(), "", 0, database.epoch());
            records.put(
                    database.id(),
                    new DatabaseRecord(database.id(), database.name(), database.groupName(), vacantLease, false));
        }
        Transfers.runTransfers(manifest.listObjects(), (object, file) -> {
            Transfers.verifyFile(fetchFile(object.backupKey(), file), object);
            store.putFile(object.key(), file);
            return object;
        });
        catalog.updateAccessPolicy(_ -> manifest.policy());
        catalog.updateTopology(topology -> {
            if (!topology.nodes().isEmpty()) {
                throw createOccupiedError();
            }
            return new Topology(topology.revision(), topology.nodes(), records, topology.maxRemovedIncarnation());
        });
    }

    private static WharfException createOccupiedError() {
        return new WharfException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the storage already holds a cluster; restore into new storage, before any compute node starts");
    }

    private Path fetchFile(String key, Path file) throws IOException {
        if (!location.getFile(key, file)) {
            throw new WharfException(SqlState.DATA_CORRUPTED, key + " is missing from the backup");
        }
        return file;
    }
}
