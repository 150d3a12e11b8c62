package io.wharf.table;

import static io.wharf.table.TestDatabase.TABLE_ID;
import static io.wharf.table.TestDatabase.assertFails;
import static io.wharf.table.TestDatabase.createRows;
import static io.wharf.table.TestDatabase.deleteKeys;
import static io.wharf.table.TestDatabase.insertRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.SqlState;
import io.wharf.data.IndexDefinition;
import io.wharf.data.ProjectionDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.index.IndexMaintenance.BuildOrder;
import io.wharf.table.merge.MergeStep;
import io.wharf.table.merge.WorkShare;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.ProjectionReader;
import io.wharf.table.projection.run.RunMergePolicy;
import io.wharf.table.projection.state.ProjectionAccess;
import io.wharf.table.projection.state.ProjectionMaintenance;
import io.wharf.table.proto.ProjectionBuild;
import io.wharf.table.proto.ProjectionDelta;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.ChangeCheck;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Changes;
import io.wharf.table.write.CommitEncoder;
import io.wharf.table.write.RangeDeletes;
import io.wharf.table.write.Workspace;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The commits of a projection: their validation, and any order of stale edits. {@code -Dwharf.projection.seeds=N} runs more seeds. */
public class ProjectionStateTest {
    private static final TableDefinition PLAIN = TestDatabase.defineTable(TABLE_ID, "t", List.of(SqlType.BIGINT));
    private static final TableDefinition PROJECTED = PLAIN.withIndexes(List.of(new IndexDefinition(
                    "p",
                    ProjectionDefinition.METHOD,
                    List.of(IndexDefinition.Key.createValue(1, null)),
                    List.of(0),
                    null,
                    List.of(0, 1))
            .withProjection(new ProjectionDefinition(List.of(), List.of(), 0), List.of(0, 1))));
    public static final ProjectionLayout LAYOUT =
            ProjectionLayout.listLayouts(PROJECTED).getFirst();
    private static final int KEY_COUNT = 1500;

