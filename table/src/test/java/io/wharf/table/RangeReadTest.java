package io.wharf.table;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static io.wharf.table.TestDatabase.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.wharf.common.ClusterFormat;
import io.wharf.common.SqlState;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.BatchList;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.index.BulkKeyLookup;
import io.wharf.table.key.KeyIndexReader;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.StoredFile;
import io.wharf.table.write.TableWriter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a node transfers from the store to look up keys and rows in uncached files without slots, as cluster format 6 has them. */
@Tag("slow")
class RangeReadTest {
    private static final int FILE_ROW_COUNT = 130_000;
    private static final long LARGE_CACHE_BYTES = 1L << 30;

    enum KeyKind {
        SERIAL,
        RANDOM_INTEGER,
        RANDOM_UUID,
        TEXT;

        SqlType getType() {
            return this == TEXT ? SqlType.TEXT : this == RANDOM_UUID ? SqlType.UUID : SqlType.BIGINT;
        }

        Object createKey(long number) {
            return switch (this) {
                case SERIAL -> number;
                case RANDOM_INTEGER -> HashCommon.mix(number);
                case RANDOM_UUID -> new UUID(HashCommon.mix(number), number);
                case TEXT -> number == 0 ? "" : "key " + number;
            };
        }
    }

    @TempDir
    Path directory;

    private final ObjectStore store = new InMemoryObjectStore();
    private final AtomicInteger downloadCount = new AtomicInteger();
    private final AtomicLong rangeBytes = new AtomicLong();
    private KeyKind keyKind = KeyKind.SERIAL;
    private int valueLength = 16;

    private TestDatabase writer;

    @BeforeEach
    void startWriter() {
        writer = new TestDatabase(
                store,
                TableStorage.Options.createDefault(directory.resolve("writer"), LARGE_CACHE_BYTES),
                new ClusterFormat(6));
    }

    @AfterEach
    void stopWriter() {
        writer.close();
    }

    @ParameterizedTest
    @EnumSource
    void findsTheSameKeysAndRowsAsWholeFiles(KeyKind kind) {
        keyKind = kind;
        loadFiles(2, FILE_ROW_COUNT);
        deleteKeys(LongStream.range(1000, 3000));
        // Nothing fits in the first cache, and only Bloom filters in the second.
        for (long cacheBytes : new long[] {1000, 1_000_000}) {
            try (TestDatabase reader = startReader(cacheBytes)) {
                for (int keyCount : new int[] {0, 30, 5000}) {
                    long[] numbers = LongStream.concat(
                                    LongStream.of(0, 0, 127, 128, 1000, FILE_ROW_COUNT - 1, FILE_ROW_COUNT, -1),
                                    new Random(keyCount).longs(keyCount, 0, 3 * FILE_ROW_COUNT))
                            .toArray();
                    RowBatch keys = createKeys(Arrays.stream(numbers));
                    assertThat(BulkKeyLookup.findKeys(reader.head, TABLE_ID, new BatchList(List.of(keys))))
                            .isEqualTo(writer.head.getTable(TABLE_ID).findKeys(keys));
                    assertSameRows(
                            reader,
                            new Random(1)
                                    .ints(keyCount, 0, FILE_ROW_COUNT)
                                    .sorted()
                                    .toArray());
                }
            }
        }
        assertThat(downloadCount).hasValue(0);
    }

    @ParameterizedTest
    @EnumSource
    void bulkInsertConflictsOnlyWithLiveKeysOfUncachedFiles(KeyKind kind) {
        keyKind = kind;
        loadFiles(1, FILE_ROW_COUNT);
        deleteKeys(LongStream.of(0));
        try (TestDatabase reader = startReader(1000)) {
            assertFails(
                    SqlState.UNIQUE_VIOLATION,
                    () -> reader.commitWorkspace(TestDatabase.insertRows(
                            reader.beginTransaction(), createRows(LongStream.range(-9000, 2)))));
            reader.commitWorkspace(
                    TestDatabase.insertRows(reader.beginTransaction(), createRows(LongStream.range(-9000, 1))));
            assertThat(rangeBytes).hasPositiveValue();
        }
    }

    /** The cache holds about five of the eight filters. The blocks that are read for the other files must not evict them. */
    @Test
    void keepsBloomFiltersThatTakeMostOfTheCache() {
        keyKind = KeyKind.RANDOM_UUID;
        loadFiles(8, FILE_ROW_COUNT);
        long filterBytes = KeyIndexReader.getFilterRange(FILE_ROW_COUNT).length();
        try (TestDatabase reader = startReader(6 * filterBytes)) {
            Random random = new Random(1);
            for (int round = 0; round < 30; round++) {
                var _ = reader.head.getTable(TABLE_ID).findKeys(createKeys(random.longs(8, Long.MIN_VALUE, 0)));
            }
            assertThat(reader.head.getTable(TABLE_ID).getSegments().stream()
                            .map(segment -> ((StoredFile) segment.data())
                                    .getDescriptor()
                                    .getKeyIndex()
                                    .getObject()
                                    .getKey())
                            .filter(key -> reader.storage.getBlockCache().isComplete(key + "#filter")))
                    .hasSize(5);
        }
    }

