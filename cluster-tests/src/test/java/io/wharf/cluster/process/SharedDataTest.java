package io.wharf.cluster.process;

import static io.wharf.cluster.harness.TestCluster.executeSql;
import static io.wharf.cluster.harness.TestCluster.queryLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Several groups of real processes work on the same tables. */
class SharedDataTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.start(directory);
    }

    @AfterAll
    static void killCluster() throws IOException {
        cluster.close();
    }

    @Test
    @KnownIssue(failurePattern = "violates foreign key constraint")
    void notValidKeyExemptsAnEarlierDelete() throws SQLException {
        cluster.executeSql("ingest-0", """
                CREATE TABLE docks (id int PRIMARY KEY); INSERT INTO docks VALUES (1), (2); CREATE TABLE dock_visits AS TABLE docks""");
        cluster.executeSql("ingest-0", """
                BEGIN; DELETE FROM docks WHERE id = 1;
                ALTER TABLE dock_visits ADD FOREIGN KEY (id) REFERENCES docks INITIALLY DEFERRED NOT VALID;
                INSERT INTO dock_visits VALUES (2); COMMIT""");
        assertThat(cluster.queryLong("ingest-0", "SELECT count(*) FROM docks")).isOne();
    }

    @Test
    @KnownIssue(failurePattern = "violates foreign key constraint")
    void notValidKeyExemptsAnEarlierDeleteAfterACatchUp() throws Exception {
        cluster.executeSql("ingest-0", """
                CREATE TABLE ports (id int PRIMARY KEY, is_closed boolean); INSERT INTO ports VALUES (1, false), (2, false), (3, true);
                CREATE TABLE port_visits AS SELECT 1 AS id""");
        runJobWithCatchUp("""
                DELETE FROM ports WHERE is_closed;
                ALTER TABLE port_visits ADD FOREIGN KEY (id) REFERENCES ports INITIALLY DEFERRED NOT VALID;
                INSERT INTO port_visits VALUES (2)""", "UPDATE ports SET is_closed = true WHERE id <> 2");
        assertThat(cluster.queryLong("ingest-0", "SELECT min(id) FROM ports")).isEqualTo(2);
    }

    @Test
    @KnownIssue(failurePattern = "Expecting code to raise a throwable")
    void deferredKeyRefusesToDeleteTheUncommittedParentOfAnOldOrphan() throws SQLException {
        cluster.executeSql("ingest-0", """
                CREATE TABLE berths (id int PRIMARY KEY); CREATE TABLE berth_visits AS SELECT 1 AS id;
                ALTER TABLE berth_visits ADD FOREIGN KEY (id) REFERENCES berths INITIALLY DEFERRED NOT VALID""");
        assertThatThrownBy(() -> cluster.executeSql(
                        "ingest-0", "BEGIN; INSERT INTO berths VALUES (1); DELETE FROM berths; COMMIT"))
                .hasMessageContaining("violates foreign key constraint");
    }

    @Test
    void returningFollowsASortKeyThatACatchUpChanges() throws Exception {
        cluster.executeSql("ingest-0", """
                CREATE TABLE new_scores (id int PRIMARY KEY, score int); INSERT INTO new_scores VALUES (1, 10), (2, 20), (3, 30);
                CREATE TABLE scores (id int PRIMARY KEY, score int); INSERT INTO scores VALUES (3, 0)""");
        List<String> scores =
                runJobWithCatchUp("""
                INSERT INTO scores SELECT * FROM new_scores ORDER BY score
                ON CONFLICT (id) DO UPDATE SET score = excluded.score RETURNING score""", "UPDATE new_scores SET score = 99 WHERE id = 1; UPDATE scores SET score = 2");
        assertThat(scores).as("order of the returned scores").containsExactly("20", "30", "99");
    }

    /** Sends {@code jobSql} as one query string, and commits {@code concurrentSql} before it ends. Returns the first column of its first result. */
    private static List<String> runJobWithCatchUp(String jobSql, String concurrentSql) throws Exception {
        Properties properties = new Properties();
        properties.setProperty("preferQueryMode", "simple");
        try (Connection job = cluster.openConnection("ingest-0", "wharf", properties);
                Connection blocker = cluster.openConnection("ingest-0")) {
            executeSql(blocker, "SELECT pg_advisory_lock(1)");
            FutureTask<List<String>> task = new FutureTask<>(() -> {
                try (Statement statement = job.createStatement()) {
                    List<String> values = new ArrayList<>();
                    if (statement.execute(jobSql + "; SELECT pg_advisory_lock(1)")) {
                        ResultSet result = statement.getResultSet();
                        while (result.next()) {
                            values.add(result.getString(1));
                        }
                    }
                    return values;
                }
            });
            Thread.startVirtualThread(task);
            String waiterCountSql = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
            await().atMost(Duration.ofMinutes(2)).until(() -> queryLong(blocker, waiterCountSql) > 0);
            executeSql(blocker, concurrentSql);
            executeSql(blocker, "SELECT pg_advisory_unlock(1)");
            return task.get();
        }
    }

    @Test
    void tableLoadedAndMergedOnOtherGroupsSurvivesRestart() throws IOException {
        assertThat(cluster.runPsql("ingest-0", """
                CREATE TABLE shipments (id bigint PRIMARY KEY, city text NOT NULL, cost numeric(10,2));
                COPY shipments FROM STDIN WITH (FORMAT csv, HEADER);
                id,city,cost
                1,"Köln, DE",10.5
                2,Oslo,
                3,Lima,7
                \\.
                INSERT INTO shipments SELECT n, 'bulk', 1 FROM generate_series(100, 200099) AS n;
                """)).isEqualTo("CREATE TABLE\nCOPY 3\nINSERT 0 200000\n");
        assertThat(cluster.runPsql("etl-0", """
                MERGE INTO shipments t USING (VALUES (2, 4.25), (3, 0), (4, 9)) AS s (id, cost) ON t.id = s.id
                WHEN MATCHED AND s.cost = 0 THEN DELETE
                WHEN MATCHED THEN UPDATE SET cost = s.cost
                WHEN NOT MATCHED THEN INSERT VALUES (s.id, 'Pune', s.cost);
                """)).isEqualTo("MERGE 3\n");
        String query = "SELECT * FROM shipments WHERE id < 100 ORDER BY id; SELECT count(*), sum(cost) FROM shipments;";
        String expectedOutput = "1|Köln, DE|10.50\n2|Oslo|4.25\n4|Pune|9.00\n200003|200023.75\n";
        assertThat(cluster.runPsql("dashboards-0", query)).isEqualTo(expectedOutput);

        cluster.stopCluster();
        assertThat(cluster.readStatus().findValuesAsText("state")).hasSize(10).containsOnly("down");
        cluster.startCluster();

        assertThat(cluster.readStatus().findValuesAsText("state")).containsOnly("up");
        assertThat(cluster.runPsql("science-0", query)).isEqualTo(expectedOutput);
        assertThat(cluster.runWharf("verify")).contains("no problems");
    }

    @Test
    void onlyTheOwnerCanReadAStorageDirectory() throws IOException {
        assertThat(Files.getPosixFilePermissions(cluster.getDirectory().resolve("storage-0")))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }

    @Test
    void exactlyOneOfTwoConflictingTransactionsCommits() throws Exception {
        int roundCount = 20;
        cluster.executeSql(
                "ingest-0",
                "CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters SELECT n, 0 FROM generate_series(1, "
                        + roundCount + ") AS n");
        try (Connection first = cluster.openConnection("etl-0");
                Connection second = cluster.openConnection("dev-0");
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int id = 1; id <= roundCount; id++) {
                CyclicBarrier barrier = new CyclicBarrier(2);
                List<Future<String>> outcomes = new ArrayList<>();
                for (Connection connection : List.of(first, second)) {
                    executeSql(
                            connection,
                            "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE counters SET total = total + 1 WHERE id = "
                                    + id);
                    outcomes.add(threads.submit(() -> commitTogether(connection, barrier)));
                }
                assertThat(List.of(outcomes.get(0).get(), outcomes.get(1).get()))
                        .containsExactlyInAnyOrder("committed", "40001");
            }
        }
        assertThat(cluster.queryLong("dashboards-0", "SELECT count(*) FROM counters WHERE total = 1"))
                .isEqualTo(roundCount);
    }

    @Test
    void ownerDoesNotReceiveTheRowsOfAMerge() throws Exception {
        cluster.executeSql("etl-0", """
                CREATE TABLE parcels (id bigint PRIMARY KEY, label text);
                INSERT INTO parcels SELECT n, 'old' FROM generate_series(1, 400000) AS n""");
        await().atMost(Duration.ofMinutes(1))
                .until(() -> cluster.getOwnerNode("wharf").equals("ingest-0"));
        long bytesBefore = readOwnerRequestBytes();

        // The labels alone are 16 MB, and cannot be compressed below half of that.
        cluster.executeSql("etl-0", """
                MERGE INTO parcels t USING (SELECT 2 * n AS id, md5(n::text) AS label FROM generate_series(1, 500000) AS n) s
                ON t.id = s.id WHEN MATCHED THEN UPDATE SET label = s.label WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.label)""");

        await().atMost(Duration.ofSeconds(30)).until(() -> readOwnerRequestBytes() > bytesBefore);
        assertThat(readOwnerRequestBytes() - bytesBefore).isLessThan(200_000);
        assertThat(cluster.runPsql(
                        "dashboards-0", "SELECT count(*), count(*) FILTER (WHERE label = 'old') FROM parcels"))
                .isEqualTo("700000|200000\n");
    }

    @Test
    void groupJoinsAndLeavesWhileClientsWrite() throws Exception {
        try (InsertLoad load = new InsertLoad(cluster, "scaling", "etl-0")) {
            cluster.runWharf("cluster", "add-group", "finance");
            cluster.runWharf("cluster", "add-node", "finance");
            cluster.executeSql("finance-0", "CREATE DATABASE ledger");
            assertThat(cluster.readDatabaseStatus("ledger").get("owner_group").asText())
                    .isEqualTo("finance");
            try (Connection connection = cluster.openConnection("finance-1", "ledger")) {
                executeSql(connection, "CREATE TABLE entries AS SELECT 7 AS amount");
            }
            load.awaitCommits("etl-0", Duration.ofMinutes(1));
            load.verifyHistory("finance-1");
        }
        cluster.runWharf("cluster", "remove-node", "finance-0");
        cluster.runWharf("cluster", "remove-node", "finance-1");

        await().atMost(Duration.ofSeconds(30))
                .until(() ->
                        cluster.readDatabaseStatus("ledger").get("writable").asBoolean());
        try (Connection connection = cluster.openConnection("dev-0", "ledger")) {
            executeSql(connection, "INSERT INTO entries VALUES (5)");
            assertThat(queryLong(connection, "SELECT sum(amount) FROM entries")).isEqualTo(12);
        }
    }

    private static long readOwnerRequestBytes() throws IOException {
        return cluster.readNodeStatus("ingest-0").get("commit_request_bytes").asLong();
    }

    private static String commitTogether(Connection connection, CyclicBarrier barrier) throws Exception {
        barrier.await();
        try {
            executeSql(connection, "COMMIT");
            return "committed";
        } catch (SQLException error) {
            return error.getSQLState();
        }
    }
}
