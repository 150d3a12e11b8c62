package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RollingRestartTest {
    @Test
    void theOnlyErrorOfARestartIsTheEndOfASession(@TempDir Path directory) throws Exception {
        Path configurationFile = Files.writeString(directory.resolve("zones.toml"), """
                [local]
                zones = 3
                pin_cores = false
                group_defaults = { heap_mb = 1024, java_options = ["-XX:TieredStopAtLevel=1"] }
                groups = { etl.nodes = 0, dashboards.nodes = 0, science.nodes = 0, dev.nodes = 0, maintenance.nodes = 0 }
                """);
        try (TestCluster cluster = TestCluster.startFromFile(directory, configurationFile)) {
            JsonNode status = cluster.readStatus();
            assertThat(status.path("nodes").findValuesAsText("id")).contains("witness", "witness2");
            cluster.executeSql("ingest-0", "CREATE TABLE events (id bigint PRIMARY KEY)");

            CompletableFuture<String> restart = CompletableFuture.supplyAsync(
                    () -> cluster.runWharf("cluster", "restart", "storage-1", "ingest-0"));
            long transactionCount = 0;
            List<String> errorStates = new ArrayList<>();
            while (!restart.isDone()) {
                try (Connection connection = cluster.openConnection("ingest-0")) {
                    connection.setAutoCommit(false);
                    for (; !restart.isDone(); transactionCount++) {
                        TestCluster.executeSql(
                                connection, "INSERT INTO events VALUES (%d)".formatted(transactionCount));
                        connection.commit();
                    }
                } catch (SQLException exception) {
                    errorStates.add(exception.getSQLState());
                }
            }

            assertThat(restart.join()).contains("storage-1", "ingest-0");
            assertThat(errorStates).containsOnly("57P01");
            assertThat(cluster.queryLong("ingest-0", "SELECT count(*) FROM events"))
                    .isEqualTo(transactionCount);
            for (String nodeId : List.of("storage-1", "ingest-0")) {
                assertThat(status.findValues("pid"))
                        .doesNotContain(cluster.readNodeStatus(nodeId).path("pid"));
            }
            assertThat(cluster.readStatus().path("zone_risks").toString())
                    .contains("Group ingest")
                    .doesNotContain("Storage");
        }
    }
}
