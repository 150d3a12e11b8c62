package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The view {@code ratios} fails on its last row. Each branch of the view {@code history} fails on the row with id 0. */
class LateProjectionTest {
    private static final int ODD_ROW_COUNT = 2_500_000;
    private static final int BRANCH_COUNT = 60;
    private static final int CAST_COUNT = 24;
    private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(20);

    /** Makes a result larger than DuckDB's streaming buffer, so that the first batch precedes the error. */
    private static final String WIDE_COLUMNS = joinFormatted("n::bigint + %1$d AS n%1$d", 12, ", ");

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory, "ingest");
        cluster.executeSql("ingest-0", """
                CREATE VIEW ratios AS SELECT n, n % 2 AS parity, 1 / (5000000 - n) AS ratio FROM generate_series(1, 5000000) n;
                CREATE VIEW odd(parity) AS VALUES (1), (-1)""");
        String branch = "SELECT id, " + joinFormatted("c%d::int", CAST_COUNT, ", ") + " FROM staged WHERE month = %d";
        cluster.executeSql("ingest-0", """
                CREATE TABLE staged AS SELECT id, month, %s FROM (VALUES (0, 'none'), (1, '7')) v(id, content), generate_series(1, %d) month;
                CREATE VIEW history AS %s""".formatted(
                        joinFormatted("content AS c%d", CAST_COUNT, ", "),
                        BRANCH_COUNT,
                        joinFormatted(branch, BRANCH_COUNT, " UNION ALL ")));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT ratio, %s FROM ratios JOIN odd USING (parity)",
                "SELECT ratio, %s FROM ratios WHERE parity IN (SELECT parity FROM odd) LIMIT 3000000",
                "SELECT ratio, %s FROM (SELECT * FROM ratios UNION ALL SELECT 0, 0, 0) u JOIN odd USING (parity)"
            })
    void ignoresErrorOfRemovedRowAfterOtherRows(String query) throws SQLException {
        assertThat(countCopiedRows(query.formatted(WIDE_COLUMNS))).isEqualTo(ODD_ROW_COUNT);
    }

    @Test
    void ignoresErrorOfRemovedRowInAggregateAfterOtherRows() throws SQLException {
        assertThat(countCopiedRows("""
                SELECT parity, %s FROM ratios WHERE parity = 1
                UNION ALL SELECT max(ratio), %s FROM ratios JOIN odd USING (parity)""".formatted(WIDE_COLUMNS, WIDE_COLUMNS.replace("n::", "max(n)::"))))
                .isEqualTo(ODD_ROW_COUNT + 1);
    }

    @Test
    void computesColumnOfSmallInputBeforeLargeJoin() throws SQLException {
        cluster.executeSql("ingest-0", """
                CREATE TABLE depots AS SELECT id, (SELECT jsonb_object_agg('k' || n, n + id)::text FROM generate_series(1, 2000) n) AS document
                FROM generate_series(0, 19) id""");
        assertThat(countCopiedRows("""
                SELECT n, zone FROM generate_series(1, 1000000) n
                JOIN (SELECT id, (document::jsonb ->> 'k7')::int AS zone FROM depots) z ON id = n % 20""", SHORT_TIMEOUT)).isEqualTo(1_000_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM history WHERE id < 5", "SELECT * FROM history JOIN odd ON parity = id + 1"})
    void reportsDataExceptionInUnionOfManyBranches(String query) {
        assertThatThrownBy(() -> countCopiedRows(query, SHORT_TIMEOUT))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("22P02"));
    }

    @Test
    void ignoresErrorOfRemovedRowInUnionOfManyBranches() throws SQLException {
        assertThat(countCopiedRows("SELECT * FROM history JOIN odd ON parity = id % 2"))
                .isEqualTo(BRANCH_COUNT);
    }

    /** Formats {@code template} with each number from 1 to {@code count}. */
    private static String joinFormatted(String template, int count, String separator) {
        return IntStream.rangeClosed(1, count).mapToObj(template::formatted).collect(Collectors.joining(separator));
    }

    private static int countCopiedRows(String query) throws SQLException {
        return countCopiedRows(query, Duration.ofMinutes(2));
    }

    private static int countCopiedRows(String query, Duration timeout) throws SQLException {
        try (Connection connection = cluster.openConnection("ingest-0");
                Statement statement = connection.createStatement()) {
            statement.execute("SET enable_local_executor = off; SET statement_timeout = " + timeout.toMillis());
            return statement.executeUpdate("CREATE TEMP TABLE copied AS " + query);
        }
    }
}
