package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scheduled views on views on real processes, while their table is written and compacted, and the owner and the refreshing node are killed. */
class ViewPipelineTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int ROW_COUNT = 30_000;
    private static final String SCHEDULE = "WITH (target_lag = '1 second', compute_group = 'etl')";
    private static final String DAILY =
            "SELECT id / 1000 AS day, count(*), sum(amount), avg(amount), max(amount) FROM source GROUP BY 1";
    private static final String ODD = "SELECT id / 1000 AS day, amount FROM source WHERE id % 2 = 1";

    /** Its sum is 0 only if all three inputs have one version. */
    private static final String BALANCE = """
            SELECT day, sum(amount) AS amount FROM (
                SELECT day, -sum AS amount FROM daily UNION ALL TABLE odd
                UNION ALL SELECT id / 1000, amount FROM source WHERE id % 2 = 0) entries GROUP BY day""";

    @Test
    void appliesEachChangeOnce(@TempDir Path directory) throws Exception {
        try (TestCluster cluster =
                        TestCluster.startConfigured(directory, "[compute]\nretention_seconds = 0\n", "ingest", "etl");
                ExecutorService clients = Executors.newSingleThreadExecutor()) {
            cluster.runPsql("ingest-0", """
                    CREATE TABLE source (id bigint PRIMARY KEY, amount numeric);
                    INSERT INTO source SELECT id, 0.5 FROM generate_series(1, %d) id;
                    CREATE MATERIALIZED VIEW daily %s AS %s;
                    CREATE MATERIALIZED VIEW odd %2$s AS %s;
                    CREATE MATERIALIZED VIEW balance %2$s AS %s;
                    """.formatted(ROW_COUNT, SCHEDULE, DAILY, ODD, BALANCE));
            Random random = new Random(1);
            RepeatedOperation writer =
                    new RepeatedOperation(cluster, "etl-0", connection -> changeRows(connection, random));
            Future<?> writes = clients.submit(writer);
            try {
                for (String nodeId : new String[] {"etl-0", "ingest-0"}) {
                    waitForRefreshes(cluster);
                    cluster.executeSql(nodeId, "VACUUM FULL");
                    cluster.killNode(nodeId);
                    cluster.startNode(nodeId);
                }
                waitForRefreshes(cluster);
            } finally {
                writer.stopOperations();
            }
            writes.get();

            await("the last refresh")
                    .atMost(TIMEOUT)
                    .until(() -> cluster.queryLong(
                                    "etl-0", "SELECT count(*) FROM wharf_materialized_views WHERE has_changes")
                            == 0);
            assertThat(cluster.queryLong(
                            "etl-0",
                            "SELECT count(*) FROM wharf_materialized_views WHERE refresh_mode = 'incremental'"))
                    .isEqualTo(3);
            assertEqualRows(cluster, "daily", DAILY);
            assertEqualRows(cluster, "odd", ODD);
            cluster.runWharf("verify");

            cluster.runPsql(
                    "etl-0",
                    cluster.runClient("etl-0", "", "pg_dump", "--clean").getCheckedOutput());
            cluster.runPsql("etl-0", "DELETE FROM source WHERE id % 3 = 0");
            await("a refresh after the restore")
                    .atMost(TIMEOUT)
                    .until(() -> cluster.queryLong(
                                    "etl-0", "SELECT count(*) FROM wharf_materialized_views WHERE NOT has_changes")
                            == 3);
            assertEqualRows(cluster, "daily", DAILY);
        }
    }

    private static void assertEqualRows(TestCluster cluster, String viewName, String query) throws SQLException {
        assertThat(cluster.queryLong(
                        "etl-0",
                        "SELECT count(*) FROM ((TABLE %s EXCEPT ALL %s) UNION ALL (%2$s EXCEPT ALL TABLE %1$s)) differences"
                                .formatted(viewName, query)))
                .as(viewName)
                .isZero();
    }

    private static void waitForRefreshes(TestCluster cluster) throws SQLException {
        String query = "SELECT refresh_count FROM wharf_materialized_views WHERE view_name = 'balance'";
        long minCount = cluster.queryLong("etl-0", query) + 3;
        await("refreshes").atMost(TIMEOUT).until(() -> cluster.queryLong("etl-0", query) >= minCount);
    }

    private static void changeRows(Connection connection, Random random) throws SQLException {
        int firstId = random.nextInt(2 * ROW_COUNT);
        try (PreparedStatement write = connection.prepareStatement(
                        random.nextInt(4) == 0
                                ? "DELETE FROM source WHERE id BETWEEN ? AND ?"
                                : "INSERT INTO source SELECT id, 1 FROM generate_series(?, ?) id ON CONFLICT (id) DO UPDATE SET amount = source.amount + 1");
                PreparedStatement read =
                        connection.prepareStatement("SELECT count(*) FROM balance WHERE amount <> 0")) {
            write.setInt(1, firstId);
            write.setInt(2, firstId + random.nextInt(40));
            write.executeUpdate();
            try (ResultSet mixedDays = read.executeQuery()) {
                mixedDays.next();
                assertThat(mixedDays.getLong(1)).isZero();
            }
        }
    }
}
