package io.wharf.maintenance.backup;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.ClusterIdentity;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.JsonObjects;
import io.wharf.catalog.PendingPolicy;
import io.wharf.catalog.Topology;
import io.wharf.commit.CounterSnapshot;
import io.wharf.commit.log.Checkpoints;
import io.wharf.commit.log.HistoryReader;
import io.wharf.commit.log.HistoryRetention;
import io.wharf.commit.log.LogFollower;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.LogRoot;
import io.wharf.commit.log.ManifestLog;
import io.wharf.common.ClusterFormat;
import io.wharf.common.FormatFeature;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.AccessList;
import io.wharf.maintenance.backup.BackupManifest.Copy;
import io.wharf.maintenance.collection.BackupPins;
import io.wharf.maintenance.collection.StorageVerifier;
import io.wharf.store.ObjectStore;
import io.wharf.table.TableStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes one backup. It only reads the cluster, unless the collector overtakes it: then it pins a newer snapshot, whose files it
 * mostly has. See journal/backup.md.
 */
public final class BackupWriter {
    private static final int MAX_PASS_COUNT = 3;
    private static final int MAX_ATTEMPT_COUNT = 20;

    /**
     * The limits of one backup.
     *
     * @param sampleBytes how much of the location's files is read again to find damaged ones
     * @param maxListObjectCount the most objects in the manifest, and in each of its lists
     */
    public record Options(long sampleBytes, int maxListObjectCount) {
        public static final Options DEFAULT = new Options(1L << 30, 20_000);
    }

    private record Snapshot(LogHead head, CounterSnapshot counters) {}

    private final ObjectStore store;
    private final TableStorage tableStorage;
    private final BackupLocation location;
    private final SharedCopies sharedCopies;
    private final int maxListObjectCount;
    private final AtomicLong copiedBytes = new AtomicLong();

    /** The decision ids in the copied snapshots. */
    private final Set<String> decisionIds = new HashSet<>();

    /** The counters that were read last, by database prefix. */
    private final Map<String, CounterSnapshot> lastCounters = new HashMap<>();

    /** Checkpoints and counters are not shared between backups. */
    private final String privatePrefix = "logs/" + UUID.randomUUID() + "/";

    public BackupWriter(ObjectStore store, TableStorage tableStorage, BackupLocation location) {
        this(store, tableStorage, location, Options.DEFAULT);
    }

    public BackupWriter(ObjectStore store, TableStorage tableStorage, BackupLocation location, Options options) {
        this.sharedCopies = new SharedCopies(store, location, options.sampleBytes);
        this.maxListObjectCount = options.maxListObjectCount;
        this.store = store;
        this.tableStorage = tableStorage;
        this.location = location;
    }

    /** Copies the roles, and one snapshot of each database that has every commit from before this call. The result lists all objects itself. */
    public BackupManifest writeBackup() throws IOException {
        Catalog catalog = new Catalog(store);
        Optional<ClusterIdentity> identity = ClusterIdentity.findIdentity(store);
        BackupIndex index = new BackupIndex(location);
        Topology topology = catalog.readTopology();
        index.checkCluster(identity, topology);
        String name = index.reserveName();
        AccessPolicy policy = catalog.readAccessPolicy();
        AccessPolicy earlierPolicy;
        List<BackupManifest.Database> databases = new ArrayList<>();
        int passCount = 0;
        // The snapshots refer to the policy's roles, so they are taken again if it has changed meanwhile.
        do {
            earlierPolicy = policy;
            databases.clear();
            for (DatabaseRecord database : catalog.readTopology().getLiveDatabases()) {
                copyDatabase(database).ifPresent(databases::add);
            }
            // DROP DATABASE changes the topology first, so an unchanged policy has the access list of each live
            // database.
            Set<String> liveIds = catalog.readTopology().getLiveDatabases().stream()
                    .map(DatabaseRecord::id)
                    .collect(Collectors.toSet());
            databases.removeIf(database -> !liveIds.contains(database.id()));
            policy = catalog.readAccessPolicy();
        } while (!policy.equals(earlierPolicy) && ++passCount < MAX_PASS_COUNT);
        if (!policy.equals(earlierPolicy)) {
            try (ResetCheck resets = new ResetCheck(store)) {
                policy = copyConsistentCut(catalog, databases, resets);
            }
        }
        PendingPolicy pending = policy.pendingPolicy();
        if (pending != null && decisionIds.contains(pending.id())) {
            policy = pending.applyToPolicy(policy);
        }
        BackupManifest manifest = new BackupManifest(
                name,
                addMigratedLists(
                        policy,
                        earlierPolicy,
                        databases.stream().map(BackupManifest.Database::id).collect(Collectors.toSet())),
                databases,
                identity.map(ClusterIdentity::id).orElse(null));
        index.checkCluster(identity, topology);
        // The version never decreases, so it covers the features of all snapshots.
        ClusterFormat format = new ClusterFormat(catalog.readTopology().formatVersion());
        boolean needsLists = databases.stream()
                        .mapToLong(database -> database.objects().size())
                        .sum()
                > maxListObjectCount;
        index.writeManifest(
                needsLists && format.allowsFeature(FormatFeature.BACKUP_OBJECT_LISTS)
                        ? new BackupManifest(
                                name,
                                manifest.policy(),
                                databases.stream().map(this::storeObjectLists).toList(),
                                manifest.clusterId())
                        : manifest,
                format.getVersion());
        return manifest;
    }