    /** A commit can look up its keys more than once. A deleted key stays visible to earlier snapshots. */
    @Test
    void repeatedLookupOfAbsentKeysTransfersNothing() {
        keyKind = KeyKind.RANDOM_UUID;
        loadFiles(1, FILE_ROW_COUNT);
        try (TestDatabase reader = startReader(1000)) {
            TableSnapshot earlier = reader.head.getTable(TABLE_ID);
            RowBatch keys = createKeys(LongStream.range(-100, 100));
            long[] expected = writer.head.getTable(TABLE_ID).findKeys(keys);
            try (TableWriter table =
                    reader.beginTransaction().openWriter(TABLE_ID, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
                table.deleteRows(new long[] {expected[150]}, 1);
                reader.commitWorkspace(table.finish());
            }
            assertThat(reader.head.getTable(TABLE_ID).findKeys(keys)[150]).isEqualTo(TableSnapshot.ABSENT);
            assertThat(earlier.findKeys(keys)).isEqualTo(expected);

            rangeBytes.set(0);
            assertThat(earlier.findKeys(createKeys(LongStream.range(-100, 0)))).containsOnly(TableSnapshot.ABSENT);
            assertThat(rangeBytes).hasValue(0);
        }
    }

    @Test
    void lookupOfALargeValueTransfersOneSmallPageOnce() {
        valueLength = 10_000;
        loadFiles(1, 3000);
        try (TestDatabase reader = startReader(1_000_000)) {
            assertSameRows(reader, new int[] {1234});
            assertThat(rangeBytes.getAndSet(0)).isBetween(5000L, 200_000L);
            assertSameRows(reader, new int[] {1234});
            assertThat(rangeBytes).hasValue(0);
            assertSameRows(reader, new Random(1).ints(2000, 0, 3000).sorted().toArray());
            assertThat(downloadCount).hasValue(0);
            assertThat(getFirstFile(reader).estimateLargeValueBytes(1)).isBetween(10_000, 10_010);
        }
    }

    @Test
    void fileWithoutTrailerIsVerifiedWhole() {
        loadFiles(1, FILE_ROW_COUNT);
        try (TestDatabase reader = startReader(1_000_000)) {
            DataFileDescriptor.Builder descriptor = getFirstFile(reader).getDescriptor().toBuilder();
            descriptor.getObjectBuilder().clearTrailerOffset().clearTrailerCrc32C();
            StoredFile file = new StoredFile(
                    reader.storage, descriptor.build(), getFirstFile(reader).getRowIds(), List.of());
            assertThat(reader.storage
                            .getFileCache()
                            .readRows(
                                    file,
                                    reader.head
                                            .getTable(TABLE_ID)
                                            .getDefinition()
                                            .columns(),
                                    new int[] {125_000})
                            .getRow(0))
                    .isEqualTo(createRows(LongStream.of(125_000)).getRow(0));
            assertThat(rangeBytes).hasValueGreaterThanOrEqualTo(file.getSizeBytes());
        }
    }

    @Test
    void columnLoadTransfersOnlyItsOwnPages() {
        keyKind = KeyKind.RANDOM_INTEGER;
        valueLength = 64;
        loadFiles(1, FILE_ROW_COUNT);
        try (TestDatabase reader = startReader(LARGE_CACHE_BYTES)) {
            StoredFile file = getFirstFile(reader);
            LongArrayList keys = new LongArrayList();
            ColumnSource source =
                    reader.storage.getFileCache().openColumn(file, new ColumnDefinition(0, "k", SqlType.BIGINT, true));
            assertThat(source.readValues(_ -> false)).isFalse();
            assertThat(source.readValues(
                            part -> keys.addAll(LongArrayList.wrap(((LongVector) part).getValues(), part.size()))))
                    .isTrue();
            assertThat(keys.toLongArray())
                    .isEqualTo(LongStream.range(0, FILE_ROW_COUNT)
                            .map(HashCommon::mix)
                            .toArray());
            assertThat(rangeBytes).hasValueLessThan(file.getSizeBytes() / 3);
            assertThat(downloadCount).hasValue(0);
        }
    }

    @Test
    void corruptRangeIsAnErrorAndIsNotCached() {
        loadFiles(1, FILE_ROW_COUNT);
        ObjectReference object = getFirstFile(writer).getDescriptor().getObject();
        ByteString content = store.getObject(object.getKey()).orElseThrow().content();
        for (long offset : new long[] {40, object.getTrailerOffset() + 5, object.getSizeBytes() - 20}) {
            try (TestDatabase reader = startReader(1_000_000)) {
                byte[] corruptContent = content.toByteArray();
                corruptContent[(int) offset]++;
                store.putObject(object.getKey(), ByteString.copyFrom(corruptContent));
                assertFails(SqlState.DATA_CORRUPTED, () -> assertSameRows(reader, new int[] {0}));
                store.deleteObject(object.getKey());
                assertFails(SqlState.SNAPSHOT_TOO_OLD, () -> assertSameRows(reader, new int[] {0}));
                store.putObject(object.getKey(), content);
                assertSameRows(reader, new int[] {0});
                // The next reader would find the intact blocks on disk.
                reader.storage.getBlockCache().evictObject(object.getKey());
            }
        }
    }

    @Test
    void recurringLookupsFetchTheirPagesOnce() {
        loadFiles(1, FILE_ROW_COUNT);
        try (TestDatabase reader = startReader(LARGE_CACHE_BYTES)) {
            assertSameRows(reader, new int[] {7});
            assertThat(rangeBytes.getAndSet(0)).isBetween(1L, 200_000L);
            assertSameRows(reader, new int[] {8});
            assertThat(rangeBytes).hasValue(0);
            assertThat(downloadCount).hasValue(0);
        }
    }

    @Test
    void restartKeepsOnlyIntactCopies() throws IOException {
        loadFiles(2, 10_000);
        assertThat(countDownloadsOfScan()).isEqualTo(2);
        assertThat(countDownloadsOfScan()).isZero();
        File[] copies = TableStorage.getObjectDirectory(directory.resolve("reader"))
                .toFile()
                .listFiles();
        // A power loss leaves files with unwritten pages, and truncated files.
        Files.write(copies[0].toPath(), new byte[(int) copies[0].length()]);
        assertThat(countDownloadsOfScan()).isEqualTo(1);
        Files.write(copies[1].toPath(), new byte[0]);
        assertThat(countDownloadsOfScan()).isEqualTo(1);
        assertThat(countDownloadsOfScan()).isZero();
        try (TestDatabase reader = startReader(1000)) {
            assertThat(reader.storage.getCacheSizeBytes()).isZero();
            assertThat(copies).noneMatch(File::exists);
        }
    }

    private int countDownloadsOfScan() {
        try (TestDatabase reader = startReader(LARGE_CACHE_BYTES)) {
            assertThat(reader.scanTable(reader.head)).isEqualTo(writer.scanTable(writer.head));
            return (int) reader.storage.getReadStatistics().getRequestCount();
        }
    }

    private void loadFiles(int fileCount, long rowCount) {
        writer.createTable(new TableDefinition(
                TABLE_ID,
                "public",
                "t",
                List.of(
                        new ColumnDefinition(0, "k", keyKind.getType(), true),
                        new ColumnDefinition(1, "v", SqlType.TEXT, false)),
                List.of(0),
                2));
        for (long file = 0; file < fileCount; file++) {
            writer.commitWorkspace(TestDatabase.insertRows(
                    writer.beginTransaction(), createRows(LongStream.range(file * rowCount, (file + 1) * rowCount))));
        }
    }

    private void deleteKeys(LongStream numbers) {
        long[] addresses = writer.head.getTable(TABLE_ID).findKeys(createKeys(numbers));
        try (TableWriter table =
                writer.beginTransaction().openWriter(TABLE_ID, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            table.deleteRows(addresses, addresses.length);
            writer.commitWorkspace(table.finish());
        }
    }

    private TestDatabase startReader(long cacheBytes) {
        ObjectStore countingStore = Reflection.newProxy(ObjectStore.class, (_, method, arguments) -> {
            if (method.getName().equals("getFile")) {
                downloadCount.incrementAndGet();
            } else if (method.getName().equals("getRanges")) {
                ((List<?>) arguments[1]).forEach(range -> rangeBytes.addAndGet(((ObjectStore.Range) range).length()));
            }
            return method.invoke(store, arguments);
        });
        TestDatabase reader = new TestDatabase(
                countingStore, TableStorage.Options.createDefault(directory.resolve("reader"), cacheBytes));
        reader.head = Checkpoint.readState(
                reader.storage,
                TestDatabase.PREFIX,
                Checkpoint.write(writer.head, null).getRoot());
        return reader;
    }

    /** In the first file, the position of a row is its number. */
    private void assertSameRows(TestDatabase reader, int[] positions) {
        RowBatch actual = reader.storage
                .getFileCache()
                .readRows(
                        getFirstFile(reader),
                        reader.head.getTable(TABLE_ID).getDefinition().columns(),
                        positions);
        RowBatch expected = createRows(Arrays.stream(positions).asLongStream());
        assertThat(actual.rowCount()).isEqualTo(positions.length);
        for (int index = 0; index < positions.length; index++) {
            assertThat(actual.getRow(index)).isEqualTo(expected.getRow(index));
        }
    }

    private static StoredFile getFirstFile(TestDatabase database) {
        return (StoredFile)
                database.head.getTable(TABLE_ID).getSegments().getFirst().data();
    }

    private RowBatch createKeys(LongStream numbers) {
        return createRows(numbers).selectColumns(List.of(0));
    }

    private RowBatch createRows(LongStream numbers) {
        return RowBatch.of(
                List.of(keyKind.getType(), SqlType.TEXT),
                numbers.mapToObj(number -> {
                            byte[] value = new byte[valueLength / 2];
                            new Random(number).nextBytes(value);
                            return List.of(
                                    keyKind.createKey(number), HexFormat.of().formatHex(value));
                        })
                        .toList());
    }
}
