package io.wharf.table;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.proto.KeyIndexDescriptor;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.Rewrite;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.FileStatisticsEncoding;
import io.wharf.table.state.SegmentDifferences;
import io.wharf.table.write.Changes;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Operations whose work must depend on what they select or what changed, on descriptors of files that do not exist. */
class ManyFilesTest {
    private static final int FILE_COUNT = 50_000;
    private static final long KEYS_PER_FILE = 10;
    private static final TableDefinition TABLE = TestDatabase.defineTable(TABLE_ID, "t", List.of(SqlType.BIGINT));

    private TestDatabase database;

    @BeforeEach
    void createFiles(@TempDir Path directory) {
        database = new TestDatabase(directory);
        database.createTable(TABLE);
        addFiles(LongStream.range(0, FILE_COUNT).map(index -> index * KEYS_PER_FILE));
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @Test
    void selectsFilesByTestingFewBounds() {
        Random random = new Random(1);
        for (int round = 0; round < 20; round++) {
            long key = random.nextLong(FILE_COUNT * KEYS_PER_FILE);
            addFiles(LongStream.of(key));
            removeFile(random.nextInt(FILE_COUNT));
            database.commitRows(LongStream.of(-1 - round));
            Predicate<StatisticsSource> containsKey = source -> {
                ColumnStatistics statistics = source.findStatistics(0);
                return (Long) statistics.lowerBound() <= key && (Long) statistics.upperBound() >= key;
            };
            AtomicInteger testCount = new AtomicInteger();

            List<Segment> selected =
                    getTable().selectSegments(source -> testCount.incrementAndGet() > 0 && containsKey.test(source));

            assertThat(selected)
                    .hasSizeGreaterThan(1)
                    .isEqualTo(getTable().getSegments().stream()
                            .filter(segment -> !(segment.data() instanceof DataFile file) || containsKey.test(file))
                            .toList());
            assertThat(testCount.get()).isLessThan(300);
        }
        assertThat(getTable().getTail())
                .containsExactly(getTable().getSegments().getFirst());
        assertThat(getTable().getRowCount()).isEqualTo(FILE_COUNT * KEYS_PER_FILE + 20);
    }

    @Test
    void keepsFilesWithoutStatisticsOfTheColumn() {
        assertThat(getTable().selectSegments(source -> {
                    ColumnStatistics statistics = source.findStatistics(TABLE.nextColumnId());
                    return statistics == null || (statistics.upperBound() == null && statistics.nullCount() > 0);
                }))
                .hasSize(FILE_COUNT);
    }

    @Test
    void checkpointsReuseChunksWithinAndAcrossProcesses() {
        Random random = new Random(1);
        Checkpoint checkpoint = Checkpoint.write(database.head, null);
        for (int round = 0; round < 12; round++) {
            for (int removal = 0; removal < 20; removal++) {
                removeFile(random.nextInt(getTable().getSegments().size()));
            }
            addFiles(LongStream.range(0, random.nextInt(300)).map(_ -> random.nextLong(1 << 30)));
            database.commitRows(LongStream.of(-1 - round));
            Set<ObjectReference> oldChunks = Set.copyOf(Checkpoint.listChunks(checkpoint.getRoot()));

            checkpoint = Checkpoint.write(
                    database.head, round % 4 == 3 ? Checkpoint.fromRoot(checkpoint.getRoot()) : checkpoint);

            assertThat(oldChunks).hasSizeGreaterThan(300);
            assertThat(Checkpoint.listChunks(checkpoint.getRoot()))
                    .filteredOn(chunk -> !oldChunks.contains(chunk))
                    .hasSizeBetween(2, 30);
            DatabaseState restored = Checkpoint.readState(database.storage, TestDatabase.PREFIX, checkpoint.getRoot());
            assertThat(restored.listObjects().equals(database.head.listObjects()))
                    .isTrue();
            assertThat(restored.getTable(TABLE_ID).getRowCount())
                    .isEqualTo(getTable().getRowCount());
        }
    }

    @Test
    void listsTheDifferencesBetweenTwoStates() {
        DatabaseState older = database.head;
        removeFile(7);
        addFiles(LongStream.of(-100));

        assertThat(older.listObjectsChangedFrom(database.head))
                .extracting(ObjectReference::getKey)
                .containsExactly("file70", "index70");
        assertThat(database.head.listObjectsChangedFrom(older))
                .extracting(ObjectReference::getKey)
                .containsExactly("file-100", "index-100");
        assertThat(getTable().findChangedIndexes(older.getTable(TABLE_ID))).containsExactly(7, FILE_COUNT - 1);
    }

    private TableSnapshot getTable() {
        return database.head.getTable(TABLE_ID);
    }

    private void addFiles(LongStream firstKeys) {
        TransactionChanges.Builder changes = Changes.createBuilder();
        TableWrite.Builder write = changes.addWritesBuilder().setTableId(TABLE_ID);
        firstKeys.forEach(firstKey -> write.addFilesBuilder()
                .getFileBuilder()
                .setObject(ObjectReference.newBuilder().setKey("file" + firstKey))
                .setRowCount((int) KEYS_PER_FILE)
                .setKeyIndex(KeyIndexDescriptor.newBuilder()
                        .addColumnIds(0)
                        .setObject(ObjectReference.newBuilder().setKey("index" + firstKey))
                        .setLowerHigh(Long.MAX_VALUE)
                        .setUpperHigh(Long.MAX_VALUE))
                .setStatistics(FileStatisticsEncoding.computeStatistics(
                        TABLE.columns(),
                        List.of(TestDatabase.createRows(LongStream.of(firstKey, firstKey + KEYS_PER_FILE - 1))))));
        database.head = database.head.applyChanges(changes.build());
    }

    private void removeFile(int index) {
        if (getTable().getSegments().get(index).data() instanceof DataFile file) {
            database.head = database.head.applyChanges(Changes.createBuilder()
                    .addWrites(TableWrite.newBuilder()
                            .setTableId(TABLE_ID)
                            .setDeletedRowIds(SegmentDifferences.collectCommittedIds(List.of(database.head
                                            .getTableState(TABLE_ID)
                                            .getTree()
                                            .getSegmentAt(index)))
                                    .encodeSet()))
                    .addRewrites(Rewrite.newBuilder()
                            .setTableId(TABLE_ID)
                            .addInputs(Rewrite.Input.newBuilder()
                                    .setFirstRowId(file.getFirstRowId())
                                    .setRowCount(file.getRowCount())
                                    .setObjectKey(file.getObjectKey())))
                    .build());
        }
    }
}
