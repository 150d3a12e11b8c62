package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the writes that the remote node divides among its workers with the same writes on the local node alone. */
@Tag("slow")
class DistributedWriteTest extends EngineTestBase {
    private static final String UPSERT_CLAUSES =
            " WHEN MATCHED THEN UPDATE SET v = t.v + s.v WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.v, s.code)";
    private static final String MERGE = "MERGE INTO target t USING source s ON t.id = s.id" + UPSERT_CLAUSES;
    private static final String SUMMARY =
            "SELECT count(*), count(DISTINCT id), sum(id), sum(v * (id % 1009)), sum(length(code) * (id % 13)) FROM target";

    private final TestWriteGroup group = new TestWriteGroup();

    @Override
    TestWriteGroup getWriteGroup() {
        return group;
    }

    /** Both tables have files in key order and unflushed rows, and the target has deleted rows. */
    @BeforeEach
    void loadTables() {
        group.beforePartQuery = () -> {};
        group.firstWorkerHook = _ -> {};
        group.remoteQueryCount.set(0);
        group.finishedQueryCount.set(0);
        local.execute("""
                CREATE TABLE target (id bigint PRIMARY KEY, v bigint NOT NULL CHECK (v >= 0), code text);
                INSERT INTO target SELECT n, n % 97, 'c' || (100000 + n) FROM generate_series(1, 40000) n;
                CREATE TABLE source AS
                    SELECT n::bigint AS id, n % 7 AS v, 'c' || (100000 + n) AS code FROM generate_series(2, 50000, 2) n;
                CREATE VIEW computed AS SELECT id + 0 AS id, v, code FROM source""");
        local.execute("DELETE FROM target WHERE id % 11 = 0");
        local.execute("UPDATE target SET v = 500 WHERE id % 1000 = 4");
        local.execute("INSERT INTO source VALUES (3, 1, NULL), (60001, 2, 'tail')");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "by key range;|" + MERGE,
                "sorting 1 input|MERGE INTO target t USING computed s ON t.id = s.id" + UPSERT_CLAUSES,
                "sorting 1 input|MERGE INTO target t USING (SELECT DISTINCT ON (id) * FROM source ORDER BY id, v) s ON t.id = s.id"
                        + UPSERT_CLAUSES,
                "by key range;|MERGE INTO target t USING source s ON t.code = s.code WHEN MATCHED AND s.v > 3 THEN DELETE WHEN NOT MATCHED BY SOURCE THEN UPDATE SET v = 0 WHEN NOT MATCHED THEN INSERT VALUES (-s.id, s.v)",
                "by key range;|INSERT INTO target SELECT * FROM source ON CONFLICT (id) DO UPDATE SET v = target.v + excluded.v",
                "by key range;|INSERT INTO target SELECT * FROM source ON CONFLICT (id) DO UPDATE SET v = 100 / excluded.v WHERE excluded.v > 0",
                "sorting 1 input|INSERT INTO target SELECT DISTINCT ON (id) * FROM source ORDER BY id, v ON CONFLICT (id) DO UPDATE SET v = 1 WHERE excluded.v > 0",
                "sorting 1 input|INSERT INTO target SELECT id / 4 * 4, 1 FROM source ON CONFLICT DO NOTHING",
                "by key range;|UPDATE target t SET v = s.v FROM source s WHERE t.id = s.id AND s.v < 5",
                "sorting 1 input|DELETE FROM target t USING source s WHERE t.id = s.id / 4",
                "by input rows|UPDATE target SET id = 40001 - id WHERE id > 0",
                "by input rows|UPDATE target SET v = balance FROM accounts WHERE target.id % 3 <= accounts.id - 2",
                "by input rows|DELETE FROM target WHERE v % 2 = 0",
                "by input rows|INSERT INTO target SELECT -id, v + floor(random()), code FROM target",
                "by input rows|INSERT INTO target SELECT n, 1 FROM generate_series(-1, -90000, -3) n"
            })
    void agreesWithOneNode(String description, String sql) {
        compareWithOneNode(description, sql);
    }

    @Test
    void dividesASmallSourceWhoseKeysAreInOneFile() {
        local.execute("INSERT INTO target SELECT n, 1 FROM generate_series(40001, 60000) n");
        compareWithOneNode(
                "of the source", "UPDATE target SET v = n FROM generate_series(39001, 39550) n WHERE id = n");
        assertThat(remote.query("EXPLAIN UPDATE target SET v = n FROM generate_series(1, 200) n WHERE id = n"))
                .noneMatch(line -> line.contains("Distributed"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "sorting 2 inputs|" + MERGE,
                "sorting 2 inputs|INSERT INTO target SELECT * FROM source ON CONFLICT DO NOTHING",
                "of the source|" + MERGE,
                "of the source|INSERT INTO target SELECT id / 4 * 4, 1 FROM source ON CONFLICT DO NOTHING",
                "of the source, after sorting 1 input|MERGE INTO target t USING (SELECT n AS id, 1 AS v, 'new' AS code FROM generate_series(2, 50000, 50) n) s ON t.id = s.id"
                        + UPSERT_CLAUSES,
                "range, after sorting 1 input|MERGE INTO target t USING (SELECT n AS id, 1 AS v, 'new' AS code FROM generate_series(2, 50000, 12) n) s ON t.id = s.id"
                        + UPSERT_CLAUSES,
                "of the source|INSERT INTO target SELECT n * 35, n FROM generate_series(2, 1500) n ON CONFLICT (id) DO UPDATE SET v = target.v + excluded.v",
                "of the source|UPDATE target SET id = -id FROM generate_series(2, 50000, 50) n WHERE id = n",
                "of the source|DELETE FROM target USING generate_series(1, 1500) n WHERE id = n / 2 * 40"
            })
    void agreesWithOneNodeOnRandomKeys(String description, String sql) {
        for (String table : List.of("target", "source")) {
            local.execute("CREATE TABLE copied AS SELECT * FROM %1$s; TRUNCATE %1$s".formatted(table));
            for (int remainder = 0; remainder < 13; remainder++) {
                local.execute("INSERT INTO %s SELECT * FROM copied WHERE id %% 13 = %d".formatted(table, remainder));
            }
            local.execute("DROP TABLE copied");
        }
        // A target of this size is sorted only if the write cannot be a key join.
        remote.execute("SET enable_local_executor = " + (description.contains("of the source") ? "on" : "off"));
        compareWithOneNode(description, sql);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "21000|MERGE INTO target t USING source s ON t.id = s.id / 4 WHEN MATCHED THEN DELETE",
                "21000|MERGE INTO accounts t USING source s ON t.id = s.id % 30000 WHEN MATCHED THEN UPDATE SET balance = 0",
                "21000|INSERT INTO target SELECT -(id % 49000), v FROM source WHERE id % 49000 = 2 ON CONFLICT (id) DO UPDATE SET v = 1",
                "21000|MERGE INTO target USING generate_series(1, 390) n ON id = least(n, 389) * 100 WHEN MATCHED THEN DELETE",
                "23505|MERGE INTO target USING generate_series(1, 390) n ON id = -least(n, 389) WHEN NOT MATCHED THEN INSERT VALUES (-least(n, 389), 1)",
                "23505|INSERT INTO target SELECT -(n % 49999), 1 FROM generate_series(1, 50000) n",
                "23505|INSERT INTO target SELECT n, 1 FROM generate_series(40000, 90000) n",
                "23505|UPDATE target SET id = 39004 WHERE v + id = 2",
                "23502|UPDATE target SET v = nullif(id, 30001)",
                "23514|UPDATE target SET v = abs(id - 30001) - 1",
                "22012|UPDATE target SET v = abs(100 / (id - 30001))"
            })
    void reportsErrorOfOneNode(String sqlState, String sql) {
        String before = local.queryValue(SUMMARY);
        WharfException expected = local.expectError(sql, sqlState);
        WharfException error = remote.expectError(sql, sqlState);
        assertThat(group.remoteQueryCount).hasPositiveValue();
        assertThat(error).hasMessage(expected.getMessage());
        assertThat(error.getDetail()).isEqualTo(expected.getDetail());
        assertThat(error.getSubject()).isEqualTo(expected.getSubject());
        assertThat(local.queryValue(SUMMARY)).isEqualTo(before);
    }

    @Test
    void runsUndividedAfterAPartRunsOutOfMemory() {
        local.execute("BEGIN; " + MERGE);
        String expected = local.queryValue(SUMMARY);
        local.execute("ROLLBACK");
        AtomicInteger failureCount = new AtomicInteger();
        group.beforePartQuery = () -> {
            failureCount.incrementAndGet();
            throw new WharfException(SqlState.OUT_OF_MEMORY, "out of memory");
        };
        remote.execute(MERGE);
        assertThat(failureCount).hasPositiveValue();
        assertThat(local.queryValue(SUMMARY)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE target SET v = 1 RETURNING id",
                "UPDATE target SET v = 1 WHERE id < 100",
                "DELETE FROM target WHERE id IN (SELECT id FROM source LIMIT 5)",
                "CREATE TABLE sorted AS SELECT * FROM target ORDER BY v",
                "UPDATE accounts SET balance = 1 FROM source WHERE v >= accounts.id"
            })
    void staysOnOneNode(String sql) {
        assertThat(remote.execute(sql).tag()).doesNotEndWith(" 0");
        assertThat(group.remoteQueryCount).hasValue(0);
    }

    @Test
    void upsertsRepeatedKeysInSourceOrder() {
        String upsert =
                "INSERT INTO target SELECT id / 4 * 4, id %% 4 FROM source WHERE id BETWEEN 4 AND 39999 AND id / 4 %% 11 > 0 ORDER BY id %s"
                        + " ON CONFLICT (id) DO UPDATE SET v = excluded.v WHERE excluded.v > 0";
        remote.expectError(upsert.formatted("DESC"), "21000");
        assertThat(remote.execute(upsert.formatted("ASC")).tag()).isEqualTo("INSERT 0 9090");
    }

    @Test
    void createsTableInSourceOrder() {
        assertThat(remote.execute("CREATE TABLE copied AS SELECT n FROM generate_series(1, 50000) n")
                        .tag())
                .isEqualTo("SELECT 50000");
        assertThat(group.remoteQueryCount).hasPositiveValue();
        assertThat(local.query("SELECT n FROM copied"))
                .isEqualTo(IntStream.rangeClosed(1, 50_000)
                        .mapToObj(Integer::toString)
                        .toList());
    }

    @Test
    void keepsSmallWritesOfItsTransaction() {
        compareTransactions(List.of(
                "INSERT INTO target VALUES (44, 1, 'own'), (70000, 1, 'own')",
                "INSERT INTO source VALUES (70000, 5, 'own')",
                MERGE,
                "INSERT INTO target VALUES (70001, 1, 'later')",
                MERGE));
    }

    @Test
    void readsDroppedColumnOfPastVersion() {
        local.execute("ALTER TABLE target ADD COLUMN dropped bigint");
        local.execute("INSERT INTO target VALUES (70000, 1, 'tail', 77)");
        local.execute("ALTER TABLE target ADD COLUMN unused bigint");
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute("ALTER TABLE target DROP COLUMN dropped");
        compareTransactions(List.of(
                "UPDATE target t SET v = coalesce(s.dropped, 0) FROM target FOR VERSION AS OF %s s WHERE t.id = s.id"
                        .formatted(version)));
    }

    @Test
    void repeatsTasksOfFailedWorker() {
        compareDespite(_ -> {
            throw new WharfException(SqlState.DISK_FULL, "injected failure");
        });
    }

    @Test
    void repeatsRefusedTasks() {
        compareDespite(_ -> {
            throw WharfException.createOverloaded("injected overload", Duration.ZERO);
        });
    }

    @Test
    void repeatsTasksOfStalledWorker() {
        compareDespite(DistributedWriteTest::waitUntilCancelled);
    }

    @Test
    void cancellationReachesWorkers() {
        CompletableFuture<Boolean> workerCancelled = new CompletableFuture<>();
        group.firstWorkerHook = cancellation -> {
            remote.session.cancelStatement();
            waitUntilCancelled(cancellation);
            workerCancelled.complete(true);
        };
        remote.expectError(MERGE, "57014");
        assertThat(workerCancelled).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void recomputesKeysThatChangeMeanwhile() {
        List<String> concurrentWrites = List.of(
                "UPDATE target SET v = v + 1000 WHERE id IN (2, 5, 30000)",
                "DELETE FROM target WHERE id = 20000",
                "INSERT INTO target VALUES (48000, 9, 'raced'), (99999, 9, 'raced')");
        local.execute("BEGIN");
        concurrentWrites.forEach(local::execute);
        String expectedTag = local.execute(MERGE).tag();
        String expectedSummary = local.queryValue(SUMMARY);
        local.execute("ROLLBACK");
        FutureTask<Boolean> writes = new FutureTask<>(() -> concurrentWrites.forEach(local::execute), true);
        group.firstWorkerHook = _ -> writes.run();
        assertThat(remote.execute(MERGE).tag()).isEqualTo(expectedTag);
        assertThat(writes).succeedsWithin(Duration.ofSeconds(30));
        assertThat(local.queryValue(SUMMARY)).isEqualTo(expectedSummary);
    }

    private void compareDespite(Consumer<Cancellation> fault) {
        AtomicInteger faultCount = new AtomicInteger();
        group.firstWorkerHook = cancellation -> {
            faultCount.incrementAndGet();
            fault.accept(cancellation);
        };
        compareTransactions(List.of(MERGE));
        assertThat(faultCount).hasPositiveValue();
    }

    private static void waitUntilCancelled(Cancellation cancellation) {
        CountDownLatch cancelled = new CountDownLatch(1);
        try (Cancellation.Registration _ = cancellation.addListener(cancelled::countDown)) {
            Uninterruptibles.awaitUninterruptibly(cancelled);
        }
    }

    @Test
    void rewritesAndReadsColumnsOfChangedTypes() {
        compareTransactions(List.of(
                "ALTER TABLE target ALTER id TYPE int, ALTER v TYPE smallint USING v + 1",
                "ALTER TABLE target ALTER id TYPE bigint, ALTER v TYPE bigint",
                MERGE));
    }

    @Test
    void ignoresErrorOfRowThatTheJoinRemoves() {
        String sql = "INSERT INTO target SELECT -t.id, coalesce(s.ratio, 0) FROM target t"
                + " LEFT JOIN (SELECT id, v, 100 / v AS ratio FROM computed) s ON s.id = t.id AND s.v <> 0";
        local.execute("BEGIN; " + sql);
        String expected = local.queryValue(SUMMARY);
        local.execute("ROLLBACK");
        remote.execute(sql);
        assertThat(group.remoteQueryCount).hasPositiveValue();
        assertThat(remote.queryValue(SUMMARY)).isEqualTo(expected);
    }

    @Test
    void storesFirstRowOfEachKeyOfAnArray() {
        remote.execute("""
                INSERT INTO target SELECT k, row_number() OVER () FROM unnest('{%s}'::int[]) k ON CONFLICT DO NOTHING""".formatted(IntStream.range(0, 12_000)
                .mapToObj(index -> String.valueOf(-1 - index * 7 % 6000))
                .collect(Collectors.joining(","))));
        assertThat(remote.query("SELECT count(*), max(v) FROM target WHERE id < 0"))
                .containsExactly("6000|6000");
    }

    @Test
    void storesFirstRowOfEachKeyOfASeries() {
        remote.execute(
                "INSERT INTO target SELECT -1 - n * 7 % 30000, n FROM generate_series(1, 60000) n ON CONFLICT DO NOTHING");
        assertThat(remote.query("SELECT count(*), max(v) FROM target WHERE id < 0"))
                .containsExactly("30000|30000");
    }

    @Test
    void userDefinedTypesHaveNamesInEveryTask() {
        local.execute("CREATE TYPE status AS ENUM ('open')");
        String typeOid = local.queryValue("SELECT to_regtype('status')::oid");
        remote.execute("UPDATE target SET code = format_type((%s + 0 * v)::oid, NULL)".formatted(typeOid));
        assertThat(local.query("SELECT DISTINCT code FROM target")).containsExactly("status");
        assertThat(remote.execute("DELETE FROM target WHERE to_regtype(code) IS NULL")
                        .tag())
                .isEqualTo("DELETE 0");
        assertThat(group.remoteQueryCount).hasPositiveValue();
    }

    private void compareWithOneNode(String description, String sql) {
        assertThat(remote.query("EXPLAIN " + sql).get(1)).contains("Distributed on 4 nodes", description);
        compareTransactions(List.of(sql));
    }

    private void compareTransactions(List<String> statements) {
        local.execute("BEGIN");
        List<TestSession.Result> expectedResults =
                statements.stream().map(local::execute).toList();
        String expectedSummary = local.queryValue(SUMMARY);
        local.execute("ROLLBACK");
        remote.execute("BEGIN");
        assertThat(statements.stream().map(remote::execute).toList()).isEqualTo(expectedResults);
        remote.execute("COMMIT");
        assertThat(local.queryValue(SUMMARY)).isEqualTo(expectedSummary);
        assertThat(group.remoteQueryCount).hasValueGreaterThanOrEqualTo(TestWriteGroup.WORKER_COUNT);
        assertThat(group.finishedQueryCount).hasPositiveValue();
    }
}