    private BackupManifest.Database storeObjectLists(BackupManifest.Database database) {
        return database.withObjects(
                List.of(),
                Transfers.runTransfers(
                        Lists.partition(database.objects(), maxListObjectCount),
                        (objects, file) -> storePrivateObject(
                                "objects/" + UUID.randomUUID() + ".json",
                                JsonObjects.encodeValue(new BackupManifest.ObjectList(objects)),
                                file)));
    }

    /** Replaces {@code databases} with their versions of one moment, and returns the policy of that moment. */
    private AccessPolicy copyConsistentCut(
            Catalog catalog, List<BackupManifest.Database> databases, ResetCheck resets) {
        Map<String, BackupManifest.Database> copiesById = Maps.uniqueIndex(databases, BackupManifest.Database::id);
        Map<String, Long> copiedVersions = Maps.transformValues(copiesById, BackupManifest.Database::version);
        int failureCount = 0;
        while (true) {
            ClusterCut cut = ClusterCut.readCut(store, catalog, copiedVersions);
            Map<String, Long> changedVersions = Map.copyOf(Maps.filterEntries(
                    Maps.transformValues(cut.databasesById(), ClusterCut.Database::version),
                    entry -> !entry.getValue().equals(copiedVersions.get(entry.getKey()))));
            try (BackupPins pins = new BackupPins(store)) {
                pins.setVersions(failureCount > 0 ? changedVersions : Map.of());
                Map<String, CounterSnapshot> earlierCounters = Map.copyOf(lastCounters);
                List<ResetCheck.Reads> reads = new ArrayList<>();
                for (String id : changedVersions.keySet()) {
                    ManifestLog log = new ManifestLog(store, id);
                    reads.add(new ResetCheck.Reads(
                            earlierCounters.getOrDefault(log.getDatabasePrefix(), CounterSnapshot.EMPTY),
                            readCounters(log)));
                }
                if (!resets.acceptPass(reads)) {
                    continue;
                }
                // No pin keeps the log, so all versions are read before the first is copied.
                Map<String, Snapshot> snapshots = Maps.toMap(changedVersions.keySet(), id -> {
                    ManifestLog log = new ManifestLog(store, id);
                    return createSnapshot(
                            log,
                            new HistoryReader(log, tableStorage)
                                    .readVersion(Objects.requireNonNull(changedVersions.get(id))),
                            earlierCounters.getOrDefault(log.getDatabasePrefix(), CounterSnapshot.EMPTY));
                });
                List<BackupManifest.Database> copies = cut.databasesById().entrySet().stream()
                        .flatMap(
                                target -> advanceCopy(
                                        copiesById.get(target.getKey()),
                                        target.getValue(),
                                        snapshots.get(target.getKey()))
                                        .stream())
                        .toList();
                databases.clear();
                databases.addAll(copies);
                return cut.policy();
            } catch (WharfException exception) {
                // The objects of the cut may have been collected.
                if (++failureCount == MAX_PASS_COUNT) {
                    throw exception;
                }
            }
        }
    }

    /** Returns empty if the database was dropped during the cut. {@code copy} is null if it is new, and {@code snapshot} if it is unchanged. */
    private Optional<BackupManifest.Database> advanceCopy(
            BackupManifest.@Nullable Database copy, ClusterCut.Database target, @Nullable Snapshot snapshot) {
        DatabaseRecord database = target.record();
        if (snapshot != null) {
            return copySnapshot(database, target.root(), snapshot);
        }
        return Optional.of(new BackupManifest.Database(
                Objects.requireNonNull(copy).id(),
                copy.name(),
                database.preferredGroup(),
                copy.version(),
                copy.epoch(),
                copy.root().withRetention(getRetention(target.root())),
                copy.objects(),
                copy.objectLists()));
    }

    private static @Nullable Duration getRetention(LogRoot root) {
        HistoryRetention history = root.history();
        return history == null ? null : history.getDuration();
    }

    /** Adds the access lists that have moved from the policy to a database's log, perhaps after its snapshot. The log's take precedence. */
    private static AccessPolicy addMigratedLists(
            AccessPolicy policy, AccessPolicy earlierPolicy, Set<String> databaseIds) {
        Map<String, AccessList> lists = new TreeMap<>(policy.accessLists());
        earlierPolicy.accessLists().forEach((key, list) -> {
            if (!lists.containsKey(key) && databaseIds.stream().anyMatch(key::contains)) {
                lists.put(key, list);
            }
        });
        return policy.withAccessLists(lists);
    }

    public long getCopiedBytes() {
        return copiedBytes.get() + sharedCopies.getCopiedBytes();
    }

