package io.wharf.catalog;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.ObjectStore;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;

/**
 * Names the cluster that a storage holds. Creating and restoring a cluster each draw a new {@code id}.
 *
 * <p>A restored cluster has the database ids and object keys of its original, so it keeps its objects under a prefix of its own. No
 * request of the original or of an abandoned restore can change them, however late it arrives.
 */
public record ClusterIdentity(String id, State state) {
    public static final String KEY = "catalog/cluster";

    /** The prefix of the manifests in a location of backups. */
    public static final String BACKUP_PREFIX = "backups/";

    private static final String RESTORED_PREFIX = "restored/";

    public enum State {
        CREATED,
        RESTORING,
        RESTORED
    }

    /** Returns empty if {@code storage} holds no cluster, or one that only releases without identities have opened. */
    public static Optional<ClusterIdentity> findIdentity(ObjectStore storage) {
        return new JsonObjects(storage).readValue(KEY, ClusterIdentity.class);
    }

    /** Returns whether {@code storage} holds a cluster, or an incomplete restore of one. */
    public static boolean holdsCluster(ObjectStore storage) {
        return storage.getObject(KEY).isPresent()
                || storage.getObject(Catalog.TOPOLOGY_KEY).isPresent();
    }

    /** Stores a new identity unless {@code storage} has one. */
    static void createIfAbsent(ObjectStore storage) {
        if (!holdsCluster(storage)) {
            checkNoBackups(storage);
            if (!storage.listObjects(RESTORED_PREFIX, "", 1).objects().isEmpty()) {
                throw new WharfException(
                        SqlState.DATA_CORRUPTED,
                        "the storage has a cluster's objects under %s, but %s is missing; restore a backup, or use empty storage"
                                .formatted(RESTORED_PREFIX, KEY));
            }
        }
        if (findIdentity(storage).isEmpty()) {
            var _ = storage.putObjectIfAbsent(KEY, JsonObjects.encodeValue(drawIdentity(State.CREATED)));
        }
    }

    /** Claims {@code storage} for a restore. An incomplete restore loses its claim and its objects. */
    public static ClusterIdentity beginRestore(ObjectStore storage) {
        if (storage.getObject(Catalog.TOPOLOGY_KEY).isPresent()) {
            throw createOccupiedError();
        }
        checkNoBackups(storage);
        Optional<ClusterIdentity> previous = findIdentity(storage);
        ClusterIdentity claim = drawIdentity(State.RESTORING);
        updateIdentity(storage, current -> {
            if (current.state != State.RESTORING) {
                throw createOccupiedError();
            }
            return claim;
        });
        previous.ifPresent(abandoned ->
                storage.listAllObjects(abandoned.getKeyPrefix()).forEach(object -> storage.deleteObject(object.key())));
        return claim;
    }

    /** Lets compute nodes open the cluster of this claim, or throws if the claim is lost. */
    public void finishRestore(ObjectStore storage) {
        updateIdentity(storage, current -> {
            if (!current.id.equals(id)) {
                throw new WharfException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the storage was emptied, or claimed by another restore, during this one");
            }
            return new ClusterIdentity(id, State.RESTORED);
        });
    }

    /** Returns the prefix of all keys of the cluster but {@link #KEY}. */
    public String getKeyPrefix() {
        return state == State.CREATED ? "" : RESTORED_PREFIX + id + "/";
    }

    private static ClusterIdentity drawIdentity(State state) {
        return new ClusterIdentity(UUID.randomUUID().toString(), state);
    }

    private static void updateIdentity(ObjectStore storage, UnaryOperator<ClusterIdentity> update) {
        var _ = new JsonObjects(storage)
                .updateValue(KEY, ClusterIdentity.class, new ClusterIdentity("", State.RESTORING), update);
    }

    /** A location at the prefix {@code backups} inside the storage shares no key with the cluster, and is accepted. */
    private static void checkNoBackups(ObjectStore storage) {
        if (storage.listObjects(BACKUP_PREFIX, "", 1).objects().stream()
                .anyMatch(object -> object.key().indexOf('/', BACKUP_PREFIX.length()) < 0)) {
            throw new WharfException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the storage holds backups; choose another storage.s3.key_prefix for the cluster");
        }
    }

    private static WharfException createOccupiedError() {
        return new WharfException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the storage already holds a cluster; restore into new storage, before any compute node starts");
    }
}
