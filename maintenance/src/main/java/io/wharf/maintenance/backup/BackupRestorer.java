package io.wharf.maintenance.backup;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.ClusterIdentity;
import io.wharf.catalog.ClusterStore;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.Lease;
import io.wharf.commit.log.ManifestLog;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Copies one backup into empty storage. The result names no node, so it cannot reach the original cluster. */
public final class BackupRestorer {
    private final BackupIndex index;
    private final BackupManifest manifest;

    /** Reads the manifest of the backup {@code name}, or of the newest one if that is null. */
    public BackupRestorer(BackupLocation location, @Nullable String name) throws IOException {
        this.index = new BackupIndex(location);
        List<String> names = index.listNames();
        if (names.isEmpty() || (name != null && !names.contains(name))) {
            throw new WharfException(
                    SqlState.UNDEFINED_OBJECT,
                    names.isEmpty()
                            ? "the location has no complete backup"
                            : "backup %s does not exist; the location has %s".formatted(name, names));
        }
        this.manifest = index.readManifest(name == null ? names.getLast() : name);
    }

    public BackupManifest getManifest() {
        return manifest;
    }

    public void restoreBackup(ObjectStore storage) {
        restoreBackup(storage, UnaryOperator.identity(), UnaryOperator.identity());
    }

    /**
     * No compute node can open {@code storage} until this returns, and an interrupted call can be repeated.
     * {@code bucketAttacher} adds the data bucket, if any, to the new cluster's store.
     */
    public void restoreBackup(
            ObjectStore storage, UnaryOperator<ObjectStore> bucketAttacher, UnaryOperator<AccessPolicy> policyUpdate) {
        ClusterIdentity identity = ClusterIdentity.beginRestore(storage);
        Stopwatch sinceClaim = Stopwatch.createStarted();
        ObjectStore store = bucketAttacher.apply(new ClusterStore(storage, identity, Ticker.systemTicker()));
        Catalog catalog = new Catalog(store);
        SortedMap<String, DatabaseRecord> records = new TreeMap<>();
        for (BackupManifest.Database database : manifest.databases()) {
            ManifestLog log = new ManifestLog(store, database.id());
            log.updateRoot(_ -> database.root());
            Lease vacantLease = new Lease(database.groupName(), "", 0, database.epoch());
            records.put(
                    database.id(),
                    new DatabaseRecord(database.id(), database.name(), database.groupName(), vacantLease, false));
        }
        Transfers.runTransfers(manifest.listObjects(), (object, file) -> {
            Transfers.verifyFile(index.fetchFile(object.backupKey(), file), object);
            store.putFile(object.key(), file);
            return object;
        });
        catalog.updateAccessPolicy(_ -> policyUpdate.apply(manifest.policy()));
        catalog.updateTopology(topology -> topology.withDatabases(records));
        // Until then, a process of a cluster that was deleted from this storage may still acknowledge commits.
        Uninterruptibles.sleepUninterruptibly(ClusterStore.CONFIRMATION_VALIDITY.minus(sinceClaim.elapsed()));
        identity.finishRestore(storage);
    }
}
