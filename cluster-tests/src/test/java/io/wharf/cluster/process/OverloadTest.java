package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Far more always-busy clients than a node with one core can answer within 200 ms. */
class OverloadTest {
    private static final String NODE = "ingest-0";
    private static final int CLIENT_COUNT = 500;
    private static final int EXPECTED_REFUSAL_COUNT = 1000;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private static final String CONFIGURATION = """
            [local]
            pin_cores = false
            group_defaults = { nodes = 0, heap_mb = 1536, java_options = ["-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=1"] }
            groups.ingest.nodes = 1
            """;

    private final AtomicInteger refusalCount = new AtomicInteger();

    @Test
    void refusesWholeTransactionsWithAHintAndRecovers(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.startFromFile(
                        directory, Files.writeString(directory.resolve("test.toml"), CONFIGURATION));
                Connection connection = cluster.openConnection(NODE);
                Statement statement = connection.createStatement();
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            statement.execute("CREATE TABLE entries (amount integer, digest text)");
            List<Callable<Integer>> clients = new ArrayList<>();
            for (int index = 0; index < CLIENT_COUNT; index++) {
                Connection client = cluster.openConnection(NODE);
                clients.add(() -> sendTransactions(client));
            }
            int commitCount = 0;
            for (Future<Integer> client : threads.invokeAll(clients)) {
                commitCount += client.get();
            }
            assertThat(refusalCount).hasValueGreaterThanOrEqualTo(EXPECTED_REFUSAL_COUNT);
            try (ResultSet rows = statement.executeQuery("SELECT count(*), sum(amount) FROM entries")) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getInt(1)).isPositive().isEqualTo(2 * commitCount);
                assertThat(rows.getInt(2)).isZero();
            }
        }
    }

    /** Returns the number of commits. */
    private int sendTransactions(Connection client) throws SQLException {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        int commitCount = 0;
        try (client;
                PreparedStatement insert =
                        client.prepareStatement("INSERT INTO entries VALUES (?, md5(repeat(?, 100000)))")) {
            client.setAutoCommit(false);
            insert.setString(2, "text");
            while (refusalCount.get() < EXPECTED_REFUSAL_COUNT && System.nanoTime() - deadlineNanos < 0) {
                try {
                    for (int amount : List.of(1, -1)) {
                        insert.setInt(1, amount);
                        insert.execute();
                    }
                    client.commit();
                    commitCount++;
                } catch (SQLException refusal) {
                    assertThat(refusal.getMessage()).contains("retry_after_ms=");
                    assertThat(refusal.getSQLState()).isEqualTo("53000");
                    refusalCount.incrementAndGet();
                    client.rollback();
                }
            }
        }
        return commitCount;
    }
}
