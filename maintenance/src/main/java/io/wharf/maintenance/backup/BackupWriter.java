package io.wharf.maintenance.backup;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.ClusterIdentity;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.JsonObjects;
import io.wharf.catalog.PendingPolicy;
import io.wharf.catalog.Topology;
import io.wharf.commit.log.Checkpoints;
import io.wharf.commit.log.HistoryReader;
import io.wharf.commit.log.HistoryRetention;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.LogRoot;
import io.wharf.commit.log.ManifestLog;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.AccessList;
import io.wharf.maintenance.backup.BackupManifest.Copy;
import io.wharf.maintenance.collection.StorageVerifier;
import io.wharf.store.ObjectStore;
import io.wharf.table.TableStorage;
import io.wharf.table.proto.ObjectReference;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one backup. It only reads the cluster, and pins nothing: if the collector overtakes it, it continues from a newer
 * checkpoint, whose files it mostly has. See journal/backup.md.
 */
public final class BackupWriter {
    private static final int MAX_PASS_COUNT = 3;
    private static final int MAX_ATTEMPT_COUNT = 20;

    private final ObjectStore store;
    private final TableStorage tableStorage;
    private final BackupLocation location;
    private final Set<String> verifiedKeys = ConcurrentHashMap.newKeySet();
    private final AtomicLong copiedBytes = new AtomicLong();

    /** The decision ids in the copied snapshots. */
    private final Set<String> decisionIds = new HashSet<>();

    /** Checkpoints and counters are not shared between backups. */
    private final String privatePrefix = "logs/" + UUID.randomUUID() + "/";

    public BackupWriter(ObjectStore store, TableStorage tableStorage, BackupLocation location) {
        this.store = store;
        this.tableStorage = tableStorage;
        this.location = location;
    }

    /** Copies the roles, and one snapshot of each database that has every commit from before this call. */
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
            policy = copyConsistentCut(catalog, databases);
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
        index.writeManifest(manifest);
        return manifest;
    }

    /** Replaces {@code databases} with their versions of one moment, and returns the policy of that moment. */
    private AccessPolicy copyConsistentCut(Catalog catalog, List<BackupManifest.Database> databases) {
        for (int attemptCount = 1; ; attemptCount++) {
            ClusterCut cut = ClusterCut.readCut(
                    store,
                    catalog,
                    databases.stream()
                            .collect(Collectors.toMap(BackupManifest.Database::id, BackupManifest.Database::version)));
            try {
                Map<String, BackupManifest.Database> copiesById =
                        Maps.uniqueIndex(databases, BackupManifest.Database::id);
                List<BackupManifest.Database> copies = cut.databasesById().values().stream()
                        .flatMap(target ->
                                advanceCopy(copiesById.get(target.record().id()), target).stream())
                        .toList();
                databases.clear();
                databases.addAll(copies);
                return cut.policy();
            } catch (WharfException exception) {
                // The objects of the cut may have been collected.
                if (attemptCount == MAX_PASS_COUNT) {
                    throw exception;
                }
            }
        }
    }

    /** Returns empty if the database was dropped during the cut. {@code copy} is null if it is new. */
    private Optional<BackupManifest.Database> advanceCopy(
            BackupManifest.@Nullable Database copy, ClusterCut.Database target) {
        DatabaseRecord database = target.record();
        if (copy != null && target.version() == copy.version()) {
            return Optional.of(new BackupManifest.Database(
                    copy.id(),
                    copy.name(),
                    database.preferredGroup(),
                    copy.version(),
                    copy.epoch(),
                    copy.root().withRetention(getRetention(target.root())),
                    copy.objects()));
        }
        ManifestLog log = new ManifestLog(store, database.id());
        return Optional.of(new HistoryReader(log, tableStorage).readVersion(target.version()))
                .filter(head -> !head.isDropped())
                .map(head -> copySnapshot(database, log, target.root(), head));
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
        return copiedBytes.get();
    }

    /** Returns empty if the database has been dropped. */
    private Optional<BackupManifest.Database> copyDatabase(DatabaseRecord database) throws IOException {
        ManifestLog log = new ManifestLog(store, database.id());
        for (int attemptCount = 1; ; attemptCount++) {
            LogRoot root = log.readRoot();
            try {
                return Optional.of(StorageVerifier.replayWholeLog(log, tableStorage))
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
        long version = head.getVersion();
        List<Copy> objects = Collections.synchronizedList(new ArrayList<>());
        // The stored checkpoint and the log after it would also hold past versions, with rows that have been erased
        // since.
        String checkpointKey = version == 0
                ? ""
                : Checkpoints.exportCheckpoint(
                        log,
                        head,
                        (key, content) -> objects.add(Transfers.runTransfer(
                                key, (_, file) -> storePrivateFile(key, Files.write(file, content.toByteArray())))));
        // The counters are read after the head, so that they exceed every value in it.
        objects.addAll(Transfers.runTransfers(
                Stream.of(log.getCounterPrefix(), log.getCounterBoundPrefix())
                        .flatMap(prefix -> store.listAllObjects(prefix).stream())
                        .filter(object -> !object.key().endsWith("/"))
                        .toList(),
                this::copyCounter));
        objects.addAll(Transfers.runTransfers(Set.copyOf(head.state().listObjects()), this::copySharedObject));
        Optional.ofNullable(PendingPolicy.findDecisionId(head.state().getCatalog()))
                .ifPresent(decisionIds::add);
        LogRoot copiedRoot =
                new LogRoot(version, checkpointKey, version, version, false, null).withRetention(getRetention(root));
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
        if (!verifiedKeys.contains(object.key())) {
            if (!location.getFile(object.backupKey(), file) || !Transfers.matchesCopy(file, object)) {
                Files.deleteIfExists(file);
                Transfers.verifyFile(downloadObject(object.key(), file), object);
                storeFile(object, file);
            }
            verifiedKeys.add(object.key());
        }
        return object;
    }

    /** Decodes the counter first, since the backup's own checksum would hide its damage. */
    private Copy copyCounter(ObjectStore.ObjectSummary counter, Path file) throws IOException {
        String key = counter.key();
        var _ = JsonObjects.decodeValue(
                key, ByteString.copyFrom(Files.readAllBytes(downloadObject(key, file))), Object.class);
        return storePrivateFile(key, file);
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
