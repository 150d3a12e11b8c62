package io.wharf.cluster.scale;

import com.google.protobuf.ByteString;
import io.wharf.catalog.NodeAddress;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.commit.CommitService;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.common.PrivateFiles;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.server.config.Configuration;
import io.wharf.server.local.ClusterDirectory;
import io.wharf.server.node.StoreConnection;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.DefinitionEncoding;
import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.FileStatistics;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.TransactionChanges;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;

/**
 * Joins a local cluster as a node, and commits the descriptors of full files that do not exist. A statement that reads
 * one fails, so a right answer also proves that pruning excluded them all.
 */
final class SyntheticFiles {
    static final long ROWS_PER_FILE = 1 << 20;
    static final String CREATE_TABLE_SQL = """
            CREATE TABLE shipments (id bigint PRIMARY KEY, booked_at bigint, code text, customer_id bigint, carrier_id bigint,
                origin text, destination text, status text, weight bigint, price bigint, updated_at bigint, note text)""";

    /** The first columns rise with the id. Every file spans the whole range of the others. */
    private static final int ORDERED_COLUMN_COUNT = 3;

    private static final int FILES_PER_COMMIT = 2000;

    private SyntheticFiles() {}

    static String formatCode(long id) {
        return "WF%016d".formatted(id);
    }

    /** Adds the files from {@code firstIndex} to {@code endIndex - 1}. File i has the ids from {@code i * ROWS_PER_FILE}. */
    static void commitFiles(TestCluster cluster, Path cacheDirectory, long firstIndex, long endIndex)
            throws IOException {
        Configuration configuration = new ClusterDirectory(cluster.getDirectory()).readConfiguration();
        try (StoreConnection connection = new StoreConnection(configuration);
                TableStorage storage = new TableStorage(
                        connection.getStore(), null, TableStorage.Options.createDefault(cacheDirectory, 1 << 30));
                RpcTransport transport =
                        new RpcTransport("rpc", 1, PrivateFiles.readSecret(configuration.secretFile()));
                CommitService service = CommitService.start(
                        new NodeAddress("loader-0", "loader", "127.0.0.1", 0, 0),
                        CommitEnvironment.createDefault(connection.getStore(), storage, transport))) {
            Database database = service.openDatabase("wharf");
            for (long index = firstIndex; index < endIndex; index += FILES_PER_COMMIT) {
                commitBatch(database, index, Math.min(endIndex, index + FILES_PER_COMMIT));
            }
        }
    }

    private static void commitBatch(Database database, long firstIndex, long endIndex) {
        try (PinnedSnapshot snapshot = database.acquireSnapshot(0, true)) {
            TableDefinition table = (TableDefinition) snapshot.getState()
                    .getCatalog()
                    .findRelation("public", "shipments")
                    .orElseThrow();
            String keyPrefix = "databases/%s/data/%s-"
                    .formatted(
                            database.getId(),
                            ManifestLog.formatVersion(snapshot.getState().getVersion()));
            TransactionChanges.Builder changes =
                    TransactionChanges.newBuilder().setFormatVersion(FormatVersions.TRANSACTION_CHANGES);
            TableWrite.Builder write = changes.addWritesBuilder().setTableId(table.id());
            // The files' keys are new, so the owner need not check them against any earlier row.
            write.getValidatedBuilder().setNextInlineRowId((1L << 62) - 1).setNextBulkRowId((3L << 61) - 1);
            LongStream.range(firstIndex, endIndex)
                    .forEach(index ->
                            write.addFilesBuilder().setFile(describeFile(table, keyPrefix, index * ROWS_PER_FILE)));
            database.commitMaintenance(changes.build());
        }
    }

    private static DataFileDescriptor describeFile(TableDefinition table, String keyPrefix, long firstId) {
        long lastId = firstId + ROWS_PER_FILE - 1;
        DataFileDescriptor.Builder file = DataFileDescriptor.newBuilder()
                .setObject(describeObject(keyPrefix + UUID.randomUUID() + ".parquet"))
                .setRowCount((int) ROWS_PER_FILE)
                .setStatistics(encodeStatistics(table, firstId, lastId));
        file.getKeyIndexBuilder()
                .setObject(describeObject(keyPrefix + UUID.randomUUID() + ".keys"))
                .addColumnIds(table.columns().getFirst().id())
                .setLowerHigh(firstId)
                .setUpperHigh(lastId);
        return file.build();
    }

    /** An object of size 0 is not announced, so no node tries to prefetch it. */
    private static ObjectReference describeObject(String key) {
        return ObjectReference.newBuilder()
                .setKey(key)
                .setCrc32C(key.hashCode())
                .build();
    }

    private static ByteString encodeStatistics(TableDefinition table, long firstId, long lastId) {
        FileStatistics.Builder statistics = FileStatistics.newBuilder();
        for (ColumnDefinition column : table.columns()) {
            List<Long> bounds = statistics.getColumnsCount() < ORDERED_COLUMN_COUNT
                    ? List.of(firstId, lastId)
                    : List.of(0L, 99_999L);
            ColumnVector vector = ColumnVector.of(
                    column.type(),
                    column.type().equals(SqlType.TEXT)
                            ? bounds.stream().map(SyntheticFiles::formatCode).toList()
                            : bounds);
            statistics
                    .addColumnsBuilder()
                    .setColumnId(column.id())
                    .setType(DefinitionEncoding.encodeType(column.type()))
                    .setBounds(RowBatchEncoding.encodeRows(new RowBatch(List.of(vector), 2)));
        }
        return statistics.build().toByteString();
    }
}
