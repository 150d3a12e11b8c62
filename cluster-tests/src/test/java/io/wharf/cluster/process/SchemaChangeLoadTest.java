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
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** DDL on one node, while a second inserts and a third runs prepared queries. No statement of theirs may fail. */
class SchemaChangeLoadTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int LOADED_ROW_COUNT = 50_000;
    private static final int STATEMENTS_PER_CHANGE = 20;
    private static final String SWAP_RATES =
            "BEGIN; ALTER TABLE rates RENAME TO swapped; ALTER TABLE next_rates RENAME TO rates;"
                    + " ALTER TABLE swapped RENAME TO next_rates; COMMIT";
    private static final List<String> CHANGES = List.of(
            "ALTER TABLE events ADD COLUMN region text DEFAULT 'north'",
            SWAP_RATES,
            "ALTER TABLE events RENAME COLUMN note TO remark",
            "ALTER TABLE events ADD PRIMARY KEY (id)",
            SWAP_RATES,
            "ALTER TABLE events DROP COLUMN remark",
            "ALTER TABLE labels RENAME TO tags",
            SWAP_RATES);

    private final AtomicLong insertCount = new AtomicLong();
    private final AtomicLong queryCount = new AtomicLong();
    private volatile boolean stopped;

    @Test
    void keepsWritesAndQueriesCorrectDuringEachChange(@TempDir Path directory) throws Exception {

        try (TestCluster cluster = TestCluster.start(directory, "ingest", "etl", "dashboards");
                ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.runPsql("etl-0", """
                    CREATE TABLE events (id bigint, amount bigint, note text);
                    INSERT INTO events SELECT id, 1, 'loaded' FROM generate_series(1, %d) id;
                    CREATE TABLE rates AS SELECT 2 AS rate;
                    CREATE TABLE next_rates AS SELECT 3 AS rate;
                    CREATE TABLE labels AS SELECT 'all' AS label;
                    CREATE VIEW label_view AS SELECT label FROM labels;
                    """.formatted(LOADED_ROW_COUNT));
            List<Future<?>> loads =
                    List.of(clients.submit(() -> insertEvents(cluster)), clients.submit(() -> queryEvents(cluster)));
            try {
                for (String change : CHANGES) {
                    awaitProgress(loads);
                    cluster.executeSql("etl-0", change);
                }
                awaitProgress(loads);
            } finally {
                stopped = true;
            }
            for (Future<?> load : loads) {
                load.get();
            }

            assertThat(
                            cluster.runPsql(
                                    "dashboards-0",
                                    "SELECT region, count(DISTINCT id), sum(amount), min(rate) FROM events, rates, tags GROUP BY 1"))
                    .isEqualTo("north|%1$d|%1$d|3\n".formatted(LOADED_ROW_COUNT + insertCount.get()));
        }
    }

    private void awaitProgress(List<Future<?>> loads) {
        long expectedInsertCount = insertCount.get() + STATEMENTS_PER_CHANGE;
        long expectedQueryCount = queryCount.get() + STATEMENTS_PER_CHANGE;
        await("inserts and queries")
                .atMost(TIMEOUT)
                .until(() -> loads.stream().anyMatch(Future::isDone)
                        || (insertCount.get() >= expectedInsertCount && queryCount.get() >= expectedQueryCount));
    }

    private long insertEvents(TestCluster cluster) throws SQLException {
        try (Connection connection = cluster.openConnection("ingest-0");
                PreparedStatement insert =
                        connection.prepareStatement("INSERT INTO events (id, amount) VALUES (?, 1)")) {
            while (!stopped) {
                insert.setLong(1, LOADED_ROW_COUNT + insertCount.get() + 1);
                insert.executeUpdate();
                insertCount.incrementAndGet();
            }
        }
        return insertCount.get();
    }

    /** Ids are inserted in order, so each snapshot has exactly those up to its greatest. */
    private long queryEvents(TestCluster cluster) throws SQLException {
        try (Connection connection = cluster.openConnection("dashboards-0");
                PreparedStatement query = connection.prepareStatement("""
                        SELECT max(id), sum(amount), (SELECT rate FROM rates) * (SELECT rate FROM next_rates), (SELECT label FROM label_view)
                        FROM events""")) {
            for (long previousId = LOADED_ROW_COUNT; !stopped; queryCount.incrementAndGet()) {
                try (ResultSet row = query.executeQuery()) {
                    assertThat(row.next()).isTrue();
                    assertThat(row.getLong(1))
                            .isGreaterThanOrEqualTo(previousId)
                            .isEqualTo(row.getLong(2));
                    assertThat(row.getInt(3)).as("product of the swapped rates").isEqualTo(6);
                    assertThat(row.getString(4)).isEqualTo("all");
                    previousId = row.getLong(1);
                }
            }
        }
        return queryCount.get();
    }
}
