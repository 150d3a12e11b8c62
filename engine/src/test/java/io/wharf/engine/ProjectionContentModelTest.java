package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.ProjectionBuilder;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.index.IndexMaintenance.BuildOrder;
import io.wharf.table.projection.state.ProjectionMaintenance;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import io.wharf.table.write.FoldWriter;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.Workspace;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the content of projections with scans, through random writes, catch-ups, DDL and maintenance. A step of maintenance commits
 * long after it was computed, so it races with the others. {@code -Dwharf.projection.seeds=N} runs more seeds.
 */
@Tag("slow")
class ProjectionContentModelTest extends EngineTestBase {
    private static final int ROUND_COUNT = 30;

    private static final List<String> PROJECTIONS = List.of(
            "(customer, created) INCLUDE (id, weight) WITH (groups = 'status', measures = 'sum(amount), max(weight)')",
            "(created) WITH (groups = 'customer', measures = 'sum(weight / (customer - 7))') WHERE status <> 'done'");

    private record DelayedStep(PinnedSnapshot pin, TransactionChanges changes) {}

    private final TestWriteGroup group = new TestWriteGroup(2000);
    private final List<DelayedStep> delayedSteps = new ArrayList<>();
    private final List<String> versions = new ArrayList<>();
    private Database database;
    private Random random;
    private int nextId;

    /** No running statement inserts a lower id. */
    private int endOldId;

