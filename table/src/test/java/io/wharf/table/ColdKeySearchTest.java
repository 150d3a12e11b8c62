package io.wharf.table;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.common.ClusterFormat;
import io.wharf.common.SqlState;
import io.wharf.data.SqlType;
import io.wharf.data.vector.BatchList;
import io.wharf.data.vector.RowBatch;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.table.cache.ReadStatistics;
import io.wharf.table.cache.SlotVerifier;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.index.BulkKeyLookup;
import io.wharf.table.index.IndexMaintenance;
import io.wharf.table.index.PrimaryKeyRuns;
import io.wharf.table.index.StoredIndex;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableState;
import io.wharf.table.state.TableSubsets;
import io.wharf.table.write.Changes;
import io.wharf.table.write.KeyChanges;
import io.wharf.table.write.PartAssembler;
import io.wharf.table.write.StatementChanges;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.Workspace;
import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Searches for primary keys by a node that has never read the table, whose key indexes exceed its cache. */
@Tag("slow")
class ColdKeySearchTest {
    private static final int FILE_ROW_COUNT = 4000;
    private static final int FILE_COUNT = 10;
    private static final int ROW_COUNT = FILE_COUNT * FILE_ROW_COUNT;

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    enum KeyKind {
        CONSECUTIVE(SqlType.BIGINT, number -> number - 5000),
        WITH_GAPS(SqlType.BIGINT, number -> 3 * number + (HashCommon.mix(number) & 1)),
        SHUFFLED_BLOCKS(SqlType.INTEGER, number -> number ^ (HashCommon.mix(number >> 9) & 0x1C0)),
        WITH_LATE_KEYS(SqlType.BIGINT, number -> number % 100 == 0 ? number - (1L << 40) : number),
        CLUSTERED(SqlType.BIGINT, number -> (number % 3 << 50) + number),
        EXTREME(SqlType.BIGINT, number -> number % 2 == 0 ? Long.MAX_VALUE - number : Long.MIN_VALUE + number / 2),
        RANDOM_INTEGER(SqlType.BIGINT, HashCommon::mix),
        FLOAT(SqlType.DOUBLE, number -> (number - 9000) / 7.0),
        NUMERIC(SqlType.NUMERIC, number -> BigDecimal.valueOf(number, 1)),
        RANDOM_UUID(SqlType.UUID, number -> new UUID(HashCommon.mix(number), number)),
        ASCENDING_TEXT(SqlType.TEXT, "order %07d"::formatted);

        private final SqlType type;
        private final LongFunction<Object> createKey;

        KeyKind(SqlType type, LongFunction<Object> createKey) {
            this.type = type;
            this.createKey = createKey;
        }
    }

    @TempDir
    Path directory;

    /** Receives the key of each read. */
    private volatile Consumer<String> beforeRead = _ -> {};

