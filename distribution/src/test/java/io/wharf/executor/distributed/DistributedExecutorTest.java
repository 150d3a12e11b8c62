package io.wharf.executor.distributed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.rpc.RpcServer;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.FixedSession;
import io.wharf.executor.general.GeneralExecutor;
import io.wharf.executor.general.GeneralExecutorSettings;
import io.wharf.executor.local.MutatingDatabase;
import io.wharf.executor.local.QueryGenerator;
import io.wharf.executor.local.TestQueries;
import io.wharf.sql.plan.Plan;
import io.wharf.table.DatabaseSnapshot;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares split queries with the same queries on one node, with healthy and with failing workers. */
@Timeout(300)
@Tag("slow")
class DistributedExecutorTest {
    private static final String AGGREGATE_SQL = "SELECT status, count(*), sum(price) FROM facts GROUP BY 1";
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration SHORT_TIMEOUT = Duration.ofMillis(200);

    @TempDir
    private static Path directory;

    private static MutatingDatabase database;
    private static GeneralExecutor general;

    private final List<Plan> localPlans = new CopyOnWriteArrayList<>();
    private final TestGroup group = new TestGroup(database, general);
    private ScanSettings settings = createSettings(1 << 30, LONG_TIMEOUT, LONG_TIMEOUT);

    @BeforeAll
    static void loadDatabase() {
        database = new MutatingDatabase(directory, 1);
        general = new GeneralExecutor(
                database.getFileCache(),
                GeneralExecutorSettings.createDefault(directory.resolve("general"), 4, 4L << 30));
        for (int round = 0; round < 8; round++) {
            database.insertFacts(12_000);
            database.applyRandomChange();
            database.flushTail();
        }
        database.applyRandomChange();
        database.insertFacts(100);
    }

    @AfterAll
    static void closeDatabase() {
        general.close();
        database.close();
    }

    @AfterEach
    void closeGroup() {
        group.close();
    }

