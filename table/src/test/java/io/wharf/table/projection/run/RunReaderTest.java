package io.wharf.table.projection.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.table.TableStorage;
import io.wharf.table.TestDatabase;
import io.wharf.table.page.PageAddress;
import io.wharf.table.page.PageReader;
import io.wharf.table.projection.ProjectionReader.Selection;
import io.wharf.table.projection.ProjectionReader.TimeOrder;
import io.wharf.table.projection.ProjectionShape;
import io.wharf.table.projection.ProjectionShape.Measure;
import io.wharf.table.projection.ProjectionShape.MeasureKind;
import io.wharf.table.projection.SignedRows;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.ProjectionMergeStep;
import io.wharf.table.proto.ProjectionPart;
import io.wharf.table.proto.ProjectionRunRecord;
import io.wharf.table.write.UploadScope;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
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
import org.junit.jupiter.params.provider.ValueSource;

/** Checks what queries read, as well as their answers. Row n has the time of n seconds, the group n % 5 and a distinct value. */
class RunReaderTest {
    private static final int ROW_COUNT = 200_000;
    private static final long SECOND = 1_000_000;
    private static final Measure SUM = new Measure(MeasureKind.SUM, 2);
    private static final Measure MAX = new Measure(MeasureKind.MAX, 2);
    private static final ProjectionShape SHAPE = new ProjectionShape(
            List.of(SqlType.TIMESTAMPTZ, SqlType.INTEGER, SqlType.BIGINT), 0, List.of(List.of(1)), List.of(SUM, MAX));

    @TempDir
    private Path directory;

    private TestDatabase database;
    private UploadScope scope;
    private final List<PageAddress> readPages = new ArrayList<>();

