package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Statements on rows that together take a quarter of a node's heap succeed, and the node survives them. */
class WideRowTest {
    private static final String NODE_ID = "ingest-0";

    @Test
    void streamsTheRowsOfKeyedStatements(@TempDir Path directory) throws Exception {
        Path configurationFile = Files.writeString(directory.resolve("test.toml"), """
                [local]
                pin_cores = false
                group_defaults = { heap_mb = 1024 }
                groups = { etl.nodes = 0, dashboards.nodes = 0, science.nodes = 0, dev.nodes = 0 }
                """);
        String keys =
                IntStream.rangeClosed(1, 10_000).mapToObj(Integer::toString).collect(Collectors.joining(", "));
        try (TestCluster cluster = TestCluster.startFromFile(directory, configurationFile);
                Connection connection = cluster.openConnection(NODE_ID)) {
            TestCluster.executeSql(connection, "CREATE TABLE documents (id int PRIMARY KEY, status int, body text)");
            for (int firstId = 1; firstId < 10_000; firstId += 500) {
                TestCluster.executeSql(
                        connection,
                        "INSERT INTO documents SELECT i, 0, repeat(md5(i::text), 750) FROM generate_series(%d, %d) i"
                                .formatted(firstId, firstId + 499));
            }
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
        }
    }
}