    @Test
    void generatedQueriesAgreeWithOneNode() {
        addHealthyWorkers(3);
        QueryGenerator generator = new QueryGenerator(7);
        int queryCount = Integer.getInteger("wharf.queryCount", 80);
        int splitCount = 0;
        DatabaseSnapshot uncommitted = database.createUncommittedSnapshot();
        for (int index = 0; index < queryCount; index++) {
            QueryGenerator.Query query = generator.generateQuery();
            compareResults(query, index % 4 == 0 ? uncommitted : database.getSnapshot());
            assertThat(countRepeatedParts())
                    .as("repeated parts of %s", query.sql())
                    .isZero();
            splitCount += hasRunSplit() ? 1 : 0;
        }
        assertThat(splitCount).isGreaterThan(queryCount / 2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*), count(DISTINCT customer), avg(price), avg(weight), max(note) FROM facts WHERE quantity + 1 < 0",
                "SELECT count(DISTINCT customer) FILTER (WHERE flag), sum(DISTINCT quantity), avg(id), avg(amount) FROM facts",
                "SELECT avg(price * 0.0000001), avg(quantity * 0), avg(amount * 0.0000001), sum(price / 7) FROM facts",
                "SELECT avg(price * 0.0000001) * 3, avg(id * 10000000000), (avg(price * 0.0000001))::text FROM facts",
                "SELECT status, flag, grouping(status, flag), count(*), avg(weight) FROM facts GROUP BY CUBE (status, flag)",
                "SELECT status, count(*) FROM facts WHERE quantity + 1 < 0 GROUP BY ROLLUP (status)",
                "SELECT DISTINCT status, shipped FROM facts",
                "SELECT DISTINCT ON (status) status, note FROM facts WHERE quantity = 3 ORDER BY status, id",
                "SELECT id, sum(price) OVER (PARTITION BY flag ORDER BY id) FROM facts WHERE quantity = 3",
                "SELECT id, id FROM facts WHERE quantity = 3 UNION SELECT id, tier FROM customers",
                "WITH t AS (SELECT * FROM facts WHERE quantity = 3) SELECT max(id) FROM t UNION ALL SELECT count(note) FROM t",
                "SELECT f.id, c.id FROM (SELECT * FROM facts WHERE quantity = 3) f FULL JOIN customers c ON c.id = f.customer",
                "SELECT sum(created - timestamp '2026-03-07'), bit_or(quantity), every(flag), min(ARRAY[id]) FROM facts",
                "SELECT date_trunc('hour', created::timestamptz), round(sum(round(price, 1)), 0) FROM facts GROUP BY 1",
                "SELECT count(*) FROM facts WHERE created > now() AND note <> current_user AND extract(hour FROM created) = 3",
                "SELECT status, rank() OVER (ORDER BY count(*), status) FROM facts GROUP BY 1",
                "SELECT c.name, count(f.id) FROM customers c RIGHT JOIN facts f ON f.customer = c.id AND c.tier = 1 GROUP BY 1",
                "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY price) FROM facts WHERE quantity = 3",
                "WITH t AS (SELECT status, count(*) AS n FROM facts GROUP BY 1) SELECT * FROM t WHERE n = (SELECT max(n) FROM t)",
                "SELECT count(*) FROM facts UNION ALL SELECT count(*) FROM facts WHERE flag",
                "SELECT sum(id) FROM (SELECT id FROM facts ORDER BY note, id LIMIT 5 OFFSET 40) f"
            })
    void splitsQuery(String sql) {
        addHealthyWorkers(3);
        compareResults(sql);
        assertThat(hasRunSplit()).isTrue();
        assertThat(countRepeatedParts()).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM customers",
                "SELECT count(*) FROM facts WHERE id < 0",
                "SELECT count(*) FROM facts WHERE random() < 2",
                "SELECT count(*) FROM facts a JOIN facts b USING (id)",
                "SELECT count(*) FROM customers c LEFT JOIN facts f ON f.customer = c.id",
                "SELECT count(*) FROM facts f FULL JOIN customers c ON f.customer = c.id",
                "SELECT count(*) FROM facts f, (SELECT 1 FROM customers LIMIT 2) c",
                "SELECT count(*) FROM (SELECT id FROM facts WHERE flag LIMIT 10) f",
                "SELECT id, price / 70000000 FROM facts WHERE quantity = 3"
            })
    void keepsQueryOnOneNode(String sql) {
        ScanWorker worker = group.addWorker(TestGroup.GROUP_NAME, _ -> {});
        compareResults(sql);
        assertThat(worker.getStartedPartCount()).isZero();
    }

    @Test
    void partsReturnOnlyTheUsedColumns() {
        addHealthyWorkers(1);
        compareResults("SELECT id FROM facts WHERE quantity = 3 ORDER BY note");
        assertThat(PlanFragments.listNodes(localPlans.getLast()))
                .filteredOn(Plan.InputRelation.class::isInstance)
                .singleElement()
                .satisfies(input -> assertThat(input.outputs()).hasSize(2));
    }

    @Test
    void runsOnOneNodeIfPartialResultsAreTooLarge() {
        addHealthyWorkers(2);
        settings = createSettings(10_000, LONG_TIMEOUT, LONG_TIMEOUT);
        compareResults("SELECT note, count(*) FROM facts GROUP BY 1");
        assertThat(hasRunSplit()).isFalse();
    }

    @Test
    void reportsTheErrorOfOneNode() {
        addHealthyWorkers(2);
        assertThatThrownBy(() ->
                        runQuery("SELECT sum(1 / (id - 60000)), sum(1 / (id - 60001)) FROM facts", new Cancellation()))
                .isInstanceOfSatisfying(
                        WharfException.class,
                        error -> assertThat(error.getSqlState()).isEqualTo(SqlState.DIVISION_BY_ZERO));
    }

    @Test
    void repeatsPartsOfDeadRefusingAndForeignWorkers() {
        AtomicInteger foreignPartCount = new AtomicInteger();
        group.addServer().close();
        group.addWorker(TestGroup.GROUP_NAME, _ -> {
            throw WharfException.createOverloaded("overloaded", Duration.ofSeconds(1));
        });
        group.addWorker("dev", _ -> foreignPartCount.incrementAndGet());
        addHealthyWorkers(1);
        compareResults(AGGREGATE_SQL);
        assertThat(hasRunSplit()).isTrue();
        assertThat(foreignPartCount).hasValue(0);
    }

    @Test
    void repeatsPartOfSilentWorker() {
        RpcServer server = group.addServer();
        server.registerHandler(ScanWorker.RUN_PART_METHOD_ID, (_, _) -> new CompletableFuture<>());
        server.registerHandler(ScanWorker.PING_METHOD_ID, (_, _) -> new CompletableFuture<>());
        settings = createSettings(1 << 30, SHORT_TIMEOUT, LONG_TIMEOUT);
        compareResults(AGGREGATE_SQL);
        assertThat(hasRunSplit()).isTrue();
    }

    @Test
    void repeatsAndCancelsPartOfStraggler() {
        CompletableFuture<Boolean> cancelled = new CompletableFuture<>();
        group.addWorker(TestGroup.GROUP_NAME, context -> awaitCancellation(context, cancelled));
        settings = createSettings(1 << 30, LONG_TIMEOUT, Duration.ofSeconds(2));
        compareResults(AGGREGATE_SQL);
        assertThat(hasRunSplit()).isTrue();
        assertThat(cancelled).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void repeatsPartOfStragglerAfterAnotherWorkerHasFailed() {
        CompletableFuture<Boolean> cancelled = new CompletableFuture<>();
        group.addWorker(TestGroup.GROUP_NAME, context -> awaitCancellation(context, cancelled));
        group.addWorker(TestGroup.GROUP_NAME, _ -> {
            throw WharfException.createOverloaded("overloaded", Duration.ofSeconds(1));
        });
        settings = createSettings(1 << 30, LONG_TIMEOUT, Duration.ofSeconds(2));
        compareResults(AGGREGATE_SQL);
        assertThat(cancelled).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void cancellationReachesWorker() {
        Cancellation cancellation = new Cancellation();
        WharfException reason = new WharfException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
        CompletableFuture<Boolean> cancelled = new CompletableFuture<>();
        group.addWorker(TestGroup.GROUP_NAME, context -> {
            cancellation.cancel(reason);
            awaitCancellation(context, cancelled);
        });
        assertThatThrownBy(() -> runQuery(AGGREGATE_SQL, cancellation)).isSameAs(reason);
        assertThat(cancelled).succeedsWithin(Duration.ofMinutes(1));
    }

    private static ScanSettings createSettings(long maxResultBytes, Duration pingTimeout, Duration stragglerTimeout) {
        return new ScanSettings(
                "coordinator", TestGroup.GROUP_NAME, 1000, maxResultBytes, pingTimeout, stragglerTimeout, 2);
    }

    private static void awaitCancellation(ExecutionContext context, CompletableFuture<Boolean> cancelled) {
        try (Cancellation.Registration _ = context.cancellation().addListener(() -> cancelled.complete(true))) {
            cancelled.join();
        }
    }

    private void addHealthyWorkers(int workerCount) {
        for (int index = 0; index < workerCount; index++) {
            group.addWorker(TestGroup.GROUP_NAME, _ -> {});
        }
    }

    /** Returns whether the last result came from a final plan, and not from the whole query. */
    private boolean hasRunSplit() {
        return PlanFragments.listNodes(localPlans.getLast()).stream().anyMatch(Plan.InputRelation.class::isInstance);
    }

    /** Beyond its own part and the final plan, the coordinator runs a plan only after a worker has failed. */
    private int countRepeatedParts() {
        return Math.max(0, localPlans.size() - 2);
    }

    private void runQuery(String sql, Cancellation cancellation) {
        DatabaseSnapshot snapshot = database.getSnapshot();
        group.createCoordinator(settings, localPlans)
                .prepareQuery(TestQueries.bindQuery(new QueryGenerator.Query(sql, List.of(), false), snapshot))
                .execute(new ExecutionContext(snapshot, List.of(), _ -> List.of(), FixedSession.NEW_YORK, cancellation))
                .readAllBatches();
    }

    private void compareResults(String sql) {
        compareResults(new QueryGenerator.Query(sql, List.of(), false), database.getSnapshot());
    }

    private void compareResults(QueryGenerator.Query query, DatabaseSnapshot snapshot) {
        Plan plan = TestQueries.bindQuery(query, snapshot);
        ExecutionContext context = new ExecutionContext(
                snapshot, query.parameters(), _ -> List.of(), FixedSession.NEW_YORK, new Cancellation());
        localPlans.clear();
        assertThat(TestQueries.readRows(
                        group.createCoordinator(settings, localPlans).prepareQuery(plan), context, query.ordered()))
                .as("%s with %s", query.sql(), query.parameters())
                .isEqualTo(TestQueries.readRows(group.getSingleNode().prepareQuery(plan), context, query.ordered()));
    }
}
