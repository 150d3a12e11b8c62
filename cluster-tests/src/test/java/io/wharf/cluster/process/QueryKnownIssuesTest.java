package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Properties;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Valid queries that get an error, or the wrong one, from the general executor. */
class QueryKnownIssuesTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.start(directory, "ingest");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    @KnownIssue(failurePattern = "division by zero")
    void coalesceGuardsCorrelatedSubquery() throws SQLException {
        assertThat(queryValue("""
                SELECT sum(coalesce(known, (SELECT max(i / divisor) FROM generate_series(1, 3) i)))
                FROM (VALUES (5, 0), (NULL, 1)) v(known, divisor)""")).isEqualTo("8");
    }

    @Test
    @KnownIssue(failurePattern = "memory")
    void generatesNumericSeriesUpToItsLimit() throws SQLException {
        assertThat(queryValue("SELECT count(*) FROM generate_series(1::numeric, 10000000)"))
                .isEqualTo("10000000");
    }

    @Test
    @KnownIssue(failurePattern = "statement timeout")
    void existsStopsAtFirstMatchOfFrequentKey() throws SQLException {
        assertThat(queryValue("""
                WITH t AS (SELECT i AS id, i % 10 AS k FROM generate_series(1, 1000000) i)
                SELECT count(*) FROM t a WHERE EXISTS (SELECT FROM t b WHERE b.k = a.k AND b.id <> a.id)""", Duration.ofSeconds(10))).isEqualTo("1000000");
    }

    /** A function gets 2,048 rows at once, however wide they are. */
    @Test
    @KnownIssue(failurePattern = "memory")
    void appliesFunctionToWideValues() throws SQLException {
        assertThat(
                        queryValue(
                                "SELECT sum(length(format('%s:', repeat(md5(i::text), 8000)))) FROM generate_series(1, 2048) i"))
                .isEqualTo("524290048");
    }

    @Test
    @KnownIssue(failurePattern = "42601")
    void refusesUnsupportedSyntaxAsUnsupported() {
        SQLException error = catchThrowableOfType(SQLException.class, () -> queryValue("SELECT COLLATION FOR ('a')"));
        assertThat(error.getSQLState()).isEqualTo("0A000");
    }

    private static String queryValue(String sql) throws SQLException {
        return queryValue(sql, Duration.ofMinutes(2));
    }

    private static String queryValue(String sql, Duration timeout) throws SQLException {
        try (Connection connection = cluster.openConnection("ingest-0", "wharf", new Properties());
                Statement statement = connection.createStatement()) {
            statement.execute("SET enable_local_executor = off; SET statement_timeout = " + timeout.toMillis());
            try (ResultSet rows = statement.executeQuery(sql)) {
                assertThat(rows.next()).isTrue();
                return rows.getString(1);
            }
        }
    }
}
