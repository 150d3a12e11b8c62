package io.wharf.maintenance.collection;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.JsonObjects;
import io.wharf.catalog.Topology;
import io.wharf.commit.Counters;
import io.wharf.commit.log.Checkpoints;
import io.wharf.commit.log.HistoryReader;
import io.wharf.commit.log.IcebergRegistry;
import io.wharf.commit.log.LogFollower;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.LogRoot;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.RetentionRegistry;
import io.wharf.commit.log.StoredEntry;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.TableDefinition;
import io.wharf.store.DataKeys;
import io.wharf.store.ObjectStore;
import io.wharf.store.ObjectStore.ObjectSummary;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.Segment;
import io.wharf.table.TableStorage;
import io.wharf.table.cache.SlotVerifier;
import io.wharf.table.checkpoint.TableImages;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.StoredFile;
import io.wharf.table.write.Changes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Checks that everything which the databases need is in storage and matches its checksum: the catalog, the counters, the
 * checkpoints and the log from the floor on, the objects that those entries add, and the objects of the oldest and the newest state. It only reads, needs no compute
 * node, and may run beside writers and the garbage collector.
 */
public final class StorageVerifier {
    private static final int READ_BATCH_SIZE = 32;
    private static final int MAX_CONCURRENT_DOWNLOAD_COUNT = 32;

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
        return verifyCluster(true);
    }

    /** Like {@link #verifyCluster()}, but it compares the data objects only with a listing of their keys and sizes. */
    public Report verifyListing() {
        return verifyCluster(false);
    }

    private Report verifyCluster(boolean readsContent) {
        long objectCount = 0;
        long byteCount = 0;
        List<String> problems = new ArrayList<>();
        Catalog catalog = new Catalog(store);
        Topology topology = catalog.readTopology();
        checkReadable(catalog::readAccessPolicy, problems);
        for (String nodeId : topology.nodes().keySet()) {
            checkReadable(() -> catalog.findPins(nodeId), problems);
            checkReadable(() -> catalog.findHeartbeat(nodeId), problems);
        }
        for (DatabaseRecord database : topology.getLiveDatabases()) {
            String prefix = "database \"%s\": ".formatted(database.name());
            ManifestLog log = new ManifestLog(store, database.id());
            for (String key : listJsonKeys(log)) {
                checkReadable(() -> new JsonObjects(store).readValue(key, Object.class), problems);
            }
            checkReadable(new IcebergRegistry(log)::listProtectedKeys, problems);
            checkReadable(new RetentionRegistry(log)::readContent, problems);
            for (long counterId : new Counters(log).listDeletedIds()) {
                problems.add(prefix
                        + "%s is missing; the next insert that uses the counter restores it from %s, which can be deleted if no table does"
                                .formatted(
                                        log.getCounterPrefix() + counterId, log.getCounterBoundPrefix() + counterId));
            }
            try {
                Collection<ObjectReference> objects = listNeededObjects(log).values();
                objectCount += objects.size();
                byteCount += objects.stream()
                        .mapToLong(ObjectReference::getSizeBytes)
                        .sum();
                Map<String, String> faultsByKey = findFaults(
                        readsContent ? objects : selectUnlistedObjects(database, objects),
                        ObjectReference::getKey,
                        this::findFault,
                        MAX_CONCURRENT_DOWNLOAD_COUNT);
                if (readsContent) {
                    faultsByKey.putAll(findSlotFaults(log, faultsByKey.keySet()));
                }
                if (!faultsByKey.isEmpty()) {
                    // An object that has become garbage in the meantime may rightly be gone.
                    faultsByKey.keySet().retainAll(listNeededObjects(log).keySet());
                }
                faultsByKey.forEach((key, fault) -> problems.add(prefix + key + " " + fault));
            } catch (WharfException e) {
                problems.add(prefix + e.getMessage());
            } catch (StoreUnavailableException e) {
                problems.add(prefix + "its log " + describeUnreadableObject(e));
            }
        }
        return new Report(objectCount, byteCount, problems);
    }

    /**
     * Returns the head of {@code log}, after a replay that verifies its checksums and hash chain. Throws XX001 if an entry or checkpoint
     * lies behind a gap, at which the replay stops as if the log ended.
     */
    public static LogHead replayWholeLog(ManifestLog log, TableStorage tableStorage) {
        return replayWholeLog(new LogFollower(log, tableStorage));
    }

    /** Like {@link #replayWholeLog(ManifestLog, TableStorage)}, for a caller that continues to use the new {@code follower}. */
    public static LogHead replayWholeLog(LogFollower follower) {
        ManifestLog log = follower.getLog();
        String firstVersion = ManifestLog.formatVersion(log.readRoot().checkpointVersion());
        long lastListedVersion = Stream.of(log.getEntryPrefix(), log.getCheckpointPrefix())
                .flatMap(prefix -> log.getStore().listAllObjects(prefix, prefix + firstVersion).stream())
                .mapToLong(object -> ManifestLog.findKeyVersion(object.key()).orElse(0))
                .max()
                .orElse(0);
        follower.readToEnd();
        LogHead head = follower.getHead();
        if (!head.isDropped() && head.getVersion() < lastListedVersion) {
            throw new WharfException(SqlState.DATA_CORRUPTED, log.getEntryKey(head.getVersion() + 1) + " is missing");
        }
        return head;
    }

    private List<ObjectReference> selectUnlistedObjects(DatabaseRecord database, Collection<ObjectReference> objects) {
        Set<ObjectSummary> listed = DataKeys.listPrefixes(database.id()).stream()
                .flatMap(prefix -> store.listAllObjects(prefix).stream())
                .collect(Collectors.toSet());
        return objects.stream()
                .filter(object -> !listed.contains(new ObjectSummary(object.getKey(), object.getSizeBytes())))
                .toList();
    }

    private static <T> Map<String, String> findFaults(
            Collection<T> items, Function<T, String> getKey, Function<T, Optional<String>> findFault, int concurrency) {
        return items.stream()
                .gather(Gatherers.mapConcurrent(
                        concurrency, item -> findFault.apply(item).map(fault -> Map.entry(getKey.apply(item), fault))))
                .flatMap(Optional::stream)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (first, _) -> first, TreeMap::new));
    }

    /** Compares the slots and the columns of the newest state's intact files. */
    private Map<String, String> findSlotFaults(ManifestLog log, Set<String> damagedKeys) {
        DatabaseState state = replayWholeLog(log, tableStorage).state();
        List<StoredFile> files = state.getCatalog().getRelations().stream()
                .filter(TableDefinition.class::isInstance)
                .flatMap(table -> state.getTable(table.id()).getSegments().stream())
                .map(Segment::data)
                .filter(StoredFile.class::isInstance)
                .map(StoredFile.class::cast)
                .filter(file -> !damagedKeys.contains(file.getObjectKey()))
                .toList();
        return findFaults(
                files,
                StoredFile::getObjectKey,
                StorageVerifier::findSlotFault,
                tableStorage.getOptions().workerThreadCount());
    }

    private static Optional<String> findSlotFault(StoredFile file) {
        try {
            return SlotVerifier.findDifference(file);
        } catch (WharfException e) {
            return Optional.of("has slots that cannot be read: " + e.getMessage());
        }
    }

    private static void checkReadable(Supplier<Object> reader, List<String> problems) {
        try {
            var _ = reader.get();
        } catch (WharfException e) {
            problems.add(String.valueOf(e.getMessage()));
        }
    }

    private List<String> listJsonKeys(ManifestLog log) {
        List<String> keys = new ArrayList<>(List.of(log.getTakeoverKey(), log.getLockTableKey()));
        for (String prefix : List.of(log.getCounterPrefix(), log.getCounterBoundPrefix(), log.getOutcomePrefix())) {
            store.listAllObjects(prefix).forEach(object -> keys.add(object.key()));
        }
        // Some S3 tools create an empty object for each directory.
        return keys.stream().filter(key -> !key.endsWith("/")).toList();
    }

    /** Returns the needed objects by key. */
    private Map<String, ObjectReference> listNeededObjects(ManifestLog log) {
        LogHead head = replayWholeLog(log, tableStorage);
        if (head.isDropped()) {
            return Map.of();
        }
        LogRoot root = log.readRoot();
        List<ObjectReference> objects = new ArrayList<>(Checkpoints.listChunks(log, root));
        objects.addAll(TableImages.listAllObjects(head.state()));
        checkNamedCheckpoints(log, root);
        objects.addAll(listFloorObjects(log));
        objects.addAll(listLoggedObjects(log, root.floorVersion(), head.getVersion()));
        for (String key : new HistoryReader(log, tableStorage)
                .listCheckpointKeys(root.floorVersion(), root.checkpointVersion())) {
            // An older chunk belongs to the floor's checkpoint too, or only to one that the root never named.
            Checkpoints.listChunks(log, key).stream()
                    .filter(chunk -> ManifestLog.findKeyVersion(chunk.getKey()).orElse(0) > root.floorVersion())
                    .forEach(objects::add);
        }
        return objects.stream()
                .collect(Collectors.toMap(ObjectReference::getKey, object -> object, (first, second) -> first));
    }

    /** Throws XX001 if the checkpoint at the floor is missing, or one that the history retention will make the floor. */
    private void checkNamedCheckpoints(ManifestLog log, LogRoot root) {
        List<String> keys =
                new HistoryReader(log, tableStorage).listCheckpointKeys(root.floorVersion(), root.checkpointVersion());
        Set<Long> versions = new TreeSet<>();
        // Only a release without commit times left a floor between checkpoints, and the next checkpoint is then its
        // own.
        if (root.floorVersion() > 0
                && !keys.isEmpty()
                && Checkpoints.findCommitTime(log, keys.getLast()).isPresent()) {
            versions.add(root.floorVersion());
        }
        if (root.history() != null) {
            root.history().samples().forEach(sample -> versions.add(sample.version()));
        }
        keys.forEach(key -> ManifestLog.findKeyVersion(key).ifPresent(versions::remove));
        for (long version : versions) {
            if (!log.readRoot().mayHaveTrimmed(version + 1)) {
                throw new WharfException(
                        SqlState.DATA_CORRUPTED,
                        "the checkpoint %s%s-* is missing, so the versions from %d up to the next checkpoint may be unreadable"
                                .formatted(log.getCheckpointPrefix(), ManifestLog.formatVersion(version), version));
            }
        }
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
                        : TableImages.listAllObjects(
                                history.readVersion(floorVersion).state());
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

    /** The store reports an object without a readable copy like an outage, so this throws unless storage serves other objects. */
    private String describeUnreadableObject(StoreUnavailableException failure) {
        var _ = new Catalog(store).readTopology();
        return "cannot be read: " + failure.getMessage();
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
            } catch (StoreUnavailableException e) {
                return Optional.of(describeUnreadableObject(e));
            } finally {
                MoreFiles.deleteRecursively(directory);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
