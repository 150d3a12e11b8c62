package io.wharf.connectors.iceberg;

import com.google.common.collect.Maps;
import io.wharf.catalog.JsonObjects;
import io.wharf.catalog.SplitStore;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.log.IcebergRegistry;
import io.wharf.commit.log.IcebergRegistry.FileEntry;
import io.wharf.commit.log.IcebergRegistry.Inventory;
import io.wharf.commit.log.IcebergRegistry.ObjectEntry;
import io.wharf.commit.log.IcebergRegistry.Publication;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.UploadLeases;
import io.wharf.commit.node.ClusterClock;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.store.ObjectStore;
import io.wharf.table.DataFile;
import io.wharf.table.Segment;
import io.wharf.table.SegmentData;
import io.wharf.table.state.TableState;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.iceberg.SchemaParser;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt to publish the newest committed state of a table. Of concurrent attempts one takes effect, and the objects of the others are garbage. */
final class TablePublisher {
    private static final Logger LOG = LoggerFactory.getLogger(TablePublisher.class);

    /** Each snapshot lists all files again. */
    private static final int MAX_SEGMENT_COUNT = 50_000;

    private static final String INVENTORY_EXTENSION = "inventory";

    private final Database database;
    private final ManifestLog log;
    private final IcebergRegistry registry;
    private final ClusterClock clock;
    private final Duration retention;
    private final MemoryAccount account;

    /** {@code retention} is how long the objects of a superseded snapshot stay. */
    TablePublisher(Database database, CommitEnvironment environment, Duration retention, MemoryAccount account) {
        this.database = database;
        this.retention = retention;
        this.account = account;
        log = new ManifestLog(environment.store(), database.getId());
        registry = new IcebergRegistry(log);
        clock = environment.clock();
    }

