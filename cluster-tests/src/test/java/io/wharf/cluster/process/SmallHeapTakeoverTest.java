package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The default heap limits, on a node whose heap is smaller than the unflushed rows of the database that it inherits. */
class SmallHeapTakeoverTest {
    private static final ConditionFactory AWAIT =
            await().atMost(Duration.ofMinutes(1)).ignoreExceptionsInstanceOf(SQLException.class);
    private static final String INSERT_500_KB =
            "INSERT INTO events SELECT repeat(md5(random()::text), 64) FROM generate_series(1, 250)";
    private static final int INSERT_COUNT = 560;

    @Test
    void declinesTheDatabaseAndServesTheOthers(@TempDir Path directory) throws Exception {
        // With this reserve, storage accepts log entries and checkpoints, but no flush.
        Path configuration = Files.writeString(directory.resolve("test.toml"), """
                storage.reserved_mb = %d
                [local]
                pin_cores = false
                group_defaults = { java_options = ["-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"] }
                groups.ingest.heap_mb = 4096
                groups.etl.heap_mb = 256
                groups.dashboards.nodes = 0
                groups.science.nodes = 0
                groups.dev.nodes = 0
                groups.maintenance.nodes = 0
                """.formatted(
                        2 * (Files.getFileStore(directory).getUsableSpace() >> 20)));
        try (TestCluster cluster = TestCluster.startFromFile(directory, configuration)) {
            cluster.executeSql("ingest-0", "CREATE DATABASE small");
            try (Connection connection = cluster.openConnection("ingest-0")) {
                TestCluster.executeSql(connection, "CREATE TABLE events (payload text)");
                for (int index = 0; index < INSERT_COUNT; index++) {
                    TestCluster.executeSql(connection, INSERT_500_KB);
                }
            }

            cluster.killNode("ingest-0");
            AWAIT.untilAsserted(() -> assertThat(cluster.readPage("etl-0", "/health"))
                    .startsWith("up\n")
                    .contains("its heap is too small"));
            AWAIT.untilAsserted(() -> {
                try (Connection connection = cluster.openConnection("etl-0", "small")) {
                    TestCluster.executeSql(connection, "CREATE TABLE IF NOT EXISTS notes (id int)");
                }
            });

            cluster.startNode("ingest-0");
            AWAIT.untilAsserted(() -> cluster.executeSql("ingest-0", "CREATE TABLE IF NOT EXISTS notes (id int)"));
            assertThat(cluster.queryLong("ingest-0", "SELECT count(*) FROM events"))
                    .isEqualTo(250L * INSERT_COUNT);
            assertThat(cluster.readPage("etl-0", "/health")).startsWith("up\n");
        }
    }
}
