package io.wharf.cluster.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.harness.PostgresServer;
import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests the verdicts of {@link SuiteRunner}. A second PostgreSQL session replaces Wharf, and returns injected results. */
class SessionPairTest {
    private static PostgresServer postgres;

    @BeforeAll
    static void startServer() throws IOException {
        postgres = PostgresServer.start(
                Path.of(Programs.getPostgresProgram("postgres")).getParent(), Map.of("fsync", "off", "jit", "off"));
    }

    @AfterAll
    static void stopServer() throws IOException {
        postgres.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SAME        | SELECT id FROM t ORDER BY id                    | (1), (2), (3), (4)
            OTHER_ORDER | SELECT id FROM t ORDER BY id                    | (1), (3), (2), (4)
            TIED_ROWS   | SELECT id FROM t ORDER BY k                     | (1), (3), (2), (4)
            OTHER_ORDER | SELECT id FROM t ORDER BY k                     | (2), (1), (3), (4)
            OTHER_ROWS  | SELECT id FROM t ORDER BY k                     | (1), (2), (2), (4)
            OTHER_ROWS  | SELECT id FROM t                                | (1), (2), (3), (5)
            OTHER_ROWS  | SELECT id FROM t                                | (1), (2), (3)
            TIED_ROWS   | SELECT id FROM t ORDER BY k LIMIT 2             | (1), (3)
            OTHER_ROWS  | SELECT id FROM t ORDER BY k LIMIT 2             | (1), (4)
            TIED_ROWS   | SELECT id FROM t ORDER BY k OFFSET 1 + 1        | (2), (4)
            OTHER_ROWS  | SELECT id FROM t ORDER BY k OFFSET 1 + 1        | (2), (3)
            TIED_ROWS   | SELECT id FROM t LIMIT 2                        | (4), (2)
            OTHER_ROWS  | SELECT id FROM t LIMIT 2                        | (4), (4)
            OTHER_ROWS  | SELECT id FROM t LIMIT 2                        | (4)
            UNSPECIFIED | SELECT max(id) AS id FROM (TABLE t LIMIT 2)     | (3)
            OTHER_ROWS  | SELECT max(id) AS id FROM (TABLE t LIMIT 4)     | (3)
            UNSPECIFIED | SELECT id, lag(id) OVER (ORDER BY k) k FROM t   | (1, NULL), (3, 1), (2, 3), (4, 2)
            OTHER_ROWS  | SELECT id, lag(id) OVER (ORDER BY k) k FROM t   | (1, NULL), (3, 1), (2, 3), (5, 2)
            OTHER_ROWS  | SELECT id, lag(id) OVER (ORDER BY k) k FROM t   | (1, NULL), (3, 1), (2, 3)
            UNSPECIFIED | SELECT id, lag(id) OVER () k FROM t ORDER BY 1  | (1, 2), (2, 3), (3, 4), (4, NULL)
            OTHER_ROWS  | SELECT id, lag(id) OVER () k FROM t ORDER BY 1  | (2, 3), (1, 2), (3, 4), (4, NULL)
            UNSPECIFIED | SELECT sum(id / 10::float8) id FROM t WHERE id < 4 | (0.6::float8)
            OTHER_ROWS  | SELECT sum(id / 10::float8) id FROM t WHERE id < 4 | (0.6001::float8)
            UNSPECIFIED | SELECT id, random() AS k FROM t WHERE k = 0     | (1, 0.5::float8)
            OTHER_ROWS  | SELECT id, random(5, 9) AS k FROM t WHERE k = 0 | (2, 5)
            OTHER_ROWS  | SELECT id FROM t WHERE random() < 2             | (1), (2), (3)
            ACCEPTED    | SELECT 1 / k AS id FROM t                       | (1)
            PLAN_DEPENDENT_ERROR | SELECT id FROM (SELECT a.* FROM t a JOIN t b ON a.id = b.id + 3) WHERE 2 / k = 1 | (4)
            ACCEPTED             | SELECT id FROM (SELECT a.* FROM t a JOIN t b ON a.id = b.id + 3) WHERE 2 / k = 1 | (3)
            """)
    void acceptsOnlyValidResults(Verdict expectedVerdict, String sql, String actualRows) throws Exception {
        String actualSql = "SELECT * FROM (VALUES %s) v (%s) ORDER BY row_number() OVER ()"
                .formatted(actualRows, sql.startsWith("SELECT id,") ? "id, k" : "id");
        try (SessionPair sessions = openSessions()) {
            Step step = new Step(
                    sql,
                    connection -> Probes.runStatement(
                            connection,
                            !connection.equals(sessions.wharf())
                                    ? sql
                                    : new QueryText(sql).isOrdered() ? actualSql : "(" + actualSql + ")"));
            assertThat(sessions.compareStep(step).verdict()).isEqualTo(expectedVerdict);
            assertThat(sessions.compareStatement("BEGIN")).isEqualTo(Verdict.SAME);
            assertThat(sessions.compareStep(step).verdict())
                    .as("in a transaction block")
                    .isEqualTo(expectedVerdict);
            assertThat(sessions.compareStatement("DELETE FROM t RETURNING ctid, id"))
                    .isEqualTo(Verdict.SAME);
        }
    }

    @Test
    void rollsBackWritesOfRandomValues() throws Exception {
        try (SessionPair sessions = openSessions()) {
            assertThat(sessions.compareStatement("UPDATE t SET k = random() * 1e9"))
                    .isEqualTo(Verdict.SAME);
            assertThat(sessions.compareStatement("TABLE t")).isEqualTo(Verdict.SAME);
        }
    }

    private static SessionPair openSessions() throws SQLException {
        SessionPair sessions = new SessionPair(postgres.connect("postgres"), postgres.connect("postgres"));
        for (Connection connection : List.of(sessions.postgres(), sessions.wharf())) {
            TestCluster.executeSql(connection, "CREATE TEMP TABLE t (id, k) AS VALUES (1, 0), (2, 1), (3, 1), (4, 2)");
        }
        return sessions;
    }
}
