package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.catalog.NodeAddress;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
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
    void passesTheDatabaseToALargerNode(@TempDir Path directory) throws Exception {
        List<NodeRecord> watchers = listWatchers();
        NodeRecord smallNode = watchers.getFirst();
        NodeRecord largeNode = watchers.getLast();
        // With this reserve, storage accepts log entries and checkpoints, but no flush.
        Path configuration = Files.writeString(directory.resolve("test.toml"), """
                storage.reserved_mb = %d
                [local]
                pin_cores = false
                group_defaults = { java_options = ["-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"] }
                groups.ingest.heap_mb = 4096
                groups.%s.heap_mb = 256
                groups.dashboards.nodes = 0
                groups.science.nodes = 0
                groups.%s.heap_mb = 1536
                groups.maintenance.nodes = 0
                """.formatted(
                        2 * (Files.getFileStore(directory).getUsableSpace() >> 20),
                        smallNode.getGroupName(),
                        largeNode.getGroupName()));
        try (TestCluster cluster = TestCluster.startFromFile(directory, configuration)) {
            try (Connection connection = cluster.openConnection("ingest-0")) {
                TestCluster.executeSql(connection, "CREATE TABLE events (payload text)");
                for (int index = 0; index < INSERT_COUNT; index++) {
                    TestCluster.executeSql(connection, INSERT_500_KB);
                }
            }

            cluster.killNode("ingest-0");
            AWAIT.untilAsserted(
                    () -> cluster.executeSql(largeNode.getNodeId(), "CREATE TABLE IF NOT EXISTS notes (id int)"));
            assertThat(cluster.getOwnerNode("wharf")).isEqualTo(largeNode.getNodeId());
            assertThat(cluster.queryLong(largeNode.getNodeId(), "SELECT count(*) FROM events"))
                    .isEqualTo(250L * INSERT_COUNT);
            assertThat(cluster.readPage(smallNode.getNodeId(), "/health")).startsWith("up\n");
        }
    }

    /** Returns the nodes that inherit the leases of ingest-0, by rank. */
    private static List<NodeRecord> listWatchers() {
        Topology topology = Topology.EMPTY;
        for (String groupName : List.of("ingest", "etl", "dev")) {
            topology = topology.registerNode(new NodeAddress(groupName + "-0", groupName, "127.0.0.1", 0, 0));
        }
        return topology.getWatchers(topology.nodes().get("ingest-0"));
    }
}