    private final ObjectStore objects = new InMemoryObjectStore();
    private final ObjectStore store = Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
        if (method.getName().startsWith("get")) {
            beforeRead.accept(arguments[0].toString());
        }
        return method.invoke(objects, arguments);
    });
    private final Random random = new Random(1);
    private final ClusterFormat format = new ClusterFormat(6);
    private KeyKind kind = KeyKind.CONSECUTIVE;

    @SuppressWarnings("NullAway.Init") // Each test starts with createTable.
    private TestDatabase writer;

    @AfterEach
    void stopWriter() {
        writer.close();
    }

    @ParameterizedTest
    @EnumSource
    void findsWhatAScanFinds(KeyKind keyKind) {
        format.raiseVersion(ClusterFormat.LATEST_VERSION);
        loadTable(keyKind);
        assertThat(listFiles(writer))
                .allMatch(StoredFile::hasKeySlots)
                .allMatch(file -> SlotVerifier.findDifference(file).isEmpty());
        assertSearchesAreRight(false);
        for (int round = 0; round < 6; round++) {
            updateRows(300);
        }
        assertSearchesAreRight(false);
        completeRuns();
        writer.commitChanges(writer.prepareFold(TABLE_ID));
        assertThat(getTable(writer).getTree().hasStoredSets()).isTrue();
        updateRows(300);
        updateRows(20);
        assertSearchesAreRight(true);
    }

    @Test
    void searchesFilesAndRunsOfBothFormats() {
        loadTable(KeyKind.RANDOM_UUID);
        completeRuns();
        format.raiseVersion(ClusterFormat.LATEST_VERSION);
        for (int round = 0; round < 5; round++) {
            updateRows(300);
        }
        completeRuns();
        assertThat(listFiles(writer)).anyMatch(StoredFile::hasKeySlots).anyMatch(file -> !file.hasKeySlots());
        assertSearchesAreRight(true);
    }

    @Test
    void readsNothingForConsecutiveKeys() {
        format.raiseVersion(ClusterFormat.LATEST_VERSION);
        loadTable(KeyKind.CONSECUTIVE);
        assertThat(measureSearch(7, 12_345, ROW_COUNT - 1, ROW_COUNT).getReadBytes())
                .isZero();
        assertThat(writer.head.listObjects()).hasSize(FILE_COUNT);
    }

    @ParameterizedTest
    @EnumSource(names = {"WITH_GAPS", "SHUFFLED_BLOCKS"})
    void readsOneSmallSlotForAnAscendingKey(KeyKind keyKind) {
        format.raiseVersion(ClusterFormat.LATEST_VERSION);
        loadTable(keyKind);
        ReadStatistics reads = measureSearch(14_345);
        assertThat(reads.getRequestCount()).isEqualTo(1);
        assertThat(reads.getFetchedBytes()).isLessThan(2048);
    }

    @Test
    void coversOnlyTheFilesThatOverlap() {
        format.raiseVersion(ClusterFormat.LATEST_VERSION);
        loadTable(KeyKind.WITH_GAPS);
        long[] updatedNumbers = updateRows(300);
        for (int round = 0; round < 40; round++) {
            var _ = updateRows(100);
            completeRuns();
        }
        StoredIndex index = getPrimaryIndex();
        assertThat(index.countEntries()).isBetween(3000L, 4300L);
        assertThat(index.listUncoveredSegments(getTable(writer).getTree())).hasSizeBetween(FILE_COUNT, FILE_COUNT + 2);
        // Each delete file is a layer of the masks, with a page of its own, until maintenance folds them.
        writer.commitChanges(writer.prepareFold(TABLE_ID));
        ReadStatistics reads = measureSearch(updatedNumbers[0]);
        assertThat(reads.getRequestCount()).isBetween(3L, 14L);
        assertThat(reads.getFetchedBytes()).isLessThan(10_000);
    }

    @Test
    void searchesTheRunsWhileItWaitsForKeySlots() {
        format.raiseVersion(ClusterFormat.LATEST_VERSION);
        loadTable(KeyKind.WITH_GAPS);
        long[] updatedNumbers = updateRows(100);
        for (int round = 0; round < 5; round++) {
            var _ = updateRows(100);
        }
        completeRuns();
        RowBatch keys = createKeys(LongStream.concat(Arrays.stream(updatedNumbers), random.longs(50, 0, ROW_COUNT))
                .toArray());
        long[] expectedAddresses = getTable(writer).findKeys(keys);
        try (TestDatabase reader = startReader()) {
            CompletableFuture<Boolean> runRead =
                    new CompletableFuture<Boolean>().completeOnTimeout(false, 1, TimeUnit.MINUTES);
            beforeRead = key -> {
                var _ = key.endsWith(".parquet") ? runRead.join() : runRead.complete(true);
            };
            assertThat(getTable(reader).findKeys(keys)).isEqualTo(expectedAddresses);
            assertThat(runRead).isCompletedWithValue(true);
        }
    }

    @Test
    void findsTheChangedKeysOfATransactionWithoutReadingOtherRows() {
        format.raiseVersion(ClusterFormat.LATEST_VERSION);
        loadTable(KeyKind.WITH_GAPS);
        Workspace before = writer.beginTransaction();
        Workspace after = TestDatabase.insertRows(before, createRows(new long[] {ROW_COUNT}));
        long[] updatedNumbers = updateRows(30);
        StatementChanges changes = new StatementChanges(before, after, TABLE_ID);
        // This call also loads the masks.
        assertThat(changes.findChangedKeys(writer.beginTransaction(), true)
                        .otherKeys()
                        .rowCount())
                .isEqualTo(30);

        ReadStatistics reads = new ReadStatistics();
        KeyChanges keys = reads.measureReads(() -> changes.findChangedKeys(writer.beginTransaction(), false));
        assertThat(keys.contendedKeys().rowCount()).isZero();
        assertThat(keys.otherKeys().rowCount()).isEqualTo(updatedNumbers.length);
        assertThat(reads.getReadBytes()).isZero();
    }

    @Test
    void aFlushCoversUpdatedRowsButNotNewAscendingOnes() {
        format.raiseVersion(ClusterFormat.LATEST_VERSION);
        loadTable(KeyKind.CONSECUTIVE);
        for (int round = 0; round < 4; round++) {
            updateRows(100);
        }
        completeRuns();
        long entryCount = getPrimaryIndex().countEntries();
        updateRows(20);
        writer.commitWorkspace(TestDatabase.insertRows(
                writer.beginTransaction(),
                createRows(LongStream.range(ROW_COUNT, ROW_COUNT + 30).toArray())));
        writer.commitChanges(Changes.createSealTail(TABLE_ID));
        for (Segment chunk : getTable(writer).getTail()) {
            writer.commitChanges(Changes.rewriteSegments(writer.head, TABLE_ID, List.of(chunk)));
        }

        assertThat(getTable(writer).getTail()).isEmpty();
        assertThat(getPrimaryIndex().countEntries()).isEqualTo(entryCount + 18);
        assertSearchesAreRight(true);
    }

    @Test
    void searchesForSparseKeysInParallelWithoutWholeIndexes() {
        format.raiseVersion(ClusterFormat.LATEST_VERSION);
        kind = KeyKind.WITH_GAPS;
        writer = new TestDatabase(store, createOptions(), format);
        writer.createTable(TestDatabase.defineTable(TABLE_ID, "t", List.of(kind.type)));
        int rowCount = 1_000_000;
        for (long start = 0; start < rowCount; start += rowCount / 10) {
            writer.commitWorkspace(TestDatabase.insertRows(
                    writer.beginTransaction(),
                    createRows(LongStream.range(start, start + rowCount / 10).toArray())));
        }
        long[] numbers = random.longs(9000, 0, rowCount + 1000).toArray();
        try (TestDatabase reader = startReader()) {
            assertThat(BulkKeyLookup.findKeys(reader.head, TABLE_ID, new BatchList(List.of(createKeys(numbers)))))
                    .isEqualTo(Arrays.stream(numbers)
                            .map(number -> number < rowCount ? RowIdSpace.BULK.firstId + number : TableSnapshot.ABSENT)
                            .toArray());
            assertThat(reader.storage
                            .getBlockCache()
                            .findObject(listFiles(reader).getFirst().getObjectKey()))
                    .isNull();
        }
    }

    private StoredIndex getPrimaryIndex() {
        return Objects.requireNonNull(PrimaryKeyRuns.findSearchedIndex(getTable(writer)));
    }

    @Test
    void readsOnlySmallPagesOfFiltersForNewRandomKeys() {
        format.raiseVersion(ClusterFormat.LATEST_VERSION);
        loadTable(KeyKind.RANDOM_UUID);
        completeRuns();
        assertThat(measureSearch(ROW_COUNT + 1).getFetchedBytes()).isBetween(260L, 5000L);
        assertThat(measureSearch(12_345).getFetchedBytes()).isLessThan(10_000);
    }

    private void loadTable(KeyKind keyKind) {
        kind = keyKind;
        writer = new TestDatabase(store, createOptions(), format);
        writer.createTable(TestDatabase.defineTable(TABLE_ID, "t", List.of(kind.type)));
        for (long start = 0; start < ROW_COUNT; start += FILE_ROW_COUNT) {
            writer.commitWorkspace(TestDatabase.insertRows(
                    writer.beginTransaction(),
                    createRows(LongStream.range(start, start + FILE_ROW_COUNT).toArray())));
        }
    }

    /** Deletes random rows, and inserts most of them again. Returns the numbers of those. */
    @CanIgnoreReturnValue
    private long[] updateRows(int count) {
        long[] numbers = random.longs(0, ROW_COUNT).distinct().limit(count).toArray();
        long[] keptNumbers = Arrays.copyOf(numbers, count * 9 / 10);
        Workspace workspace = writer.beginTransaction();
        long[] addresses = getTable(writer).findKeys(createKeys(numbers));
        try (TableWriter changes = workspace.openWriter(TABLE_ID, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            changes.deleteRows(addresses, addresses.length);
            changes.appendRows(createRows(keptNumbers));
            writer.commitWorkspace(changes.finish());
        }
        return keptNumbers;
    }

    private void completeRuns() {
        for (long layoutId : new IndexMaintenance(writer.head, TABLE_ID).listLayoutIds()) {
            Stream.generate(() -> new IndexMaintenance(writer.head, TABLE_ID)
                            .findNextStep(layoutId, IndexMaintenance.BuildOrder.OLDEST_FIRST))
                    .takeWhile(Optional::isPresent)
                    .forEach(step -> writer.commitChanges(step.orElseThrow().get()));
        }
    }

    private void assertSearchesAreRight(boolean expectsRuns) {
        Map<Object, Long> addressesByKey = new HashMap<>();
        writer.scanTable(writer.head).forEach((address, row) -> addressesByKey.put(row.getFirst(), address));
        try (TestDatabase reader = startReader()) {
            assertThat(PrimaryKeyRuns.findSearchedIndex(getTable(reader)) != null)
                    .isEqualTo(expectsRuns);
            for (int keyCount : new int[] {1, 50, 3000, 5000}) {
                long[] numbers = LongStream.concat(
                                LongStream.of(0, 0, FILE_ROW_COUNT - 1, FILE_ROW_COUNT, ROW_COUNT - 1, ROW_COUNT),
                                random.longs(keyCount, 0, ROW_COUNT * 5 / 4))
                        .toArray();
                assertThat(BulkKeyLookup.findKeys(reader.head, TABLE_ID, new BatchList(List.of(createKeys(numbers)))))
                        .isEqualTo(Arrays.stream(numbers)
                                .map(number ->
                                        addressesByKey.getOrDefault(kind.createKey.apply(number), TableSnapshot.ABSENT))
                                .toArray());
                if (keyCount == 3000) {
                    assertThat(listFiles(reader))
                            .filteredOn(StoredFile::hasKeySlots)
                            .allMatch(file -> file.getKeyIndexes().findMappedKeyIndex() == null);
                }
            }
        }
        assertPartFindsKeys(addressesByKey, expectsRuns);
        try (TestDatabase reader = startReader()) {
            for (int newKeyCount : new int[] {1, 100}) {
                long present = random.longs(0, ROW_COUNT)
                        .filter(number -> addressesByKey.containsKey(kind.createKey.apply(number)))
                        .findFirst()
                        .orElseThrow();
                RowBatch rows = createRows(LongStream.concat(
                                LongStream.range(2 * ROW_COUNT, 2 * ROW_COUNT + newKeyCount), LongStream.of(present))
                        .toArray());
                TestDatabase.assertFails(
                        SqlState.UNIQUE_VIOLATION,
                        () -> reader.commitWorkspace(TestDatabase.insertRows(reader.beginTransaction(), rows)));
            }
        }
    }

    /** The subset for a part of a distributed write lacks the first file, as if it were pruned. */
    private void assertPartFindsKeys(Map<Object, Long> addressesByKey, boolean expectsRuns) {
        try (TestDatabase reader = startReader()) {
            TableState table = getTable(reader);
            Segment pruned = table.getSegment(RowIdSpace.BULK.firstId);
            List<Segment> segments = new ArrayList<>(table.getSegments());
            segments.remove(pruned);
            PartAssembler assembler = new PartAssembler(reader.beginTransaction(), TABLE_ID);
            assembler.storeMemoryRows(table.getDefinition(), segments);
            TableState subset = TableSubsets.decodeTable(
                    reader.storage, assembler.encodeSearchedSubset(table.getDefinition(), segments));
            long[] numbers = new Random(2).longs(2000, 0, ROW_COUNT * 5 / 4).toArray();

            assertThat(PrimaryKeyRuns.findSearchedIndex(subset) != null).isEqualTo(expectsRuns);
            assertThat(subset.findKeys(createKeys(numbers)))
                    .isEqualTo(Arrays.stream(numbers)
                            .map(number ->
                                    addressesByKey.getOrDefault(kind.createKey.apply(number), TableSnapshot.ABSENT))
                            .map(address -> address != TableSnapshot.ABSENT
                                            && table.getSegment(address).equals(pruned)
                                    ? TableSnapshot.ABSENT
                                    : address)
                            .toArray());
        } catch (InvalidProtocolBufferException exception) {
            throw new AssertionError(exception);
        }
    }

    private ReadStatistics measureSearch(long... numbers) {
        try (TestDatabase reader = startReader()) {
            ReadStatistics reads = new ReadStatistics();
            assertThat(reads.measureReads(() -> getTable(reader).findKeys(createKeys(numbers))))
                    .isEqualTo(getTable(writer).findKeys(createKeys(numbers)));
            return reads;
        }
    }

    private RowBatch createRows(long[] numbers) {
        List<List<Object>> rows = new ArrayList<>();
        Arrays.stream(numbers).forEach(number -> rows.add(List.of(kind.createKey.apply(number), number)));
        return RowBatch.of(List.of(kind.type, SqlType.BIGINT), rows);
    }

    private RowBatch createKeys(long[] numbers) {
        return createRows(numbers).selectColumns(List.of(0));
    }

    private TableStorage.Options createOptions() {
        return new TableStorage.Options(
                directory.resolve(UUID.randomUUID().toString()), 1 << 20, 2, 1 << 26, 40, 3, FILE_ROW_COUNT);
    }

    private TestDatabase startReader() {
        TestDatabase reader = new TestDatabase(store, createOptions(), format);
        reader.head = Checkpoint.readState(
                reader.storage,
                TestDatabase.PREFIX,
                Checkpoint.write(writer.head, null).getRoot());
        return reader;
    }

    private static TableState getTable(TestDatabase database) {
        return database.head.getTableState(TABLE_ID);
    }

    private static List<StoredFile> listFiles(TestDatabase database) {
        return getTable(database).getSegments().stream()
                .map(Segment::data)
                .filter(StoredFile.class::isInstance)
                .map(StoredFile.class::cast)
                .toList();
    }
}
