package io.wharf.table.index;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.IndexDefinition;
import io.wharf.data.ProjectionDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnRange;
import io.wharf.table.TestDatabase;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.run.EntryBuffer;
import io.wharf.table.run.EntryCursor;
import io.wharf.table.run.KeySpan;
import io.wharf.table.run.KeyWriter;
import io.wharf.table.state.ChangeCheck;
import io.wharf.table.state.TableState;
import io.wharf.table.write.RangeDeletes;
import io.wharf.table.write.Workspace;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunFloorTest {
    private static final List<IndexDefinition.Key> KEYS = List.of(IndexDefinition.Key.createValue(1, null));
    private static final TableDefinition TABLE = TestDatabase.defineTable(TABLE_ID, "t", List.of(SqlType.BIGINT))
            .withIndexes(List.of(
                    new IndexDefinition("b", "btree", KEYS, List.of(), null, List.of(1)),
                    new IndexDefinition("p", ProjectionDefinition.METHOD, KEYS, List.of(), null, List.of(1))
                            .withProjection(new ProjectionDefinition(List.of(), List.of(), 0), List.of(1))));

    /** Late rows are committed, and sometimes indexed, before and after the last validation of each delete. */
    @Test
    void skipsOnlyTheEntriesOfDeletedRows(@TempDir Path directory) {
        Random random = new Random(1);
        int floorCount = 0;
        try (TestDatabase database = new TestDatabase(directory)) {
            database.createTable(TABLE);
            for (int round = 0; round < 24; round++) {
                insertRows(database, random, 200);
                ColumnRange range = new ColumnRange(
                        TABLE.getColumnById(1), round % 4 == 3 ? 50 : Long.MIN_VALUE, 500 + random.nextInt(400));
                Workspace delete = new RangeDeletes(database.beginTransaction(), TABLE_ID, range)
                        .deleteRows()
                        .workspace();
                TransactionChanges changes = delete.toChanges();
                if (round % 3 > 0) {
                    insertRows(database, random, 5);
                }
                if (round % 6 == 1) {
                    database.commitChanges(database.prepareFlush());
                    buildIndex(database);
                }
                database.commitChanges(
                        round % 6 != 2 && database.head.checkChanges(changes) instanceof ChangeCheck.Valid
                                ? changes
                                : delete.rebase(database.head).toChanges());
                floorCount += getIndex(database)
                                        .runs()
                                        .getLast()
                                        .clipSpan(KeySpan.ALL)
                                        .start()
                                        .length
                                > 0
                        ? 1
                        : 0;
                assertAllRowsAreFound(database);
            }
        }
        assertThat(floorCount).isBetween(6, 18);
    }

    @Test
    void clipsOnlyASpanWithOnePrefix() {
        RunFloor floor = new RunFloor(2, 300);
        byte[] prefix = encodeKey("ab", 256L);

        assertThat(floor.clipSpan(KeySpan.createForPrefix(prefix)).start()).isEqualTo(encodeKey("ab", 256L, 300L));
        KeySpan empty = floor.clipSpan(KeySpan.createForPrefixes(prefix, encodeKey("ab", 256L, 299L)));
        assertThat(empty.start()).isEqualTo(empty.end());
        for (KeySpan span : List.of(
                KeySpan.ALL,
                KeySpan.createForPrefix(encodeKey("ab")),
                KeySpan.createForPrefixes(prefix, encodeKey("ab", 257L)),
                KeySpan.createForPrefixes(prefix, encodeKey("abc", 256L)),
                KeySpan.createForPrefix(encodeKey("ab", 256L, 301L)),
                KeySpan.createForPrefix(encodeKey("a".repeat(474), 1L)))) {
            assertThat(floor.clipSpan(span)).isSameAs(span);
        }
    }

    private static byte[] encodeKey(Object... values) {
        KeyWriter key = new KeyWriter();
        Arrays.stream(values)
                .forEach(value -> key.appendValue(
                        ColumnVector.of(value instanceof Long ? SqlType.BIGINT : SqlType.TEXT, List.of(value)), 0));
        return key.copyKey();
    }

    private static void insertRows(TestDatabase database, Random random, int rowCount) {
        database.commitWorkspace(TestDatabase.insertRows(
                database.beginTransaction(),
                RowBatch.of(
                        TABLE.getColumnTypes(),
                        random.longs(rowCount)
                                .mapToObj(key -> List.of(key, random.nextLong(1000)))
                                .toList())));
        buildIndex(database);
    }

    private static void buildIndex(TestDatabase database) {
        while (!getIndex(database)
                .listUncoveredFiles(database.head.getTableState(TABLE_ID).getTree())
                .isEmpty()) {
            database.commitChanges(new IndexMaintenance(database.head, TABLE_ID)
                    .findNextStep(getIndex(database).layout().getId(), IndexMaintenance.BuildOrder.OLDEST_FIRST)
                    .orElseThrow()
                    .get());
        }
    }

    private static StoredIndex getIndex(TestDatabase database) {
        return database.head.getTableState(TABLE_ID).getIndexes().indexes().getLast();
    }

    private static void assertAllRowsAreFound(TestDatabase database) {
        TableState table = database.head.getTableState(TABLE_ID);
        StoredIndex index = getIndex(database);
        List<Long> expectedAddresses = table.getTree().listSegments().stream()
                .filter(index::coversSegment)
                .flatMap(segment -> segment.streamLivePositions(0, segment.getRowCount())
                        .mapToObj(position -> segment.getFirstRowId() + position))
                .toList();
        IndexReader reader = Objects.requireNonNull(
                IndexReader.tryOpenIndex(database.head, TABLE_ID, index.layout().getId()));
        for (boolean descending : List.of(false, true)) {
            List<Long> addresses = new ArrayList<>();
            LongStream.range(0, 4).forEach(quarter -> {
                KeySpan span = KeySpan.createForPrefixes(encodeKey(250 * quarter), encodeKey(250 * quarter + 249));
                EntryBuffer rows = Objects.requireNonNull(
                        reader.openOrderedScan(List.of(span), 1, descending).readRows(9999, 9999));
                for (EntryCursor entries = rows.listEntries(); entries.advanceEntry(); ) {
                    addresses.add(entries.getRowId());
                }
            });
            assertThat(addresses).hasSameElementsAs(expectedAddresses);
        }
    }
}
