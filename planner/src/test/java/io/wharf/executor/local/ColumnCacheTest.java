package io.wharf.executor.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.wharf.common.Cancellation;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.FixedSession;
import io.wharf.executor.general.GeneralExecutor;
import io.wharf.executor.general.GeneralExecutorSettings;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.local.cache.ColumnUse;
import io.wharf.executor.local.cache.TableCache;
import io.wharf.executor.planner.PhysicalPlanner;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DataFile;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Checks that answers stay right, and lookups local, when the column cache is too small for the table. */
@Tag("slow")
class ColumnCacheTest {
    private static final String LOOKUP =
            "SELECT * FROM facts WHERE id IN (3, 20480, 49999, 51000, -1) AND quantity > 2";
    private static final int BULK_ROW_COUNT = 50_000;

    @TempDir
    Path directory;

    private final AtomicInteger fallbackCount = new AtomicInteger();
    private MutatingDatabase database;
    private GeneralExecutor general;

    @BeforeEach
    void createDatabase() {
        database = new MutatingDatabase(directory, 1);
        general = new GeneralExecutor(
                database.getFileCache(), GeneralExecutorSettings.createDefault(directory.resolve("general")));
        database.insertFacts(BULK_ROW_COUNT);
    }

    @AfterEach
    void closeDatabase() {
        general.close();
        database.close();
    }

    @Test
    void answersLookupsFromParquetWhenNothingFits() {
        try (LocalExecutor local = openExecutor(0, Duration.ofMinutes(1))) {
            for (int round = 0; round < 4; round++) {
                assertSameRows(local, LOOKUP);
                database.applyRandomChange();
            }
            assertThat(fallbackCount).hasValue(0);
            assertSameRows(local, "SELECT sum(price) FROM facts WHERE customer % 100 = 7");
            assertThat(fallbackCount).hasValue(1);
        }
    }

