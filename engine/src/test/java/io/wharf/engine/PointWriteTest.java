package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.WharfException;
import io.wharf.engine.api.SqlSession.PreparedStatement;
import io.wharf.engine.statement.StatementHandle;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PointWriteTest extends EngineTestBase {
    private static final int KEY_COUNT = 12;

    /** {@code keyOfNumber} computes the key columns {@code (a, b)} from the bigint {@code n}. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "a bigint PRIMARY KEY, b int | n AS a, 0 AS b",
                "a uuid PRIMARY KEY, b int | md5(n::text)::uuid AS a, 0 AS b",
                "a numeric PRIMARY KEY, b int | n * 0.5 AS a, 0 AS b",
                "a varchar(9), b int, PRIMARY KEY (b, a) | (n / 3)::varchar(9) AS a, n % 3 AS b"
            })
    void losesNoIncrementInAnyFormAcrossNodes(String keyColumns, String keyOfNumber) throws Exception {
        local.execute("CREATE TABLE counters (%s, n bigint, total numeric NOT NULL, note jsonb)".formatted(keyColumns));
        AtomicLongArray expectedTotals = new AtomicLongArray(KEY_COUNT);
        runConcurrently(6, threadIndex -> {
            TestSession session = openSession(threadIndex % 2);
            Random random = new Random(threadIndex);
            for (int iteration = 0; iteration < 30; iteration++) {
                List<Long> numbers =
                        random.longs(0, KEY_COUNT).distinct().limit(3).boxed().toList();
                for (String number : incrementCounters(session, keyOfNumber, numbers, random)) {
                    expectedTotals.incrementAndGet(Integer.parseInt(number));
                }

                if (random.nextInt(8) == 0) {
                    String sql =
                            "DELETE FROM counters WHERE (a, b) IN (SELECT %s FROM (VALUES (%d)) v(n)) RETURNING total"
                                    .formatted(keyOfNumber, numbers.getFirst());
                    session.query(sql)
                            .forEach(total ->
                                    expectedTotals.addAndGet(numbers.getFirst().intValue(), -Long.parseLong(total)));
                }
            }
        });
        assertThat(local.query("SELECT n, total FROM counters ORDER BY n"))
                .isNotEmpty()
                .isEqualTo(IntStream.range(0, KEY_COUNT)
                        .filter(number -> expectedTotals.get(number) != 0)
                        .mapToObj(number -> number + "|" + expectedTotals.get(number))
                        .toList());
    }

    /** Returns the numbers of the counters that a random form of the statement has incremented. */
    private static List<String> incrementCounters(
            TestSession session, String keyOfNumber, List<Long> numbers, Random random) {
        String template = List.of(
                        "INSERT INTO counters AS c SELECT *, 1, '{}' FROM %s ON CONFLICT ON CONSTRAINT counters_pkey DO UPDATE SET total = c.total + excluded.total",
                        "MERGE INTO counters c USING %s ON c.a = s.a AND c.b = s.b WHEN MATCHED THEN UPDATE SET total = total + 1"
                                + " WHEN NOT MATCHED THEN INSERT VALUES (s.a, s.b, s.n, 1, '[]')",
                        "UPDATE counters c SET total = total + 1 FROM %s WHERE c.a = s.a AND c.b = s.b")
                .get(random.nextInt(3));
        Function<String, PreparedStatement> preparer = source -> session.prepare(
                template.formatted("(SELECT %s, n FROM %s v(n)) s".formatted(keyOfNumber, source)) + " RETURNING c.n");
        return switch (random.nextInt(3)) {
            case 0 ->
                session.execute(preparer.apply("(VALUES ($1::bigint), ($2), ($3))"), numbers.toArray())
                        .rows();
            case 1 ->
                session.execute(preparer.apply("unnest($1::bigint[])"), numbers).rows();
            default ->
                session
                        .executeBatch(
                                preparer.apply("(VALUES ($1::bigint))"),
                                Stream.concat(numbers.stream(), numbers.stream().limit(1))
                                        .map(List::<Object>of)
                                        .toList())
                        .stream()
                        .flatMap(result -> result.rows().stream())
                        .toList();
        };
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO %s AS t VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET x = (t.x * 3 + excluded.x) / 2",
                "INSERT INTO %s AS t VALUES ($1, 0) ON CONFLICT (id) DO UPDATE SET x = $2 WHERE t.x < $2",
                "INSERT INTO %s AS t VALUES ($1, $2) ON CONFLICT DO NOTHING",
                "INSERT INTO %s AS t VALUES (100 * $1::bigint + $2::bigint + 100, $2)",
                "UPDATE %s t SET x = 100 / (x - $2) WHERE id = $1 AND $2 > 5",
                "UPDATE %s t SET id = $2 WHERE id = $1",
                "DELETE FROM %s t WHERE id = nullif($1::bigint, 3) AND x < $2",
                "MERGE INTO %s t USING (SELECT $1::bigint AS id, $2::bigint AS x) s ON t.id = s.id WHEN MATCHED AND s.x < 9 THEN DELETE"
                        + " WHEN MATCHED THEN UPDATE SET x = s.x - t.x WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.x)"
            })
    void batchEqualsItsStatementsInSequence(String template) {
        for (String tableName : List.of("batched", "sequential")) {
            local.execute("CREATE TABLE %s (id bigint PRIMARY KEY, x bigint CHECK (x <> 29))".formatted(tableName));
            local.execute("INSERT INTO %s SELECT g, g FROM generate_series(0, 20, 2) g".formatted(tableName));
        }
        PreparedStatement batched = local.prepare(template.formatted("batched") + " RETURNING t.*");
        PreparedStatement sequential = local.prepare(template.formatted("sequential") + " RETURNING t.*");
        Random random = new Random(1);
        for (int iteration = 0; iteration < 20; iteration++) {
            List<List<Object>> parameterRows = Stream.generate(
                            () -> List.<Object>of(random.nextLong(16), random.nextLong(40)))
                    .limit(12)
                    .toList();
            assertThat(runInBlock(() -> local.executeBatch(batched, parameterRows)))
                    .isEqualTo(runInBlock(() -> parameterRows.stream()
                            .map(row -> local.execute(sequential, row.toArray()))
                            .toList()));
            assertThat(local.query("SELECT * FROM batched ORDER BY id"))
                    .isEqualTo(local.query("SELECT * FROM sequential ORDER BY id"));
        }
    }

    private Object runInBlock(Supplier<Object> statements) {
        local.execute("BEGIN");
        try {
            return statements.get();
        } catch (WharfException e) {
            return e.getSqlState();
        } finally {
            local.execute("COMMIT");
        }
    }

    @Test
    void returnsRowsInSourceOrderAndChangesListedKeyOnce() {
        assertThat(
                        local.query(
                                "INSERT INTO accounts VALUES (9, 0), (2, 0), (7, 0), (1, 0) ON CONFLICT (id) DO UPDATE SET balance = 5 RETURNING *"))
                .containsExactly("9|0", "2|5", "7|0", "1|5");
        assertThat(local.execute("UPDATE accounts SET balance = balance + 1 WHERE id IN (1, 1, NULL, 5000000000)")
                        .tag())
                .isEqualTo("UPDATE 1");
        assertThat(local.execute("DELETE FROM accounts WHERE id = ANY ('{7,9,7,NULL}')")
                        .tag())
                .isEqualTo("DELETE 2");
        assertThat(readAccounts()).containsExactly("1|6", "2|5");
    }

    @Test
    void changesKeysListedAsTuplesOrAlternatives() {
        assertThat(local.query("DELETE FROM accounts WHERE id = 1 OR id = 1 OR id = 7 RETURNING id"))
                .containsExactly("1");
        local.execute("CREATE TABLE pairs (a smallint, b varchar(1), total int, PRIMARY KEY (a, b))");
        local.execute("INSERT INTO pairs VALUES (1, 'x', 0), (1, 'y', 0), (2, 'x', 0), (2, 'y', 0)");
        assertThat(local.query("UPDATE pairs SET total = total + 1 WHERE (b, a) IN"
                        + " (('x', 1), ('y', 2), ('x', 1), ('yy', 1), ('x', NULL), ('x', 65538)) RETURNING *"))
                .containsExactlyInAnyOrder("1|x|1", "2|y|1");
    }

    @Test
    void commitsBatchesOfUpsertsInBlocksWithoutConflict() throws Exception {
        runConcurrently(6, threadIndex -> {
            TestSession session = openSession(threadIndex % 2);
            PreparedStatement upsert = session.prepare(
                    "INSERT INTO accounts VALUES ($1, 1) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1");
            for (int iteration = 0; iteration < 20; iteration++) {
                session.execute("BEGIN");
                assertThat(session.executeBatch(upsert, List.of(List.of(1L), List.of(3L), List.of(1L))))
                        .hasSize(3);
                session.execute("COMMIT");
            }
        });
        assertThat(readAccounts()).containsExactly("1|340", "2|200", "3|120");
    }

    @Test
    void batchRepeatsAKeyOfAWideTableThatItsBlockHasWritten() {
        local.execute(LongStream.range(0, 40)
                .mapToObj(index -> "extra_" + index + " int")
                .collect(Collectors.joining(", ", "CREATE TABLE wide (id bigint PRIMARY KEY, total int, ", ")")));
        local.execute("INSERT INTO wide SELECT id, 0 FROM generate_series(1, 3) id");
        PreparedStatement update = local.prepare("UPDATE wide SET total = total + 1 WHERE id = $1");
        local.execute("BEGIN");
        local.execute(update, 1L);
        local.executeBatch(update, List.of(List.of(2L), List.of(2L), List.of(1L), List.of(2L)));
        local.execute("COMMIT");
        assertThat(local.query("SELECT total FROM wide ORDER BY id")).containsExactly("2", "3", "0");
    }

    @Test
    void abortsBlockWhoseBatchUpdatesConcurrentlyChangedRow() {
        PreparedStatement update = local.prepare("UPDATE accounts SET balance = balance + 1 WHERE id = $1");
        local.execute("BEGIN");
        assertThat(local.executeBatch(update, List.of(List.of(1L), List.of(2L))))
                .hasSize(2);
        remote.execute("UPDATE accounts SET balance = 0 WHERE id = 2");
        local.expectError("COMMIT", "40001");
    }

    @Test
    void upsertsFromLongArrays() {
        PreparedStatement upsert = local.prepare("INSERT INTO accounts SELECT * FROM unnest($1::bigint[], $2::bigint[])"
                + " ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + excluded.balance");
        for (int length : List.of(5000, 30_000)) {
            local.execute(upsert, LongStream.range(0, length).boxed().toList(), Collections.nCopies(length, 1L));
        }
        assertThat(local.queryValue("SELECT count(*), sum(balance) FROM accounts"))
                .isEqualTo("30000|35300");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "id = 1 + 1 | true",
                "id IN (1, 2) AND balance > 0 | true",
                "id = 1 OR id = 2 | true",
                "id = balance | false",
                "id IN (1, balance) | false",
                "id = (random() * 9)::int | false",
                "id IN (SELECT generate_series(1, 1000000)) | false"
            })
    void recognizesPointWriteOnlyByListedKeys(String condition, boolean expected) {
        StatementHandle statement =
                (StatementHandle) local.prepare("UPDATE accounts SET balance = balance + 1 WHERE " + condition);
        assertThat(statement.getLastPlan().getQueries().findPointWrite().isPresent())
                .isEqualTo(expected);
    }

    @Test
    void countsRowsOfJsonArraySource() {
        StatementHandle upsert = (StatementHandle)
                local.prepare("INSERT INTO accounts SELECT (e->>'id')::bigint, 7 FROM jsonb_array_elements($1) e"
                        + " ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 7");
        String json = "[{\"a\": \"\\\",]\", \"id\": 1}, {\"a\": [1, 2], \"id\": 3}]";
        assertThat(upsert.getLastPlan()
                        .getQueries()
                        .findPointWrite()
                        .orElseThrow()
                        .findMaxRowCount(List.of(json)))
                .hasValue(2);
        local.execute(upsert, json);
        assertThat(readAccounts()).containsExactly("1|107", "2|200", "3|7");
    }

    @Test
    void updatesOnlyRowsWhoseJsonbDiffers() {
        local.execute("CREATE TABLE documents (id int PRIMARY KEY, body jsonb)");
        local.execute(
                "INSERT INTO documents VALUES (1, '[1.50, 2.0]'), (2, '[\"\\\"1.0\"]'), (3, '10'), (4, NULL), (5, NULL), (6, '1.05')");
        assertThat(
                        local.query(
                                "INSERT INTO documents AS d VALUES (1, '[1.5, 2]'), (2, '[\"\\\"1\"]'), (3, '1'), (4, NULL), (5, 'null'), (6, '1.5')"
                                        + " ON CONFLICT (id) DO UPDATE SET body = excluded.body WHERE d.body IS DISTINCT FROM excluded.body RETURNING id"))
                .containsExactly("2", "3", "5", "6");
    }

    @Test
    void isolatesUnexpectedExceptionWithinCombinedCommit() throws Exception {
        runConcurrently(8, threadIndex -> {
            TestSession session = openSession(0);
            PreparedStatement update = session.prepare("UPDATE accounts SET balance = balance + $1 WHERE id = 1");
            for (int iteration = 0; iteration < 30; iteration++) {
                if (threadIndex % 2 == 0) {
                    session.execute(update, 1L);
                } else {
                    assertThatThrownBy(() -> session.execute(update, "no Long")).isInstanceOf(ClassCastException.class);
                    session.session.failTransaction();
                }
            }
        });
        assertThat(readAccounts()).containsExactly("1|220", "2|200");
    }
}