    /** Returns empty if the database has been dropped. */
    private Optional<BackupManifest.Database> copyDatabase(DatabaseRecord database) throws IOException {
        ManifestLog log = new ManifestLog(store, database.id());
        for (int attemptCount = 1; ; attemptCount++) {
            LogRoot root = log.readRoot();
            try (BackupPins pins = new BackupPins(store)) {
                Snapshot snapshot = readSnapshot(log);
                pins.setVersions(
                        attemptCount > 1 ? Map.of(database.id(), snapshot.head().getVersion()) : Map.of());
                return copySnapshot(database, root, snapshot);
            } catch (WharfException exception) {
                if (attemptCount == MAX_ATTEMPT_COUNT || !isCollected(log, root, exception)) {
                    throw exception;
                }
            }
        }
    }

    private static boolean isCollected(ManifestLog log, LogRoot root, WharfException failure) {
        // A position can be older than the checkpoint.
        long oldestVersion =
                failure.getSqlState() == SqlState.SNAPSHOT_TOO_OLD ? root.floorVersion() : root.checkpointVersion();
        return log.readRoot().mayHaveTrimmed(oldestVersion + 1);
    }

    /** Returns the newest head, and counters that exceed every value in it. It repeats the read if a {@code setval} may have followed the head. */
    private Snapshot readSnapshot(ManifestLog log) {
        LogFollower follower = new LogFollower(log, tableStorage);
        LogHead head = StorageVerifier.replayWholeLog(follower);
        CounterSnapshot earlier = CounterSnapshot.EMPTY;
        try (ResetCheck resets = new ResetCheck(store)) {
            while (true) {
                CounterSnapshot counters = readCounters(log);
                if (resets.acceptPass(List.of(new ResetCheck.Reads(earlier, counters)))) {
                    return createSnapshot(log, head, earlier);
                }
                follower.readToEnd();
                head = follower.getHead();
                earlier = counters;
            }
        }
    }

    private CounterSnapshot readCounters(ManifestLog log) {
        CounterSnapshot counters = CounterSnapshot.readSnapshot(log);
        lastCounters.put(log.getDatabasePrefix(), counters);
        return counters;
    }

    /** {@code head} was current at some time between the read of {@code earlierCounters} and the last {@link #readCounters}. */
    private Snapshot createSnapshot(ManifestLog log, LogHead head, CounterSnapshot earlierCounters) {
        return new Snapshot(
                head,
                Objects.requireNonNull(lastCounters.get(log.getDatabasePrefix()))
                        .revertBackwardResets(earlierCounters, log, head.state()));
    }

    /** Returns empty if the database has been dropped. */
    private Optional<BackupManifest.Database> copySnapshot(DatabaseRecord database, LogRoot root, Snapshot snapshot) {
        LogHead head = snapshot.head();
        if (head.isDropped()) {
            return Optional.empty();
        }
        long version = head.getVersion();
        PositionExport positions = new PositionExport(new ManifestLog(store, database.id()), head.state());
        // Only the files can be collected, and the newest mostly are first. A later attempt reuses them, but nothing
        // else.
        List<Copy> files = positions.listSharedObjects().stream()
                .distinct()
                .sorted(Comparator.comparingLong(
                        object -> -ManifestLog.findKeyVersion(object.getKey()).orElse(0)))
                .map(object -> new Copy(object.getKey(), object.getKey(), object.getSizeBytes(), object.getCrc32C()))
                .toList();
        sharedCopies.copyObjects(new ManifestLog(store, database.id()).getDatabasePrefix(), files);
        List<Copy> objects = Collections.synchronizedList(new ArrayList<>(files));
        BiConsumer<String, ByteString> privateSink = (key, content) ->
                objects.add(Transfers.runTransfer(key, (_, file) -> storePrivateObject(key, content, file)));
        // The stored checkpoint and the log after it would also hold past versions, with rows that have been erased
        // since.
        String checkpointKey = version == 0
                ? ""
                : Checkpoints.exportCheckpoint(
                        new ManifestLog(store, database.id()),
                        head.withState(positions.exportImages(privateSink)),
                        privateSink);
        objects.addAll(Transfers.runTransfers(
                snapshot.counters().getContentsByKey().entrySet(),
                (counter, file) -> storePrivateObject(counter.getKey(), counter.getValue(), file)));
        Optional.ofNullable(PendingPolicy.findDecisionId(head.state().getCatalog()))
                .ifPresent(decisionIds::add);
        LogRoot copiedRoot =
                new LogRoot(version, checkpointKey, version, version, false, null).withRetention(getRetention(root));
        return Optional.of(new BackupManifest.Database(
                database.id(),
                database.name(),
                database.preferredGroup(),
                head.getVersion(),
                head.epoch(),
                copiedRoot,
                objects,
                List.of()));
    }

    private Copy storePrivateObject(String key, ByteString content, Path file) throws IOException {
        Files.write(file, content.toByteArray());
        Copy object = new Copy(key, privatePrefix + key, Files.size(file), Transfers.computeChecksum(file));
        location.putFile(object.backupKey(), file);
        copiedBytes.addAndGet(object.sizeBytes());
        return object;
    }
}
