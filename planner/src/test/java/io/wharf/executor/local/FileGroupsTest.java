package io.wharf.executor.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.wharf.common.Cancellation;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.FixedSession;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.general.GeneralExecutor;
import io.wharf.executor.general.GeneralExecutorSettings;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.local.cache.FileGroups;
import io.wharf.executor.local.cache.GroupSearch;
import io.wharf.executor.planner.PhysicalPlanner;
import io.wharf.sql.plan.Plan;
import io.wharf.table.DatabaseSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the searches of single keys, in groups of files and in index order, with the general executor. */
@Tag("slow")
class FileGroupsTest {
    private static final String WINDOW = "created >= timestamp '2026-03-07' + interval '1 second' * $2";

    /** The index of {@code customer} is exact, and that of {@code created} has hash buckets. */
    private static final List<String> QUERIES = List.of(
            "SELECT status, count(*), sum(price), sum(weight), sum(amount), max(customer), min(shipped), bool_and(flag) FROM facts WHERE customer = $1 AND "
                    + WINDOW + " GROUP BY 1",
            "SELECT id, price, status FROM facts WHERE customer = $1 AND quantity < 50 AND id < $2 ORDER BY price DESC, id LIMIT 10",
            "SELECT count(*), max(note) FROM facts WHERE customer = $1 AND " + WINDOW,
            "SELECT id, flag FROM facts WHERE quantity <> $1 AND " + WINDOW.replace(">=", "="));

    private final Random random = new Random(1);

    @Test
    void agreesWithGeneralExecutorUnderRandomChanges(@TempDir Path directory) throws IOException, InterruptedException {
        try (MutatingDatabase database = new MutatingDatabase(directory, 1);
                GeneralExecutor general = new GeneralExecutor(
                        database.getFileCache(), GeneralExecutorSettings.createDefault(directory.resolve("general")));
                LocalExecutor local = new LocalExecutor(
                        general,
                        database.getFileCache(),
                        new ColumnCache.Settings(
                                directory.resolve("columns"), 1 << 30, 2 << 20, Duration.ofMinutes(1)))) {
            for (int fileIndex = 0; fileIndex < 9; fileIndex++) {
                database.insertFactsWithLateRows(26_000);
            }
            DatabaseSnapshot first = database.getSnapshot();
            FileGroups customerGroups = getGroups(local, first, 1);
            List<PreparedQuery> prepared = QUERIES.stream()
                    .map(sql -> prepareQuery(new PhysicalPlanner(local), sql, first))
                    .toList();
            for (int attempt = 0;
                    customerGroups.startSearch(first.getTable(1), 0) == null
                            || getGroups(local, first, 6).startSearch(first.getTable(1), 0) == null
                            || attempt < 600;
                    attempt++) {
                assertThat(attempt)
                        .as("runs of each query until its files are grouped")
                        .isLessThan(20_000);
                List<Object> parameters = drawParameters();
                prepared.forEach(query -> runQuery(query, parameters, first));
            }
            for (int round = 0; round < 12; round++) {
                database.applyRandomChange();
                if (round == 9) {
                    GroupSearch search = Objects.requireNonNull(
                            customerGroups.startSearch(database.getSnapshot().getTable(1), 100));
                    assertThat(search.readRows(List.of(), Integer.MAX_VALUE)).isNotNull();
                    // It leaves one file of the group without a live row.
                    database.deleteFacts(0, 50_000);
                }
                for (DatabaseSnapshot snapshot : List.of(
                        database.getSnapshot(), round % 2 == 0 ? first : database.createUncommittedSnapshot())) {
                    List<Object> parameters = drawParameters();
                    for (int index = 0; index < QUERIES.size(); index++) {
                        String sql = QUERIES.get(index);
                        assertThat(runQuery(prepared.get(index), parameters, snapshot))
                                .as("%s with %s in round %d", sql, parameters, round)
                                .isEqualTo(runQuery(prepareQuery(general, sql, snapshot), parameters, snapshot));
                    }
                }
            }
            QueryGenerator generator = new QueryGenerator(1);
            for (int count = 0; count < Integer.getInteger("wharf.roundCount", 6); ) {
                QueryGenerator.Query query = generator.generateQuery();
                if (query.sql().contains("customer = ")) {
                    count++;
                    Plan plan = TestQueries.bindQuery(query, first);
                    assertThat(runQuery(new PhysicalPlanner(local).prepareQuery(plan), query.parameters(), first))
                            .as("%s", query)
                            .isEqualTo(runQuery(general.prepareQuery(plan), query.parameters(), first));
                }
            }
            // The cache checks its files once a second, and then closes the groups.
            MoreFiles.deleteDirectoryContents(directory.resolve("columns"), RecursiveDeleteOption.ALLOW_INSECURE);
            Thread.sleep(1100);
            List<Object> parameters = List.of(100L, 0L);
            for (int run = 0; run < 2; run++) {
                assertThat(runQuery(prepared.getFirst(), parameters, first))
                        .isEqualTo(runQuery(prepareQuery(general, QUERIES.getFirst(), first), parameters, first));
            }
        }
    }

    private static FileGroups getGroups(LocalExecutor local, DatabaseSnapshot snapshot, int columnIndex) {
        return local.getColumnCache()
                .getTable(1)
                .getFileGroups(snapshot.getTable(1).getDefinition().columns().get(columnIndex));
    }

    private List<Object> drawParameters() {
        return List.of((long) (Math.pow(random.nextDouble(), 2) * 330), random.nextLong(290_000));
    }

    private static PreparedQuery prepareQuery(QueryExecutor executor, String sql, DatabaseSnapshot snapshot) {
        return executor.prepareQuery(
                TestQueries.bindQuery(new QueryGenerator.Query(sql, List.of(0L, 0L), false), snapshot));
    }

    private static List<String> runQuery(PreparedQuery query, List<Object> parameters, DatabaseSnapshot snapshot) {
        return TestQueries.readRows(
                query,
                new ExecutionContext(snapshot, parameters, _ -> List.of(), FixedSession.NEW_YORK, new Cancellation()),
                false);
    }
}
