package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.engine.admission.WriteLimits;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowLockTest extends EngineTestBase {
    private static final String TIED_CONDITION = "id IN (SELECT id FROM typed ORDER BY priority LIMIT 5)";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM jobs WHERE id > 104000 ORDER BY priority DESC LIMIT 1",
                "SELECT nth_value(id, 7) OVER (ORDER BY priority DESC) FROM jobs WHERE id > 140000",
                "SELECT DISTINCT id FROM jobs WHERE id > 104000 LIMIT 1",
                "SELECT any_value(id) FROM (SELECT DISTINCT id FROM jobs WHERE id > 140000) j",
                "SELECT (array_agg(id ORDER BY priority))[7] FROM jobs WHERE id > 140000",
                "SELECT first_value(id) OVER w + 0 * rank() OVER w FROM jobs WHERE id > 140000 WINDOW w AS (ORDER BY priority DESC)",
                "WITH j AS MATERIALIZED (SELECT DISTINCT id FROM jobs WHERE id > 140000) SELECT id FROM j LIMIT 1",
                "SELECT (array_agg(id))[7] FROM (SELECT DISTINCT id FROM jobs WHERE id > 140000) j",
                "SELECT id FROM (SELECT id, row_number() OVER () AS n FROM jobs WHERE id > 140000 GROUP BY id) j WHERE n = 7",
                "SELECT DISTINCT ON (id / 1000000) id FROM jobs WHERE id > 104000 ORDER BY id / 1000000, priority DESC",
                "SELECT id FROM (SELECT id, row_number() OVER (ORDER BY priority DESC) AS n FROM jobs WHERE id > 140000) j WHERE n = 7"
            })
    void locksReturnedRowOfTiedSubquery(String subquery) {
        local.execute("""
                CREATE TABLE jobs (id int PRIMARY KEY, priority int, attempt_count int, payload jsonb);
                INSERT INTO jobs SELECT i, i % 5, 0 FROM generate_series(0, 149999) i""");
        for (int run = 0; run < 3; run++) {
            local.execute("BEGIN");
            String id = local.queryValue("SELECT id || ' ' || attempt_count FROM jobs WHERE id IN (%s) FOR UPDATE"
                            .formatted(subquery))
                    .split(" ", 2)[0];
            remote.execute("UPDATE jobs SET attempt_count = attempt_count + 1 WHERE id = " + id);
            assertThatThrownBy(() -> local.execute("COMMIT"))
                    .isInstanceOfSatisfying(
                            WharfException.class,
                            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"on", "off"})
    void returnsResultOfPlainQuery(String localExecutorSetting) {
        createSmallTable();
        local.execute("SET enable_local_executor = " + localExecutorSetting);
        for (String query : List.of(
                "SELECT id FROM jobs WHERE id IN (SELECT priority FROM jobs GROUP BY 1 HAVING string_agg(code, ',') LIKE '%1%') ORDER BY id",
                "SELECT id FROM jobs WHERE id = (SELECT id FROM jobs WHERE code = '9' UNION ALL SELECT id FROM jobs WHERE code = '2' LIMIT 1)",
                "SELECT *, id, true FROM jobs j WHERE " + TIED_CONDITION + " ORDER BY code DESC",
                "SELECT code::int FROM jobs WHERE " + TIED_CONDITION + " ORDER BY -id LIMIT 2 OFFSET 1",
                "SELECT code FROM jobs WHERE id IN (8, 4, 12, 5) AND " + TIED_CONDITION + " ORDER BY id DESC",
                "SELECT code, 'jobs'::regclass FROM jobs WHERE id = 4 AND " + TIED_CONDITION,
                "SELECT code FROM jobs WHERE id = 5 AND " + TIED_CONDITION,
                "SELECT FROM jobs WHERE " + TIED_CONDITION,
                "SELECT id, generate_series(1, 2) FROM jobs WHERE " + TIED_CONDITION + " ORDER BY 1, 2",
                "WITH t AS (SELECT id FROM jobs ORDER BY priority LIMIT 5) SELECT id, (SELECT max(id) FROM t) FROM jobs WHERE id IN (TABLE t) ORDER BY code")) {
            assertThat(local.execute(query + " FOR UPDATE")).as(query).isEqualTo(local.execute(query));
        }
        assertThat(local.queryValue("SELECT count(*) FROM jobs WHERE priority = id % 4 AND code IN (id::text, 'n/a')"))
                .isEqualTo("20");
    }

    @Test
    void catchesUpOnlyIfResultRepeats() {
        createSmallTable();
        String query = "BEGIN; SELECT id FROM jobs WHERE " + TIED_CONDITION + " FOR UPDATE";
        local.execute(query);
        remote.execute("UPDATE jobs SET code = 'changed' WHERE id = 4");
        local.execute("COMMIT");
        assertThat(local.queryValue("SELECT code FROM jobs WHERE id = 4")).isEqualTo("changed");
        local.execute(query.replace("FOR UPDATE", "ORDER BY code FOR UPDATE"));
        remote.execute("UPDATE jobs SET code = '0' WHERE id = 4");
        local.expectError("COMMIT", "40001");
        local.execute(query);
        remote.execute("DELETE FROM jobs WHERE id = 4");
        local.expectError("COMMIT", "40001");
    }

    @Test
    void keepsLiteralTimeZoneOfPreparedStatement() {
        createSmallTable();
        local.execute("SET TimeZone = 'UTC'");
        local.execute(
                "PREPARE locking AS SELECT extract(epoch FROM timestamptz '1970-01-01')::int FROM jobs WHERE id = $1 AND "
                        + TIED_CONDITION + " FOR UPDATE");
        local.execute("SET TimeZone = 'Asia/Tokyo'");
        assertThat(local.queryValue("EXECUTE locking (4)")).isEqualTo("0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id || ' ' || attempt_count FROM jobs JOIN (%s) tied USING (id) FOR UPDATE OF jobs",
                "SELECT id || ' ' || attempt_count + generate_series(0, 0) FROM jobs WHERE id IN (%s) FOR UPDATE"
            })
    void locksTiedRowOfJoin(String query) {
        local.execute("""
                CREATE TABLE jobs (id int PRIMARY KEY, priority int, attempt_count int);
                INSERT INTO jobs SELECT i, i % 5, 0 FROM generate_series(0, 149999) i""");
        for (int run = 0; run < 5; run++) {
            local.execute("BEGIN");
            String id = local.queryValue(
                            query.formatted("SELECT id FROM jobs WHERE id > 104000 ORDER BY priority DESC LIMIT 1"))
                    .split(" ", 2)[0];
            remote.execute("UPDATE jobs SET attempt_count = attempt_count + 1 WHERE id = " + id);
            local.expectError("COMMIT", "40001");
        }
    }

    /** Each query returns only ids of locked rows. The rollback disables catch-up, so that a commit fails exactly if the updated row is locked. */
    @ParameterizedTest
    @ValueSource(strings = {"on", "off"})
    void locksExactlyTheReturnedRows(String localExecutorSetting) {
        local.execute("""
                CREATE TABLE jobs (id int PRIMARY KEY, obsolete text, priority int);
                INSERT INTO jobs SELECT i, 'x', i % 5 FROM generate_series(1, 30000) i;
                INSERT INTO jobs SELECT i, 'x', i % 5 FROM generate_series(30001, 60000) i;
                DELETE FROM jobs WHERE id % 7 = 0;
                ALTER TABLE jobs DROP obsolete, ADD revision int DEFAULT 3;
                INSERT INTO jobs VALUES (60001, 1), (70000, 0);
                CREATE TABLE steps (id int, job_id int, revision int DEFAULT 3);
                INSERT INTO steps VALUES (-1, 1), (-2, 1), (-3, 7), (-4, 40000), (-5, 70000), (-6, NULL);
                SET enable_local_executor =\s""" + localExecutorSetting);
        String contentQuery =
                "SELECT count(*), sum(id::bigint * (priority + revision)), (SELECT sum(id * job_id * revision) FROM steps) FROM jobs";
        String expectedContent = local.queryValue(contentQuery);
        for (String query : List.of(
                "SELECT j.id, s.id FROM jobs j JOIN steps s ON j.id = job_id FOR UPDATE",
                "SELECT s.id FROM jobs j, steps s WHERE j.id = job_id ORDER BY priority LIMIT 3 FOR UPDATE OF s",
                "SELECT j.id, s.id FROM steps s LEFT JOIN jobs j ON j.id = job_id FOR UPDATE",
                "SELECT a.id, b.id FROM jobs a JOIN jobs b ON b.id = a.id + 1 WHERE a.id < 3 FOR UPDATE",
                "SELECT id + 0 * generate_series(1, 2) FROM jobs WHERE id % 10000 = 0 ORDER BY id DESC LIMIT 3 FOR UPDATE",
                "SELECT id FROM jobs ORDER BY priority LIMIT 2 OFFSET 1 FOR UPDATE",
                "SELECT id FROM jobs ORDER BY random() LIMIT 2 FOR UPDATE",
                "SELECT a FROM steps s (a) LIMIT 2 FOR UPDATE",
                "SELECT j.id FROM jobs j, LATERAL (SELECT count(*) AS n FROM steps WHERE job_id = j.id) c WHERE n = 1 FOR UPDATE OF j")) {
            for (int probeIndex = 0; probeIndex < 8; probeIndex++) {
                local.execute("BEGIN; SAVEPOINT s; ROLLBACK TO s");
                List<String> ids = local.query(query).stream()
                        .flatMap(row -> Stream.of(row.split("\\|", -1)))
                        .filter(value -> value.matches("-?\\d+"))
                        .toList();
                String id = probeIndex < 3
                        ? ids.get(probeIndex * (ids.size() - 1) / 2)
                        : List.of("2", "40000", "60001", "-2", "-3").get(probeIndex - 3);
                remote.execute("UPDATE %s SET revision = 3 WHERE id = %s"
                        .formatted(id.startsWith("-") ? "steps" : "jobs", id));
                if (ids.contains(id)) {
                    local.expectError("COMMIT", "40001");
                } else {
                    local.execute("COMMIT");
                }
            }
            assertThat(local.queryValue(contentQuery)).as(query).isEqualTo(expectedContent);
        }
    }

    @Override
    WriteLimits getWriteLimits() {
        return new WriteLimits(2, Duration.ofMinutes(1), 32 << 20);
    }

    @Test
    void returnsResultLargerThanWriteBudget() {
        local.execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 50000)");
        List<String> rows = local.query("""
                SELECT lpad(id::text, 1000) FROM jobs WHERE id IN (SELECT id FROM jobs ORDER BY id % 2 LIMIT 50000)
                ORDER BY id FOR UPDATE""");
        assertThat(rows.stream().map(row -> Integer.valueOf(row.strip())).toList())
                .isEqualTo(IntStream.rangeClosed(1, 50000).boxed().toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"PRIMARY KEY", ""})
    void keepsLocksOfLargeResultThroughCatchUp(String constraint) {
        local.execute(
                "CREATE TABLE jobs (id int %s, priority int); INSERT INTO jobs SELECT generate_series(1, 40000), 0"
                        .formatted(constraint));
        for (boolean changesLockedRow : List.of(false, true)) {
            local.execute("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT * FROM jobs WHERE id <= 30000 FOR UPDATE");
            local.execute("UPDATE jobs SET priority = priority + 10 WHERE id % 2 = 0");
            for (int round = 0; round < 2; round++) {
                remote.execute("UPDATE jobs SET priority = priority + 1 WHERE id = 40000");
                assertThat(local.queryValue("SELECT count(*) FROM jobs")).isEqualTo("40000");
            }
            if (changesLockedRow) {
                remote.execute("UPDATE jobs SET priority = priority + 1 WHERE id = 1");
                local.expectError("COMMIT", "40001");
            } else {
                local.execute("COMMIT");
            }
        }
        assertThat(local.queryValue("SELECT count(*), sum(priority) FROM jobs")).isEqualTo("40000|200005");
    }

    @Test
    void locksRowsOfOwnTransaction() {
        local.execute("BEGIN; INSERT INTO accounts VALUES (3, 300); SELECT id FROM accounts FOR UPDATE");
        remote.execute("UPDATE accounts SET balance = 0 WHERE id = 1");
        local.execute("COMMIT");
        assertThat(readAccounts()).containsExactly("1|0", "2|200", "3|300");
    }

    @Test
    void refusesGroupingAndReadOnlyTransaction() {
        local.expectError("SELECT count(*) FROM accounts FOR UPDATE", "0A000");
        local.expectError("SELECT generate_series(1, count(*)) FROM accounts FOR UPDATE", "0A000");
        local.expectError("SELECT rank() OVER () FROM accounts FOR UPDATE", "0A000");
        local.execute("CREATE TEMPORARY TABLE notes AS SELECT 1 AS id");
        local.execute("BEGIN READ ONLY; SELECT id FROM notes FOR UPDATE");
        local.expectError("SELECT id FROM notes JOIN accounts USING (id) FOR UPDATE", "25006");
    }

    private void createSmallTable() {
        local.execute("""
                CREATE TABLE jobs (id int PRIMARY KEY, priority int, code text);
                INSERT INTO jobs SELECT i, i % 4, CASE WHEN i = 19 THEN 'n/a' ELSE i::text END FROM generate_series(1, 20) i;
                CREATE VIEW typed AS SELECT priority, code::int AS number, id FROM jobs""");
    }
}
