package io.wharf.table.projection.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.wharf.data.ProjectionColumns;
import io.wharf.data.Values;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.TableStorage;
import io.wharf.table.TestDatabase;
import io.wharf.table.projection.ProjectionReader.GroupValues;
import io.wharf.table.projection.ProjectionReader.Selection;
import io.wharf.table.projection.ProjectionReader.TimeOrder;
import io.wharf.table.projection.ProjectionShape;
import io.wharf.table.projection.ProjectionShape.Measure;
import io.wharf.table.projection.ProjectionShape.MeasureKind;
import io.wharf.table.projection.SignedRows;
import io.wharf.table.proto.ProjectionMergeStep;
import io.wharf.table.proto.ProjectionRunRecord;
import io.wharf.table.write.UploadScope;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the readers of runs with a scan of a list, while rows change and runs are written, merged and truncated. */
@Tag("slow")
class RunPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("wharf.seedCount", 36);

    @TempDir
    private Path directory;

    static IntStream listSeeds() {
        return IntStream.range(0, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void answersAsScan(int seed) {
        try (TestDatabase database = new TestDatabase(directory)) {
            Scenario scenario = new Scenario(new Random(seed * 7919L), database.storage);
            for (int step = 0; step < 8; step++) {
                scenario.changeRows(step == 0 ? 9000 : 600);
                scenario.maintainRuns();
                for (int query = 0; query < 6; query++) {
                    scenario.checkTotals();
                    scenario.checkRows();
                }
            }
            scenario.checkFinalMerge();
        }
    }

    @Test
    void slidesWindowsAndFiltersGroups() {
        SlidingTotals windows = new SlidingTotals(1 << 26, 1);
        try (TestDatabase database = new TestDatabase(directory)) {
            for (int seed = 0; seed < SEED_COUNT / 2; seed++) {
                new Scenario(new Random(seed), database.storage).checkSlidingWindow(windows);
            }
        }
        assertThat(windows.getReuseCount()).isGreaterThan(SEED_COUNT);
    }

    private static final class Scenario {
        private final Random random;
        private final TableStorage storage;
        private final RandomRows generator;
        private final ProjectionShape shape;
        private final RowModel model;
        private final PartUploader uploader;
        private final List<MemoryRun> memoryRuns = new ArrayList<>();
        private List<ProjectionRunRecord> storedRuns = new ArrayList<>();

        Scenario(Random random, TableStorage storage) {
            this.random = random;
            this.storage = storage;
            generator = new RandomRows(random);
            shape = generator.getShape();
            model = new RowModel(shape);
            RunOptions options = generator.pickOne(List.of(
                    new RunOptions(120, 4, 3, 6, 3, 2, 8),
                    new RunOptions(400, 8, 2, 20, 20, 4, 30),
                    RunOptions.DEFAULT));
            uploader = new PartUploader(
                    new UploadScope(storage, TestDatabase.PREFIX, 1), new RunLayout(shape), options, _ -> {});
        }

        void changeRows(int maxInsertCount) {
            List<List<@Nullable Object>> rows = removeRows();
            int removedCount = rows.size();
            for (int count = random.nextInt(maxInsertCount); count > 0; count--) {
                rows.add(generator.createRow());
                model.rows.add(rows.getLast());
            }
            long[] counts = new long[rows.size()];
            Arrays.setAll(counts, row -> row < removedCount ? -1 : 1);
            SignedRows change = new SignedRows(RowBatch.of(shape.columnTypes(), rows), counts);
            if (random.nextInt(3) == 0) {
                MemoryRun run = MemoryRun.create(uploader.layout(), uploader.options(), change);
                memoryRuns.add(
                        memoryRuns.isEmpty() || random.nextBoolean()
                                ? run
                                : MemoryRun.mergeRuns(shape, List.of(memoryRuns.removeLast(), run)));
                return;
            }
            try (RunWriter writer = new RunWriter(uploader)) {
                writer.addRows(change);
                if (random.nextInt(3) == 0) {
                    memoryRuns.forEach(writer::addRun);
                    memoryRuns.clear();
                }
                writer.finishRun().ifPresent(storedRuns::add);
            }
        }

        /** Removes scattered rows, a range of times, or the rows with the extreme values of a measure. */
        private List<List<@Nullable Object>> removeRows() {
            int column = random.nextBoolean()
                    ? shape.getTimeColumnIndex()
                    : generator.pickOne(shape.measures()).columnIndex();
            Comparator<List<@Nullable Object>> order =
                    Comparator.comparing(row -> row.get(column), Comparator.nullsLast(Values::compareValues));
            switch (random.nextInt(3)) {
                case 0 -> Collections.shuffle(model.rows, random);
                case 1 -> model.rows.sort(order);
                default -> model.rows.sort(order.reversed());
            }
            List<List<@Nullable Object>> range =
                    model.rows.subList(0, (int) (model.rows.size() * generator.pickOne(List.of(0.002, 0.05, 0.6))));
            List<List<@Nullable Object>> removedRows = new ArrayList<>(range);
            range.clear();
            return removedRows;
        }

        void maintainRuns() {
            if (random.nextInt(8) == 0) {
                long time = LongStream.generate(generator::createTime)
                        .limit(2)
                        .min()
                        .orElseThrow();
                model.rows.removeIf(row -> Objects.requireNonNullElse(model.getTime(row), Long.MAX_VALUE) < time);
                memoryRuns.replaceAll(run -> run.dropEntriesBefore(time));
                storedRuns = new ArrayList<>(storedRuns.stream()
                        .flatMap(run -> RunRecords.dropEntriesBefore(run, time).stream())
                        .toList());
            }
            for (int count = random.nextInt(3); count > 0; count--) {
                RunMergePolicy.chooseMerge(storedRuns, Set.of()).ifPresent(this::applyStep);
            }
        }

        private void applyStep(RunMergePolicy.Merge merge) {
            RunMerger.Plan plan = RunMerger.planStep(storage, shape, storedRuns, merge, 1 + random.nextInt(6));
            ProjectionMergeStep step = RunMerger.finishStep(
                    uploader.scope(),
                    shape,
                    plan.step(),
                    plan.earlierParts(),
                    plan.tasks().stream()
                            .flatMap(task -> RunMerger.runTask(uploader, task).stream())
                            .toList());
            storedRuns = new ArrayList<>(RunRecords.applyStep(storedRuns, step).orElseThrow());
            assertThat(RunRecords.applyStep(storedRuns, step)).isEmpty();
        }

        void checkFinalMerge() {
            storedRuns = new ArrayList<>(
                    RunMerger.mergeRuns(uploader, storedRuns, 2).stream().toList());
            checkTotals();
            EntrySource source = createReader().readEntries();
            long rowCount = 0;
            for (SignedRows entries = source.readEntries(); entries != null; entries = source.readEntries()) {
                rowCount += Arrays.stream(entries.counts(), 0, Entries.countEntries(entries))
                        .sum();
            }
            assertThat(rowCount).isEqualTo(model.rows.size());
        }

        void checkTotals() {
            Selection selection = createSelection();
            boolean isStored = random.nextInt(4) > 0;
            List<Integer> groupColumns = new ArrayList<>(
                    isStored
                            ? List.of()
                            : generator.pickColumns(shape.columnTypes().size(), 3));
            if (isStored && !shape.groupings().isEmpty() && random.nextInt(4) > 0) {
                groupColumns.addAll(generator.pickOne(shape.groupings()).reversed());
            }
            if (shape.prefixColumnCount() > 0 && random.nextBoolean()) {
                groupColumns.add(random.nextInt(shape.prefixColumnCount()));
            }
            List<Measure> measures = isStored
                    ? shape.measures().stream()
                            .filter(_ -> random.nextInt(4) > 0)
                            .toList()
                    : generator.pickMeasures(shape.columnTypes(), random.nextInt(3));
            compareTotals(createReader(), selection, groupColumns, measures, List.of());
        }

        void checkSlidingWindow(SlidingTotals windows) {
            changeRows(4000);
            Selection selection = createSelection();
            List<Integer> groupColumns = shape.groupings().isEmpty() || random.nextInt(3) == 0
                    ? generator.pickColumns(shape.columnTypes().size(), 2)
                    : generator.pickOne(shape.groupings());
            boolean hasExtremes = random.nextInt(4) == 0;
            List<Measure> measures = shape.measures().stream()
                    .filter(measure ->
                            hasExtremes || measure.kind() == MeasureKind.COUNT || measure.kind() == MeasureKind.SUM)
                    .toList();
            long first = generator.createTime() / 4;
            long last = Math.max(first + 1, generator.createTime() / 2);
            Map<ProjectionRunRecord, StoredRun> runsByRecord = new HashMap<>();
            List<List<GroupValues>> filters = List.of(List.of(), pickGroupValues(groupColumns));
            for (int step = 0; step < 12; step++) {
                if (step % 3 == 2) {
                    changeRows(600);
                    maintainRuns();
                }
                long shift = (last - first) / 64;
                first += random.nextLong(-shift, shift + 1);
                last += random.nextLong(-shift, shift + 1);
                List<ProjectionRun> runs = new ArrayList<>(memoryRuns);
                storedRuns.forEach(run -> runs.add(runsByRecord.computeIfAbsent(run, StoredRun::new)));
                long[] bounds = {
                    first,
                    selection.timeBounds()[selection.timeBounds().length - 1] == Long.MAX_VALUE ? Long.MAX_VALUE : last
                };
                for (List<GroupValues> filter : filters) {
                    compareTotals(
                            new RunReader(storage.getPageReader(), NodeCache.SHARED, windows, shape, runs),
                            new Selection(selection.prefixes(), bounds, selection.includesNullTimes()),
                            groupColumns,
                            measures,
                            filter);
                }
            }
        }

        private List<GroupValues> pickGroupValues(List<Integer> groupColumns) {
            return groupColumns.stream()
                    .filter(column -> column > shape.getTimeColumnIndex()
                            && ProjectionColumns.isKeyType(shape.columnTypes().get(column)))
                    .map(column -> new GroupValues(
                            column,
                            ColumnVector.of(
                                    shape.columnTypes().get(column),
                                    Stream.generate(() -> generator.createValue(column))
                                            .limit(3)
                                            .filter(Objects::nonNull)
                                            .toList())))
                    .toList();
        }

        private void compareTotals(
                RunReader reader,
                Selection selection,
                List<Integer> groupColumns,
                List<Measure> measures,
                List<GroupValues> filters) {
            RowBatch totals = reader.readTotals(selection, groupColumns, measures, filters);
            Map<Object, List<List<@Nullable Object>>> groups = model.groupRows(selection, groupColumns);
            for (GroupValues filter : filters) {
                groups.values()
                        .removeIf(rows -> IntStream.range(0, filter.values().size())
                                .noneMatch(index -> Objects.equals(
                                        filter.values().getValue(index),
                                        rows.getFirst().get(filter.columnIndex()))));
            }
            int keyCount = 1 + groupColumns.size();
            for (int index = 0; index < totals.rowCount(); index++) {
                List<@Nullable Object> total = totals.getRow(index);
                List<List<@Nullable Object>> rows = groups.remove(RowModel.normalizeRow(total.subList(0, keyCount)));
                assertThat(rows).as("rows of %s in %s", total, shape).isNotNull();
                List<@Nullable Object> expected = new ArrayList<>(List.of((long) rows.size()));
                measures.forEach(measure -> expected.add(RowModel.computeMeasure(rows, measure)));
                assertThat(RowModel.formatRow(total.subList(keyCount, total.size())))
                        .as("%s by %s of %s", measures, groupColumns, shape)
                        .isEqualTo(RowModel.formatRow(expected));
                String group = RowModel.formatRow(total.subList(1, keyCount));
                assertThat(rows.stream()
                                .anyMatch(row -> RowModel.formatRow(RowModel.selectValues(row, groupColumns))
                                        .equals(group)))
                        .as("a row has the representation %s", group)
                        .isTrue();
            }
            assertThat(groups).isEmpty();
        }

        void checkRows() {
            Selection selection = createSelection();
            TimeOrder order = generator.pickOne(List.of(TimeOrder.values()));
            List<Integer> columns =
                    new ArrayList<>(generator.pickColumns(shape.columnTypes().size(), 6));
            columns.addFirst(shape.getTimeColumnIndex());
            List<List<@Nullable Object>> rows = new ArrayList<>();
            for (RowBatch batch : createReader()
                    .readRows(selection, columns, order, random.nextBoolean() ? null : 20)
                    .readAllBatches()) {
                IntStream.range(0, batch.rowCount()).forEach(row -> rows.add(batch.getRow(row)));
            }
            assertThat(formatRows(rows))
                    .as("%s of %s", order, shape)
                    .isEqualTo(formatRows(
                            Lists.transform(model.selectRows(selection), row -> RowModel.selectValues(row, columns))));
            if (order != TimeOrder.UNORDERED) {
                assertThat(order == TimeOrder.ASCENDING ? rows : rows.reversed())
                        .isSortedAccordingTo(Comparator.comparing(
                                row -> (Long) row.getFirst(), Comparator.nullsLast(Comparator.naturalOrder())));
            }
        }

        private static List<String> formatRows(List<List<@Nullable Object>> rows) {
            return rows.stream().map(RowModel::formatRow).sorted().toList();
        }

        private RunReader createReader() {
            List<ProjectionRun> runs = new ArrayList<>(memoryRuns);
            storedRuns.forEach(run -> runs.add(new StoredRun(run)));
            return new RunReader(storage, shape, runs);
        }

        private Selection createSelection() {
            int columnCount =
                    random.nextBoolean() ? shape.prefixColumnCount() : random.nextInt(shape.prefixColumnCount() + 1);
            Map<Object, List<@Nullable Object>> prefixes = new LinkedHashMap<>();
            for (int count = random.nextBoolean() ? 1 : 4; count > 0; count--) {
                List<@Nullable Object> prefix = generator.createRow().subList(0, columnCount);
                prefixes.put(RowModel.normalizeRow(prefix), prefix);
            }
            long[] bounds = LongStream.generate(generator::createTime)
                    .limit(generator.pickOne(List.of(2, 2, 3, 12)))
                    .sorted()
                    .toArray();
            bounds[0] = random.nextInt(3) == 0 ? Long.MIN_VALUE : bounds[0];
            bounds[bounds.length - 1] = random.nextInt(3) == 0 ? Long.MAX_VALUE : bounds[bounds.length - 1];
            return new Selection(
                    RowBatch.of(shape.columnTypes().subList(0, columnCount), List.copyOf(prefixes.values())),
                    bounds,
                    random.nextInt(3) == 0);
        }
    }
}
