package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TiedRowLockTest extends EngineTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM jobs WHERE id > 104000 ORDER BY priority DESC LIMIT 1",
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
}
