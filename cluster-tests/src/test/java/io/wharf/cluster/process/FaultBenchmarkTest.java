package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short form of {@code bench faults}, with the faults that {@link NodeFailureTest} lacks. */
class FaultBenchmarkTest {
    @Test
    void historyKeepsEveryPromise(@TempDir Path directory) throws IOException {
        Path reportFile = directory.resolve("report.json");
        try (TestCluster cluster = TestCluster.start(directory, "ingest", "etl")) {
            cluster.runWharf(
                    "bench",
                    "faults",
                    "--seed=1",
                    "--json=" + reportFile,
                    "--faults=2",
                    "--kinds=KILL_OWNER_AND_STORAGE,ROLL_BACK_STORAGE",
                    "--merge-rows=2000",
                    "--other-databases=0");
            cluster.runWharf("verify");
        }
        JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
        assertThat(report.path("faults")).hasSize(2);
        assertThat(report.path("store_operations").asLong()).isPositive();
        assertThat(report.path("reads").path("etl").path("count").asLong()).isPositive();
        assertThat(report.path("writes").has("TRANSFER committed")).isTrue();
    }
}
