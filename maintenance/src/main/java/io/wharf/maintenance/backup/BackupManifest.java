package io.wharf.maintenance.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.wharf.catalog.AccessPolicy;
import io.wharf.commit.log.LogRoot;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The description of one backup. It is written last, so a backup that has one is complete.
 *
 * @param clusterId null if the cluster had no {@link ClusterIdentity}
 */
public record BackupManifest(
        String name,
        AccessPolicy policy,
        List<Database> databases,
        @Nullable String clusterId) {

    /**
     * A database as of {@code version}: the checkpoint that {@code root} names, any log after it, and their files.
     *
     * @param objectLists the {@link ObjectList}s with its further objects. They need cluster format version 7
     */
    public record Database(
            String id,
            String name,
            String groupName,
            long version,
            long epoch,
            LogRoot root,
            List<Copy> objects,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Copy> objectLists) {
        public Database {
            objectLists = Objects.requireNonNullElse(objectLists, List.of());
        }

        Database withObjects(List<Copy> newObjects, List<Copy> newLists) {
            return new Database(id, name, groupName, version, epoch, root, newObjects, newLists);
        }
    }

    /** Some objects of one database, stored apart so that the manifest stays small. */
    record ObjectList(List<Copy> objects) {}

    /** The object {@code key} of the cluster, which the backup holds as {@code backupKey}. */
    public record Copy(String key, String backupKey, long sizeBytes, int crc32c) {}

    /** Omits the objects in {@link Database#objectLists}. */
    public List<Copy> listObjects() {
        return databases.stream()
                .flatMap(database -> database.objects().stream())
                .toList();
    }
}
