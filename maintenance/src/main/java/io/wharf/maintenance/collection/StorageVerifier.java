package io.wharf.maintenance.collection;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.commit.log.Checkpoints;
import io.wharf.commit.log.HistoryReader;
import io.wharf.commit.log.LogFollower;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.LogRoot;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.StoredEntry;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.ObjectStore;
import io.wharf.table.Changes;
import io.wharf.table.TableStorage;
import io.wharf.table.proto.ObjectReference;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Checks that everything which the databases need is in storage and matches its checksum: the checkpoint, the log above
 * the floor, the objects that those entries add, and the objects of the oldest and the newest state. It only reads, needs no compute
 * node, and may run beside writers and the garbage collector.
 */
public final class StorageVerifier {
    private static final int READ_BATCH_SIZE = 32;

    /** How much was verified, and a message for each fault. */
    public record Report(long objectCount, long byteCount, List<String> problems) {}

    private final ObjectStore store;
    private final TableStorage tableStorage;

    public StorageVerifier(ObjectStore store, TableStorage tableStorage) {
        this.store = store;
        this.tableStorage = tableStorage;
    }

    /** Verifies every database that is not dropped. Throws {@link StoreUnavailableException} if storage is. */
    public Report verifyCluster() {
        long objectCount = 0;
        long byteCount = 0;
        List<String> problems = new ArrayList<>();
        for (DatabaseRecord database : new Catalog(store).readTopology().getLiveDatabases()) {
            String prefix = "database \"%s\": ".formatted(database.name());
            ManifestLog log = new ManifestLog(store, database.id());
            try {
                Map<String, String> faultsByKey = new TreeMap<>();
                for (ObjectReference object : listNeededObjects(log).values()) {
                    objectCount++;
                    byteCount += object.getSizeBytes();
                    findFault(object).ifPresent(fault -> faultsByKey.put(object.getKey(), fault));
                }
                if (!faultsByKey.isEmpty()) {
                    // An object that has become garbage in the meantime may rightly be gone.
                    faultsByKey.keySet().retainAll(listNeededObjects(log).keySet());
                }
                faultsByKey.forEach((key, fault) -> problems.add(prefix + key + " " + fault));
            } catch (WharfException e) {
                problems.add(prefix + e.getMessage());
            }
        }
        return new Report(objectCount, byteCount, problems);
    }

    /** Replays the log, which verifies its checksums and hash chain, and returns the needed objects by key. */
    private Map<String, ObjectReference> listNeededObjects(ManifestLog log) {
        // Listing first finds an entry behind a gap, at which the replay would stop as if the log ended.
        long lastListedVersion = store.listAllObjects(log.getEntryPrefix()).stream()
                .mapToLong(object -> ManifestLog.findKeyVersion(object.key()).orElse(0))
                .max()
                .orElse(0);
        LogFollower follower = new LogFollower(log, tableStorage);
        follower.readToEnd();
        LogHead head = follower.getHead();
        if (head.isDropped()) {
            return Map.of();
        }
        LogRoot root = log.readRoot();
        List<ObjectReference> objects = new ArrayList<>(Checkpoints.listChunks(log, root));
        objects.addAll(head.state().listObjects());
        objects.addAll(listFloorObjects(log));
        objects.addAll(listLoggedObjects(log, root.floorVersion(), Math.max(head.getVersion(), lastListedVersion)));
        return objects.stream()
                .collect(Collectors.toMap(ObjectReference::getKey, object -> object, (first, second) -> first));
    }

    /** With the objects that later entries add, the files at the floor are those of every past version. */
    private List<ObjectReference> listFloorObjects(ManifestLog log) {
        HistoryReader history = new HistoryReader(log, tableStorage);
        while (true) {
            long floorVersion = log.readRoot().floorVersion();
            try {
                // An earlier release may have left a floor that has no checkpoint.
                return history.listCheckpointKeys(floorVersion, floorVersion).isEmpty()
                        ? List.of()
                        : history.readVersion(floorVersion).state().listObjects();
            } catch (WharfException e) {
                if (log.readRoot().floorVersion() == floorVersion) {
                    throw new WharfException(
                            SqlState.DATA_CORRUPTED,
                            "the checkpoint at the floor, version %d, cannot be read".formatted(floorVersion),
                            e);
                }
            }
        }
    }

    private static List<ObjectReference> listLoggedObjects(ManifestLog log, long floorVersion, long lastVersion) {
        List<ObjectReference> objects = new ArrayList<>();
        long version = floorVersion;
        while (version < lastVersion) {
            List<StoredEntry> entries =
                    log.readEntries(version + 1, (int) Math.min(READ_BATCH_SIZE, lastVersion - version));
            entries.forEach(
                    entry -> entry.parseChanges().forEach(changes -> objects.addAll(Changes.listObjects(changes))));
            if (entries.isEmpty()) {
                long newFloorVersion = log.readRoot().floorVersion();
                if (newFloorVersion <= version) {
                    throw new WharfException(SqlState.DATA_CORRUPTED, log.getEntryKey(version + 1) + " is missing");
                }
                version = newFloorVersion;
            }
            version += entries.size();
        }
        return objects;
    }

    private Optional<String> findFault(ObjectReference object) {
        try {
            Path directory = Files.createTempDirectory("wharf-verify");
            Path file = directory.resolve("object");
            try {
                if (!store.getFile(object.getKey(), file)) {
                    return Optional.of("is missing");
                }
                boolean matches = Files.size(file) == object.getSizeBytes()
                        && MoreFiles.asByteSource(file).hash(Hashing.crc32c()).asInt() == object.getCrc32C();
                return matches ? Optional.empty() : Optional.of("does not match its size and checksum");
            } finally {
                MoreFiles.deleteRecursively(directory);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
