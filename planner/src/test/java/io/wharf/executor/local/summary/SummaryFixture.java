package io.wharf.executor.local.summary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.FixedSession;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.general.GeneralExecutor;
import io.wharf.executor.general.GeneralExecutorSettings;
import io.wharf.executor.local.LocalExecutor;
import io.wharf.executor.local.MutatingDatabase;
import io.wharf.executor.local.QueryGenerator;
import io.wharf.executor.local.TestQueries;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.planner.PhysicalPlanner;
import io.wharf.table.DatabaseSnapshot;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiFunction;

/** A {@link MutatingDatabase} with both executors. Every query is planned anew, as a statement with literals is. */
final class SummaryFixture implements AutoCloseable {
    static final SummaryCache.Settings ROLLUP_SETTINGS = new SummaryCache.Settings(256 << 20, 1 << 30, 512);

    private final MutatingDatabase database;
    private final GeneralExecutor general;
    private final LocalExecutor local;

    /** Creates a fixture without rollups. */
    SummaryFixture(Path directory, long seed) {
        this(directory, seed, new SummaryCache.Settings(256 << 20, 0, 512));
    }

    SummaryFixture(Path directory, long seed, SummaryCache.Settings settings) {
        database = new MutatingDatabase(directory, seed);
        general = new GeneralExecutor(
                database.getFileCache(), GeneralExecutorSettings.createDefault(directory.resolve("general")));
        local = new LocalExecutor(
                general,
                database.getFileCache(),
                ColumnCache.Settings.createDefault(directory.resolve("columns"), 1 << 30),
                settings);
        database.setPreviewListener(local.getSummaries()::prepareCommit);
    }

    /** Fills in a window from the id {@code start} up to {@code end}, or their times. {@link Long#MAX_VALUE} is no bound. */
    static String formatQuery(String template, long start, long end) {
        String time = "timestamp '2026-03-07' + interval '%d seconds'";
        boolean hasEnd = end != Long.MAX_VALUE;
        return template.replace(
                        "{time}",
                        "created > " + time.formatted(start) + (hasEnd ? " AND created <= " + time.formatted(end) : ""))
                .replace("{ids}", "id >= " + start + (hasEnd ? " AND id < " + end : ""));
    }

    MutatingDatabase getDatabase() {
        return database;
    }

    SummaryCache.Statistics getStatistics() {
        return local.getSummaries().getStatistics();
    }

    List<SummaryEntry> listEntries() {
        return local.getSummaries().listEntries();
    }

    RollupCache getRollups() {
        return local.getSummaries().getRollups();
    }

    long getSummarySizeBytes() {
        return local.getSummaries().getSizeBytes();
    }

    void sweepSummaries() {
        getRollups().sweepRollups(List.of(database.getSnapshot()), System.nanoTime());
        local.getSummaries().sweepSummaries(List.of(database.getSnapshot()), System.nanoTime());
    }

    /** Compares the executors' results, and returns the number of rows that summaries read. */
    @CanIgnoreReturnValue
    long checkQuery(String sql, DatabaseSnapshot snapshot) {
        long previousRowCount = getStatistics().rowCount();
        assertThat(runQuery(new PhysicalPlanner(local), sql, snapshot))
                .as("%s at version %d", sql, snapshot.getVersion())
                .isEqualTo(runQuery(general, sql, snapshot));
        return getStatistics().rowCount() - previousRowCount;
    }

    @CanIgnoreReturnValue
    long checkQuery(String sql) {
        return checkQuery(sql, database.getSnapshot());
    }

    /** Runs {@code sql} often enough for it to get a summary. */
    void repeatQuery(String sql) {
        for (int run = 0; run < 5; run++) {
            checkQuery(sql);
        }
    }

    List<String> runLocally(String sql, DatabaseSnapshot snapshot) {
        return runQuery(new PhysicalPlanner(local), sql, snapshot);
    }

    /** Plans {@code sql} once, with advice on tables of any size, and returns the function that runs it. */
    BiFunction<DatabaseSnapshot, Cancellation, List<String>> prepareQuery(String sql) {
        local.getColumnCache().setMinAdvisedRowCount(1);
        PreparedQuery query = new PhysicalPlanner(local)
                .prepareQuery(
                        TestQueries.bindQuery(new QueryGenerator.Query(sql, List.of(), false), database.getSnapshot()));
        return (snapshot, cancellation) -> cancellation.runWithCancellableWaits(() -> TestQueries.readRows(
                query,
                new ExecutionContext(snapshot, List.of(), _ -> List.of(), FixedSession.NEW_YORK, cancellation),
                false));
    }

    /** Runs {@code sql} until its first check of the cancellation. */
    void abandonQuery(String sql) {
        DatabaseSnapshot snapshot = database.getSnapshot();
        ExecutionContext context = createContext(snapshot);
        WharfException reason = new WharfException(SqlState.QUERY_CANCELED, "injected cancellation");
        context.cancellation().cancel(reason);
        assertThatThrownBy(() -> new PhysicalPlanner(local)
                        .prepareQuery(TestQueries.bindQuery(new QueryGenerator.Query(sql, List.of(), false), snapshot))
                        .execute(context))
                .isSameAs(reason);
    }

    List<String> explainAnalyze(String sql) {
        DatabaseSnapshot snapshot = database.getSnapshot();
        return new PhysicalPlanner(local)
                .prepareQuery(TestQueries.bindQuery(new QueryGenerator.Query(sql, List.of(), false), snapshot))
                .profileRun(createContext(snapshot))
                .lines();
    }

    private static ExecutionContext createContext(DatabaseSnapshot snapshot) {
        return new ExecutionContext(snapshot, List.of(), _ -> List.of(), FixedSession.NEW_YORK, new Cancellation());
    }

    private static List<String> runQuery(QueryExecutor executor, String sql, DatabaseSnapshot snapshot) {
        QueryGenerator.Query query = new QueryGenerator.Query(sql, List.of(), sql.contains("ORDER BY"));
        return TestQueries.readRows(
                executor.prepareQuery(TestQueries.bindQuery(query, snapshot)),
                createContext(snapshot),
                query.ordered());
    }

    @Override
    public void close() {
        local.close();
        general.close();
        database.close();
    }
}
