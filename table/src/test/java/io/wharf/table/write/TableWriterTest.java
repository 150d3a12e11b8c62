package io.wharf.table.write;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static io.wharf.table.TestDatabase.assertFails;
import static io.wharf.table.TestDatabase.createRows;
import static io.wharf.table.TestDatabase.deleteKeys;
import static io.wharf.table.TestDatabase.insertRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.RowIdSpace;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TestDatabase;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.key.KeyRange;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.ChangeCheck;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableState;
import io.wharf.table.write.TableWriter.RepeatedKeyPolicy;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableWriterTest {
    private static final TableDefinition TABLE = TestDatabase.defineTable(TABLE_ID, "t", List.of(SqlType.BIGINT));

    private TestDatabase database;

    @BeforeEach
    void createTable(@TempDir Path directory) {
        database = new TestDatabase(directory);
        database.createTable(TABLE);
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @Test
    void updatedRowsStayApartFromNewRows() {
        database.commitRows(LongStream.range(0, 100));
        database.commitRows(LongStream.of(100));
        Workspace concurrent = TestDatabase.deleteKeys(database.beginTransaction(), LongStream.of(5));
        database.commitWorkspace(insertRows(
                TestDatabase.deleteKeys(database.beginTransaction(), LongStream.of(5, 7)),
                createRows(LongStream.of(5, 101, 7, 102))));
        database.head = Checkpoint.readState(
                database.storage,
                TestDatabase.PREFIX,
                Checkpoint.write(database.head, null).getRoot());
        database.commitWorkspace(insertRows(
                TestDatabase.deleteKeys(database.beginTransaction(), LongStream.of(9)), createRows(LongStream.of(9))));
        database.commitChanges(database.prepareFlush());

        long updatedId = RowIdSpace.UPDATED.firstId;
        assertThat(database.head
                        .getTable(TABLE_ID)
                        .findKeys(createRows(LongStream.of(100, 101, 102, 5, 7, 9))
                                .selectColumns(List.of(0))))
                .containsExactly(0, 1, 2, updatedId, updatedId + 1, updatedId + 2);
        assertFails(SqlState.SERIALIZATION_FAILURE, () -> database.commitWorkspace(concurrent));
    }

    @Test
    @Timeout(60)
    void keysAreFoundWhileSegmentsJoinSharedFilters() {
        for (int fileIndex = 0; fileIndex < 20; fileIndex++) {
            database.commitRows(
                    LongStream.iterate(2L * fileIndex, key -> key + 40).limit(100));
        }
        TableState table = database.head.getTableState(TABLE_ID);
        Random random = new Random(1);
        for (int filteredSearchCount = 0; filteredSearchCount < 100; ) {
            if (table.getTree().listSegments().stream()
                    .allMatch(segment -> segment.getFilterMembership().isMember())) {
                filteredSearchCount++;
            }
            long[] keys = random.longs(1 + random.nextInt(200), 0, 4000).toArray();
            long[] addresses = table.findKeys(createRows(LongStream.of(keys)).selectColumns(List.of(0)));
            for (int index = 0; index < keys.length; index++) {
                assertThat(addresses[index] != TableSnapshot.ABSENT)
                        .as("key %d", keys[index])
                        .isEqualTo(keys[index] % 2 == 0);
            }
        }
        assertFails(SqlState.UNIQUE_VIOLATION, () -> database.commitRows(LongStream.of(1, 3, 2000)));
    }

    /** The inline limit is 40 rows. */
    @ParameterizedTest
    @CsvSource({"40, 3, false", "40, 4, true", "41, 1, true"})
    void extendedInlineLimitHoldsThreeFullWrites(int rowCount, int writeCount, boolean expectsUpload) {
        Workspace workspace = database.beginTransaction();
        for (long firstKey = 0; firstKey < (long) rowCount * writeCount; firstKey += rowCount) {
            try (TableWriter writer = workspace.openWriter(TABLE_ID, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
                writer.extendInlineLimit();
                writer.appendRows(createRows(LongStream.range(firstKey, firstKey + rowCount)));
                workspace = writer.finish();
            }
        }
        assertThat(workspace.isBulk()).isEqualTo(expectsUpload);
        database.commitWorkspace(workspace);
        assertThat(database.head.getTable(TABLE_ID).getRowCount()).isEqualTo((long) rowCount * writeCount);
    }

    @Test
    void nullKeyHasPostgresMessage() {
        RowBatch rows = RowBatch.of(TABLE.getColumnTypes(), List.of(Arrays.asList(1L, null), Arrays.asList(null, 5L)));
        WharfException error =
                assertFails(SqlState.NOT_NULL_VIOLATION, () -> insertRows(database.beginTransaction(), rows));
        assertThat(error).hasMessage("null value in column \"k0\" of relation \"t\" violates not-null constraint");
        assertThat(error.getDetail()).isEqualTo("Failing row contains (null, 5).");
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 200})
    void repeatedKeyFollowsPolicy(int rowCount) {
        RowBatch rows = createRows(LongStream.concat(LongStream.range(0, rowCount), LongStream.of(3)));
        WharfException error =
                assertFails(SqlState.UNIQUE_VIOLATION, () -> insertRows(database.beginTransaction(), rows));
        assertThat(error).hasMessage("duplicate key value violates unique constraint \"t_pkey\"");
        assertThat(error.getDetail()).isEqualTo("Key (k0)=(3) already exists.");
        try (TableWriter writer =
                database.beginTransaction().openWriter(TABLE_ID, RepeatedKeyPolicy.CARDINALITY_VIOLATION)) {
            writer.appendRows(rows);
            assertFails(SqlState.CARDINALITY_VIOLATION, writer::finish);
        }
    }

    @Test
    void repeatedAddressIsReported() {
        database.commitRows(LongStream.range(0, 3));
        try (TableWriter writer =
                database.beginTransaction().openWriter(TABLE_ID, RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            assertThat(writer.deleteRows(new long[] {0, -1, -1, 2, 0, 1}, 5).stream())
                    .containsExactly(4);
            assertThat(writer.deleteRows(new long[] {1, 2}, 2).stream()).containsExactly(1);
        }
    }

    @Test
    void onlyKeysOfRowsDeletedByTheirOwnTransactionTravel() {
        Workspace workspace = insertRows(database.beginTransaction(), createRows(LongStream.range(0, 100)));
        workspace = insertRows(workspace, createRows(LongStream.of(500)));
        TableWrite write =
                deleteKeys(workspace, LongStream.range(0, 501)).toChanges().getWrites(0);
        assertThat(write.getInlineRows().size()).isZero();
        assertThat(write.getFilesCount()
                        + write.getFileDeletesCount()
                        + RowIdSet.decodeSet(write.getDeletedRowIds()).size())
                .isZero();
        assertThat(RowBatchEncoding.readRowCount(write.getAbsentKeys())).isEqualTo(1);
        assertThat(write.getHasUnlistedAbsentKeys()).isTrue();
    }

    @Test
    void bulkCommitCarriesNeitherRowsNorDeletedIds() {
        database.commitRows(LongStream.range(0, 20_000));
        Workspace workspace = insertRows(
                deleteKeys(
                        database.beginTransaction(), LongStream.range(0, 5000).map(key -> 3 * key)),
                createRows(LongStream.range(20_000, 30_000)));
        assertThat(workspace.isBulk()).isTrue();
        TransactionChanges changes = database.commitWorkspace(workspace);
        assertThat(changes.getSerializedSize()).isLessThan(1000);
        assertThat(Changes.listObjects(changes))
                .hasSize(2)
                .allMatch(object -> object.getKey().startsWith(TestDatabase.PREFIX + "data/00000000000000000002-"));
        assertThat(database.scanTable(database.head)).hasSize(25_000);
    }

    @Test
    void ownerAsksForRevalidationOnlyIfKeyRangesOverlap() {
        Workspace disjoint = insertRows(database.beginTransaction(), createRows(LongStream.of(1000)));
        Workspace overlapping = insertRows(database.beginTransaction(), createRows(LongStream.of(51)));
        Workspace duplicate = insertRows(database.beginTransaction(), createRows(LongStream.of(50)));
        database.commitRows(LongStream.range(0, 100).map(key -> 2 * key));
        assertThat(database.head.checkChanges(disjoint.toChanges())).isInstanceOf(ChangeCheck.Valid.class);
        assertThat(database.head.checkChanges(overlapping.toChanges())).isInstanceOf(ChangeCheck.Revalidate.class);
        assertThat(database.head.checkChanges(overlapping.rebase(database.head).toChanges()))
                .isInstanceOf(ChangeCheck.Valid.class);
        WharfException conflict = assertFails(SqlState.SERIALIZATION_FAILURE, () -> duplicate.rebase(database.head));
        assertThat(conflict.getCause()).hasFieldOrPropertyWithValue("sqlState", SqlState.UNIQUE_VIOLATION);
    }

    @Test
    void insertsOutsideReservedKeysLeaveCommitValid() {
        database.commitRows(LongStream.of(1, 2));
        Workspace bulk = insertRows(
                database.beginTransaction(),
                createRows(LongStream.range(100, 2100).map(key -> 2 * key)));
        KeyRange range = ReservedKeys.findKeyRanges(bulk, bulk.toChanges()).get(TABLE_ID);
        Predicate<Workspace> isAdmitted = other -> ReservedKeys.insertsOutside(
                database.head, other.toChanges(), other.toChanges().getWrites(0), range);
        assertThat(bulk.isBulk()).isTrue();
        assertThat(isAdmitted)
                .rejects(
                        insertRows(database.beginTransaction(), createRows(LongStream.of(301))),
                        deleteKeys(database.beginTransaction(), LongStream.of(1)));
        for (long key : List.of(50L, 9000L)) {
            Workspace insert = insertRows(database.beginTransaction(), createRows(LongStream.of(key)));
            assertThat(isAdmitted).accepts(insert);
            database.commitWorkspace(insert);
        }
        assertThat(database.head.checkChanges(bulk.toChanges())).isInstanceOf(ChangeCheck.Valid.class);
        database.commitRows(LongStream.of(300));
        assertThat(database.head.checkChanges(bulk.toChanges())).isInstanceOf(ChangeCheck.Revalidate.class);
        Workspace reader = bulk.recordRead(TABLE_ID);
        assertThat(ReservedKeys.findKeyRanges(reader, reader.toChanges())).isEmpty();
    }

    @Test
    void discardedDeletesCanBeStagedAgain() {
        database.commitRows(LongStream.range(0, 1000));
        Workspace workspace = deleteKeys(database.beginTransaction(), LongStream.range(0, 500));
        StatementChanges changes = new StatementChanges(database.beginTransaction(), workspace, TABLE_ID);
        RowBatch keys = createRows(LongStream.of(1, 400, 900)).selectColumns(List.of(0));
        assertThat(changes.findWrittenKeys(keys).cardinality()).isEqualTo(2);
        database.commitWorkspace(
                deleteKeys(changes.moveOnto(database.beginTransaction(), keys), LongStream.range(400, 999)));
        assertThat(database.scanTable(database.head).values())
                .extracting(List::getFirst)
                .containsExactly(1L, 999L);
    }

    @Test
    void deleteFromBeforeCompactionIsApplied() {
        database.commitRows(LongStream.range(0, 10));
        Workspace delete = deleteKeys(database.beginTransaction(), LongStream.of(7));
        database.commitWorkspace(deleteKeys(database.beginTransaction(), LongStream.of(0, 3)));
        TransactionChanges flush = database.prepareFlush();
        database.commitWorkspace(deleteKeys(database.beginTransaction(), LongStream.of(5)));
        database.commitChanges(flush);
        database.commitChanges(delete.toChanges());
        assertThat(database.scanTable(database.head).values())
                .extracting(List::getFirst)
                .containsExactly(1L, 2L, 4L, 6L, 8L, 9L);
    }

    @Test
    void tailChunksSealAtTheSameRowAfterCheckpoint() {
        DatabaseState follower = database.head;
        for (int commit = 0; commit < 1700; commit++) {
            TransactionChanges changes = database.commitWorkspace(insertRows(
                    database.beginTransaction(), createRows(LongStream.range(commit * 40L, commit * 40L + 40))));
            follower = follower.applyChanges(changes);
            if (commit == 700) {
                follower = Checkpoint.readState(
                        database.storage,
                        TestDatabase.PREFIX,
                        Checkpoint.write(follower, null).getRoot());
            }
        }
        for (DatabaseState state : List.of(database.head, follower)) {
            assertThat(state.getTable(TABLE_ID).getSegments())
                    .extracting(segment -> segment.data().getRowCount())
                    .containsExactly(60_000, 8000);
        }
    }

    @Test
    void readersOfOldSnapshotsAreUnaffectedByAppends() {
        AtomicReference<DatabaseState> published = new AtomicReference<>(database.head);
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            for (long key = 0; key < 20_000; key++) {
                database.commitRows(LongStream.of(key));
                published.set(database.head);
            }
        });
        while (!writer.isDone()) {
            DatabaseState state = published.get();
            long rowCount = state.getVersion() - 1;
            long[] addresses = state.getTable(TABLE_ID)
                    .findKeys(createRows(LongStream.range(rowCount - 50, rowCount + 50))
                            .selectColumns(List.of(0)));
            assertThat(addresses)
                    .isEqualTo(LongStream.range(rowCount - 50, rowCount + 50)
                            .map(key -> key >= 0 && key < rowCount ? key : -1)
                            .toArray());
        }
        writer.join();
    }
}
