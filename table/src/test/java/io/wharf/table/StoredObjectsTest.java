package io.wharf.table;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static io.wharf.table.TestDatabase.assertFails;
import static io.wharf.table.TestDatabase.createRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.wharf.common.SqlState;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.store.ObjectStore;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.key.KeyIndex;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.FileStatisticsEncoding;
import io.wharf.table.state.StoredFile;
import io.wharf.table.write.Changes;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.Workspace;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Data files, checkpoints and the cache, as a second node sees them. */
class StoredObjectsTest {
    private static final long CACHE_CAPACITY_BYTES = 8000;
    private static final TableDefinition TABLE = TestDatabase.defineTable(TABLE_ID, "t", List.of(SqlType.BIGINT));

    private TestDatabase writer;
    private TestDatabase reader;

    @BeforeEach
    void startNodes(@TempDir Path directory) {
        writer = new TestDatabase(directory.resolve("writer"));
        reader = new TestDatabase(
                writer.store, TableStorage.Options.createDefault(directory.resolve("reader"), CACHE_CAPACITY_BYTES));
    }

    @AfterEach
    void stopNodes() {
        writer.close();
        reader.close();
    }

    private void loadFiles(int fileCount) {
        writer.createTable(TABLE);
        for (long file = 0; file < fileCount; file++) {
            writer.commitRows(LongStream.range(file * 100, file * 100 + 100));
        }
        reader.head = Checkpoint.readState(
                reader.storage,
                TestDatabase.PREFIX,
                Checkpoint.write(writer.head, null).getRoot());
    }

    private static DataFile getFirstFile(TestDatabase database) {
        return (DataFile)
                database.head.getTable(TABLE_ID).getSegments().getFirst().data();
    }

    @Test
    void tableLargerThanCacheIsReadable() {
        loadFiles(40);

        assertThat(reader.scanTable(reader.head)).hasSize(4000).isEqualTo(writer.scanTable(writer.head));
        for (int round = 0; round < 2; round++) {
            assertThat(reader.head
                            .getTable(TABLE_ID)
                            .findKeys(createRows(LongStream.range(0, 4000)).selectColumns(List.of(0))))
                    .doesNotContain(-1L);
        }

        assertThat(reader.storage.getCacheSizeBytes()).isLessThanOrEqualTo(CACHE_CAPACITY_BYTES);
        assertThat(Arrays.stream(TableStorage.getObjectDirectory(
                                        reader.storage.getOptions().directory())
                                .toFile()
                                .listFiles())
                        .mapToLong(file -> file.length())
                        .sum())
                .isEqualTo(reader.storage.getCacheSizeBytes());
    }

    @ParameterizedTest
    @ValueSource(ints = {18, 30})
    void readsChosenRows(int keyPrecision) {
        SqlType keyType = SqlType.createNumeric(keyPrecision, 0);
        TableDefinition table = TestDatabase.defineTable(TABLE_ID, "t", List.of(keyType));
        writer.createTable(table);
        RowBatch rows = RowBatch.of(
                table.getColumnTypes(),
                LongStream.range(0, 5000)
                        .mapToObj(key -> List.of(BigDecimal.valueOf(key), -key))
                        .toList());
        writer.commitWorkspace(TestDatabase.insertRows(writer.beginTransaction(), rows));
        DataFile file = getFirstFile(writer);
        List<ColumnDefinition> columns =
                List.of(table.columns().getLast(), new ColumnDefinition(7, "added", SqlType.TEXT, false));

        RowBatch chosen = writer.storage.getFileCache().readRows(file, columns, new int[] {0, 2048, 2048, 4999});

        assertThat(file.isPaged()).isTrue();
        assertThat(IntStream.range(0, chosen.rowCount()).mapToObj(chosen::getRow))
                .containsExactly(
                        Arrays.asList(0L, null),
                        Arrays.asList(-2048L, null),
                        Arrays.asList(-2048L, null),
                        Arrays.asList(-4999L, null));
    }