    private final Map<Long, DatabaseState> baseStatesByVersion = new HashMap<>();
    private TestDatabase database;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("wharf.projection.seeds", 4));
    }

    @BeforeEach
    void createTable(@TempDir Path directory) {
        database = new TestDatabase(directory);
        database.createTable(PLAIN);
        for (int firstKey = 0; firstKey < KEY_COUNT; firstKey += 60) {
            database.commitRows(LongStream.range(firstKey, firstKey + 60));
        }
        database.commitWorkspace(database.beginSchemaChange(new SchemaChange.AlterRelation(PROJECTED)));
    }

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsTheTableInAnyOrderOfEdits(long seed) {
        Random random = new Random(seed);
        List<TransactionChanges> delayed = new ArrayList<>();
        for (int round = 0; round < 150; round++) {
            if (random.nextInt(3) == 0) {
                // A successor that the owner derives and discards numbers its pending rows like the committed one.
                assertEqualToScan(database.head.applyChanges(stageWrite(random).toChanges()));
                database.commitWorkspace(stageWrite(random));
            }
            runEdits(random, delayed);
        }
        completeBuild();
        assertThat(findReader(database.head)).isPresent();
        assertEqualToScan(database.head);
    }

    /** Nodes that disagree on their number write shares and whole steps, which commit in any order, twice or never. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void equalsTheTableWhileNodesDivideAMerge(long seed) {
        Random random = new Random(seed);
        completeBuild();
        for (int commit = 0; commit < 3; commit++) {
            int firstKey = KEY_COUNT + commit;
            database.commitRows(LongStream.range(0, 3000).map(row -> firstKey + 3 * row));
        }
        RunMergePolicy.Merge merge = RunMergePolicy.Merge.create(getProjection().listRunIds());
        List<TransactionChanges> delayed = new ArrayList<>();
        int joinCount = 0;
        while (getProjection().findMergeStep(merge).isPresent()) {
            int nodeCount = 2 + random.nextInt(2);
            getProjection()
                    .findMergeStep(merge, new WorkShare(random.nextInt(nodeCount), nodeCount))
                    .flatMap(MergeStep::writer)
                    .ifPresent(writer -> delayed.add(writer.apply(Runnable::run)));
            while (!delayed.isEmpty() && random.nextBoolean()) {
                TransactionChanges edit = delayed.remove(random.nextInt(delayed.size()));
                if (database.head.checkChanges(edit) instanceof ChangeCheck.Valid) {
                    // The lease of an object from an earlier commit may have been revoked.
                    assertThat(database.head.listObjects()).noneMatch(Changes.listUploads(edit)::contains);
                    database.commitChanges(edit);
                    joinCount += edit.getProjectionEdits(0).getMergeStep().getJoinsShares() ? 1 : 0;
                    assertThat(database.head.checkChanges(edit)).isInstanceOf(ChangeCheck.Conflict.class);
                    database.head = Checkpoint.readState(
                            database.storage,
                            TestDatabase.PREFIX,
                            Checkpoint.write(database.head, null).getRoot());
                    assertThat(database.head.listObjects()).containsAll(Changes.listObjects(edit));
                    assertEqualToScan(database.head);
                }
            }
        }
        assertThat(joinCount).isPositive();
        assertThat(getProjection().listRunIds()).containsExactly(merge.outputId());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void validatesAFloorAgainIfALaterRowIsInARunOrABuild(boolean startsBuild) {
        completeBuild();
        Workspace delete = new RangeDeletes(
                        database.beginTransaction(), TABLE_ID, ColumnRange.createBefore(PLAIN.getColumnById(1), 9000))
                .deleteRows()
                .workspace();
        TransactionChanges changes = delete.toChanges();
        database.commitWorkspace(insertLateRows(database.beginTransaction(), new Random(0), 5));
        assertThat(database.head.checkChanges(changes)).isInstanceOf(ChangeCheck.Valid.class);
        assertEqualToScan(database.head.applyChanges(changes));

        database.commitChanges(
                startsBuild ? createBuildStart() : getProjection().writeRefresh());

        assertThat(database.head.checkChanges(changes)).isInstanceOf(ChangeCheck.Revalidate.class);
        assertThat(database.commitWorkspace(delete)
                        .getWrites(0)
                        .getProjectionDelta()
                        .getFloorsCount())
                .isOne();
        completeBuild();
        assertEqualToScan(database.head);
    }

    /** The output of the merge keeps some entries, or none. */
    @ParameterizedTest
    @ValueSource(longs = {9000, 90_000})
    void discardsTheStagedSharesOfAMergeAtATimeFloor(long lastTime) {
        completeBuild();
        for (int commit = 0; commit < 3; commit++) {
            int firstKey = KEY_COUNT + commit;
            database.commitRows(LongStream.range(0, 3000).map(row -> firstKey + 3 * row));
        }
        RunMergePolicy.Merge merge = RunMergePolicy.Merge.create(getProjection().listRunIds());
        boolean hasFloor = false;
        for (int rank = 0; getProjection().findMergeStep(merge).isPresent(); rank = 1 - rank) {
            Optional<TransactionChanges> edit = getProjection()
                    .findMergeStep(merge, new WorkShare(rank, 2))
                    .flatMap(MergeStep::writer)
                    .map(writer -> writer.apply(Runnable::run));
            edit.ifPresent(database::commitChanges);
            if (!hasFloor
                    && edit.isPresent()
                    && edit.get().getProjectionEdits(0).hasMergeShare()) {
                ColumnRange range = new ColumnRange(PLAIN.getColumnById(1), 1000, lastTime);
                database.commitWorkspace(new RangeDeletes(database.beginTransaction(), TABLE_ID, range)
                        .deleteRows()
                        .workspace());
                assertThat(database.head.listObjects()).noneMatch(Changes.listObjects(edit.get())::contains);
                hasFloor = true;
            }
            assertEqualToScan(database.head);
        }
        assertThat(hasFloor).isTrue();
    }

    /** Each delete of the oldest rows commits after other writes and edits, and is validated again only if the owner asks for it. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsTheTableWithTimeFloors(long seed) {
        Random random = new Random(seed);
        List<TransactionChanges> delayed = new ArrayList<>();
        int floorCount = 0;
        for (int round = 0; round < 30; round++) {
            database.commitWorkspace(stageWrite(random, 0, 300));
            runEdits(random, delayed);
            ColumnRange range =
                    new ColumnRange(PLAIN.getColumnById(1), random.nextInt(3) * 20L, 300 + random.nextInt(600));
            Workspace workspace = new RangeDeletes(database.beginTransaction(), TABLE_ID, range)
                    .deleteRows()
                    .workspace();
            CommitEncoder encoder = new CommitEncoder();
            for (int attempt = 0; workspace.hasChanges(); attempt++) {
                workspace = random.nextBoolean() ? workspace : insertLateRows(workspace, random, 3);
                TransactionChanges changes = workspace.toChanges(encoder);
                for (int step = attempt < 2 ? random.nextInt(3) : 0; step > 0; step--) {
                    commitLateWrite(random, range);
                    IntStream.range(0, random.nextInt(3)).forEach(_ -> runEdits(random, delayed));
                }
                if (database.head.checkChanges(changes) instanceof ChangeCheck.Valid && random.nextInt(4) > 0) {
                    floorCount += changes.getWrites(0).getProjectionDelta().getFloorsCount();
                    database.commitChanges(changes);
                    break;
                }
                workspace = workspace.rebase(database.head);
            }
            assertEqualToScan(database.head);
            runEdits(random, delayed);
        }
        completeBuild();
        assertEqualToScan(database.head);
        assertThat(floorCount).isGreaterThan(10);
    }

    /** Inserts rows with any time, or deletes some that a delete of {@code range} leaves. */
    private void commitLateWrite(Random random, ColumnRange range) {
        Workspace workspace = database.beginTransaction();
        switch (random.nextInt(6)) {
            case 0 -> database.commitWorkspace(insertLateRows(workspace, random, 300));
            case 1 -> database.commitChanges(database.prepareFlush());
            case 2 ->
                database.commitWorkspace(
                        new RangeDeletes(workspace, TABLE_ID, new ColumnRange(range.column(), -1, range.minimum() - 1))
                                .deleteRows()
                                .workspace());
            default -> database.commitWorkspace(insertLateRows(workspace, random, 5));
        }
    }

    private static Workspace insertLateRows(Workspace workspace, Random random, int rowCount) {
        return insertRows(
                workspace,
                RowBatch.of(
                        PLAIN.getColumnTypes(),
                        random.longs(rowCount, KEY_COUNT + 1000, Long.MAX_VALUE)
                                .mapToObj(key -> List.of(key, key % 1000))
                                .toList()));
    }

    /** Prepares an edit, commits some of the {@code delayed} ones, and sometimes continues from a checkpoint. */
    private void runEdits(Random random, List<TransactionChanges> delayed) {
        prepareEdit(random).ifPresent(edit -> delayed.add(edit.get()));
        while (!delayed.isEmpty() && random.nextInt(5) < (delayed.size() > 4 ? 4 : 2)) {
            int index = random.nextInt(delayed.size());
            // A request whose reply is lost may arrive twice.
            TransactionChanges edit = random.nextInt(4) == 0 ? delayed.get(index) : delayed.remove(index);
            if (database.head.checkChanges(edit) instanceof ChangeCheck.Valid) {
                database.commitChanges(edit);
                assertEqualToScan(database.head);
            }
        }
        if (random.nextInt(25) == 0) {
            ProjectionBuild build = getProjection().getBuild();
            database.head = Checkpoint.readState(
                    database.storage,
                    TestDatabase.PREFIX,
                    Checkpoint.write(database.head, null).getRoot());
            assertThat(getProjection().getBuild()).isEqualTo(build);
        }
    }

    /** Moves and merges of the same runs are prepared together, and commit in any order. One row has a time far in the future. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void appendsPartsThatFollowTheLargestRun(long seed) {
        Random random = new Random(seed);
        completeBuild();
        database.commitRows(LongStream.concat(LongStream.range(KEY_COUNT, 32_000), LongStream.of(1L << 40)));
        int moveCount = 0;
        for (int firstKey = 32_000; firstKey < 72_000; firstKey += 5000) {
            database.commitRows(LongStream.range(firstKey, firstKey + 5000));
            database.commitWorkspace(stageWrite(random, 0, 300));
            List<TransactionChanges> edits = new ArrayList<>();
            do {
                edits.clear();
                ProjectionMaintenance projection = getProjection();
                projection.chooseMove(Set.of()).map(projection::writeMove).ifPresent(edits::add);
                projection
                        .chooseMerge(Set.of())
                        .flatMap(projection::findMergeStep)
                        .map(Supplier::get)
                        .ifPresent(edits::add);
                for (TransactionChanges edit : random.nextInt(4) == 0 ? edits.reversed() : edits) {
                    if (database.head.checkChanges(edit) instanceof ChangeCheck.Valid) {
                        assertThat(database.head.listObjects()).noneMatch(Changes.listUploads(edit)::contains);
                        database.commitChanges(edit);
                        assertThat(database.head.checkChanges(edit)).isInstanceOf(ChangeCheck.Conflict.class);
                        moveCount += edit.getProjectionEdits(0).getPartMove().hasTargetId() ? 1 : 0;
                    }
                }
            } while (!edits.isEmpty());
            assertEqualToScan(database.head);
            List<Long> times = database.scanTable(database.head).values().stream()
                    .map(row -> (Long) row.getLast())
                    .toList();
            long start = random.nextLong(100_000);
            assertThat(findReader(database.head)
                            .orElseThrow()
                            .readTotals(
                                    new ProjectionReader.Selection(
                                            new RowBatch(List.of(), 1), new long[] {start, Long.MAX_VALUE}, false),
                                    List.of(),
                                    List.of())
                            .getRow(0))
                    .containsExactly(
                            0L, times.stream().filter(time -> time >= start).count());
        }
        assertThat(moveCount).isPositive();
    }

    @Test
    void dividesABuildAmongNodes() {
        for (int firstKey = KEY_COUNT; firstKey < 8000; firstKey += 100) {
            database.commitRows(LongStream.range(firstKey, firstKey + 100));
        }
        database.commitChanges(createBuildStart());
        DatabaseState base = baseStatesByVersion.get(getProjection().getBuild().getBaseVersion());
        int maxStepCount = 0;
        while (getProjection().needsBuild()) {
            List<TransactionChanges> steps = IntStream.range(0, 3)
                    .mapToObj(rank ->
                            getProjection().findBuildStep(base, BuildOrder.NEWEST_FIRST, new WorkShare(rank, 3)))
                    .flatMap(Optional::stream)
                    .map(Supplier::get)
                    .toList();
            assertThat(steps).isNotEmpty();
            maxStepCount = Math.max(maxStepCount, steps.size());
            database.commitWorkspace(stageWrite(new Random(database.head.getVersion())));
            for (TransactionChanges step : steps) {
                database.commitChanges(step);
                assertThat(database.head.checkChanges(step)).isInstanceOf(ChangeCheck.Conflict.class);
            }
        }
        assertThat(maxStepCount).isEqualTo(3);
        assertThat(findReader(database.head)).isPresent();
        assertEqualToScan(database.head);
    }

    @Test
    void refusesADeltaThatDiffersFromItsWrite() {
        Workspace update =
                insertRows(deleteKeys(database.beginTransaction(), LongStream.of(7)), createRows(LongStream.of(7)));
        TransactionChanges bulk = deleteKeys(database.beginTransaction(), LongStream.range(0, 600))
                .toChanges();

        assertRefused(update.toChanges(), ProjectionDelta.Builder::clearRemovedRows);
        assertRefused(update.toChanges(), ProjectionDelta.Builder::clearColumnIds);
        assertRefused(update.toChanges(), delta -> delta.setAddedRows(delta.getRemovedRows()));
        assertRefused(bulk, ProjectionDelta.Builder::clearUploads);
        assertRefused(bulk, delta -> delta.setUploadedRemovedRowCount(599));
        assertThat(database.head.checkChanges(bulk)).isInstanceOf(ChangeCheck.Valid.class);
    }

    @Test
    void keepsTheRunsOfABulkWriteAcrossOtherCommits() {
        completeBuild();
        CommitEncoder encoder = new CommitEncoder();
        Workspace bulk = insertRows(
                deleteKeys(database.beginTransaction(), LongStream.range(0, 600)),
                createRows(LongStream.range(5000, 5600)));
        ProjectionDelta first = bulk.toChanges(encoder).getWrites(0).getProjectionDelta();
        database.commitWorkspace(deleteKeys(database.beginTransaction(), LongStream.range(600, 700)));
        database.commitRows(LongStream.range(9000, 9030));
        database.commitChanges(database.prepareFlush());

        Workspace extended = deleteKeys(bulk.rebase(database.head), LongStream.of(700, 5000, 9000));
        TransactionChanges changes = extended.toChanges(encoder);

        assertThat(first.getUploads(0).getRunsCount()).isBetween(1, 3);
        assertThat(changes.getWrites(0).getProjectionDelta().getUploadsList()).isEqualTo(first.getUploadsList());
        database.commitChanges(changes);
        assertEqualToScan(database.head);
    }

    @Test
    void uploadsTheMasksOfTheTransactionsOwnFiles() {
        completeBuild();
        Workspace inserted = insertRows(database.beginTransaction(), createRows(LongStream.range(5000, 5600)));

        TransactionChanges changes = database.commitWorkspace(
                deleteKeys(inserted, LongStream.range(2500, 2800).map(key -> 2 * key)));

        assertThat(changes.getWrites(0).getFilesList())
                .isNotEmpty()
                .allMatch(file -> file.getDeletedPositions().isEmpty() && file.getMaskLayersCount() == 1);
        assertThat(Changes.listUploads(changes))
                .contains(changes.getWrites(0)
                        .getFiles(0)
                        .getMaskLayers(0)
                        .getPositions()
                        .getObject());
        assertThat(database.scanTable(database.head)).hasSize(KEY_COUNT + 300);
        assertEqualToScan(database.head);
    }

    @Test
    void countsPendingRowsAsTailUntilTheirRefresh() {
        completeBuild();
        assertThat(database.head.getTailBytes()).isZero();

        database.commitWorkspace(deleteKeys(database.beginTransaction(), LongStream.of(1, 2)));
        assertThat(database.head.getTailBytes()).isPositive().isEqualTo(database.head.getTailBytes(TABLE_ID));
        database.commitChanges(getProjection().writeRefresh());
        assertThat(database.head.getTailBytes()).isZero();

        database.commitWorkspace(deleteKeys(database.beginTransaction(), LongStream.of(3)));
        database.commitWorkspace(database.beginSchemaChange(new SchemaChange.DropRelation(TABLE_ID)));
        assertThat(database.head.getTailBytes()).isZero();
    }

    @Test
    void refusesARefreshAcrossTheBaseVersionOfABuild() {
        database.commitWorkspace(deleteKeys(database.beginTransaction(), LongStream.of(1)));
        TransactionChanges start = createBuildStart();
        database.commitWorkspace(deleteKeys(database.beginTransaction(), LongStream.of(2)));
        TransactionChanges refresh = getProjection().writeRefresh();

        database.commitChanges(start);

        assertThat(database.head.checkChanges(refresh)).isInstanceOf(ChangeCheck.Conflict.class);
        database.commitChanges(getProjection().writeRefresh());
        completeBuild();
        assertEqualToScan(database.head);
    }

    @Test
    void hidesTheMergedRunsOfAnUnfinishedRebuild() {
        completeBuild();
        List<Long> earlierIds = getProjection().listRunIds();
        database.commitChanges(createBuildStart());
        database.commitChanges(writeBuildStep(BuildOrder.NEWEST_FIRST));
        List<Long> builtIds = new ArrayList<>(getProjection().listRunIds());
        builtIds.removeAll(earlierIds);

        database.commitChanges(getProjection()
                .findMergeStep(RunMergePolicy.Merge.create(builtIds))
                .orElseThrow()
                .get());

        assertThat(getProjection().needsBuild()).isTrue();
        assertThat(findReader(database.head)).isPresent();
        assertEqualToScan(database.head);
    }

    private void assertRefused(TransactionChanges changes, UnaryOperator<ProjectionDelta.Builder> damage) {
        TransactionChanges.Builder damaged = changes.toBuilder();
        damaged.getWritesBuilder(0)
                .setProjectionDelta(damage.apply(changes.getWrites(0).getProjectionDelta().toBuilder()));
        assertFails(SqlState.INTERNAL_ERROR, () -> {
            var _ = database.head.checkChanges(damaged.build());
        });
    }

    /** Deletes a range of keys, and inserts some of them with another value. */
    private Workspace stageWrite(Random random) {
        long firstKey = random.nextInt(KEY_COUNT);
        return stageWrite(random, firstKey, firstKey + 1 + random.nextInt(random.nextInt(8) == 0 ? 300 : 35));
    }

    private Workspace stageWrite(Random random, long firstKey, long endKey) {
        List<List<Long>> rows = LongStream.range(firstKey, endKey)
                .filter(key -> key == firstKey || random.nextInt(10) > 0)
                .mapToObj(key -> List.of(key, (long) random.nextInt(1000)))
                .toList();
        return insertRows(
                deleteKeys(database.beginTransaction(), LongStream.range(firstKey, endKey)),
                RowBatch.of(PLAIN.getColumnTypes(), rows));
    }

    private Optional<Supplier<TransactionChanges>> prepareEdit(Random random) {
        ProjectionMaintenance projection = getProjection();
        int choice = random.nextInt(20);
        if (choice == 0 && random.nextInt(3) == 0) {
            return Optional.of(projection::createDiscard);
        } else if (choice < 4) {
            return Optional.of(projection::writeRefresh);
        } else if (choice < 8) {
            return projection.chooseMerge(Set.of()).flatMap(projection::findMergeStep);
        } else if (choice < 10) {
            // The policy merges the runs of a build only once there are many.
            List<Long> runIds = projection.listRunIds().stream()
                    .filter(_ -> random.nextBoolean())
                    .toList();
            return projection.findMergeStep(RunMergePolicy.Merge.create(runIds));
        }
        return Optional.of(() -> choice < (projection.getBuild() == null ? 16 : 11)
                ? createBuildStart()
                : writeBuildStep(choice % 2 == 0 ? BuildOrder.OLDEST_FIRST : BuildOrder.NEWEST_FIRST));
    }

    private TransactionChanges createBuildStart() {
        baseStatesByVersion.put(database.head.getVersion(), database.head);
        return getProjection().createBuildStart();
    }

    /** Starts a build if none is running. */
    private TransactionChanges writeBuildStep(BuildOrder order) {
        ProjectionBuild build = getProjection().getBuild();
        return build == null
                ? createBuildStart()
                : getProjection().writeBuildStep(baseStatesByVersion.get(build.getBaseVersion()), order);
    }

    private void completeBuild() {
        while (getProjection().needsBuild()) {
            database.commitChanges(writeBuildStep(BuildOrder.OLDEST_FIRST));
        }
    }

    private ProjectionMaintenance getProjection() {
        return ProjectionMaintenance.listProjections(database.head, TABLE_ID).getFirst();
    }

    private static Optional<ProjectionReader> findReader(DatabaseState state) {
        return ProjectionAccess.findReader(state, state.getTable(TABLE_ID), LAYOUT);
    }

    private void assertEqualToScan(DatabaseState state) {
        findReader(state).ifPresent(reader -> {
            ProjectionReader.Selection all = new ProjectionReader.Selection(
                    new RowBatch(List.of(), 1), new long[] {Long.MIN_VALUE, Long.MAX_VALUE}, true);
            List<List<Object>> entries = new ArrayList<>();
            reader.readRows(all, List.of(1, 0), ProjectionReader.TimeOrder.UNORDERED, null)
                    .readAllBatches()
                    .forEach(batch ->
                            IntStream.range(0, batch.rowCount()).forEach(index -> entries.add(batch.getRow(index))));
            Set<List<Object>> expected = new HashSet<>(database.scanTable(state).values());
            assertThat(entries).hasSize(expected.size());
            assertThat(new HashSet<>(entries).equals(expected))
                    .as("the entries equal the rows")
                    .isTrue();
        });
    }
}