    void publishTable(long tableId, Publication previous) {
        long startMicros = clock.readMicros();
        try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
            TableState table = previous.enabled() ? pin.getState().findTableState(tableId) : null;
            SnapshotObjects objects = new SnapshotObjects(log, pin.getState().getUploadScope());
            Inventory oldInventory = readInventory(previous);
            Inventory inventory = retireObjects(
                    table == null
                            ? Inventory.EMPTY
                            : writeSnapshot(
                                    table,
                                    pin.getState().getPersistentCatalog().getDefinitionVersion(tableId),
                                    oldInventory,
                                    objects),
                    oldInventory,
                    previous.inventoryKey());
            if (inventory.equals(Inventory.EMPTY)) {
                registry.replacePublication(tableId, previous, null);
                return;
            }
            Publication publication = new Publication(
                    table != null,
                    inventory.equals(oldInventory)
                            ? previous.inventoryKey()
                            : objects.uploadObject(INVENTORY_EXTENSION, JsonObjects.encodeValue(inventory)),
                    table == null ? null : inventory.metadataKeys().getLast(),
                    startMicros,
                    null);
            registry.replacePublication(tableId, previous, publication);
            if (hasExpired(pin)) {
                // The node was paused, and collection may have deleted the new objects, which no later snapshot may
                // reuse.
                registry.replacePublication(
                        tableId, publication, new Publication(publication.enabled(), null, null, 0, null));
            }
        }
    }

    /** An inventory is derived data, so this attempt replaces a damaged one. Until then, the collector deletes nothing. */
    private Inventory readInventory(Publication publication) {
        try {
            return registry.readInventory(publication);
        } catch (WharfException error) {
            if (error.getSqlState() != SqlState.DATA_CORRUPTED) {
                throw error;
            }
            LOG.warn("replacing a damaged Iceberg inventory: {}", error.getMessage());
            return Inventory.EMPTY;
        }
    }

    private boolean hasExpired(PinnedSnapshot pin) {
        try (PinnedSnapshot head = database.acquireSnapshot(0, true)) {
            return UploadLeases.isRevoked(
                    head.getHead().revokedUploads(), pin.getState().getVersion());
        }
    }

    private Inventory writeSnapshot(
            TableState table, long definitionVersion, Inventory previous, SnapshotObjects objects) {
        if (table.getSegments().size() > MAX_SEGMENT_COUNT) {
            throw new WharfException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "the table has more than " + MAX_SEGMENT_COUNT + " files");
        }
        IcebergColumns columns = new IcebergColumns(
                table.getDefinition().columns(), table.getDefinition().listDroppedColumnIds());
        String fingerprint = columns.computeFingerprint();
        SegmentFiles segmentFiles = new SegmentFiles(columns, objects, account);
        MetadataWriter metadata = new MetadataWriter(
                UUID.nameUUIDFromBytes(
                        (database.getId() + "/" + table.getDefinition().id()).getBytes(StandardCharsets.UTF_8)),
                objects.getUrl(log.getDataPrefix() + "iceberg"),
                columns.createSchema(),
                columns.formatNameMapping(table.getSegments().stream()
                        .map(Segment::data)
                        .filter(DataFile.class::isInstance)
                        .map(DataFile.class::cast)
                        .filter(columns::canShareFile)
                        .toList()),
                objects);
        Set<String> unmovedKeys = listUnmovedKeys();
        Map<String, List<FileEntry>> filesBySourceId = new HashMap<>();
        for (Segment segment : table.getSegments()) {
            SegmentData data = segment.data();
            if (segment.deletions().getDeletedCount() == data.getRowCount()) {
                continue;
            }
            DataFile sharedFile = data instanceof DataFile file
                            && columns.canShareFile(file)
                            && !unmovedKeys.contains(file.getObjectKey())
                    ? file
                    : null;
            String sourceId = sharedFile != null
                    ? sharedFile.getObjectKey()
                    : fingerprint + "/" + identifyRows(data, definitionVersion);
            List<FileEntry> files = previous.filesBySourceId().get(sourceId);
            if (files == null) {
                files = sharedFile == null
                        ? segmentFiles.copySegment(table.getSegmentOfAddress(data.getFirstRowId()))
                        : List.of(new FileEntry(
                                new ObjectEntry(sourceId, sharedFile.getSizeBytes(), data.getRowCount()), null, ""));
            }
            files = segmentFiles.applyMask(files, segment.deletions(), definitionVersion);
            filesBySourceId.put(sourceId, files);
            files.forEach(file -> metadata.addFile(
                    file, columns.createMetrics(data, file.data().rowCount())));
        }
        String schemaJson = SchemaParser.toJson(columns.createSchema());
        boolean isUnchanged =
                filesBySourceId.equals(previous.filesBySourceId()) && schemaJson.equals(previous.schemaJson());
        return new Inventory(
                filesBySourceId,
                schemaJson,
                isUnchanged ? previous.metadataKeys() : metadata.uploadMetadata(),
                Map.of());
    }

    /** Row ids identify unflushed rows only until the table is altered, truncated or restored, each of which changes {@code definitionVersion}. */
    private static String identifyRows(SegmentData data, long definitionVersion) {
        return data instanceof DataFile file
                ? file.getObjectKey()
                : definitionVersion + "/" + data.getFirstRowId() + "/" + data.getRowCount();
    }

    /** Returns the data objects that {@code wharf cluster move-data} has yet to move to the bucket. */
    private Set<String> listUnmovedKeys() {
        return log.getStore() instanceof SplitStore split && split.bucket().isConfigured()
                ? split.logStore().listAllObjects(log.getDataPrefix()).stream()
                        .map(ObjectStore.ObjectSummary::key)
                        .collect(Collectors.toSet())
                : Set.of();
    }

    /** Returns {@code current} with the objects that readers of earlier snapshots may still use. A collector may be about to read the old inventory, so that stays too. */
    private Inventory retireObjects(Inventory current, Inventory previous, @Nullable String previousKey) {
        long nowMicros = clock.readMicros();
        Map<String, Long> retired = new HashMap<>(previous.retiredMicrosByKey());
        retired.values().removeIf(micros -> nowMicros - micros > TimeUnit.MICROSECONDS.convert(retention));
        previous.listCurrentKeys().forEach(key -> retired.put(key, nowMicros));
        retired.keySet().removeAll(current.listCurrentKeys());
        Inventory result =
                new Inventory(current.filesBySourceId(), current.schemaJson(), current.metadataKeys(), retired);
        if (omitInventories(result).equals(Inventory.EMPTY)) {
            return Inventory.EMPTY;
        }
        if (omitInventories(result).equals(omitInventories(previous))) {
            return previous;
        }
        if (previousKey != null) {
            retired.put(previousKey, nowMicros);
        }
        return result;
    }

    /** The expiry of an old inventory is no reason to write another. */
    private static Inventory omitInventories(Inventory inventory) {
        return new Inventory(
                inventory.filesBySourceId(),
                inventory.schemaJson(),
                inventory.metadataKeys(),
                Maps.filterKeys(inventory.retiredMicrosByKey(), key -> !key.endsWith(INVENTORY_EXTENSION)));
    }
}
