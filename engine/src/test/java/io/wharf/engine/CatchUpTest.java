package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.engine.api.SqlSession.PreparedStatement;
import io.wharf.engine.statement.StatementHandle;
import io.wharf.sql.binder.KeyAnalysis;
import io.wharf.sql.command.Write;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bulk statements of the everyday forms, which must catch up with concurrent writes instead of running again. */
@Tag("slow")
class CatchUpTest extends EngineTestBase {
    private static final String MERGE =
            "MERGE INTO items t USING %s s ON t.id = s.id WHEN MATCHED THEN UPDATE SET total = total + s.delta"
                    + " WHEN NOT MATCHED THEN INSERT VALUES (s.id, 0, 0, s.delta)";

    /** Each adds to {@code total}, or deletes, and what it selects does not depend on {@code hits}. */
    static List<String> listStatements() {
        return List.of(
                "UPDATE items SET total = total + (SELECT max(delta) FROM deltas) WHERE category < 90",
                "UPDATE items t SET total = total + d.delta FROM deltas d WHERE t.id = d.id AND d.id % 3 > 0",
                "UPDATE items t SET total = total + d.delta FROM (SELECT id % 50 AS category, sum(delta) AS delta FROM deltas GROUP BY 1) d WHERE t.category = d.category",
                "UPDATE items SET total = total + 1 WHERE id IN (SELECT id FROM deltas WHERE delta > 2)",
                "UPDATE items SET total = total + 1 WHERE category NOT IN (SELECT id * 2 FROM deltas)",
                "UPDATE items SET total = total + CASE WHEN category IN (SELECT nullif(id * 2, 4) FROM deltas) IS NULL THEN 1 ELSE 2 END",
                "UPDATE items t SET total = total + 1 WHERE EXISTS (SELECT FROM deltas d WHERE d.id = t.id AND d.delta < 5)",
                "UPDATE items SET total = total + 1 WHERE id IN (SELECT id FROM items WHERE category > 10)",
                "DELETE FROM items t USING deltas d, deltas e WHERE t.id = d.id AND e.id = d.id + 1 AND e.delta > 1 AND t.category >= 0",
                "WITH d AS (SELECT * FROM deltas) INSERT INTO items SELECT id, 0, 0, delta FROM d WHERE delta > (SELECT min(delta) FROM d)"
                        + " ON CONFLICT (id) DO UPDATE SET total = items.total + excluded.total",
                MERGE.formatted(
                        "(SELECT id, sum(delta) AS delta FROM deltas WHERE id IN (SELECT id + 1 FROM deltas) GROUP BY id)"),
                MERGE.formatted(
                        "(SELECT * FROM deltas d WHERE NOT EXISTS (SELECT FROM items i WHERE i.id = d.id AND i.category < 20))"));
    }

