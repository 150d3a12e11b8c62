package io.wharf.table;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.ClusterFormat;
import io.wharf.common.SqlState;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.table.cache.ReadStatistics;
import io.wharf.table.cache.SlotVerifier;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.slot.SlotBatch;
import io.wharf.table.state.StoredFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Reads of rows by a node that has never read their files. */
class RowSlotsTest {
    private static final int FILE_ROW_COUNT = 20_000;

    @TempDir
    Path directory;

    private final ObjectStore store = new InMemoryObjectStore();
    private final Random random = new Random(1);
    private TestDatabase writer;

    @BeforeEach
    void startWriter() {
        writer = new TestDatabase(store, createOptions());
    }

    @AfterEach
    void stopWriter() {
        writer.close();
    }

    static List<SqlType> listTypes() {
        return TestColumns.TYPES;
    }

    @ParameterizedTest
    @MethodSource("listTypes")
    void slotsHaveTheValuesOfTheColumns(SqlType type) {
        int rowCount = 3001;
        RowBatch rows = loadRows(TestColumns.DISTRIBUTIONS.stream()
                .map(distribution -> TestColumns.createColumn(type, rowCount, distribution))
                .toList());
        try (TestDatabase reader = startReader()) {
            StoredFile file = listFiles(reader).getFirst();
            for (int position : new int[] {0, rowCount - 1, random.nextInt(rowCount), random.nextInt(rowCount)}) {
                int[] positions = {position, position, Math.min(rowCount - 1, position + 1)};
                assertThat(reader.storage.getFileCache().readsOnlySlots(file, listColumns(), positions))
                        .isTrue();
                assertSameRows(reader.storage.getFileCache().readRows(file, listColumns(), positions), rows, positions);
                reader.storage.getBlockCache().evictObject(file.getObjectKey());
            }
            assertThat(SlotVerifier.findDifference(file)).isEmpty();
        }
    }

    @Test
    void readsOneSmallRangeForEachRow() {
        RowBatch rows = loadRows(createRandomColumns(8 * FILE_ROW_COUNT, 6));
        int[] rowIndexes = random.ints(30, 0, rows.rowCount()).sorted().toArray();
        try (TestDatabase reader = startReader()) {
            ReadStatistics reads = new ReadStatistics();
            assertSameRows(reads.measureReads(() -> readRows(reader, listColumns(), rowIndexes)), rows, rowIndexes);
            assertThat(reads.getRequestCount()).isLessThanOrEqualTo(rowIndexes.length);
            assertThat(reads.getFetchedBytes()).isBetween(1000L, 3500L * rowIndexes.length);
            assertThat(listFiles(reader))
                    .hasSize(8)
                    .noneMatch(file -> reader.storage.getBlockCache().findObject(file.getObjectKey()) != null);
        }
    }

    @Test
    void readsTheSlotsOfAllFilesInOneRequest() {
        RowBatch rows = loadRows(createRandomColumns(3 * FILE_ROW_COUNT, 6));
        try (TestDatabase reader = startReader()) {
            List<Integer> pageCounts = new ArrayList<>();
            SlotBatch batch = new SlotBatch(addresses -> {
                pageCounts.add(addresses.size());
                return reader.storage.getPageReader().startReads(addresses);
            });
            List<Supplier<RowBatch>> reads = listFiles(reader).stream()
                    .map(file -> reader.storage.getFileCache().startRowRead(file, listColumns(), new int[] {5}, batch))
                    .toList();
            for (int index = 0; index < reads.size(); index++) {
                assertSameRows(reads.get(index).get(), rows, new int[] {index * FILE_ROW_COUNT + 5});
            }
            assertThat(pageCounts).containsExactly(3);
        }
    }

    @Test
    void readsPagesForManyRowsOrOnceTheyAreCached() {
        var _ = loadRows(createRandomColumns(FILE_ROW_COUNT, 6));
        try (TestDatabase reader = startReader()) {
            DataFileCache files = reader.storage.getFileCache();
            StoredFile file = listFiles(reader).getFirst();
            assertThat(files.readsOnlySlots(file, listColumns(), Indexes.createRange(0, FILE_ROW_COUNT)))
                    .isFalse();
            assertThat(files.readsOnlySlots(file, listColumns(), new int[] {7})).isTrue();
            files.fetchColumns(file, listColumns());
            assertThat(files.readsOnlySlots(file, listColumns(), new int[] {7})).isFalse();
        }
    }

