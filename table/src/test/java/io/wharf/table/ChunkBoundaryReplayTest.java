package io.wharf.table;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import io.wharf.table.state.TableSubsets;
import io.wharf.table.write.Changes;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays commits whose writer sealed tail chunks at other rows than this build does. */
class ChunkBoundaryReplayTest {
    private static final TableDefinition TABLE = TestDatabase.defineTable(TABLE_ID, "t", List.of(SqlType.BIGINT));

    private TestDatabase database;
    private DatabaseState emptyState;

    @BeforeEach
    void createTable(@TempDir Path directory) {
        database = new TestDatabase(directory);
        database.createTable(TABLE);
        emptyState = database.head;
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void replayDoesNotDependOnWhereChunksAreSealed(int seed) {
        Random random = new Random(seed);
        DatabaseState replayed = emptyState;
        List<Long> liveKeys = new ArrayList<>();
        long nextKey = 0;
        for (int step = 0; step < 120; step++) {
            List<Segment> sealed = database.head.getTable(TABLE_ID).getSegments().stream()
                    .filter(segment -> !(segment.data() instanceof MemoryRows rows) || rows.isSealed())
                    .toList();
            TransactionChanges changes;
            if (!sealed.isEmpty() && random.nextInt(5) == 0) {
                int start = random.nextInt(sealed.size());
                changes = Changes.rewriteSegments(
                        database.head, TABLE_ID, sealed.subList(start, 1 + random.nextInt(start, sealed.size())));
                database.commitChanges(changes);
            } else if (liveKeys.size() > 30 && random.nextInt(3) == 0) {
                int start = random.nextInt(liveKeys.size() - 30);
                List<Long> deletedKeys = liveKeys.subList(start, start + 1 + random.nextInt(30));
                changes = deleteKeys(deletedKeys.stream().mapToLong(Long::longValue));
                deletedKeys.clear();
            } else {
                long endKey = nextKey + 1 + random.nextInt(30);
                changes = insertKeys(nextKey, endKey);
                LongStream.range(nextKey, endKey).forEach(liveKeys::add);
                nextKey = endKey;
            }
            replayed = replayed.applyChanges(changes);
            if (random.nextInt(3) == 0) {
                database.commitChanges(Changes.createSealTail(TABLE_ID));
            }
            if (random.nextInt(1 + seed) == 0) {
                replayed = replayed.applyChanges(Changes.createSealTail(TABLE_ID));
            }
            assertRows(replayed, liveKeys);
        }
    }

    /** One build replayed a flush of two of its chunks as a flush of the first, and then committed and checkpointed more. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void opensTheLogAndCheckpointsOfOverlappingSegments(boolean purgesFile) {
        List<TransactionChanges> log = new ArrayList<>(List.of(insertKeys(0, 30), insertKeys(30, 60)));
        TableSegment secondChunk = emptyState
                .applyChanges(log.get(0))
                .applyChanges(Changes.createSealTail(TABLE_ID))
                .applyChanges(log.get(1))
                .getTableState(TABLE_ID)
                .getTree()
                .getSegmentAt(1);
        log.add(database.prepareFlush());
        database.commitChanges(log.getLast());
        TableState table = database.head.getTableState(TABLE_ID);
        database.head = database.head.withTable(table.withTree(SegmentTree.createTree(
                List.of(table.getTree().getSegmentAt(0).deleteIds(RowIdSet.createRange(30, 30)), secondChunk))));
        assertOpens(log);

        log.add(insertKeys(60, 70));
        log.add(deleteKeys(LongStream.of(3, 4, 20, 65)));
        assertOpens(log);
        if (purgesFile) {
            log.add(rewriteSegments(0, 1));
            assertOpens(log);
        }
        database.commitChanges(Changes.createSealTail(TABLE_ID));
        log.add(rewriteSegments(1, 2));
        assertOpens(log);
        log.add(rewriteSegments(0, 2));
        assertOpens(log);
        assertThat(database.head.getTable(TABLE_ID).getRowCount()).isEqualTo(66);
    }

    @Test
    void oneLargeArrayCountsOnce() {
        List<List<Long>> arrays = new ArrayList<>(Collections.nCopies(8001, null));
        SqlType type = SqlType.createArray(SqlType.BIGINT);
        for (int index : new int[] {0, 1}) {
            arrays.set(index, Collections.nCopies(80_000, 1L));
            assertThat(ColumnVector.of(type, arrays).getSizeBytes()).isBetween(1_000_000L, 4_000_000L);
            arrays.set(index, null);
        }
    }

    private void assertOpens(List<TransactionChanges> log) {
        List<Long> expectedKeys = database.scanTable(database.head).values().stream()
                .map(row -> (Long) row.getFirst())
                .toList();
        DatabaseState replayed = emptyState;
        for (TransactionChanges changes : log) {
            replayed = replayed.applyChanges(changes);
        }
        assertRows(replayed, expectedKeys);
        assertRows(
                Checkpoint.readState(
                        database.storage,
                        TestDatabase.PREFIX,
                        Checkpoint.write(database.head, null).getRoot()),
                expectedKeys);
    }

    private void assertRows(DatabaseState state, List<Long> expectedKeys) {
        Map<Long, List<Object>> rowsByAddress = database.scanTable(state);
        assertThat(List.copyOf(rowsByAddress.values()))
                .isEqualTo(
                        expectedKeys.stream().map(key -> List.of(key, 10 * key)).toList());
        RowBatch keys = TestDatabase.createRows(expectedKeys.stream().mapToLong(Long::longValue))
                .selectColumns(List.of(0));
        assertThat(state.getTable(TABLE_ID).findKeys(keys))
                .isEqualTo(rowsByAddress.keySet().stream()
                        .mapToLong(Long::longValue)
                        .toArray());
        long endRowId = 0;
        for (TableSegment segment : state.getTableState(TABLE_ID).getTree().listSegments()) {
            assertThat(segment.getFirstRowId()).isGreaterThanOrEqualTo(endRowId);
            endRowId = segment.getEndRowId();
        }
    }

    private TransactionChanges insertKeys(long firstKey, long endKey) {
        return database.commitWorkspace(TestDatabase.insertRows(
                database.beginTransaction(), TestDatabase.createRows(LongStream.range(firstKey, endKey))));
    }

    private TransactionChanges deleteKeys(LongStream keys) {
        return database.commitWorkspace(TestDatabase.deleteKeys(database.beginTransaction(), keys));
    }

    /** Replaces the segments {@code [startIndex, endIndex)} of the head, and keeps the others even if they overlap the output. */
    private TransactionChanges rewriteSegments(int startIndex, int endIndex) {
        List<Segment> segments =
                new ArrayList<>(database.head.getTable(TABLE_ID).getSegments());
        List<Segment> inputs = segments.subList(startIndex, endIndex);
        DatabaseState inputState = (DatabaseState) TableSubsets.restrictTable(database.head, TABLE_ID, inputs);
        TransactionChanges changes = Changes.rewriteSegments(inputState, TABLE_ID, inputs);
        inputs.clear();
        segments.addAll(inputState.applyChanges(changes).getTable(TABLE_ID).getSegments());
        database.head = (DatabaseState) TableSubsets.restrictTable(database.head, TABLE_ID, segments);
        return changes;
    }
}
