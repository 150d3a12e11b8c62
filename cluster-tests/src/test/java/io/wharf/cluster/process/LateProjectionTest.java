package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The view {@code ratios} fails on its last row, which each query removes after it has produced many others. */
class LateProjectionTest {
    private static final int ODD_ROW_COUNT = 2_500_000;
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory, "ingest");
        cluster.executeSql("ingest-0", """
                CREATE VIEW ratios AS SELECT n % 2 AS parity, 1 / (5000000 - n) AS ratio FROM generate_series(1, 5000000) n;
                CREATE VIEW odd(parity) AS VALUES (1), (-1)""");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT ratio FROM ratios JOIN odd USING (parity)",
                "SELECT ratio FROM ratios WHERE parity IN (SELECT parity FROM odd) LIMIT 3000000",
                "SELECT ratio FROM (SELECT * FROM ratios UNION ALL SELECT 0, 0) u JOIN odd USING (parity)"
            })
    void ignoresErrorOfRemovedRowAfterOtherRows(String query) throws SQLException {
        assertThat(countCopiedRows(query)).isEqualTo(ODD_ROW_COUNT);
    }

    @Test
    @KnownIssue(failurePattern = "division by zero")
    void ignoresErrorOfRemovedRowInAggregateAfterOtherRows() throws SQLException {
        assertThat(countCopiedRows("""
                SELECT parity FROM ratios WHERE parity = 1
                UNION ALL SELECT max(ratio) FROM ratios JOIN odd USING (parity)""")).isEqualTo(ODD_ROW_COUNT + 1);
    }

    private static int countCopiedRows(String query) throws SQLException {
        try (Connection connection = cluster.openConnection("ingest-0");
                Statement statement = connection.createStatement()) {
            statement.execute("SET enable_local_executor = off");
            return statement.executeUpdate("CREATE TEMP TABLE copied AS " + query);
        }
    }
}