    @BeforeEach
    void openDatabase() {
        database = new TestDatabase(
                new InMemoryObjectStore(), new TableStorage.Options(directory, 1 << 26, 2, 1 << 26, 40, 3, 250));
        scope = new UploadScope(database.storage, TestDatabase.PREFIX, 1);
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @Test
    void readsFewPagesForAnyWindowOfManyParts() {
        List<ProjectionRunRecord> runs = List.of(
                writeRun(IntStream.range(0, ROW_COUNT).filter(row -> row % 2 == 0), 1),
                writeRun(IntStream.range(0, ROW_COUNT).filter(row -> row % 2 == 1), 1));
        for (Optional<RunMergePolicy.Merge> merge = RunMergePolicy.chooseMerge(runs, Set.of());
                merge.isPresent();
                merge = RunMergePolicy.chooseMerge(runs, Set.of())) {
            runs = RunRecords.applyStep(runs, writeStep(runs, merge.get())).orElseThrow();
        }
        assertThat(runs).hasSize(1);
        assertThat(runs.getFirst().getPartsCount()).isGreaterThan(40);
        Random random = new Random(1);
        for (int floor : List.of(0, 30_001)) {
            runs = List.of(RunRecords.dropEntriesBefore(runs.getFirst(), floor * SECOND)
                    .orElseThrow());
            for (int query = 0; query < 20; query++) {
                int start = random.nextInt(40_000);
                int end = ROW_COUNT - random.nextInt(40_000);
                RowBatch totals = createReader(runs).readTotals(selectRows(start, end), List.of(), List.of(SUM));
                assertThat(totals.getRow(0).getLast())
                        .isEqualTo(BigDecimal.valueOf(IntStream.range(Math.max(floor, start), end)
                                .mapToLong(RunReaderTest::computeValue)
                                .sum()));
                assertThat(readPages).hasSizeLessThan(32);
                assertThat(RunRecords.listObjects(runs.getFirst()))
                        .containsAll(Lists.transform(readPages, PageAddress::object));
            }
        }
    }

    @Test
    void answersAfterEachStepOfAMergeOfRunsWithSpans() {
        List<ProjectionRunRecord> runs = IntStream.range(0, 2)
                .mapToObj(runIndex ->
                        writeRun(IntStream.range(0, 60_000).filter(row -> (row % 5 < 2 ? 0 : 1) == runIndex), 1))
                .map(run ->
                        mergeRuns(List.of(run, writeRun(IntStream.of(0), 1))).orElseThrow())
                .toList();
        assertThat(runs.getFirst().getParts(3).getSpansList()).isNotEmpty();
        while (runs.size() > 1) {
            runs = RunRecords.applyStep(
                            runs,
                            writeStep(
                                    runs,
                                    RunMergePolicy.chooseMerge(runs, Set.of()).orElseThrow()))
                    .orElseThrow();
            assertThat(createReader(runs)
                            .readTotals(selectRows(0, 60_000), List.of(), List.of())
                            .getRow(0))
                    .containsExactly(0L, 60_002L);
        }
    }

    @Test
    void findsMaximumBelowCancelledOnesWithoutScan() {
        Set<Integer> deletedRows = IntStream.range(0, ROW_COUNT)
                .boxed()
                .sorted(Comparator.comparingLong(row -> -computeValue(row)))
                .limit(3)
                .collect(Collectors.toSet());
        List<ProjectionRunRecord> runs = List.of(
                writeRun(IntStream.range(0, ROW_COUNT), 1),
                writeRun(deletedRows.stream().mapToInt(Integer::intValue), -1));
        RowBatch totals = createReader(runs).readTotals(selectRows(0, ROW_COUNT), List.of(), List.of(MAX));
        assertThat(totals.getRow(0).getLast())
                .isEqualTo(IntStream.range(0, ROW_COUNT)
                        .filter(row -> !deletedRows.contains(row))
                        .mapToLong(RunReaderTest::computeValue)
                        .max()
                        .orElseThrow());
        assertThat(countReadBytes()).isLessThan(countStoredBytes(runs) / 4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void jumpsOverCancelledRows(boolean isDescending) {
        List<ProjectionRunRecord> runs =
                List.of(writeRun(IntStream.range(0, ROW_COUNT), 1), writeRun(IntStream.range(10, ROW_COUNT - 10), -1));
        List<Object> times = new ArrayList<>();
        for (RowBatch batch : createReader(runs)
                .readRows(
                        selectRows(0, ROW_COUNT),
                        List.of(0),
                        isDescending ? TimeOrder.DESCENDING : TimeOrder.ASCENDING,
                        20)
                .readAllBatches()) {
            IntStream.range(0, batch.rowCount()).forEach(row -> times.addAll(batch.getRow(row)));
        }
        assertThat(isDescending ? times.reversed() : times)
                .isEqualTo(LongStream.concat(LongStream.range(0, 10), LongStream.range(ROW_COUNT - 10, ROW_COUNT))
                        .mapToObj(row -> row * SECOND)
                        .toList());
        assertThat(countReadBytes()).isLessThan(countStoredBytes(runs) / 2);
    }

    @Test
    void mergesManyRunsInOnePass() {
        List<ProjectionRunRecord> runs = IntStream.range(0, 20)
                .mapToObj(run ->
                        writeRun(IntStream.range(0, 60_000).filter(row -> computeValue(row / 7) % 20 == run), 1))
                .toList();
        for (TimeOrder order : TimeOrder.values()) {
            assertThat(
                            createReader(runs)
                                    .readRows(selectRows(0, 60_000), List.of(0), order, null)
                                    .readAllBatches()
                                    .stream()
                                    .flatMapToLong(batch -> Arrays.stream(
                                            ((LongVector) batch.getColumn(0)).getValues(), 0, batch.rowCount()))
                                    .toArray())
                    .isEqualTo(LongStream.range(0, 60_000)
                            .map(row -> SECOND * (order == TimeOrder.DESCENDING ? 59_999 - row : row))
                            .toArray());
        }
        assertThat(mergeRuns(runs).map(RunRecords::countEntries)).hasValue(60_000L);
    }

    @Test
    void reportsNegativeCounts() {
        RunReader reader = createReader(List.of(writeRun(IntStream.of(1), 1), writeRun(IntStream.of(2), -1)));
        for (Runnable query : List.<Runnable>of(
                () -> reader.readTotals(selectRows(0, 5), List.of(1), List.of(SUM)),
                () -> reader.readRows(selectRows(0, 5), List.of(0), TimeOrder.UNORDERED, null)
                        .readAllBatches())) {
            assertThatThrownBy(query::run)
                    .isInstanceOfSatisfying(
                            WharfException.class,
                            failure -> assertThat(failure.getSqlState()).isEqualTo(SqlState.DATA_CORRUPTED));
        }
    }

    @Test
    void repeatsAnEntryInBoundedBatches() {
        List<RowBatch> batches = createReader(List.of(writeRun(IntStream.of(1, 2), 20_000)))
                .readRows(selectRows(0, 5), List.of(), TimeOrder.UNORDERED, null)
                .readAllBatches();
        assertThat(batches).hasSizeGreaterThan(2);
        assertThat(batches.stream().mapToInt(RowBatch::rowCount).sum()).isEqualTo(40_000);
    }

    @Test
    void boundsBatchesOfLargeRepeatedValues() {
        ProjectionShape shape =
                new ProjectionShape(List.of(SqlType.TIMESTAMPTZ, SqlType.TEXT), 0, List.of(), List.of());
        String text = "x".repeat(100_000);
        long[] counts = LongStream.range(0, 300).map(row -> row == 0 ? 300 : 1).toArray();
        RowBatch rows = RowBatch.of(
                shape.columnTypes(),
                LongStream.range(0, 300)
                        .mapToObj(row -> List.<Object>of(row, text))
                        .toList());
        RowStream stream = new RunReader(
                        database.storage, shape, List.of(MemoryRun.create(shape, new SignedRows(rows, counts))))
                .readRows(selectRows(0, 1), List.of(1), TimeOrder.ASCENDING, null);
        int rowCount = 0;
        for (RowBatch batch = stream.readBatch(); batch != null; batch = stream.readBatch()) {
            assertThat(batch.getSizeBytes()).isLessThan(5 << 20);
            rowCount += batch.rowCount();
        }
        assertThat(rowCount).isEqualTo(599);
    }

    @Test
    void rejectsStepAfterTimeFloorChanges() {
        List<ProjectionRunRecord> runs =
                List.of(writeRun(IntStream.range(0, 100), 1), writeRun(IntStream.range(100, 200), 1));
        ProjectionMergeStep step =
                writeStep(runs, RunMergePolicy.chooseMerge(runs, Set.of()).orElseThrow());
        ProjectionRunRecord truncated =
                RunRecords.dropEntriesBefore(runs.getFirst(), 50 * SECOND).orElseThrow();
        assertThat(RunRecords.applyStep(List.of(truncated, runs.getLast()), step))
                .isEmpty();
        assertThat(RunRecords.applyStep(runs, step)).isPresent();
    }

    @Test
    void rewritesMostlyExpiredRun() {
        List<ProjectionRunRecord> runs =
                List.of(RunRecords.dropEntriesBefore(writeRun(IntStream.range(0, 100), 1), 60 * SECOND)
                        .orElseThrow());
        RunMergePolicy.Merge merge = RunMergePolicy.chooseMerge(runs, Set.of()).orElseThrow();
        assertThat(RunMergePolicy.chooseMerge(runs, merge.getRunIds())).isEmpty();
        runs = RunRecords.applyStep(runs, writeStep(runs, merge)).orElseThrow();
        assertThat(RunRecords.countEntries(runs.getFirst())).isEqualTo(40);
        assertThat(RunMergePolicy.chooseMerge(runs, Set.of())).isEmpty();
    }

    @Test
    void defersLargeMergesBesideARunningOne() {
        List<ProjectionRunRecord> runs = new ArrayList<>();
        for (int entryCount : IntStream.range(0, 200)
                .map(index -> index < 2 ? 1000 : 7_000_000)
                .toArray()) {
            runs.add(RunRecords.createRun(List.of(ProjectionPart.newBuilder()
                            .setEntryCount(entryCount)
                            .build()))
                    .orElseThrow());
        }
        List<Long> ids = Lists.transform(runs, ProjectionRunRecord::getId);
        assertThat(RunMergePolicy.chooseMerge(runs, Set.copyOf(ids.subList(2, 40)))
                        .orElseThrow()
                        .inputIds())
                .isEqualTo(ids.subList(0, 2));
        assertThat(RunMergePolicy.chooseMerge(runs, Set.copyOf(ids.subList(0, 40))))
                .isEmpty();
        assertThat(RunMergePolicy.chooseMerge(runs, Set.of()).orElseThrow().inputIds())
                .isEqualTo(ids);
    }

    private static long computeValue(int row) {
        return (row * 0x9E3779B97F4A7C15L) >>> 24;
    }

    private static Selection selectRows(int start, int end) {
        return new Selection(new RowBatch(List.of(), 1), new long[] {start * SECOND, end * SECOND}, false);
    }

    private ProjectionRunRecord writeRun(IntStream rowStream, long count) {
        List<List<Long>> rows = rowStream
                .mapToObj(row -> List.of(row * SECOND, row % 5L, computeValue(row)))
                .toList();
        long[] counts = new long[rows.size()];
        Arrays.fill(counts, count);
        try (RunWriter writer = new RunWriter(scope, SHAPE, _ -> {})) {
            writer.addRows(new SignedRows(RowBatch.of(SHAPE.columnTypes(), rows), counts));
            return writer.finishRun().orElseThrow();
        }
    }

    private ProjectionMergeStep writeStep(List<ProjectionRunRecord> runs, RunMergePolicy.Merge merge) {
        RunMerger.Plan plan = RunMerger.planStep(
                database.storage, SHAPE, runs, merge, 1 + runs.getLast().getPartsCount() % 3);
        List<ProjectionPart> parts = plan.tasks().stream()
                .flatMap(task -> RunMerger.runTask(scope, SHAPE, task, _ -> {}).stream())
                .toList();
        return RunMerger.finishStep(scope, SHAPE, plan.step(), plan.earlierParts(), parts);
    }

    /** Returns a reader with an empty node cache, and forgets the earlier reads. */
    private RunReader createReader(List<ProjectionRunRecord> runs) {
        readPages.clear();
        PageReader pages = addresses -> {
            readPages.addAll(addresses);
            return database.storage.getPageReader().startReads(addresses);
        };
        return new RunReader(
                pages,
                new NodeCache(1 << 24),
                SHAPE,
                runs.stream().map(StoredRun::new).toList());
    }

    private long countReadBytes() {
        return readPages.stream().distinct().mapToLong(PageAddress::length).sum();
    }

    private static long countStoredBytes(List<ProjectionRunRecord> runs) {
        return runs.stream()
                .flatMap(run -> RunRecords.listObjects(run).stream())
                .mapToLong(ObjectReference::getSizeBytes)
                .sum();
    }

    private Optional<ProjectionRunRecord> mergeRuns(List<ProjectionRunRecord> runs) {
        return RunMerger.mergeRuns(new PartUploader(scope, new RunLayout(SHAPE), RunOptions.DEFAULT, _ -> {}), runs, 2);
    }
}
