package io.wharf.maintenance.backup;

import io.wharf.catalog.Catalog;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.JsonObjects;
import io.wharf.commit.log.Checkpoints;
import io.wharf.commit.log.HistoryReader;
import io.wharf.commit.log.HistoryRetention;
import io.wharf.commit.log.LogFollower;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.LogRoot;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.StoredEntry;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.maintenance.backup.BackupManifest.Copy;
import io.wharf.store.ObjectStore;
import io.wharf.table.Changes;
import io.wharf.table.TableStorage;
import io.wharf.table.proto.ObjectReference;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/**
 * Writes one backup. It only reads the cluster, and pins nothing: if the collector overtakes it, it continues from a newer
 * checkpoint, whose files it mostly has. See journal/backup.md.
 */
public final class BackupWriter {
    private static final DateTimeFormatter NAME_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);
    private static final int MAX_ATTEMPT_COUNT = 20;

    private final ObjectStore store;
    private final TableStorage tableStorage;
    private final BackupLocation location;
    private final Set<String> storedKeys = ConcurrentHashMap.newKeySet();
    private final AtomicLong copiedBytes = new AtomicLong();

    /** Log entries and counters are not shared between backups, since a restored cluster reuses their keys. */
    private final String privatePrefix = "logs/" + UUID.randomUUID() + "/";

    public BackupWriter(ObjectStore store, TableStorage tableStorage, BackupLocation location) {
        this.store = store;
        this.tableStorage = tableStorage;
        this.location = location;
    }

    /** Copies the roles, and one snapshot of each database that has every commit from before this call. */
    public BackupManifest writeBackup() throws IOException {
        String name = NAME_FORMAT.format(Instant.now());
        Catalog catalog = new Catalog(store);
        List<BackupManifest.Database> databases = new ArrayList<>();
        for (DatabaseRecord database : catalog.readTopology().getLiveDatabases()) {
            copyDatabase(database).ifPresent(databases::add);
        }
        return Transfers.runTransfer(
                new BackupManifest(name, catalog.readAccessPolicy(), databases), (manifest, file) -> {
                    Files.write(file, JsonObjects.encodeValue(manifest).toByteArray());
                    location.putFile(BackupManifest.KEY_PREFIX + name + BackupManifest.KEY_SUFFIX, file);
                    return manifest;
                });
    }

    public long getCopiedBytes() {
        return copiedBytes.get();
    }

    /** Returns empty if the database has been dropped. */
    private Optional<BackupManifest.Database> copyDatabase(DatabaseRecord database) throws IOException {
        ManifestLog log = new ManifestLog(store, database.id());
        storedKeys.addAll(location.listKeys(log.getDatabasePrefix()));
        for (int attemptCount = 1; ; attemptCount++) {
            LogRoot root = log.readRoot();
            try {
                LogFollower follower = new LogFollower(log, tableStorage);
                follower.readToEnd();
                return Optional.of(follower.getHead())
                        .filter(head -> !head.isDropped())
                        .map(head -> copySnapshot(database, log, root, head));
            } catch (WharfException exception) {
                if (attemptCount == MAX_ATTEMPT_COUNT || !isCollected(log, root)) {
                    throw exception;
                }
            }
        }
    }

    private static boolean isCollected(ManifestLog log, LogRoot root) {
        return log.readRoot().mayHaveTrimmed(root.checkpointVersion() + 1);
    }

    private BackupManifest.Database copySnapshot(DatabaseRecord database, ManifestLog log, LogRoot root, LogHead head) {
        long baseVersion = root.checkpointVersion();
        Set<ObjectReference> references = ConcurrentHashMap.newKeySet();
        references.addAll(Checkpoints.listChunks(log, root));
        references.addAll(new HistoryReader(log, tableStorage)
                .readVersion(baseVersion)
                .state()
                .listObjects());
        List<Copy> objects = new ArrayList<>(Transfers.runTransfers(
                LongStream.rangeClosed(baseVersion + 1, head.getVersion())
                        .boxed()
                        .toList(),
                (version, file) -> {
                    String key = log.getEntryKey(version);
                    StoredEntry entry = log.readEntry(version).orElseThrow(() -> createMissingError(key));
                    entry.parseChanges().forEach(changes -> references.addAll(Changes.listObjects(changes)));
                    return storePrivateFile(
                            key, Files.write(file, entry.content().toByteArray()));
                }));
        if (isCollected(log, root)) {
            // A trimmed slot may have been refilled by a former owner.
            throw createMissingError(log.getEntryKey(baseVersion + 1));
        }
        // The counters are read after the head, so that they exceed every value in it.
        List<String> keys = new ArrayList<>(baseVersion == 0 ? List.of() : List.of(root.checkpointKey()));
        store.listAllObjects(log.getCounterPrefix()).forEach(counter -> keys.add(counter.key()));
        objects.addAll(Transfers.runTransfers(keys, (key, file) -> storePrivateFile(key, downloadObject(key, file))));
        objects.addAll(Transfers.runTransfers(references, this::copySharedObject));
        HistoryRetention history = root.history();
        LogRoot copiedRoot = new LogRoot(baseVersion, root.checkpointKey(), baseVersion, baseVersion, false, null)
                .withRetention(history == null ? null : Duration.ofSeconds(history.seconds()));
        return new BackupManifest.Database(
                database.id(),
                database.name(),
                database.preferredGroup(),
                head.getVersion(),
                head.epoch(),
                copiedRoot,
                objects);
    }

    private Copy copySharedObject(ObjectReference reference, Path file) throws IOException {
        Copy object = new Copy(reference.getKey(), reference.getKey(), reference.getSizeBytes(), reference.getCrc32C());
        if (!storedKeys.contains(object.key())) {
            Transfers.verifyFile(downloadObject(object.key(), file), object);
            storeFile(object, file);
            storedKeys.add(object.key());
        }
        return object;
    }

    private Copy storePrivateFile(String key, Path file) throws IOException {
        Copy object = new Copy(key, privatePrefix + key, Files.size(file), Transfers.computeChecksum(file));
        storeFile(object, file);
        return object;
    }

    private void storeFile(Copy object, Path file) throws IOException {
        location.putFile(object.backupKey(), file);
        copiedBytes.addAndGet(object.sizeBytes());
    }

    private Path downloadObject(String key, Path file) {
        if (!store.getFile(key, file)) {
            throw createMissingError(key);
        }
        return file;
    }

    private static WharfException createMissingError(String key) {
        return new WharfException(
                SqlState.SNAPSHOT_TOO_OLD,
                key
                        + " is missing from storage; check the cluster with wharf verify, and raise history_retention if the backup is slower than the writes");
    }
}