    @Test
    void theWriterCachesNoSlots() {
        var _ = loadRows(createRandomColumns(FILE_ROW_COUNT, 6));
        StoredFile file = listFiles(writer).getFirst();
        assertThat(file.getColumnBytes()).isLessThan(file.getSizeBytes() * 6 / 10);
        assertThat(writer.storage.getBlockCache().findObject(file.getObjectKey()))
                .isNotNull();
        assertThat(writer.storage.getCacheSizeBytes()).isLessThan(file.getSizeBytes() * 8 / 10);
        assertThat(writer.storage.getFileCache().estimateMissingBytes(file, listColumns()))
                .isZero();
    }

    @Test
    void fetchesLargeValuesOnlyForTheirOwnRowsAndColumns() {
        int rowCount = 2000;
        RowBatch rows = loadRows(List.of(
                createBytes(rowCount, row -> row % 500 == 7 ? 100_000 : 5),
                createBytes(rowCount, _ -> 2000),
                createBytes(rowCount, row -> row / 100 == 9 ? 900 : 10)));
        List<ColumnDefinition> smallColumns =
                List.of(listColumns().get(0), listColumns().get(1));
        try (TestDatabase reader = startReader()) {
            StoredFile file = listFiles(reader).getFirst();
            assertThat(file.getSizeBytes() - file.getColumnBytes()).isLessThan(200_000);
            assertThat(file.getDescriptor().getRowSlots().getSlots().getOverflowBytes())
                    .isPositive();
            ReadStatistics reads = new ReadStatistics();
            int[] neighbors = {6, 8};
            assertSameRows(
                    reads.measureReads(() -> readRows(reader, smallColumns, neighbors)),
                    rows.selectColumns(List.of(0, 1)),
                    neighbors);
            assertThat(reads.getFetchedBytes()).isLessThan(8000);
            int[] rowIndexes = {6, 7, 950};
            assertSameRows(readRows(reader, listColumns(), rowIndexes), rows, rowIndexes);
            assertThat(SlotVerifier.findDifference(file)).isEmpty();
        }
    }

    @Test
    void readsAWideRowWithOneSmallRequest() {
        RowBatch rows = loadRows(createRandomColumns(2000, 200));
        try (TestDatabase reader = startReader()) {
            ReadStatistics reads = new ReadStatistics();
            int[] rowIndexes = {1234};
            assertSameRows(reads.measureReads(() -> readRows(reader, listColumns(), rowIndexes)), rows, rowIndexes);
            assertThat(reads.getFetchedBytes()).isBetween(1000L, 9000L);
        }
    }

    @Test
    void convertsAddedDroppedAndWidenedColumns() {
        RowBatch rows = loadRows(createRandomColumns(FILE_ROW_COUNT, 3));
        List<ColumnDefinition> altered = List.of(
                listColumns().get(0),
                new ColumnDefinition(3, "c3", SqlType.INTEGER, false),
                new ColumnDefinition(4, "c4", SqlType.TEXT, false),
                new ColumnDefinition(2, "c2", SqlType.BIGINT, false));
        writer.commitWorkspace(writer.beginSchemaChange(
                new SchemaChange.AlterRelation(new TableDefinition(TABLE_ID, "public", "t", altered, List.of(0), 5))));
        try (TestDatabase reader = startReader()) {
            ReadStatistics reads = new ReadStatistics();
            assertThat(reads.measureReads(() -> readRows(reader, altered, new int[] {77}))
                            .getRow(0))
                    .containsExactly(
                            77L, rows.getRow(77).get(3), null, rows.getRow(77).get(2));
            assertThat(reads.getFetchedBytes()).isLessThan(4000);
        }
    }

    @Test
    void verificationFindsSlotsThatDifferOrBelongElsewhere() {
        var _ = loadRows(createRandomColumns(FILE_ROW_COUNT, 3));
        try (TestDatabase reader = startReader()) {
            StoredFile file = listFiles(reader).getFirst();
            DataFileDescriptor.Builder otherSeed = file.getDescriptor().toBuilder();
            otherSeed.getRowSlotsBuilder().getSlotsBuilder().setChecksumSeed(1);
            TestDatabase.assertFails(
                    SqlState.DATA_CORRUPTED, () -> SlotVerifier.findDifference(replaceDescriptor(file, otherSeed)));
            DataFileDescriptor.Builder swappedColumns = file.getDescriptor().toBuilder();
            swappedColumns.getRowSlotsBuilder().clearColumnIdBounds().addAllColumnIdBounds(List.of(0, 2, 3, 4, 2, 3));
            assertThat(SlotVerifier.findDifference(replaceDescriptor(file, swappedColumns)))
                    .hasValueSatisfying(difference -> assertThat(difference).endsWith("at position 0"));
        }
    }