    private int comparedCount;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("wharf.projection.seeds", 1));
    }

    @Override
    TestWriteGroup getWriteGroup() {
        return group;
    }

    @AfterEach
    void releaseSteps() {
        cluster.beforeRemoteOwnerRequest = () -> {};
        delayedSteps.forEach(step -> step.pin.close());
        delayedSteps.clear();
        versions.clear();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsScans(long seed) {
        random = new Random(seed);
        nextId = 0;
        comparedCount = 0;
        group.remoteQueryCount.set(0);
        database = cluster.openDatabase(databaseName);
        local.execute("""
                CREATE TABLE parcels (id bigint PRIMARY KEY, customer int, created timestamp, status text, amount numeric(9, 2),
                    weight bigint, note text, other int)""");
        createProjection(local, 0);
        insertRows(local, 4000);
        createProjection(remote, 1);
        for (int round = 0; round < ROUND_COUNT; round++) {
            endOldId = nextId;
            cluster.setMinInheritedColumnCount(random.nextBoolean() ? 32 : 1);
            versions.add(local.queryValue("SELECT current_version FROM wharf_history"));
            switch (random.nextInt(10)) {
                case 0, 1 -> runTransaction();
                case 2, 3, 4 -> writeWithCatchUp();
                case 5 -> rebuildBesideWrites();
                case 6, 7 -> changeTable();
                default -> IntStream.range(0, 4).forEach(_ -> writeRows(random.nextBoolean() ? local : remote));
            }
            assertNewestState();
            IntStream.range(0, random.nextInt(5)).forEach(_ -> runMaintenance());
            if (round % 4 == 0) {
                assertUncommittedWrites();
            }
        }
        completeBuilds("parcels");
        assertThat(assertNewestState()).isEqualTo(2 * PROJECTIONS.size());
        assertThat(comparedCount).isGreaterThan(2 * ROUND_COUNT);
        assertThat(group.remoteQueryCount).hasPositiveValue();
    }

    private void createProjection(TestSession session, int number) {
        session.execute("CREATE INDEX p%d ON parcels USING projection %s".formatted(number, PROJECTIONS.get(number)));
    }

    private String createRows(int firstId, int rowCount, int stride) {
        return """
                SELECT n AS id, nullif(n * 31 %% 41, 40)::int AS customer, timestamp '2027-01-01' + nullif(n %% 97, 0) * (n %% 61) * interval '1 min' AS created,
                    (ARRAY['open', 'late', 'done', NULL])[1 + (n + %d) %% 4] AS status, (n * 13 %% 9000 - 4000) / 100.0 AS amount, n %% 43 AS weight
                FROM generate_series(%d::bigint, %d, %d) n""".formatted(random.nextInt(4), firstId, firstId + (rowCount - 1) * stride, stride);
    }

    private void insertRows(TestSession session, int rowCount) {
        int firstId = nextId;
        nextId += rowCount;
        session.execute("INSERT INTO parcels " + createRows(firstId, rowCount, 1));
    }

    private String chooseKeys(int keyCount) {
        return random.ints(keyCount, 0, nextId).mapToObj(Integer::toString).collect(Collectors.joining(", "));
    }

    private void writeSmallChange(TestSession session) {
        String selection = " WHERE id IN (%s)".formatted(chooseKeys(1 + random.nextInt(60)));
        switch (random.nextInt(5)) {
            case 0 -> insertRows(session, 1 + random.nextInt(90));
            case 1 -> session.execute("DELETE FROM parcels" + selection);
            case 2 -> session.execute("UPDATE parcels SET note = 'changed'" + selection);
            default ->
                session.execute("UPDATE parcels SET customer = (customer + 1) % 40, status = 'late'" + selection);
        }
    }

    private void writeLargeChange(TestSession session) {
        String selection = " WHERE id %% %d = %d".formatted(random.nextBoolean() ? 19 : 3, random.nextInt(3));
        switch (random.nextInt(8)) {
            case 6, 7 -> {
                session.execute(
                        "DELETE FROM parcels WHERE created BETWEEN timestamp '2027-01-01' + interval '%d min' AND '2027-01-01 %02d:00'"
                                .formatted(random.nextInt(2), 4 + random.nextInt(12)));
                insertRows(session, random.nextBoolean() ? 20 : 600);
            }
            case 0 -> insertRows(session, 200 + random.nextInt(1200));
            case 1 -> session.execute("DELETE FROM parcels" + selection + " AND id % 2 = 0");
            case 2 -> session.execute("UPDATE parcels SET other = id" + selection);
            case 3 -> session.execute("UPDATE parcels SET amount = -amount, weight = weight + 1" + selection);
            default -> session.execute("""
                    MERGE INTO parcels t USING (%s) s ON t.id = s.id
                    WHEN MATCHED AND s.weight = 5 THEN DELETE WHEN MATCHED THEN UPDATE SET status = s.status, weight = t.weight + 1
                    WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.customer, s.created, s.status, s.amount, s.weight)""".formatted(createRows(random.nextInt(3), endOldId / 3 - 1, 3)));
        }
    }

    private void writeRows(TestSession session) {
        if (random.nextInt(3) == 0) {
            writeLargeChange(session);
        } else {
            writeSmallChange(session);
        }
    }

    /** Other commits make the transaction catch up between its statements, or fail. */
    private void runTransaction() {
        tolerateConflict(() -> {
            remote.execute("BEGIN");
            writeRows(remote);
            boolean hasSavepoint = random.nextInt(3) == 0;
            if (hasSavepoint) {
                remote.execute("SAVEPOINT earlier");
                writeLargeChange(remote);
                remote.execute("ROLLBACK TO earlier");
            }
            writeLargeChange(remote);
            if (!hasSavepoint) {
                runConcurrentStep();
            }
            writeRows(remote);
            remote.execute("COMMIT");
        });
        remote.execute("ROLLBACK");
    }

    /** Other commits follow the derivation of the delta, and of its first corrections. */
    private void writeWithCatchUp() {
        AtomicInteger remainingCount = new AtomicInteger(1 + random.nextInt(3));
        Thread writer = Thread.currentThread();
        cluster.beforeRemoteOwnerRequest = () -> {
            if (Thread.currentThread().equals(writer) && remainingCount.getAndDecrement() > 0) {
                runConcurrentStep();
            }
        };
        tolerateConflict(() -> {
            if (random.nextInt(4) == 0) {
                writeSmallChange(remote);
            } else {
                writeLargeChange(remote);
            }
        });
        cluster.beforeRemoteOwnerRequest = () -> {};
    }

    private void runConcurrentStep() {
        writeSmallChange(local);
        switch (random.nextInt(8)) {
            case 0, 1 -> cluster.compactTables(databaseName);
            case 2 -> writeLargeChange(local);
            case 3 -> foldDeletes();
            default -> writeSmallChange(local);
        }
    }

    private void foldDeletes() {
        long tableId = findTableId("parcels");
        var _ = readNewestState(state -> database.commitMaintenance(FoldWriter.writeFold(
                state,
                tableId,
                state.getTableState(tableId).getTree().listSegments().stream()
                        .filter(segment -> segment.getRows() instanceof StoredFile)
                        .toList())));
    }

    /** One builder starts, and a second one joins from the other end. Writes and maintenance precede each commit of theirs. */
    private void rebuildBesideWrites() {
        long layoutId = inspectProjection("parcels", ProjectionMaintenance::getLayoutId);
        try (ProjectionBuilder first = createRacingBuilder(layoutId, BuildOrder.OLDEST_FIRST);
                ProjectionBuilder second = createRacingBuilder(layoutId, BuildOrder.NEWEST_FIRST)) {
            boolean isBuilding = first.tryStartBuild();
            while (isBuilding && random.nextInt(6) > 0) {
                isBuilding = (random.nextBoolean() ? first : second).advanceBuild();
            }
        }
    }

    private ProjectionBuilder createRacingBuilder(long layoutId, BuildOrder order) {
        return new ProjectionBuilder(database, findTableId("parcels"), layoutId, order, step -> {
            TransactionChanges changes = step.get();
            runConcurrentStep();
            if (random.nextInt(3) == 0) {
                runMaintenance();
            }
            return database.commitMaintenance(changes);
        });
    }

    private void completeBuilds(String tableName) {
        long tableId = findTableId(tableName);
        for (long layoutId : readNewestState(state -> ProjectionMaintenance.listProjections(state, tableId).stream()
                .map(ProjectionMaintenance::getLayoutId)
                .toList())) {
            try (ProjectionBuilder builder = new ProjectionBuilder(
                    database,
                    tableId,
                    layoutId,
                    BuildOrder.NEWEST_FIRST,
                    step -> database.commitMaintenance(step.get()))) {
                while (builder.advanceBuild()) {
                    assertNewestState();
                }
            }
        }
    }

    private void runMaintenance() {
        switch (random.nextInt(8)) {
            case 0 -> cluster.compactTables(databaseName);
            case 1 -> completeBuilds("parcels");
            case 2, 3 -> delayStep(projection -> Optional.of(projection::writeRefresh));
            case 4, 5 ->
                delayStep(projection -> projection.chooseMerge(Set.of()).flatMap(projection::findMergeStep));
            default -> assertCheckpoint();
        }
        while (!delayedSteps.isEmpty() && random.nextInt(3) == 0) {
            DelayedStep step = delayedSteps.remove(random.nextInt(delayedSteps.size()));
            try (PinnedSnapshot _ = step.pin) {
                tolerateConflict(() -> database.commitMaintenance(step.changes));
            }
        }
    }

    private void delayStep(Function<ProjectionMaintenance, Optional<Supplier<TransactionChanges>>> findStep) {
        PinnedSnapshot pin = database.acquireSnapshot(0, true);
        findStep.apply(chooseProjection(pin.getState(), "parcels"))
                .ifPresentOrElse(step -> delayedSteps.add(new DelayedStep(pin, step.get())), pin::close);
    }

    private void changeTable() {
        String pastVersion = versions.get(random.nextInt(versions.size()));
        int number = random.nextInt(PROJECTIONS.size());
        switch (random.nextInt(9)) {
            case 0 -> local.execute("RESTORE TABLE parcels TO VERSION AS OF " + pastVersion);
            case 1 -> local.execute(random.nextBoolean() ? "VACUUM FULL parcels" : "REINDEX INDEX p" + number);
            case 2 -> {
                remote.execute("BEGIN");
                remote.execute("DROP INDEX p" + number);
                writeRows(remote);
                createProjection(remote, number);
                writeRows(remote);
                remote.execute("COMMIT");
            }
            case 3 ->
                local.execute("ALTER TABLE parcels ALTER customer TYPE " + (random.nextBoolean() ? "bigint" : "int"));
            case 4 -> {
                local.execute("ALTER TABLE parcels ADD added int DEFAULT 3");
                writeRows(local);
                local.execute("ALTER TABLE parcels DROP added");
            }
            case 5 -> {
                remote.execute("BEGIN");
                remote.execute("TRUNCATE parcels");
                insertRows(remote, 3000);
                writeRows(remote);
                remote.execute("COMMIT");
            }
            case 6 -> {
                try (PinnedSnapshot past = database.getHistory().acquireSnapshot(Long.parseLong(pastVersion))) {
                    comparedCount += ProjectionContents.assertEqualToScans(past.getState());
                }
            }
            default -> cloneTable(pastVersion);
        }
    }

    private void cloneTable(String pastVersion) {
        local.execute("BEGIN");
        if (random.nextBoolean()) {
            writeRows(local);
        }
        local.execute(
                "CREATE TABLE copy CLONE parcels" + (random.nextBoolean() ? "" : " FOR VERSION AS OF " + pastVersion));
        local.execute("UPDATE copy SET customer = 3 WHERE id %% %d = 0".formatted(random.nextBoolean() ? 150 : 4));
        local.execute("COMMIT");
        assertNewestState();
        completeBuilds("copy");
        assertNewestState();
        local.execute("DROP TABLE copy");
    }

    /** Deletes and inserts rows in a workspace, and moves it past other commits. */
    private void assertUncommittedWrites() {
        try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
            long tableId = findTableId("parcels");
            TableState table = pin.getState().getTableState(tableId);
            TableSegment segment =
                    table.getTree().getSegmentAt(random.nextInt(table.getTree().size()));
            Workspace workspace;
            try (TableWriter writer = Workspace.begin(pin.getState())
                    .openWriter(tableId, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
                segment.streamLivePositions(0, segment.getRowCount())
                        .forEach(position -> writer.deleteRow(segment.getFirstRowId() + position));
                writer.appendRows(segment.loadLiveRows(table.getDefinition().columns(), segment.getRowCount() / 2));
                workspace = writer.finish();
            }
            comparedCount += ProjectionContents.assertEqualToScans(workspace.getSnapshot());
            insertRows(local, 50);
            runMaintenance();
            try (PinnedSnapshot newer = database.acquireSnapshot(0, true)) {
                comparedCount += ProjectionContents.assertEqualToScans(
                        workspace.rebase(newer.getState()).getSnapshot());
            }
        }
    }

    private void assertCheckpoint() {
        var _ = readNewestState(state -> {
            DatabaseState restored = Checkpoint.readState(
                    state.getStorage(),
                    state.getUploadScope().databasePrefix(),
                    Checkpoint.write(state, null).getRoot());
            assertThat(ProjectionContents.assertEqualToScans(restored))
                    .isEqualTo(ProjectionContents.assertEqualToScans(state));
            assertThat(restored.listObjects()).hasSameElementsAs(state.listObjects());
            return restored;
        });
    }

    /** Compares the states of the owner and of a follower, and returns the number of projections that both offer together. */
    @CanIgnoreReturnValue
    private int assertNewestState() {
        int count = readNewestState(ProjectionContents::assertEqualToScans);
        try (PinnedSnapshot pin =
                cluster.getCommitService(1).openDatabase(databaseName).acquireSnapshot(0, true)) {
            count += ProjectionContents.assertEqualToScans(pin.getState());
        }
        comparedCount += count;
        return count;
    }

    private <T> T inspectProjection(String tableName, Function<ProjectionMaintenance, T> inspector) {
        return readNewestState(state -> inspector.apply(chooseProjection(state, tableName)));
    }

    private ProjectionMaintenance chooseProjection(DatabaseState state, String tableName) {
        List<ProjectionMaintenance> projections = ProjectionMaintenance.listProjections(state, findTableId(tableName));
        return projections.get(random.nextInt(projections.size()));
    }

    private long findTableId(String tableName) {
        return readNewestState(state -> state.getCatalog()
                .findRelation("public", tableName)
                .orElseThrow()
                .id());
    }

    private <T> T readNewestState(Function<DatabaseState, T> reader) {
        try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
            return reader.apply(pin.getState());
        }
    }

    private static void tolerateConflict(Runnable action) {
        try {
            action.run();
        } catch (WharfException exception) {
            if (exception.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
                throw exception;
            }
        }
    }
}
