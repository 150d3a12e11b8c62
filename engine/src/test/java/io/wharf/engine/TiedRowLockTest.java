package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TiedRowLockTest extends EngineTestBase {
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

    private void createSmallTable() {
        local.execute("""
                CREATE TABLE jobs (id int PRIMARY KEY, priority int, code text);
                INSERT INTO jobs SELECT i, i % 4, CASE WHEN i = 19 THEN 'n/a' ELSE i::text END FROM generate_series(1, 20) i;
                CREATE VIEW typed AS SELECT priority, code::int AS number, id FROM jobs""");
    }
}
