package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Concurrent queries of a large system catalog get their answer or 53000, and the node survives them. */
class CatalogHeapTest {
    private static final String NODE_ID = "ingest-0";
    private static final int SESSION_COUNT = 16;

    @Test
    void concurrentQueriesAreAnsweredOrRefused(@TempDir Path directory) throws Exception {
        Path configurationFile = Files.writeString(directory.resolve("test.toml"), """
                [local]
                pin_cores = false
                group_defaults = { heap_mb = 768 }
                groups = { etl.nodes = 0, dashboards.nodes = 0, science.nodes = 0, dev.nodes = 0, maintenance.nodes = 0 }
                """);
        String columns = IntStream.range(0, 1500).mapToObj("f%d int"::formatted).collect(Collectors.joining(", "));
        String classQuery = "SELECT sum(relnatts) FROM pg_class WHERE relname LIKE 'wide%'";
        String attributeQuery = "SELECT count(*) FROM pg_attribute WHERE attname ~ '^f[0-9]'";
        try (TestCluster cluster = TestCluster.startFromFile(directory, configurationFile)) {
            for (int firstIndex = 0; firstIndex < 100; firstIndex += 20) {
                cluster.executeSql(
                        NODE_ID,
                        IntStream.range(firstIndex, firstIndex + 20)
                                .mapToObj(index -> "CREATE TABLE wide%d (%s)".formatted(index, columns))
                                .collect(Collectors.joining(";")));
            }
            assertThat(runConcurrently(cluster, classQuery)).containsOnly("150000");
            assertThat(runConcurrently(cluster, attributeQuery)).isSubsetOf("150000", "53000");
            assertThat(cluster.queryLong(NODE_ID, attributeQuery)).isEqualTo(150_000);
        }
    }

    /** Returns each session's value or SQLSTATE. */
    private static List<String> runConcurrently(TestCluster cluster, String sql) {
        return IntStream.range(0, SESSION_COUNT)
                .boxed()
                .gather(Gatherers.mapConcurrent(SESSION_COUNT, _ -> {
                    try {
                        return Long.toString(cluster.queryLong(NODE_ID, sql));
                    } catch (SQLException exception) {
                        return exception.getSQLState();
                    }
                }))
                .toList();
    }
}
