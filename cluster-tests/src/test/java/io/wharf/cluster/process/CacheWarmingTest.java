package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.TestCluster;
import io.wharf.common.Directories;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node has cached when it reports that it is up, before any query. */
class CacheWarmingTest {
    private static final String NODE = "dashboards-0";
    private static final String QUERY = "SELECT sum(amount) FROM orders WHERE customer = 7";

    @Test
    void startingNodeKeepsItsFilesAndLoadsWhatItsGroupUsed(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "dashboards")) {
            cluster.executeSql(NODE, """
                    CREATE TABLE orders (id uuid PRIMARY KEY, customer int, amount int, unread text);
                    INSERT INTO orders SELECT md5(n::text)::uuid, n % 1000, 2, n::text FROM generate_series(1, 500000) n
                    """);
            assertThat(cluster.queryLong(NODE, QUERY) + cluster.queryLong(NODE, QUERY) + cluster.queryLong(NODE, QUERY))
                    .isEqualTo(3000);
            Path cacheDirectory = cluster.getDirectory().resolve(NODE).resolve("cache");
            File objectDirectory = cacheDirectory.resolve("objects").toFile();
            File columnDirectory = cacheDirectory.resolve("columns").toFile();
            String[] objectNames = objectDirectory.list();
            assertThat(objectNames).as("the data file and its key index").hasSize(2);

            cluster.stopCluster();
            cluster.startCluster();
            assertThat(objectDirectory.list()).containsExactlyInAnyOrder(objectNames);
            assertThat(columnDirectory.list()).isNotEmpty();

            // The stop makes the idle node save its usage, as it does every 5 s.
            cluster.stopCluster();
            cluster.startCluster();
            cluster.killNode(NODE);
            Directories.deleteDirectory(cacheDirectory);
            cluster.startNode(NODE);
            assertThat(objectDirectory.list())
                    .as("the key index, and the blocks of two columns")
                    .containsExactlyInAnyOrder(objectNames);
            double readBytes = cluster.readMetric(NODE, "wharf_cache_read_bytes_total");
            assertThat(cluster.queryLong(NODE, QUERY)).isEqualTo(1000);
            assertThat(cluster.readMetric(NODE, "wharf_cache_read_bytes_total"))
                    .as("the query decodes no column")
                    .isEqualTo(readBytes);

            cluster.executeSql(NODE, "CREATE INDEX ON orders USING projection (customer, amount)");
            assertThat(cluster.queryLong(NODE, "SELECT count(*) FROM orders WHERE customer = 7"))
                    .isEqualTo(500);
            cluster.stopCluster();
            cluster.startCluster();
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> Files.readString(cluster.getDirectory().resolve("logs/" + NODE + ".log"))
                            .contains("ran 3 queries on the projections"));
        }
    }
}