    @Test
    void scansDoNotEvictAKeyIndexInUse() {
        loadFiles(40);
        StoredFile file = (StoredFile) getFirstFile(reader);
        KeyIndex index = file.loadKeyIndex();
        assertThat(reader.scanTable(reader.head)).hasSize(4000);
        assertThat(reader.storage.getReadStatistics().getFetchedBytes()).isGreaterThan(CACHE_CAPACITY_BYTES);
        assertThat(file.getKeyIndexes().findMappedKeyIndex()).isSameAs(index);
    }

    @Test
    void corruptOrAbsentFileIsAnErrorAndIsNotCached() {
        loadFiles(1);
        String key = getFirstFile(reader).getObjectKey();
        ByteString content = writer.store.getObject(key).orElseThrow().content();
        writer.store.putObject(key, content.substring(1).concat(content.substring(0, 1)));
        assertFails(SqlState.DATA_CORRUPTED, () -> reader.scanTable(reader.head));
        writer.store.deleteObject(key);
        assertFails(SqlState.SNAPSHOT_TOO_OLD, () -> reader.scanTable(reader.head));
        writer.store.putObject(key, content);
        assertThat(reader.scanTable(reader.head)).hasSize(100);
    }

    @Test
    void largeWriteIsPrefetchedOnlyWhereKeysWereRead(@TempDir Path smallDirectory) {
        loadFiles(40);
        Workspace workspace = writer.beginTransaction();
        for (long firstKey = 0; firstKey < 4000; firstKey += 100) {
            workspace = TestDatabase.insertRows(
                    TestDatabase.deleteKeys(workspace, LongStream.range(firstKey, firstKey + 50)),
                    createRows(LongStream.range(firstKey, firstKey + 50)));
        }
        TransactionChanges changes = workspace.toChanges();
        List<DataFile> files =
                writer.head.listFilesToPrefetch(changes).getFirst().files();
        assertThat(files).hasSize(40);
        long cacheBytes = 8 * files.stream().mapToLong(DataFile::getSizeBytes).sum();
        try (TestDatabase small = new TestDatabase(
                writer.store, new TableStorage.Options(smallDirectory, cacheBytes, 2, 1 << 26, 40, 3, 70))) {
            small.head = Checkpoint.readState(
                    small.storage,
                    TestDatabase.PREFIX,
                    Checkpoint.write(writer.head, null).getRoot());
            assertThat(small.head
                            .getTable(TABLE_ID)
                            .findKeys(createRows(LongStream.of(710)).selectColumns(List.of(0))))
                    .doesNotContain(-1L);
            assertThat(small.head.listFilesToPrefetch(changes).getFirst().files())
                    .extracting(DataFile::getObjectKey)
                    .containsExactly(files.get(7).getObjectKey());
        }
    }

    @Test
    void prefetchedCommitNeedsNoStore() {
        loadFiles(5);
        Workspace workspace = TestDatabase.deleteKeys(writer.beginTransaction(), LongStream.range(0, 400));
        TransactionChanges changes = TestDatabase.insertRows(workspace, createRows(LongStream.range(0, 100)))
                .toChanges();
        TransactionChanges announcement = Changes.createAnnouncement(changes);
        reader.head.prefetchDeletes(announcement);
        reader.storage.prefetchKeyIndexes(
                reader.head.listNewFiles(announcement).getFirst().files());
        Changes.listObjects(changes).forEach(object -> writer.store.deleteObject(object.getKey()));
        reader.commitChanges(changes);
        assertThat(reader.head
                        .getTable(TABLE_ID)
                        .findKeys(createRows(LongStream.of(5)).selectColumns(List.of(0))))
                .doesNotContain(-1L);
    }