    @ParameterizedTest
    @MethodSource("listStatements")
    void equalsRunOnTheNewerSnapshot(String sql) {
        createTables(3000);
        assertThat(KeyAnalysis.analyzeWrite((Write)
                        ((StatementHandle) local.prepare(sql)).getLastPlan().getCommand()))
                .isNotNull();
        String concurrentWrites = "UPDATE items SET hits = hits + 1, total = total + 1000 WHERE id % 2 = 0 OR id < 50";
        remote.execute("BEGIN");
        remote.execute(concurrentWrites);
        remote.execute(sql);
        List<String> expected = remote.query("SELECT * FROM items ORDER BY id");
        remote.execute("ROLLBACK");

        local.executeWithoutSync(sql);
        remote.execute(concurrentWrites);
        local.sync();

        assertThat(local.query("SELECT * FROM items ORDER BY id")).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM s WHERE t.b = s.b AND t.a = s.a",
                "WHERE (b, a) IN (SELECT b, a FROM s)",
                "FROM s WHERE t.a = s.a AND t.b = 7"
            })
    void recomputesTheCompositeKeysThatTheSourceHas(String join) {
        local.execute(
                "CREATE TABLE t (a int, b int, n int, PRIMARY KEY (a, b)); CREATE TABLE s (a bigint, b smallint)");
        local.execute(
                "INSERT INTO t SELECT a, b, 1 FROM generate_series(0, 9) a, generate_series(0, 9) b; INSERT INTO s VALUES (2, 7), (1e12, 7)");

        local.executeWithoutSync("UPDATE t SET n = n * 10 " + join);
        remote.execute("UPDATE t SET n = 2; INSERT INTO t VALUES (20, 7, 2)");
        local.sync();

        assertThat(local.queryValue("SELECT string_agg(concat_ws(' ', a, b, n), ',') FROM t WHERE n <> 2"))
                .isEqualTo("2 7 20");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MERGE INTO items t USING deltas s ON t.id = s.id WHEN MATCHED AND s.id > 100 THEN UPDATE SET total = delta"
                        + " WHEN NOT MATCHED THEN INSERT VALUES (s.id, 0, 0, delta)",
                "MERGE INTO items t USING deltas s ON t.id = s.id WHEN MATCHED THEN UPDATE SET total = delta"
                        + " WHEN NOT MATCHED THEN INSERT VALUES (s.id, 0, 0, delta)",
                "MERGE INTO items t USING deltas s ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id, 0, 0, delta)",
                "INSERT INTO items SELECT id, 0, 0, delta FROM deltas ON CONFLICT (id) DO UPDATE SET total = 1 WHERE items.id > 100",
                "INSERT INTO items SELECT id, 0, 0, delta FROM deltas ON CONFLICT (id) DO UPDATE SET total = 1",
                "INSERT INTO items SELECT id, 0, 0, delta FROM deltas ON CONFLICT (id) DO NOTHING",
                "INSERT INTO items SELECT id, 0, 0, delta FROM deltas ON CONFLICT DO NOTHING",
                "UPDATE items t SET total = delta FROM deltas s WHERE t.id = s.id AND s.id > 100"
            })
    void followsTheDeletesOfRowsThatItLeftUnchanged(String sql) {
        createTables(3000);
        String concurrentWrites =
                "DELETE FROM items WHERE id IN (5, 10, 205); INSERT INTO items VALUES (3001, 0, 7, 0);"
                        + " UPDATE items SET hits = 1 WHERE id IN (6, 206)";
        remote.execute("BEGIN");
        remote.execute(concurrentWrites);
        String expectedTag = remote.execute(sql).tag();
        List<String> expected = remote.query("SELECT * FROM items ORDER BY id");
        remote.execute("ROLLBACK");

        Supplier<TestSession.Result> result = local.executeWithheld(sql);
        remote.execute(concurrentWrites);
        local.sync();
        assertThat(result.get().tag()).isEqualTo(expectedTag);
        assertThat(local.query("SELECT * FROM items ORDER BY id")).isEqualTo(expected);
    }

    @Test
    void upsertsRepeatedKeysInSourceOrder() {
        local.execute(
                "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT n, 9 FROM generate_series(0, 2999) n");
        local.execute("CREATE TABLE s AS SELECT n % 3000 AS id, n / 3000 AS v FROM generate_series(0, 5999) n");
        String upsert =
                "INSERT INTO t SELECT * FROM s ORDER BY v %s ON CONFLICT (id) DO UPDATE SET v = 9 WHERE t.v < excluded.v";

        // The reported row count must repeat, so the catch-up loses one insert and gains one update.
        local.execute("INSERT INTO s VALUES (-1, 9)");
        local.executeWithoutSync(upsert.formatted("ASC"));
        remote.execute("INSERT INTO t VALUES (-1, 9); UPDATE t SET v = 0 WHERE id = 5");
        local.sync();
        assertThat(local.queryValue("SELECT min(v) FROM t")).isEqualTo("9");

        local.execute("INSERT INTO s VALUES (-2, 9)");
        local.executeWithoutSync(upsert.formatted("DESC"));
        remote.execute("INSERT INTO t VALUES (-2, 9); UPDATE t SET v = 0 WHERE id = 5");
        assertThatThrownBy(local::sync).hasMessageContaining("cannot affect row a second time");
    }

    @ParameterizedTest
    @MethodSource("listStatements")
    void commitsUnderConstantUpdates(String sql) throws Exception {
        int rowCount = 250_000;
        createTables(rowCount);
        remote.execute("BEGIN");
        String expectedTag = remote.execute(sql).tag();
        String expectedTotals = remote.queryValue("SELECT count(*), sum(total) FROM items");
        remote.execute("ROLLBACK");
        AtomicBoolean finished = new AtomicBoolean();
        AtomicLong hitCount = new AtomicLong();

        runConcurrently(2, threadIndex -> {
            if (threadIndex == 0) {
                try {
                    assertThat(remote.execute(sql).tag()).isEqualTo(expectedTag);
                } finally {
                    finished.set(true);
                }
                return;
            }
            PreparedStatement update =
                    local.prepare("UPDATE items SET hits = hits + 1 WHERE id IN ($1, $2) RETURNING id");
            for (Random random = new Random(1); !finished.get(); ) {
                hitCount.addAndGet(local.execute(update, 1L + random.nextInt(rowCount), 1L + random.nextInt(rowCount))
                        .rows()
                        .size());
            }
        });

        assertThat(local.queryValue("SELECT count(*), sum(total) FROM items")).isEqualTo(expectedTotals);
        if (!sql.startsWith("DELETE")) {
            assertThat(local.queryValue("SELECT sum(hits) FROM items")).isEqualTo(hitCount.toString());
        }
    }

    private void createTables(int rowCount) {
        local.execute("CREATE TABLE items (id bigint PRIMARY KEY, category bigint, hits bigint, total bigint)");
        local.execute("INSERT INTO items SELECT g, nullif(g %% 101, 100), 0, 0 FROM generate_series(1, %d) g"
                .formatted(rowCount));
        local.execute(
                "CREATE TABLE deltas AS SELECT g::bigint AS id, g %% 7 AS delta FROM generate_series(1, %d) g WHERE g %% 10 > 0"
                        .formatted(rowCount + 100));
    }
}
