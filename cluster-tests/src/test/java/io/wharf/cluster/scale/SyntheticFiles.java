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
import io.wharf.table.deletes.StoredSetWriter;
import io.wharf.table.encoding.DefinitionEncoding;
import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.FileStatistics;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.SegmentRecord;
import io.wharf.table.proto.StoredSetRecord;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.TransactionChanges;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Joins a local cluster as a node, and commits the descriptors of full files that do not exist. A statement that reads
 * one fails, so a right answer also proves that pruning excluded them all. Each has the handles of an id set with 2% of gaps, and of two
 * mask layers with a tenth of its rows. It has some recent deletes too.
 */
final class SyntheticFiles {
    static final long ROWS_PER_FILE = 1 << 20;
    static final String CREATE_TABLE_SQL = """
            CREATE TABLE shipments (id bigint PRIMARY KEY, booked_at bigint, code text, customer_id bigint, carrier_id bigint,
                origin text, destination text, status text, weight bigint, price bigint, updated_at bigint, note text)""";

    /** The first columns rise with the id. Every file spans the whole range of the others. */
    private static final int ORDERED_COLUMN_COUNT = 3;

    private static final int FILES_PER_COMMIT = 2000;

    private static final int FILES_PER_SET_OBJECT = 32;

    /** The budget for recent deletes holds about one for this many files. */
    private static final int FILES_PER_RECENT_DELETE = 4;

    private static final StoredSetRecord IDS = describeSet(createRandomSet(ROWS_PER_FILE, 0.98));
    private static final StoredSetRecord LARGE_LAYER = describeSet(createRandomSet(ROWS_PER_FILE / 10 - 1000, 0.1));
    private static final StoredSetRecord SMALL_LAYER = describeSet(createRandomSet(200, 0.0003));

    private SyntheticFiles() {}

    private static RowIdSet createRandomSet(long size, double density) {
        Random random = new Random(size);
        RowIdSet.Builder values = new RowIdSet.Builder();
        LongStream.iterate(0, value -> value + 1)
                .filter(_ -> random.nextDouble() < density)
                .limit(size)
                .forEach(values::addId);
        return values.build();
    }

    private static StoredSetRecord describeSet(RowIdSet values) {
        List<StoredSetRecord> records = new ArrayList<>();
        StoredSetWriter writer = new StoredSetWriter(_ -> ObjectReference.getDefaultInstance());
        writer.addSet(values, records::add);
        writer.uploadSets();
        return records.getFirst();
    }

    static String formatCode(long id) {
        return "WF%016d".formatted(id);
    }

    /** Adds the files from {@code firstIndex} to {@code endIndex - 1}. File i has the ids from {@code i * ROWS_PER_FILE}. */
    static void commitFiles(TestCluster cluster, Path cacheDirectory, long firstIndex, long endIndex)
            throws IOException {
        joinCluster(cluster, cacheDirectory, database -> {
            for (long index = firstIndex; index < endIndex; index += FILES_PER_COMMIT) {
                commitBatch(database, index, Math.min(endIndex, index + FILES_PER_COMMIT));
            }
        });
    }

    /** Runs {@code task} with the database {@code wharf}, as a further node of {@code cluster}. */
    static void joinCluster(TestCluster cluster, Path cacheDirectory, Consumer<Database> task) throws IOException {
        Configuration configuration = new ClusterDirectory(cluster.getDirectory()).readConfiguration();
        try (StoreConnection connection = new StoreConnection(configuration);
                TableStorage storage = new TableStorage(
                        connection.getStore(), null, TableStorage.Options.createDefault(cacheDirectory, 1 << 30));
                RpcTransport transport =
                        new RpcTransport("rpc", 1, PrivateFiles.readSecret(configuration.secretFile()));
                CommitService service = CommitService.start(
                        new NodeAddress("loader-0", "loader", "127.0.0.1", 0, 0),
                        CommitEnvironment.createDefault(connection.getStore(), storage, transport))) {
            task.accept(service.openDatabase("wharf"));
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
                    TransactionChanges.newBuilder().setFormatVersion(FormatVersions.LATEST_TRANSACTION_CHANGES);
            TableWrite.Builder write = changes.addWritesBuilder().setTableId(table.id());
            // The files' keys are new, so the owner need not check them against any earlier row.
            write.getValidatedBuilder().setNextInlineRowId((1L << 62) - 1).setNextBulkRowId((3L << 61) - 1);
            // Files keep their id sets only as those of a clone do.
            long nextRowId =
                    snapshot.getState().getTableState(table.id()).getCounters().nextBulkId();
            List<ObjectReference> setObjects = List.of();
            for (long index = firstIndex; index < endIndex; index++) {
                if ((index - firstIndex) % FILES_PER_SET_OBJECT == 0) {
                    setObjects = Stream.generate(() -> describeObject(keyPrefix + UUID.randomUUID() + ".sets"))
                            .limit(3)
                            .toList();
                }
                nextRowId = Math.ceilDiv(nextRowId, Long.SIZE) * Long.SIZE + IDS.getFirstValue();
                SegmentRecord.Builder file = write.addFilesBuilder()
                        .setFile(describeFile(table, keyPrefix, index * ROWS_PER_FILE))
                        .setStoredRowIds(IDS.toBuilder()
                                .setObject(setObjects.get(0))
                                .setOffset(index)
                                .setFirstValue(nextRowId));
                file.addMaskLayersBuilder()
                        .setPositions(LARGE_LAYER.toBuilder()
                                .setObject(setObjects.get(1))
                                .setOffset(index));
                file.addMaskLayersBuilder()
                        .setPositions(SMALL_LAYER.toBuilder()
                                .setObject(setObjects.get(2))
                                .setOffset(index));
                if (index % FILES_PER_RECENT_DELETE == 0) {
                    file.setDeletedPositions(
                            RowIdSet.createRange(index % ROWS_PER_FILE, 1).encodeSet());
                }
                nextRowId += IDS.getSpan();
            }
            write.getSourceCountersBuilder().setNextBulkRowId(nextRowId);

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
