package io.wharf.table;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.SqlState;
import io.wharf.data.SqlType;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.index.IndexMaintenance;
import io.wharf.table.index.PrimaryKeyRuns;
import io.wharf.table.state.StoredFile;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrimaryKeyRunsTest {
    private static final int FILE_COUNT = 40;
    private static final int FILE_ROW_COUNT = 500;

    private TestDatabase database;

    @BeforeEach
    void createTable(@TempDir Path directory) {
        database = new TestDatabase(new InMemoryObjectStore(), createOptions(directory));
        database.createTable(TestDatabase.defineTable(TABLE_ID, "t", List.of(SqlType.BIGINT)));
    }

    private static TableStorage.Options createOptions(Path directory) {
        return new TableStorage.Options(directory, 1 << 20, 2, 1 << 26, 40, 3, FILE_ROW_COUNT);
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @Test
    void buildsNoRunsForAscendingKeys() {
        for (int file = 0; file < FILE_COUNT; file++) {
            database.commitRows(LongStream.range((long) file * FILE_ROW_COUNT, (file + 1L) * FILE_ROW_COUNT));
        }
        assertThat(new IndexMaintenance(database.head, TABLE_ID).listLayoutIds())
                .isEmpty();
    }

    @Test
    void searchesNoRunsWhileTheIndexesOfIntegerKeysFitTheCache() {
        Random random = new Random(1);
        for (int file = 0; file < FILE_COUNT * 3 / 4; file++) {
            database.commitRows(random.longs(FILE_ROW_COUNT));
        }
        completeRuns();
        assertThat(PrimaryKeyRuns.findSearchedIndex(database.head.getTableState(TABLE_ID)))
                .isNull();
    }

    @Test
    void findsRandomKeysWithoutTheKeyIndexesOfFiles(@TempDir Path readerDirectory) {
        Random random = new Random(1);
        long[] keys = random.longs(FILE_COUNT * FILE_ROW_COUNT).toArray();
        for (int start = 0; start < keys.length; start += FILE_ROW_COUNT) {
            database.commitRows(Arrays.stream(keys, start, start + FILE_ROW_COUNT));
        }
        completeRuns();
        database.commitWorkspace(TestDatabase.deleteKeys(database.beginTransaction(), Arrays.stream(keys, 0, 60)));
        database.commitRows(Arrays.stream(keys, 0, 20));
        database.commitChanges(database.prepareFlush());
        database.commitRows(Arrays.stream(keys, 20, 40));
        Map<Object, Long> expectedAddresses = new HashMap<>();
        database.scanTable(database.head).forEach((address, row) -> expectedAddresses.put(row.getFirst(), address));
        try (TestDatabase reader = new TestDatabase(database.store, createOptions(readerDirectory))) {
            reader.head = Checkpoint.readState(
                    reader.storage,
                    TestDatabase.PREFIX,
                    Checkpoint.write(database.head, null).getRoot());

            assertThat(reader.head
                            .getTable(TABLE_ID)
                            .findKeys(
                                    TestDatabase.createRows(Arrays.stream(keys)).selectColumns(List.of(0))))
                    .isEqualTo(Arrays.stream(keys)
                            .map(key -> expectedAddresses.getOrDefault(key, TableSnapshot.ABSENT))
                            .toArray());
            assertThat(reader.head.getTable(TABLE_ID).getSegments())
                    .noneMatch(segment -> segment.data() instanceof StoredFile file
                            && file.getKeyIndexes().findMappedKeyIndex() != null);
            assertThat(PrimaryKeyRuns.findSearchedIndex(reader.head.getTableState(TABLE_ID)))
                    .isNotNull();
            for (int newKeyCount : List.of(1, 100)) {
                TestDatabase.assertFails(
                        SqlState.UNIQUE_VIOLATION,
                        () -> reader.commitRows(
                                LongStream.concat(random.longs(newKeyCount), LongStream.of(keys[9000]))));
                reader.commitRows(
                        LongStream.concat(random.longs(newKeyCount), LongStream.of(keys[50 + newKeyCount % 2])));
            }
        }
    }

    private void completeRuns() {
        long layoutId =
                new IndexMaintenance(database.head, TABLE_ID).listLayoutIds().getFirst();
        Stream.generate(() -> new IndexMaintenance(database.head, TABLE_ID)
                        .findNextStep(layoutId, IndexMaintenance.BuildOrder.NEWEST_FIRST))
                .takeWhile(Optional::isPresent)
                .forEach(step -> database.commitChanges(step.orElseThrow().get()));
    }
}
