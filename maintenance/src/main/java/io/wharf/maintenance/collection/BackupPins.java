package io.wharf.maintenance.collection;

import com.google.common.collect.Maps;
import io.wharf.catalog.JsonObjects;
import io.wharf.catalog.NodePins;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The pins of one running backup, which expire like those of a node. A backup detects a collected file by itself, so a pin that is
 * lost or ignored only costs it an attempt. Thread-safe.
 */
public final class BackupPins implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BackupPins.class);
    private static final String KEY = "catalog/backup-pins";
    private static final Duration RENEWAL_INTERVAL = GarbageCollector.PIN_TIMEOUT.dividedBy(10);

    private record StoredPins(Map<String, NodePins> pinsByBackupId) {
        static final StoredPins EMPTY = new StoredPins(Map.of());
    }

    private final ObjectStore store;
    private final String backupId = UUID.randomUUID().toString();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("backup-pins").daemon().factory());

    // Guarded by this.
    private Map<String, Long> versionsByDatabaseId = Map.of();
    private long sequence;

    public BackupPins(ObjectStore store) {
        this.store = store;
        var _ = timer.scheduleWithFixedDelay(
                this::renewPins, RENEWAL_INTERVAL.toSeconds(), RENEWAL_INTERVAL.toSeconds(), TimeUnit.SECONDS);
    }

    /** Replaces the pinned versions. It writes nothing if they are unchanged. */
    public synchronized void setVersions(Map<String, Long> newVersionsByDatabaseId) {
        if (!versionsByDatabaseId.equals(newVersionsByDatabaseId)) {
            versionsByDatabaseId = Map.copyOf(newVersionsByDatabaseId);
            storePins();
        }
    }

    private synchronized void renewPins() {
        if (!versionsByDatabaseId.isEmpty()) {
            storePins();
        }
    }

    private void storePins() {
        NodePins pins = new NodePins(
                ++sequence,
                Map.copyOf(Maps.transformValues(
                        versionsByDatabaseId, version -> new NodePins.DatabasePins(Long.MAX_VALUE, List.of(version)))));
        try {
            replacePins(store, backupId, versionsByDatabaseId.isEmpty() ? null : pins);
        } catch (StoreUnavailableException | WharfException exception) {
            LOG.warn("cannot update the pins of the backup: {}", exception.getMessage());
        }
    }

    @Override
    public void close() {
        timer.shutdown();
        setVersions(Map.of());
    }

    /** Returns the pins of all backups by their ids. It deletes a damaged object, which the next renewals replace. */
    static Map<String, NodePins> readPins(ObjectStore store) {
        try {
            return new JsonObjects(store)
                    .readValueConfirmingDamage(KEY, StoredPins.class)
                    .orElse(StoredPins.EMPTY)
                    .pinsByBackupId();
        } catch (WharfException exception) {
            if (exception.getSqlState() != SqlState.DATA_CORRUPTED) {
                throw exception;
            }
            store.deleteObject(KEY);
            return Map.of();
        }
    }

    /** Removes the entry of {@code backupId} if {@code pins} is null. */
    static void replacePins(ObjectStore store, String backupId, @Nullable NodePins pins) {
        var _ = new JsonObjects(store).updateValue(KEY, StoredPins.class, StoredPins.EMPTY, stored -> {
            Map<String, NodePins> pinsByBackupId = new HashMap<>(stored.pinsByBackupId());
            pinsByBackupId.compute(backupId, (_, _) -> pins);
            return new StoredPins(pinsByBackupId);
        });
    }
}
