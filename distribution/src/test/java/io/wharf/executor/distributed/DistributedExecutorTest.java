package io.wharf.executor.distributed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.wharf.common.Cancellation;
import io.wharf.common.RoleQuota;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.rpc.RpcServer;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.FixedSession;
import io.wharf.executor.PagedRows;
import io.wharf.executor.QueryProfile;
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
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares distributed queries with the same queries on one node, with healthy and with failing workers. */
@Timeout(300)
@Tag("slow")
class DistributedExecutorTest {
    private static final String AGGREGATE_SQL = "SELECT status, count(*), sum(price) FROM facts GROUP BY 1";
    private static final String JOIN_SQL = "SELECT a.id, b.note FROM facts a FULL JOIN facts b ON a.id = b.id + 1";
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration SHORT_TIMEOUT = Duration.ofMillis(200);

    @TempDir
    private static Path directory;

    private static MutatingDatabase database;
    private static GeneralExecutor general;

    private final List<ExecutionContext> localRuns = new CopyOnWriteArrayList<>();
    private final List<Plan> taskPlans = new CopyOnWriteArrayList<>();
    private final AtomicInteger remoteConsumerCount = new AtomicInteger();
    private volatile Consumer<ExecutionContext> beforeRun = _ -> {};
    private TestGroup group = createGroup(1 << 26, LONG_TIMEOUT, LONG_TIMEOUT);
    private final Supplier<DistributedExecutor> coordinator =
            Suppliers.memoize(() -> group.addCoordinator((plan, context) -> {
                localRuns.add(context);
                observeRun(plan, context);
            }));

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
    @Timeout(60)
    void awaitReleaseOfOutputs() throws InterruptedException {
        try (TestGroup _ = group) {
            while (group.holdsOutputs()) {
                Thread.sleep(5);
            }
        }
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

            splitCount += hasRunSplit() ? 1 : 0;
        }
        assertThat(splitCount).isGreaterThan(queryCount / 2);
        assertThat(coordinator.get().getFailedPeerCount()).isZero();
        assertThat(coordinator.get().getFallbackCount()).isZero();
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
                "SELECT status, approx_count_distinct(id), approx_count_distinct(note) FROM facts GROUP BY ROLLUP (status)",
                "SELECT approx_percentile(weight, 0.3) FILTER (WHERE id % 499 = 0), approx_count_distinct(id) FILTER (WHERE id < 0) FROM facts",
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
                "SELECT sum(id) FROM (SELECT id FROM facts ORDER BY note, id LIMIT 5 OFFSET 40) f",
                "SELECT count(*) FROM facts a JOIN facts b USING (id)",
                "SELECT count(*) FROM customers c LEFT JOIN facts f ON f.customer = c.id",
                "SELECT count(*) FROM facts f FULL JOIN customers c ON f.customer = c.id",
                "SELECT count(*) FROM facts f, (SELECT 1 FROM customers LIMIT 2) c",
                "SELECT id, price / 70000000 FROM facts WHERE quantity = 3",
                "SELECT count(*) FROM facts WHERE price > (SELECT avg(price) FROM facts)",
                "SELECT count(*) FROM facts WHERE id NOT IN (SELECT customer FROM facts WHERE quantity = 3)",
                "SELECT count(*) FROM facts WHERE id = (ARRAY(SELECT id FROM facts WHERE flag ORDER BY id DESC LIMIT 9))[2]",
                "SELECT count(*), sum(n) FROM facts, unnest(ARRAY[quantity, 1]) n WHERE flag",
                "SELECT status, flag, count(DISTINCT customer) FROM facts GROUP BY ROLLUP (status, flag)",
                "SELECT count(*) FROM facts a LEFT JOIN facts b ON a.id = b.id AND b.quantity > (SELECT 3)"
            })
    void splitsQuery(String sql) {
        addHealthyWorkers(3);
        compareResults(sql);
        assertThat(coordinator.get().getFailedPeerCount()).isZero();
        assertThat(hasRunSplit()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM customers",
                "SELECT count(*) FROM facts WHERE id < 0",
                "SELECT count(*) FROM facts WHERE random() < 2",
                "SELECT count(*) FROM (SELECT id FROM facts WHERE flag LIMIT 10) f",
                "SELECT id FROM facts",
                "SELECT status, stddev(weight) > 0 FROM facts GROUP BY 1",
                "SELECT id, array_agg(n) FROM facts, unnest(ARRAY[quantity, 0]) n WHERE quantity = 3 GROUP BY id"
            })
    void keepsQueryOnOneNode(String sql) {
        addHealthyWorkers(1);
        compareResults(sql);
        assertThat(taskPlans).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                JOIN_SQL,
                "SELECT note, id / 3, count(*) FROM facts GROUP BY 1, 2 HAVING count(*) > 1",
                "SELECT count(DISTINCT id / 2), avg(DISTINCT id / 2), avg(price), count(*) FROM facts",
                "SELECT count(DISTINCT a.id), count(DISTINCT b.status) FROM facts a JOIN facts b USING (id)",
                "SELECT a.status, b.flag, count(DISTINCT a.id) FROM facts a JOIN facts b ON a.id = b.id / 2 GROUP BY ROLLUP (1, 2)",
                "SELECT b.id, count(*) FROM facts a LEFT JOIN facts b ON a.id = b.id AND b.flag GROUP BY 1 HAVING count(*) > 1",
                "SELECT c.tier, sum(b.price) FROM facts a, customers c, facts b, facts d WHERE a.customer = c.id AND b.id = a.id + 1 AND d.id = b.id AND d.flag GROUP BY 1",
                "SELECT count(*) FROM facts a JOIN facts b ON a.id::int = b.id AND a.weight = b.weight AND a.price = b.price::numeric(14, 3)",
                "SELECT sum(r) FROM (SELECT row_number() OVER (PARTITION BY customer ORDER BY id) * id AS r FROM facts) f",
                "SELECT DISTINCT ON (customer) customer, id FROM facts ORDER BY customer, id",
                "SELECT customer, string_agg(status, ',' ORDER BY id), percentile_cont(0.5) WITHIN GROUP (ORDER BY quantity) FROM facts GROUP BY 1",
                "SELECT count(*) FROM facts a WHERE NOT EXISTS (SELECT * FROM facts b WHERE b.id = a.id + 1 AND b.flag AND b.quantity > a.quantity)",
                "SELECT count(*) FROM facts a WHERE id IN (SELECT id * 2 FROM facts WHERE flag) AND price > (SELECT avg(price) FROM facts b WHERE b.customer = a.customer)",
                "SELECT sum((SELECT count(*) FROM facts b WHERE b.customer = a.id) + 1) FROM facts a",
                "SELECT sum(l.id) FROM facts a LEFT JOIN LATERAL (SELECT id FROM facts b WHERE b.customer = a.id ORDER BY id LIMIT 2) l ON true",
                "SELECT count(*) FROM (SELECT customer, status FROM facts EXCEPT ALL SELECT customer, status FROM facts WHERE flag) f",
                "SELECT count(DISTINCT id) FROM (SELECT id, note FROM facts UNION ALL SELECT -id, name FROM customers) f WHERE id <> 7",
                "WITH t AS (SELECT id / 2 AS k, sum(price) AS s FROM facts GROUP BY 1) SELECT count(*) FROM t a, t b WHERE a.k = b.k + 1 AND a.s > b.s"
            })
    void repartitionsRowsAmongWorkers(String sql) {
        addHealthyWorkers(2);
        compareResults(sql);
        assertThat(hasRunSplit()).isTrue();
        assertThat(remoteConsumerCount).hasPositiveValue();
    }

    @Test
    void exchangesOnlyUsedColumnsOfMatchingRows() {
        addHealthyWorkers(1);
        compareResults(
                "SELECT a.id FROM (SELECT * FROM facts) a, facts b WHERE a.id = b.id AND a.customer = 30 AND b.customer = 30");
        assertThat(taskPlans).allSatisfy(plan -> assertThat(plan.outputs()).hasSize(1));
        assertThat(group.getExchangedBytes()).isBetween(1L, 20_000L);
    }

    @Test
    void streamsResultThatIsTooLargeToStore() {
        addHealthyWorkers(1);
        try (RowStream rows =
                startQuery("SELECT id, n FROM facts, generate_series(1, 100000000) n", new Cancellation())) {
            assertThat(rows.readBatch()).isNotNull();
        }
    }

    @Test
    void profilesEachStage() {
        addHealthyWorkers(2);
        ExecutionContext context = new ExecutionContext(
                database.getSnapshot(), List.of(), _ -> List.of(), FixedSession.NEW_YORK, new Cancellation());
        QueryProfile profile = coordinator
                .get()
                .prepareQuery(TestQueries.bindQuery(
                        new QueryGenerator.Query("SELECT count(DISTINCT id) FROM facts", List.of(), false),
                        context.snapshot()))
                .profileRun(context);
        assertThat(profile.rowCount()).isOne();
        assertThat(String.join("\n", profile.lines()))
                .containsSubsequence(
                        "Distributed on 3 nodes", "Exchange 1, partitioned by hash", "Scan on facts", "Exchange 2: ");
    }

    @Test
    void spillsExchangesThatExceedTheirMemory() {
        replaceGroup(10_000, LONG_TIMEOUT, LONG_TIMEOUT);
        addHealthyWorkers(2);
        compareResults(JOIN_SQL);
        assertThat(hasRunSplit()).isTrue();
    }

    @Test
    void runsOnOneNodeIfStageFailsForRemovedRow() {
        addHealthyWorkers(2);
        compareResults(
                "SELECT sum(q) FROM (SELECT id, 100 / (quantity - 3) AS q FROM facts) a JOIN facts b USING (id) WHERE b.quantity <> 3");
        assertThat(coordinator.get().getFallbackCount()).isOne();
    }

    @Test
    void repeatsOnlyTheFinishedTasksOfLostWorker() {
        AtomicInteger lostScanCount = new AtomicInteger();
        RpcServer server = group.addWorker(TestGroup.GROUP_NAME, (plan, context) -> {
            lostScanCount.addAndGet(PlanFragments.listScans(plan).size());
            observeRun(plan, context);
        });
        addHealthyWorkers(1);
        compareResults(JOIN_SQL);
        long scanCount = countScanTasks();
        lostScanCount.set(0);
        beforeRun = context -> {
            if (!context.pagedInputs().isEmpty()) {
                server.close();
            }
        };
        compareResults(JOIN_SQL);
        assertThat(hasRunSplit()).isTrue();
        assertThat(lostScanCount).hasPositiveValue();
        assertThat(countScanTasks()).isEqualTo(scanCount + lostScanCount.get());
    }

    /** The result does not depend on the numbering, provided that all tasks read the same one. */
    @ParameterizedTest
    @ValueSource(ints = {5, 20, 30, 46})
    void keepsArbitraryChoicesConsistentAfterLoss(int readerCountBeforeLoss) {
        RpcServer server = group.addWorker(TestGroup.GROUP_NAME, this::observeRun);
        addHealthyWorkers(1);
        AtomicInteger readerCount = new AtomicInteger();
        beforeRun = context -> {
            int runIndex = context.pagedInputs().isEmpty() ? 0 : readerCount.incrementAndGet();
            context.pagedInputs().replaceAll((_, rows) -> new RotatedPages(rows, runIndex));
            if (runIndex == readerCountBeforeLoss) {
                server.close();
            }
        };
        compareResults(
                "WITH t AS (SELECT id, customer, row_number() OVER (PARTITION BY customer) AS n FROM facts) SELECT count(*) FROM t a FULL JOIN t b USING (id, n)");
        assertThat(readerCount).hasValueGreaterThan(readerCountBeforeLoss);
        assertThat(hasRunSplit()).isTrue();
    }

    @Test
    void reportsTheErrorOfOneNode() {
        addHealthyWorkers(2);
        assertThatThrownBy(() -> startQuery(
                                "SELECT sum(1 / (id - 60000)), sum(1 / (id - 60001)) FROM facts", new Cancellation())
                        .readAllBatches())
                .isInstanceOfSatisfying(
                        WharfException.class,
                        error -> assertThat(error.getSqlState()).isEqualTo(SqlState.DIVISION_BY_ZERO));
    }

    @Test
    void repeatsPartsOfDeadRefusingAndForeignWorkers() {
        AtomicInteger foreignPartCount = new AtomicInteger();
        group.addServer("faulty").close();
        group.addWorker(TestGroup.GROUP_NAME, (_, _) -> {
            throw WharfException.createOverloaded("overloaded", Duration.ofSeconds(1));
        });
        group.addWorker("dev", (_, _) -> foreignPartCount.incrementAndGet());
        addHealthyWorkers(1);
        compareResults(AGGREGATE_SQL);
        assertThat(hasRunSplit()).isTrue();
        assertThat(foreignPartCount).hasValue(0);
    }

    @Test
    void repeatsPartOfSilentWorker() {
        replaceGroup(1 << 26, SHORT_TIMEOUT, LONG_TIMEOUT);
        RpcServer server = group.addServer("faulty");
        server.registerHandler(QueryTaskWorker.RUN_TASK_METHOD_ID, (_, _) -> new CompletableFuture<>());
        server.registerHandler(ScanWorker.PING_METHOD_ID, (_, _) -> new CompletableFuture<>());

        compareResults(AGGREGATE_SQL);
        assertThat(hasRunSplit()).isTrue();
    }

    @Test
    void repeatsAndCancelsPartOfStraggler() {
        replaceGroup(1 << 26, LONG_TIMEOUT, Duration.ofSeconds(2));
        CompletableFuture<Boolean> cancelled = new CompletableFuture<>();
        group.addWorker(TestGroup.GROUP_NAME, (_, context) -> awaitCancellation(context, cancelled));

        compareResults(AGGREGATE_SQL);
        assertThat(hasRunSplit()).isTrue();
        assertThat(cancelled).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void repeatsPartOfStragglerAfterAnotherWorkerHasFailed() {
        replaceGroup(1 << 26, LONG_TIMEOUT, Duration.ofSeconds(2));
        CompletableFuture<Boolean> cancelled = new CompletableFuture<>();
        group.addWorker(TestGroup.GROUP_NAME, (_, context) -> awaitCancellation(context, cancelled));
        group.addWorker(TestGroup.GROUP_NAME, (_, _) -> {
            throw WharfException.createOverloaded("overloaded", Duration.ofSeconds(1));
        });

        compareResults(AGGREGATE_SQL);
        assertThat(cancelled).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void cancellationReachesWorker() {
        Cancellation cancellation = new Cancellation();
        WharfException reason = new WharfException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
        CompletableFuture<Boolean> cancelled = new CompletableFuture<>();
        group.addWorker(TestGroup.GROUP_NAME, (_, context) -> {
            cancellation.cancel(reason);
            awaitCancellation(context, cancelled);
        });
        assertThatThrownBy(() -> startQuery(AGGREGATE_SQL, cancellation).readAllBatches())
                .isSameAs(reason);
        assertThat(cancelled).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void workerCancelsTaskAtTheDeadlineWithoutItsCoordinator() {
        Cancellation cancellation = new Cancellation();
        cancellation.setDeadlineNanos(OptionalLong.of(System.nanoTime()));
        CompletableFuture<Boolean> cancelled = new CompletableFuture<>();
        group.addWorker(TestGroup.GROUP_NAME, (_, context) -> awaitCancellation(context, cancelled));

        assertThat(startQuery(AGGREGATE_SQL, cancellation).readAllBatches()).isNotEmpty();
        assertThat(cancelled).isDone();
    }

    @Test
    void refusesExcessQueryBeforeItsFirstTask() {
        addHealthyWorkers(1);
        compareResults(AGGREGATE_SQL);
        Set<String> startedRoles = ConcurrentHashMap.newKeySet();
        CompletableFuture<Boolean> resumed = new CompletableFuture<>();
        CountDownLatch started = new CountDownLatch(2);
        beforeRun = context -> {
            assertThat(context.cancellation().getAdmissionNanos()).isPresent();
            if (startedRoles.add(context.cancellation().getQuota().roleName())) {
                started.countDown();
            }
            resumed.join();
        };
        var admitted = Stream.of("first", "second")
                .map(roleName -> {
                    Cancellation cancellation = new Cancellation();
                    cancellation.setQuota(new RoleQuota(roleName, RoleQuota.NO_LIMIT, RoleQuota.NO_LIMIT));
                    return CompletableFuture.supplyAsync(
                            () -> startQuery(AGGREGATE_SQL, cancellation).readAllBatches(), Thread::startVirtualThread);
                })
                .toList();
        try {
            assertThat(Uninterruptibles.awaitUninterruptibly(started, Duration.ofMinutes(1)))
                    .isTrue();
            Cancellation excess = new Cancellation();
            excess.setDeadlineNanos(OptionalLong.of(System.nanoTime()));
            assertThatThrownBy(() -> startQuery(AGGREGATE_SQL, excess))
                    .isInstanceOfSatisfying(
                            WharfException.class,
                            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES));
            assertThat(startedRoles).containsExactlyInAnyOrder("first", "second");
        } finally {
            resumed.complete(true);
        }
        admitted.forEach(rows -> assertThat(rows.join()).isNotEmpty());
        assertThat(coordinator.get().getFailedPeerCount()).isZero();
    }

    private static TestGroup createGroup(long memoryBytes, Duration pingTimeout, Duration stragglerTimeout) {
        return new TestGroup(
                database,
                general,
                new ScanSettings("coordinator", TestGroup.GROUP_NAME, 8000, pingTimeout, stragglerTimeout, 2),
                memoryBytes,
                directory);
    }

    private void replaceGroup(long memoryBytes, Duration pingTimeout, Duration stragglerTimeout) {
        group.close();
        group = createGroup(memoryBytes, pingTimeout, stragglerTimeout);
    }

    private void observeRun(Plan plan, ExecutionContext context) {
        taskPlans.add(plan);
        beforeRun.accept(context);
    }

    private static void awaitCancellation(ExecutionContext context, CompletableFuture<Boolean> cancelled) {
        try (Cancellation.Registration _ = context.cancellation().addListener(() -> cancelled.complete(true))) {
            cancelled.join();
        }
    }

    private void addHealthyWorkers(int workerCount) {
        for (int index = 0; index < workerCount; index++) {
            group.addWorker(TestGroup.GROUP_NAME, (plan, context) -> {
                remoteConsumerCount.addAndGet(context.pagedInputs().size());
                observeRun(plan, context);
            });
        }
    }

    /** Returns whether the last result came from a final plan, and not from the whole query. */
    private boolean hasRunSplit() {
        return !localRuns.getLast().pagedInputs().isEmpty();
    }

    private long countScanTasks() {
        return taskPlans.stream()
                .filter(plan -> !PlanFragments.listScans(plan).isEmpty())
                .count();
    }

    private RowStream startQuery(String sql, Cancellation cancellation) {
        DatabaseSnapshot snapshot = database.getSnapshot();
        return coordinator
                .get()
                .prepareQuery(TestQueries.bindQuery(new QueryGenerator.Query(sql, List.of(), false), snapshot))
                .execute(
                        new ExecutionContext(snapshot, List.of(), _ -> List.of(), FixedSession.NEW_YORK, cancellation));
    }

    private void compareResults(String sql) {
        compareResults(new QueryGenerator.Query(sql, List.of(), false), database.getSnapshot());
    }

    private void compareResults(QueryGenerator.Query query, DatabaseSnapshot snapshot) {
        Plan plan = TestQueries.bindQuery(query, snapshot);
        ExecutionContext context = new ExecutionContext(
                snapshot, query.parameters(), _ -> List.of(), FixedSession.NEW_YORK, new Cancellation());
        taskPlans.clear();
        assertThat(TestQueries.readRows(coordinator.get().prepareQuery(plan), context, query.ordered()))
                .as("%s with %s", query.sql(), query.parameters())
                .isEqualTo(TestQueries.readRows(general.prepareQuery(plan), context, query.ordered()));
    }

    /** Returns the pages of {@code rows} in another order. */
    private record RotatedPages(PagedRows rows, int distance) implements PagedRows {
        @Override
        public long getRowCount() {
            return rows.getRowCount();
        }

        @Override
        public int getPageCount() {
            return rows.getPageCount();
        }

        @Override
        public List<ByteString> readPage(int pageIndex) {
            return rows.readPage((pageIndex + distance) % rows.getPageCount());
        }
    }
}