    @Test
    void fullFilesAndDeletesAreAnnouncedBeforeTheStatementEnds() {
        loadFiles(5);
        BlockingQueue<TransactionChanges> announcements = new LinkedBlockingQueue<>();
        writer.storage.setUploadListener((_, announcement) -> announcements.add(announcement));
        long[] addresses = writer.head
                .getTable(TABLE_ID)
                .findKeys(createRows(LongStream.range(0, 400)).selectColumns(List.of(0)));
        try (TableWriter tableWriter =
                writer.beginTransaction().openWriter(TABLE_ID, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            tableWriter.deleteRows(addresses, addresses.length);
            tableWriter.appendRows(createRows(LongStream.range(0, 100)));
            TransactionChanges fileAnnouncement = Uninterruptibles.takeUninterruptibly(announcements);

            TableWrite write = tableWriter.finish().toChanges().getWrites(0);

            assertThat(fileAnnouncement.getWrites(0).getFiles(0).getFile())
                    .isEqualTo(write.getFiles(0).getFile());
            assertThat(announcements.remove().getWrites(0).getFileDeletesList())
                    .isNotEmpty()
                    .isEqualTo(write.getFileDeletesList());
        }
    }

    @Test
    void checkpointUploadsOnlyChangedChunks() {
        loadFiles(3);
        Checkpoint first = Checkpoint.write(writer.head, null);
        writer.commitRows(LongStream.of(1000));
        List<ObjectReference> chunks =
                Checkpoint.listChunks(Checkpoint.write(writer.head, first).getRoot());
        assertThat(chunks)
                .containsAll(Checkpoint.listChunks(first.getRoot()))
                .hasSize(Checkpoint.listChunks(first.getRoot()).size() + 1);
        assertThat(writer.head.listObjects())
                .extracting(ObjectReference::getKey)
                .containsExactlyInAnyOrderElementsOf(writer.store.listAllObjects(TestDatabase.PREFIX + "data/").stream()
                        .map(ObjectStore.ObjectSummary::key)
                        .toList());
    }

    @Test
    void unknownFormatVersionIsRefused() {
        assertFails(
                SqlState.DATA_CORRUPTED,
                () -> writer.head.applyChanges(TransactionChanges.newBuilder()
                        .setFormatVersion(FormatVersions.LATEST_TRANSACTION_CHANGES + 1)
                        .build()));
    }

    @Test
    void statisticsBoundAllBatchesAndIgnoreNulls() {
        List<SqlType> types = List.of(SqlType.BIGINT, SqlType.DOUBLE, SqlType.TEXT, SqlType.NUMERIC, SqlType.DATE);
        List<ColumnDefinition> columns = IntStream.range(0, types.size())
                .mapToObj(id -> new ColumnDefinition(id, "c" + id, types.get(id), false))
                .toList();
        RowBatch first = RowBatch.of(
                types,
                List.of(
                        Arrays.asList(5L, Double.NaN, "b", new BigDecimal("1.50"), null),
                        Arrays.asList(null, null, null, null, null)));
        RowBatch second =
                RowBatch.of(types, List.of(Arrays.asList(9L, -1.0, "é".repeat(100), new BigDecimal("-2"), null)));
        StoredFile file = StoredFile.createBase(
                writer.storage,
                DataFileDescriptor.newBuilder()
                        .setStatistics(FileStatisticsEncoding.computeStatistics(columns, List.of(first, second)))
                        .build());
        assertThat(Maps.toMap(file.listColumnIds(), file::findStatistics))
                .isEqualTo(Map.of(
                        0, new ColumnStatistics(5L, 9L, 1, types.get(0), null),
                        1, new ColumnStatistics(-1.0, Double.NaN, 1, types.get(1), null),
                        2, new ColumnStatistics("b", null, 1, types.get(2), null),
                        3, new ColumnStatistics(new BigDecimal("-2"), new BigDecimal("1.50"), 1, types.get(3), null),
                        4, new ColumnStatistics(null, null, 3, types.get(4), null)));
    }
}
