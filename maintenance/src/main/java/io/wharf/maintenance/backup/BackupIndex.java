package io.wharf.maintenance.backup;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.wharf.catalog.ClusterIdentity;
import io.wharf.catalog.JsonObjects;
import io.wharf.catalog.Topology;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The names and manifests of the backups in one location. */
record BackupIndex(BackupLocation location) {
    private static final String MANIFEST_PREFIX = ClusterIdentity.BACKUP_PREFIX;
    private static final String MANIFEST_SUFFIX = ".json";
    private static final String RESERVATION_PREFIX = "names/";
    private static final DateTimeFormatter NAME_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);
    private static final Pattern GENERATED_NAME = Pattern.compile("\\d{8}T\\d{6}\\.\\d{3}Z");

    /** Returns the names of the complete backups, the newest last. A manifest that was renamed counts as old. */
    List<String> listNames() throws IOException {
        return location.listKeys(MANIFEST_PREFIX).stream()
                .filter(key -> key.endsWith(MANIFEST_SUFFIX))
                .map(key -> key.substring(MANIFEST_PREFIX.length(), key.length() - MANIFEST_SUFFIX.length()))
                .sorted(Comparator.comparing(
                        name -> GENERATED_NAME.matcher(name).matches()))
                .toList();
    }

    /** Returns the current time as a name, or a later one if a backup that has started before had a clock that was ahead. */
    String reserveName() throws IOException {
        Instant time = Stream.concat(
                        listNames().stream(),
                        location.listKeys(RESERVATION_PREFIX).stream()
                                .map(key -> key.substring(RESERVATION_PREFIX.length())))
                .filter(GENERATED_NAME.asMatchPredicate())
                .map(name -> NAME_FORMAT.parse(name, Instant::from).plusMillis(1))
                .reduce(Instant.now(), Comparators::max);
        String name = NAME_FORMAT.format(time);
        writeContent(RESERVATION_PREFIX + name, ByteString.copyFromUtf8(name));
        return name;
    }

    BackupManifest readManifest(String name) {
        return Transfers.runTransfer(
                MANIFEST_PREFIX + name + MANIFEST_SUFFIX,
                (key, file) -> JsonObjects.decodeValue(
                        key, ByteString.copyFrom(Files.readAllBytes(fetchFile(key, file))), BackupManifest.class));
    }

    List<BackupManifest.Copy> readObjectList(BackupManifest.Copy list) {
        return Transfers.runTransfer(list.backupKey(), (key, file) -> {
            Transfers.verifyFile(fetchFile(key, file), list);
            return JsonObjects.decodeValue(
                            key, ByteString.copyFrom(Files.readAllBytes(file)), BackupManifest.ObjectList.class)
                    .objects();
        });
    }

    /** {@code formatVersion} is that of the cluster. A backup has no topology, which otherwise keeps earlier releases from its objects. */
    void writeManifest(BackupManifest manifest, int formatVersion) {
        writeContent(
                MANIFEST_PREFIX + manifest.name() + MANIFEST_SUFFIX, JsonObjects.encodeValue(manifest, formatVersion));
    }

    /** Throws 55000 if the newest intact manifest is not one of the cluster with {@code identity} and {@code topology}. */
    void checkCluster(Optional<ClusterIdentity> identity, Topology topology) throws IOException {
        for (String name : listNames().reversed()) {
            BackupManifest manifest;
            try {
                manifest = readManifest(name);
            } catch (WharfException exception) {
                // A manifest of a later format is intact, and belongs to another cluster.
                if (exception.getSqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
                    throw exception;
                }
                continue;
            }
            boolean isRestored = identity.isPresent() && identity.get().state() != ClusterIdentity.State.CREATED;
            boolean matches = manifest.clusterId() == null
                    ? !isRestored
                            && manifest.databases().stream()
                                    .anyMatch(database -> topology.databases().containsKey(database.id()))
                    : identity.isPresent() && identity.get().id().equals(manifest.clusterId());
            if (!matches) {
                throw new WharfException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the location holds backup %s of another cluster; each cluster, also a restored one, needs a location of its own"
                                .formatted(name));
            }
            return;
        }
    }

    /** Copies {@code key} to {@code file} and returns that, or throws XX001. */
    Path fetchFile(String key, Path file) throws IOException {
        if (!location.getFile(key, file)) {
            throw new WharfException(SqlState.DATA_CORRUPTED, key + " is missing from the backup");
        }
        return file;
    }

    private void writeContent(String key, ByteString content) {
        Transfers.runTransfer(key, (_, file) -> {
            location.putFile(key, Files.write(file, content.toByteArray()));
            return key;
        });
    }
}
