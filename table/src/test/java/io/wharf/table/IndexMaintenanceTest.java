package io.wharf.table;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.ClusterFormat;
import io.wharf.data.IndexDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.table.cache.ReadStatistics;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.index.IndexLayout;
import io.wharf.table.index.IndexMaintenance;
import io.wharf.table.index.IndexMerges;
import io.wharf.table.index.IndexReader;
import io.wharf.table.index.IndexSize;
import io.wharf.table.index.LiveRowFilter;
import io.wharf.table.merge.MergeStep;
import io.wharf.table.merge.WorkShare;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.run.EntryBuffer;
import io.wharf.table.run.KeySpan;
import io.wharf.table.run.KeyWriter;
import io.wharf.table.state.ChangeCheck;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Changes;
import io.wharf.table.write.Workspace;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexMaintenanceTest {
    private static final TableDefinition PLAIN_TABLE = TestDatabase.defineTable(TABLE_ID, "t", List.of(SqlType.BIGINT));
    private static final TableDefinition INDEXED_TABLE = PLAIN_TABLE.withIndexes(List.of(new IndexDefinition(
            "t_v", "btree", List.of(new IndexDefinition.Key(1, null, "", false, false)), List.of(), null, List.of(1))));
    private static final long LAYOUT_ID =
            IndexLayout.listLayouts(INDEXED_TABLE).getLast().getId();

    private TestDatabase database;
    private long nextKey;

    @BeforeEach
    void createTable(@TempDir Path directory) {
        database = new TestDatabase(
                new InMemoryObjectStore(), new TableStorage.Options(directory, 1 << 26, 2, 1 << 26, 10, 3, 5));
        database.createTable(PLAIN_TABLE);
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    /** Runs of every release are found by this id. */
    @Test
    void keepsTheIdOfALayout() {
        assertThat(LAYOUT_ID).isEqualTo(923614132793930375L);
    }

    /** Steps are prepared on old versions and committed in any order, as when several nodes maintain one index. */
    @ParameterizedTest
    @CsvSource({"1, 7", "2, 7", "3, 7", "4, 6"})
    void keepsEveryLiveRowThroughConcurrentSteps(long seed, int formatVersion, @TempDir Path directory) {
        database.close();
        database = new TestDatabase(
                new InMemoryObjectStore(),
                new TableStorage.Options(directory, 1 << 26, 2, 1 << 26, 10, 3, 5),
                new ClusterFormat(formatVersion));
        database.createTable(PLAIN_TABLE);
        Random random = new Random(seed);
        insertRows(random, 1200);
        insertRows(random, 1200);
        insertRows(random, 1200);
        database.commitWorkspace(database.beginSchemaChange(new SchemaChange.AlterRelation(INDEXED_TABLE)));
        List<TransactionChanges> pendingCommits = new ArrayList<>();
        Checkpoint checkpoint = null;
        boolean hasResumedMerge = false;
        boolean hasChunkedRun = false;
        for (int round = 0; round < 250; round++) {
            IndexMaintenance indexes = new IndexMaintenance(database.head, TABLE_ID);
            switch (random.nextInt(12)) {
                case 0 -> insertRows(random, 1 + random.nextInt(30));
                case 1 ->
                    database.commitWorkspace(TestDatabase.deleteKeys(
                            database.beginTransaction(),
                            random.longs(20, 0, nextKey).distinct()));
                case 2 ->
                    pendingCommits.add(
                            round > 230
                                    ? indexes.rebuildIndex(LAYOUT_ID).apply(database.head)
                                    : database.prepareFlush());
                case 3 -> {
                    checkpoint = Checkpoint.write(database.head, checkpoint);
                    DatabaseState restored =
                            Checkpoint.readState(database.storage, TestDatabase.PREFIX, checkpoint.getRoot());
                    assertThat(restored.listObjects()).isEqualTo(database.head.listObjects());
                    database.head = restored;
                    hasChunkedRun |= Checkpoint.listChunks(checkpoint.getRoot()).size()
                            > checkpoint.getRoot().getRelations(0).getChunksCount();
                }
                default ->
                    indexes.findNextStep(LAYOUT_ID, IndexMaintenance.BuildOrder.OLDEST_FIRST)
                            .ifPresent(step -> pendingCommits.add(step.get()));
            }
            while (!pendingCommits.isEmpty() && random.nextInt(3) > 0) {
                TransactionChanges changes = pendingCommits.remove(random.nextInt(pendingCommits.size()));
                if (database.head.checkChanges(changes) instanceof ChangeCheck.Valid) {
                    database.commitChanges(changes);
                    hasResumedMerge |= changes.getIndexEditsList().stream()
                            .flatMap(edit -> edit.getAdditions().getRunsList().stream())
                            .anyMatch(run -> run.getFirstPartNumber() > 0);
                    assertIndexHasCoveredRows();
                }
            }
        }
        assertThat(hasResumedMerge).isTrue();
        assertThat(hasChunkedRun).isTrue();
    }

    /** Each round prepares the steps and shares of random nodes on one version, and commits them in any order, twice or never. */
    @ParameterizedTest
    @CsvSource({"1, 2", "2, 1000000", "3, 0"})
    void mergesDisjointRunsAndSharesOfStepsConcurrently(long seed, long valueCount) {
        Random random = new Random(seed);
        database.commitWorkspace(database.beginSchemaChange(new SchemaChange.AlterRelation(INDEXED_TABLE)));
        for (int commit = 0; commit < 700; commit++) {
            database.commitWorkspace(TestDatabase.insertRows(
                    database.beginTransaction(),
                    RowBatch.of(
                            PLAIN_TABLE.getColumnTypes(),
                            LongStream.range(nextKey, nextKey + 11)
                                    .mapToObj(key -> List.of(key, valueCount == 0 ? key : random.nextLong(valueCount)))
                                    .toList())));
            nextKey += 11;
        }
        int maxMergeCount = 0;
        int shareCount = 0;
        LiveRowFilter liveRows = new LiveRowFilter();
        for (List<IndexMerges.Merge> due = chooseMerges(); !due.isEmpty(); due = chooseMerges()) {
            assertThat(due.stream().flatMap(merge -> merge.runIds().stream())).doesNotHaveDuplicates();
            assertThat(findMerges().chooseMerges(due, Set.of())).isEmpty();
            maxMergeCount = Math.max(maxMergeCount, due.size());
            List<TransactionChanges> steps = new ArrayList<>();
            for (IndexMerges.Merge merge : due) {
                for (int attempt = 0; attempt < 2; attempt++) {
                    int nodeCount = 2 + random.nextInt(2);
                    findMerges()
                            .findStep(merge, new WorkShare(random.nextInt(nodeCount), nodeCount), liveRows)
                            .orElseThrow()
                            .writer()
                            .ifPresent(writer -> steps.add(writer.apply(database.storage.getProjectionWorkers())));
                }
            }
            database.commitWorkspace(TestDatabase.deleteKeys(
                    database.beginTransaction(), random.longs(10, 0, nextKey).distinct()));
            if (random.nextBoolean()) {
                database.commitChanges(database.prepareFold(TABLE_ID));
                database.evictStoredSets();
            }
            Collections.shuffle(steps, random);
            for (TransactionChanges step : steps) {
                if (database.head.checkChanges(step) instanceof ChangeCheck.Valid) {
                    database.commitChanges(step);
                    shareCount +=
                            step.getIndexEdits(0).getAdditions().getRuns(0).getSharesCount();
                    assertThat(database.head.listObjects()).containsAll(Changes.listObjects(step));
                    assertThat(database.head.checkChanges(step)).isInstanceOf(ChangeCheck.Conflict.class);
                    assertIndexHasCoveredRows();
                }
            }
            DatabaseState restored = Checkpoint.readState(
                    database.storage,
                    TestDatabase.PREFIX,
                    Checkpoint.write(database.head, null).getRoot());
            assertThat(restored.listObjects()).isEqualTo(database.head.listObjects());
            database.head = restored;
        }
        liveRows.close();
        assertThat(database.head.getTableState(TABLE_ID).getTree().hasStoredSets())
                .isTrue();
        assertThat(maxMergeCount).isGreaterThan(1);
        assertThat(shareCount).isGreaterThan(1);
        assertThat(measureIndex().runCount()).isLessThan(3);
        assertThat(measureIndex().entryCount()).isLessThanOrEqualTo(nextKey);
        ColumnVector values = readInOrder(Integer.MAX_VALUE, Integer.MAX_VALUE);
        assertThat(IntStream.range(0, values.size()).mapToLong(index -> (Long) values.getValue(index)))
                .hasSize(database.scanTable(database.head).size())
                .isSorted();
    }

    @Test
    void readsFewLeavesForAnEqualityInManyRuns(@TempDir Path directory) {
        database.close();
        database = new TestDatabase(
                new InMemoryObjectStore(), new TableStorage.Options(directory, 1 << 26, 2, 1 << 26, 10, 3, 5000));
        database.createTable(PLAIN_TABLE);
        database.commitWorkspace(database.beginSchemaChange(new SchemaChange.AlterRelation(INDEXED_TABLE)));
        int runCount = 30;
        for (long run = 0; run < runCount; run++) {
            long firstValue = run;
            database.commitWorkspace(TestDatabase.insertRows(
                    database.beginTransaction(),
                    RowBatch.of(
                            PLAIN_TABLE.getColumnTypes(),
                            LongStream.range(0, 3000)
                                    .mapToObj(row -> Collections.nCopies(2, firstValue + row * runCount))
                                    .toList())));
        }
        IndexReader reader = IndexReader.tryOpenIndex(database.head, TABLE_ID, LAYOUT_ID);
        ReadStatistics equalityReads = new ReadStatistics();
        ReadStatistics rangeReads = new ReadStatistics();
        for (long value = 1000; value < 80_000; value += 7919) {
            byte[] key = new KeyWriter().appendLong(value).copyKey();
            KeySpan range = KeySpan.createForPrefixes(
                    key, new KeyWriter().appendLong(value + 1).copyKey());
            assertThat(equalityReads
                            .measureReads(
                                    () -> reader.findRows(List.of(KeySpan.createForPrefix(key), KeySpan.FAILURES), 10))
                            .size())
                    .isEqualTo(1);
            assertThat(rangeReads
                            .measureReads(() -> reader.findRows(List.of(range), 10))
                            .size())
                    .isEqualTo(2);
        }
        assertThat(measureIndex().runCount()).isEqualTo(runCount);
        assertThat(equalityReads.getReadBytes()).isPositive().isLessThan(rangeReads.getReadBytes() / 5);
    }

    @Test
    void purgesOnlyTheRunInWhichDeletedRowsCluster() {
        database.commitWorkspace(database.beginSchemaChange(new SchemaChange.AlterRelation(INDEXED_TABLE)));
        database.commitWorkspace(stageRows(0, 1000, 0));
        finishMerges(Set.of());
        database.commitWorkspace(stageRows(1000, 100, 1000));
        finishMerges(Set.of());
        assertThat(findMerges().sampleStaleRuns()).isEmpty();
        database.commitWorkspace(TestDatabase.deleteKeys(database.beginTransaction(), LongStream.range(1040, 1100)));
        assertThat(chooseMerges()).isEmpty();

        Set<Long> staleRunIds = findMerges().sampleStaleRuns();

        assertThat(findMerges().chooseMerges(List.of(), staleRunIds))
                .singleElement()
                .matches(merge -> merge.entryCount() == 100);
        finishMerges(staleRunIds);
        assertThat(measureIndex().entryCount()).isEqualTo(1040);
        assertIndexHasCoveredRows();
    }

    @Test
    void continuesAnOrderedScanPastMoreDeletedRowsThanItsLimit() {
        database.commitWorkspace(database.beginSchemaChange(new SchemaChange.AlterRelation(INDEXED_TABLE)));
        database.commitWorkspace(stageRows(0, 1000, 0));
        database.commitWorkspace(TestDatabase.deleteKeys(database.beginTransaction(), LongStream.range(0, 100)));

        ColumnVector values = readInOrder(2, 10);

        assertThat(List.of(values.size(), values.getValue(0), values.getValue(1)))
                .isEqualTo(List.of(2, 100L, 101L));
        assertThat(IndexReader.tryOpenIndex(database.head, TABLE_ID, LAYOUT_ID)
                        .openOrderedScan(List.of(KeySpan.ALL), 1, false)
                        .readRows(11, 10))
                .isNull();
    }

    private ColumnVector readInOrder(int minRowCount, int maxRowCount) {
        EntryBuffer rows = IndexReader.tryOpenIndex(database.head, TABLE_ID, LAYOUT_ID)
                .openOrderedScan(List.of(KeySpan.ALL), 1, false)
                .readRows(minRowCount, maxRowCount);
        return rows.decodeField(0, SqlType.BIGINT, Indexes.createRange(0, rows.size()));
    }

    private IndexMerges findMerges() {
        return new IndexMaintenance(database.head, TABLE_ID)
                .findMerges(LAYOUT_ID)
                .orElseThrow();
    }

    private List<IndexMerges.Merge> chooseMerges() {
        return findMerges().chooseMerges(List.of(), Set.of());
    }

    private void finishMerges(Set<Long> staleRunIds) {
        while (!findMerges().chooseMerges(List.of(), staleRunIds).isEmpty()) {
            IndexMerges.Merge merge =
                    findMerges().chooseMerges(List.of(), staleRunIds).getFirst();
            try (LiveRowFilter liveRows = new LiveRowFilter()) {
                database.commitChanges(findMerges()
                        .findStep(merge, WorkShare.ALL, liveRows)
                        .flatMap(MergeStep::writer)
                        .orElseThrow()
                        .apply(Runnable::run));
            }
        }
    }

    private IndexSize measureIndex() {
        return IndexSize.measureIndexes(database.head.getTable(TABLE_ID)).getLast();
    }

    @Test
    void dropsTheEntriesOfDeletedRows() {
        database.commitWorkspace(database.beginSchemaChange(new SchemaChange.AlterRelation(INDEXED_TABLE)));
        insertRows(new Random(0), 100);
        database.commitWorkspace(TestDatabase.deleteKeys(database.beginTransaction(), LongStream.range(0, 70)));
        database.commitChanges(Changes.rewriteSegments(
                database.head, TABLE_ID, database.head.getTable(TABLE_ID).getSegments()));

        database.commitChanges(new IndexMaintenance(database.head, TABLE_ID)
                .findNextStep(LAYOUT_ID, IndexMaintenance.BuildOrder.OLDEST_FIRST)
                .orElseThrow()
                .get());

        assertThat(IndexSize.measureIndexes(database.head.getTable(TABLE_ID))
                        .getLast()
                        .entryCount())
                .isEqualTo(30);
        assertIndexHasCoveredRows();
    }

    @Test
    void omitsTheRunsOfARewrittenFileFromANewUniqueIndex() {
        database.commitWorkspace(stageRows(0, 100, 0));
        Workspace creation = database.beginSchemaChange(
                new SchemaChange.AlterRelation(PLAIN_TABLE.withIndexes(List.of(IndexDefinition.createForColumns(
                        "t_v", IndexDefinition.Kind.UNIQUE_INDEX, List.of(1), List.of(), false)))));
        database.commitWorkspace(TestDatabase.deleteKeys(database.beginTransaction(), LongStream.of(0)));
        Segment firstSegment = database.head.getTable(TABLE_ID).getSegments().getFirst();
        database.commitChanges(Changes.rewriteSegments(database.head, TABLE_ID, List.of(firstSegment)));

        assertThat(database.head.checkChanges(creation.toChanges())).isInstanceOf(ChangeCheck.Conflict.class);
        database.commitWorkspace(creation.rebase(database.head));

        assertThat(IndexSize.measureIndexes(database.head.getTable(TABLE_ID))
                        .getLast()
                        .entryCount())
                .isEqualTo(100 - firstSegment.data().getRowCount());
        for (long value : new long[] {1, 99}) {
            assertThatThrownBy(() -> database.commitWorkspace(stageRows(5000, 1, value)))
                    .hasMessageContaining("duplicate key");
        }
        database.commitWorkspace(stageRows(5000, 1, 0));
    }

    private Workspace stageRows(long firstKey, int rowCount, long firstValue) {
        return TestDatabase.insertRows(
                database.beginTransaction(),
                RowBatch.of(
                        PLAIN_TABLE.getColumnTypes(),
                        LongStream.range(0, rowCount)
                                .mapToObj(row -> List.of(firstKey + row, firstValue + row))
                                .toList()));
    }

    @CanIgnoreReturnValue
    private TransactionChanges insertRows(Random random, int rowCount) {
        RowBatch rows = RowBatch.of(
                PLAIN_TABLE.getColumnTypes(),
                LongStream.range(nextKey, nextKey + rowCount)
                        .mapToObj(key -> List.of(key, random.nextLong(60)))
                        .toList());
        nextKey += rowCount;
        return database.commitWorkspace(TestDatabase.insertRows(database.beginTransaction(), rows));
    }

    private void assertIndexHasCoveredRows() {
        IndexReader reader = IndexReader.tryOpenIndex(database.head, TABLE_ID, LAYOUT_ID);
        if (reader == null) {
            return;
        }
        Set<Segment> uncovered = Set.copyOf(reader.listUncoveredSegments());
        Map<Long, Object> expectedValues = new HashMap<>();
        database.scanTable(database.head).forEach((address, row) -> {
            if (!uncovered.contains(database.head.getTable(TABLE_ID).getSegment(address))) {
                expectedValues.put(address, row.getLast());
            }
        });
        EntryBuffer rows = reader.findRows(List.of(KeySpan.ALL), Long.MAX_VALUE);
        ColumnVector decoded = rows.decodeField(0, SqlType.BIGINT, Indexes.createRange(0, rows.size()));
        Map<Long, Object> values = new HashMap<>();
        IntStream.range(0, rows.size()).forEach(index -> values.put(rows.getRowId(index), decoded.getValue(index)));
        assertThat(values).isEqualTo(expectedValues);
        for (Object value : expectedValues.values().stream().limit(5).toList()) {
            EntryBuffer matches = reader.findRows(
                    List.of(KeySpan.createForPrefix(
                            new KeyWriter().appendLong((Long) value).copyKey())),
                    Long.MAX_VALUE);
            assertThat(IntStream.range(0, matches.size())
                            .mapToObj(matches::getRowId)
                            .collect(Collectors.toSet()))
                    .isEqualTo(Maps.filterValues(expectedValues, value::equals).keySet());
        }
    }
}