    @Test
    void writesNoSlotsBeforeTheUpgradeIsFinalized() {
        writer.close();
        writer = new TestDatabase(store, createOptions(), new ClusterFormat(6));
        var _ = loadRows(createRandomColumns(FILE_ROW_COUNT, 3));
        StoredFile file = listFiles(writer).getFirst();
        assertThat(file.hasRowSlots()).isFalse();
        assertThat(file.getColumnBytes()).isEqualTo(file.getSizeBytes());
    }

    private static StoredFile replaceDescriptor(StoredFile file, DataFileDescriptor.Builder descriptor) {
        return new StoredFile(file.getStorage(), descriptor.build(), file.getRowIds(), List.of());
    }

    private TableStorage.Options createOptions() {
        return new TableStorage.Options(
                directory.resolve(UUID.randomUUID().toString()), 1 << 26, 2, 1 << 26, 40, 3, FILE_ROW_COUNT);
    }

    private List<ColumnVector> createRandomColumns(int rowCount, int columnCount) {
        return IntStream.range(0, columnCount)
                .mapToObj(_ -> TestColumns.createColumn(SqlType.INTEGER, rowCount, _ -> random.nextLong(1 << 30)))
                .toList();
    }

    private ColumnVector createBytes(int rowCount, LongFunction<Integer> getLength) {
        return ColumnVector.of(
                SqlType.BYTEA,
                LongStream.range(0, rowCount)
                        .mapToObj(row -> {
                            byte[] value = new byte[getLength.apply(row)];
                            random.nextBytes(value);
                            return value;
                        })
                        .toList());
    }

    /** Creates a table of an ascending key and {@code values}, and returns its rows. */
    private RowBatch loadRows(List<ColumnVector> values) {
        int rowCount = values.getFirst().size();
        List<ColumnVector> vectors = new ArrayList<>(values);
        vectors.addFirst(TestColumns.createColumn(SqlType.BIGINT, rowCount, row -> row));
        List<ColumnDefinition> columns = IntStream.range(0, vectors.size())
                .mapToObj(
                        id -> new ColumnDefinition(id, "c" + id, vectors.get(id).getType(), id == 0))
                .toList();
        writer.createTable(new TableDefinition(TABLE_ID, "public", "t", columns, List.of(0), columns.size()));
        RowBatch rows = new RowBatch(vectors, rowCount);
        for (int start = 0; start < rowCount; start += FILE_ROW_COUNT) {
            int count = Math.min(FILE_ROW_COUNT, rowCount - start);
            writer.commitWorkspace(TestDatabase.insertRows(
                    writer.beginTransaction(), rows.gather(Indexes.createRange(start, start + count), count)));
        }
        return rows;
    }

    private List<ColumnDefinition> listColumns() {
        return writer.head.getTable(TABLE_ID).getDefinition().columns();
    }

    private TestDatabase startReader() {
        TestDatabase reader = new TestDatabase(store, createOptions());
        reader.head = Checkpoint.readState(
                reader.storage,
                TestDatabase.PREFIX,
                Checkpoint.write(writer.head, null).getRoot());
        return reader;
    }

    private static List<StoredFile> listFiles(TestDatabase database) {
        return database.head.getTable(TABLE_ID).getSegments().stream()
                .map(segment -> (StoredFile) segment.data())
                .toList();
    }

    private static RowBatch readRows(TestDatabase reader, List<ColumnDefinition> columns, int[] rowIndexes) {
        return RowReader.readAddresses(
                reader.head.getTable(TABLE_ID),
                columns,
                Arrays.stream(rowIndexes)
                        .mapToLong(index -> RowIdSpace.BULK.firstId + index)
                        .toArray());
    }

    private static void assertSameRows(RowBatch actual, RowBatch allRows, int[] rowIndexes) {
        RowBatch expected = allRows.gather(rowIndexes, rowIndexes.length);
        assertThat(actual.columns()).hasSameSizeAs(expected.columns());
        for (int index = 0; index < expected.columns().size(); index++) {
            TestColumns.assertSameValues(actual.getColumn(index), expected.getColumn(index));
        }
    }
}
