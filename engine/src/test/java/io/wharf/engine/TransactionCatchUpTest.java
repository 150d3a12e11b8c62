package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that ETL jobs catch up without running again, and which conflicts remain 40001. */
@Tag("slow")
class TransactionCatchUpTest extends EngineTestBase {
    /** {@code computed_at} shows which rows were computed again. */
    private static final String MERGE = "MERGE INTO items t USING %s s ON %s"
            + " WHEN MATCHED THEN UPDATE SET total = total + s.delta, computed_at = clock_timestamp()"
            + " WHEN NOT MATCHED THEN INSERT (id, code, total) VALUES (s.id, s.code, s.delta)";

    private static final String KEY_MERGE = MERGE.formatted("deltas", "t.id = s.id");
    private static final String NEW_DELTAS = "(SELECT * FROM deltas WHERE id > (SELECT max(stamp) FROM items))";
    private static final String STAGING = "CREATE TEMP TABLE staging AS " + NEW_DELTAS + ";";

    @BeforeEach
    void createTables() {
        local.execute("""
                CREATE TABLE items (id bigint PRIMARY KEY, code text, total bigint, stamp bigint DEFAULT 0, computed_at timestamptz DEFAULT clock_timestamp());
                CREATE TABLE audit (id serial PRIMARY KEY, note text);
                CREATE TABLE deltas AS SELECT g AS id, 'c' || g AS code, 1 AS delta FROM generate_series(1, 1000) g;
                INSERT INTO items SELECT id, code, 0 FROM deltas WHERE id <= 900""");
    }

    static List<String> listJobs() {
        return List.of(
                KEY_MERGE
                        + ";INSERT INTO audit (note) SELECT count(*) FROM items;SELECT sum(total) FROM items;DELETE FROM deltas",
                KEY_MERGE + " RETURNING t.id, t.total",
                MERGE.formatted("deltas", "t.code = s.code"),
                MERGE.formatted("(SELECT DISTINCT ON (code) * FROM deltas)", "lower(t.code) = lower(s.code)"),
                MERGE.formatted(NEW_DELTAS, "t.id = s.id"),
                MERGE.formatted(
                        "(SELECT d.* FROM deltas d, (SELECT max(stamp) FROM items) w WHERE id > w.max)", "t.id = s.id"),
                MERGE.formatted(
                        "(SELECT id, regexp_replace(code, 'x', to_char(date_trunc('day', now()), 'YYYY')) AS code,"
                                + " round(delta * 1.1) + (to_jsonb(delta) #>> '{}')::int - length(concat(delta)) AS delta FROM deltas)",
                        "t.id = s.id"),
                STAGING + MERGE.formatted("staging", "t.id = s.id"),
                STAGING
                        + "DELETE FROM items WHERE id IN (SELECT id FROM staging);INSERT INTO items SELECT * FROM staging",
                "UPDATE items t SET total = total + delta, computed_at = DEFAULT FROM " + NEW_DELTAS
                        + " s WHERE s.id = t.id",
                "INSERT INTO items SELECT * FROM deltas ON CONFLICT (id) DO UPDATE SET total = items.total + 1, computed_at = DEFAULT");
    }

    @ParameterizedTest
    @MethodSource("listJobs")
    void recomputesOnlyAffectedKeys(String job) {
        local.execute("BEGIN");
        List<Supplier<TestSession.Result>> results =
                Stream.of(job.split(";", -1)).map(local::executeWithheld).toList();
        remote.execute(
                "UPDATE items SET total = 50, stamp = 3 WHERE id = 500; INSERT INTO items VALUES (950, 'c950', 7);"
                        + " INSERT INTO deltas VALUES (1001, 'c1001', 1); CREATE TABLE conflict_time AS SELECT clock_timestamp()");
        String summary = "SELECT count(*), sum(id * total) FROM items";
        String expectedTag = remote.execute("BEGIN;" + job).tag();
        String expectedSummary = remote.queryValue(summary);
        remote.execute("ROLLBACK");
        local.execute("COMMIT");
        assertThat(results.getLast().get().tag()).isEqualTo(expectedTag);
        assertThat(local.queryValue(summary)).isEqualTo(expectedSummary);
        assertThat(local.query("SELECT id FROM items WHERE id <= 1000 AND computed_at > (TABLE conflict_time)"))
                .containsExactlyInAnyOrder("500", "950");
    }

    @ParameterizedTest
    @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ"})
    void keepsGeneratedValuesSettingsAndCopiedRowsOfBlock(String level) {
        local.execute("BEGIN ISOLATION LEVEL " + level + "; SET LOCAL job.step = 'first'");
        String auditId = local.queryValue("INSERT INTO audit (note) VALUES ('started') RETURNING id");
        local.copyRows("accounts", streamAccounts(10, 40, 10_000, () -> {}));
        assertThat(local.queryValue("SELECT count(*) FROM items")).isEqualTo("900");
        local.execute("UPDATE items SET code = current_setting('job.step'), total = total + 1");
        local.execute("SET LOCAL job.step = 'second'; SAVEPOINT s; RELEASE s");
        remote.execute("UPDATE items SET total = 50 WHERE id = 1");
        local.execute("UPDATE audit SET note = 'finished' WHERE id = " + auditId);
        remote.execute("UPDATE items SET total = 60 WHERE id = 2");
        local.execute("COMMIT");
        assertThat(remote.query("TABLE audit")).containsExactly(auditId + "|finished");
        assertThat(remote.query("SELECT code, sum(total) FROM items GROUP BY code"))
                .containsExactly("first|1010");
        assertThat(remote.queryValue("SELECT count(*) FROM accounts")).isEqualTo("400002");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UPDATE items SET stamp = 1 WHERE total = 0                          | the result "UPDATE 900" on table "items"
            UPDATE items SET stamp = 1 RETURNING total                          | the result "UPDATE 900" on table "items"
            SELECT sum(total) FROM items; UPDATE items SET stamp = 1            | a query on "items"
            TABLE items; UPDATE items SET stamp = 1                             | a query on "items"
            UPDATE items SET stamp = 1 WHERE id = 1                             | by key
            DELETE FROM items WHERE code = 'c1'                                 | by key
            UPDATE items SET stamp = 1 WHERE id = 1; UPDATE items SET stamp = 2 | by key
            SAVEPOINT s; TABLE items; ROLLBACK TO s; UPDATE items SET stamp = 1 | savepoint
            """)
    void namesCauseOfConflict(String sql, String expectedHint) {
        local.execute("BEGIN;" + sql);
        remote.execute("UPDATE items SET total = 50 WHERE id = 1");
        assertThat(local.expectError("COMMIT", "40001").getHint()).contains(expectedHint);
        assertThat(local.queryValue("SELECT count(*), sum(total), sum(stamp) FROM items"))
                .isEqualTo("900|50|0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"on", "off"})
    void ignoresFailingScalarThatNoRowNeeds(String localExecutor) {
        local.execute("SET enable_local_executor = " + localExecutor);
        assertThat(local.execute(
                                "UPDATE items SET total = CASE WHEN id < 0 THEN 1 / (SELECT max(stamp) FROM items) END")
                        .tag())
                .isEqualTo("UPDATE 900");
    }

    @Test
    void reportsErrorOnNewerSnapshotAsConflictOfBlock() {
        local.execute("BEGIN; UPDATE items SET stamp = 100 / (50 - total)");
        remote.execute("UPDATE items SET total = 50 WHERE id = 1");
        assertThat(local.expectError("COMMIT", "40001")).hasMessageContaining("division by zero");
    }
}
