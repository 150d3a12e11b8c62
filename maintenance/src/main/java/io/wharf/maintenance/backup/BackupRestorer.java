package io.wharf.maintenance.backup;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.ClusterIdentity;
import io.wharf.catalog.ClusterStore;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.Lease;
import io.wharf.catalog.Topology;
import io.wharf.commit.log.LogRoot;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.RetentionRegistry;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.DataKeys;
import io.wharf.store.ObjectStore;
import io.wharf.store.ObjectStore.ObjectSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies one backup into empty storage. The result names no node, so it cannot reach the original cluster. */
public final class BackupRestorer {
    private final BackupIndex index;
    private final BackupManifest manifest;

    /** Reads the manifest of the backup {@code name}, or of the newest one if that is null. */
    public BackupRestorer(BackupLocation location, @Nullable String name) throws IOException {
        this(location, name, Set.of());
    }

    /** Restores only the databases with {@code databaseNames}, unless there are none. */
    public BackupRestorer(BackupLocation location, @Nullable String name, Set<String> databaseNames)
            throws IOException {
        this.index = new BackupIndex(location);
        List<String> names = index.listNames();
        if (names.isEmpty() || (name != null && !names.contains(name))) {
            throw new WharfException(
                    SqlState.UNDEFINED_OBJECT,
                    names.isEmpty()
                            ? "the location has no complete backup"
                            : "backup %s does not exist; the location has %s".formatted(name, names));
        }
        BackupManifest whole = index.readManifest(name == null ? names.getLast() : name);
        this.manifest = databaseNames.isEmpty() ? whole : selectDatabases(whole, databaseNames);
    }

    private static BackupManifest selectDatabases(BackupManifest whole, Set<String> databaseNames) {
        List<String> allNames = whole.databases().stream()
                .map(BackupManifest.Database::name)
                .sorted()
                .toList();
        for (String databaseName : databaseNames) {
            if (!allNames.contains(databaseName)) {
                throw new WharfException(
                        SqlState.INVALID_CATALOG_NAME,
                        "backup %s has no database \"%s\"; it has %s".formatted(whole.name(), databaseName, allNames));
            }
        }
        AccessPolicy policy = whole.policy();
        List<BackupManifest.Database> selected = new ArrayList<>();
        for (BackupManifest.Database database : whole.databases()) {
            if (databaseNames.contains(database.name())) {
                selected.add(database);
            } else {
                policy = policy.removeDatabase(database.id());
            }
        }
        return new BackupManifest(whole.name(), policy, selected, whole.clusterId());
    }

    /** Returns the manifest, with only the databases that are restored. */
    public BackupManifest getManifest() {
        return manifest;
    }

    /** Returns a text that is equal for two restorers only if they store the same. */
    public String describeSource() {
        return "%s %s %s"
                .formatted(
                        manifest.clusterId(),
                        manifest.name(),
                        manifest.databases().stream()
                                .map(BackupManifest.Database::id)
                                .toList());
    }

    public void restoreBackup(ObjectStore storage) {
        restoreBackup(storage, UnaryOperator.identity(), UnaryOperator.identity());
    }

    /**
     * No compute node can open {@code storage} until this returns. A call with the same {@link #describeSource source} continues an interrupted one.
     * That one may still be running, so no write replaces an object that a running cluster can change.
     * {@code bucketAttacher} adds the data bucket, if any, to the new cluster's store.
     */
    public void restoreBackup(
            ObjectStore storage, UnaryOperator<ObjectStore> bucketAttacher, UnaryOperator<AccessPolicy> policyUpdate) {
        ClusterIdentity identity = ClusterIdentity.beginRestore(storage, describeSource());
        Stopwatch sinceClaim = Stopwatch.createStarted();
        ObjectStore store = bucketAttacher.apply(new ClusterStore(storage, identity, Ticker.systemTicker()));
        Catalog catalog = new Catalog(store);
        SortedMap<String, DatabaseRecord> records = new TreeMap<>();
        for (BackupManifest.Database database : manifest.databases()) {
            ManifestLog log = new ManifestLog(store, database.id());
            log.updateRoot(root -> root.equals(LogRoot.INITIAL) ? database.root() : root);
            var _ = new RetentionRegistry(log)
                    .updateContent(content -> content.equals(RetentionRegistry.Content.EMPTY)
                            ? new RetentionRegistry.Content(true, Map.of())
                            : content);
            Lease vacantLease = new Lease(database.groupName(), "", 0, database.epoch());
            records.put(
                    database.id(),
                    new DatabaseRecord(database.id(), database.name(), database.groupName(), vacantLease, false));
            Set<ObjectSummary> storedObjects = DataKeys.listPrefixes(database.id()).stream()
                    .flatMap(prefix -> store.listAllObjects(prefix).stream())
                    .collect(Collectors.toSet());
            Stream.concat(
                            Stream.of(database.objects()),
                            database.objectLists().stream().map(index::readObjectList))
                    .forEach(objects -> {
                        identity.checkClaim(storage);
                        copyObjects(store, objects, storedObjects);
                    });
        }
        identity.checkClaim(storage);
        catalog.updateAccessPolicy(
                policy -> policy.equals(AccessPolicy.EMPTY) ? policyUpdate.apply(manifest.policy()) : policy);
        catalog.updateTopology(
                topology -> topology.equals(Topology.EMPTY) ? topology.withDatabases(records) : topology);
        // Until then, a process of a cluster that was deleted from this storage may still acknowledge commits.
        Uninterruptibles.sleepUninterruptibly(ClusterStore.CONFIRMATION_VALIDITY.minus(sinceClaim.elapsed()));
        identity.finishRestore(storage);
    }

    private void copyObjects(ObjectStore store, List<BackupManifest.Copy> objects, Set<ObjectSummary> storedObjects) {
        List<BackupManifest.Copy> missing = objects.stream()
                .filter(object -> !storedObjects.contains(new ObjectSummary(object.key(), object.sizeBytes())))
                .toList();
        Transfers.runTransfers(missing, (object, file) -> {
            Transfers.verifyFile(index.fetchFile(object.backupKey(), file), object);
            if (DataKeys.isDataKey(object.key())) {
                store.putFile(object.key(), file);
            } else {
                var _ = store.putObjectIfAbsent(object.key(), ByteString.copyFrom(Files.readAllBytes(file)));
            }
            return object;
        });
    }
}
