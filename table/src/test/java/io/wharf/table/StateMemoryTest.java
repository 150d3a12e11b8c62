package io.wharf.table;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.ClusterFormat;
import io.wharf.common.FormatFeature;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.checkpoint.LoadBudget;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Workspace;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateMemoryTest {
    private static final int ROW_COUNT = 800_000;
    private static final long MASK_BYTES = ROW_COUNT / Byte.SIZE;
    private static final int CLONE_COUNT = 10;

    private TestDatabase database;

    @BeforeEach
    void createTable(@TempDir Path directory) {
        // With this format, the masks of bulk deletes stay in the heap.
        database = new TestDatabase(
                new InMemoryObjectStore(),
                TableStorage.Options.createDefault(directory, 1 << 28),
                new ClusterFormat(FormatFeature.DELETE_RUNS.getFormatVersion() - 1));
        database.createTable(TestDatabase.defineTable(TABLE_ID, "items", List.of(SqlType.BIGINT)));
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @Test
    void clonesShareTheirMasksUntilTheyDiffer() {
        database.commitRows(LongStream.range(0, ROW_COUNT));
        deleteRemainder(0);
        // Only a mask that was read from a log entry or a checkpoint is shared.
        database.head = loadCheckpoint(LoadBudget.UNLIMITED);
        long sourceBytes = database.head.getMetadataBytes();
        for (long cloneId = TABLE_ID + 1; cloneId <= TABLE_ID + CLONE_COUNT; cloneId++) {
            Workspace workspace = database.beginSchemaChange(new SchemaChange.CreateRelation(
                    TestDatabase.defineTable(cloneId, "clone" + cloneId, List.of(SqlType.BIGINT))));
            database.commitWorkspace(workspace.cloneRows(cloneId, workspace, TABLE_ID));
        }
        long sharedBytes = database.head.getMetadataBytes();
        assertThat(sharedBytes - sourceBytes).isBetween(1L, MASK_BYTES / 2);
        AtomicLong loadedBytes = new AtomicLong();
        assertThat(loadCheckpoint(loadedBytes::addAndGet).getMetadataBytes()).isEqualTo(sharedBytes);
        assertThat(loadedBytes.get()).isBetween(MASK_BYTES, sharedBytes);

        database.commitWorkspace(TestDatabase.deleteKeys(database.beginTransaction(), LongStream.of(2)));
        assertThat(database.head.getMetadataBytes() - sharedBytes).isBetween(1L, MASK_BYTES / 10);
        deleteRemainder(1);
        assertThat(database.head.getMetadataBytes() - sharedBytes).isBetween(MASK_BYTES, MASK_BYTES * 12 / 10);

        for (long cloneId = TABLE_ID + 1; cloneId <= TABLE_ID + CLONE_COUNT; cloneId++) {
            DeletionMask mask =
                    database.head.getTable(cloneId).getSegments().getFirst().deletions();
            assertThat(List.of(mask.isDeleted(0), mask.isDeleted(1), mask.isDeleted(2)))
                    .containsExactly(true, false, false);
            database.commitWorkspace(database.beginSchemaChange(new SchemaChange.DropRelation(cloneId)));
        }
        assertThat(database.head.getMetadataBytes()).isEqualTo(sourceBytes);
    }

    @Test
    void spilledRowsAreReadChangedAndFlushed() {
        for (long firstKey = 0; firstKey < 80_000; firstKey += 8000) {
            database.commitRows(LongStream.range(firstKey, firstKey + 8000));
        }
        Map<Long, List<Object>> expectedRows = database.scanTable(database.head);

        database.head = loadCheckpoint(new LoadBudget() {
            @Override
            public void addBytes(long sizeBytes) {
                assertThat(sizeBytes).isLessThan(10_000);
            }

            @Override
            public boolean spillsRows(long sizeBytes) {
                return true;
            }
        });

        assertThat(database.scanTable(database.head)).isEqualTo(expectedRows);
        assertThat(database.head.measureTailHeapBytes()).isZero();
        assertThat(database.scanTable(loadCheckpoint(LoadBudget.UNLIMITED))).isEqualTo(expectedRows);
        database.commitWorkspace(TestDatabase.deleteKeys(database.beginTransaction(), LongStream.of(0)));
        database.commitRows(LongStream.of(80_000));
        database.commitChanges(database.prepareFlush());
        assertThat(database.head.getTailBytes()).isZero();
        assertThat(List.copyOf(database.scanTable(database.head).values()))
                .isEqualTo(LongStream.rangeClosed(1, 80_000)
                        .mapToObj(key -> List.of(key, 10 * key))
                        .toList());
    }

    private void deleteRemainder(int remainder) {
        database.commitWorkspace(TestDatabase.deleteKeys(
                database.beginTransaction(), LongStream.range(0, ROW_COUNT).filter(key -> key % 13 == remainder)));
    }

    private DatabaseState loadCheckpoint(LoadBudget budget) {
        return Checkpoint.readState(
                database.storage,
                TestDatabase.PREFIX,
                Checkpoint.write(database.head, null).getRoot(),
                budget);
    }
}
