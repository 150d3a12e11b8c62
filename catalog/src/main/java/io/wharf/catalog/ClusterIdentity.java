package io.wharf.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.ObjectStore;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Names the cluster that a storage holds. Creating and restoring a cluster each draw a new {@code id}.
 *
 * <p>A restored cluster has the database ids and object keys of its original, so it keeps its objects under a prefix of its own. No
 * request of the original or of an abandoned restore can change them, however late it arrives.
 *
 * @param restoreSource identifies what is being restored. It is present only until the restore is finished
 */
public record ClusterIdentity(
        String id,
        State state,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String restoreSource) {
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
            var _ = storage.putObjectIfAbsent(KEY, JsonObjects.encodeValue(drawIdentity(State.CREATED, null)));
        }
    }

    /** Claims {@code storage} for a restore. An incomplete one shares its claim if it has the same {@code source}, and otherwise loses it and its objects. */
    public static ClusterIdentity beginRestore(ObjectStore storage, String source) {
        if (storage.getObject(Catalog.TOPOLOGY_KEY).isPresent()) {
            throw createOccupiedError();
        }
        checkNoBackups(storage);
        Optional<ClusterIdentity> previous = findIdentity(storage);
        if (previous.isPresent() && source.equals(previous.get().restoreSource)) {
            return previous.get();
        }
        ClusterIdentity claim = drawIdentity(State.RESTORING, source);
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

    /** Throws 55000 if this claim is lost, or another process has finished its restore. */
    public void checkClaim(ObjectStore storage) {
        if (!findIdentity(storage).equals(Optional.of(this))) {
            throw createLostClaimError();
        }
    }

    private static WharfException createLostClaimError() {
        return new WharfException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the storage was emptied, or claimed by another restore, during this one");
    }

    /** Lets compute nodes open the cluster of this claim, or throws if the claim is lost. */
    public void finishRestore(ObjectStore storage) {
        updateIdentity(storage, current -> {
            if (!current.id.equals(id)) {
                throw createLostClaimError();
            }
            return new ClusterIdentity(id, State.RESTORED, null);
        });
    }

    /** Returns the prefix of all keys of the cluster but {@link #KEY}. */
    public String getKeyPrefix() {
        return state == State.CREATED ? "" : RESTORED_PREFIX + id + "/";
    }

    private static ClusterIdentity drawIdentity(State state, @Nullable String restoreSource) {
        return new ClusterIdentity(UUID.randomUUID().toString(), state, restoreSource);
    }

    private static void updateIdentity(ObjectStore storage, UnaryOperator<ClusterIdentity> update) {
        var _ = new JsonObjects(storage)
                .updateValue(KEY, ClusterIdentity.class, new ClusterIdentity("", State.RESTORING, null), update);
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
