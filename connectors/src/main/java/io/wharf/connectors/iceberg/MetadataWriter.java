package io.wharf.connectors.iceberg;

import com.google.protobuf.ByteString;
import io.wharf.commit.log.IcebergRegistry.FileEntry;
import io.wharf.commit.log.IcebergRegistry.ObjectEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;

/** Builds the metadata of an Iceberg table that has one snapshot. */
final class MetadataWriter implements TableOperations {
    private static final int FORMAT_VERSION = 2;

    private final SnapshotObjects objects;
    private final RowDelta changes;
    private TableMetadata metadata;

    MetadataWriter(UUID tableUuid, String location, Schema schema, String nameMapping, SnapshotObjects objects) {
        this.objects = objects;
        metadata = TableMetadata.buildFromEmpty(FORMAT_VERSION)
                .assignUUID(tableUuid.toString())
                .setLocation(location)
                .setCurrentSchema(schema, schema.highestFieldId())
                .setDefaultPartitionSpec(PartitionSpec.unpartitioned())
                .setDefaultSortOrder(SortOrder.unsorted())
                // Spark's vectorized reader lacks the delta encodings in many releases of Iceberg.
                .setProperties(Map.of(
                        TableProperties.DEFAULT_NAME_MAPPING,
                        nameMapping,
                        TableProperties.PARQUET_VECTORIZATION_ENABLED,
                        "false",
                        TableProperties.GC_ENABLED,
                        "false"))
                .build();
        changes = new BaseTable(this, tableUuid.toString(), _ -> {}).newRowDelta();
    }

    void addFile(FileEntry file, Metrics metrics) {
        String url = objects.getUrl(file.data().key());
        changes.addRows(DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(url)
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(file.data().sizeBytes())
                .withMetrics(metrics)
                .build());
        ObjectEntry deletes = file.deletes();
        if (deletes != null) {
            changes.addDeletes(FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
                    .ofPositionDeletes()
                    .withPath(objects.getUrl(deletes.key()))
                    .withFormat(FileFormat.PARQUET)
                    .withFileSizeInBytes(deletes.sizeBytes())
                    .withRecordCount(deletes.rowCount())
                    .withReferencedDataFile(url)
                    .build());
        }
    }

    /** Returns the keys of the manifests, and then that of the table metadata. */
    List<String> uploadMetadata() {
        changes.commit();
        List<String> keys = new ArrayList<>(objects.uploadManifests());
        keys.add(objects.uploadObject("metadata.json", ByteString.copyFromUtf8(TableMetadataParser.toJson(metadata))));
        return keys;
    }

    @Override
    public TableMetadata current() {
        return metadata;
    }

    @Override
    public TableMetadata refresh() {
        return metadata;
    }

    @Override
    public void commit(TableMetadata base, TableMetadata updated) {
        metadata = updated;
    }

    @Override
    public FileIO io() {
        return objects;
    }

    @Override
    public String metadataFileLocation(String fileName) {
        return objects.createUrl("avro");
    }

    @Override
    public LocationProvider locationProvider() {
        return LocationProviders.locationsFor(metadata.location(), metadata.properties());
    }
}
