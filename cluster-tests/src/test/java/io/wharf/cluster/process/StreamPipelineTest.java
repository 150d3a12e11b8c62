package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Competing JDBC consumers of a stream on real processes, while its table is written and compacted, and nodes are killed. */
class StreamPipelineTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int ROW_COUNT = 30_000;

    /** It has no key, so only the position of the stream prevents a second copy of a change. */
    private static final String CONSUME =
            "INSERT INTO ledger SELECT id, amount, CASE metadata$action WHEN 'INSERT' THEN 1 ELSE -1 END FROM s";

    private static final String COUNT_DIFFERENCES = """
            SELECT count(*) FROM (
                SELECT 1 FROM (SELECT * FROM ledger UNION ALL SELECT id, amount, -1 FROM source) entries GROUP BY id, amount HAVING sum(sign) <> 0) differences""";

    private final AtomicInteger consumptionCount = new AtomicInteger();

    @Test
    void processesEachChangeOnce(@TempDir Path directory) throws Exception {
        try (TestCluster cluster =
                        TestCluster.startConfigured(directory, "[compute]\nretention_seconds = 0\n", "ingest", "etl");
                ExecutorService clients = Executors.newCachedThreadPool()) {
            cluster.runPsql("etl-0", """
                    CREATE TABLE source (id bigint PRIMARY KEY, amount bigint);
                    INSERT INTO source SELECT id, 0 FROM generate_series(1, %d) id;
                    CREATE TABLE ledger (id bigint, amount bigint, sign int);
                    CREATE STREAM s ON TABLE source SHOW_INITIAL_ROWS = TRUE;
                    CREATE STREAM idle ON TABLE source;
                    """.formatted(ROW_COUNT));
            Random random = new Random(1);
            List<RepeatedOperation> operations = List.of(
                    new RepeatedOperation(cluster, "etl-0", connection -> changeRows(connection, random)),
                    new RepeatedOperation(cluster, "etl-0", this::consumeChanges),
                    new RepeatedOperation(cluster, "ingest-0", this::consumeChanges));
            List<Future<?>> futures =
                    operations.stream().<Future<?>>map(clients::submit).toList();
            try {
                for (String nodeId : List.of("ingest-0", "etl-0")) {
                    waitForConsumptions();
                    cluster.executeSql(nodeId, "VACUUM FULL source");
                    cluster.killNode(nodeId);
                    cluster.startNode(nodeId);
                }
                waitForConsumptions();
            } finally {
                operations.forEach(RepeatedOperation::stopOperations);
            }
            for (Future<?> future : futures) {
                future.get();
            }

            cluster.runPsql("etl-0", CONSUME);
            assertThat(cluster.queryLong("etl-0", COUNT_DIFFERENCES)).isZero();
            assertThat(cluster.runPsql(
                            "etl-0",
                            "SELECT sum(CASE metadata$action WHEN 'INSERT' THEN amount + 1 ELSE -1 END) + %d FROM idle"
                                    .formatted(ROW_COUNT)))
                    .isEqualTo(cluster.runPsql("etl-0", "SELECT sum(amount + 1) FROM source"));
            cluster.runWharf("verify");
            assertDumpIsRestored(cluster);
        }
    }

    private static void assertDumpIsRestored(TestCluster cluster) {
        String dump = cluster.runClient("etl-0", "", "pg_dump", "--schema-only", "--clean")
                .getCheckedOutput();
        cluster.runPsql("etl-0", dump);
        assertThat(cluster.runClient("etl-0", "SELECT * FROM s", "psql").errors())
                .contains("has no position");
        assertThat(cluster.runPsql(
                        "etl-0",
                        "SELECT count(*) FROM wharf_streams WHERE table_name = 'source' AND retention = '14 days'"))
                .isEqualToIgnoringWhitespace("2");
    }

    private void waitForConsumptions() {
        int minCount = consumptionCount.get() + 15;
        await("consumptions").atMost(TIMEOUT).until(() -> consumptionCount.get() >= minCount);
    }

    private static void changeRows(Connection connection, Random random) throws SQLException {
        int firstId = random.nextInt(2 * ROW_COUNT);
        try (PreparedStatement statement = connection.prepareStatement(
                random.nextInt(4) == 0
                        ? "DELETE FROM source WHERE id BETWEEN ? AND ?"
                        : "INSERT INTO source SELECT id, 1 FROM generate_series(?, ?) id ON CONFLICT (id) DO UPDATE SET amount = source.amount + 1")) {
            statement.setInt(1, firstId);
            statement.setInt(2, firstId + random.nextInt(random.nextInt(20) == 0 ? 10_000 : 200));
            statement.executeUpdate();
        }
    }

    private void consumeChanges(Connection connection) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(CONSUME)) {
            consumptionCount.addAndGet(Integer.signum(statement.executeUpdate()));
        }
    }
}
