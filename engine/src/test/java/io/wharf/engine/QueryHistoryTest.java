package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class QueryHistoryTest extends AccessTestBase {
    private static final String HISTORY = " FROM wharf_query_history WHERE datname = current_database() AND ";

    @Test
    void addsUpRepetitionsOnAllNodesWithoutTheirConstants() {
        for (int index = 0; index < 20; index++) {
            (index % 2 == 0 ? local : remote)
                    .execute("/* %1$d */ SELECT id FROM accounts WHERE id IN (1, 2%2$s) AND balance > %1$d"
                            .formatted(index, ", 3".repeat(index)));
        }
        // A read stores the entries of its own node.
        remote.execute("TABLE wharf_query_history");
        assertThat(
                        local.query(
                                "SELECT concat_ws('|', query, calls, rows) FROM pg_stat_statements WHERE query LIKE '%balance >%'"))
                .containsExactly("SELECT id FROM accounts WHERE id IN (?) AND balance > ?|20|40");
        assertThat(local.queryValue(
                        "SELECT count(DISTINCT group_name)" + HISTORY + "query LIKE '%balance >%' AND total_ms > 0"))
                .isEqualTo("2");
        assertThat(local.queryValue("SELECT n_live_tup FROM pg_stat_user_tables"))
                .isEqualTo("2");
    }

    @Test
    void recordsEachDefinitionWithoutPasswordsAndShowsOnlyOwnEntries() {
        first.execute("ALTER ROLE CURRENT_USER PASSWORD $q$hunter2$q$");
        first.expectError("ALTER ROLE admin PASSWORD E'hunter2' /* hunter2 */ LOGIN", "42501");
        first.expectError("DROP TABLE accounts", "42501");
        first.expectError("DROP TABLE missing", "42P01");
        first.expectError("SELECT 1 / 0", "22012");
        first.execute("SELECT '" + "hunter2".repeat(1000) + "'");
        assertThat(first.query("SELECT concat_ws('|', kind, error_code, query)" + HISTORY
                        + "query NOT LIKE 'SET%' ORDER BY first_start"))
                .containsExactly(
                        "definition|ALTER ROLE CURRENT_USER PASSWORD ?",
                        "definition|42501|ALTER ROLE admin PASSWORD ? LOGIN",
                        "definition|42501|DROP TABLE accounts",
                        "definition|42P01|DROP TABLE missing",
                        "statement|22012|SELECT ? / ?",
                        "statement|SELECT ?");
        assertThat(second.query("SELECT query" + HISTORY + "usename <> current_user"))
                .isEmpty();
        assertThat(local.query("SELECT query" + HISTORY + "error_code = '22012'"))
                .hasSize(1);
    }

    @Test
    void deletesOnlyExpiredSegments() {
        String sql = "SELECT query" + HISTORY + "query LIKE 'CREATE TABLE%'";
        assertThat(local.query(sql)).hasSize(1);
        cluster.getEngine(1).getQueryHistory().deleteSegments(Instant.now());
        assertThat(remote.query(sql)).hasSize(1);
        cluster.getEngine(1).getQueryHistory().deleteSegments(Instant.now().plus(Duration.ofHours(2)));
        assertThat(remote.query(sql)).isEmpty();
    }
}
