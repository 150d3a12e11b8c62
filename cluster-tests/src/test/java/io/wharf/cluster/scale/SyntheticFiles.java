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
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.server.config.Configuration;
import io.wharf.server.local.ClusterDirectory;
import io.wharf.server.node.StoreConnection;
import io.wharf.table.TableStorage;
import io.wharf.table.deletes.StoredSetWriter;
import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.SegmentRecord;
import io.wharf.table.proto.SlotArray;
import io.wharf.table.proto.StoredSetRecord;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.FileStatisticsEncoding;
import io.wharf.table.state.TableState;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Joins a local cluster as a node, and commits the descriptors of full files that do not exist. A statement that reads
 * one fails, so a right answer also proves that pruning excluded them all. Each has the handles of an id set with 2% of gaps, and of two
 * mask layers with a tenth of its rows. It has some recent deletes too, and its share of {@link SyntheticRuns}.
 */
final class SyntheticFiles {
    static final long ROWS_PER_FILE = 1 << 20;

    /** Beyond the 15 columns of the reference table. */
    private static final int EXTRA_COLUMN_COUNT = Integer.getInteger("wharf.benchmark.extraColumns", 0);

    private static final List<String> EXTRA_TYPES = List.of("int", "bigint", "text", "float8", "int", "numeric(12,2)");

    static final String CREATE_TABLE_SQL = """
            CREATE TABLE shipments (id bigint PRIMARY KEY, booked_at bigint, code text, created_at timestamptz, customer_id int,
                carrier_id int, origin_id int, destination_id int, status text, service_level text, weight int, price bigint,
                charge numeric(12,2), scan_count int, note text%s)""".formatted(IntStream.range(0, EXTRA_COLUMN_COUNT)
            .mapToObj(index -> ", extra%d %s".formatted(index, EXTRA_TYPES.get(index % EXTRA_TYPES.size())))
            .collect(Collectors.joining()));

    /** The synthetic rows were created from 2020 on, at 50,000 a second. */
    private static final long FIRST_MICROS = 1_577_836_800_000_000L;

    private static final long MICROS_PER_ROW = 20;

    private static final int FILES_PER_COMMIT = 2000 * 15 / (15 + EXTRA_COLUMN_COUNT) / 8 * 8;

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

    static long computeMicros(long id) {
        return FIRST_MICROS + id * MICROS_PER_ROW;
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
            TableState state = snapshot.getState().getTableState(table.id());
            SyntheticRuns.describeWrite(state, write, keyPrefix, nextRowId);
            database.commitMaintenance(changes.build());
            SyntheticRuns.commitParts(database, state, keyPrefix, firstIndex, endIndex);
        }
    }

    private static DataFileDescriptor describeFile(TableDefinition table, String keyPrefix, long firstId) {
        long lastId = firstId + ROWS_PER_FILE - 1;
        DataFileDescriptor.Builder file = DataFileDescriptor.newBuilder()
                .setObject(describeObject(keyPrefix + UUID.randomUUID() + ".parquet"))
                .setRowCount((int) ROWS_PER_FILE)
                .setStatistics(encodeStatistics(table, firstId, lastId));
        Random random = ThreadLocalRandom.current();
        SlotArray.Builder slots = SlotArray.newBuilder()
                .setFormatVersion(1)
                .setOffset(4)
                .setSlotCount(20_000 + random.nextInt(1000))
                .setSlotBytes(2048)
                .setOverflowBytes(random.nextInt(1 << 20))
                .setChecksumSeed(random.nextInt());
        file.setPaged(true)
                .setLayoutVersion(1)
                .getRowSlotsBuilder()
                .setSlots(slots)
                .setSlotRowCount(48)
                .addAllColumnIdBounds(List.of(0, table.nextColumnId()));
        file.getKeySlotsBuilder()
                .setSlots(slots.setOffset(1 << 25))
                .addColumnIds(table.columns().getFirst().id())
                .setLowerHigh(firstId)
                .setUpperHigh(lastId)
                .setFirstCode(firstId)
                .setCodesPerSlot(1000);
        return file.build();
    }

    /** An object of size 0 is not announced, so no node tries to prefetch it. */
    static ObjectReference describeObject(String key) {
        return ObjectReference.newBuilder()
                .setKey(key)
                .setCrc32C(key.hashCode())
                .build();
    }

    private static ByteString encodeStatistics(TableDefinition table, long firstId, long lastId) {
        List<ColumnVector> bounds = table.columns().stream()
                .map(column -> ColumnVector.of(column.type(), createBounds(column, firstId, lastId)))
                .toList();
        return FileStatisticsEncoding.computeStatistics(table.columns(), List.of(new RowBatch(bounds, 2)));
    }

    /** The first four columns rise with the id. Every file spans nearly the whole range of the others. */
    private static List<?> createBounds(ColumnDefinition column, long firstId, long lastId) {
        long lower = ThreadLocalRandom.current().nextLong(50);
        long upper = ThreadLocalRandom.current().nextLong(900_000, 1_000_000);
        return switch (column.name()) {
            case "id", "booked_at" -> List.of(firstId, lastId);
            case "code" -> List.of(formatCode(firstId), formatCode(lastId));
            case "created_at" -> List.of(computeMicros(firstId), computeMicros(lastId));
            default ->
                switch (column.type().getVectorKind()) {
                    case LONG -> List.of(lower, upper);
                    case DOUBLE -> List.of(lower / 7.0, upper / 7.0);
                    case BYTES -> List.of("booked " + lower, "sent " + upper);
                    case OBJECT -> List.of(BigDecimal.valueOf(lower, 2), BigDecimal.valueOf(upper, 2));
                };
        };
    }
}
