package io.wharf.commit.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.wharf.catalog.JsonObjects;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of one database that are published for Iceberg readers. See docs/guides/iceberg.md. */
public final class IcebergRegistry {
    /**
     * The state of one table, which changes by compare-and-swap.
     *
     * @param inventoryKey the key of its {@link Inventory}, or null before the first snapshot
     * @param metadataKey the key of the current Iceberg metadata, or null if there is none
     * @param currentMicros a time, by the cluster's clock, at which that had all commits
     * @param error why the last attempt to publish failed, or null
     */
    public record Publication(
            boolean enabled,
            @Nullable String inventoryKey,
            @Nullable String metadataKey,
            long currentMicros,
            @Nullable String error) {}

    public record ObjectEntry(String key, long sizeBytes, int rowCount) {}

    /** Consecutive positions of a segment, in its own file or in a copy, and the position delete file for them. */
    public record FileEntry(ObjectEntry data, @Nullable ObjectEntry deletes, String deletesDigest) {}

    /**
     * The objects that readers of one table may use.
     *
     * @param filesBySourceId the files of the current snapshot, by the identity of the rows and columns that they hold
     * @param retiredMicrosByKey when each object of an earlier snapshot was last needed
     */
    public record Inventory(
            Map<String, List<FileEntry>> filesBySourceId,
            String schemaJson,
            List<String> metadataKeys,
            Map<String, Long> retiredMicrosByKey) {
        public static final Inventory EMPTY = new Inventory(Map.of(), "", List.of(), Map.of());

        public Set<String> listCurrentKeys() {
            Set<String> keys = new HashSet<>(metadataKeys);
            filesBySourceId.values().stream()
                    .flatMap(List::stream)
                    .flatMap(file -> Stream.concat(Stream.of(file.data()), Stream.ofNullable(file.deletes())))
                    .forEach(object -> keys.add(object.key()));
            return keys;
        }
    }

    /** @param revisionsByTableId how often {@link #setEnabled} has changed each table, which outlasts its publication */
    private record Publications(
            Map<Long, Publication> byTableId,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Long, Long> revisionsByTableId) {
        static final Publications EMPTY = new Publications(Map.of(), Map.of());

        Publications {
            revisionsByTableId = Objects.requireNonNullElse(revisionsByTableId, Map.of());
        }

        Publications replacePublication(long tableId, @Nullable Publication replacement) {
            Map<Long, Publication> publications = new HashMap<>(byTableId);
            publications.compute(tableId, (_, _) -> replacement);
            return new Publications(publications, revisionsByTableId);
        }

        Publications incrementRevision(long tableId) {
            Map<Long, Long> revisions = new HashMap<>(revisionsByTableId);
            revisions.merge(tableId, 1L, Long::sum);
            return new Publications(byTableId, revisions);
        }
    }

    private final JsonObjects objects;
    private final String key;

    public IcebergRegistry(ManifestLog log) {
        objects = new JsonObjects(log.getStore());
        key = log.getIcebergRegistryKey();
    }

    /** Returns the publications by table id. */
    public Map<Long, Publication> readPublications() {
        return objects.readValue(key, Publications.class)
                .map(Publications::byTableId)
                .orElse(Map.of());
    }

    /** A refused write may have been applied, so its repetition must not undo a later change. */
    public void setEnabled(long tableId, boolean enabled) {
        AtomicLong attemptedRevision = new AtomicLong(-1);
        var _ = objects.updateValue(key, Publications.class, Publications.EMPTY, stored -> {
            Publication current = stored.byTableId.getOrDefault(tableId, new Publication(false, null, null, 0, null));
            long revision = stored.revisionsByTableId.getOrDefault(tableId, 0L);
            long previousRevision = attemptedRevision.getAndSet(revision);
            // After a change since the last attempt, the table has had the requested setting during this call.
            if (current.enabled == enabled || (previousRevision >= 0 && revision != previousRevision)) {
                return stored;
            }
            Publications updated = stored.replacePublication(
                    tableId,
                    new Publication(
                            enabled, current.inventoryKey, current.metadataKey, current.currentMicros, current.error));
            return updated.incrementRevision(tableId);
        });
    }

    /** Does nothing unless the table's state is {@code expected}. A null {@code replacement} removes it. */
    public void replacePublication(long tableId, Publication expected, @Nullable Publication replacement) {
        var _ = objects.updateValue(
                key,
                Publications.class,
                Publications.EMPTY,
                stored -> expected.equals(stored.byTableId.get(tableId))
                        ? stored.replacePublication(tableId, replacement)
                        : stored);
    }

    /** An inventory is derived data, so a missing one is empty. */
    public Inventory readInventory(Publication publication) {
        return Optional.ofNullable(publication.inventoryKey)
                .flatMap(inventoryKey -> objects.readValueConfirmingDamage(inventoryKey, Inventory.class))
                .orElse(Inventory.EMPTY);
    }

    /** Returns the keys that collection must keep. A publisher holds a pin until it has registered them, so call this after reading the pins. */
    public Set<String> listProtectedKeys() {
        Set<String> keys = new HashSet<>();
        for (Publication publication : readPublications().values()) {
            Inventory inventory = readInventory(publication);
            Optional.ofNullable(publication.inventoryKey).ifPresent(keys::add);
            keys.addAll(inventory.listCurrentKeys());
            keys.addAll(inventory.retiredMicrosByKey.keySet());
        }
        return keys;
    }
}
