package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Statements on rows that together take a quarter of a node's heap succeed, and the node survives them. */
class WideRowTest {
    private static final String NODE_ID = "ingest-0";

    @Test
    void streamsTheRowsOfKeyedStatements(@TempDir Path directory) throws Exception {
        String keys =
                IntStream.rangeClosed(1, 10_000).mapToObj(Integer::toString).collect(Collectors.joining(", "));
        try (TestCluster cluster = startCluster(directory);
                Connection connection = cluster.openConnection(NODE_ID)) {
            createDocuments(connection);
            for (String sql : List.of(
                    "CREATE TABLE changes AS SELECT generate_series(1, 150000) AS id",
                    "UPDATE documents SET status = status + 1 WHERE id IN (" + keys + ")",
                    "UPDATE documents SET status = status + 1 FROM changes WHERE changes.id = documents.id")) {
                TestCluster.executeSql(connection, sql);
            }
            assertThat(TestCluster.queryLong(
                            connection,
                            "SELECT count(*) FROM documents WHERE status = 2 AND length(body) = 24000 AND starts_with(body, md5(id::text)) AND id IN ("
                                    + keys + ")"))
                    .isEqualTo(10_000);
            for (int firstId = 1; firstId < 10_000; firstId += 500) {
                assertThat(TestCluster.queryLong(
                                connection,
                                "SELECT count(*) FROM documents WHERE id BETWEEN %d AND %d AND body = repeat(md5(id::text), 750)"
                                        .formatted(firstId, firstId + 499)))
                        .isEqualTo(500);
            }
        }
    }

    @Test
    void functionsReadWideValues(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = startCluster(directory);
                Connection connection = cluster.openConnection(NODE_ID)) {
            createDocuments(connection);
            assertThat(TestCluster.queryLong(
                            connection,
                            "SELECT sum(length(jsonb_build_object('b', format('%s', body))::text)) FROM documents"))
                    .isEqualTo(10_000L * 24_009);
        }
    }

    /** Each file has 150 MB in a few consecutive rows, which its mean size hides. */
    @Test
    void readsSkewedValuesInSlices(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = startCluster(directory);
                Connection connection = cluster.openConnection(NODE_ID)) {
            TestCluster.executeSql(connection, "CREATE TABLE documents (id int PRIMARY KEY, status int, body text)");
            for (int firstId = 0; firstId < 400_000; firstId += 100_000) {
                TestCluster.executeSql(
                        connection,
                        "INSERT INTO documents SELECT i, 0, repeat(md5(i::text), CASE WHEN i %% 100000 < 1500 THEN 3125 ELSE 1 END) FROM generate_series(%d, %d) i"
                                .formatted(firstId, firstId + 99_999));
            }
            for (String sql : List.of(
                    "CREATE TABLE changes AS SELECT generate_series(0, 399999) AS id",
                    "UPDATE documents SET status = length(body) FROM changes WHERE changes.id = documents.id",
                    "DELETE FROM documents WHERE id % 100000 = 0",
                    "VACUUM FULL documents")) {
                TestCluster.executeSql(connection, sql);
            }
            assertThat(TestCluster.queryLong(
                            connection, "SELECT sum(status) FROM documents WHERE status = length(body)"))
                    .isEqualTo(4 * (1499 * 100_000L + 98_500 * 32));
        }
    }

    /** The rows of the query take 1.2 GB, and those of the inserts 48 MB each. */
    @Test
    void boundsTheRowsOfAThousandColumns(@TempDir Path directory) throws Exception {
        String selectCopies = "SELECT readings.* FROM readings, generate_series(1, %d)";
        try (TestCluster cluster = startCluster(directory);
                Connection connection = cluster.openConnection(NODE_ID);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            TestCluster.executeSql(
                    connection,
                    "CREATE TABLE readings AS SELECT %s FROM generate_series(1, 500) i; CREATE TABLE copies (LIKE readings)"
                            .formatted(IntStream.range(0, 1000)
                                    .mapToObj(index -> "i AS c" + index)
                                    .collect(Collectors.joining(", "))));
            // This loads the columns, so that the local executor starts the other statements.
            TestCluster.executeSql(connection, "SELECT * FROM readings");
            TestCluster.executeSql(
                    connection,
                    "BEGIN; DECLARE pairs CURSOR FOR %s; FETCH pairs; COMMIT".formatted(selectCopies.formatted(300)));

            Callable<Integer> insertCopies = () -> {
                try (Connection session = cluster.openConnection(NODE_ID)) {
                    TestCluster.executeSql(session, "INSERT INTO copies " + selectCopies.formatted(12));
                    return 6000;
                } catch (SQLException refusal) {
                    assertThat(refusal.getSQLState()).as(refusal.toString()).isEqualTo("53000");
                    return 0;
                }
            };
            long insertedRowCount = 0;
            for (Future<Integer> insert : executor.invokeAll(Collections.nCopies(30, insertCopies))) {
                insertedRowCount += insert.get();
            }

            assertThat(TestCluster.queryLong(connection, "SELECT count(*) FROM copies WHERE c0 = c999"))
                    .isPositive()
                    .isEqualTo(insertedRowCount);
        }
    }

    /** The rows of each insert take 24 MB. */
    @Test
    void queuesConcurrentBulkStatements(@TempDir Path directory) throws Exception {
        int sessionCount = 20;
        try (TestCluster cluster = startCluster(directory);
                Connection connection = cluster.openConnection(NODE_ID);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            TestCluster.executeSql(
                    connection,
                    "CREATE TABLE readings AS SELECT %s FROM generate_series(1, 100000) i; CREATE TABLE copies (LIKE readings)"
                            .formatted(IntStream.range(0, 30)
                                    .mapToObj(index -> "i AS c" + index)
                                    .collect(Collectors.joining(", "))));
            // This loads the columns, so that the local executor runs the inserts.
            for (int round = 0; round < 3; round++) {
                TestCluster.executeSql(connection, "SELECT * FROM readings");
            }

            Callable<Void> insertCopies = () -> {
                try (Connection session = cluster.openConnection(NODE_ID)) {
                    TestCluster.executeSql(session, "INSERT INTO copies SELECT * FROM readings");
                    return null;
                }
            };
            for (Future<Void> insert : executor.invokeAll(Collections.nCopies(sessionCount, insertCopies))) {
                insert.get();
            }

            assertThat(TestCluster.queryLong(connection, "SELECT count(*) FROM copies"))
                    .isEqualTo(sessionCount * 100_000L);
        }
    }

    private static TestCluster startCluster(Path directory) throws Exception {
        Path configurationFile = Files.writeString(directory.resolve("test.toml"), """
                [local]
                pin_cores = false
                group_defaults = { heap_mb = 1024 }
                groups = { etl.nodes = 0, dashboards.nodes = 0, science.nodes = 0, dev.nodes = 0 }
                """);
        return TestCluster.startFromFile(directory, configurationFile);
    }

    private static void createDocuments(Connection connection) throws Exception {
        TestCluster.executeSql(connection, "CREATE TABLE documents (id int PRIMARY KEY, status int, body text)");
        for (int firstId = 1; firstId < 10_000; firstId += 500) {
            TestCluster.executeSql(
                    connection,
                    "INSERT INTO documents SELECT i, 0, repeat(md5(i::text), 750) FROM generate_series(%d, %d) i"
                            .formatted(firstId, firstId + 499));
        }
    }
}
