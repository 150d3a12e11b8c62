package io.wharf.executor.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.Cancellation;
import io.wharf.common.WharfException;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.FixedSession;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.general.GeneralExecutor;
import io.wharf.executor.general.GeneralExecutorSettings;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.planner.PhysicalPlanner;
import io.wharf.sql.plan.Plan;
import io.wharf.table.DatabaseSnapshot;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the local executor with the general one, on generated queries that recur while the tables change. */
@Tag("slow")
class LocalExecutorTest {
    private static final int QUERY_COUNT = 60;
    private static final int ROUND_COUNT = 12;

    record CheckedQuery(QueryGenerator.Query query, PreparedQuery local, PreparedQuery general) {}

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("wharf.seedCount", 2));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void agreesWithGeneralExecutor(long seed, @TempDir Path directory) {
        AtomicInteger fallbackCount = new AtomicInteger();
        try (MutatingDatabase database = new MutatingDatabase(directory, seed);
                GeneralExecutor general = new GeneralExecutor(
                        database.getFileCache(), GeneralExecutorSettings.createDefault(directory.resolve("general")));
                LocalExecutor local = new LocalExecutor(
                        new ObservedExecutor(general, (_, _) -> fallbackCount.incrementAndGet()),
                        database.getFileCache(),
                        createCacheSettings(seed, directory.resolve("columns")))) {
            QueryGenerator generator = new QueryGenerator(seed);
            List<CheckedQuery> queries = Stream.generate(generator::generateQuery)
                    .limit(QUERY_COUNT)
                    .map(query -> {
                        Plan plan = TestQueries.bindQuery(query, database.getSnapshot());
                        return new CheckedQuery(
                                query, new PhysicalPlanner(local).prepareQuery(plan), general.prepareQuery(plan));
                    })
                    .toList();
            List<DatabaseSnapshot> history = new ArrayList<>();
            for (int round = 0; round < ROUND_COUNT; round++) {
                database.applyRandomChange();
                database.applyRandomChange();
                history.add(database.getSnapshot());
                DatabaseSnapshot snapshot = switch (round % 6) {
                    case 3 -> history.get(round - 2);
                    case 4 -> database.createUncommittedSnapshot();
                    default -> database.getSnapshot();
                };
                long parameterShift = round % 5 == 4 ? 1 : 0;
                queries.forEach(query -> compareResults(query, snapshot, parameterShift));
            }
            assertThat(fallbackCount.get())
                    .as("queries that the local executor passed on")
                    .isLessThan(QUERY_COUNT * ROUND_COUNT / 5);
        }
    }

    @Test
    void agreesOnWindowsOverManyFilesWithLateRows(@TempDir Path directory) {
        AtomicInteger fallbackCount = new AtomicInteger();
        try (MutatingDatabase database = new MutatingDatabase(directory, 0);
                GeneralExecutor general = new GeneralExecutor(
                        database.getFileCache(), GeneralExecutorSettings.createDefault(directory.resolve("general")));
                LocalExecutor local = new LocalExecutor(
                        new ObservedExecutor(general, (_, _) -> fallbackCount.incrementAndGet()),
                        database.getFileCache(),
                        createCacheSettings(0, directory.resolve("columns")))) {
            for (int fileIndex = 0; fileIndex < 9; fileIndex++) {
                database.insertFactsWithLateRows(12_000);
            }
            Random random = new Random(0);
            for (int round = 0; round < 30; round++) {
                String window =
                        "FROM facts WHERE %s AND created >= timestamp '2026-03-07' + interval '%d seconds' AND created < timestamp '2026-03-07' + interval '%d seconds'"
                                .formatted(
                                        round % 5 == 0 ? "true" : "customer = " + random.nextInt(1 << round % 9),
                                        random.nextInt(70_000),
                                        random.nextInt(70_000, 170_000));
                for (String pattern : List.of(
                        "SELECT status, count(*), sum(id), max(note) %s GROUP BY 1 ORDER BY 1",
                        "SELECT id, note %s ORDER BY created DESC, id LIMIT 100",
                        "SELECT id %s ORDER BY created, id LIMIT 5")) {
                    QueryGenerator.Query query = new QueryGenerator.Query(pattern.formatted(window), List.of(), true);
                    Plan plan = TestQueries.bindQuery(query, database.getSnapshot());
                    compareResults(
                            new CheckedQuery(
                                    query, new PhysicalPlanner(local).prepareQuery(plan), general.prepareQuery(plan)),
                            database.getSnapshot(),
                            0);
                }
            }
            assertThat(fallbackCount.get())
                    .as("queries that the local executor passed on")
                    .isLessThan(10);
        }
    }

    @Test
    void reportsInvalidTimeZoneInRangeCondition(@TempDir Path directory) {
        try (MutatingDatabase database = new MutatingDatabase(directory, 0);
                GeneralExecutor general = new GeneralExecutor(
                        database.getFileCache(), GeneralExecutorSettings.createDefault(directory.resolve("general")));
                LocalExecutor local = new LocalExecutor(
                        general, database.getFileCache(), createCacheSettings(0, directory.resolve("columns")))) {
            ExecutionContext context = new ExecutionContext(
                    database.getSnapshot(), List.of(), _ -> List.of(), FixedSession.NEW_YORK, new Cancellation());
            for (String zoneName : List.of("Europe/Pariss", "UTC+20")) {
                String sql = "SELECT count(*) FROM facts f WHERE f.created AT TIME ZONE '%s' > '9000-01-01'"
                        .formatted(zoneName);
                PreparedQuery query = new PhysicalPlanner(local)
                        .prepareQuery(TestQueries.bindQuery(
                                new QueryGenerator.Query(sql, List.of(), false), database.getSnapshot()));
                assertThatThrownBy(() -> TestQueries.readRows(query, context, false))
                        .isInstanceOf(WharfException.class)
                        .hasMessageContaining(zoneName);
            }
        }
    }

    /** With an even seed, small files are mapped like large ones. */
    private static ColumnCache.Settings createCacheSettings(long seed, Path directory) {
        return new ColumnCache.Settings(directory, 1 << 30, seed % 2 == 0 ? 1 << 18 : 1 << 30, Duration.ofSeconds(10));
    }

    static void compareResults(CheckedQuery checked, DatabaseSnapshot snapshot, long parameterShift) {
        List<Object> parameters = checked.query().parameters().stream()
                .<Object>map(value -> (Long) value + parameterShift)
                .toList();
        ExecutionContext context =
                new ExecutionContext(snapshot, parameters, _ -> List.of(), FixedSession.NEW_YORK, new Cancellation());
        assertThat(TestQueries.readRows(
                        checked.local(), context, checked.query().ordered()))
                .as("%s with %s at version %d", checked.query().sql(), parameters, snapshot.getVersion())
                .isEqualTo(TestQueries.readRows(
                        checked.general(), context, checked.query().ordered()));
    }
}