    @Test
    void rebuildsColumnsWhoseFilesWereOverwritten() throws IOException, InterruptedException {
        String query = "SELECT sum(price) FROM facts WHERE id BETWEEN 0 AND 999";
        try (LocalExecutor local = openExecutor(1 << 30, Duration.ZERO)) {
            assertSameRows(local, query);
            assertThat(measureColumnFiles()).isPositive();
            // A file is checked at most once a second.
            Thread.sleep(1100);
            for (Path path : MoreFiles.listFiles(directory.resolve("columns"))) {
                Files.write(path, new byte[(int) Files.size(path)], StandardOpenOption.WRITE);
            }
            assertSameRows(local, query);
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void evictsUnusedFilesToStayWithinDiskBudget() throws IOException {
        Path columnDirectory = Files.createDirectories(directory.resolve("columns"));
        long diskBytes = 1_200_000;
        try (LocalExecutor local = openExecutor(diskBytes, Duration.ZERO)) {
            for (int round = 0; round < 6; round++) {
                long firstId = (round % 2L) * BULK_ROW_COUNT;
                List<Path> previousPaths = MoreFiles.listFiles(columnDirectory);
                // In a full cache, only a scan that recurs loads its columns.
                do {
                    assertSameRows(
                            local,
                            "SELECT max(note), sum(price) FROM facts WHERE id BETWEEN %d AND %d"
                                    .formatted(firstId, firstId + 999));
                } while (MoreFiles.listFiles(columnDirectory).stream()
                        .noneMatch(path ->
                                !previousPaths.contains(path) && path.toFile().length() > diskBytes / 3));
                assertThat(measureColumnFiles()).isBetween(1L, diskBytes);
            }
            assertThat(fallbackCount).hasValue(0);
        }
        assertThat(measureColumnFiles()).isZero();
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void scanDisplacesTheColumnsOfBusyLookups() throws IOException {
        Files.createDirectories(directory.resolve("columns"));
        String lookup = "SELECT note FROM facts WHERE id = 3";
        try (LocalExecutor local = openExecutor(1_400_000, Duration.ofMinutes(1))) {
            while (measureColumnFiles() < 500_000) {
                assertSameRows(local, lookup);
            }
            for (int round = 0; round < 3; round++) {
                assertSameRows(local, "SELECT sum(weight) FROM facts WHERE weight = 1");
                assertSameRows(local, "SELECT weight, note, amount FROM facts WHERE id IN (3, 60000)");
            }
            assertThat(fallbackCount).hasValue(0);
        }
    }

    @Test
    void answersQueriesWhoseFilesAreUnmappedWhileTheyRun() {
        try (LocalExecutor local = openExecutor(1_200_000, Duration.ZERO)) {
            IntStream.range(0, 40)
                    .parallel()
                    .forEach(round -> assertSameRows(
                            local,
                            "SELECT max(note), sum(price) FROM facts WHERE id / 2 <> %d AND id %s %d"
                                    .formatted(round, round % 2 == 0 ? "<" : ">", BULK_ROW_COUNT)));
        }
    }

    @Test
    void buildsNoOptionalRangeIndexInAFullCache() throws IOException {
        long diskBytes = 1_000_000;
        try (LocalExecutor local = openExecutor(diskBytes, Duration.ofMinutes(1))) {
            assertSameRows(local, "SELECT count(*) FROM facts WHERE customer = 0");
            assertSameRows(local, "SELECT sum(price) FROM facts");
            long sizeBytes = measureColumnFiles();
            assertThat(sizeBytes).isGreaterThan(diskBytes / 3);
            assertSameRows(local, "SELECT count(*) FROM facts WHERE customer = 0 AND price BETWEEN 50 AND 51");
            assertThat(measureColumnFiles()).isEqualTo(sizeBytes);
            assertThat(fallbackCount).hasValue(0);
        }
    }

    @Test
    void addressesGatheredRowsByTheirCommittedRowIds() {
        try (LocalExecutor local = openExecutor(0, Duration.ofMinutes(1))) {
            database.insertFacts(BULK_ROW_COUNT, staged -> assertSameAddress(local, staged, 120_000));
            assertSameAddress(local, database.getSnapshot(), 120_000);
            assertThat(fallbackCount).hasValue(0);
        }
    }

    @Test
    void warmsForLookupsOnlyFilesNearTheRowsThatTheyRead() throws IOException {
        Files.createDirectories(directory.resolve("columns"));
        database.insertFacts(3000);
        try (ColumnCache columns = new ColumnCache(
                database.getFileCache(),
                new ColumnCache.Settings(directory.resolve("columns"), 1 << 30, 20_000, Duration.ZERO))) {
            TableCache cache = columns.getTable(1);
            TableDefinition facts = database.getSnapshot().getTable(1).getDefinition();
            List<ColumnUse> uses = List.of(new ColumnUse(facts.columns().get(9), ColumnUse.Kind.VALUES));
            TableSnapshot uncommitted = database.createUncommittedSnapshot().getTable(1);
            Segment inlineRows = uncommitted.getSegments().getFirst();
            database.flushTail();
            List<DataFile> flushed = List.of((DataFile)
                    database.getSnapshot().getTable(1).getSegments().getFirst().data());

            lookUpFirstRow(cache, uncommitted, uncommitted.getSegments().getLast(), uses);
            cache.warmFiles(facts, flushed);
            assertThat(measureColumnFiles()).isZero();

            lookUpFirstRow(cache, uncommitted, inlineRows, uses);
            cache.warmFiles(facts, flushed);
            assertThat(measureColumnFiles()).isPositive();
        }
    }

    private static void lookUpFirstRow(TableCache cache, TableSnapshot table, Segment segment, List<ColumnUse> uses) {
        assertThat(cache.admitLookup(
                        table,
                        List.of(new TableCache.SegmentRows(cache.openSegment(segment), IntArrayList.of(0))),
                        uses,
                        new Cancellation()))
                .hasSize(1);
    }

    private void assertSameAddress(LocalExecutor local, DatabaseSnapshot snapshot, long id) {
        Plan lookup = TestQueries.bindQuery(
                new QueryGenerator.Query("SELECT * FROM facts WHERE id = " + id, List.of(), false), snapshot);
        Symbol address = new Symbol(1000, SqlType.BIGINT);
        Plan plan = Plans.rewrite(lookup, node -> switch (node) {
            case Plan.TableScan scan -> new Plan.TableScan(scan.table(), scan.columns(), address);
            case Plan.Project project -> project.input();
            default -> node;
        });
        assertSameRows(local, plan, snapshot);
    }

    /** The heap budget suffices for zone maps only. */
    private LocalExecutor openExecutor(long diskBytes, Duration protection) {
        return new LocalExecutor(
                new ObservedExecutor(general, (_, _) -> fallbackCount.incrementAndGet()),
                database.getFileCache(),
                new ColumnCache.Settings(directory.resolve("columns"), diskBytes, 20_000, protection));
    }

    private void assertSameRows(LocalExecutor local, String sql) {
        DatabaseSnapshot snapshot = database.getSnapshot();
        Plan plan = TestQueries.bindQuery(new QueryGenerator.Query(sql, List.of(), false), snapshot);
        assertSameRows(local, plan, snapshot);
    }

    private void assertSameRows(LocalExecutor local, Plan plan, DatabaseSnapshot snapshot) {
        ExecutionContext context =
                new ExecutionContext(snapshot, List.of(), _ -> List.of(), FixedSession.NEW_YORK, new Cancellation());
        assertThat(TestQueries.readRows(new PhysicalPlanner(local).prepareQuery(plan), context, false))
                .isNotEmpty()
                .isEqualTo(TestQueries.readRows(general.prepareQuery(plan), context, false));
    }

    private long measureColumnFiles() throws IOException {
        try (Stream<Path> paths = Files.list(directory.resolve("columns"))) {
            return paths.mapToLong(path -> path.toFile().length()).sum();
        }
    }
}
